//! How a class gets from the files that it has to the bundle of the release that it wants.

use core::ops::Range;

use driftcast_base::{MAX_SMALL_BUNDLE_BYTES, MAX_SMALL_LOG_BYTES, sha256};
use driftcast_format::payload::{CODEC_LINEAR, MAX_LINEAR_SYMBOL_BYTES, MIN_LINEAR_SYMBOL_BYTES, PayloadSpec};
use driftcast_format::statement::{Release, Trust};
use embedded_storage::nor_flash::NorFlash;

use super::{Class, Files};
use crate::fetch::Fetch;
use crate::rebuild::{Base, rebuild};
use crate::store::{self, File, Store};
use crate::{Error, Result, Trouble};

/// After this many wrong results it starts from the checkpoint. The active bundle may not be the version that its position
/// stands for, if a thief signed it.
const PATCHING_FAILURES: u8 = 2;
/// After this many it waits for another release or a restart, so that a false release cannot wear the flash out.
pub(super) const MAX_FAILURES: u8 = 4;

pub enum Progress {
    /// It can do no more for now.
    Waiting,
    /// The wanted release can be activated with this bundle, or with none if it retires the class.
    Ready(Option<File>),
}

/// Whether a release has the shape that the issuer gives a small class, and so stays within this device's bounds.
fn suits(release: &Release) -> bool {
    let can_solve = |spec: &PayloadSpec| {
        spec.codec == CODEC_LINEAR
            && (MIN_LINEAR_SYMBOL_BYTES..=MAX_LINEAR_SYMBOL_BYTES).contains(&spec.symbol_size.into())
            && (1..=MAX_SMALL_BUNDLE_BYTES + 1).contains(&spec.len)
    };
    release.has_small_forms()
        && release.payloads().all(can_solve)
        && release.segments.len() <= 1
        && !release.opens_with_checkpoint
        && release.log_len() <= MAX_SMALL_LOG_BYTES
        && release.tip() == release.log_start + release.log_len()
}

impl Files {
    /// Where the log has the bytes at `positions`, if it has them all.
    fn in_log(&self, positions: Range<u64>) -> Option<Range<u32>> {
        let offset = |position: u64| position.checked_sub(self.log_start).filter(|it| *it <= self.log.len.into());
        if positions.is_empty() {
            Some(0..0)
        } else {
            Some(offset(positions.start)? as u32..offset(positions.end)? as u32)
        }
    }
}

impl Class {
    /// Does what can be done with the files and symbols at hand, and sets up the fetches for the rest.
    pub fn advance(&mut self, store: &mut Store<impl NorFlash>, trust: &Trust) -> Result<Progress> {
        // The floor's own release is wanted for its log, and for its bundle if that is lost.
        let wanted = match &self.releases.target {
            Some(_) => self.target(trust),
            None => self.releases.floor.as_ref(),
        };
        let Some(release) = wanted.cloned() else { return Ok(Progress::Waiting) };
        loop {
            match self.advance_to(store, &release) {
                Err(Error::Damaged) => {
                    (self.files.log, self.files.checkpoint) = Default::default();
                    (self.files.failures, self.is_unsaved) = (self.files.failures + 1, true);
                    self.fetches.clear();
                    // This drops the bundle if the damage lies there.
                    let _ = self.read_bundle(store, |_| ());
                }
                outcome => return outcome,
            }
        }
    }

