//! From a bundle and a class's recent releases to the next release's payloads. Nothing here signs or writes.

pub mod layout;
mod list;
mod material;
mod rollout;
mod small;
pub(crate) mod stage;

use std::cell::LazyCell;

use driftcast_format::memory::{self, SMALLEST_LIMIT_BYTES};
use driftcast_format::payload::PayloadSpec;
use driftcast_format::secret::{Cipher, GenerationId, Secrets};
use driftcast_format::statement::{Delivery, Program, Release, ReleaseBody};
use driftcast_format::{Bytes, ClassName, Timestamp, sha256};
use driftcast_patch as patch;
use driftcast_patch::Base;
use driftcast_patch::log::{self, FORMER_CHECKPOINTS};

use serde::{Deserialize, Serialize};

use self::layout::Layout;
use self::material::Material;
pub(crate) use self::rollout::build_rollout;
use crate::Stage;

/// A device needs an earlier version's files to start from it, and one with little room may not have kept them. So a
/// change that costs no more than this, even for a device that missed what it undoes, is an ordinary step.
const CHEAP_BYTES: u64 = 700;
/// Most devices have had this many former checkpoints, and kept them. An older one is used only to undo a large change.
const NEAR_CHECKPOINTS: usize = 2;
/// A step up to this size goes inside the release's statement.
const TAIL_MAX_BYTES: u64 = 128;
/// What [`Delivery::patches_lines`] adds to a statement.
const MARK_BYTES: usize = 2;
/// A typical device lacks the steps of this long before a release, or else one step of the usual size.
const RECENT_MS: i64 = 1_800_000;
const USUAL_STEPS: usize = 4;
/// A bundle that is published again counts as lacked until it is this old. A beam treats it as news for as long.
const ON_ITS_WAY_MS: i64 = 7_200_000;

/// A payload with its bytes and its Merkle cap's.
pub(crate) type Added = (PayloadSpec, [Bytes; 2]);

/// The files of a class's recent releases. Any may be missing or damaged.
pub(crate) trait Shelf: Sync {
    fn payload(&self, spec: &PayloadSpec) -> Option<Bytes>;
    /// It is unchecked, and that of a secret class is encrypted.
    fn bundle(&self, sha256: &[u8; 32]) -> Option<Bytes>;
    /// Whether every file that it did not give is really lost, and not just behind a store that is out.
    fn has_answered(&self) -> bool;

    fn secrets(&self) -> Secrets {
        Secrets::default()
    }

    /// A public class's needs no key to be read.
    fn cipher(&self, class: &ClassName, generation: Option<GenerationId>) -> Option<Cipher> {
        generation.map_or(Some(Cipher::default()), |_| self.secrets().cipher(class, generation))
    }
}

/// What a release is built on.
pub(crate) struct Site<'a> {
    /// Newest first. It is empty if the log must restart.
    pub recent: &'a [Release],
    /// Where the log restarts if it must, or if the newest release's payloads are lost.
    pub restart_position: u64,
    /// Whether the next step goes there too, since forgotten releases may have used the positions after the known ones.
    pub leaves_gap: bool,
    pub shelf: &'a dyn Shelf,
    pub mtu: usize,
    pub now: Timestamp,
    /// Whether the bundle is one of a [list's](patch::list) files.
    pub is_list: bool,
    /// Whether small devices must be able to take it. They could then take each of the recent releases too.
    pub is_small: bool,
    /// The oldest that must be able to apply the step.
    pub oldest_program: Program,
    pub cipher: &'a Cipher,
}

/// The payloads of a release, ready to be signed for.
pub(crate) struct Built {
    pub delivery: Delivery,
    /// The payloads that the release which it starts from did not have.
    pub added: Vec<Added>,
    /// What a device with the previous version fetches, if it can patch.
    pub patch_bytes: Option<u64>,
    pub memory: Memory,
}

/// The least `--memory-mb`, in bytes, with which a device takes a release.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memory {
    /// If it fetches the whole.
    pub whole_bytes: u64,
    /// If it patches the version before, where it can.
    pub patch_bytes: Option<u64>,
}

/// A recent release, and the step from it to the new bundle. The step is empty if they are the same.
struct Start {
    delivery: Delivery,
    material: Material,
    old: Bytes,
    step: Bytes,
    /// Set if the release is a staged one: what a device with the general bundle may lack of it.
    staged_bytes: Option<u64>,
}

