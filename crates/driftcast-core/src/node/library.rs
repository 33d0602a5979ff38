//! What a device already has of a class's log and checkpoints, whichever payloads brought it.
//!
//! Releases cut the same bytes into different payloads. Naming bytes by where they belong, and not by the payload that
//! carries them, is what keeps history from being fetched twice.

use std::ops::Range;

use super::catalog::Class;
use super::holding::{Holding, Holdings};
use super::partial::PartialPayload;
use super::prefix::{Earlier, Piece, Pieces, Prefix};
use crate::Uptime;
use crate::parcel::Candidate;
use crate::payload::{CODEC_LINEAR, PayloadId, PayloadSpec};
use crate::statement::Release;

/// A byte string that payloads carry parts of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    Log,
    Checkpoint(PayloadId),
}

pub type Extent = (Source, Range<u64>);

/// The steps of `release` at `offsets`.
pub fn steps(release: &Release, offsets: Range<u64>) -> impl Iterator<Item = Extent> {
    release.positions(offsets).map(|positions| (Source::Log, positions))
}

/// Each of a release's payloads with what it holds, in the order of [`crate::statement::Delivery::payloads`].
pub fn contents(release: &Release) -> impl Iterator<Item = (&PayloadSpec, Vec<Extent>)> {
    let checkpoint = &release.checkpoint.payload;
    let whole = (Source::Checkpoint(checkpoint.id), 0..checkpoint.len);
    let segment = |(place, (offsets, spec))| {
        let opening = (place == 0 && release.opens_with_checkpoint).then(|| whole.clone());
        (spec, opening.into_iter().chain(steps(release, offsets)).collect())
    };
    let segments: Vec<_> = release.stretches().enumerate().map(segment).collect();
    segments.into_iter().rev().chain([(checkpoint, vec![whole])])
}

/// Where the bytes of whole payloads are. Of two that have the same bytes, the one added first is used.
#[derive(Default)]
pub struct Index(Vec<(Extent, PayloadSpec, u64)>);

impl Index {
    pub fn add(&mut self, spec: &PayloadSpec, contents: &[Extent]) {
        let mut at = 0;
        for extent in contents {
            self.0.push((extent.clone(), *spec, at));
            at += extent.1.end - extent.1.start;
        }
    }

    /// As much of the start of `wanted` as is here, and the rest.
    pub fn find(&self, wanted: &[Extent]) -> (Pieces, Vec<Extent>) {
        let mut found = Pieces::default();
        for (place, (source, range)) in wanted.iter().enumerate() {
            let mut next = range.start;
            while next < range.end {
                let has_next = |((other, held), ..): &&(Extent, _, _)| other == source && held.contains(&next);
                let Some(((_, held), spec, at)) = self.0.iter().find(has_next) else {
                    return (found, [&[(*source, next..range.end)], &wanted[place + 1..]].concat());
                };
                let end = held.end.min(range.end);
                found.push(Piece::Stored(*spec, at + next - held.start..at + end - held.start));
                next = end;
            }
        }
        (found, Vec::new())
    }

    /// All of `wanted`, if it is here.
    pub fn find_all(&self, wanted: &[Extent]) -> Option<Pieces> {
        let (found, rest) = self.find(wanted);
        rest.is_empty().then_some(found)
    }
}

/// One class's releases, and what is held of their payloads.
pub struct Library<'a> {
    /// Newest first, but those that the catalog has before the rest.
    pub releases: Vec<&'a Release>,
    pub holdings: &'a Holdings,
    pub index: Index,
    /// The payloads of a parcel that is being imported.
    offered: &'a [Candidate],
    /// Each payload once, with the first release that names it.
    payloads: Vec<(&'a Release, &'a PayloadSpec, Vec<Extent>)>,
}

impl<'a> Library<'a> {
    pub fn of(class: &'a Class, holdings: &'a Holdings) -> Self {
        let releases = class.known_releases().collect();
        let mut library = Self { releases, holdings, index: Index::default(), offered: &[], payloads: Vec::new() };
        for release in &library.releases {
            for (spec, contents) in contents(release) {
                if library.payloads.iter().all(|(_, other, _)| other.id != spec.id) {
                    if library.is_whole(spec) {
                        library.index.add(spec, &contents);
                    }
                    library.payloads.push((release, spec, contents));
                }
            }
        }
        library
    }

    pub fn offering(self, offered: &'a [Candidate]) -> Self {
        Self { offered, ..self }
    }

