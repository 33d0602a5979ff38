//! What a node saves so that its ages are still right after a restart: its clock, and what heartbeats told it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::catalog::Catalog;
use super::clock::{Clock, LoneStep, SavedClock};
use super::witnesses::{HARDWARE_LEAD, Record};
use crate::statement::Statement;
use crate::{ClassId, Timestamp, Uptime, Version, encoding, sha256};

const FORMAT: u8 = 2;
/// Format 2 with the rumours before it. Only earlier releases write it.
const FORMAT_WITH_RUMOURS: u8 = 3;
/// The clock's proven time is saved among the heartbeats' dates, under this one. Earlier releases skip a date that they
/// do not hold, and would refuse a new field.
const PROOF: Timestamp = Timestamp(u64::MAX);
const CHECKSUM_BYTES: usize = 8;

type Confirmed = Vec<(ClassId, (Version, Timestamp))>;

#[derive(Default, Serialize, Deserialize)]
pub struct Notes {
    pub clock: Option<SavedClock>,
    heartbeat: Option<Statement>,
    confirmed: Confirmed,
    heard: Vec<(ClassId, Vec<(Timestamp, Timestamp)>)>,
    heartbeats_heard: Vec<(Timestamp, Timestamp)>,
    /// The device may restart before it is next in reach of the issuer. In the file this comes last, if there is one.
    #[serde(skip)]
    twin_root: Option<Statement>,
    /// A new root drops the statements that named these versions.
    #[serde(skip)]
    rumours: Vec<(ClassId, Version)>,
}

/// `body`, after its checksum.
pub fn summed(body: &[u8]) -> Bytes {
    [&sha256(body)[..CHECKSUM_BYTES], body].concat().into()
}

/// What was given to [`summed`], if it is intact.
pub fn checked(bytes: &[u8]) -> Option<&[u8]> {
    let (sum, body) = bytes.split_at_checked(CHECKSUM_BYTES)?;
    sha256(body).starts_with(sum).then_some(body)
}

impl Notes {
    pub fn of(catalog: &Catalog, clock: &Clock, now: Uptime) -> Self {
        let heard = catalog.classes.iter().map(|(id, class)| (*id, class.dates.saved(clock)));
        let own = Self::of_clock(clock, now);
        let earliest = Record::of(catalog, clock, now).map(Record::to_entries).unwrap_or_default();
        Self {
            clock: own.clock,
            heartbeat: catalog.heartbeat.as_ref().map(|heartbeat| heartbeat.statement().clone()),
            confirmed: catalog.classes.iter().filter_map(|(id, class)| Some((*id, class.confirmed?))).collect(),
            heard: heard.filter(|(_, dates)| !dates.is_empty()).collect(),
            heartbeats_heard: [catalog.heartbeat_dates.saved(clock), own.heartbeats_heard, earliest].concat(),
            twin_root: catalog.twin_root.clone(),
            rumours: Vec::new(),
        }
    }

    pub fn of_clock(clock: &Clock, now: Uptime) -> Self {
        let saved = clock.saved(now);
        let proof = saved.proven_ms.map(|proven_ms| (PROOF, Timestamp::from_unix_ms(proven_ms)));
        let lead = saved.hardware_lead_ms.map(|lead_ms| (HARDWARE_LEAD, Timestamp(lead_ms as u64)));
        Self { clock: Some(saved), heartbeats_heard: proof.into_iter().chain(lead).collect(), ..Self::default() }
    }

    /// What was saved of the earliest time, and the clock at that moment.
    pub fn earliest(&self) -> Option<(Record, SavedClock)> {
        Record::from_entries(&self.heartbeats_heard).zip(self.clock)
    }