impl Start {
    fn new(delivery: Delivery, material: Material, old: Bytes, bundle: &Bytes, oldest_program: Program) -> Self {
        let of_file = || {
            let lines = (oldest_program >= Program::V0_3).then(|| patch::diff_lines(&old, bundle)).flatten();
            let general = patch::diff(&old, bundle);
            lines.filter(|lines| lines.len() + MARK_BYTES < general.len()).unwrap_or(general)
        };
        let diff = || match material.is_list {
            is_list if material.is_small => patch::small::diff(&old, bundle, is_list),
            true => patch::list::diff(&old, bundle),
            false => of_file(),
        };
        // The same bytes have another hash in a new generation, and a device follows a new hash only along a step.
        let step = match old == bundle && delivery.secret == material.cipher.generation() {
            true => Bytes::new(),
            false => log::encode_step(&material.cipher.encrypt_patch(diff(), material.layout.position)).into(),
        };
        Self { delivery, material, old, step, staged_bytes: None }
    }

    /// What a device with the general bundle fetches.
    fn patch_bytes(&self) -> u64 {
        self.staged_bytes.unwrap_or(0) + self.step.len() as u64
    }

    /// The end of the log that goes inside the statement: all that a device lacks, or else the last step.
    fn tail(&self, material: &Material) -> Vec<u8> {
        let tails = [self.patch_bytes(), self.step.len() as u64].into_iter();
        tails.filter(|len| *len <= TAIL_MAX_BYTES).find_map(|len| material.ending(len)).unwrap_or_default()
    }
}

/// The payloads that lead to `bundle`, or `None` if the shelf's store is out or a device would not arrive at it.
pub(crate) fn build(site: &Site<'_>, bundle: &Bytes, progress: &dyn Fn(Stage)) -> Option<Built> {
    Some(site.build_on(site.choose_start(bundle, progress), bundle, progress)?.0)
}

/// Each of `releases`, after its staged release if it has one.
pub(crate) fn with_staged(releases: &[Release]) -> impl Iterator<Item = &Release> + Clone {
    releases.iter().flat_map(|release| release.staged().into_iter().chain([release]))
}

/// A release's bundle: the saved one, or else what its payloads give.
pub(crate) fn bundle_of(release: &ReleaseBody, shelf: &dyn Shelf) -> Option<Bytes> {
    let rebuilt = || Material::to_read(release, shelf)?.rebuild().filter(|bundle| is_bundle_of(release, bundle, shelf));
    saved_bundle(release, shelf).or_else(rebuilt)
}

fn saved_bundle(release: &ReleaseBody, shelf: &dyn Shelf) -> Option<Bytes> {
    let bundle = shelf.cipher(&release.class, release.generation())?.decrypt(shelf.bundle(&release.sha256)?);
    is_bundle_of(release, &bundle, shelf).then_some(bundle)
}

/// The hash that a release in the class and the generation of `release` gives for `bundle`.
pub(crate) fn hash_as_in(release: &ReleaseBody, bundle: &[u8], shelf: &dyn Shelf) -> Option<[u8; 32]> {
    Some(shelf.cipher(&release.class, release.generation())?.hash(sha256(bundle)))
}

fn is_bundle_of(release: &ReleaseBody, bundle: &[u8], shelf: &dyn Shelf) -> bool {
    hash_as_in(release, bundle, shelf) == Some(release.sha256)
}

/// The [bundle of](bundle_of) each of `releases`, which come oldest first. A bucket saves no bundles, so one that is not saved
/// here is patched from the one before, along the log of `newest`. That spares expanding a checkpoint for each.
pub(crate) fn bundles_of<'a>(
    releases: impl Iterator<Item = &'a Release>,
    newest: &ReleaseBody,
    shelf: &dyn Shelf,
) -> impl Iterator<Item = Option<Bytes>> {
    let (material, mut last) = (LazyCell::new(|| Material::to_read(newest, shelf)), None::<(Bytes, u64)>);
    releases.map(move |release| {
        let patched = |(old, tip)| material.as_ref()?.replay(old, tip, release.tip());
        let patched = || last.take().and_then(patched).filter(|bundle| is_bundle_of(release, bundle, shelf));
        let bundle = saved_bundle(release, shelf).or_else(patched).or_else(|| bundle_of(release, shelf));
        last = bundle.clone().map(|bundle| (bundle, release.tip()));
        bundle
    })
}

/// What a device that has the bundle of `held` lacks of `release`.
fn lacked_bytes(held: &Delivery, release: &Delivery) -> u64 {
    match release.offset_of(held.tip()) {
        Some(offset) => release.log_len() - offset,
        None => release.whole().map(|spec| spec.len).sum::<u64>().max(CHEAP_BYTES + 1),
    }
}

