//! What a receiver believes: the fleet's roots, the last heartbeat and its classes. A record saves all but the heartbeat.

use alloc::vec::Vec;

use driftcast_base::{ClassName, Uptime, Version};
use driftcast_format::statement::{
    Checked, FleetId, Head, Heartbeat, Kind, RecentTrust, Release, ReleaseLead, Statement, StatementError,
};
use embedded_storage::nor_flash::NorFlash;
use serde::{Deserialize, Serialize};

use crate::age::Dated;
use crate::class::{Class, SavedClass};
use crate::record::Ring;
use crate::store::Store;
use crate::{Error, MAX_CLASSES, Result};

/// A class that a receiver takes.
#[derive(Clone, Copy, Debug)]
pub enum Taken<'a> {
    /// One that is published as a file.
    File(&'a str),
    /// A list, which travels as two classes.
    List(&'a str),
}

/// What a statement is about.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Topic {
    Root,
    Heartbeat,
    /// The class at this place.
    Class(usize),
}

impl Topic {
    /// The longest statement that is taken. Together these bound the memory, and keep a record within three blocks.
    pub fn max_bytes(self) -> usize {
        match self {
            Self::Root => RecentTrust::KEPT_BYTES,
            // One of 64 classes has about 1,700.
            Self::Heartbeat => 2048,
            Self::Class(_) => 768,
        }
    }
}

pub struct State {
    pub trust: RecentTrust,
    pub classes: Vec<Class>,
    /// The issuer's newest of this epoch and since the start.
    pub heartbeat: Option<(Heartbeat, Dated)>,
    ring: Ring,
    /// Whether the roots have changed since the last record, or that lacks its copy.
    is_unsaved: bool,
}

#[derive(Serialize, Deserialize)]
struct Saved {
    fleet: FleetId,
    roots: Vec<Statement>,
    classes: Vec<SavedClass>,
    next_block: u16,
}

