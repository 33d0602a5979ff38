//! A device's answer to "is this id listed?", and a list's two classes shown as one.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use serde::{Deserialize, Serialize};

use crate::node::{ClassState, ClassStatus, Progress, Status};
use crate::patch::list::{self, Finding, Id, ListError, ListFile, Part};
use crate::secret::Secrets;
use crate::{Blob, ClassName, Version};

/// What a device says of an id.
#[derive(Clone, Debug, PartialEq)]
pub struct Answer {
    /// Act on this. Only [`Verdict::Clear`] says that the id is not revoked.
    pub verdict: Verdict,
    /// The version of the newest release that the answer comes from.
    pub version: Option<Version>,
    /// Since the issuer last said that the device had all of the list. It is unset if that is not known.
    pub confirmed_age_s: Option<f64>,
    /// Whether the device knows of changes that it does not have yet, such as a mass revocation that is still arriving.
    pub is_behind: bool,
    /// Whether the list is secret, so that not everyone may be given the answer.
    pub is_secret: bool,
}

/// Whether an id is in a list.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It is, in the versions that the device has, however old those are.
    Listed,
    /// It is not, and nothing is known to be wrong with the list.
    Clear,
    /// It was not found, but the device may lack it.
    CannotTell(Doubt),
}

/// Why a device cannot call an id clear.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Doubt {
    /// The class is an ordinary one.
    #[error("the class is a file, and not a list")]
    NotAList,
    /// The device's settings leave the list out.
    #[error("this device does not take the list")]
    NotTaken,
    /// The list is secret, and the device is evicted or has no key for it, or the caller may not read its files.
    #[error("the list is secret, and this device is evicted or has no key for it, or this user may not read it")]
    NoKey,
    /// The issuer has ended the list.
    #[error("the list is retired")]
    Retired,
    /// It has yet to arrive, or has been withdrawn.
    #[error("the list has not all arrived, or has been withdrawn")]
    Missing,
    /// One of its files is not what was signed, or could not be read.
    #[error("{0}")]
    Damaged(ListError),
    /// An urgent change is known to exist, and is not here.
    #[error("the list lacks an urgent change, which has yet to arrive")]
    LacksUrgent,
    /// The note of its status says why it may be a thief's, or may have lost a revocation.
    #[error("the list is disputed: {0}")]
    Disputed(String),
    /// It was confirmed longer ago than the caller allows, or nobody knows when.
    #[error("the list is older than the limit, or its age is unknown")]
    TooOld,
    /// The device's state could not be read.
    #[error("{0}")]
    Unknown(String),
}

/// One list's files, as of some reading of the device's status.
#[derive(Clone)]
pub struct ListReader {
    /// The base, and then the urgent file.
    parts: [Followed; 2],
}

#[derive(Clone)]
struct Followed {
    /// It is unset if no list can have the name.
    class: Option<ClassName>,
    status: Option<ClassStatus>,
    /// It is unset while no list's file is active.
    file: Option<Result<ListFile, ListError>>,
}

impl ListReader {
    /// It cannot tell anything until it has [followed](Self::follow) a status.
    pub fn new(list: &ClassName) -> Self {
        Self {
            parts: [Some(list.clone()), list.urgent_part()].map(|class| Followed { class, status: None, file: None }),
        }
    }

    /// Takes up the versions that `status` calls active. `open` gives the active file of a class. Of a file that has only
    /// grown, only the end is read.
    pub fn follow(&mut self, status: &Status, secrets: &Secrets, open: impl Fn(&ClassName) -> io::Result<Blob>) {
        for Followed { class, status: own, file } in &mut self.parts {
            let Some(class) = class else { continue };
            *own = status.classes.get(class).cloned();
            let earlier = file.take().and_then(Result::ok);
            let signed = own.iter().filter(|own| own.is_list).find_map(|own| own.sha256.as_ref().zip(own.bytes));
            let cipher = own.as_ref().and_then(|own| own.cipher(class, secrets));
            *file = signed.zip(cipher).map(|((sha256, len), cipher)| {
                let is_signed = |found| hex::encode(cipher.hash(found)) == *sha256;
                ListFile::signed(earlier, is_signed, || Ok(open(class)?.slice(0..len)))
            });
        }
    }

