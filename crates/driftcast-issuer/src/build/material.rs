//! A release before coding: its shape, and the bytes of its checkpoint and its steps.

use std::collections::BTreeMap;

use driftcast_format::memory::WHOLE_ALLOWANCE_BYTES;
use driftcast_format::payload::{CODEC_LINEAR, Coder, Geometry, PayloadSpec};
use driftcast_format::secret::Cipher;
use driftcast_format::statement::{Checkpoint, Delivery, ReleaseBody};
use driftcast_format::{Bytes, MAX_BUNDLE_BYTES, sha256};
use driftcast_patch::{self as patch, log};
use driftcast_patch::{Base, Needs};
use rayon::prelude::*;

use super::layout::{self, Layout, SMALL_CHECKPOINT_BYTES, Step, Whole};
use super::{Added, Shelf, TAIL_MAX_BYTES, list, small};
use crate::Stage;

/// A checkpoint under this size is a few frames, so a listener loses little if it has to start again.
const TINY_CHECKPOINT_BYTES: u64 = 4 * 1024;
/// How many of the last steps the stream's symbol size is fitted to.
const FITTED_STEPS: usize = 8;
/// Longer steps than this get the largest symbols, on which any shard can ride.
const FITTED_MAX_BYTES: u64 = 2000;

#[derive(Clone)]
pub struct Material {
    pub layout: Layout,
    /// See [`Delivery::is_list`].
    pub is_list: bool,
    /// Whether it is made only in the forms that a small device can undo.
    pub is_small: bool,
    /// It encrypts what is added. The checkpoint and the steps are kept as they travel.
    pub cipher: Cipher,
    checkpoint: Bytes,
    /// By the position at which each starts.
    steps: BTreeMap<u64, Bytes>,
}

impl Material {
    /// A log that starts afresh at `position`.
    pub fn whole(bundle: &Bytes, position: u64, cipher: &Cipher, progress: &dyn Fn(Stage)) -> Self {
        let (whole, checkpoint) = compress(bundle, cipher, progress);
        Self {
            layout: Layout::fresh(position, whole),
            is_list: false,
            is_small: false,
            cipher: cipher.clone(),
            checkpoint,
            steps: BTreeMap::new(),
        }
    }

    /// As [`Self::whole`] without compressing, for one of a list's files or for small devices.
    pub fn whole_stored(file: &Bytes, position: u64, is_list: bool, is_small: bool, cipher: &Cipher) -> Self {
        let layout = Layout::fresh(position, stored_sizes(file, cipher));
        Self {
            layout,
            is_list,
            is_small,
            cipher: cipher.clone(),
            checkpoint: stored(file, cipher),
            steps: BTreeMap::new(),
        }
    }

    /// As [`Self::of`], to get bundles from and not to build on.
    pub fn to_read(release: &ReleaseBody, shelf: &dyn Shelf) -> Option<Self> {
        Self::of(release, release.len, shelf, &shelf.cipher(&release.class, release.generation())?)
    }

    /// What `delivery` was built from, or `None` if a payload is missing or damaged.
    pub fn of(delivery: &Delivery, checkpoint_bundle_bytes: u64, shelf: &dyn Shelf, cipher: &Cipher) -> Option<Self> {
        let read = |spec: &PayloadSpec| shelf.payload(spec).filter(|bytes| spec.matches(&sha256(bytes)));
        let (mut segments, mut steps) = (Vec::new(), BTreeMap::new());
        for (offsets, spec) in delivery.stretches() {
            let (bytes, mut offset) = (read(spec)?, offsets.start);
            let mut segment = Vec::new();
            for patch in log::patches(&bytes[(spec.len - (offsets.end - offsets.start)) as usize..]) {
                let step = log::encode_step(patch.ok()?);
                let place = delivery.positions(offset..offset + step.len() as u64).next()?;
                offset += step.len() as u64;
                steps.insert(place.start, step.into());
                segment.push(place);
            }
            segments.extend(Some(segment).filter(|segment| !segment.is_empty()));
        }
        let Checkpoint { position, payload } = delivery.checkpoint;
        let layout = Layout {
            checkpoint_position: position,
            checkpoint: Whole { bundle_bytes: checkpoint_bundle_bytes, compressed_bytes: payload.len },
            log_start: delivery.log_start,
            segments,
            position: delivery.position(),
        };
        Some(Self {
            layout,
            is_list: delivery.is_list,
            is_small: false,
            cipher: cipher.clone(),
            checkpoint: read(&payload)?,
            steps,
        })
    }

    /// The bundle, as a new device would arrive at it.
    pub fn rebuild(&self) -> Option<Bytes> {
        self.version_at(self.layout.position)
    }

    /// What the steps between two positions make of `bundle`.
    pub fn replay(&self, bundle: Bytes, from: u64, to: u64) -> Option<Bytes> {
        log::replay(bundle, &self.cipher.decrypt_steps(self.between(from, to)), MAX_BUNDLE_BYTES).ok()
    }

