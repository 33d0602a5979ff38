//! Behaviours that try to keep honest devices quiet: `echo` those that would ask, and `silencer` those that would answer.

use std::sync::Arc;

use driftcast_core::payload::{Node, Nodes, PayloadSpec, Span};
use driftcast_core::statement::Release;
use driftcast_core::wire::{self, Advert, Inventory, Part, Priority, Request};
use driftcast_core::{ClassId, Version, sha256};
use fastrand::Rng;

use super::arsenal::{Catalogue, Derived, Target};
use super::choice::Choice;
use super::frames::{Cycle, PAGE_CLASSES};
use super::{Arsenal, Hostile};

/// How often `silencer` gives a genuine symbol, which is just enough to seem useful.
const DRIP_US: u64 = 400_000;
/// A payload of fewer frames would be finished by such symbols.
const MIN_DRIPPED_FRAMES: u64 = 16;

/// What a neighbour that lacks only the last release would say, and what a holder would.
struct Views {
    newest: Vec<(ClassId, Version)>,
    stale_digest: [u8; 4],
    fresh_digest: [u8; 4],
}

impl Views {
    fn of(all: &Catalogue) -> Self {
        let mut newest: Vec<_> = all.current().map(|release| (release.class.id(), release.version)).collect();
        newest.sort();
        let last = all.last().map(|release| release.version);
        let known = |history: &Vec<Release>| history.iter().rfind(|it| Some(it.version) != last).cloned();
        let mut stale: Vec<_> = all.classes.values().filter_map(known).map(|it| (it.class.id(), it.version)).collect();
        stale.sort();
        let digest = |list: &Vec<_>| {
            let hash = sha256(&postcard::to_stdvec(list).expect("numbers always serialise"));
            std::array::from_fn(|i| hash[i])
        };
        Self { stale_digest: digest(&stale), fresh_digest: digest(&newest), newest }
    }
}

/// Poses as a crowd that knows what its victim knows, has shown that already, and has asked for what the victim wants.
pub(super) struct Echo {
    mtu: usize,
    rng: Rng,
    views: Derived<Views>,
    /// The last two different digests overheard. At most one of them is a holder's.
    digests: [Option<[u8; 4]>; 2],
    want: Option<Request>,
}

impl Echo {
    pub fn new(mtu: usize, rng: Rng) -> Self {
        Self { mtu, rng, views: Derived::NONE, digests: [None; 2], want: None }
    }
}

impl Hostile for Echo {
    fn overhear(&mut self, _: u64, frame: &[u8]) {
        for part in wire::parts(frame) {
            match part {
                Part::Advert(offer) if Some(offer.digest) != self.digests[0] => {
                    self.digests = [Some(offer.digest), self.digests[0]];
                }
                Part::Request(want) => return self.want = Some(want),
                _ => {}
            }
        }
    }

    fn picks_its_moments(&self) -> bool {
        true
    }

    fn frame<'a>(&'a mut self, _: u64, arsenal: &Arsenal, out: &'a mut Vec<u8>) -> &'a [u8] {
        let views = &*self.views.get(arsenal, Views::of);
        let stale = self.digests.into_iter().flatten().find(|digest| *digest != views.fresh_digest);
        // The page lists the newest versions, so a holder finds nothing in it to answer.
        let newest = views.newest.iter().take(PAGE_CLASSES).copied().collect();
        let offer = Advert {
            nonce: self.rng.u16(..).to_le_bytes(),
            digest: stale.unwrap_or(views.stale_digest),
            epoch: arsenal.catalogue.trust.epoch(),
            heartbeat: arsenal.heartbeats.last().map_or(Version::NONE, |heartbeat| heartbeat.counter),
            inventory: Some(Inventory { after: None, more: views.newest.len() > PAGE_CLASSES, gives: 0, newest }),
            lacking: Vec::new(),
        };
        offer.write(out);
        if let Some(want) = self.want.as_ref().filter(|want| out.len() + want.size() <= self.mtu) {
            Request { priority: Priority::Urgent, ..want.clone() }.write(out);
        }
        out
    }
}

struct Zeros;

impl Nodes for Zeros {
    fn node(&self, _: u8, _: u32) -> Option<Node> {
        Some(Node::default())
    }
}

/// Seems to be answering every request, with statements and symbols that nobody can use.
pub(super) struct Silencer {
    mtu: usize,
    rng: Rng,
    /// The last release to be published, and its payloads, smallest first.
    last: Derived<Option<(Release, Vec<Arc<Target>>)>>,
    wanted: Option<[u8; 4]>,
    genuine: Option<(PayloadSpec, Cycle)>,
    drip_at_us: u64,
}

impl Silencer {
    pub fn new(mtu: usize, rng: Rng) -> Self {
        Self { mtu, rng, last: Derived::NONE, wanted: None, genuine: None, drip_at_us: 0 }
    }
}

impl Hostile for Silencer {
    fn overhear(&mut self, _: u64, frame: &[u8]) {
        let tag_of = |part| if let Part::Request(want) = part { Some(want.tag) } else { None };
        self.wanted = wire::parts(frame).find_map(tag_of).or(self.wanted);
    }

    fn picks_its_moments(&self) -> bool {
        true
    }

    fn frame<'a>(&'a mut self, now_us: u64, arsenal: &Arsenal, out: &'a mut Vec<u8>) -> &'a [u8] {
        let last = self.last.get(arsenal, |all| {
            let (release, mut targets) = (all.last()?.clone(), all.current_targets());
            targets.retain(|target| target.is_in(&release));
            targets.sort_by_key(|target| target.spec.len);
            Some((release, targets))
        });
        let Some((release, targets)) = last else {
            wire::write_label(out, 0);
            return out;
        };
        let wanted = targets.iter().find(|target| Some(target.spec.id.tag()) == self.wanted);
        match wanted {
            Some(target)
                if now_us >= self.drip_at_us && target.lacked_bytes() > MIN_DRIPPED_FRAMES * self.mtu as u64 =>
            {
                self.drip_at_us = now_us + DRIP_US;
                self.genuine.take_if(|(spec, _)| *spec != target.spec);
                let prepare = || (target.spec, Cycle::new(target.frames(Choice::Enough, self.mtu), &mut self.rng));
                return self.genuine.get_or_insert_with(prepare).1.next();
            }
            Some(target) if self.rng.bool() => unverifiable_symbol(&target.spec, &mut self.rng, out),
            _ => {
                // Each new nonce makes the crowd seem larger, and so every honest backoff longer.
                Advert { nonce: self.rng.u16(..).to_le_bytes(), ..Advert::default() }.write(out);
                // A head that is labelled as a piece looks like an answer to a holder, and is useless to an asker.
                for piece in release.statement().pieces() {
                    let before = out.len();
                    wire::write_piece(out, false, piece);
                    if out.len() > self.mtu {
                        out.truncate(before);
                    }
                }
            }
        }
        out
    }
}

/// The highest voice, and a symbol of zeros with no proof, which a receiver can neither keep nor call false.
fn unverifiable_symbol(spec: &PayloadSpec, rng: &mut Rng, out: &mut Vec<u8>) {
    let geometry = spec.geometry();
    let leaf = geometry.leaves_of(rng.u32(..geometry.blocks)).end - 1;
    wire::write_label(out, 0);
    wire::write_symbols(out, spec.id, &Span::leaves(leaf..leaf + 1, 0), &Zeros);
    out.resize(out.len() + geometry.symbol_size, 0);
}
