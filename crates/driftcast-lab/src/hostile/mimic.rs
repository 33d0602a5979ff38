//! Makes frames out of what a liar has overheard and what has been published.

use std::sync::Arc;

use driftcast_core::payload::{Node, Nodes, PayloadSpec, Span};
use driftcast_core::statement::Release;
use driftcast_core::wire::{self, Advert, LABELS, LeafMap, Part, Priority, Request};
use fastrand::Rng;

use super::Arsenal;
use super::arsenal::{Catalogue, Derived, Target};
use super::choice::Choice;
use super::fountain::{Blocks, Fountains};
use super::frames::{Aim, Battery};
use super::lies::{Edit, Source};
use super::script::Cue;

/// So many blocks' needs fit the smallest frame beside the rest of their part.
const REQUEST_BLOCKS: u32 = 32;
/// With [`Edit::Gaps`], one leaf in this many is sent.
const GAPS_STRIDE: usize = 8;

pub(super) struct Mimic {
    pub rng: Rng,
    mtu: usize,
    /// The last advert overheard. The two before it with inventories and other digests may be the only ones of a
    /// device that is behind, or of one that is not.
    adverts: Vec<Advert>,
    request: Option<Request>,
    first_request: Option<Request>,
    /// The last part of symbols overheard, its label, and the last other label.
    symbols: Vec<u8>,
    labels: [u8; 2],
    aim: Aim,
    /// The last request overheard that was not urgent.
    ordinary_aim: Aim,
    fountains: Fountains,
    victims: Derived<Victims>,
}

/// What is worth lying about.
struct Victims {
    /// The last urgent release and the one before it, newest first.
    releases: Vec<Release>,
    /// Whether the first one [`needs_data`].
    needs_data: bool,
    /// The first one's payloads, and those of all current releases. Each list is in order of how much a device that is
    /// one version behind lacks.
    own: Vec<Arc<Target>>,
    all: Vec<Arc<Target>>,
    /// Those that are not its own.
    others: Vec<Arc<Target>>,
    genuine: Battery,
}

impl Mimic {
    pub fn new(mtu: usize, rng: Rng) -> Self {
        let (adverts, request, first_request, symbols, labels, aim, ordinary_aim, fountains) = Default::default();
        Self {
            rng,
            mtu,
            adverts,
            request,
            first_request,
            symbols,
            labels,
            aim,
            ordinary_aim,
            fountains,
            victims: Derived::NONE,
        }
    }

    /// Remembers a frame's parts, and tells `noticed` what kinds they were.
    pub fn overhear(&mut self, mut frame: &[u8], mut noticed: impl FnMut(Cue)) {
        let (mut has_request, mut label) = (false, 0);
        while let (rest, Some(part)) = (frame, Part::take(&mut frame)) {
            match part {
                Part::Advert(mut advert) => {
                    if let Some(place) = self.adverts.iter().position(|known| known.digest == advert.digest) {
                        advert.inventory = advert.inventory.or(self.adverts.remove(place).inventory);
                    }
                    self.adverts.truncate(2);
                    self.adverts.insert(0, advert);
                    noticed(Cue::Advert);
                }
                Part::Request(request) if !std::mem::replace(&mut has_request, true) => {
                    self.aim = Aim::at(request.tag);
                    if request.priority < Priority::Urgent {
                        self.ordinary_aim = self.aim;
                    }
                    self.first_request.get_or_insert_with(|| request.clone());
                    self.request = Some(request);
                    noticed(Cue::Request);
                }
                Part::Head(_) => noticed(Cue::Statement),
                Part::Label(heard) => label = heard,
                Part::Branch { branch, .. } if branch.has_symbols => {
                    rest.clone_into(&mut self.symbols);
                    self.labels = [label, self.labels[usize::from(self.labels[0] == label)]];
                    noticed(Cue::Symbols);
                }
                _ => {}
            }
        }
    }

