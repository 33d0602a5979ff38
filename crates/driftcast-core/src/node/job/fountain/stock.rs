//! Finds a fountain's units among what a node holds, whichever link brought it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use crate::payload::fountain::{Known, Unit, UnitName};
use crate::payload::{MAX_LINEAR_BYTES, PayloadId, PayloadSpec};
use crate::statement::Release;
use crate::storage::{Key, Storage};
use crate::{Blob, log};

/// The releases that a node knows, and their whole payloads that are small enough to have units.
#[derive(Default)]
pub struct Stock {
    releases: Vec<Release>,
    payloads: BTreeMap<PayloadId, (Release, PayloadSpec)>,
}

impl Stock {
    pub fn of<'a>(releases: impl Iterator<Item = &'a Release>, is_whole: impl Fn(PayloadId) -> bool) -> Self {
        let mut stock = Self { releases: releases.cloned().collect(), payloads: BTreeMap::new() };
        for release in &stock.releases {
            let small = release.payloads().filter(|spec| spec.len <= MAX_LINEAR_BYTES && is_whole(spec.id));
            stock.payloads.extend(small.map(|spec| (spec.id, (release.clone(), *spec))));
        }
        stock
    }

    /// Those of `wanted` that are here. Only what has the length of one is hashed, and what cannot be read is left out.
    pub(super) fn find(&self, wanted: impl Iterator<Item = Unit>, storage: &dyn Storage) -> Known {
        let (lens, names): (BTreeSet<_>, BTreeSet<_>) = wanted.map(|unit| (u64::from(unit.len), unit.name())).unzip();
        let stored = self
            .payloads
            .values()
            .filter_map(|(release, spec)| cut(release, spec, storage.open(&Key::Payload(spec.id)).ok()?));
        let held = self.releases.iter().map(|release| statement_unit(release).into()).chain(stored.flatten());
        let read = held.filter(|unit| lens.contains(&unit.len())).filter_map(|unit| unit.to_bytes().ok());
        // Each is copied, so that it does not keep all the steps of its segment in memory.
        let named = read.map(|bytes| (UnitName::of(&bytes), Bytes::copy_from_slice(&bytes)));
        named.filter(|(name, _)| names.contains(name)).collect()
    }
}

pub(super) fn statement_unit(release: &Release) -> Bytes {
    release.statement().to_bytes().into()
}

/// The units of one of a release's payloads: the checkpoint if it has that, and then each step.
pub(super) fn cut(release: &Release, spec: &PayloadSpec, mut payload: Blob) -> Option<Vec<Blob>> {
    let offsets = release.stretches().find(|(_, segment)| *segment == spec).map_or(0..0, |(offsets, _)| offsets);
    let checkpoint = payload.split_to(spec.len - (offsets.end - offsets.start));
    let steps = payload.slice(0..spec.len).to_bytes().ok()?;
    let edges: Vec<_> = log::boundaries(&steps).chain([steps.len()]).collect();
    let steps = edges.windows(2).map(|edge| steps.slice(edge[0]..edge[1]).into());
    Some(Some(checkpoint).filter(|it| !it.is_empty()).into_iter().chain(steps).collect())
}
