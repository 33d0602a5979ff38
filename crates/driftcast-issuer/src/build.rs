//! From a bundle and the previous release's payloads to the next release's payloads. Nothing here signs or writes.

use std::ops::Range;

use driftcast_core::payload::{Coder, PayloadSpec};
use driftcast_core::statement::{Checkpoint, Delivery, Release};
use driftcast_core::{Bytes, MAX_BUNDLE_BYTES, log, patch, sha256};
use rayon::prelude::*;

use crate::Stage;
use crate::layout::{Layout, Whole};

/// The files of a class's recent releases. `None` is a file that is missing or damaged.
pub(crate) trait Shelf: Sync {
    fn payload(&self, spec: &PayloadSpec) -> Option<Bytes>;
    fn bundle(&self, sha256: &[u8; 32]) -> Option<Bytes>;
}

/// Builds on the first of `recent`, or starts the log again. `None` if the result does not rebuild the bundle.
pub(crate) fn build(
    recent: &[Release],
    restart_position: u64,
    bundle: &Bytes,
    shelf: &dyn Shelf,
    mtu: usize,
    progress: &dyn Fn(Stage),
) -> Option<Built> {
    let previous = Material::of(recent, shelf).and_then(|material| Some((material, bundle_of(&recent[0], shelf)?)));
    let (material, patch_bytes) = match &previous {
        Some((material, old)) => material.advance(old, bundle, progress),
        None => (Material::whole(bundle, restart_position, progress), None),
    };
    let coded: Vec<_> = previous.iter().flat_map(|_| recent[0].payloads()).copied().collect();
    progress(Stage::Coding);
    let (built, is_right) = rayon::join(|| material.code(&coded, mtu), || material.leads_to(bundle, previous.as_ref()));
    is_right.then_some(Built { patch_bytes, ..built })
}

/// A release's bundle, from the shelf or from its payloads.
pub(crate) fn bundle_of(release: &Release, shelf: &dyn Shelf) -> Option<Bytes> {
    let rebuilt = || Material::of(std::slice::from_ref(release), shelf)?.rebuild();
    shelf.bundle(&release.sha256).or_else(|| rebuilt().filter(|bundle| sha256(bundle) == release.sha256))
}

/// A release before coding: its shape, its compressed checkpoint, and the log from `layout.log_start` on.
#[derive(Clone)]
pub(crate) struct Material {
    layout: Layout,
    checkpoint: Bytes,
    log: Bytes,
}

/// The payloads of a release, ready to be signed for.
pub(crate) struct Built {
    pub delivery: Delivery,
    pub patch_bytes: Option<u64>,
    /// The payloads that the previous release did not have, each with its bytes and its crown's.
    pub added: Vec<(PayloadSpec, [Bytes; 2])>,
}

impl Material {
    /// A log that starts afresh at `position`.
    pub fn whole(bundle: &Bytes, position: u64, progress: &dyn Fn(Stage)) -> Self {
        let checkpoint = compress(bundle, progress);
        let whole = Whole { bundle_bytes: bundle.len() as u64, compressed_bytes: checkpoint.len() as u64 };
        Self { layout: Layout::fresh(position, whole), checkpoint, log: Bytes::new() }
    }

    /// What the first of `recent` was built from, or `None` if a payload is missing or damaged.
    fn of(recent: &[Release], shelf: &dyn Shelf) -> Option<Self> {
        let (release, read) = (recent.first()?, |spec: &PayloadSpec| shelf.payload(spec));
        let checkpointed = recent.iter().rfind(|earlier| earlier.checkpoint == release.checkpoint)?;
        let segments = release.segments.iter().map(&read).collect::<Option<Vec<_>>>()?;
        let step_sizes = |segment: &Bytes| -> Option<Vec<u64>> {
            log::patches(segment).map(|patch| Some(log::encode_step(patch.ok()?).len() as u64)).collect()
        };
        let Checkpoint { position, payload } = release.checkpoint;
        let layout = Layout {
            checkpoint_position: position,
            checkpoint: Whole { bundle_bytes: checkpointed.len, compressed_bytes: payload.len },
            log_start: release.log_start,
            segments: segments.iter().map(step_sizes).collect::<Option<_>>()?,
        };
        Some(Self { layout, checkpoint: read(&payload)?, log: segments.concat().into() })
    }

