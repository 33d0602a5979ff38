//! A minimal issuer, store and channel, so that these tests need no other crate.

mod device;
mod signer;
mod store;

use driftcast_core::node::{LinkConfig, LinkKind};
use driftcast_core::payload::PayloadSpec;
use driftcast_core::{ClassName, wire};

pub use self::device::*;
pub use self::signer::*;

pub const SECOND: u64 = 1_000_000;
/// 2027-01-01.
pub const START_MS: i64 = 1_798_761_600_000;

pub fn noise(seed: u64, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    bytes
}

pub fn name(class: &str) -> ClassName {
    class.parse().unwrap()
}

/// A request for `symbols` of each block, which chooses every sender and calls for more.
pub fn insistent_request(spec: &PayloadSpec, symbols: u16, urgent: bool) -> wire::Request {
    wire::Request {
        tag: spec.id.tag(),
        priority: if urgent { wire::Priority::Urgent } else { wire::Priority::Taken },
        senders: (0..wire::LABELS).collect(),
        is_open: true,
        window_slots: u8::MAX,
        needs: vec![symbols; spec.geometry().blocks as usize],
        ..wire::Request::default()
    }
}

pub fn radio(mtu: usize) -> LinkConfig {
    LinkConfig { kind: LinkKind::Shared, rate_bps: 3_000_000, mtu, frame_overhead: 60 }
}
