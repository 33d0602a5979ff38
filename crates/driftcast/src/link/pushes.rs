//! A truck's end of a push: it acknowledges once all the frames have come. It has no I/O.

use driftcast_core::Uptime;

use crate::link::control::Token;

/// The node asks for nothing for this long while frames of a push are missing, since they were all sent together.
const PATIENCE_US: u64 = 200_000;

/// What a truck keeps of one gateway's pushes.
#[derive(Default)]
pub struct Pushes {
    /// The last push, with a bit for each of its frames that has come.
    last: (Token, u16),
    /// Until then the node sends nothing.
    pub held_until: Uptime,
}

impl Pushes {
    /// Notes a frame, and returns whether to acknowledge its push. A repeat is acknowledged once, at its last frame.
    /// Only a frame that `brought_news` holds the node, since nobody can forge that.
    pub fn note(&mut self, now: Uptime, token: Token, index: u8, count: u8, brought_news: bool) -> bool {
        let before = if self.last.0 == token { self.last.1 } else { 0 };
        self.last = (token, before | 1 << index);
        let is_whole = self.last.1.trailing_ones() >= count.into();
        if is_whole {
            self.held_until = now;
        } else if brought_news {
            self.held_until = now + PATIENCE_US;
        }
        is_whole && (before != self.last.1 || index + 1 == count)
    }
}
