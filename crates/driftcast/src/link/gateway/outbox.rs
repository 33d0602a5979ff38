//! The datagrams that a desk has made and not yet sent, so that no lock is held while the kernel takes them.

use std::ops::Range;

use super::scatter::scatter;
use super::shared::Counts;
use crate::link::datagram::{self, DatagramSocket, Target};

/// So many alike datagrams to one guest go with one pass through the kernel, which is worth a system call of their own.
const LEAST_SEGMENTS: usize = 3;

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
        let (mut unsent, mut next) = (0, 0);
        while let Some(((to, from), first)) = self.datagrams.get(next) {
            let count = self.alike_from(next).min(socket.batch_frames(first.len())).max(1);
            if count >= LEAST_SEGMENTS {
                counts.send_errors += self.scatter(socket, unsent..next);
                let frames = &self.bytes[first.start..self.datagrams[next + count - 1].1.end];
                counts.send_errors += u64::from(socket.send_batch(*to, *from, frames, first.len()).is_err());
                unsent = next + count;
            }
            next += count;
        }
        counts.send_errors += self.scatter(socket, unsent..next);
        counts.sent_frames += self.datagrams.len() as u64;
        counts.sent_bytes += std::mem::take(&mut self.wire_bytes) as u64;
        self.bytes.clear();
        self.datagrams.clear();
    }

    /// How many datagrams from this place on have one target and one length. The last may be shorter.
    fn alike_from(&self, place: usize) -> usize {
        let (to, first) = &self.datagrams[place];
        let goes_on = |pair: &&[(Target, Range<usize>)]| {
            pair[1].0 == *to && pair[0].1.len() == first.len() && pair[1].1.len() <= first.len()
        };
        1 + self.datagrams[place..].windows(2).take_while(goes_on).count()
    }

    /// Returns how many the kernel refused.
    fn scatter(&self, socket: &DatagramSocket, places: Range<usize>) -> u64 {
        let runs = self.datagrams[places].chunk_by(|((_, first), _), ((_, second), _)| first == second);
        let send = |run: &[(Target, Range<usize>)]| {
            let datagrams: Vec<_> = run.iter().map(|((to, _), range)| (*to, &self.bytes[range.clone()])).collect();
            scatter(socket.descriptor(), run[0].0.1, &datagrams) as u64
        };
        runs.map(send).sum()
    }
}
