//! What a node says about itself.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::catalog::Class;
use super::state::State;
use super::{LinkId, LinkKind};
use crate::{ClassName, Now, Timestamp, Version};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub fleet: String,
    pub epoch: u32,
    /// False if the clock is known to be wrong. Ages are then unknown.
    pub clock_ok: bool,
    /// False if the floor was lost, so that each class needs a fresh statement before its first activation.
    pub has_floor: bool,
    pub heartbeat_age_s: Option<f64>,
    pub classes: BTreeMap<ClassName, ClassStatus>,
    pub links: Vec<LinkStatus>,
    pub storage_cap_bytes: u64,
    /// The most that the work in hand can put on disk.
    pub storage_planned_bytes: u64,
    /// Why the store is refusing changes, if it is.
    pub storage_trouble: Option<String>,
}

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
    /// The newest version does not fit under the storage cap.
    NoRoom,
    /// The device does not take the class, and holds it for others.
    Relaying,
    /// Nothing of the class has been heard of.
    Empty,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClassStatus {
    pub state: ClassState,
    /// The active version.
    pub version: Option<Version>,
    pub sha256: Option<String>,
    pub bytes: Option<u64>,
    pub issued_unix_s: Option<f64>,
    /// Since the active version was issued. It may be overstated, but never understated.
    pub age_s: Option<f64>,
    /// Since the issuer last said that the active version was the newest.
    pub confirmed_age_s: Option<f64>,
    /// The newest version that a release or a heartbeat has named.
    pub newest_version: Option<Version>,
    pub progress: Option<Progress>,
    /// Why the class is not current, where the state does not say it all.
    pub note: Option<String>,
}

/// Of the payloads that lead to the newest version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub have_bytes: u64,
    pub total_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkStatus {
    pub id: LinkId,
    pub kind: LinkKind,
    /// An estimate, from the offers heard lately.
    pub neighbours: u32,
    pub last_heard_s: Option<f64>,
    pub sent_frames: u64,
    pub sent_bytes: u64,
    pub received_frames: u64,
    pub received_bytes: u64,
    pub budget_left_bytes: Option<u64>,
}

impl State {
    pub fn status(&self, now: Now, links: Vec<LinkStatus>) -> Status {
        let (mut clock, signed) = (self.clock, self.catalog.signed_time());
        clock.observe(now);
        let time_ms = clock.latest_ms(now.uptime, signed);
        let age_s = |time: Timestamp| {
            time_ms.filter(|time_ms| *time_ms >= time.unix_ms()).map(|ms| (ms - time.unix_ms()) as f64 / 1000.0)
        };
        let started_ms = clock.started_ms(now.uptime, signed);
        let classes = self.catalog.classes.values().filter(|class| class.takes || class.releases().next().is_some());
        Status {
            fleet: self.catalog.trust.fleet().to_string(),
            epoch: self.catalog.trust.epoch(),
            clock_ok: time_ms.is_some(),
            has_floor: self.catalog.enrolled,
            heartbeat_age_s: self.catalog.heartbeat.as_ref().and_then(|heartbeat| age_s(heartbeat.time)),
            classes: classes.map(|class| (class.name.clone(), self.class_status(class, started_ms, &age_s))).collect(),
            links,
            storage_cap_bytes: self.config.storage_cap_bytes,
            storage_planned_bytes: self.files.planned_bytes,
            storage_trouble: self.files.trouble.clone(),
        }
    }

    fn class_status(
        &self,
        class: &Class,
        started_ms: Option<i64>,
        age_s: &dyn Fn(Timestamp) -> Option<f64>,
    ) -> ClassStatus {
        let (active, target) = (class.active.as_ref(), class.targets().next());
        let announced = self.catalog.heartbeat.as_ref().and_then(|heartbeat| heartbeat.version_of(class.name.id()));
        let newest = class.newest_version().max(class.active_version()).max(announced.unwrap_or_default());
        let newest = newest.max(class.floor.unwrap_or_default());
        let is_unvouched = target.is_some_and(|target| !self.catalog.vouches_for(class, target, started_ms));
        let state = match active {
            _ if !class.takes => ClassState::Relaying,
            None if class.floor.is_some() => ClassState::Recovering,
            _ if class.work.short_bytes > 0 => ClassState::NoRoom,
            _ if is_unvouched => ClassState::Waiting,
            _ if newest > class.active_version() => ClassState::Fetching,
            Some(_) => ClassState::Current,
            None => ClassState::Empty,
        };
        let note = if class.work.short_bytes > 0 {
            Some(format!("the newest version needs {} bytes more than the storage cap leaves", class.work.short_bytes))
        } else if is_unvouched && started_ms.is_none() {
            Some("the floor was lost, and the clock is behind a signed time; set the clock".into())
        } else if is_unvouched {
            Some("the floor was lost; waiting for a heartbeat or release signed after this start".into())
        } else if target.is_some_and(|target| target.version == class.work.broken) {
            Some("the newest release's payloads do not give the bundle that was signed".into())
        } else {
            target.and(self.files.trouble.clone())
        };
        let confirmed = |active: &crate::statement::Release| {
            let by_heartbeat = class.confirmed.filter(|(version, _)| *version == active.version);
            by_heartbeat.map_or(active.issued, |(_, time)| time.max(active.issued))
        };
        ClassStatus {
            state,
            version: active.map(|active| active.version),
            sha256: active.map(|active| hex::encode(active.sha256)),
            bytes: active.map(|active| active.len),
            issued_unix_s: active.map(|active| active.issued.unix_ms() as f64 / 1000.0),
            age_s: active.and_then(|active| age_s(active.issued)),
            confirmed_age_s: active.map(confirmed).and_then(age_s),
            newest_version: (newest != Version::NONE).then_some(newest),
            progress: target.map(|target| {
                let payloads = self.routes(class, target).swap_remove(0).payloads;
                Progress {
                    have_bytes: payloads.iter().map(|spec| self.have_bytes(spec)).sum(),
                    total_bytes: payloads.iter().map(|spec| spec.len).sum(),
                }
            }),
            note,
        }
    }
}
