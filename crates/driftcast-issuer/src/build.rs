//! From a bundle and the previous release's payloads to the next release's payloads. Nothing here signs or writes.

use std::ops::Range;

use driftcast_core::payload::{Coder, PayloadSpec};
use driftcast_core::statement::Checkpoint;
use driftcast_core::{Bytes, MAX_BUNDLE_BYTES, log, patch, sha256};
use rayon::prelude::*;

use crate::Stage;
use crate::layout::{Layout, Whole};
use crate::ledger::Entry;

/// A release before coding: its shape, its compressed checkpoint, and the log from `layout.log_start` on.
#[derive(Clone)]
pub(crate) struct Material {
    layout: Layout,
    checkpoint: Bytes,
    log: Bytes,
}

/// The payloads of a release, ready to be signed for.
pub(crate) struct Built {
    pub checkpoint: Checkpoint,
    pub checkpoint_bundle_bytes: u64,
    pub log_start: u64,
    pub segments: Vec<PayloadSpec>,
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

    /// What `entry` was built from, or `None` if `read` finds a payload missing or damaged.
    pub fn of(entry: &Entry, read: impl Fn(&PayloadSpec) -> Option<Bytes>) -> Option<Self> {
        let release = &entry.release;
        let segments = release.segments.iter().map(&read).collect::<Option<Vec<_>>>()?;
        let step_sizes = |segment: &Bytes| -> Option<Vec<u64>> {
            log::patches(segment).map(|patch| Some(log::encode_step(patch.ok()?).len() as u64)).collect()
        };
        let Checkpoint { position, payload } = release.checkpoint;
        let layout = Layout {
            checkpoint_position: position,
            checkpoint: Whole { bundle_bytes: entry.checkpoint_bundle_bytes, compressed_bytes: payload.len },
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
        Built {
            checkpoint: Checkpoint { position: self.layout.checkpoint_position, payload },
            checkpoint_bundle_bytes: self.layout.checkpoint.bundle_bytes,
            log_start: self.layout.log_start,
            segments: specs,
            added: added.into_iter().flatten().collect(),
        }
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
