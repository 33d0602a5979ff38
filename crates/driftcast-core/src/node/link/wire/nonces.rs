//! Carries the node's [nonces](crate::node::nonces) up a wire, and their paths down it.

use crate::node::agenda::News;
use crate::node::link::{Context, LinkId};
use crate::node::nonces::ASKING_US;
use crate::wire::nonces::{NoncePath, write_nonce};
use crate::{Uptime, Version};

#[derive(Default)]
pub struct NonceFrames {
    /// Until when the peer's nonce waits for its answer.
    asked_until: Uptime,
    /// The last heartbeat whose path it was sent.
    answered: Version,
    /// The frame that is owed.
    pub frame: Vec<u8>,
}

impl NonceFrames {
    pub fn hear_nonce(&mut self, now: Uptime) {
        self.asked_until = now + ASKING_US;
    }

    /// Whether the peer needs each heartbeat, since one of them will answer it.
    pub fn is_asked(&self, now: Uptime) -> bool {
        now < self.asked_until
    }

    /// Owes no frame that is over the `mtu`.
    pub fn on_change(&mut self, cx: &Context<'_>, link: LinkId, news: &News, mtu: usize) {
        let (catalog, mut frame) = (cx.view.catalog, Vec::new());
        let is_new =
            |(counter, path): &(Version, NoncePath)| *counter > self.answered && path.0.len() <= NoncePath::MAX_LEN;
        if let Some((counter, path)) =
            self.is_asked(cx.now).then(|| catalog.nonces.answer_for(link)).flatten().filter(is_new)
        {
            path.write(&mut frame);
            // The heartbeat and the path still have to leave.
            (self.answered, self.asked_until) = (counter, self.asked_until.min(cx.now + ASKING_US / 4));
        } else if let Some(nonce) = catalog.nonces.to_ask().filter(|_| news.link == Some(link))
            && catalog.heartbeat.as_ref().is_some_and(|heartbeat| news.statements.contains(heartbeat.statement()))
        {
            write_nonce(&mut frame, &nonce);
        }
        if (1..=mtu).contains(&frame.len()) {
            self.frame = frame;
        }
    }
}
