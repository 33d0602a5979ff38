//! The services' view of the daemon: which bundles are active.

use std::collections::BTreeMap;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::RecvTimeoutError;
use std::time::Duration;

use driftcast_core::node::{ClassState, Event, Status};
use driftcast_core::statement::OpaClass;
use driftcast_core::{ClassName, Version};
use driftcast_store::Paths;
use tokio::sync::watch;

use super::systemd;
use crate::daemon::Handle;

/// A bundle that the node has reported active, or the retirement that has removed it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Active {
    pub version: Version,
    /// `None` for a retirement.
    pub sha256: Option<String>,
    pub bytes: u64,
    pub path: PathBuf,
    /// Tells a repaired or restored file from the one before, though their version is the same.
    pub file: String,
    pub opa: Option<OpaClass>,
    /// See [`driftcast_core::node::ClassStatus::unchanged_since`].
    pub unchanged_since: Option<Version>,
}

impl Active {
    pub(super) fn removed(version: Version, path: PathBuf) -> Self {
        Self { version, sha256: None, bytes: 0, path, file: String::new(), opa: None, unchanged_since: None }
    }

    /// Whether this is still the bundle of that earlier version, to which the steps of rollouts have only given a new number.
    pub(super) fn only_renumbers(&self, version: Version) -> bool {
        self.unchanged_since.is_some_and(|since| (since..self.version).contains(&version))
    }
}

#[derive(Clone)]
pub struct Device {
    /// First changes when the node first answers, and closes when the daemon begins to stop.
    pub active: watch::Receiver<BTreeMap<ClassName, Active>>,
    pub data: PathBuf,
    pub handle: Handle,
}

impl Device {
    /// Starts the thread that keeps [`Self::active`] current. It also feeds systemd's watchdog, each
    /// time that the node answers: so a stuck node is restarted, and no API client can cause that.
    ///
    /// `dropped` are classes that a hook or OPA has had, and that are no longer taken. A node that has lost its floor does not
    /// know that it had them, so they are removed with no version.
    pub fn follow(handle: Handle, paths: Paths, mut dropped: Vec<ClassName>) -> io::Result<Self> {
        let (publish, active) = watch::channel(BTreeMap::new());
        let device = Self { active, data: paths.data.clone(), handle: handle.clone() };
        let (events, watchdog) = (handle.subscribe(), systemd::Watchdog::new());
        let follow = move || {
            let mut known = BTreeMap::new();
            loop {
                let answer = handle.with_node(|node, now| node.status(now));
                let pause = if answer.is_ok() { watchdog.interval() } else { Duration::ZERO };
                if let Ok(status) = answer {
                    watchdog.feed();
                    // A reload may have had one of them taken again.
                    dropped.retain(|class| status.classes.get(class).is_none_or(|it| it.state == ClassState::Relaying));
                    known = active_bundles(status, &known, &paths);
                    for class in &dropped {
                        known
                            .entry(class.clone())
                            .or_insert_with(|| Active::removed(Version::NONE, paths.active(class)));
                    }
                    publish.send_replace(known.clone());
                }
                match events.recv_timeout(pause).as_deref() {
                    Err(RecvTimeoutError::Disconnected) => return,
                    Ok(Event::Activated { class, .. }) => drop(known.remove(class)),
                    _ => {}
                }
            }
        };
        std::thread::Builder::new().name("follower".into()).spawn(follow)?;
        Ok(device)
    }
}

/// Looks at a file only when it is new, so that one which is being tampered with sets off no hook.
fn active_bundles(status: Status, known: &BTreeMap<ClassName, Active>, paths: &Paths) -> BTreeMap<ClassName, Active> {
    let classes = status.classes.into_iter().filter_map(|(class, status)| {
        let version = status.version.or(status.removed_version)?;
        let (sha256, bytes, path) = (status.sha256, status.bytes.unwrap_or_default(), paths.active(&class));
        let same = known.get(&class).filter(|active| active.version == version && active.sha256 == sha256).cloned();
        let (opa, unchanged_since) = (status.opa, status.unchanged_since);
        let new = || match sha256 {
            Some(_) => Active { version, sha256, bytes, file: identity(&path), path, opa, unchanged_since },
            None => Active { opa, unchanged_since, ..Active::removed(version, path) },
        };
        Some((class, same.unwrap_or_else(new)))
    });
    classes.collect()
}

fn identity(path: &Path) -> String {
    path.metadata().map(|file| format!("{}:{}.{}", file.ino(), file.mtime(), file.mtime_nsec())).unwrap_or_default()
}
