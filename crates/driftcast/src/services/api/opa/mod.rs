//! Follows which bundles Open Policy Agent (OPA) has in force, and says where those are not the active ones.

mod dialogue;
mod record;
mod retirement;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufRead, BufReader, Seek};
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use driftcast_archive::opa::Archive;
use driftcast_core::ClassName;
use driftcast_core::node::{ClassState, Status};
use driftcast_core::statement::OpaClass;
use driftcast_store::locked;
use tokio::sync::Notify;

use self::dialogue::Dialogue;
pub(super) use self::dialogue::{Request, wanted_tag};
use self::record::Record;
use self::retirement::{Empty, RETIRED};
use super::workers::Workers;
use crate::daemon::OpaFault;
use crate::services::{Active, Device};

/// How often time limits are looked at, and a record that could not be saved is tried again.
const REVIEW_PERIOD: Duration = Duration::from_secs(10);

/// Whether a request named an ETag.
type Holds = Box<dyn Fn(&str) -> bool + Send + Sync>;

pub(super) struct Opa {
    device: Device,
    workers: Workers,
    dialogues: Mutex<BTreeMap<ClassName, Dialogue>>,
    /// The hash of each class's bundle that was last read, and whether it names roots.
    read: Mutex<BTreeMap<ClassName, (String, bool)>>,
    /// OPA's last request for each class that has a record and no bundle yet.
    early: Mutex<BTreeMap<ClassName, Holds>>,
    has_news: Notify,
}

impl Opa {
    pub fn start(device: Device, workers: Workers) -> Arc<Self> {
        let saved = record::read_all(&device.data);
        let dialogues = saved.iter().map(|(class, it)| (class.clone(), Dialogue::new(it.clone(), Instant::now())));
        let dialogues = Mutex::new(dialogues.collect());
        let (read, early) = Default::default();
        let opa = Arc::new(Self { device, workers, dialogues, read, early, has_news: Notify::new() });
        opa.review();
        tokio::spawn(opa.clone().keep_up(saved));
        opa
    }

    pub async fn hear(&self, class: &ClassName, request: &Request<'_>, active: &Active) {
        locked(&self.early).remove(class);
        let has_roots = self.has_roots(class, active).await;
        self.with(class, active, |dialogue| dialogue.hear(request, active, has_roots, Instant::now()));
    }

    /// Keeps a request until its class has a bundle. If OPA has that very one, it may not ask again for a long time.
    pub fn hear_early(&self, class: &ClassName, holds: Holds) {
        if locked(&self.dialogues).contains_key(class) {
            locked(&self.early).insert(class.clone(), holds);
            self.has_news.notify_one();
        }
    }

    async fn catch_up(&self) {
        let all = self.device.active.borrow().clone();
        for (class, active) in all.iter() {
            let Some(holds) = locked(&self.early).remove(class) else { continue };
            let request = Request { holds: Some(&*holds) };
            if request.has(active) {
                self.hear(class, &request, active).await;
            }
        }
    }

    /// Notes that OPA is given the `active` bundle.
    pub async fn offer_bundle(&self, class: &ClassName, active: &Active) {
        let has_roots = self.has_roots(class, active).await;
        self.with(class, active, |dialogue| dialogue.offer_bundle(wanted_tag(active), has_roots));
    }

    pub fn offer_empty(&self, class: &ClassName, request: &Request<'_>, removed: &Active) -> Empty {
        self.with(class, removed, |dialogue| dialogue.offer_empty(request, removed))
    }

    pub fn end_long_poll(&self, class: &ClassName, active: &Active) {
        self.with(class, active, |dialogue| dialogue.end_long_poll(Instant::now()));
    }

    async fn has_roots(&self, class: &ClassName, active: &Active) -> Option<bool> {
        let sha256 = active.sha256.clone()?;
        if let Some((_, has_roots)) = locked(&self.read).get(class).filter(|(read, _)| *read == sha256) {
            return Some(*has_roots);
        }
        let (path, stated) = (active.path.clone(), active.opa.clone());
        let read = move || {
            let mut bundle = BufReader::new(File::open(path)?);
            let Some(kinds) = kinds_of(&mut bundle, stated) else { return Ok(None) };
            bundle.rewind()?;
            let names = if kinds.has_roots { Some(BTreeSet::new()) } else { Archive::data_names(bundle) };
            Ok(Some((kinds, names)))
        };
        let (kinds, names) = self.workers.run(read).await.ok().flatten().unzip();
        self.with(class, active, |dialogue| {
            kinds.iter().for_each(|kinds| dialogue.record.learn(kinds));
            dialogue.record.data_names.add(names.flatten());
        });
        let kinds = kinds?;
        locked(&self.read).insert(class.clone(), (sha256, kinds.has_roots));
        Some(kinds.has_roots)
    }

