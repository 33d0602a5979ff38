//! Takes apart the frames in which a shard [rides](Rider) on symbols.
//!
//! A listener that has the symbols' payload keeps it in memory, and mints what it must take out. One that wants the symbols
//! solves the capsule from the shards that the rider leads back to. It need not be able to use or check that capsule, since
//! the symbols' own proof shows whether it was right. The frames that came before it had enough shards wait in memory.

use std::collections::{BTreeSet, VecDeque};

use super::capsules::{Base, adds_steps};
use super::catalog::Catalog;
use super::chains::Chains;
use super::holding::{Holdings, held_in, tagged};
use crate::Uptime;
use crate::capsule::{Capsule, Rider};
use crate::payload::{CODEC_LINEAR, MAX_LINEAR_BYTES, PayloadId, PayloadSpec, linear};
use crate::statement::{Program, Release};
use crate::wire::{self, Part};

/// A listener keeps this much of payloads in memory. That is several times what a slow beam's minimum shares are for.
const MAX_CARRIER_BYTES: u64 = 1 << 20;
/// With junk at 50 times the traffic, this spans a minute of a slow beam, in which a capsule has been solved.
const MAX_EARLY_BYTES: usize = 2 << 20;
/// About what a frame's place in the queue takes.
const ENTRY_BYTES: usize = 64;
/// Minting a symbol of a long payload costs half of a signature check. So a listener does it for one rider in this time,
/// which is as often as a slow beam has them, and for a second's worth at once. Under junk it goes by the plain shards.
const MINT_GAP_US: u64 = 100_000;
const MINT_BURST_US: u64 = 1_000_000;

/// Whether the fleet's oldest program reads riders.
pub fn are_read(catalog: &Catalog) -> bool {
    catalog.trust.root().oldest_program >= Program::V0_3
}

/// The payloads of a release on whose symbols shards may ride: the newest, and a checkpoint that is not part of that.
/// A class for small devices has none, since those read only plain symbols.
pub fn carriers_of(release: &Release) -> impl Iterator<Item = &PayloadSpec> {
    let checkpoint = (!release.opens_with_checkpoint).then_some(&release.checkpoint.payload);
    release.segments.last().into_iter().chain(checkpoint).filter(|spec| spec.codec == CODEC_LINEAR && !release.is_small)
}

/// The payloads that a listener keeps in memory, shortest first.
pub fn carriers(catalog: &Catalog, holdings: &Holdings) -> BTreeSet<PayloadId> {
    let newest = catalog.classes.values().filter(|_| are_read(catalog)).filter_map(|class| class.newest.as_ref());
    let mut whole = Vec::from_iter(newest.flat_map(carriers_of).filter(|spec| held_in(holdings)(spec)));
    whole.sort_by_key(|spec| spec.len);
    let mut room_bytes = Some(MAX_CARRIER_BYTES);
    let has_room = |spec: &&PayloadSpec| {
        room_bytes = room_bytes.and_then(|bytes| bytes.checked_sub(spec.len));
        room_bytes.is_some()
    };
    whole.into_iter().take_while(has_room).map(|spec| spec.id).collect()
}

/// The most symbols that a shard may ride on. Minting more would cost a listener more than one symbol of the longest payload.
pub fn most_symbols_under(spec: &PayloadSpec) -> u32 {
    (MAX_LINEAR_BYTES / spec.len.max(1)) as u32
}

/// How many of a frame's last symbols a shard of `shard_bytes` rides on, unless that is too many.
fn symbols_under(spec: &PayloadSpec, shard_bytes: usize) -> Option<u32> {
    Some(shard_bytes.div_ceil(spec.symbol_size.into()) as u32).filter(|count| *count <= most_symbols_under(spec))
}

/// What a frame with a rider is to a listener.
pub enum Use {
    /// It has the symbols, and this is the frame of the shard.
    Shard(Vec<u8>),
    /// It wants the symbols, and can check them.
    Symbols,
    /// It may want the symbols, once it has their release or their anchor.
    Unknown,
    Nothing,
}