    fn advance_to(&mut self, store: &mut Store<impl NorFlash>, release: &Release) -> Result<Progress> {
        let is_new = self.releases.target.is_some();
        let needs_bundle = is_new || (self.files.bundle.is_none() && !release.retires);
        if is_new && (release.retires || self.active().is_some_and(|active| active.sha256 == release.sha256)) {
            return Ok(Progress::Ready(self.files.bundle.clone().filter(|_| !release.retires)));
        }
        // No sender spends a symbol on an empty bundle.
        if needs_bundle && release.len == 0 && release.sha256 == sha256(&[]) {
            return Ok(Progress::Ready(Some(File::default())));
        }
        if !suits(release) || release.retires || self.files.failures >= MAX_FAILURES {
            let trouble = if suits(release) { Trouble::WrongBytes } else { Trouble::NotSmall };
            self.trouble = needs_bundle.then_some(trouble);
            self.keep_fetches(|_| false);
            return Ok(Progress::Waiting);
        }
        let held = self.active().map(|active| active.tip()).filter(|tip| release.offset_of(*tip).is_some());
        let held = held.filter(|_| self.files.failures < PATCHING_FAILURES);
        let steps = held.unwrap_or(release.checkpoint.position)..release.tip();
        let checkpoint = Some(release.checkpoint.payload).filter(|_| needs_bundle && held.is_none());
        self.files.checkpoint.take_if(|(id, _)| checkpoint.is_none_or(|spec| spec.id != *id));
        self.keep_fetches(|spec| checkpoint.iter().chain(&release.segments).any(|wanted| wanted == spec));
        self.solve(store, release)?;
        self.take_tail(store, release, steps.start)?;

        let Files { bundle, log, .. } = &self.files;
        let solved = self.files.checkpoint.as_ref().map(|(_, file)| Base::Checkpoint(file));
        let base = if held.is_some() { bundle.as_ref().map(Base::Bundle) } else { solved };
        if let Some((base, steps)) = base.zip(self.files.in_log(steps)).filter(|_| needs_bundle) {
            let bundle = rebuild(store, base, log, steps)?;
            let is_signed = u64::from(bundle.len) == release.len && store.sha256(&bundle, |_| ())? == release.sha256;
            return if is_signed { Ok(Progress::Ready(Some(bundle))) } else { Err(Error::Damaged) };
        }
        // The whole segment is fetched even if no step of it is needed, since it makes the next release's symbols count.
        if let Some(segment) = release.segments.first()
            && self.files.in_log(release.log_start..release.tip()).is_none()
        {
            let known = self.files.in_log(release.log_start..self.files.log_start + u64::from(self.files.log.len));
            self.fetch(store, *segment, known.unwrap_or_default())?;
        }
        if let Some(checkpoint) = checkpoint.filter(|_| self.files.checkpoint.is_none()) {
            self.fetch(store, checkpoint, 0..0)?;
        }
        Ok(Progress::Waiting)
    }

    fn keep_fetches(&mut self, is_wanted: impl Fn(&PayloadSpec) -> bool) {
        self.is_unsaved |= self.fetches.extract_if(.., |fetch| !is_wanted(&fetch.plan.spec)).count() > 0;
    }

    /// Begins on a payload, unless it has begun already. The log has its start at the offsets that are `known`.
    fn fetch(&mut self, store: &mut Store<impl NorFlash>, spec: PayloadSpec, known: Range<u32>) -> Result<()> {
        if self.fetches.iter().all(|fetch| fetch.plan.spec != spec) {
            let fetch = Fetch::begin(store, spec, (known.start, known.len() as u32), self.files.failures)?;
            self.fetches.reserve_exact(1);
            self.fetches.push(fetch);
            self.is_unsaved = true;
        }
        Ok(())
    }

    /// Turns each complete fetch into its file.
    fn solve(&mut self, store: &mut Store<impl NorFlash>, release: &Release) -> Result<()> {
        while let Some(fetch) = self.fetches.iter().find(|fetch| fetch.is_complete()) {
            let (solved, payload) = (fetch.plan.spec, fetch.solve(store, &self.files.log)?);
            if release.segments.contains(&solved) {
                self.set_log(release, release.log_start, payload);
            } else {
                self.files.checkpoint = Some((solved.id, payload));
            }
            self.keep_fetches(|spec| *spec != solved);
        }
        Ok(())
    }

    /// Adds the steps inside the statement to the log, if that then has the whole segment or all from the position `needed`.
    fn take_tail(&mut self, store: &mut Store<impl NorFlash>, release: &Release, needed: u64) -> Result<()> {
        let (tail_start, files) = (release.tip() - release.tail.len() as u64, &self.files);
        let before = files.in_log(files.log_start.max(release.log_start)..tail_start).unwrap_or_default();
        let start = tail_start - before.len() as u64;
        if start <= needed && files.in_log(start..release.tip()).is_none() {
            let log = store::create(store, |store, out| {
                out.copy(store, &files.log, before)?;
                out.write(store, &release.tail)
            })?;
            self.set_log(release, start, log);
        }
        Ok(())
    }

    /// The rows of the segment's fetch depend on the log that it began with, so they go.
    fn set_log(&mut self, release: &Release, start: u64, log: File) {
        (self.files.log_start, self.files.log, self.is_unsaved) = (start, log, true);
        self.keep_fetches(|spec| !release.segments.contains(spec));
    }
}
