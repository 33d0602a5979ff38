//! Notices within seconds when something other than the daemon touches an active bundle, adds one, or removes or mounts the floor.
//!
//! It looks only at the files' metadata, and leaves the verdict to the node's own hashing.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::fs::Metadata;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::RecvTimeoutError;
use std::time::{Duration, Instant};

use driftcast_core::node::Event;

use super::Handle;

const LOOK_EVERY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
struct Mark {
    inode: u64,
    len: u64,
    /// The time of the last change of any kind, which no program can set back.
    changed: (i64, i64),
    written: (i64, i64),
}

type Marks = BTreeMap<OsString, Mark>;

pub fn start(active: PathBuf, handle: Handle) -> io::Result<()> {
    let events = handle.subscribe();
    let (floor, caller) = (handle.store().paths().floor.clone(), handle.caller);
    // Whatever came between the store's opening and now counts as new.
    let (mut known, mut known_names, mut growing) = (marks(&active), Default::default(), BTreeMap::new());
    let watch = move || {
        loop {
            let event = events.recv_timeout(LOOK_EVERY);
            if let Err(RecvTimeoutError::Disconnected) = event {
                return;
            }
            let mut seen = marks(&active);
            put_off_growth(&mut growing, &known, &mut seen, event.as_deref().ok());
            let names: Vec<_> = seen.keys().chain(marks(&floor).keys()).cloned().collect();
            // A floor that is mounted over another has the same names.
            let place = std::fs::metadata(&floor).map(|dir| (dir.dev(), dir.ino())).ok();
            let has_other_names = std::mem::replace(&mut known_names, (names, place)) != known_names;
            if is_suspect(&mut known, seen, event.as_deref().ok()) {
                caller.tell(|relay, now| relay.node.scrub(now));
            } else if has_other_names || matches!(event.as_deref(), Ok(Event::Withdrawn { .. } | Event::Retired { .. }))
            {
                // A file that has just been removed may be back already.
                caller.tell(|relay, _| relay.node.tidy());
            }
        }
    };
    super::thread("sentry").spawn(watch).map(drop)
}

/// A list grows in place a few syncs before its activation is reported, and suspecting that would have every file hashed.
/// So a file that has grown passes for unchanged until `event` is that report, or until the next look.
fn put_off_growth(growing: &mut BTreeMap<OsString, Instant>, known: &Marks, seen: &mut Marks, event: Option<&Event>) {
    let earlier = std::mem::take(growing);
    for (name, (mark, old)) in seen.iter_mut().filter_map(|(name, mark)| Some((name, (mark, known.get(name)?)))) {
        let is_reported = matches!(event, Some(Event::Activated { class, .. }) if name == class.as_str());
        let since = earlier.get(name).copied().unwrap_or_else(Instant::now);
        if mark.inode == old.inode && mark.len > old.len && !is_reported && since.elapsed() < LOOK_EVERY {
            *mark = *old;
            growing.insert(name.clone(), since);
        }
    }
}

/// Whether a file has changed in a way that `event` does not explain. `known` becomes `seen`.
fn is_suspect(known: &mut Marks, seen: Marks, event: Option<&Event>) -> bool {
    let mut before = std::mem::replace(known, seen);
    if let Some(Event::Activated { class, .. } | Event::Withdrawn { class } | Event::Retired { class }) = event {
        before.remove(OsStr::new(class.as_str()));
    }
    // An activation is reported a sync after its rename, which on a slow disk is seconds. The rename is the last
    // change to a sound file, and comes after its last write.
    if let Some(Event::Activated { class, .. }) = event
        && known.get(OsStr::new(class.as_str())).is_none_or(|mark| mark.written >= mark.changed)
    {
        return true;
    }
    before.iter().any(|(name, mark)| known.get(name) != Some(mark))
}

fn marks(active: &Path) -> Marks {
    let entries = std::fs::read_dir(active).into_iter().flatten().flatten();
    let files = entries.filter_map(|entry| Some((entry.file_name(), entry.metadata().ok()?)));
    let mark = |file: Metadata| Mark {
        inode: file.ino(),
        len: file.len(),
        changed: (file.ctime(), file.ctime_nsec()),
        written: (file.mtime(), file.mtime_nsec()),
    };
    files.map(|(name, file)| (name, mark(file))).collect()
}

#[cfg(test)]
mod tests {
    use std::fs;

    use driftcast_core::Version;

    use super::*;

    #[test]
    fn growth_is_suspect_only_if_no_activation_follows_in_time() {
        let file =
            |len| Marks::from([("cards".into(), Mark { inode: 1, len, changed: (len as i64, 1), written: (0, 0) })]);
        let activated = Event::Activated { class: "cards".parse().unwrap(), version: Version(1) };
        let (mut known, mut growing) = (file(10), BTreeMap::new());
        let mut look = |growing: &mut _, len, event| {
            let mut seen = file(len);
            put_off_growth(growing, &known, &mut seen, event);
            is_suspect(&mut known, seen, event)
        };
        assert!(![(20, None), (20, Some(&activated)), (30, None)].into_iter().any(|(len, event)| look(
            &mut growing,
            len,
            event
        )));
        growing.values_mut().for_each(|since| *since -= LOOK_EVERY);
        assert!(look(&mut growing, 30, None));
    }

    #[test]
    fn damage_between_an_activation_and_its_report_is_noticed_and_the_activation_itself_is_not() {
        let dir = tempfile::tempdir().unwrap();
        let (staged, active) = (dir.path().join("staged"), dir.path().join("maps"));
        let activated = Event::Activated { class: "maps".parse().unwrap(), version: Version(1) };
        let mut known = Marks::new();
        let mut is_suspect_after = |meddle: &dyn Fn()| {
            fs::write(&staged, "signed").unwrap();
            // Longer than a tick of the file system's clock.
            std::thread::sleep(Duration::from_millis(30));
            fs::rename(&staged, &active).unwrap();
            meddle();
            is_suspect(&mut known, marks(dir.path()), Some(&activated))
        };
        assert!(!is_suspect_after(&|| ()));
        assert!(is_suspect_after(&|| fs::write(&active, "forged").unwrap()));
        assert!(!is_suspect_after(&|| ()));
        assert!(is_suspect_after(&|| fs::remove_file(&active).unwrap()));
    }
}
