//! What a node says about itself.

mod rollout;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

pub use self::rollout::{RolloutState, RolloutStatus};
use super::catalog::{Catalog, Class};
use super::class::{Doubt, is_chosen};
use super::clock::{Clock, ClockTrust, millis};
use super::dates::Dates;
use super::files::Files;
use super::library::Library;
use super::payloads::Payloads;
use super::plan::{Setbacks, routes};
use super::{LinkId, LinkKind, Profile};
use crate::lists::ListParts;
use crate::secret::{Cipher, GenerationId, Lack, Secrets};
use crate::statement::{Draw, GroupName, Heartbeat, OpaClass, Release};
use crate::{ClassName, Now, Timestamp, Uptime, Version};

/// One reading of a node's state.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The fleet's id, in hexadecimal.
    pub fleet: String,
    /// The newest root's epoch.
    pub epoch: u32,
    /// False if the time is unknown, and ages with it.
    pub clock_ok: bool,
    /// How far the wall clock is trusted.
    pub clock: ClockTrust,
    /// False if the floor was lost, so that each class needs a fresh statement before its first activation.
    pub has_floor: bool,
    /// Since the newest heartbeat was signed.
    pub heartbeat_age_s: Option<f64>,
    /// The groups that the device belongs to.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub groups: BTreeSet<GroupName>,
    /// The smallest stage that includes the device by its draw. It is unset if only a stage of 100% does, as before the
    /// device has drawn.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_stage: Option<String>,
    /// Each class that the node takes or relays.
    pub classes: BTreeMap<ClassName, ClassStatus>,
    /// Each link that is open.
    pub links: Vec<LinkStatus>,
    /// The most that the store may hold.
    pub storage_cap_bytes: u64,
    /// The most that the work in hand can put on disk.
    pub storage_planned_bytes: u64,
    /// Why the store is refusing changes, if it is.
    pub storage_trouble: Option<String>,
    /// Why a statement that the fleet's keys signed was refused, if a newer program would read it.
    pub needs_upgrade: Option<String>,
}

/// How a class stands on a device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ClassState {
    /// The active version is the newest that the device has heard of.
    Current,
    /// A newer version exists, and the device is getting it or waiting for a holder.
    Fetching,
    /// The bundle that was active is damaged or older than the floor, and nothing is shown until it is back.
    Recovering,
    /// The floor was lost, and no fresh statement has vouched for a version yet.
    Waiting,
    /// The newest version does not fit under the storage cap, or in memory.
    NoRoom,
    /// The newest version failed the operator's check.
    Rejected,
    /// The newest version is secret, and the device has no key for it, or has been evicted.
    NoKey,
    /// The device does not take the class, and holds it for others.
    Relaying,
    /// The issuer calls another bundle the newest, but taking it would undo a later decision or reuse a version. Or a
    /// root has replaced the key that signed the active bundle, which may be a thief's. Or the active bundle has replaced a
    /// revocation of which its signer did not know.
    Disputed,
    /// The issuer has ended the class.
    Retired,
    /// Nothing of the class has been heard of.
    Empty,
}

/// What a device has of one class, and what it knows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClassStatus {
    /// How the class stands.
    pub state: ClassState,
    /// The active version.
    pub version: Option<Version>,
    /// Set if the bundle has been removed for good: the version of the retirement, or the last that was active before the
    /// device ceased to take the class.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub removed_version: Option<Version>,
    /// The active bundle's hash, in hexadecimal. That of a secret bundle is keyed.
    pub sha256: Option<String>,
    /// Set if the active bundle is secret: the id of the generation of keys that it is in, in hexadecimal.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub secret: Option<String>,
    /// The active bundle's length.
    pub bytes: Option<u64>,
    /// The active version's signed issue time.
    pub issued_unix_s: Option<f64>,
    /// When its bytes became active here. Only the driver can tell, from their file.
    #[serde(default)]
    pub active_since_unix_s: Option<f64>,
    /// Since the active version was issued. It is unknown if the time is, or if the version was misdated.
    pub age_s: Option<f64>,
    /// Since the issuer last said that the active version was the newest.
    pub confirmed_age_s: Option<f64>,
    /// The newest version that a release or a heartbeat has named.
    pub newest_version: Option<Version>,
    /// The newest urgent version that a release or a heartbeat has named, if the active version does not include it.
    #[serde(default)]
    pub missing_urgent_version: Option<Version>,
    /// What the release of [`Self::version`] or [`Self::removed_version`] says for Open Policy Agent.
    #[serde(skip)]
    pub opa: Option<OpaClass>,
    /// From this version on, only steps of rollouts have come, and the bundle was the same. Each repair raises it, to
    /// above the repaired version. A restart forgets it.
    #[serde(skip)]
    pub unchanged_since: Option<Version>,
    /// How far fetching a newer version has got.
    pub progress: Option<Progress>,
    /// What is wrong with the class, where the state does not say it all.
    pub note: Option<String>,
    /// The newest release's staged release, if it has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rollout: Option<RolloutStatus>,
    /// Whether the active release is one of a list's, or the newest if none is active.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_list: bool,
    /// The two classes of a list, after [`Status::merge_lists`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub parts: Option<Box<ListParts>>,
}

