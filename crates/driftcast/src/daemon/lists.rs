//! Lookups in a device's lists, which take microseconds and seldom disturb the node's thread.
//!
//! A lookup uses the status that an earlier one read, until the node has had news or that status is stale.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, PoisonError, RwLock};
use std::time::Duration;

use anyhow::Result;
use driftcast_core::lists::{Answer, Doubt, ListReader, Verdict};
use driftcast_core::node::Status;
use driftcast_core::patch::list::Id;
use driftcast_core::secret::Secrets;
use driftcast_core::{ClassName, MAX_CLASSES, Uptime, Version};
use driftcast_store::{Disk, Paths, RealDisk, locked};

use crate::host::uptime;

/// Only the clock changes a status without news, so a status is used for this long.
const FRESH_US: u64 = 250_000;
/// A connected device activates an urgent change within milliseconds of hearing of it. Lookups wait this long for that,
/// since "cannot tell" would turn a good card away.
const URGENT_WAIT_US: u64 = 250_000;
/// A new file is in place one sync before the node reports it, and a slow disk takes this long for that.
const REPORT_WAIT_US: u64 = 2_000_000;
const PAUSE: Duration = Duration::from_millis(2);

/// Where lookups learn which versions are active.
pub(crate) trait Source {
    fn status(&self) -> Result<Status>;

    /// What the files of secret lists are checked with.
    fn secrets(&self) -> Secrets;

    /// Tells the daemon that a file is not what it should be.
    fn report_damage(&self);
}

/// The lists that have been asked about.
pub(crate) struct Lists {
    paths: Paths,
    /// It changes whenever the node has accepted a statement or had an event.
    news: Arc<AtomicU64>,
    open: Mutex<BTreeMap<ClassName, Arc<RwLock<View>>>>,
}

struct View {
    reader: ListReader,
    /// The news and the time just before the status was read. It is unset if that must be read again.
    read: Option<(u64, Uptime)>,
    /// Why the status could not be read the last time. The files from before are still good for finding an id.
    failure: Option<String>,
    /// Since when the urgent file of this version has been known to lack a change.
    awaited: Option<(Version, Uptime)>,
}

impl Lists {
    pub fn new(paths: Paths, news: Arc<AtomicU64>) -> Self {
        Self { paths, news, open: Mutex::default() }
    }

    pub fn look_up(&self, source: &dyn Source, list: &ClassName, id: &Id, max_age: Option<Duration>) -> Answer {
        let (view, mut has_met_damage) = (self.view(list), false);
        loop {
            let (answer, may_wait) = self.with_current(&view, source, |view, now| {
                let elapsed_s = view.read.map_or(0.0, |(_, at)| now.since(at) as f64 / 1e6);
                let mut answer = view.reader.answer(id, elapsed_s, max_age.map(|age| age.as_secs_f64()));
                if let Some(failure) = view.failure.as_ref().filter(|_| answer.verdict != Verdict::Listed) {
                    answer.verdict = Verdict::CannotTell(Doubt::Unknown(failure.clone()));
                }
                let is_new_damage = matches!(answer.verdict, Verdict::CannotTell(Doubt::Damaged(_)))
                    && !matches!(view.reader.doubt(), Some(Doubt::Damaged(_)));
                let is_awaited = view.awaited.is_some_and(|(_, since)| now.since(since) < URGENT_WAIT_US);
                let lacks_urgent = answer.verdict == Verdict::CannotTell(Doubt::LacksUrgent);
                (answer, (is_new_damage, is_awaited && lacks_urgent))
            });
            match may_wait {
                // The daemon may have mended the list already, in a new file.
                (true, _) if !std::mem::replace(&mut has_met_damage, true) => {
                    let mut view = view.write().unwrap_or_else(PoisonError::into_inner);
                    view.reader.distrust_files();
                    view.read = None;
                }
                (_, true) => std::thread::sleep(PAUSE),
                _ => return answer,
            }
        }
    }

    /// The list's files as they are now.
    pub fn reader(&self, source: &dyn Source, list: &ClassName) -> Result<ListReader> {
        self.with_current(&self.view(list), source, |view, _| match &view.failure {
            Some(failure) => Err(anyhow::Error::msg(failure.clone())),
            None => Ok(view.reader.clone()),
        })
    }

    fn view(&self, list: &ClassName) -> Arc<RwLock<View>> {
        let mut open = locked(&self.open);
        if let Some(view) = open.get(list) {
            return view.clone();
        }
        // Callers may name any number of lists that do not exist.
        if open.len() >= 2 * MAX_CLASSES {
            open.retain(|_, view| view.try_read().map_or(true, |view| view.reader.ids().is_some()));
        }
        let view = View { reader: ListReader::new(list), read: None, failure: None, awaited: None };
        open.entry(list.clone()).or_insert(Arc::new(view.into())).clone()
    }

    /// Runs `action` on a view that is no older than this call, as far as news goes.
    fn with_current<T>(&self, view: &RwLock<View>, source: &dyn Source, action: impl Fn(&View, Uptime) -> T) -> T {
        let (news, now) = (self.news.load(Ordering::Acquire), uptime());
        let is_current = |view: &View| view.read.is_some_and(|(seen, at)| seen >= news && now.since(at) < FRESH_US);
        if let Some(view) = view.read().ok().filter(|view| is_current(view)) {
            return action(&view, now);
        }
        let mut view = view.write().unwrap_or_else(PoisonError::into_inner);
        if !is_current(&view) {
            self.refresh(&mut view, source);
        }
        action(&view, uptime())
    }

    fn refresh(&self, view: &mut View, source: &dyn Source) {
        let began = uptime();
        loop {
            let read = (self.news.load(Ordering::Acquire), uptime());
            let status = source.status();
            if let Ok(status) = &status {
                let has_secrets = status.classes.values().any(|class| class.secret.is_some());
                let secrets = if has_secrets { source.secrets() } else { Default::default() };
                view.reader.follow(status, &secrets, |class| RealDisk.open(&self.paths.active(class)));
                view.read = Some(read);
            }
            view.failure = status.err().map(|error| format!("{error:#}"));
            if view.failure.is_some() || !view.reader.may_have_raced() || read.1.since(began) > REPORT_WAIT_US {
                break;
            }
            std::thread::sleep(10 * PAUSE);
        }
        if let Some(Doubt::Damaged(_)) = view.reader.doubt() {
            source.report_damage();
        }
        let since = |version| view.awaited.filter(|(awaited, _)| *awaited == version).unwrap_or((version, uptime()));
        view.awaited = view.reader.awaits_urgent_after().map(since);
    }
}
