//! Behaviours that abuse the unsigned hints: `black-hole`, `impersonate` and `greedy`.

use driftcast_core::Version;
use driftcast_core::payload::{Node, Nodes, PayloadId, PayloadSpec, Span};
use driftcast_core::statement::Release;
use driftcast_core::wire::{self, Advert, Inventory, Lacking, Part, Priority, Request};
use fastrand::Rng;

use super::arsenal::{Catalogue, Derived, Purpose};
use super::frames::{self, Cycle, PAGE_CLASSES, starts_with_head};
use super::{Arsenal, Hostile};

/// So many blocks' needs fit the smallest frame beside the rest of their part.
const WANT_BLOCKS: u32 = 32;

/// The last offer overheard and the last frame's best want, to copy from.
#[derive(Default)]
struct Heard {
    offer: Advert,
    want: Option<Request>,
}

impl Heard {
    fn overhear(&mut self, frame: &[u8]) {
        for part in wire::parts(frame) {
            match part {
                Part::Advert(offer) => self.offer = Advert { inventory: None, lacking: Vec::new(), ..offer },
                Part::Request(want) => return self.want = Some(want),
                _ => {}
            }
        }
    }
}

/// For a proof of no nodes.
struct NoNodes;

impl Nodes for NoNodes {
    fn node(&self, _: u8, _: u32) -> Option<Node> {
        None
    }
}

/// Announces and offers everything, and takes the floor with the highest voice, but sends no symbol.
pub(super) struct BlackHole {
    mtu: usize,
    rng: Rng,
    heard: Heard,
    statements: Derived<Cycle>,
}

impl BlackHole {
    pub fn new(mtu: usize, rng: Rng) -> Self {
        Self { mtu, rng, heard: Heard::default(), statements: Derived::NONE }
    }
}

impl Hostile for BlackHole {
    fn overhear(&mut self, _: u64, frame: &[u8]) {
        self.heard.overhear(frame);
    }

    fn frame<'a>(&'a mut self, _: u64, arsenal: &Arsenal, out: &'a mut Vec<u8>) -> &'a [u8] {
        let statements = self.statements.get(arsenal, |all| {
            // Announcing a bundle that devices already have, or an empty one, would be a whole update.
            let needs_data = |release: &&Release| {
                let mut others = all.classes.values().flatten().filter(|other| other != release);
                release.len > 0 && others.all(|other| other.sha256 != release.sha256)
            };
            let announce = || frames::of_statements(all.current().filter(needs_data).map(Release::statement), self.mtu);
            Cycle::new(all.prepared.get((Purpose::NewStatements, self.mtu), announce), &mut self.rng)
        });
        let turn = self.rng.u8(..4);
        if turn == 0 && !statements.is_empty() {
            let frame = statements.next();
            // A head makes others hold their answers back, so the pieces after it are mostly withheld.
            if starts_with_head(frame) || self.rng.u8(..64) == 0 {
                return frame;
            }
        }
        match (turn, &self.heard.want) {
            (0 | 1, Some(want)) => {
                wire::write_label(out, 0);
                let id = PayloadId(std::array::from_fn(|i| want.tag[i % want.tag.len()]));
                wire::write_symbols(out, id, &Span::leaves(0..1, 0), &NoNodes);
            }
            // With the neighbours' own digest it says that all is well, and invites them to keep quiet.
            (turn, _) => {
                let offer = Advert {
                    nonce: self.rng.u16(..).to_le_bytes(),
                    digest: self.heard.offer.digest,
                    epoch: arsenal.catalogue.trust.epoch(),
                    heartbeat: arsenal.heartbeats.last().map_or(Version::NONE, |heartbeat| heartbeat.counter),
                    inventory: (turn == 2).then(|| inventory(&arsenal.catalogue)),
                    lacking: Vec::new(),
                };
                offer.write(out);
            }
        }
        out
    }
}

fn inventory(all: &Catalogue) -> Inventory {
    let mut newest: Vec<_> = all.current().map(|release| (release.class.id(), release.version)).collect();
    newest.sort();
    let more = newest.len() > PAGE_CLASSES;
    newest.truncate(PAGE_CLASSES);
    Inventory { after: None, more, gives: u64::MAX, newest }
}

