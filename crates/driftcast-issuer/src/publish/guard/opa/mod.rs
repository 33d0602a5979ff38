//! Refuses what Open Policy Agent (OPA) would get wrong on a device that has skipped versions.
//!
//! OPA removes the data under the old and the new roots when it loads a bundle. A bundle without roots is the exception:
//! it replaces all data, and its own goes only for another without roots. So a class keeps to one of the two kinds. No flag
//! waives these refusals, since no device could make up for them.

pub use driftcast_archive::opa::{Archive, GZIP_START, MAX_DATA_NAMES};
use driftcast_format::statement::{MAX_EMPTY_BUNDLE_BYTES, OpaClass, Release};
use driftcast_format::{Bytes, ClassName};

use crate::build;
use crate::history::Mark;
use crate::publish::Content;
use crate::replica::ledger::Ledger;
use crate::replica::shelf::{KEPT_VERSIONS, Shelf};

/// Why OPA would not do what a decision means.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum Refusal {
    #[error(
        "this is an OPA delta bundle, and a device that skips a version would miss its changes; publish a whole \
         bundle, which travels as a small patch anyway"
    )]
    Delta,
    #[error(
        "OPA would keep the data of the earlier bundles of {0}, which had no roots, beside this one; leave its roots \
         out, or publish it as a new class and retire {0}"
    )]
    RootsAdded(ClassName),
    #[error(
        "this bundle would replace all of OPA's data, since it names no roots, unlike the earlier bundles of {0}; \
         give it a .manifest with roots"
    )]
    RootsDropped(ClassName),
    #[error(
        "{0} has had signed OPA bundles, and an OPA that verifies them unloads one only for another; run `opa build` \
         with the signing key on a folder that has only the class's .manifest, if it has one, and pass the result to \
         `driftcast issuer retire` as --empty-bundle"
    )]
    NoEmptyBundle(ClassName),
    #[error(
        "{0} has no general bundle, so an OPA that verifies signatures would keep this one if its rollout ended; first \
         publish a signed bundle for everyone, which may be an empty one"
    )]
    NoWayBack(ClassName),
    #[error("the empty bundle {0}")]
    BadEmptyBundle(String),
}

/// A class's shelf, and the same with only what this machine has of it.
type Shelves<'a> = [&'a Shelf<'a>; 2];

/// What the issuer's state says of a class's earlier OPA bundles.
#[derive(PartialEq, Eq)]
pub(crate) struct Past {
    /// What the latest releases state, wherever they were signed.
    stated: Vec<OpaClass>,
    /// What was signed before this epoch may be a thief's.
    trusted_epoch: u32,
}

impl Past {
    pub fn of(ledger: &Ledger, class: &ClassName) -> Self {
        let trusts = ledger.trusts(class);
        let latest = ledger.verified(class).filter(|release| trusts(&Mark::from(&***release)));
        let mut stated: Vec<_> = ledger.winner(class).into_iter().chain(latest).filter_map(stated).collect();
        stated.dedup();
        Self { stated, trusted_epoch: ledger.state.revocations.last().copied().unwrap_or_default() }
    }

    /// Checks a decision for `content`, which has this `bundle`, and returns what its release is to say.
    pub fn check(&self, shelves: Shelves<'_>, content: &Content, bundle: &[u8]) -> Result<Option<OpaClass>, Refusal> {
        let given = match content {
            Content::Nothing => None,
            Content::EmptyForOpa(empty) => Some(empty),
            Content::Staged(..) => return check_way_back(shelves[0], self.check_bundle(shelves, bundle)?),
            _ => return self.check_bundle(shelves, bundle),
        };
        let (shelf, kinds) = (shelves[0], merged(self.unstated(shelves, 1).into_iter().chain(self.stated.clone())));
        let newest = shelf.releases.first().filter(|_| given.is_some() || kinds.iter().any(|it| it.is_signed));
        let newest = newest.and_then(|release| match release.retires {
            true => release.opa.as_ref()?.empty_bundle.clone(),
            false => build::bundle_of(release, shelf),
        });
        retirement(shelf.class, kinds, given.cloned(), newest)
    }

    fn check_bundle(&self, shelves: Shelves<'_>, bundle: &[u8]) -> Result<Option<OpaClass>, Refusal> {
        let Some(archive) = Archive::read(bundle) else { return Ok(merged(self.stated.clone())) };
        if archive.is_delta {
            return Err(Refusal::Delta);
        }
        let (shelf, kind, unstated) = (shelves[0], archive.kind(), self.unstated(shelves, KEPT_VERSIONS));
        // A class that already has both kinds, from a thief, a conflict or an earlier program, must not be held up.
        let kept = shelf.releases.iter().filter_map(|release| release.opa.as_ref());
        let usual: Vec<_> = unstated.iter().chain(&self.stated).chain(kept).map(|it| it.has_roots).collect();
        if usual.is_empty() {
            return Ok(archive.has_files.then_some(kind));
        }
        if !usual.contains(&kind.has_roots) {
            let class = shelf.class.clone();
            return Err(if kind.has_roots { Refusal::RootsAdded(class) } else { Refusal::RootsDropped(class) });
        }
        Ok(merged([kind].into_iter().chain(unstated).chain(self.stated.clone())))
    }