    /// Has the next [`Self::follow`] read the files afresh, as it must after a lookup has met damage.
    pub fn distrust_files(&mut self) {
        self.parts.iter_mut().flat_map(|part| &mut part.file).for_each(|file| *file = Err(ListError::Damaged));
    }

    /// Whether a file that could not be opened may just have been replaced by the next version.
    pub fn may_have_raced(&self) -> bool {
        let is_fetching = |part: &Followed| part.status.iter().any(|it| it.newest_version > it.version);
        self.parts.iter().any(|part| matches!(part.file, Some(Err(_))) && is_fetching(part))
    }

    /// The active version of the urgent file, if a later urgent change is on its way.
    pub fn awaits_urgent_after(&self) -> Option<Version> {
        let status = self.parts[1].status.as_ref()?;
        status.version.filter(|_| status.missing_urgent_version.is_some() && status.state == ClassState::Fetching)
    }

    /// What the device says of `id`, `elapsed_s` after the status was read. A list that was last confirmed over `max_age_s`
    /// ago calls no id clear.
    pub fn answer(&self, id: &Id, elapsed_s: f64, max_age_s: Option<f64>) -> Answer {
        let [base, urgent] = self.files();
        let statuses = || self.parts.iter().map(|part| part.status.as_ref());
        let confirmed_age_s = oldest(statuses().map(|status| status?.confirmed_age_s)).map(|age_s| age_s + elapsed_s);
        let is_too_old = max_age_s.is_some_and(|max_s| confirmed_age_s.is_none_or(|age_s| age_s > max_s));
        let verdict = match list::look_up(id, base, urgent) {
            Finding::Listed => Verdict::Listed,
            Finding::Failed(_, error) => Verdict::CannotTell(Doubt::Damaged(error)),
            Finding::Missing(Part::Base | Part::Urgent) | Finding::BaseTooOld => {
                Verdict::CannotTell(self.doubt().unwrap_or(Doubt::Missing))
            }
            Finding::Clear => {
                self.doubt().or(is_too_old.then_some(Doubt::TooOld)).map_or(Verdict::Clear, Verdict::CannotTell)
            }
        };
        let is_behind = statuses().flatten().any(|status| status.newest_version > status.version)
            || base.zip(urgent).is_some_and(|(base, urgent)| base.mark() < urgent.mark());
        let version = statuses().flatten().filter_map(|status| status.version).max();
        let is_secret = statuses().flatten().any(|status| status.secret.is_some());
        Answer { verdict, version, confirmed_age_s, is_behind, is_secret }
    }

    /// Why no id can be called clear, whatever the list's age.
    pub fn doubt(&self) -> Option<Doubt> {
        let [base, urgent] = self.files();
        let is_base_too_old = base.zip(urgent).is_some_and(|(base, urgent)| !urgent.completes(base));
        let lacks_key = self.parts.iter().flat_map(|part| &part.status).any(|it| it.state == ClassState::NoKey);
        match self.parts.iter().find_map(Followed::doubt).or(is_base_too_old.then_some(Doubt::LacksUrgent)) {
            // No wait will bring what the device cannot read.
            Some(Doubt::LacksUrgent | Doubt::Missing) if lacks_key => Some(Doubt::NoKey),
            doubt => doubt,
        }
    }

    /// Each id that is listed, if both files are here. [`Self::doubt`] says whether there may be more.
    pub fn ids(&self) -> Option<impl Iterator<Item = Result<Id, ListError>> + use<>> {
        let [base, urgent] = self.files();
        Some(list::ids(base?, urgent?))
    }

    fn files(&self) -> [Option<&ListFile>; 2] {
        self.parts.each_ref().map(|part| part.file.as_ref()?.as_ref().ok())
    }
}

