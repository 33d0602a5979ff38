//! The leaves that each wire has asked a stock for, so that a device with two gateways asks them for different ones.

use std::collections::BTreeMap;
use std::ops::Range;

use super::LinkId;
use crate::Uptime;

/// Some leaves of the payload with this tag.
type Due = ([u8; 4], Range<u32>);

#[derive(Default)]
pub struct Dues(BTreeMap<LinkId, (Vec<Due>, Uptime)>);

impl Dues {
    /// Replaces what a wire expects. It counts `until` then, so a wire that is removed need not say so.
    pub fn note(&mut self, link: LinkId, dues: impl Iterator<Item = Due>, until: Uptime) {
        self.0.insert(link, (dues.collect(), until));
    }

    /// What the other wires expect of a payload.
    pub fn beside(&self, now: Uptime, link: LinkId, tag: [u8; 4]) -> Vec<Range<u32>> {
        let others = self.0.iter().filter(|(other, (_, until))| **other != link && *until > now);
        others.flat_map(|(_, (dues, _))| dues).filter(|due| due.0 == tag).map(|due| due.1.clone()).collect()
    }
}