impl<'a> Site<'a> {
    /// As [`build`], with what the payloads were made from. The log restarts if there is no `start`.
    fn build_on(&self, start: Option<Start>, bundle: &Bytes, progress: &dyn Fn(Stage)) -> Option<(Built, Material)> {
        if start.is_none() && !self.recent.is_empty() {
            self.shelf.has_answered().then(|| progress(Stage::Restarting))?;
        }
        let material = match &start {
            Some(start) if start.step.is_empty() => start.material.clone(),
            Some(start) => start.material.advance(start.step.clone(), bundle, progress),
            None if self.is_list || self.is_small => {
                Material::whole_stored(bundle, self.restart_position, self.is_list, self.is_small, self.cipher)
            }
            None => Material::whole(bundle, self.restart_position, self.cipher, progress),
        };
        let material = material.within_small_memory(bundle, progress);
        let earlier = start.as_ref().map(|start| &start.delivery);
        let start = start.as_ref().filter(|start| start.step.is_empty() || !material.layout.segments.is_empty());
        // The earlier steps were replayed before they were signed, and cost milliseconds each.
        let arrives = || {
            let patches = |start: &Start| {
                // The differ has applied such a patch already, which takes as long as compressing the bundle twice.
                let step = self.cipher.decrypt_steps(start.step.clone());
                log::patches(&step).flatten().any(patch::is_wrapped)
                    || log::replay(start.old.clone(), &step, bundle.len() as u64).is_ok_and(|patched| patched == bundle)
            };
            start.is_none_or(patches)
                && (start.is_some_and(|start| material.extends(&start.material))
                    || material.rebuild().as_ref() == Some(bundle))
        };
        progress(Stage::Coding);
        let ((mut delivery, added), arrives) = rayon::join(|| material.code(earlier, self.mtu), arrives);
        if let Some(start) = start {
            delivery.tail = start.tail(&material);
            delivery.is_carried = start.step.is_empty() && self.recent.first().is_some_and(|it| it.rollout.is_some());
            delivery.recent_bytes = match start.patch_bytes() {
                0 => self.on_its_way(delivery.tip()).map_or(Some(0), |previous| previous.recent_bytes),
                _ => Some(self.recent_bytes(&material)),
            };
        }
        let limit = |job_bytes| memory::limit_for(job_bytes).max(SMALLEST_LIMIT_BYTES).next_multiple_of(1_000_000);
        let patching = |start: &Start| {
            limit(material.least_bytes(Base::Version(start.old.len() as u64), start.step.clone(), bundle.len() as u64))
        };
        let memory =
            Memory { whole_bytes: limit(material.memory_bytes(bundle.len() as u64)), patch_bytes: start.map(patching) };
        arrives.then(|| (Built { delivery, added, patch_bytes: start.map(Start::patch_bytes), memory }, material))
    }

    /// The previous release, unless starting from an earlier one costs the fleet much less.
    fn choose_general_start(&self, bundle: &Bytes) -> Option<Start> {
        let (previous, hash) = (self.recent.first()?, self.cipher.hash(sha256(bundle)));
        if self.is_list || previous.is_list || self.is_small {
            // A list never goes back, and shares no log with a file. A small device keeps no earlier version.
            return self.start(previous, bundle).filter(|_| self.is_list == previous.is_list);
        }
        let missed = |earlier: &Delivery| lacked_bytes(earlier, previous);
        let is_same = |release: &&Release| release.sha256 == hash && previous.sha256 != hash;
        let go_back = |same: Option<&'a Release>| self.start(same.filter(|same| missed(same) > CHEAP_BYTES)?, bundle);
        let earlier = &self.within(NEAR_CHECKPOINTS)[1..];
        let same = earlier.iter().find(is_same);
        if let Some(start) = go_back(same) {
            return Some(start);
        }
        let forward = self.start(previous, bundle)?;
        let step_bytes = forward.step.len() as u64;
        let distant = self.within(FORMER_CHECKPOINTS).iter().find(is_same);
        if let Some(start) = go_back(distant.filter(|_| step_bytes > CHEAP_BYTES)) {
            return Some(start);
        }
        // Comparing takes time, so only one other is tried: one of much the same size, or the last but one.
        let distance = |release: &&Release| release.len.abs_diff(bundle.len() as u64);
        let nearest = earlier.iter().min_by_key(distance).filter(|near| 2 * distance(near) < distance(&previous));
        let before = earlier.first().filter(|_| step_bytes > previous.checkpoint.payload.len / 8);
        let is_dear = |other: &&Release| step_bytes > 0 && step_bytes + missed(other) > CHEAP_BYTES;
        // An evicted device has the versions of earlier generations, and must not learn which of them is the nearest.
        let is_of_generation = |other: &&Release| other.secret == self.cipher.generation();
        let other = same
            .or(nearest)
            .or(before)
            .filter(is_dear)
            .filter(is_of_generation)
            .and_then(|other| self.start(other, bundle));
        // If half of the fleet has missed the versions in between, the forward step must cost twice as much.
        let saves = |other: &Start| 2 * other.step.len() as u64 <= step_bytes + missed(&other.delivery) / 2;
        let is_patch = |other: &Start| 2 * other.step.len() as u64 <= other.delivery.checkpoint.payload.len;
        Some(other.filter(saves).filter(is_patch).unwrap_or(forward))
    }