impl Followed {
    fn doubt(&self) -> Option<Doubt> {
        let Some(status) = &self.status else { return Some(Doubt::Missing) };
        // Where the issuer has named no other bundle, only the note gives the doubt about a thief's.
        let is_disputed = matches!(status.state, ClassState::Disputed | ClassState::Current) && status.note.is_some();
        match (&self.file, status.state) {
            (None, ClassState::Relaying) => Some(Doubt::NotTaken),
            (None, ClassState::Retired) => Some(Doubt::Retired),
            (None, ClassState::NoKey) => Some(Doubt::NoKey),
            (None, _) if status.is_list && status.secret.is_some() => Some(Doubt::NoKey),
            (None, _) if status.version.is_some() => Some(Doubt::NotAList),
            (None, _) => Some(Doubt::Missing),
            (Some(Err(error)), _) => Some(Doubt::Damaged(*error)),
            _ if is_disputed => status.note.clone().map(Doubt::Disputed),
            _ => status.missing_urgent_version.map(|_| Doubt::LacksUrgent),
        }
    }
}

/// The highest of some ages, unless one is unknown.
fn oldest(mut ages_s: impl Iterator<Item = Option<f64>>) -> Option<f64> {
    ages_s.try_fold(0.0, |oldest: f64, age_s| Some(oldest.max(age_s?)))
}

/// The two classes that carry a list. Each is unset until the device has heard of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ListParts {
    /// The class that has every id.
    pub base: Option<ClassStatus>,
    /// The class that has the recent urgent changes.
    pub urgent: Option<ClassStatus>,
}

impl ListParts {
    /// Those that the device has heard of.
    pub fn iter(&self) -> impl Iterator<Item = &ClassStatus> + Clone {
        self.base.iter().chain(&self.urgent)
    }

    /// The list as one class. It has a version only if both parts have one, and otherwise the worse of the two in each respect.
    fn merged(self) -> Option<ClassStatus> {
        let parts = self.iter();
        let is_whole = parts.clone().filter(|part| part.version.is_some()).count() == 2;
        let newer = parts.clone().max_by_key(|part| part.version).filter(|_| is_whole);
        let is_untroubled = |state| matches!(state, ClassState::Current | ClassState::Empty | ClassState::Fetching);
        let state = match parts.clone().map(|part| part.state).find(|state| !is_untroubled(*state)) {
            Some(trouble) => trouble,
            None if is_whole && parts.clone().all(|part| part.state == ClassState::Current) => ClassState::Current,
            None => ClassState::Fetching,
        };
        let add = |a: Progress, b: Progress| Progress {
            have_bytes: a.have_bytes + b.have_bytes,
            total_bytes: a.total_bytes + b.total_bytes,
        };
        let first = parts.clone().next()?.clone();
        Some(ClassStatus {
            state,
            version: newer.and_then(|part| part.version),
            removed_version: parts.clone().filter_map(|part| part.removed_version).max(),
            sha256: newer.and_then(|part| part.sha256.clone()),
            secret: parts.clone().find_map(|part| part.secret.clone()),
            bytes: is_whole.then(|| parts.clone().filter_map(|part| part.bytes).sum()),
            issued_unix_s: newer.and_then(|part| part.issued_unix_s),
            active_since_unix_s: newer.and_then(|part| part.active_since_unix_s),
            age_s: newer.and_then(|part| part.age_s),
            confirmed_age_s: oldest(parts.clone().map(|part| part.confirmed_age_s)).filter(|_| is_whole),
            newest_version: parts.clone().filter_map(|part| part.newest_version).max(),
            missing_urgent_version: parts.clone().filter_map(|part| part.missing_urgent_version).max(),
            progress: parts.clone().filter_map(|part| part.progress).reduce(add),
            note: parts.clone().find_map(|part| part.note.clone()),
            unchanged_since: None,
            is_list: true,
            parts: Some(self.clone().into()),
            ..first
        })
    }
}

impl Status {
    /// Shows each list under its own name alone, as its users know it. Its two classes are in [`ClassStatus::parts`].
    pub fn merge_lists(&mut self) {
        let list_of =
            |(name, class): (&ClassName, &ClassStatus)| name.list_of().or(class.is_list.then(|| name.clone()));
        let lists: BTreeSet<_> = self.classes.iter().filter_map(list_of).collect();
        let merge = |classes: &mut BTreeMap<_, _>, list: ClassName| {
            let urgent = list.urgent_part().and_then(|urgent| classes.remove(&urgent));
            let merged = ListParts { base: classes.remove(&list), urgent }.merged();
            classes.extend(merged.map(|merged| (list, merged)));
        };
        lists.into_iter().for_each(|list| merge(&mut self.classes, list));
    }
}