    /// Whether a new device would take the same way through this release as through `earlier`, for as far as that goes.
    pub fn extends(&self, earlier: &Self) -> bool {
        let since = |material: &Self| material.between(material.layout.checkpoint_position, earlier.layout.position);
        self.checkpoint == earlier.checkpoint && since(self) == since(earlier)
    }

    /// Adds `step`, which leads to `bundle`. The result has no segments if patching is not worth it.
    pub fn advance(&self, step: Bytes, bundle: &Bytes, progress: &dyn Fn(Stage)) -> Self {
        if self.is_list || self.is_small {
            return self.advance_stored(step, bundle);
        }
        let (step_bytes, mut compressed) = (step.len() as u64, BTreeMap::new());
        let layout = self.layout.append(step_bytes, bundle.len() as u64, |position| {
            // A version that cannot be rebuilt gives a release that fails its last check.
            let version =
                || if position > self.layout.position { Some(bundle.clone()) } else { self.version_at(position) };
            compressed
                .entry(position)
                .or_insert_with(|| compress(&version().unwrap_or_default(), &self.cipher, progress))
                .0
        });
        let position =
            if layout.segments.is_empty() { self.layout.position + step_bytes } else { layout.checkpoint_position };
        let checkpoint = compressed.remove(&position).map_or_else(|| self.checkpoint.clone(), |(_, bytes)| bytes);
        let mut steps = self.steps.clone();
        steps.insert(self.layout.position, step);
        Self { layout, is_list: false, is_small: false, cipher: self.cipher.clone(), checkpoint, steps }
    }

    fn advance_stored(&self, step: Bytes, file: &Bytes) -> Self {
        let plain = self.cipher.decrypt_steps(step.clone());
        let only_appends = patch::list::appended(&log::patches(&plain).flatten().collect::<Vec<_>>()).is_some();
        let whole = stored_sizes(file, &self.cipher);
        let layout = match self.is_small {
            true => small::append(&self.layout, step.len() as u64, self.is_list && !only_appends, whole),
            false => list::append(&self.layout, step.len() as u64, only_appends, whole),
        };
        let has_moved = layout.checkpoint_position != self.layout.checkpoint_position;
        let mut steps = self.steps.clone();
        steps.insert(self.layout.position, step);
        Self {
            layout,
            is_list: self.is_list,
            is_small: self.is_small,
            cipher: self.cipher.clone(),
            checkpoint: if has_moved { stored(file, &self.cipher) } else { self.checkpoint.clone() },
            steps,
        }
    }

    /// A list's checkpoint stays apart, or each device would store it again at each release. A small device could not solve both.
    fn opens_with_checkpoint(&self) -> bool {
        !self.is_list && !self.is_small && self.layout.opens_with_checkpoint()
    }

    /// The last `len` bytes of the last segment's steps, if it has so many.
    pub fn ending(&self, len: u64) -> Option<Vec<u8>> {
        let steps = self.layout.segments.last()?.iter().flat_map(|step| &self.steps[&step.start]);
        let mut ending = Vec::from_iter(steps.rev().take(len as usize).copied());
        ending.reverse();
        (ending.len() as u64 == len).then_some(ending)
    }

    /// The memory that a new device needs to arrive at the bundle, which is `bundle_bytes` long.
    pub fn memory_bytes(&self, bundle_bytes: u64) -> u64 {
        let steps = self.between(self.layout.checkpoint_position, self.layout.position);
        let head_bytes = self.checkpoint.len().min((patch::HEAD_BYTES + self.cipher.added_bytes()) as usize);
        let head = self.cipher.decrypt(self.checkpoint.slice(..head_bytes));
        let checkpoint_bytes = (self.checkpoint.len() as u64).saturating_sub(self.cipher.added_bytes());
        self.least_bytes(Base::Checkpoint(&head, checkpoint_bytes), steps, bundle_bytes)
    }

    /// The memory that a device needs to apply `steps` to `base`.
    pub fn least_bytes(&self, base: Base<'_>, steps: Bytes, bundle_bytes: u64) -> u64 {
        let plain = self.cipher.decrypt_steps(steps.clone());
        let needs = Needs::of(base, &Vec::from_iter(log::patches(&plain).flatten()), bundle_bytes);
        self.cipher.generation().map_or(needs, |_| needs.with_copies(base, steps.len() as u64)).least_bytes()
    }

    /// Makes `bundle` the checkpoint if the smallest device could not get there from the present one. The steps stay,
    /// for the devices that can apply them.
    pub fn within_small_memory(self, bundle: &Bytes, progress: &dyn Fn(Stage)) -> Self {
        if self.is_list || self.is_small || self.memory_bytes(bundle.len() as u64) <= WHOLE_ALLOWANCE_BYTES {
            return self;
        }
        let (whole, checkpoint) = compress(bundle, &self.cipher, progress);
        Self { layout: self.layout.with_checkpoint_at_tip(whole), checkpoint, ..self }
    }

