//! Brings a fountain's editions over wires to a relay that has a beam and no key.
//!
//! The relay already holds the units, so it needs only each description and its table. It asks the peers that bring it news,
//! and they ask theirs, as far as the issuer. No other wire carries any of this.

use std::ops::Range;

use crate::node::link::{Allowance, Context, LinkConfig, Traffic};
use crate::wire::fountain::Subscription;
use crate::{Uptime, Version};

/// A subscription lasts for several of the heartbeats that renew it, and so does a peer's standing as a source of news.
pub const SUBSCRIPTION_US: u64 = 600_000_000;
/// A wire sends one subscription in this time at most, and one edition.
const PAUSE_US: u64 = 2_000_000;

#[derive(Default)]
pub struct Editions {
    is_source_until: Uptime,
    subscribed_at: Option<Uptime>,
    subscribe_at: Option<Uptime>,
    /// Until when the peer has subscribed, and the highest edition that it has or was sent.
    theirs: Option<(Uptime, Version)>,
    /// The numbers of the frames that are owed. They go out from `frames_at` on.
    frames: Range<u32>,
    frames_at: Uptime,
}

impl Editions {
    pub fn hear(&mut self, cx: &Context<'_>, subscription: Subscription) {
        // It cannot know yet of the edition that is on its way.
        let owed = self.theirs.filter(|_| !self.frames.is_empty());
        self.theirs = Some((cx.now + SUBSCRIPTION_US, owed.map_or(subscription.held, |(_, version)| version)));
        self.offer(cx);
    }

    /// Each statement that the peer brings renews the subscription, so a frame that is lost needs no timer.
    pub fn on_change(&mut self, cx: &Context<'_>, has_brought_news: bool) {
        if has_brought_news {
            self.is_source_until = cx.now + SUBSCRIPTION_US;
        }
        if cx.view.subscription.is_none() {
            (self.subscribed_at, self.subscribe_at) = (None, None);
        } else if has_brought_news || (self.subscribed_at.is_none() && cx.now < self.is_source_until) {
            self.subscribe_at = Some(self.subscribed_at.map_or(cx.now, |at| at + PAUSE_US));
        }
        self.offer(cx);
    }

    fn offer(&mut self, cx: &Context<'_>) {
        if let Some(((until, held), on_air)) = self.theirs.as_mut().zip(cx.view.fountain)
            && cx.now < *until
            && *held < on_air.description.version
        {
            if self.frames.is_empty() {
                self.frames_at = cx.now.max(self.frames_at + PAUSE_US);
            }
            (*held, self.frames) = (on_air.description.version, 0..on_air.table_frames());
        }
    }

    pub fn send_at(&self, config: &LinkConfig, allowance: Allowance) -> Option<Uptime> {
        let at = self.subscribe_at.into_iter().chain((!self.frames.is_empty()).then_some(self.frames_at)).min()?;
        (allowance.upkeep_bytes.is_none() && config.permits(allowance, Traffic::Ordinary)).then_some(at)
    }

    /// Writes the frame that is due, unless it is over the `mtu`.
    pub fn write(&mut self, cx: &Context<'_>, mtu: usize, out: &mut Vec<u8>) {
        if self.subscribe_at.take_if(|at| *at <= cx.now).is_some() {
            self.subscribed_at = Some(cx.now);
            cx.view.subscription.iter().for_each(|subscription| subscription.write(out));
        } else {
            let frame = self.frames.next().and_then(|number| cx.view.fountain?.table_frame(number));
            out.extend(frame.filter(|frame| frame.len() <= mtu).unwrap_or_default());
        }
    }
}