    /// Gives a catalog everything but the clock. If the notes were read late, what it has heard since stands.
    pub fn remind(self, catalog: &mut Catalog, clock: &Clock, now: Uptime) {
        let epoch = catalog.trust.epoch();
        let heartbeat = self.heartbeat.and_then(|statement| catalog.trust.verify_heartbeat(&statement).ok());
        // A heartbeat's word ends with its epoch. A delegate's release outlasts that, so the saved heartbeat must show when
        // the notes were written. The date counts too, since earlier releases kept confirmations across a root.
        let is_of_epoch = heartbeat.as_ref().is_some_and(|heartbeat| heartbeat.counter.epoch() == epoch);
        let began = catalog.trust.root().issued;
        let stands = |(version, time): (Version, Timestamp)| version.epoch() == epoch || (is_of_epoch && time >= began);
        for (id, confirmed) in self.confirmed.into_iter().filter(|(_, confirmed)| stands(*confirmed)) {
            catalog.classes.entry(id).and_modify(|class| class.confirmed = class.confirmed.max(Some(confirmed)));
        }
        for (id, version) in self.rumours {
            catalog.classes.entry(id).and_modify(|class| class.hear_rumour(version, &catalog.trust));
        }
        for (id, dates) in self.heard {
            catalog.classes.entry(id).and_modify(|class| class.dates.restore(dates, clock));
        }
        // The heartbeat's word counts even if a root has ended it, since an earlier release saved no records.
        if let Some(heartbeat) = &heartbeat {
            catalog.classes.values_mut().for_each(|class| class.hear_heartbeat(heartbeat, &catalog.trust));
        }
        let saved = heartbeat.filter(|_| is_of_epoch);
        match catalog.heartbeat.take() {
            Some(heard) => _ = catalog.take_heartbeat(saved.filter(|it| it.counter > heard.counter).unwrap_or(heard)),
            None => catalog.heartbeat = saved,
        }
        let _ = self.twin_root.map(|twin| catalog.take_twin_root(&twin));
        catalog.refresh();
        catalog.date_heartbeats(now);
        catalog.heartbeat_dates.restore(self.heartbeats_heard, clock);
    }

    pub fn to_bytes(&self) -> Bytes {
        let mut body = encoding::encode(&(FORMAT, self));
        let lone_step = self.clock.map_or(LoneStep::None, |clock| clock.lone_step);
        if lone_step != LoneStep::None || self.twin_root.is_some() {
            encoding::append(&mut body, &lone_step);
        }
        self.twin_root.iter().for_each(|twin| encoding::append(&mut body, twin));
        summed(&body)
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let notes = match checked(bytes)?.split_first()? {
            (1, rest) => Self::from_format_1(rest)?,
            (&FORMAT, rest) => Self::from_format_2(rest)?,
            (&FORMAT_WITH_RUMOURS, mut rest) => {
                Self { rumours: encoding::take(&mut rest)?, ..Self::from_format_2(rest)? }
            }
            _ => return None,
        };
        notes.clock.is_none_or(|clock| clock.is_sane()).then_some(notes)
    }

    fn from_format_2(mut bytes: &[u8]) -> Option<Self> {
        let notes: Self = encoding::take(&mut bytes)?;
        let lone_step = if bytes.is_empty() { LoneStep::None } else { encoding::take(&mut bytes)? };
        let twin_root = if bytes.is_empty() { None } else { Some(encoding::decode(bytes)?) };
        let entry = |key| notes.heartbeats_heard.iter().find(|(date, _)| *date == key).map(|(_, it)| *it);
        let proven_ms = entry(PROOF).map(|it| it.unix_ms());
        let hardware_lead_ms = entry(HARDWARE_LEAD).map(|it| it.0 as i64);
        let clock = notes.clock.map(|clock| SavedClock { lone_step, proven_ms, hardware_lead_ms, ..clock });
        Some(Self { clock, twin_root, ..notes })
    }

    /// Format 1 saved how far the wall clock was behind, the time reached, and last a margin if it had one.
    fn from_format_1(mut bytes: &[u8]) -> Option<Self> {
        let (behind_ms, reached_ms, heartbeat, confirmed): (i64, i64, _, _) = encoding::take(&mut bytes)?;
        let margin_ms: u32 = encoding::take(&mut bytes).unwrap_or(0);
        let is_timed = margin_ms != u32::MAX;
        let kept_ms = reached_ms.checked_add(if is_timed { margin_ms.into() } else { 0 })?;
        let wall_ms = reached_ms.checked_sub(behind_ms)?;
        let clock = SavedClock {
            boot: None,
            uptime_ms: 0,
            wall_ms,
            kept_ms,
            is_timed,
            signed: None,
            lone_step: LoneStep::None,
            proven_ms: None,
            hardware_lead_ms: None,
        };
        Some(Self { clock: Some(clock), heartbeat, confirmed, ..Self::default() })
    }
}
