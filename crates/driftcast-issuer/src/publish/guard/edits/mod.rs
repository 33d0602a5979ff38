//! Keeps a file that was edited from an old copy from undoing what has been published since. See `journal/stale-edits.md`.

mod lines;
mod reversal;
#[cfg(test)]
mod tests;

use driftcast_format::statement::Release;
use driftcast_format::{Bytes, ClassName, Timestamp, Version, sha256};
use rayon::prelude::*;

use self::reversal::Comparison;
pub use self::reversal::Reversal;
use crate::history::{Mark, Source};
use crate::lists::{ListRefusal, standing};
use crate::publish::{Content, earlier_bundle, refused, rollout};
use crate::replica::ledger::Ledger;
use crate::replica::machine::Machine;
use crate::replica::shelf::Shelf;
use crate::replica::state::Entry;
use crate::{IssuerError, Result, build};

/// How many recent bundles are held in memory, and read side by side.
const AT_ONCE: usize = 4;

/// What the file of a publication was made from.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Origin {
    /// It is made afresh from the caller's own records, and replaces whatever the class holds.
    #[default]
    Fresh,
    /// It may be an old copy, so it is refused if it is an edit of a text that reverses a recent revocation.
    Unknown,
    /// It is refused unless the class has this version, or in a conflict these. [`Version::NONE`] stands for no bundle.
    Versions(Vec<Version>),
}

/// Why a class cannot be read for an edit, or the edit cannot be published.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum EditRefusal {
    #[error(
        "{class} was not published: its version is {current}, and --if-version gave {}. Get it again with `driftcast \
         issuer get`, and make the change to that copy",
        list(named)
    )]
    Changed { class: ClassName, current: Version, named: Vec<Version> },
    #[error(
        "{class} was not published: it has a conflict, and this would replace every side. Get each with `driftcast issuer \
         get ISSUER {class} FILE VERSION`, and publish a file that has all of their changes with --if-version {}",
        list(sides)
    )]
    Conflict { class: ClassName, sides: Vec<Version> },
    #[error(
        "this issuer was rebuilt, restored or copied, so {0} may have a later version than it knows of. Publish a bundle \
         that includes every revocation with --urgent, once; --if-version then needs --unheard too. If the issuer was \
         only moved, and lacks nothing, run `driftcast issuer resume`"
    )]
    Restored(ClassName),
    #[error(
        "{class} is at version {version}, which this issuer has only overheard, so it lacks the bundle. Get it from its \
         signer, or from active/{class} on a device whose status shows that version"
    )]
    Overheard { class: ClassName, version: Version },
    #[error("{0} has no bundle. To give it one unless somebody else does so first, publish with --if-version 0")]
    NoBundle(ClassName),
    #[error(
        "{class} was not published: the file reverses what was published urgently, as an edit of an old copy would.\n\
         {reversal}Get the present bundle with `driftcast issuer get`, and make the change to that. If the file is \
         meant as it is, pass --if-version {}",
        list(current)
    )]
    Reverses { class: ClassName, reversal: Reversal, current: Vec<Version> },
    #[error(
        "{class} was not published: the file is an edit of this issuer's last bundle, and another signer has since made \
         the revocation {version}, which this issuer has only overheard. Make the change to that signer's bundle, or to \
         active/{class} from a device that has it, and pass --if-version {}",
        list(current)
    )]
    Unread { class: ClassName, version: Version, current: Vec<Version> },
}

fn list(versions: &[Version]) -> String {
    versions.iter().map(Version::to_string).collect::<Vec<_>>().join(",")
}