    /// Appends one part to a frame, if there is such a part and it fits.
    pub fn write(&mut self, source: Source, edits: &[Edit], arsenal: &Arsenal, out: &mut Vec<u8>) {
        let start = out.len();
        let written = self.write_part(source, edits, arsenal, out).filter(|()| out.len() <= self.mtu);
        match written {
            Some(()) => edits.iter().for_each(|edit| edit.alter_bytes(out, start, self.mtu, &mut self.rng)),
            None => out.truncate(start),
        }
    }

    fn write_part(&mut self, source: Source, edits: &[Edit], arsenal: &Arsenal, out: &mut Vec<u8>) -> Option<()> {
        let (mtu, rng) = (self.mtu, &mut self.rng);
        let victims = self.victims.get(arsenal, |all| Victims::of(all, mtu));
        let dripped = || victims.others.iter().find(|it| self.ordinary_aim.is_at(it)).or(victims.others.last());
        match source {
            Source::Advert | Source::StaleAdvert | Source::FreshAdvert => {
                let suits = |advert: &&Advert| {
                    source == Source::Advert || is_stale(advert, &arsenal.catalogue) == (source == Source::StaleAdvert)
                };
                let mut advert =
                    self.adverts.iter().find(suits).cloned().unwrap_or_else(|| made_up(source, arsenal, rng));
                edits.iter().for_each(|edit| edit.alter_advert(&mut advert, arsenal, rng));
                advert.write(out);
            }
            Source::Request
            | Source::FirstRequest
            | Source::PatchRequest
            | Source::CheckpointRequest
            | Source::LargestRequest
            | Source::AnyRequest => {
                let mut request = match source {
                    Source::Request => self.request.clone()?,
                    Source::FirstRequest => self.first_request.clone()?,
                    Source::PatchRequest => demand(&victims.own.first()?.spec, rng),
                    Source::CheckpointRequest => demand(&victims.own.last()?.spec, rng),
                    Source::LargestRequest => demand(&victims.all.last()?.spec, rng),
                    _ => demand(&rng.choice(&victims.all)?.spec, rng),
                };
                edits.iter().for_each(|edit| edit.alter_request(&mut request, self.labels, rng));
                request.write(out);
            }
            Source::Chopped => wire::slice::write_chopped(out),
            Source::Announcement if !victims.needs_data => return None,
            Source::Statement | Source::OldStatement | Source::Announcement | Source::DripStatement => {
                let release = match source {
                    Source::DripStatement => {
                        // A statement that needs no symbols would be a gift.
                        let target = dripped()?;
                        arsenal.catalogue.current().find(|it| target.is_in(it) && needs_data(it, &arsenal.catalogue))?
                    }
                    _ => victims.releases.get(usize::from(source == Source::OldStatement))?,
                };
                let pieces = release.statement().pieces();
                let pieces = &pieces[..pieces.len() - usize::from(edits.contains(&Edit::Partial))];
                for (place, piece) in pieces.iter().enumerate() {
                    let before = out.len();
                    wire::write_piece(out, place == 0 && !edits.contains(&Edit::Mislabel), piece);
                    out.truncate(if out.len() > mtu { before } else { mtu });
                }
            }
            Source::Symbols
            | Source::FalseSymbols
            | Source::GenuineSymbols
            | Source::CheckpointSymbols
            | Source::SpareSymbols
            | Source::UsefulSymbols
            | Source::DripSymbols
            | Source::AskedSymbols => {
                let label = if edits.contains(&Edit::NewLabel) { rng.u8(..LABELS) } else { self.labels[0] };
                wire::write_label(out, if edits.contains(&Edit::FirstLabel) { 0 } else { label });
                let wanted = victims.all.iter().find(|target| self.aim.is_at(target)).or(victims.own.first());
                match source {
                    Source::Symbols => out.extend(Some(&self.symbols).filter(|part| !part.is_empty())?),
                    Source::FalseSymbols => write_false_symbol(&wanted?.spec, rng, out)?,
                    Source::SpareSymbols | Source::UsefulSymbols | Source::DripSymbols | Source::AskedSymbols => {
                        let target = if source == Source::DripSymbols { dripped()? } else { wanted? };
                        let blocks = match source {
                            Source::SpareSymbols => Blocks::Exhausted,
                            Source::AskedSymbols => Blocks::One(self.request.as_ref().map_or(0, |it| it.first_block)),
                            _ => Blocks::Solved,
                        };
                        let stride = if edits.contains(&Edit::Gaps) { GAPS_STRIDE } else { 1 };
                        out.extend(self.fountains.next(target, blocks, stride, mtu, rng)?);
                    }
                    _ => {
                        let target = if source == Source::GenuineSymbols { wanted? } else { victims.own.last()? };
                        // Each prepared frame begins with a label of its own.
                        out.extend(&victims.genuine.next(Aim::at(target.spec.id.tag()), rng)?[1..]);
                    }
                }
            }
        }
        Some(())
    }
}