/// Writes the first record of a blank flash.
pub fn enrol(store: &mut Store<impl NorFlash>, trust_json: &str, taken: &[Taken<'_>]) -> Result<()> {
    let names = class_names(taken)?;
    let (json, _) =
        serde_json_core::from_str(trust_json.trim_start_matches('\u{feff}')).map_err(|_| Error::NotTrustFile)?;
    let (trust, newest) = RecentTrust::from_file(&json, |class| names.iter().any(|name| name.as_str() == class))?;
    if trust.roots().iter().any(|root| root.len_bytes() > Topic::Root.max_bytes())
        || newest.iter().any(|release| release.statement().len_bytes() > Topic::Class(0).max_bytes())
    {
        return Err(Error::LongStatement);
    }
    let least = |name: &ClassName| newest.iter().filter(|it| it.class == *name).max_by_key(|it| it.version).cloned();
    let classes = names.iter().map(|name| Class::new(name.clone(), least(name))).collect();
    State { trust, classes, heartbeat: None, ring: Ring::default(), is_unsaved: true }.save(store)
}

fn class_names(taken: &[Taken<'_>]) -> Result<Vec<ClassName>> {
    let mut names = Vec::new();
    for taken @ (Taken::File(text) | Taken::List(text)) in taken {
        let bad_name = || Error::BadName((*text).into());
        let name = text.parse::<ClassName>().ok().filter(|name| name.list_of().is_none() && !names.contains(name));
        let name = name.ok_or_else(bad_name)?;
        names.push(name.clone());
        if matches!(taken, Taken::List(_)) {
            names.push(name.urgent_part().ok_or_else(bad_name)?);
        }
    }
    if (1..=MAX_CLASSES).contains(&names.len()) { Ok(names) } else { Err(Error::ClassCount) }
}

impl State {
    pub fn open(store: &mut Store<impl NorFlash>) -> Result<Self> {
        let (ring, Saved { fleet, roots, classes, next_block }, has_copy) = Ring::open(store)?;
        let trust = RecentTrust::resume(fleet, roots).map_err(|_| Error::LostRecord)?;
        let classes = classes.into_iter().map(|class| Class::open(store, class, &trust)).collect::<Result<Vec<_>>>()?;
        store.next_block = next_block;
        store.keep_only(classes.iter().flat_map(Class::files));
        let mut state = Self { trust, classes, heartbeat: None, ring, is_unsaved: !has_copy };
        // A record that a power cut has left half programmed may read well now and badly later, so it needs its copy first.
        state.save(store).map(|()| state)
    }

    /// Writes a record if anything has changed, and then frees the files that only earlier records had.
    pub fn save(&mut self, store: &mut Store<impl NorFlash>) -> Result<()> {
        if self.is_unsaved || self.classes.iter().any(|class| class.is_unsaved) {
            let (roots, classes) = (self.trust.roots().to_vec(), self.classes.iter().map(Class::to_saved).collect());
            self.ring
                .write(store, &Saved { fleet: self.trust.fleet(), roots, classes, next_block: store.next_block })?;
            store.keep_only(self.classes.iter().flat_map(Class::files));
            self.classes.iter_mut().for_each(|class| class.is_unsaved = false);
            self.is_unsaved = false;
        }
        Ok(())
    }

    /// The topic of a head that is news. This is step 1, and takes no hash.
    pub fn news_in(&self, head: &Head<'_>) -> Option<Topic> {
        let epoch = head.version.epoch();
        match head.kind {
            Kind::Root => (epoch == self.trust.epoch() + 1).then_some(Topic::Root),
            Kind::Heartbeat => {
                // One of format 1 names no bundle, and a delegate's alone confirms nothing.
                let is_issuers = epoch == self.trust.epoch() && head.signer == 0 && head.format > 1;
                let is_later = self.heartbeat.iter().all(|(last, _)| last.counter < head.version);
                (is_issuers && is_later).then_some(Topic::Heartbeat)
            }
            Kind::Release => {
                let lead = ReleaseLead::peek(head)?;
                let place = self.classes.iter().position(|class| class.name.as_str() == lead.class)?;
                let is_news = self.classes[place].is_news(head.version, lead.urgent, &self.trust);
                (is_news && self.trust.upholds_signer(epoch, head.signer, lead.class)).then_some(Topic::Class(place))
            }
            Kind::Description | Kind::Unknown => None,
        }
    }

    /// Steps 6 and 7, for a statement that is news.
    pub fn accept(
        &mut self,
        topic: Topic,
        statement: &Checked,
        now: Uptime,
    ) -> core::result::Result<(), StatementError> {
        match topic {
            Topic::Root => {
                self.trust.extend(Statement::clone(statement))?;
                (self.heartbeat, self.is_unsaved) = (None, true);
                self.classes.iter_mut().for_each(Class::rotated);
            }
            Topic::Heartbeat => {
                let heartbeat = Heartbeat::open(statement)?;
                let dated = Dated { date: heartbeat.time, heard: now };
                self.heartbeat = Some((heartbeat, dated));
                self.apply_heartbeat();
            }
            Topic::Class(place) => {
                let release = Release::open(&self.trust, statement)?;
                let listing = self.heartbeat.as_ref().and_then(|(heartbeat, _)| heartbeat.listing(release.class.id()));
                if listing.is_some_and(|listing| listing.disputes(&release)) {
                    return Err(StatementError::Invalid("the issuer's heartbeat gives this version to another bundle"));
                }
                self.classes[place].hear_release(release, &self.trust, now);
            }
        }
        Ok(())
    }

    /// Notes a statement that is rightly signed, and is too long or needs a newer program.
    pub fn note_unreadable(&mut self, topic: Topic, version: Version) {
        match topic {
            Topic::Root => self.classes.iter_mut().for_each(|class| class.note_unreadable(version)),
            Topic::Class(place) => self.classes[place].note_unreadable(version),
            // The age then grows, which says enough.
            Topic::Heartbeat => {}
        }
    }

    /// Works out what the heartbeat says of each class. Call it after an activation too.
    pub fn apply_heartbeat(&mut self) {
        if let Some((heartbeat, dated)) = &self.heartbeat {
            self.classes.iter_mut().for_each(|class| class.hear_heartbeat(heartbeat, *dated, &self.trust));
        }
    }
}
