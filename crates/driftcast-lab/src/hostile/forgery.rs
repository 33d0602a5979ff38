//! `forge-release` and `forge-stamped`: ever-different statements of higher versions, with false signatures.

use std::sync::Arc;

use driftcast_core::Version;
use driftcast_core::statement::{Kind, Release, ReleaseBody, Signer, SigningKey, Unstamped};
use driftcast_core::wire::{self, Advert, Inventory};
use fastrand::Rng;
use rayon::prelude::*;

use super::arsenal::{Catalogue, Derived, Purpose, apart};
use super::frames::{Frames, scribble, starts_with_head};
use super::shards::ShardForger;
use super::{Arsenal, Hostile};

/// Inside the first half of a head's signature, whether the part's length takes one byte or two.
const SIGNATURE_AT: usize = 12;

pub(super) struct Forger {
    /// The least number of forgeries with valid stamps, whatever the scenario's stock.
    least_stock: u32,
    mtu: usize,
    rng: Rng,
    /// Forgeries that reuse a genuine stamp, and those that have a valid one of their own.
    stocks: Derived<(Arc<Frames>, Arc<Frames>)>,
    shards: ShardForger,
}

impl Forger {
    pub fn new(least_stock: u32, shards: ShardForger, mtu: usize, rng: Rng) -> Self {
        Self { least_stock, mtu, rng, stocks: Derived::NONE, shards }
    }
}

impl Hostile for Forger {
    fn begin_volley(&mut self, seed: u64) {
        self.rng.seed(seed);
    }

    fn overhear(&mut self, _: u64, frame: &[u8]) {
        self.shards.overhear(frame);
    }

    /// A node rations its signature checks over time, so each of them must find a forgery waiting.
    fn picks_its_moments(&self) -> bool {
        self.least_stock > 0
    }

    fn frame<'a>(&'a mut self, now_us: u64, arsenal: &Arsenal, out: &'a mut Vec<u8>) -> &'a [u8] {
        let (cheap, stamped) = self.stocks.get(arsenal, |all| {
            let cheap = all.prepared.get((Purpose::Forgeries, self.mtu), || templates(all, self.mtu));
            (cheap, stamped_stock(all, all.stamped_count.max(self.least_stock), self.mtu))
        });
        if self.rng.u8(..8) > 0 && !stamped.is_empty() {
            // A node checks the head that has come most often, so most frames of one instant are the same. The others
            // keep its checks rationed.
            let place = if self.rng.u8(..4) == 0 { self.rng.u64(..) } else { Rng::with_seed(now_us).u64(..) };
            return &stamped[(place % stamped.len() as u64) as usize];
        }
        if self.shards.write(arsenal, &mut self.rng, out).is_some() {
            return out;
        }
        out.extend_from_slice(&cheap[self.rng.usize(..cheap.len())]);
        if starts_with_head(out) {
            scribble(out, SIGNATURE_AT, &mut self.rng);
        } else {
            // An offer's nonce is the nearest thing to a sender's address.
            scribble(&mut out[..3], 1, &mut self.rng);
        }
        out
    }
}

/// For each class: heads of releases from just newer to the highest possible, and an offer that announces one.
/// Then a heartbeat and a root, since a node must consider those too.
fn templates(all: &Catalogue, mtu: usize) -> Frames {
    let (mut frames, epoch) = (Frames::new(), all.trust.epoch());
    for release in all.current() {
        let genuine_nonce = u32::from_le_bytes(std::array::from_fn(|i| release.statement().pieces()[0][i]));
        let counters = (0..40).step_by(3).map(|bits| release.version.counter() + (1 << bits));
        for version in counters.map(|counter| Version::new(epoch, counter)).chain([Version::new(epoch + 1, 1)]) {
            frames.push(head_frame(forged_release(all, release, version, mtu), genuine_nonce));
        }
        let newest = vec![(release.class.id(), Version::new(epoch, Version::MAX_COUNTER))];
        let inventory = Some(Inventory { after: None, more: true, gives: u64::MAX, newest });
        let mut offer = Vec::new();
        Advert { epoch, heartbeat: release.version, inventory, ..Advert::default() }.write(&mut offer);
        frames.push(offer);
    }
    let next_root = u64::from(epoch + 1);
    for (kind, number) in [(Kind::Heartbeat, Version::new(epoch, Version::MAX_COUNTER).0), (Kind::Root, next_root)] {
        let body = postcard::to_stdvec(&(number, [0u8; 16])).expect("numbers always serialise");
        frames.push(head_frame(forged(all, kind, &body, 0, mtu), 0));
    }
    frames
}

/// Their versions are so high that no genuine release makes them stale. A node reads no further than the first in a frame,
/// so each has a short frame of its own, and the forger gets the most of them into its airtime.
fn stamped_stock(all: &Catalogue, count: u32, mtu: usize) -> Arc<Frames> {
    // Each class's first release, so that the stock does not depend on which catalogue asks for it first.
    let (releases, epoch): (Vec<_>, _) = (all.classes.values().map(|history| &history[0]).collect(), all.trust.epoch());
    if releases.is_empty() || count == 0 {
        return Arc::default();
    }
    all.stamped.get((epoch, releases.len(), mtu, count), || {
        let stamp = |n: u32| {
            let version = Version::new(epoch, Version::MAX_COUNTER - u64::from(n));
            let forgery = forged_release(all, releases[n as usize % releases.len()], version, mtu);
            let nonce = forgery.search(all.trust.root().stamp_bits, 0..=u32::MAX)?;
            Some(head_frame(forgery, nonce))
        };
        apart(count as usize, || (0..count).into_par_iter().filter_map(stamp).collect())
    })
}

/// Everything but the version is the genuine release's. It claims to be urgent, to get to the front.
fn forged_release(all: &Catalogue, genuine: &Release, version: Version, mtu: usize) -> Unstamped {
    let body = ReleaseBody { version, urgent: version, ..ReleaseBody::clone(genuine) };
    forged(all, Kind::Release, &body.to_bytes(), genuine.statement().head().signer, mtu)
}

/// A well-formed signature by the wrong key, which takes a whole check to refuse.
fn forged(all: &Catalogue, kind: Kind, body: &[u8], index: u8, mtu: usize) -> Unstamped {
    let signer = Signer { fleet: all.trust.fleet(), key: &SigningKey::from_bytes(&[0xba; 32]), index };
    Unstamped::sign(kind, body, signer, mtu).expect("the body is as long as a genuine one")
}

fn head_frame(forgery: Unstamped, nonce: u32) -> Vec<u8> {
    let mut frame = Vec::new();
    wire::write_piece(&mut frame, true, &forgery.stamp(nonce).pieces()[0]);
    frame
}
