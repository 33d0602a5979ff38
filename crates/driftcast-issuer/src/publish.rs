//! Publishing a bundle: build its payloads, check them, sign, and commit.

use driftcast_core::statement::{Delivery, Release, ReleaseBody, Trust, Unstamped};
use driftcast_core::{Bytes, ClassName, MAX_BUNDLE_BYTES, MAX_CLASSES, Timestamp, Version, sha256};
use driftcast_store::Access;

use crate::build::{Built, Material};
use crate::error::At;
use crate::keys::Key;
use crate::ledger::{Entry, Ledger};
use crate::stamp::stamp;
use crate::{Issuer, IssuerError, Record, Result, Standing, history};

/// A release that is signed and durable.
#[derive(Clone, Debug)]
pub struct Publication {
    pub release: Release,
    pub record: Record,
    pub follows: Follows,
}

/// What the issuer knew of the version before a publication.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Follows {
    /// It was this issuer's own, or there was none.
    Own,
    /// The relay heard it, and this issuer has no record of signing it.
    Heard(Version),
    /// The floor was lost or the class delegated, so it may be higher than the new one.
    Unknown,
}

/// What a publication is busy with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Comparing,
    Compressing,
    Coding,
    Signing,
}

/// What the next release of a class is built on.
#[derive(PartialEq, Eq)]
struct Base {
    /// The release to patch from, unless another may have followed it: the log must not fork.
    previous: Option<Entry>,
    restart_position: u64,
}

impl Issuer {
    /// Publishes `bundle` as the next version of `class`. Any number of threads and processes may do so at once.
    pub fn publish(&self, class: &ClassName, bundle: Bytes, urgent: bool, now: Timestamp) -> Result<Publication> {
        self.publish_with_progress(class, bundle, urgent, now, &|_| ())
    }

    pub fn publish_with_progress(
        &self,
        class: &ClassName,
        bundle: Bytes,
        urgent: bool,
        now: Timestamp,
        progress: &dyn Fn(Stage),
    ) -> Result<Publication> {
        let len = bundle.len() as u64;
        if len > MAX_BUNDLE_BYTES {
            return Err(IssuerError::TooLarge(len));
        }
        history::check_format(&*self.disk, &self.paths.history())?;
        // Building takes seconds for a large bundle, and must not hold up an urgent one or the heartbeats.
        let (early_base, _) = admit(&self.ledger()?, class, now)?;
        let mut outcome = self.build(class, &early_base, &bundle, progress)?;
        let sha256 = sha256(&bundle);
        let mut ledger = self.ledger()?;
        let (base, key) = admit(&ledger, class, now)?;
        if base != early_base {
            outcome = self.build(class, &base, &bundle, progress)?;
        }
        let (built, patch_bytes) = outcome;

        progress(Stage::Signing);
        let (epoch, included) = (ledger.trust.epoch(), included_urgent(&ledger, class));
        let follows = follows(&ledger, class);
        let marks = ledger.floor.classes.entry(class.clone()).or_default();
        let version = marks.spend(epoch, now).ok_or_else(|| IssuerError::VersionsUsedUp(class.clone()))?;
        ledger.save_floor()?;
        self.save_payloads(&built)?;
        // It only spares the next publication a replay, and is checked then, so it need not be synced.
        self.disk.write(&self.paths.bundle(&sha256), bundle, Access::Public).at(self.paths.bundle(&sha256))?;
        let Built { checkpoint, checkpoint_bundle_bytes, log_start, segments, .. } = built;
        let urgent = included.filter(|_| !urgent).unwrap_or(version);
        let class = class.clone();
        let delivery = Delivery { checkpoint, log_start, segments };
        let body =
            ReleaseBody { class, version, urgent, issued: now, len, sha256, repeats: None, retires: false, delivery };
        let (release, record) = (self.sign(&body, &ledger.trust, &key)?, Record::new(&body, patch_bytes, false));
        let entry = Entry { release: release.clone(), checkpoint_bundle_bytes, record: record.clone() };
        ledger.commit(ledger.trust.clone(), vec![entry])?;
        Ok(Publication { release, record, follows })
    }