impl ClassStatus {
    /// What makes [`Self::sha256`] of the active bundle's own hash, unless that needs a secret which is not in `secrets`.
    pub fn cipher(&self, class: &ClassName, secrets: &Secrets) -> Option<Cipher> {
        secrets.cipher(class, self.generation())
    }

    /// [`Self::secret`], as an id.
    pub fn generation(&self) -> Option<GenerationId> {
        self.secret.as_ref().map(|id| hex::FromHex::from_hex(id).unwrap_or_default())
    }
}

/// How much has come of the payloads that lead to the newest version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// What is here and verified.
    pub have_bytes: u64,
    /// What is needed in all.
    pub total_bytes: u64,
}

impl Progress {
    /// Whether nothing is left to fetch.
    pub fn is_complete(self) -> bool {
        self.have_bytes >= self.total_bytes
    }
}

/// What one link has carried since it was added.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkStatus {
    /// As [`super::Node::add_link`] gave it.
    pub id: LinkId,
    /// Who can send and who can hear on it.
    pub kind: LinkKind,
    /// An estimate, from the adverts heard lately.
    pub neighbours: u32,
    /// Since the last frame came in.
    pub last_heard_s: Option<f64>,
    /// Frames handed to the driver.
    pub sent_frames: u64,
    /// Their bytes.
    pub sent_bytes: u64,
    /// Frames taken in, junk included.
    pub received_frames: u64,
    /// Their bytes.
    pub received_bytes: u64,
    /// What its daily budget still allows, if it has one.
    pub budget_left_bytes: Option<u64>,
}

struct Ages {
    clock: Clock,
    time_ms: Option<i64>,
}

impl Ages {
    fn since(&self, date: Timestamp, dates: &Dates) -> Option<f64> {
        let then_ms = dates.issued_ms(date, &self.clock)?;
        self.time_ms.filter(|time_ms| *time_ms >= then_ms).map(|time_ms| (time_ms - then_ms) as f64 / 1000.0)
    }

    fn of(&self, class: &Class, release: &Release) -> Option<f64> {
        self.since(release.issued, &class.dates)
    }
}

fn suspicion(release: &Release) -> String {
    format!(
        "version {} was signed under keys that a later root has replaced, and may be a thief's; publish the class again",
        release.version
    )
}

fn shortage(class: &Class) -> Option<String> {
    match (class.work.short_memory_bytes, class.work.short_bytes) {
        (0, 0) => None,
        (0, bytes) => Some(format!("the newest version needs {bytes} bytes more than the storage cap leaves")),
        (bytes, _) => Some(format!("the newest version needs {bytes} bytes more memory than the limit leaves")),
    }
}

/// What a status is read from.
pub struct Sources<'a> {
    pub config: &'a Profile,
    pub clock: Clock,
    pub catalog: &'a Catalog,
    pub payloads: &'a Payloads,
    pub files: &'a Files,
    pub setbacks: &'a Setbacks,
    pub planned_bytes: u64,
}