    fn with<T>(&self, class: &ClassName, active: &Active, change: impl FnOnce(&mut Dialogue) -> T) -> T {
        let mut dialogues = locked(&self.dialogues);
        let dialogue =
            dialogues.entry(class.clone()).or_insert_with(|| Dialogue::new(Record::default(), Instant::now()));
        active.opa.iter().for_each(|kinds| dialogue.record.learn(kinds));
        let outcome = change(dialogue);
        drop(dialogues);
        self.review();
        self.has_news.notify_one();
        outcome
    }

    fn review(&self) {
        let (active, mut dialogues) = (self.device.active.borrow(), locked(&self.dialogues));
        let fault = |(class, dialogue): (&ClassName, &mut Dialogue)| {
            Some((class.clone(), dialogue.review(active.get(class)?, Instant::now())?))
        };
        self.device.handle.tell_of_opa(dialogues.iter_mut().filter_map(fault).collect());
    }

    /// No reply waits for a record to be saved.
    async fn keep_up(self: Arc<Self>, mut saved: BTreeMap<ClassName, Record>) {
        let (mut active, mut has_failed) = (self.device.active.clone(), false);
        loop {
            let is_in_use = !locked(&self.dialogues).is_empty();
            tokio::select! {
                changed = active.changed() => if changed.is_err() { return },
                () = self.has_news.notified() => {}
                () = tokio::time::sleep(REVIEW_PERIOD), if is_in_use => {}
            }
            self.catch_up().await;
            self.review();
            let outcome = self.save(&mut saved).await;
            if let (Err(error), false) = (&outcome, has_failed) {
                tracing::warn!("cannot note which bundles OPA has: {error:#}");
            }
            has_failed = outcome.is_err();
        }
    }

    async fn save(&self, saved: &mut BTreeMap<ClassName, Record>) -> Result<()> {
        let records: Vec<_> =
            locked(&self.dialogues).iter().map(|(class, it)| (class.clone(), it.record.clone())).collect();
        for (class, record) in records {
            if saved.get(&class) != Some(&record) {
                let data = self.device.data.clone();
                saved.extend([self.workers.run(move || record.save(&data, &class).map(|()| (class, record))).await?]);
            }
        }
        Ok(())
    }
}

/// OPA goes by the bundle, so what its release has `stated` counts only if that cannot be read. An earlier issuer states
/// nothing, and a thief who stated roots for a bundle without them would leave data in OPA with no alarm.
fn kinds_of(bundle: impl BufRead, stated: Option<OpaClass>) -> Option<OpaClass> {
    Archive::read(bundle).map(|archive| archive.kind()).or(stated)
}

/// The classes that OPA has asked for.
pub fn asked_classes(data: &Path) -> impl Iterator<Item = ClassName> {
    record::read_all(data).into_keys()
}

/// The faults while no API runs, so that OPA cannot have had anything since the records were saved.
pub fn saved_faults(data: &Path, status: &Status) -> BTreeMap<ClassName, OpaFault> {
    let fault = |(name, record): (ClassName, Record)| {
        let wanted_tag = match status.classes.get(&name) {
            Some(class) if class.removed_version.is_none() && class.state != ClassState::Relaying => {
                class.sha256.as_deref()?
            }
            _ => RETIRED,
        };
        Some((name, record.fault(record.is_behind(wanted_tag))?))
    };
    record::read_all(data).into_iter().filter_map(fault).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_names_of_a_bundles_data_are_given_only_if_they_are_certain() {
        let names = |files: &[(&str, &str)]| {
            let mut bundle = tar::Builder::new(Vec::new());
            for (path, text) in files {
                let mut header = tar::Header::new_ustar();
                header.set_size(text.len() as u64);
                bundle.append_data(&mut header, path, text.as_bytes()).unwrap();
            }
            Archive::data_names(&bundle.into_inner().unwrap()[..]).map(|names| Vec::from_iter(names).join(" "))
        };
        let plain = [("data.json", r#"{"b": {"x": 1}, "a": []}"#), ("c/d/data.yaml", "x: 1"), ("e/door.rego", "")];
        assert_eq!(names(&plain).as_deref(), Some("a b c"));
        for file in [("data.yaml", "a: 1"), ("data.json", r#"{"a/b": 1}"#), ("data.json", "{"), ("patch.json", "{}")] {
            assert_eq!(names(&[plain[1], file]), None, "{file:?}");
        }
    }

    #[test]
    fn a_bundle_without_roots_is_known_for_one_whatever_its_release_states() {
        let (mut bundle, mut header) = (tar::Builder::new(Vec::new()), tar::Header::new_ustar());
        header.set_size(2);
        bundle.append_data(&mut header, "data.json", &b"{}"[..]).unwrap();
        let stated = OpaClass { has_roots: true, ..OpaClass::default() };
        assert_eq!(kinds_of(&bundle.into_inner().unwrap()[..], Some(stated)), Some(OpaClass::default()));
    }
}