/// What a listener remembers of riders.
#[derive(Default)]
pub struct Riders {
    /// The last capsule that gave a new symbol with a right proof.
    proved: Option<Capsule>,
    /// The frames that came before their capsule was known, oldest first.
    early: VecDeque<(Rider, Box<[u8]>)>,
    early_bytes: usize,
    /// Until when its ration of minting is spent.
    minted_until: Uptime,
}

impl Riders {
    pub fn find_use(
        &mut self,
        now: Uptime,
        rider: &Rider,
        carrier: &[u8],
        catalog: &Catalog,
        holdings: &Holdings,
    ) -> Use {
        let Some(Part::Branch { tag, branch }) = wire::parts(carrier).next() else { return Use::Nothing };
        let shard_bytes = rider.shape.symbol_size();
        if !branch.has_symbols || branch.content.len() < shard_bytes {
            return Use::Nothing;
        }
        let leaves = branch.span.at(0);
        let known = || holdings.range(tagged(&tag)).map(|(_, holding)| holding);
        if known().filter_map(|holding| holding.partial()).any(|partial| !partial.tree.is_unanchored(&branch)) {
            return Use::Symbols;
        } else if known().all(|holding| holding.partial().is_some()) {
            return Use::Unknown;
        }
        let kept = known().find_map(|holding| Some((&holding.spec, holding.ending.done()?.whole.as_ref()?)));
        let shard = kept.filter(|_| adds_steps(catalog, holdings, rider.shape) && self.may_mint(now)).and_then(
            |(spec, bytes)| {
                let first = leaves.end.checked_sub(symbols_under(spec, shard_bytes)?)?;
                let symbols = Vec::from_iter((first..leaves.end).map(|leaf| linear::leaf(spec, bytes, leaf)));
                Some(rider.shard(carrier, &symbols.concat()))
            },
        );
        shard.map_or(Use::Nothing, Use::Shard)
    }

    fn may_mint(&mut self, now: Uptime) -> bool {
        let has_room = self.minted_until < now + MINT_BURST_US;
        if has_room {
            self.minted_until = self.minted_until.max(now) + MINT_GAP_US;
        }
        has_room
    }

    /// The symbols, if the rider has the shape of the proved capsule.
    pub fn carrier(&self, rider: &Rider, carrier: &[u8]) -> Option<Vec<u8>> {
        self.proved.as_ref().filter(|it| it.shape() == rider.shape).map(|capsule| rider.carrier(carrier, capsule))
    }

    /// The other capsules that the rider may be of.
    pub fn guesses(&self, rider: &Rider, chains: &Chains, catalog: &Catalog, holdings: &Holdings) -> Vec<Capsule> {
        let shards = chains.before(rider.shape, rider.follows);
        let mut bases = Base::all(catalog, holdings, rider.shape, shards.len());
        // A release may only seem to lie within the capsule, since shards give few bits of its class and its place.
        bases.extend(bases.iter().all(Base::knows_some).then(Base::default));
        bases.iter().filter_map(|base| base.solve(&shards)).filter(|it| Some(it) != self.proved.as_ref()).collect()
    }

    /// Notes that a capsule has given a new symbol, and returns the symbols that have waited for it.
    pub fn prove(&mut self, capsule: Capsule) -> Vec<Vec<u8>> {
        let early = std::mem::take(&mut self.early).into_iter().filter(|(rider, _)| rider.shape == capsule.shape());
        let carriers = early.map(|(rider, carrier)| rider.carrier(&carrier, &capsule)).collect();
        (self.proved, self.early_bytes) = (Some(capsule), 0);
        carriers
    }

    /// Junk can push a frame out only by its volume.
    pub fn hold(&mut self, rider: Rider, carrier: &[u8]) {
        self.early.push_back((rider, carrier.into()));
        self.early_bytes += carrier.len() + ENTRY_BYTES;
        while self.early_bytes > MAX_EARLY_BYTES
            && let Some((_, oldest)) = self.early.pop_front()
        {
            self.early_bytes -= oldest.len() + ENTRY_BYTES;
        }
    }
}