impl Sources<'_> {
    pub fn status(&self, now: Now, links: Vec<LinkStatus>) -> Status {
        let mut clock = self.clock;
        clock.observe(now);
        let ages = Ages { clock, time_ms: clock.time_ms(millis(now.uptime)) };
        let is_shown =
            |class: &&Class| self.is_expected(class) || class.floor.is_some() || class.releases().next().is_some();
        let classes = self.catalog.classes.values().filter(is_shown);
        let heartbeat = self.catalog.heartbeat.as_ref();
        Status {
            fleet: self.catalog.trust.fleet().to_string(),
            epoch: self.catalog.trust.epoch(),
            clock_ok: ages.time_ms.is_some(),
            clock: clock.trust(),
            has_floor: self.catalog.enrolled,
            heartbeat_age_s: heartbeat.and_then(|heartbeat| ages.since(heartbeat.time, &self.catalog.heartbeat_dates)),
            groups: self.config.groups.clone(),
            first_stage: (self.config.draw != Draw::LAST).then(|| self.config.draw.first_share().to_string()),
            classes: classes.map(|class| (class.name.clone(), self.class_status(class, &ages, now.uptime))).collect(),
            links,
            storage_cap_bytes: self.config.storage_cap_bytes,
            storage_planned_bytes: self.planned_bytes,
            storage_trouble: self.files.trouble.clone(),
            needs_upgrade: self.catalog.unreadable.as_ref().map(ToString::to_string),
        }
    }

    /// Whether a bundle of the class should come. On a device that takes every class, the name alone may be a thief's.
    fn is_expected(&self, class: &Class) -> bool {
        let is_listed = self.catalog.heartbeat.iter().all(|heartbeat| heartbeat.listing(class.name.id()).is_some());
        class.takes && (self.config.classes.is_some() || is_listed || !class.bounds.is_empty())
    }

    /// Why the device keeps its bundle, although the issuer has signed another as the newest.
    fn dispute(&self, class: &Class) -> Option<String> {
        // A shortcut may come before the release that was signed with it, which has the same urgent version.
        let is_awaited =
            |bound: &Release| class.newest.iter().any(|it| it.lineage.is_superseded && it.urgent >= bound.urgent);
        let is_refused = class.bounds.iter().any(|bound| class.is_newest_refused_by(bound) && !is_awaited(bound));
        if let Some(newest) = class.newest.as_ref().filter(|_| is_refused) {
            let (version, decision) = (newest.version, newest.decision());
            if let Some(urgent) = class.bounds.iter().map(|bound| bound.urgent).find(|urgent| *urgent > newest.urgent) {
                return Some(format!(
                    "version {version} only repeats or follows versions before the urgent version {urgent}, which this \
                     device keeps; publish the class again, urgently"
                ));
            }
            return Some(format!(
                "version {version} only repeats version {decision}, and this device has had a later decision, which it \
                 keeps; publish the class again"
            ));
        }
        if let Some(active) = class.active.as_ref().filter(|active| self.is_abandoned(active)) {
            return Some(suspicion(active));
        }
        let active = class.active.as_ref()?;
        if let Some(urgent) = class.given_up_urgent() {
            if active.is_list {
                return Some(format!(
                    "version {} may lack ids of version {urgent}, which another machine signed; that ends once both \
                     machines have the bucket, or with `driftcast list resume`",
                    active.version
                ));
            }
            return Some(format!(
                "version {} may undo the urgent version {urgent}, of which its signer did not know; publish the class again, \
                 urgently, with both changes",
                active.version
            ));
        }
        Some(match class.doubt()? {
            Doubt::LeftOut => suspicion(active),
            Doubt::Twin => {
                format!("the issuer gives version {} to another bundle; publish the class again", active.version)
            }
        })
    }

    /// Whether a release no longer counts, and no rotation will sign it again since its class was delegated. No heartbeat
    /// gives such a class's version, so nothing else would show that. A retirement is doubted only if the issuer knows of
    /// another release.
    fn is_abandoned(&self, release: &Release) -> bool {
        let Catalog { trust, heartbeat, .. } = self.catalog;
        let roots = (release.version.epoch()..trust.epoch()).filter_map(|epoch| trust.root_at(epoch).ok());
        let is_other = |it: &Heartbeat| ![Version::NONE, release.version].contains(&it.least_of(&release.class));
        !trust.upholds(release)
            && roots.flat_map(|root| &root.release_keys).any(|key| key.delegates(&release.class))
            && (!release.retires || heartbeat.iter().any(is_other))
    }

    /// Why the device cannot read the newest version of a class that it should take.
    fn lack_of_key(&self, class: &Class) -> Option<String> {
        let newest = class.newest.as_ref().filter(|it| !class.can_read(it) && it.version > class.active_version())?;
        let advice = match class.secrets.lack().filter(|_| is_chosen(&class.name, self.config))? {
            lack @ Lack::NoKey => {
                format!("{lack}; give it one with `driftcast device init --key`, or leave the class out of --class")
            }
            lack => format!("{lack}; give it a new key with `driftcast device init --key`"),
        };
        Some(format!("version {} is secret, and {advice}", newest.version))
    }

    fn class_status(&self, class: &Class, ages: &Ages, now: Uptime) -> ClassStatus {
        let (active, target) = (class.active.as_ref().filter(|active| !active.retires), class.targets().next());
        // A release that is on its way ends a dispute, but not the doubt about a bundle that may be a thief's.
        let is_open = target.is_none()
            || class.doubt() == Some(Doubt::LeftOut)
            || active.is_some_and(|active| self.is_abandoned(active));
        let dispute = self.dispute(class).filter(|_| class.takes && is_open);
        let due = class.due().or(class.overdue(&ages.clock, now));
        let lapsed = self.lapsed_and_due(class, ages, now);
        let newest = class.announced().max(due.map(|due| due.version).or(lapsed).unwrap_or_default());
        let is_unvouched = target.is_some_and(|target| !self.catalog.vouches_for(class, target));
        let rejection = target.and_then(|target| self.setbacks.rejection(target));
        // A release that is not due yet leaves the class current, even if it does not fit.
        let shortage = shortage(class).filter(|_| target.or(due).is_some() || class.scheduled().is_none());
        // The issuer has named no other bundle, so the note alone gives the doubt.
        let is_only_doubted = class.doubt() == Some(Doubt::LeftOut)
            && newest == class.active_version()
            && !active.is_some_and(|active| self.is_abandoned(active));
        let lack_of_key = self.lack_of_key(class);
        let state = match active {
            _ if lack_of_key.is_some() => ClassState::NoKey,
            _ if !class.takes => ClassState::Relaying,
            None if class.floor.is_some() && class.active.is_none() => ClassState::Recovering,
            _ if rejection.is_some() => ClassState::Rejected,
            _ if dispute.is_some() && !is_only_doubted => ClassState::Disputed,
            _ if shortage.is_some() => ClassState::NoRoom,
            _ if is_unvouched => ClassState::Waiting,
            _ if newest > class.active_version() => ClassState::Fetching,
            Some(_) => ClassState::Current,
            None if class.active.is_some() => ClassState::Retired,
            None => ClassState::Empty,
        };
        let note = if lack_of_key.is_some() {
            lack_of_key
        } else if let Some(rejection) = rejection {
            Some(rejection.reason.clone())
        } else if shortage.is_some() {
            shortage
        } else if dispute.is_some() {
            dispute
        } else if lapsed.is_some() {
            Some("it is due, but its keys have been replaced, and the release of the new keys has not come".into())
        } else if is_unvouched && target.is_some_and(|target| ages.of(class, target).is_none()) {
            Some(
                "the floor was lost or copied, and the clock is unknown or behind the issuer's dates; set the clock"
                    .into(),
            )
        } else if is_unvouched {
            Some("the floor was lost or copied; waiting for a heartbeat or release signed after this start".into())
        } else if target.is_some_and(|target| class.work.broken.contains(&target.version)) {
            Some("the newest release's payloads do not give the bundle that was signed".into())
        } else {
            self.files.trouble.clone().filter(|_| target.is_some() || state == ClassState::Fetching)
        };
        let age_s = active.and_then(|active| ages.of(class, active));
        let confirmed = class.confirmed.filter(|(version, _)| active.is_some_and(|active| active.version == *version));
        let confirmed_s = confirmed.and_then(|(_, time)| ages.since(time, &self.catalog.heartbeat_dates));
        ClassStatus {
            state,
            version: active.map(|active| active.version),
            removed_version: class
                .floor
                .filter(|_| !class.takes || class.active.as_ref().is_some_and(|active| active.retires)),
            sha256: active.map(|active| hex::encode(active.sha256)),
            secret: active.and_then(|active| active.generation()).map(hex::encode),
            bytes: active.map(|active| active.len),
            issued_unix_s: active.map(|active| active.issued.unix_ms() as f64 / 1000.0),
            active_since_unix_s: None,
            age_s,
            confirmed_age_s: confirmed_s.into_iter().chain(age_s).reduce(f64::min),
            newest_version: (newest != Version::NONE).then_some(newest),
            missing_urgent_version: class.missing_urgent(),
            opa: class.active.iter().chain(&class.bounds).find_map(|release| release.opa.clone()),
            unchanged_since: class.active.as_ref().and(class.work.unchanged_since),
            progress: target.map(|target| self.progress(class, target)),
            note,
            rollout: self.rollout_status(class, ages, now),
            is_list: active.or(class.newest.as_ref()).is_some_and(|release| release.is_list),
            parts: None,
        }
    }

    fn progress(&self, class: &Class, target: &Release) -> Progress {
        let library = Library::of(class, &self.payloads.holdings);
        let routes = routes::routes(&library, class, target).into_iter();
        let usable = routes.min_by_key(|route| self.setbacks.over_memory(&library, route, self.config.memory_bytes));
        let payloads = usable.map(|route| route.payloads).unwrap_or_default();
        Progress {
            have_bytes: payloads.iter().map(|spec| self.payloads.have_bytes(spec)).sum(),
            total_bytes: payloads.iter().map(|spec| spec.len).sum(),
        }
    }
}
