//! Tells a host which classes have changed, by a descriptor that fits any event loop.
//!
//! It compares what is active with what the host was last told, and queues nothing. So a host that is slow, or never
//! asks, costs no memory, and is told only of each class's newest state.

use std::collections::BTreeMap;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use anyhow::{Result, bail};
use driftcast_core::{ClassName, Version};
use driftcast_store::{Paths, locked};
use rustix::event::{EventfdFlags, eventfd};

use crate::daemon::{Handle, thread};
use crate::services::device::{Active, Device};

/// How a class stands now.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    /// A list is one class here.
    pub class: ClassName,
    /// What has become of its bundle.
    pub kind: ChangeKind,
    /// That of the bundle or the retirement. For a withdrawal, that of the bundle which was last told of.
    pub version: Version,
    /// Where its bundle is while it has one.
    pub path: PathBuf,
    /// Whether it is a list, whose file is only for lookups.
    pub is_list: bool,
}

/// What has become of a class's bundle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChangeKind {
    /// It is active and saved.
    Active,
    /// The issuer has retired the class, or the device no longer takes it.
    Retired,
    /// The device no longer vouches for it, as after damage, and will fetch it again.
    Withdrawn,
}

pub(super) struct Changes {
    state: Mutex<State>,
    /// It is changed only under the lock.
    bell: OwnedFd,
}

#[derive(Default)]
struct State {
    told: BTreeMap<ClassName, Active>,
    now: BTreeMap<ClassName, Active>,
    /// The class that was told of last. The others go first, so that one which keeps changing hides none.
    last: Option<ClassName>,
    failure: Option<String>,
}

impl Changes {
    pub fn follow(handle: Handle, paths: Paths) -> Result<Arc<Self>> {
        let changes = Arc::new(Self::new()?);
        let (mut active, told) = (Device::follow_quietly(handle, paths)?.active, Arc::downgrade(&changes));
        let runtime = tokio::runtime::Builder::new_current_thread().build()?;
        thread("changes").spawn(move || {
            while let (Ok(()), Some(changes)) = (runtime.block_on(active.changed()), told.upgrade()) {
                changes.edit(|state| state.now = active.borrow_and_update().clone());
            }
        })?;
        Ok(changes)
    }

    fn new() -> Result<Self> {
        Ok(Self { state: Mutex::default(), bell: eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)? })
    }

    pub fn descriptor(&self) -> BorrowedFd<'_> {
        self.bell.as_fd()
    }

    pub fn next(&self) -> Result<Option<Change>> {
        self.require_running()?;
        Ok(self.edit(State::take))
    }

    /// The first reason stands, since later ones follow from it.
    pub fn fail(&self, reason: String) {
        self.edit(|state| _ = state.failure.get_or_insert(reason));
    }

    pub fn require_running(&self) -> Result<()> {
        match &locked(&self.state).failure {
            Some(reason) => bail!("the daemon has failed: {reason}"),
            None => Ok(()),
        }
    }

    fn edit<T>(&self, edit: impl FnOnce(&mut State) -> T) -> T {
        let mut state = locked(&self.state);
        let outcome = edit(&mut state);
        // Neither fails, except that there may be nothing to read.
        let _ = match state.failure.is_some() || state.pending().is_some() {
            true => rustix::io::write(&self.bell, &1_u64.to_ne_bytes()),
            false => rustix::io::read(&self.bell, &mut [0; 8]),
        };
        outcome
    }
}

impl State {
    fn pending(&self) -> Option<&ClassName> {
        // A repaired file is news, but the moment when a retired one leaves the disk is not.
        let mark = |it: &Active| (it.version, it.sha256.clone().map(|sha256| (sha256, it.file.clone())));
        let is_news = |class: &&ClassName| match (self.told.get(*class), self.now.get(*class)) {
            (Some(told), None) => told.sha256.is_some(),
            (told, now) => told.map(mark) != now.map(mark),
        };
        let classes = self.now.keys().chain(self.told.keys()).filter(is_news);
        classes.min_by_key(|class| (Some(*class) <= self.last.as_ref(), *class))
    }

    fn take(&mut self) -> Option<Change> {
        let class = self.pending()?.clone();
        let (kind, Active { version, path, is_list, .. }) = match self.now.get(&class) {
            Some(now) => {
                self.told.insert(class.clone(), now.clone());
                (if now.sha256.is_some() { ChangeKind::Active } else { ChangeKind::Retired }, now.clone())
            }
            None => (ChangeKind::Withdrawn, self.told.remove(&class)?),
        };
        self.last = Some(class.clone());
        Some(Change { class, kind, version, path, is_list })
    }
}

#[cfg(test)]
mod tests {
    use rustix::event::{PollFd, PollFlags, Timespec, poll};

    use super::*;

    impl Changes {
        /// Each class has a version and a file, which is `None` for a retirement.
        fn set(&self, classes: &[(&str, u64, Option<&str>)]) {
            let active = |&(class, version, file): &(&str, u64, Option<&str>)| {
                let (sha256, file) = (file.map(|_| "hash".into()), file.unwrap_or_default().into());
                (class.parse().unwrap(), Active { sha256, file, ..Active::removed(Version(version), class.into()) })
            };
            self.edit(|state| state.now = classes.iter().map(active).collect());
        }

        fn is_readable(&self) -> bool {
            poll(&mut [PollFd::new(&self.bell, PollFlags::IN)], Some(&Timespec::default())).unwrap() == 1
        }

        fn told(&self) -> Option<String> {
            let was_readable = self.is_readable();
            let change = self.next().unwrap();
            assert_eq!(change.is_some(), was_readable);
            change.map(|it| format!("{} {:?} {}", it.class, it.kind, it.version))
        }

        fn all_told(&self) -> Vec<String> {
            std::iter::from_fn(|| self.told()).collect()
        }
    }

    #[test]
    fn the_host_is_told_each_class_s_newest_state_once() {
        let changes = Changes::new().unwrap();
        assert!(changes.all_told().is_empty());
        changes.set(&[("a", 1, Some("x"))]);
        changes.set(&[("a", 2, Some("y")), ("b", 3, Some("z"))]);
        assert_eq!(changes.all_told(), ["a Active 2", "b Active 3"]);
        changes.set(&[("a", 2, Some("y")), ("b", 3, Some("z"))]);
        assert!(changes.all_told().is_empty());
        changes.set(&[("a", 2, Some("repaired"))]);
        assert_eq!(changes.all_told(), ["a Active 2", "b Withdrawn 3"]);
        changes.set(&[("a", 4, None), ("b", 3, Some("z"))]);
        assert_eq!(changes.all_told(), ["a Retired 4", "b Active 3"]);
        changes.set(&[("b", 3, Some("z"))]);
        assert!(changes.all_told().is_empty());
    }

    #[test]
    fn a_class_that_keeps_changing_hides_no_other() {
        let changes = Changes::new().unwrap();
        let told = [1, 2, 3].map(|version| {
            changes.set(&[("a", version, Some("x")), ("b", 9, Some("y"))]);
            changes.told().unwrap()
        });
        assert_eq!(told, ["a Active 1", "b Active 9", "a Active 3"]);
    }
}