/// The bundle that is for everyone at `now`, or that of a `named` version, with the version that an edit of it must name.
pub(crate) fn get(
    machine: &Machine,
    class: &ClassName,
    named: Option<Version>,
    now: Timestamp,
) -> Result<(Version, Bytes)> {
    let ledger = machine.read()?;
    if standing::is_list(&ledger, class) {
        return Err(ListRefusal::NO_FILE.of(class));
    }
    ledger.own(class).iter().try_for_each(|(_, own)| crate::secrets::check_readable(machine, own))?;
    let shelf = Shelf::open(&machine.stores, &ledger.trust, class, ledger.own(class).map(|(entry, _)| entry))?;
    let release = match named {
        None => present(&ledger, class, now)?,
        Some(version) => match shelf.releases.first().and_then(Release::staged).filter(|it| it.version == version) {
            Some(staged) => staged,
            None => return Ok((version, earlier_bundle(machine, &shelf, &version.into())?)),
        },
    };
    let bundle = build::bundle_of(release, &shelf);
    shelf.check()?;
    let lost = || match machine.stores.is_cut_off {
        true => IssuerError::NoCopy { class: class.clone(), version: release.version },
        false => refused(class)(rollout::RolloutRefusal::Lost("present")),
    };
    Ok((release.version, bundle.ok_or_else(lost)?))
}

/// A staged bundle is for everyone once a schedule's date has come, whether or not a plain release has followed yet.
fn present<'a>(ledger: &'a Ledger, class: &ClassName, now: Timestamp) -> std::result::Result<&'a Release, EditRefusal> {
    if ledger.state.restores.may_lack_release(class) {
        return Err(EditRefusal::Restored(class.clone()));
    }
    let newest = sides(ledger, class).first().copied().filter(|_| !ledger.is_ended(class));
    let newest = newest.ok_or_else(|| EditRefusal::NoBundle(class.clone()))?;
    let overheard = || EditRefusal::Overheard { class: class.clone(), version: newest.rank.version };
    let (_, own) = ledger.own(class).filter(|(entry, _)| entry.mark.id() == newest.id()).ok_or_else(overheard)?;
    let is_due = own.rollout_terms().is_some_and(|terms| rollout::is_due(terms, now));
    let release = own.staged().filter(|_| is_due).unwrap_or(own);
    if release.retires { Err(EditRefusal::NoBundle(class.clone())) } else { Ok(release) }
}

/// The decisions that a publication would replace: the class's present one, and then its rivals in a conflict.
pub(crate) fn sides<'a>(ledger: &'a Ledger, class: &ClassName) -> Vec<&'a Mark> {
    let Some(verdict) = ledger.classes.get(class) else { return Vec::new() };
    let rivals = verdict.outcome.rivals().into_iter().filter(|rival| rival.id() != verdict.newest.0.id());
    [&verdict.newest.0].into_iter().chain(rivals).collect()
}

/// Fails unless the [`Origin::Versions`] are those of the class. It must run on the very state that the commit replaces.
pub(crate) fn check_versions(machine: &Machine, ledger: &Ledger, class: &ClassName) -> Result<()> {
    let Origin::Versions(named) = &machine.consent.origin else { return Ok(()) };
    if ledger.state.restores.may_lack_release(class) && !machine.consent.unheard {
        return Err(EditRefusal::Restored(class.clone()).into());
    }
    let (history, sides) = (ledger.state.history(class), sides(ledger, class));
    // Signing a decision again, as a rotation does, changes its version and not its bundle.
    let is_name_of = |side: &Mark, version: &Version| {
        let releases = history.marks.keys().filter(|mark| mark.id() == side.id());
        let mut releases = releases.flat_map(|mark| history.staged_mark(mark).into_iter().chain([mark.clone()]));
        releases.any(|mark| [mark.rank.version, mark.id().version].contains(version))
            || (side.retires() && *version == Version::NONE)
    };
    let is_current = match sides[..] {
        [] => *named == [Version::NONE],
        _ => {
            sides.iter().all(|side| named.iter().any(|version| is_name_of(side, version)))
                && named.iter().all(|version| sides.iter().any(|side| is_name_of(side, version)))
        }
    };
    let (class, sides) = (class.clone(), Vec::from_iter(sides.iter().map(|side| side.rank.version)));
    Err(IssuerError::Edit(match sides[..] {
        _ if is_current => return Ok(()),
        [_, _, ..] => EditRefusal::Conflict { class, sides },
        _ => EditRefusal::Changed { class, current: sides.first().copied().unwrap_or_default(), named: named.clone() },
    }))
}

