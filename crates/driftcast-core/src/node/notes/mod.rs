//! What a node saves so that its ages are still right after a restart: its clock, and what heartbeats told it.

mod old_formats;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::catalog::Catalog;
use super::clock::{Clock, SavedClock};
use super::witnesses::Record;
use crate::statement::Statement;
use crate::{ClassId, Timestamp, Uptime, Version, encoding, sha256};

const FORMAT: u8 = 4;
const CHECKSUM_BYTES: usize = 8;

type Confirmed = Vec<(ClassId, (Version, Timestamp))>;
/// The dates of statements, each with when it was first heard.
type Dates = Vec<(Timestamp, Timestamp)>;

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Notes {
    pub clock: Option<SavedClock>,
    heartbeat: Option<Statement>,
    confirmed: Confirmed,
    heard: Vec<(ClassId, Dates)>,
    heartbeats_heard: Dates,
    earliest: Option<Record>,
    /// The device may restart before it is next in reach of the issuer.
    twin_root: Option<Statement>,
    /// The versions that only replaced keys have named. Format 3 had them, and they now go to the file of what was heard.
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
        Self {
            clock: Some(clock.saved(now)),
            heartbeat: catalog.heartbeat.as_ref().map(|heartbeat| heartbeat.statement().clone()),
            confirmed: catalog.classes.iter().filter_map(|(id, class)| Some((*id, class.confirmed?))).collect(),
            heard: heard.filter(|(_, dates)| !dates.is_empty()).collect(),
            heartbeats_heard: catalog.heartbeat_dates.saved(clock),
            earliest: Record::of(catalog, clock, now),
            twin_root: catalog.twin_root.clone(),
            rumours: Vec::new(),
        }
    }

    pub fn of_clock(clock: &Clock, now: Uptime) -> Self {
        Self { clock: Some(clock.saved(now)), ..Self::default() }
    }

    /// What was saved of the earliest time, and the clock at that moment.
    pub fn earliest(&self) -> Option<(Record, SavedClock)> {
        self.earliest.zip(self.clock)
    }

    /// Gives a catalog everything but the clock. If the notes were read late, what it has heard since stands.
    pub fn remind(self, catalog: &mut Catalog, clock: &Clock, now: Uptime) {
        let epoch = catalog.trust.epoch();
        let heartbeat = self.heartbeat.and_then(|statement| catalog.trust.verify_heartbeat(&statement).ok());
        // A heartbeat's word ends with its epoch. A delegate's release outlasts that, so the saved heartbeat must show when
        // the notes were written. The date counts too, since notes of an old format may have kept confirmations across a root.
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
        // The heartbeat's word counts even if a root has ended it, since notes of an old format have no records beside them.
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
        summed(&encoding::encode(&(FORMAT, self)))
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let notes: Self = match checked(bytes)?.split_first()? {
            (&FORMAT, body) => encoding::decode(body)?,
            (&format, body) => old_formats::read(format, body)?,
        };
        notes.clock.is_none_or(|clock| clock.is_sane()).then_some(notes)
    }
}
