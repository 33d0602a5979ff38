//! The retired classes whose last bundle an OPA still has, as one that verifies signatures does: it refuses the empty
//! bundle, which a device has no key to sign. Its `If-None-Match` shows that. One that was restarted sends none, whether
//! or not it has loaded the old bundle from its disk, so it is in doubt too once it has refused.
//!
//! Each is noted in an empty file, `DATA/opa/CLASS@loaded`, for the next start and for `device status`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use driftcast_core::ClassName;
use driftcast_store::disk::if_present;
use driftcast_store::locked;
use tokio::time::{Instant, sleep};

use super::retirement::{Step, folder};
use super::workers::Workers;
use crate::services::Device;

const ENDING: &str = "@loaded";
/// An OPA that has not asked for this long has stopped, or no longer names the class. By default it asks every two
/// minutes at the least.
const SILENCE: Duration = Duration::from_secs(900);
/// After a refusal it takes this many other requests in a row to end the doubt, since they may be another OPA's.
const MAX_DOUBT: u8 = 2;

pub struct Holdouts {
    device: Device,
    workers: Workers,
    doubts: Mutex<BTreeMap<ClassName, Doubt>>,
    saving: Mutex<()>,
}

#[derive(Clone, Copy)]
struct Doubt {
    /// How many other requests end it.
    weight: u8,
    /// It is not, after one request that showed nothing.
    is_reported: bool,
    raised: Instant,
}

impl Doubt {
    fn of(weight: u8) -> Self {
        Self { weight, is_reported: weight > 0, raised: Instant::now() }
    }
}

impl Holdouts {
    pub(super) fn start(device: Device, workers: Workers) -> Arc<Self> {
        let doubts = saved(&device.data).into_iter().map(|class| (class, Doubt::of(MAX_DOUBT))).collect();
        let holdouts = Arc::new(Self { device, workers, doubts: Mutex::new(doubts), saving: Mutex::default() });
        let watched = holdouts.clone();
        tokio::spawn(async move {
            loop {
                sleep(SILENCE / 10).await;
                watched.change(|doubts| doubts.retain(|_, doubt| doubt.raised.elapsed() < SILENCE));
            }
        });
        holdouts
    }

    /// Takes in a request of OPA's, by how far that shows it to have come with a retirement.
    pub(super) fn hear(self: &Arc<Self>, class: &ClassName, at: Step) {
        self.change(|doubts| {
            let before = doubts.remove(class);
            let after = match (at, before) {
                (Step::Unknown, None) => Some(Doubt::of(0)),
                (Step::Loaded, None) => Some(Doubt::of(1)),
                (Step::Unknown | Step::Loaded, Some(doubt)) => Some(Doubt::of(MAX_DOUBT.min(doubt.weight + 1))),
                _ => before.filter(|doubt| doubt.weight > 1).map(|doubt| Doubt { weight: doubt.weight - 1, ..doubt }),
            };
            doubts.extend(after.map(|after| (class.clone(), after)));
        });
    }

    /// Takes in a long poll that the retirement ended. It shows no refusal, and its OPA may have stopped since.
    pub(super) fn hear_earlier(self: &Arc<Self>, class: &ClassName) {
        self.change(|doubts| doubts.entry(class.clone()).or_insert(Doubt::of(0)).is_reported = true);
    }

    fn change(self: &Arc<Self>, change: impl FnOnce(&mut BTreeMap<ClassName, Doubt>)) {
        let before = self.classes();
        change(&mut locked(&self.doubts));
        if self.classes() != before {
            self.device.handle.tell_of_opa(self.classes());
            let (holdouts, workers) = (self.clone(), self.workers.clone());
            tokio::spawn(async move {
                if let Err(error) = workers.run(move || Ok(holdouts.save()?)).await {
                    tracing::warn!("cannot note which retired classes OPA still has: {error:#}");
                }
            });
        }
    }

    fn classes(&self) -> BTreeSet<ClassName> {
        locked(&self.doubts).iter().filter(|(_, doubt)| doubt.is_reported).map(|(class, _)| class.clone()).collect()
    }

    fn save(&self) -> io::Result<()> {
        let _saving = locked(&self.saving);
        let (folder, classes, saved) = (folder(&self.device.data), self.classes(), saved(&self.device.data));
        let path = |class| folder.join(format!("{class}{ENDING}"));
        fs::create_dir_all(&folder)?;
        saved.difference(&classes).try_for_each(|class| if_present(fs::remove_file(path(class))).map(drop))?;
        classes.difference(&saved).try_for_each(|class| File::create_new(path(class)).map(drop))
    }
}

/// What the disk says.
pub fn saved(data: &Path) -> BTreeSet<ClassName> {
    let entries = fs::read_dir(folder(data)).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.strip_suffix(ENDING)?.parse().ok()).collect()
}