/// Echoes its neighbours' offers and wants, changed to say that they need nothing, or something else.
pub(super) struct Impersonator {
    mtu: usize,
    rng: Rng,
    heard: Heard,
    payloads: Derived<Vec<PayloadSpec>>,
}

impl Impersonator {
    pub fn new(mtu: usize, rng: Rng) -> Self {
        Self { mtu, rng, heard: Heard::default(), payloads: Derived::NONE }
    }
}

impl Hostile for Impersonator {
    fn overhear(&mut self, _: u64, frame: &[u8]) {
        self.heard.overhear(frame);
    }

    fn frame<'a>(&'a mut self, _: u64, arsenal: &Arsenal, out: &'a mut Vec<u8>) -> &'a [u8] {
        let rng = &mut self.rng;
        let payloads = self.payloads.get(arsenal, |all| all.targets.iter().map(|target| target.spec).collect());
        let (mut offer, mut want) = (self.heard.offer.clone(), self.heard.want.clone());
        match (rng.u8(..8), &mut want) {
            (0, Some(want)) => want.needs.fill(0),
            // The neighbour takes its want for voiced, and may keep quiet where no holder has heard it.
            (1, Some(want)) => {
                *want = Request {
                    senders: (0..wire::LABELS).collect(),
                    is_open: true,
                    window_slots: u8::MAX,
                    ..want.clone()
                }
            }
            // It has every leaf, so whatever a partial holder could forward is old, and it steers whole holders
            // to the first leaves, which are the ones that `repeat` sends.
            (2, Some(want)) => (want.map, want.touched) = (Default::default(), (!1u64).to_le_bytes()),
            // It needs only one block, but a great deal of that.
            (3, Some(want)) => {
                want.first_block += rng.u32(..want.needs.len().max(1) as u32);
                want.needs = vec![u16::MAX];
            }
            // Almost done and urgent, which puts another payload at the front of the queue.
            (4 | 5, _) => want = rng.choice(payloads.iter()).map(|spec| demand(spec, 1, rng)),
            (6, _) => {
                offer.digest = rng.u32(..).to_le_bytes();
                offer.heartbeat = Version::NONE;
                offer.inventory = Some(Inventory::default());
                let lack = |class| Lacking { class, active: Version::NONE, fallback: Version::NONE };
                offer.lacking = arsenal.catalogue.current().take(4).map(|release| lack(release.class.id())).collect();
                want = None;
            }
            _ => want = None,
        }
        offer.write(out);
        if let Some(want) = want.filter(|want| out.len() + want.size() <= self.mtu) {
            want.write(out);
        }
        out
    }
}

/// Asks without end for all of the largest payload, as urgently as a want can.
pub(super) struct Glutton {
    rng: Rng,
    largest: Derived<Option<PayloadSpec>>,
}

impl Glutton {
    pub fn new(rng: Rng) -> Self {
        Self { rng, largest: Derived::NONE }
    }
}

impl Hostile for Glutton {
    fn overhear(&mut self, _: u64, _: &[u8]) {}

    fn frame<'a>(&'a mut self, _: u64, arsenal: &Arsenal, out: &'a mut Vec<u8>) -> &'a [u8] {
        let largest = |all: &Catalogue| all.current().flat_map(|r| r.payloads()).max_by_key(|spec| spec.len).copied();
        match self.largest.get(arsenal, largest) {
            // The small requests are for holders that serve the least remaining work first.
            Some(spec) => demand(spec, if self.rng.bool() { u16::MAX } else { 1 }, &mut self.rng).write(out),
            None => Request::default().write(out),
        }
        out
    }
}

/// An urgent, insistent want of up to `need` symbols in each block.
fn demand(spec: &PayloadSpec, need: u16, rng: &mut Rng) -> Request {
    let geometry = spec.geometry();
    let blocks = geometry.blocks.min(WANT_BLOCKS);
    Request {
        tag: spec.id.tag(),
        priority: Priority::Urgent,
        senders: if rng.bool() { (0..wire::LABELS).collect() } else { Vec::new() },
        is_open: true,
        window_slots: u8::MAX,
        first_block: rng.u32(..=geometry.blocks - blocks),
        needs: vec![need.min(geometry.block_symbols as u16); blocks as usize],
        touched: rng.u64(..).to_le_bytes(),
        map: wire::LeafMap { start: 0, len: geometry.leaves(), stretches: Vec::new() },
    }
}
