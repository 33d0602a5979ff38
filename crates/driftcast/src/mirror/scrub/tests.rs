use std::sync::Mutex;

use anyhow::ensure;
use driftcast_store::locked;

use super::*;

const RIGHT: Bytes = Bytes::from_static(&[7; 300]);

/// It holds [`RIGHT`] under every name, and refuses to give those that are archived.
#[derive(Default)]
struct Shelf {
    archived: Mutex<BTreeSet<String>>,
    /// Whether a file stays archived when it is written again.
    is_stubborn: bool,
    read: Mutex<Vec<String>>,
    written: Mutex<Vec<String>>,
}

impl Site for Shelf {
    fn list(&self) -> Result<BTreeMap<String, Stamp>> {
        bail!("a scrub lists nothing")
    }

    fn head(&self) -> Result<Option<Bytes>> {
        bail!("a scrub reads no head")
    }

    fn swap_head(&self, _: Bytes) -> Result<bool> {
        bail!("a scrub writes no head")
    }

    fn get(&self, path: &str, _: usize) -> Result<Option<Bytes>> {
        locked(&self.read).push(path.into());
        ensure!(!locked(&self.archived).contains(path), "403");
        Ok(Some(RIGHT))
    }

    fn put(&self, path: &str, _: Bytes) -> Result<()> {
        locked(&self.written).push(path.into());
        locked(&self.archived).retain(|other| self.is_stubborn || other != path);
        Ok(())
    }

    fn remove(&self, _: &[String]) -> Result<()> {
        bail!("a scrub removes nothing")
    }
}

fn contents(count: usize, urgent: usize) -> Contents {
    Contents((0..count).map(|n| (format!("{n:03}"), Content::Statement(RIGHT), n < urgent)).collect())
}

/// The files that one round reads, a period after the last.
fn round(scrub: &mut Scrub, shelf: &Shelf, contents: &Contents) -> Vec<String> {
    scrub.credit_bytes = PERIOD_BYTES;
    scrub.read(shelf, contents, || {});
    std::mem::take(&mut locked(&shelf.read))
}

#[test]
fn the_first_urgent_files_are_read_in_any_five_rounds_and_hold_up_no_other() {
    let (contents, mut scrub, shelf) = (contents(400, 300), Scrub::new(), Shelf::default());
    let rounds: Vec<_> = (0..50).map(|_| round(&mut scrub, &shelf, &contents)).collect();
    let is_read = |rounds: &[Vec<String>], path| rounds.iter().any(|round| round.contains(path));
    assert!(rounds.windows(5).all(|five| contents.0[..40].iter().all(|(path, ..)| is_read(five, path))));
    assert!(contents.0.iter().all(|(path, ..)| is_read(&rounds, path)));
    assert!(rounds.iter().all(|round| round.len() <= 48));
}

#[test]
fn a_file_that_was_written_last_or_twice_is_read_first() {
    let (contents, mut scrub, shelf) = (contents(400, 400), Scrub::new(), Shelf::default());
    let stamp = Stamp { modified: Some(std::time::UNIX_EPOCH), ..Stamp::default() };
    let mut listing = Listing { began: Instant::now(), files: [("399".into(), stamp.clone())].into() };
    listing.files.insert("300".into(), Stamp::default());
    scrub.compare(&listing);
    assert_eq!(round(&mut scrub, &shelf, &contents)[0], "399");
    listing.files.insert("300".into(), stamp);
    scrub.compare(&listing);
    assert_eq!(round(&mut scrub, &shelf, &contents)[0], "300");
}

#[test]
fn a_file_that_cannot_be_read_is_written_again_once_and_named_until_it_can_be() {
    for is_stubborn in [false, true] {
        let (contents, mut scrub) = (contents(3, 3), Scrub::new());
        let shelf = Shelf { archived: Mutex::new(["001".into()].into()), is_stubborn, ..Shelf::default() };
        round(&mut scrub, &shelf, &contents);
        assert_eq!(scrub.problem().unwrap(), "its file 001 cannot be read: 403");
        for _ in 0..3 {
            scrub.mend(&shelf, &contents, || {});
            assert_eq!(scrub.problem().is_some(), is_stubborn);
            round(&mut scrub, &shelf, &contents);
        }
        assert_eq!(*locked(&shelf.written), ["001"]);
        locked(&shelf.archived).clear();
        round(&mut scrub, &shelf, &contents);
        assert_eq!(scrub.problem(), None);
    }
}

#[test]
fn an_outage_has_nothing_written_again() {
    let (contents, mut scrub) = (contents(1, 1), Scrub::new());
    let shelf = Shelf { archived: Mutex::new(["000".into(), HEARTBEATS.into()].into()), ..Shelf::default() };
    round(&mut scrub, &shelf, &contents);
    assert!(!scrub.mend(&shelf, &contents, || {}) && locked(&shelf.written).is_empty());
}