    /// The kinds of the latest bundles whose releases do not state them, as those of earlier programs do not.
    /// Only the newest that OPA can read decides what is refused, so no revocation waits for older ones to be downloaded.
    fn unstated(&self, [shelf, local]: Shelves<'_>, max_downloads: usize) -> Option<OpaClass> {
        let releases = shelf.releases.iter().take_while(|release| release.opa.is_none());
        let releases = releases.filter(|release| !release.retires && release.version.epoch() >= self.trusted_epoch);
        let mut kinds = Vec::new();
        for (at, release) in releases.enumerate() {
            let is_needed = kinds.is_empty() && at < max_downloads;
            let bundle = build::bundle_of(release, if is_needed { shelf } else { local });
            let archive = bundle.and_then(|bundle| Archive::read(&bundle[..])).filter(|archive| archive.has_files);
            kinds.extend(archive.map(|archive| archive.kind()));
        }
        merged(kinds)
    }
}

/// A rollout can end unasked, as by a revocation of keys, and OPA must then take what the general release gives it.
fn check_way_back(shelf: &Shelf<'_>, kinds: Option<OpaClass>) -> Result<Option<OpaClass>, Refusal> {
    let has_bundle = |general: &Release| !general.retires || general.opa.iter().any(|opa| opa.empty_bundle.is_some());
    match kinds {
        Some(kinds) if kinds.is_signed && !shelf.releases.first().is_some_and(has_bundle) => {
            Err(Refusal::NoWayBack(shelf.class.clone()))
        }
        kinds => Ok(kinds),
    }
}

fn stated(release: &Release) -> Option<OpaClass> {
    Some(OpaClass { empty_bundle: None, ..release.opa.clone()? })
}

/// `kinds` come newest first.
fn merged(kinds: impl IntoIterator<Item = OpaClass>) -> Option<OpaClass> {
    kinds.into_iter().reduce(|later, earlier| later.after(&earlier))
}

/// Without a `given` empty bundle, the class's `newest` bundle serves if it is a signed and empty one.
fn retirement(
    class: &ClassName,
    kinds: Option<OpaClass>,
    given: Option<Bytes>,
    newest: Option<Bytes>,
) -> Result<Option<OpaClass>, Refusal> {
    let last = newest.as_ref().and_then(|bundle| Archive::read(&bundle[..]));
    let check = |empty: &Bytes| check_empty(empty, kinds.as_ref(), last.as_ref());
    let kinds = match (given, kinds.clone()) {
        (Some(given), _) => check(&given).map_err(Refusal::BadEmptyBundle)?,
        (None, Some(kinds)) if kinds.is_signed => {
            newest.and_then(|newest| check(&newest).ok()).ok_or_else(|| Refusal::NoEmptyBundle(class.clone()))?
        }
        (None, kinds) => return Ok(kinds),
    };
    Ok(Some(kinds))
}

/// Returns `kinds` with the `empty` bundle, unless that would remove less than the class's policy, or more.
fn check_empty(empty: &Bytes, kinds: Option<&OpaClass>, last: Option<&Archive>) -> Result<OpaClass, String> {
    if empty.len() > MAX_EMPTY_BUNDLE_BYTES {
        return Err(format!("has {} bytes, and the limit is {MAX_EMPTY_BUNDLE_BYTES}", empty.len()));
    }
    let archive = Archive::read(&empty[..]).filter(|_| empty.starts_with(&GZIP_START));
    let archive = archive.ok_or("is no gzipped OPA bundle; make it with `opa build`")?;
    let kinds = kinds.cloned().unwrap_or_else(|| archive.kind());
    let is_inside = |root: &String| {
        let holds = |outer: &String| format!("{root}/").starts_with(&format!("{outer}/"));
        last.and_then(|last| last.roots.as_ref()).is_none_or(|roots| roots.iter().any(holds))
    };
    Err(match &archive.roots {
        _ if archive.has_policy || archive.is_delta => "has rules or data, which would stay in force".into(),
        _ if !archive.is_signed => "is not signed; give `opa build` the signing key".into(),
        Some(_) if kinds.never_had_roots() => "names roots, so OPA would keep the class's data; leave them out".into(),
        None if !kinds.never_had_roots() => {
            "names no roots, so it would remove all of OPA's data; give it the class's .manifest".into()
        }
        roots => match roots.iter().flatten().find(|root| !is_inside(root)) {
            Some(root) => {
                format!("names the root {root}, which is not the class's, and would remove what OPA has there")
            }
            None => return Ok(OpaClass { empty_bundle: Some(empty.clone()), is_signed: true, ..kinds }),
        },
    })
}