    /// The bundle, as a new device would arrive at it.
    pub fn rebuild(&self) -> Option<Bytes> {
        let checkpoint = patch::decompress(&self.checkpoint, MAX_BUNDLE_BYTES as _).ok()?;
        log::replay(checkpoint.into(), &self.since(self.layout.checkpoint_position), MAX_BUNDLE_BYTES).ok()
    }

    /// Whether both a new device and one that holds `previous` arrive at `bundle`.
    ///
    /// The steps of `previous` were replayed before it was signed, and cost milliseconds each, so where this
    /// release has the same checkpoint and the same steps, only the added one is replayed.
    pub fn leads_to(&self, bundle: &Bytes, previous: Option<&(Self, Bytes)>) -> bool {
        let rebuilds = || self.rebuild().as_ref() == Some(bundle);
        let Some((before, old)) = previous.filter(|(before, _)| self.layout.log_start <= before.layout.position())
        else {
            return rebuilds();
        };
        let (step, checkpoint_position) = (self.since(before.layout.position()), self.layout.checkpoint_position);
        let extends = (checkpoint_position, &self.checkpoint)
            == (before.layout.checkpoint_position, &before.checkpoint)
            && self.since(checkpoint_position) == [before.since(checkpoint_position), step.clone()].concat();
        log::replay(old.clone(), &step, bundle.len() as u64).is_ok_and(|patched| patched == bundle)
            && (extends || rebuilds())
    }

    /// Goes on from `old` to `bundle`, and gives the step's size if devices can patch.
    pub fn advance(&self, old: &Bytes, bundle: &Bytes, progress: &dyn Fn(Stage)) -> (Self, Option<u64>) {
        progress(Stage::Comparing);
        if old == bundle {
            return (self.clone(), Some(0));
        }
        let step = log::encode_step(&patch::diff(old, bundle));
        let mut compressed = None;
        let layout = self.layout.append(step.len() as u64, bundle.len() as u64, || {
            compressed.insert(compress(bundle, progress)).len() as u64
        });
        let is_new = layout.checkpoint_position != self.layout.checkpoint_position;
        let checkpoint = compressed.filter(|_| is_new).unwrap_or_else(|| self.checkpoint.clone());
        if layout.segments.is_empty() {
            return (Self { layout, checkpoint, log: Bytes::new() }, None);
        }
        let log = Bytes::from([&self.log[..], &step].concat());
        let log = log.slice((layout.log_start - self.layout.log_start) as usize..);
        (Self { layout, checkpoint, log }, Some(step.len() as u64))
    }

    /// Codes each payload that is not among `coded` already.
    pub fn code(&self, coded: &[PayloadSpec], mtu: usize) -> Built {
        let segments = self.layout.ranges().into_iter().enumerate();
        let mut payloads: Vec<_> =
            segments.map(|(index, range)| (self.stretch(range), self.layout.typical_need_bytes(index))).collect();
        payloads.push((self.checkpoint.clone(), self.checkpoint.len() as u64));

        let code = |(bytes, need_bytes): (Bytes, u64)| {
            let hash = sha256(&bytes);
            if let Some(spec) = coded.iter().find(|spec| spec.matches(&hash)) {
                return (*spec, None);
            }
            let coder = Coder::new(bytes.clone(), mtu, need_bytes);
            let (spec, crown) = coder.finish(coder.batches().into_par_iter().map(|b| coder.index(b)).collect());
            (spec, Some((spec, [bytes, crown.to_bytes().into()])))
        };
        let (mut specs, added): (Vec<_>, Vec<_>) = payloads.into_par_iter().map(code).unzip();
        let payload = specs.pop().expect("the checkpoint was added last");
        let checkpoint = Checkpoint { position: self.layout.checkpoint_position, payload };
        let delivery = Delivery { checkpoint, log_start: self.layout.log_start, segments: specs };
        Built { delivery, patch_bytes: None, added: added.into_iter().flatten().collect() }
    }

    fn since(&self, position: u64) -> Bytes {
        self.stretch(position..self.layout.position())
    }

    fn stretch(&self, range: Range<u64>) -> Bytes {
        let offset = |position: u64| (position - self.layout.log_start) as usize;
        self.log.slice(offset(range.start)..offset(range.end))
    }
}

fn compress(bundle: &[u8], progress: &dyn Fn(Stage)) -> Bytes {
    progress(Stage::Compressing);
    patch::compress(bundle).into()
}