impl Victims {
    fn of(catalogue: &Catalogue, mtu: usize) -> Self {
        let history = catalogue.last().into_iter().flat_map(|last| &catalogue.classes[&last.class]);
        let (releases, mut all): (Vec<_>, _) = (history.rev().take(2).cloned().collect(), catalogue.current_targets());
        all.sort_by_key(|target| target.spec.len - target.known_bytes);
        let (own, others) =
            all.iter().cloned().partition(|target| releases.first().is_some_and(|last| target.is_in(last)));
        let needs_data = releases.first().is_some_and(|last| needs_data(last, catalogue));
        Self { releases, needs_data, own, others, genuine: Battery::new(all.clone(), Choice::Few, mtu), all }
    }
}

/// Whether the release's bundle is new, not empty and not inline, so that its statement is no whole update.
fn needs_data(release: &Release, all: &Catalogue) -> bool {
    let is_new = || all.classes.values().flatten().all(|it| it == release || it.sha256 != release.sha256);
    release.len > 0 && release.delivery.tail.is_empty() && is_new()
}

/// Whether the advert shows that its sender lacks a release.
fn is_stale(advert: &Advert, all: &Catalogue) -> bool {
    let lacks = |page: &wire::Inventory| {
        all.inventory.iter().any(|(id, newest)| page.covers(*id) && page.version_of(*id) < *newest)
    };
    advert.inventory.as_ref().is_some_and(lacks)
}

/// An advert to use until a real one has been overheard.
fn made_up(source: Source, arsenal: &Arsenal, rng: &mut Rng) -> Advert {
    let heartbeat = arsenal.heartbeats.last().map(|heartbeat| heartbeat.counter).unwrap_or_default();
    let mut advert = Advert { epoch: arsenal.catalogue.trust.epoch(), heartbeat, ..Advert::default() };
    let page = if source == Source::StaleAdvert { Edit::EmptyInventory } else { Edit::NewestInventory };
    page.alter_advert(&mut advert, arsenal, rng);
    advert
}

/// An urgent, open request for all of some of a payload's blocks.
fn demand(spec: &PayloadSpec, rng: &mut Rng) -> Request {
    let geometry = spec.geometry();
    let blocks = geometry.blocks.min(REQUEST_BLOCKS);
    Request {
        tag: spec.id.tag(),
        priority: Priority::Urgent,
        is_open: true,
        window_slots: u8::MAX,
        first_block: rng.u32(..=geometry.blocks - blocks),
        needs: vec![geometry.block_symbols as u16; blocks as usize],
        touched: rng.u64(..).to_le_bytes(),
        map: LeafMap { len: geometry.leaves(), ..LeafMap::default() },
        ..Request::default()
    }
}

struct Zeros;

impl Nodes for Zeros {
    fn node(&self, _: u8, _: u32) -> Option<Node> {
        Some(Node::default())
    }
}

fn write_false_symbol(spec: &PayloadSpec, rng: &mut Rng, out: &mut Vec<u8>) -> Option<()> {
    let geometry = spec.geometry();
    let leaf = rng.u32(..geometry.leaves());
    wire::write_symbols(out, spec.id, &Span::leaves(leaf..leaf + 1, 0), &Zeros)?;
    out.resize(out.len() + geometry.symbol_size, 0);
    Some(())
}
