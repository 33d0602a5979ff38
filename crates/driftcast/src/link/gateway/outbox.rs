//! The datagrams that a desk has made and not yet sent, so that no lock is held while the kernel takes them.

use std::ops::Range;

use super::scatter::scatter;
use super::shared::Counts;
use crate::link::datagram::{self, DatagramSocket, Target};

#[derive(Default)]
pub struct Outbox {
    bytes: Vec<u8>,
    datagrams: Vec<(Target, Range<usize>)>,
    /// Their size with headers.
    pub wire_bytes: usize,
}

impl Outbox {
    /// Adds the datagram that `write` appends, unless that is empty.
    pub fn write(&mut self, to: Target, write: impl FnOnce(&mut Vec<u8>)) {
        let start = self.bytes.len();
        write(&mut self.bytes);
        if self.bytes.len() > start {
            self.datagrams.push((to, start..self.bytes.len()));
            self.wire_bytes += self.bytes.len() - start + datagram::overhead_bytes(to.0);
        }
    }

    pub fn add(&mut self, to: Target, frame: &[u8]) {
        self.write(to, |out| out.extend_from_slice(frame));
    }

    pub fn datagrams(&self) -> impl ExactSizeIterator<Item = (Target, &[u8])> {
        self.datagrams.iter().map(|(to, range)| (*to, &self.bytes[range.clone()]))
    }

    /// A datagram that the kernel refuses counts as lost.
    pub fn send(&mut self, socket: &DatagramSocket, counts: &mut Counts) {
        for run in self.datagrams.chunk_by(|((_, first), _), ((_, second), _)| first == second) {
            let datagrams: Vec<_> = run.iter().map(|((to, _), range)| (*to, &self.bytes[range.clone()])).collect();
            counts.send_errors += scatter(socket.descriptor(), run[0].0.1, &datagrams) as u64;
        }
        counts.sent_frames += self.datagrams.len() as u64;
        counts.sent_bytes += std::mem::take(&mut self.wire_bytes) as u64;
        self.bytes.clear();
        self.datagrams.clear();
    }
}
