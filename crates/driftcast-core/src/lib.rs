//! Driftcast's formats, checks, coding and relay protocol: all that gets a signed policy bundle from its issuer to a
//! device, through relays that nobody trusts.
//!
//! The crate does no I/O. It has no socket, file, clock, thread or random source, so a daemon and a simulator drive the
//! same code, and a run can be replayed from its seed.
//!
//! | To | Start at |
//! |---|---|
//! | run a relay | [`node::Node`], and [`storage::Storage`] for its files |
//! | verify or sign roots, releases and heartbeats | [`statement::Trust`] |
//! | carry releases in a file | [`parcel::Parcel`] |
//! | make or apply a patch | [`patch`] |
//! | code a payload into symbols, and prove them | [`payload`] |
//!
//! # Driving a node
//!
//! A driver passes the time with each call, and does three things in a loop:
//!
//! 1. It gives each frame that arrives to [`receive`](node::Node::receive). From a link's
//!    [`send_at`](node::Node::send_at), it sends what [`poll_frame`](node::Node::poll_frame) makes.
//! 2. It runs each job from [`poll_job`](node::Node::poll_job) on any thread, and gives the result to
//!    [`finish`](node::Node::finish). Jobs decode, store and activate bundles. The `driftcast-store` crate has the
//!    storage for them, and an example that runs them.
//! 3. It calls [`wake`](node::Node::wake) at [`wake_at`](node::Node::wake_at), and reads
//!    [`poll_event`](node::Node::poll_event).
//!
//! A driver that runs for long also calls [`payload::trim_plans`] now and then, which frees cached encoding plans.
//!
//! Here a gateway is given a parcel, and a truck learns of its release over a wire, in virtual time.
//!
//! ```
//! use driftcast_core::node::{Config, Event, LinkConfig, LinkKind, Node};
//! use driftcast_core::parcel::Parcel;
//! use driftcast_core::statement::Trust;
//! use driftcast_core::storage::Recovered;
//! use driftcast_core::{Now, Uptime};
//!
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! # let fixtures = std::path::Path::new("../driftcast/tests/fixtures/format-1");
//! # let (trust_file, parcel_file) = (fixtures.join("trust.json"), fixtures.join("parcel"));
//! let trust = Trust::from_json(&std::fs::read_to_string(trust_file)?)?;
//! let at = |ms: u64| Now { uptime: Uptime(1000 * ms), wall_ms: ms as i64, wall_trusted: false };
//! let wire = LinkConfig { kind: LinkKind::Wire, rate_bps: 1_000_000, mtu: 1400, frame_overhead: 28 };
//! let mut ends = [1, 2].map(|seed| {
//!     let mut node = Node::restore(Config::default(), Recovered::enrolled(trust.clone()), seed, at(0));
//!     let link = node.add_link(at(0), wire);
//!     (node, link)
//! });
//! ends[0].0.import(at(0), Parcel::from_bytes(&std::fs::read(parcel_file)?)?);
//!
//! let mut frame = Vec::new();
//! for now in (0..5000).map(at) {
//!     for (from, to) in [(0, 1), (1, 0)] {
//!         let [(sender, out), (receiver, into)] = ends.get_disjoint_mut([from, to])?;
//!         if sender.wake_at() <= now.uptime {
//!             sender.wake(now);
//!         }
//!         if sender.poll_frame(now, *out, &mut frame).is_some() {
//!             receiver.receive(now, *into, &frame);
//!         }
//!     }
//! }
//!
//! let [(gateway, _), (mut truck, _)] = ends;
//! let events: Vec<_> = std::iter::from_fn(|| truck.poll_event()).collect();
//! assert!(events.iter().any(|event| matches!(event, Event::Learned { .. })), "{events:?}");
//! assert!(truck.newest_releases().eq(gateway.newest_releases()));
//! # Ok(())
//! # }
//! ```

#![deny(missing_docs)]

pub mod budget;
pub mod congestion;
pub mod draw;
#[cfg(feature = "lab")]
pub mod lab;
pub mod lists;
pub mod mirror;
pub mod node;
mod offers;
pub mod pace;

pub use bytes::Bytes;
pub use driftcast_base::{
    BadClassName, Blob, Boot, ClassId, ClassName, MAX_BUNDLE_BYTES, MAX_CLASSES, MIN_MTU, Now, ReadAt, Timestamp,
    Uptime, Version, is_cancelled, memory, sha256,
};
use driftcast_base::{cancel, encoding, hash, memo};
pub use driftcast_format::{capsule, parcel, payload, secret, statement, storage, wire};
pub use driftcast_patch::{self as patch, log};