/// Fails if `content` is of [`Origin::Unknown`], and is an edit that reverses a recent revocation on any side of the class.
pub(crate) fn refuse_reversal(machine: &Machine, ledger: &Ledger, class: &ClassName, content: &Content) -> Result<()> {
    let (Origin::Unknown, Content::Bundle(bundle) | Content::Staged(bundle, _)) = (&machine.consent.origin, content)
    else {
        return Ok(());
    };
    let (sides, own) = (sides(ledger, class), ledger.own(class).map(|(own, _)| own));
    let is_replaced = |it: &&Entry| own == Some(*it) || sides.iter().any(|side| side.id() == it.mark.id());
    let (history, current) = (ledger.state.history(class), Vec::from_iter(sides.iter().map(|side| side.rank.version)));
    let is_unread = |side: &&&Mark| {
        history.marks.get(**side) == Some(&Source::Colleague)
            && ledger.trusts(class)(side)
            && history.has_only_overheard(side)
            && !sha256(bundle).starts_with(&side.rank.content.0)
    };
    if let Some(side) = sides.iter().find(is_unread) {
        let shelf = Shelf::open(&machine.stores, &ledger.trust, class, own)?;
        let last = shelf.releases.first().and_then(|last| build::bundle_of(last, &shelf));
        shelf.check()?;
        if last.is_some_and(|last| reversal::is_edit(&last, bundle)) {
            return Err(EditRefusal::Unread { class: class.clone(), version: side.urgent(), current }.into());
        }
    }
    // What a revoked key signed may be a thief's.
    for entry in ledger.state.stocked(class).filter(is_replaced).filter(|it| ledger.trusts(class)(&it.mark)) {
        let shelf = Shelf::open(&machine.stores, &ledger.trust, class, Some(entry))?;
        let reversal = reversal_on(&shelf, bundle);
        shelf.check()?;
        if let Some(reversal) = reversal {
            return Err(EditRefusal::Reverses { class: class.clone(), reversal, current }.into());
        }
    }
    Ok(())
}

/// A version whose files are lost must not stop a revocation, so it is passed over.
fn reversal_on(shelf: &Shelf<'_>, bundle: &[u8]) -> Option<Reversal> {
    // What the class held before it was retired is no part of its present list.
    let recent = shelf.releases.iter().take(crate::KEPT_VERSIONS).take_while(|release| !release.retires);
    let recent = Vec::from_iter(recent);
    let steps = Vec::from_iter((0..recent.len()).flat_map(|place| urgent_steps(&recent, place)));
    let oldest = steps.iter().map(|(before, _)| *before).max()?;
    let present = build::bundle_of(recent[0], shelf)?;
    let comparison = Comparison::new(&present, bundle)?;
    let needed = (0..=oldest).rev().filter(|place| steps.iter().any(|step| [step.0, step.1].contains(place)));
    let needed = Vec::from_iter(needed);
    let mut bundles = build::bundles_of(needed.iter().map(|place| recent[*place]), recent[0], shelf);
    let mut versions = Vec::from_iter(recent.iter().map(|_| None));
    for places in needed.chunks(AT_ONCE) {
        let bundles = Vec::from_iter(bundles.by_ref().take(AT_ONCE));
        let surveys = Vec::from_par_iter(bundles.into_par_iter().map(|bundle| comparison.survey(&bundle?)));
        places.iter().zip(surveys).for_each(|(place, survey)| versions[*place] = survey);
    }
    let steps = steps.iter().filter_map(|&(before, after)| {
        Some((recent[after].place().id().version, versions[before].as_ref()?, versions[after].as_ref()?))
    });
    comparison.reversal(steps.collect())
}

/// If the release at `place` is a revocation: the place of each release that it replaced, with its own.
fn urgent_steps(recent: &[&Release], place: usize) -> Vec<(usize, usize)> {
    let mark = Mark::from(&**recent[place]);
    let earlier = (place + 1..recent.len()).filter(|_| mark.is_urgent());
    let is_parent = |before: &usize| mark.parents().any(|parent| *parent == recent[*before].place().id());
    let parents = Vec::from_iter(earlier.clone().filter(is_parent));
    // A parent that was only overheard is on no shelf, and the next older release stands in for it.
    let stand_in = earlier.take(usize::from(parents.is_empty()));
    parents.into_iter().chain(stand_in).map(|before| (before, place)).collect()
}
