//! The services' view of the daemon: which bundles are active.

use std::collections::BTreeMap;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::RecvTimeoutError;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use driftcast_core::node::{ClassState, Event, Status};
use driftcast_core::secret::{GenerationId, KEY_CLASS};
use driftcast_core::statement::OpaClass;
use driftcast_core::{ClassName, Version};
use driftcast_store::{Paths, locked};
use tokio::sync::watch;

use super::systemd;
use crate::daemon::Handle;

/// How often the file of a removed bundle is looked at, until it has gone.
const LINGER_LOOK: Duration = Duration::from_secs(1);

/// A bundle that the node has reported active, or the retirement that has removed it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Active {
    pub version: Version,
    /// `None` for a retirement.
    pub sha256: Option<String>,
    /// Set if it is secret.
    pub generation: Option<GenerationId>,
    pub bytes: u64,
    pub path: PathBuf,
    /// Tells a repaired or restored file from the one before, though their version is the same. It is empty if there is
    /// none. The node reports a removal before the disk has made it, so that may still have one.
    pub file: String,
    pub opa: Option<OpaClass>,
    /// A list has the version of the newer of its two files, and [`Self::file`] tells of both.
    pub is_list: bool,
    /// See [`driftcast_core::node::ClassStatus::unchanged_since`].
    pub unchanged_since: Option<Version>,
}

impl Active {
    pub(crate) fn removed(version: Version, path: PathBuf) -> Self {
        Self {
            version,
            sha256: None,
            generation: None,
            bytes: 0,
            path,
            file: String::new(),
            opa: None,
            is_list: false,
            unchanged_since: None,
        }
    }

    /// Whether it is a removal that programs cannot see yet.
    pub(super) fn lingers(&self) -> bool {
        self.sha256.is_none() && !self.file.is_empty()
    }

    /// Whether this is still the bundle of that earlier version, to which the steps of rollouts have only given a new number.
    pub(super) fn only_renumbers(&self, version: Version) -> bool {
        self.unchanged_since.is_some_and(|since| (since..self.version).contains(&version))
    }

    /// As [`Self::only_renumbers`], where the version alone does not say whether `earlier` came before a repair or after it.
    pub(super) fn only_follows(&self, earlier: &Self) -> bool {
        self.unchanged_since.is_some()
            && (self.unchanged_since, &self.sha256) == (earlier.unchanged_since, &earlier.sha256)
            && self.version > earlier.version
    }
}

#[derive(Clone)]
pub struct Device {
    /// First changes when the node first answers, and closes when the daemon begins to stop.
    pub active: watch::Receiver<BTreeMap<ClassName, Active>>,
    pub data: PathBuf,
    pub handle: Handle,
    follower: Weak<Mutex<Follower>>,
}

impl Device {
    /// Starts the thread that keeps [`Self::active`] current. It also feeds systemd's watchdog, each
    /// time that the node answers: so a stuck node is restarted, and no API client can cause that.
    ///
    /// `dropped` are classes that a hook or OPA has had, and that are no longer taken. A node that has lost its floor does not
    /// know that it had them, so they are removed with no version.
    pub fn follow(handle: Handle, paths: Paths, dropped: Vec<ClassName>) -> io::Result<Self> {
        Self::start(handle, paths, dropped, systemd::Watchdog::new())
    }

    /// As [`Self::follow`] in a program that embeds the daemon, where the watchdog is that program's to feed.
    pub fn follow_quietly(handle: Handle, paths: Paths) -> io::Result<Self> {
        Self::start(handle, paths, Vec::new(), systemd::Watchdog::NONE)
    }

