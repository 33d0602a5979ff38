//! Jobs that turn payloads into a bundle, and a bundle back into a checkpoint.

use bytes::Bytes;

use super::payload::is_payload;
use crate::memo;
use crate::payload::{PayloadId, PayloadSpec};
use crate::statement::Release;
use crate::storage::{Key, Storage, VerifiedBundle};
use crate::{ClassName, MAX_BUNDLE_BYTES, encoding, log, patch};

pub struct Assemble {
    pub release: Release,
    /// The active release to patch, or `None` to start from the checkpoint.
    pub base: Option<Release>,
    /// Whether to hand back the checkpoint's version, if the patches pass through it.
    pub keeps_checkpoint: bool,
}

pub enum Assembled {
    Bundle {
        bundle: VerifiedBundle,
        at_checkpoint: Option<Bytes>,
    },
    PayloadDamaged(PayloadId),
    BaseDamaged,
    /// Everything read was sound, yet the result is not the bundle.
    WrongBytes,
}

impl Assemble {
    /// The position in `release`'s log from which `base` can be patched, if there is one.
    pub fn start(base: &Release, release: &Release) -> Option<u64> {
        if base.sha256 == release.sha256 {
            return Some(release.position());
        }
        Some(base.position()).filter(|position| (release.log_start..release.position()).contains(position))
    }

    /// The checkpoint, if that alone gives the bundle.
    pub fn plain_checkpoint(&self) -> Option<&PayloadSpec> {
        let checkpoint = &self.release.checkpoint;
        (self.base.is_none() && checkpoint.position == self.release.position()).then_some(&checkpoint.payload)
    }

    pub fn run(&self, storage: &dyn Storage) -> Assembled {
        let release = &self.release;
        let from =
            self.base.as_ref().and_then(|base| Self::start(base, release)).unwrap_or(release.checkpoint.position);
        let segments: Vec<_> = release.log().filter(|(place, _)| place.end > from).collect();
        let skipped = segments.first().map_or(0, |(place, _)| from - place.start);
        let specs: Vec<&PayloadSpec> = segments.into_iter().map(|(_, spec)| spec).collect();
        // A read that fails once must not be taken for a release that can never be built.
        let read = |spec: &PayloadSpec| storage.read(&Key::Payload(spec.id), None).map_err(|_| spec.id);
        let checkpoint = self.base.is_none().then_some(&release.checkpoint.payload);
        let inputs = match specs.iter().copied().chain(checkpoint).map(read).collect::<Result<Vec<_>, _>>() {
            Ok(inputs) => inputs,
            Err(id) => return Assembled::PayloadDamaged(id),
        };
        let (log, whole) = inputs.split_at(specs.len());
        let start = whole.first().cloned().or_else(|| storage.read_active(&release.class).ok());
        if let Some((bundle, at_checkpoint)) = start.and_then(|start| self.build(from, skipped, start, log)) {
            return Assembled::Bundle { bundle, at_checkpoint };
        }
        // Only now is it worth hashing the inputs. Not their files: a damaged one may have been repaired meanwhile.
        let mut used = specs.into_iter().chain(checkpoint).zip(&inputs);
        if let Some((damaged, _)) = used.find(|(spec, bytes)| !is_payload(spec, bytes)) {
            Assembled::PayloadDamaged(damaged.id)
        } else if self.base.as_ref().is_some_and(|base| super::active_is_damaged(base, storage)) {
            Assembled::BaseDamaged
        } else {
            Assembled::WrongBytes
        }
    }

    fn build(
        &self,
        from: u64,
        skipped: u64,
        start: Bytes,
        segments: &[Bytes],
    ) -> Option<(VerifiedBundle, Option<Bytes>)> {
        let release = &self.release;
        let (len, is_compressed) = (release.len, self.base.is_none());
        let pause = release.checkpoint.position.checked_sub(from).filter(|_| self.keeps_checkpoint && !is_compressed);
        let replay = || -> Option<(Bytes, Option<Bytes>)> {
            let log = segments.concat();
            let (before, after) = log.get(skipped as usize..)?.split_at_checked(pause.unwrap_or(0) as usize)?;
            let limit = |rest: &[u8]| if rest.is_empty() { len } else { MAX_BUNDLE_BYTES };
            let mut bundle = start.clone();
            if is_compressed {
                bundle = patch::decompress_shared(&start, limit(after) as usize).ok()?;
            }
            let paused = log::replay(bundle, before, limit(after)).ok()?;
            let at_checkpoint = pause.map(|_| memo::share(paused.clone()));
            Some((memo::share(log::replay(paused, after, len).ok()?), at_checkpoint))
        };
        let name = encoding::encode(&("assemble", len, is_compressed, skipped, pause));
        let inputs: Vec<&Bytes> = segments.iter().chain([&start]).collect();
        let (bytes, at_checkpoint) = Option::clone(&memo::recall(&name, &inputs, replay))?;
        Some((VerifiedBundle::check(release.clone(), bytes)?, at_checkpoint))
    }
}

/// The bundle that a checkpoint holds.
pub enum Source {
    Active(ClassName),
    Passed(Bytes),
}

impl Source {
    pub fn compress(self, storage: &dyn Storage) -> Option<Bytes> {
        let bundle = match self {
            Self::Active(class) => storage.read_active(&class).ok()?,
            Self::Passed(bytes) => bytes,
        };
        Some(Bytes::clone(&memo::recall(b"compress", &[&bundle], || memo::share(patch::compress(&bundle).into()))))
    }
}