    /// The payloads, and the size of the step if there is one.
    fn build(
        &self,
        class: &ClassName,
        base: &Base,
        bundle: &Bytes,
        progress: &dyn Fn(Stage),
    ) -> Result<(Built, Option<u64>)> {
        let previous = base.previous.as_ref().and_then(|entry| self.reload(entry));
        let (material, patch_bytes) = match &previous {
            Some((material, old)) => material.advance(old, bundle, progress),
            None => (Material::whole(bundle, base.restart_position, progress), None),
        };
        let intact = base.previous.iter().filter(|_| previous.is_some());
        let coded: Vec<_> = intact.flat_map(|entry| entry.release.payloads()).copied().collect();
        progress(Stage::Coding);
        match rayon::join(|| material.code(&coded, self.mtu), || material.leads_to(bundle, previous.as_ref())) {
            (built, true) => Ok((built, patch_bytes)),
            (_, false) => Err(IssuerError::DoesNotRebuild(class.clone())),
        }
    }

    /// A release's payloads and its bundle, unless a payload is damaged.
    fn reload(&self, entry: &Entry) -> Option<(Material, Bytes)> {
        let material = Material::of(entry, |spec| self.read_payload(spec).ok().flatten())?;
        let is_intact = |bundle: &Bytes| sha256(bundle) == entry.release.sha256;
        let saved = self.disk.read(&self.paths.bundle(&entry.release.sha256)).ok().filter(is_intact);
        let bundle = saved.or_else(|| material.rebuild().filter(is_intact))?;
        Some((material, bundle))
    }

    fn save_payloads(&self, built: &Built) -> Result<()> {
        self.disk.create_dir_all(&self.paths.payloads(), Access::Public).at(self.paths.payloads())?;
        for (spec, contents) in &built.added {
            // Replaced, not written in place: another class may have the very same payload.
            for (path, bytes) in self.paths.payload(spec.id).into_iter().zip(contents) {
                self.disk.replace(&path, bytes.clone(), Access::Public).at(path)?;
            }
        }
        Ok(())
    }

    pub(crate) fn sign(&self, body: &ReleaseBody, trust: &Trust, key: &Key) -> Result<Release> {
        let statement = stamp(Unstamped::release(body, trust, key, self.mtu)?, trust.root().stamp_bits)?;
        Ok(trust.verify_release(&statement)?)
    }
}

/// Checks that `class` can be published, and finds what to build on and to sign with.
fn admit(ledger: &Ledger<'_>, class: &ClassName, now: Timestamp) -> Result<(Base, Key)> {
    let key = ledger.release_key(ledger.trust.root(), class)?;
    if !ledger.classes().any(|(known, _)| known == class) {
        // What a revoked key made up does not use up the fleet's classes.
        let in_use = |(known, newest): &(&ClassName, Version)| {
            newest.epoch() == ledger.trust.epoch() || ledger.marks(known).spent != Version::NONE
        };
        if ledger.classes().filter(in_use).count() >= MAX_CLASSES {
            return Err(IssuerError::TooManyClasses(class.clone()));
        }
        if let Some((twin, _)) = ledger.classes().filter(in_use).find(|(known, _)| known.id() == class.id()) {
            return Err(IssuerError::ClassCollision(class.clone(), twin.clone()));
        }
    }
    let (marks, is_new) = (ledger.marks(class), is_new(ledger, class));
    if !is_new && marks.published.is_none() && now < ledger.trust.root().issued {
        return Err(IssuerError::ClockBehind);
    }
    let is_last = matches!(ledger.standing(class), Standing::Current | Standing::Retired);
    let previous = ledger.entries.get(class).filter(|_| is_last).cloned();
    Ok((Base { previous, restart_position: if is_new { 0 } else { marks.restart_position(now) } }, key))
}

/// Whether it is certain that no release of `class` exists.
fn is_new(ledger: &Ledger<'_>, class: &ClassName) -> bool {
    ledger.floor.complete && !ledger.classes().any(|(known, _)| known == class)
}

fn follows(ledger: &Ledger<'_>, class: &ClassName) -> Follows {
    match ledger.standing(class) {
        Standing::Overtaken => Follows::Heard(ledger.marks(class).newest(Version::NONE)),
        Standing::Unknown if !is_new(ledger, class) => Follows::Unknown,
        _ => Follows::Own,
    }
}

/// The newest urgent version that the next release includes, or `None` if one may have been missed.
fn included_urgent(ledger: &Ledger<'_>, class: &ClassName) -> Option<Version> {
    if is_new(ledger, class) {
        return Some(Version::NONE);
    }
    // A class that a rotation left behind may have a thief's release in force.
    let newest = ledger.marks(class).certain().filter(|mark| mark.version.epoch() == ledger.trust.epoch())?;
    Some(newest.urgent)
}
