//! What hosts send each other over UDP: a header, and then any number of entries.

use serde::{Deserialize, Serialize};

/// What IPv6 and UDP add to a datagram. IPv4 adds less.
pub const PACKET_OVERHEAD_BYTES: usize = 48;
/// The largest frame that fits a packet of 1500 bytes beside the longest header.
pub const MAX_FRAME_BYTES: usize = 1400;
/// A frame on more channels than this is sent as several entries.
pub const MAX_CHANNELS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Header {
    /// Tells this run's datagrams from those of another run on the same ports.
    pub run: [u8; 4],
    pub host: u16,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry<'a> {
    /// Scenario time by the sender's clock: of a frame, its start on the air.
    pub at_us: u64,
    #[serde(borrow)]
    pub body: Body<'a>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Body<'a> {
    /// `waiting` counts the other senders that queue for these channels at the sending host.
    Frame {
        sender: u32,
        channels: Vec<u32>,
        waiting: u16,
        #[serde(serialize_with = "at_once")]
        bytes: &'a [u8],
    },
    /// Shows that the path between two hosts works, how recent the sender's news is, and how its clock compares.
    Pulse { news_us: u64, least_gap_us: Option<i64> },
}

/// Serde would write a slice one byte at a time.
fn at_once<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

pub fn encode(part: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(part).expect("numbers and bytes always encode")
}

/// The entries end at the first one that cannot be read.
pub fn parse(bytes: &[u8]) -> Option<(Header, impl Iterator<Item = Entry<'_>>)> {
    let (header, mut rest) = postcard::take_from_bytes(bytes).ok()?;
    let entries = std::iter::from_fn(move || {
        let (entry, after) = postcard::take_from_bytes(rest).ok()?;
        rest = after;
        Some(entry)
    });
    Some((header, entries))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_frame_fits_an_ordinary_mtu_and_entries_read_back() {
        let bytes = [7; MAX_FRAME_BYTES];
        let body =
            Body::Frame { sender: u32::MAX, channels: vec![u32::MAX; MAX_CHANNELS], waiting: u16::MAX, bytes: &bytes };
        let (header, frame) = (Header { run: [1; 4], host: u16::MAX }, Entry { at_us: u64::MAX, body });
        let mut datagram = [encode(&header), encode(&frame)].concat();
        assert!(datagram.len() + PACKET_OVERHEAD_BYTES <= 1500);
        let pulse = Entry { at_us: 5, body: Body::Pulse { news_us: 1, least_gap_us: Some(-3) } };
        datagram.extend(encode(&pulse));
        let (read, entries) = parse(&datagram).unwrap();
        assert_eq!((read, entries.collect::<Vec<_>>()), (header, vec![frame, pulse]));
    }
}