    fn start(handle: Handle, paths: Paths, dropped: Vec<ClassName>, watchdog: systemd::Watchdog) -> io::Result<Self> {
        let ((publish, active), data) = (watch::channel(BTreeMap::new()), paths.data.clone());
        let events = handle.subscribe();
        let follower = Follower { handle: handle.clone(), paths, dropped, known: BTreeMap::new(), publish };
        let follower = Arc::new(Mutex::new(follower));
        let device = Self { active, data, handle, follower: Arc::downgrade(&follower) };
        let follow = move || {
            loop {
                let mut pause = Duration::ZERO;
                if locked(&follower).look().is_some() {
                    watchdog.feed();
                    let lingers = locked(&follower).known.values().any(Active::lingers);
                    pause = watchdog.interval().min(if lingers { LINGER_LOOK } else { Duration::MAX });
                }
                match events.recv_timeout(pause).as_deref() {
                    Err(RecvTimeoutError::Disconnected) => return,
                    Ok(Event::Activated { class, .. }) => {
                        drop(locked(&follower).known.remove(&class.list_of().unwrap_or(class.clone())));
                    }
                    _ => {}
                }
            }
        };
        std::thread::Builder::new().name("follower".into()).spawn(follow)?;
        Ok(device)
    }

    /// Takes the `dropped` classes anew after a reload. The node has no event for one that had no bundle at that moment.
    pub fn change_dropped(&self, dropped: Vec<ClassName>) {
        if let Some(follower) = self.follower.upgrade() {
            let mut follower = locked(&follower);
            follower.dropped = dropped;
            follower.look();
        }
    }
}

struct Follower {
    handle: Handle,
    paths: Paths,
    dropped: Vec<ClassName>,
    known: BTreeMap<ClassName, Active>,
    publish: watch::Sender<BTreeMap<ClassName, Active>>,
}

impl Follower {
    /// Publishes what is active now, unless the node does not answer.
    fn look(&mut self) -> Option<()> {
        let mut status = self.handle.with_node(|node, now| node.status(now)).ok()?;
        status.merge_lists();
        // The keys are no policy, so they set off no hook.
        status.classes.retain(|class, _| class.as_str() != KEY_CLASS);
        // During a reload, the node takes a class again before it leaves the list.
        let is_taken = |class| status.classes.get(class).is_some_and(|it| it.state != ClassState::Relaying);
        let dropped = Vec::from_iter(self.dropped.iter().filter(|class| !is_taken(*class)));
        self.known = active_bundles(status, &self.known, &self.paths);
        for class in dropped {
            let removed = || Active::removed(Version::NONE, self.paths.active(class));
            self.known.entry(class.clone()).or_insert_with(removed);
        }
        self.publish.send_replace(self.known.clone());
        Some(())
    }
}

/// Looks at a file only when it is new, so that one which is being tampered with sets off no hook.
fn active_bundles(status: Status, known: &BTreeMap<ClassName, Active>, paths: &Paths) -> BTreeMap<ClassName, Active> {
    let classes = status.classes.into_iter().filter_map(|(class, status)| {
        let (version, generation) = (status.version.or(status.removed_version)?, status.generation());
        let (sha256, bytes, path) = (status.sha256, status.bytes.unwrap_or_default(), paths.active(&class));
        let is_same = |active: &&Active| active.version == version && active.sha256 == sha256 && !active.lingers();
        let same = known.get(&class).filter(is_same).cloned();
        let (opa, unchanged_since) = (status.opa, status.unchanged_since);
        let (is_list, urgent) = (status.is_list, class.urgent_part().filter(|_| status.is_list));
        let file = |path: &Path| identity(path) + &urgent.map(|it| identity(&paths.active(&it))).unwrap_or_default();
        let new =
            || Active { version, sha256, generation, bytes, file: file(&path), path, opa, is_list, unchanged_since };
        Some((class, same.unwrap_or_else(new)))
    });
    classes.collect()
}

fn identity(path: &Path) -> String {
    let file = path.metadata().ok().filter(|found| found.is_file());
    file.map(|file| format!("{}:{}.{}", file.ino(), file.mtime(), file.mtime_nsec())).unwrap_or_default()
}