    pub fn is_whole(&self, spec: &PayloadSpec) -> bool {
        self.holdings.get(&spec.id).is_some_and(|holding| holding.partial().is_none())
    }

    pub fn is_offered(&self, spec: &PayloadSpec) -> bool {
        self.offered.iter().any(|offer| spec.matches(&offer.sha256))
    }

    /// Whether a payload can be made whole with no neighbour's help.
    pub fn is_in_hand(&self, spec: &PayloadSpec) -> bool {
        let is_adopted = self.partial(spec).is_some_and(|partial| partial.candidate.is_some());
        is_adopted || self.is_offered(spec) || self.lacked_bytes(spec) == 0
    }

    pub fn partial(&self, spec: &PayloadSpec) -> Option<&'a PartialPayload> {
        self.holdings.get(&spec.id)?.partial()
    }

    /// When the last symbol came, if any of these payloads is partly fetched.
    pub fn progress_at<'s>(&self, specs: impl IntoIterator<Item = &'s PayloadSpec>) -> Option<Uptime> {
        let partials = specs.into_iter().filter_map(|spec| self.partial(spec));
        partials.filter(|partial| partial.touched != 0).map(|partial| partial.last_useful_at).max()
    }

    /// What has to cross a link before a payload is whole.
    pub fn lacked_bytes(&self, spec: &PayloadSpec) -> u64 {
        let unknown = || self.unknown_bytes(spec);
        match self.holdings.get(&spec.id).map(Holding::partial) {
            Some(None) => 0,
            Some(Some(partial)) => unknown().min(partial.needed_bytes()),
            None => unknown(),
        }
    }

    /// How much of a partial payload has crossed a link.
    pub fn fetched_bytes(&self, spec: &PayloadSpec) -> u64 {
        self.unknown_bytes(spec) - self.lacked_bytes(spec)
    }

    fn unknown_bytes(&self, spec: &PayloadSpec) -> u64 {
        spec.len - self.known(spec).map_or(0, |(known, _)| known.len())
    }

    /// All that other payloads say about a partial one.
    pub fn prefix(&self, spec: &PayloadSpec) -> Prefix {
        let Some((known, lacked)) = self.known(spec) else { return Prefix::default() };
        let is_alike = |other: &PayloadSpec| {
            [spec.codec, other.codec] == [CODEC_LINEAR; 2] && other.symbol_size == spec.symbol_size && other != spec
        };
        let earlier =
            self.payloads.iter().filter(|(_, other, _)| is_alike(other)).filter_map(|(_, other, contents)| {
                let partial = self.holdings.get(&other.id)?.partial()?;
                let (known, rest) = self.index.find(contents);
                let symbols = partial.kept(0..partial.geometry.leaves());
                let symbols = symbols.filter_map(|leaf| Some((leaf, partial.symbol(leaf)?.to_vec())));
                starts_with(&lacked, &rest).then(|| Earlier { spec: **other, known, symbols: symbols.collect() })
            });
        Prefix::new(known, earlier.filter(|earlier| !earlier.symbols.is_empty()).collect())
    }

    /// The start of a payload, as far as other payloads and the tail of its release or capsule give it, and the rest.
    fn known(&self, spec: &PayloadSpec) -> Option<(Pieces, Vec<Extent>)> {
        let (release, _, contents) = self.payloads.iter().find(|(_, other, _)| other.id == spec.id)?;
        let (mut known, mut rest) = self.index.find(contents);
        let signed = (release.segments.last() == Some(spec)).then_some(&release.tail);
        let mut tails = signed.into_iter().chain(self.partial(spec).map(|partial| &partial.tail));
        let needed =
            tails.find_map(|tail| tail.get((tail.len() as u64 + known.len()).checked_sub(spec.len)? as usize..));
        if let Some(needed) = needed.filter(|_| !rest.is_empty()) {
            known.push(Piece::Given(needed.to_vec()));
            rest.clear();
        }
        Some((known, rest))
    }
}

/// Whether `start` is some or all of the start of `extents`.
fn starts_with(extents: &[Extent], start: &[Extent]) -> bool {
    let Some(((source, last), before)) = start.split_last() else { return false };
    let goes_on = |(other, range): &Extent| other == source && range.start == last.start && range.end >= last.end;
    extents.starts_with(before) && extents.get(before.len()).is_some_and(goes_on)
}