    /// Codes each payload that `earlier` does not have already.
    pub fn code(&self, earlier: Option<&Delivery>, mtu: usize) -> (Delivery, Vec<Added>) {
        let (layout, opens_with_checkpoint) = (&self.layout, self.opens_with_checkpoint());
        let is_linear =
            self.is_small || (TINY_CHECKPOINT_BYTES..=SMALL_CHECKPOINT_BYTES).contains(&(self.checkpoint.len() as u64));
        let stream_symbol_size = layout.stream().map(|stream| self.symbol_size(stream, earlier, mtu));
        let segment = |(place, steps): (usize, &Vec<Step>)| {
            let opening = if opens_with_checkpoint { &self.checkpoint[..] } else { &[] };
            let bytes = Bytes::from([opening, &self.join(steps)].concat());
            (bytes, stream_symbol_size.filter(|_| place + 1 == layout.segments.len()))
        };
        let mut payloads: Vec<_> = layout.segments.iter().enumerate().map(segment).collect();
        payloads.push((self.checkpoint.clone(), is_linear.then(|| Geometry::linear_symbol_size(mtu, &[], None))));

        let code = |(bytes, linear_symbol_size): (Bytes, Option<u16>)| {
            let hash = sha256(&bytes);
            if let Some(spec) = earlier.into_iter().flat_map(Delivery::payloads).find(|spec| spec.matches(&hash)) {
                return (*spec, None);
            }
            let coder = match linear_symbol_size {
                Some(symbol_size) => Coder::with_codec(CODEC_LINEAR, bytes.clone(), symbol_size),
                None => Coder::new(bytes.clone(), mtu),
            };
            let (spec, merkle_cap) =
                coder.finish(coder.batches().into_par_iter().map(|batch| coder.index(batch)).collect());
            (spec, Some((spec, [bytes, merkle_cap.to_bytes().into()])))
        };
        let (mut segments, added): (Vec<_>, Vec<_>) = payloads.into_par_iter().map(code).unzip();
        let payload = segments.pop().expect("the checkpoint was added last");
        let checkpoint = Checkpoint { position: layout.checkpoint_position, payload };
        let delivery = Delivery {
            opens_with_checkpoint,
            is_list: self.is_list,
            // A program that reads a secret class applies every form, and the mark would tell of the bundle.
            patches_lines: layout
                .steps()
                .filter(|_| self.cipher.generation().is_none())
                .flat_map(|step| log::patches(&self.steps[&step.start]).flatten())
                .any(patch::is_of_lines),
            gaps: layout.gaps(),
            ..Delivery::new(checkpoint, layout.log_start, segments)
        };
        (delivery, added.into_iter().flatten().collect())
    }

    /// Listeners keep their symbols from one release to the next only while the size stays the same.
    fn symbol_size(&self, stream: &[Step], earlier: Option<&Delivery>, mtu: usize) -> u16 {
        // A stream that opens with the checkpoint goes on from that payload, and its newcomers need full frames.
        let fitted = if self.opens_with_checkpoint() { 0 } else { FITTED_STEPS };
        // Whoever needs symbols for a step that fits the statement lacks many such steps, and a long one has little padding.
        let steps = stream.iter().rev().take(fitted).map(|step| layout::bytes([step]));
        let steps = Vec::from_iter(steps.filter(|bytes| (TAIL_MAX_BYTES + 1..=FITTED_MAX_BYTES).contains(bytes)));
        let last = earlier.and_then(|earlier| earlier.segments.last()).filter(|spec| spec.codec == CODEC_LINEAR);
        Geometry::linear_symbol_size(mtu, &steps, last.map(|spec| spec.symbol_size))
    }

    fn version_at(&self, position: u64) -> Option<Bytes> {
        let checkpoint =
            patch::decompress(&self.cipher.decrypt(self.checkpoint.clone()), MAX_BUNDLE_BYTES as _).ok()?;
        self.replay(checkpoint.into(), self.layout.checkpoint_position, position)
    }

    fn between(&self, from: u64, to: u64) -> Bytes {
        self.join(self.layout.steps().filter(|step| from < step.end && step.end <= to)).into()
    }

    fn join<'a>(&self, steps: impl IntoIterator<Item = &'a Step>) -> Vec<u8> {
        steps.into_iter().map(|step| &self.steps[&step.start][..]).collect::<Vec<_>>().concat()
    }
}

fn compress(bundle: &[u8], cipher: &Cipher, progress: &dyn Fn(Stage)) -> (Whole, Bytes) {
    progress(Stage::Compressing);
    let compressed = cipher.encrypt_checkpoint(patch::compress(bundle).into());
    (Whole { bundle_bytes: bundle.len() as u64, compressed_bytes: compressed.len() as u64 }, compressed)
}

fn stored(file: &Bytes, cipher: &Cipher) -> Bytes {
    cipher.encrypt_checkpoint(patch::list::checkpoint(file.clone().into()).to_bytes().expect("the file is in memory"))
}

fn stored_sizes(file: &Bytes, cipher: &Cipher) -> Whole {
    Whole {
        bundle_bytes: file.len() as u64,
        compressed_bytes: patch::list::checkpoint(file.clone().into()).len() + cipher.added_bytes(),
    }
}
