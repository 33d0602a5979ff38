//! Gathers the frames for each other host into as few datagrams as their deadlines allow.
//!
//! A packet costs the network and its tunnels about the same whatever its size. One for each frame takes most of a core
//! while a large bundle crosses a host's wires.

use std::collections::BTreeMap;

use super::placement::HostId;
use crate::harness::NEVER;

pub struct Outbox {
    header: Vec<u8>,
    max_bytes: usize,
    /// Each unsent datagram, and when it must leave.
    datagrams: BTreeMap<HostId, (u64, Vec<u8>)>,
}

impl Outbox {
    pub fn new(header: Vec<u8>, max_bytes: usize) -> Self {
        Self { header, max_bytes, datagrams: BTreeMap::new() }
    }

    /// Adds an entry that must leave by `due_us`, and sends what it does not fit beside.
    pub fn add(&mut self, to: HostId, due_us: u64, entry: &[u8], mut send: impl FnMut(HostId, &[u8])) {
        let (at_us, datagram) = self.datagrams.entry(to).or_insert_with(|| (due_us, self.header.clone()));
        if datagram.len() + entry.len() > self.max_bytes {
            send(to, datagram);
            datagram.truncate(self.header.len());
            *at_us = due_us;
        }
        datagram.extend_from_slice(entry);
        *at_us = due_us.min(*at_us);
    }

    /// Sends what is due, and says when to call again.
    pub fn flush(&mut self, now_us: u64, mut send: impl FnMut(HostId, &[u8])) -> u64 {
        let due = self.datagrams.extract_if(.., |_, (at_us, _)| *at_us <= now_us);
        due.for_each(|(to, (_, datagram))| send(to, &datagram));
        self.datagrams.values().map(|(at_us, _)| *at_us).min().unwrap_or(NEVER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_share_a_datagram_until_it_is_full_or_the_first_deadline_comes() {
        let (mut outbox, mut sent) = (Outbox::new(b"H".into(), 5), Vec::new());
        let mut send = |to, datagram: &[u8]| sent.push((to, String::from_utf8_lossy(datagram).into_owned()));
        for (to, due_us, entry) in [(1, 10, "aa"), (2, 30, "x"), (1, 11, "bb"), (1, 40, "c"), (1, 20, "d")] {
            outbox.add(to, due_us, entry.as_bytes(), &mut send);
        }
        assert_eq!([19, 20, 30].map(|now_us| outbox.flush(now_us, &mut send)), [20, 30, NEVER]);
        assert_eq!(sent, [(1, "Haabb".to_owned()), (1, "Hcd".to_owned()), (2, "Hx".to_owned())]);
    }
}