    /// The recent releases that have the newest checkpoint, or one of so many before it.
    fn within(&self, former_checkpoints: usize) -> &'a [Release] {
        let runs = self.recent.chunk_by(|a, b| a.checkpoint == b.checkpoint);
        &self.recent[..runs.take(1 + former_checkpoints).map(<[Release]>::len).sum()]
    }

    fn start(&self, release: &Release, bundle: &Bytes) -> Option<Start> {
        // If the root has since named an older program, the log restarts without the steps that this cannot apply.
        if release.patches_lines && self.oldest_program < Program::V0_3 {
            return None;
        }
        // No release says how long its checkpoint's version is, but those that share it were made from that version.
        let sharing = with_staged(self.recent).filter(|other| other.checkpoint == release.checkpoint);
        let mut material = Material::of(release, sharing.map(|other| other.len).max()?, self.shelf, self.cipher)?;
        material.is_small = self.is_small;
        let used = with_staged(self.recent).map(|other| other.position());
        material.layout.position = used.chain(self.leaves_gap.then_some(self.restart_position)).max()?;
        let old = if release.sha256 == self.cipher.hash(sha256(bundle)) {
            bundle.clone()
        } else {
            bundle_of(release, self.shelf)?
        };
        Some(Start::new(release.delivery.clone(), material, old, bundle, self.oldest_program))
    }

    /// The previous release, if its bundle is at `tip` and so new that most devices may lack it. They have kept one that
    /// they go back to.
    fn on_its_way(&self, tip: u64) -> Option<&Release> {
        let is_settled = self.recent.iter().any(|it| it.tip() == tip && self.age_ms(it) > ON_ITS_WAY_MS);
        self.recent.first().filter(|it| it.rollout.is_none() && it.tip() == tip && !is_settled)
    }

    fn age_ms(&self, release: &Release) -> i64 {
        self.now.unix_ms() - release.issued.unix_ms()
    }

    /// Whether the log seems to have begun recently, although none of the releases that are kept is old. A busy class has
    /// had more releases than those since then, so this goes by how fast they have added to it.
    fn has_young_log(&self, material: &Material) -> bool {
        let Some(oldest) = self.recent.last() else { return true };
        let added_bytes = material.layout.position.saturating_sub(oldest.position());
        let in_time_bytes = added_bytes.saturating_mul(RECENT_MS as u64) / self.age_ms(oldest).max(1) as u64;
        let was_young = oldest.log_len() == 0 || oldest.recent_bytes > Some(oldest.log_len());
        was_young && in_time_bytes >= layout::bytes(material.layout.steps())
    }

    fn recent_bytes(&self, material: &Material) -> u64 {
        let steps = material.layout.steps().rev();
        let is_old = |release: &&Release| self.age_ms(release) > RECENT_MS;
        let held = self.recent.iter().find(is_old).map(|release| release.tip());
        let usual = steps.clone().take(USUAL_STEPS);
        let usual_bytes = layout::bytes(usual.clone()) / usual.count().max(1) as u64;
        // If the log itself is as young, the checkpoint may still be on its way.
        // One byte more says that it is urgent: see `Delivery::has_urgent_checkpoint`.
        let Layout { log_start, checkpoint, .. } = material.layout;
        let is_urgent = self.recent.iter().any(|it| it.tip() == log_start && it.decision() == it.urgent);
        let is_young = held.map_or_else(|| self.has_young_log(material), |held| held < log_start);
        let whole_bytes = if is_young { checkpoint.compressed_bytes + u64::from(is_urgent) } else { 0 };
        layout::bytes(steps.take_while(|step| Some(step.end) > held)).max(usual_bytes) + whole_bytes
    }
}
