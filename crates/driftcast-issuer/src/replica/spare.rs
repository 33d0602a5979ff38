//! The *spare*: this machine's replica of the state, kept outside the issuer's directory. Options, messages and
//! [`Paths`] call it the issuer's floor.
//!
//! It mends a directory that was restored or damaged, and stands in for a shared store that is out. Each of its two
//! files names the identity that the file system gave it, so a spare that was itself copied or restored is noticed.

use std::io;
use std::path::Path;

use driftcast_store::disk::if_present;
use driftcast_store::{Access, Disk};
use serde::{Deserialize, Serialize};

use super::state::State;
use super::{format2, owner};
use crate::error::At;
use crate::files::{self, Found};
use crate::tenure::Tenure;
use crate::{Paths, Result};

#[derive(Serialize, Deserialize)]
struct File<S> {
    identity: Option<String>,
    /// The shared store, which a directory that was restored from before a move does not know of.
    address: Option<String>,
    state: S,
}

impl From<File<format2::State>> for File<State> {
    fn from(File { identity, address, state }: File<format2::State>) -> Self {
        Self { identity, address, state: state.into() }
    }
}

pub(crate) struct Spare {
    pub state: Found<State>,
    /// Whether this is another file than the one that was written. The original may have gone on since.
    pub is_copy: bool,
    /// Both files hold the state.
    pub is_whole: bool,
    pub address: Option<String>,
}

/// The caller holds the directory's lock.
pub(crate) fn read(disk: &dyn Disk, paths: &Paths) -> Result<Spare> {
    // A process that was killed may have left a rename that can be seen but is not durable.
    if_present(disk.sync_dir(&paths.floor)).at(&paths.floor)?;
    owner::check(disk, paths)?;
    let [first, second] = paths.spare_copies().map(|path| match disk.read_if_present(&path) {
        Ok(bytes) => Ok(Ok((files::decode::<File<State>, File<format2::State>>(bytes.as_ref(), &path)?, path))),
        Err(error) => Ok(Err(error).at(path)),
    });
    let [first, second]: [Result<Result<_>>; 2] = [first, second];
    let (first, second) = (first?, second?);
    let is_whole =
        matches!((&first, &second), (Ok((Found::Intact(a), _)), Ok((Found::Intact(b), _))) if a.state == b.state);
    let (found, path) = match first? {
        (Found::Nothing, _) => second?,
        first => first,
    };
    Ok(match found {
        Found::Intact(File { identity, address, state }) => {
            let is_copy = identity.zip(disk.identity(&path).at(&path)?).is_some_and(|(then, now)| then != now);
            Spare { state: Found::Intact(state), is_copy, is_whole, address }
        }
        Found::Format1(body) => Spare { state: Found::Format1(body), is_copy: false, is_whole, address: None },
        Found::Nothing => Spare { state: Found::Nothing, is_copy: false, is_whole, address: None },
    })
}

pub(crate) fn write(tenure: &Tenure<'_>, paths: &Paths, state: &State, address: Option<String>) -> Result<()> {
    Draft::save(tenure, paths, state, address)?.place()
}

/// The spare's next files, which have their room on the disk. They are removed unless they are placed.
pub(crate) struct Draft<'a> {
    tenure: &'a Tenure<'a>,
    paths: &'a Paths,
    is_placed: bool,
}

impl<'a> Draft<'a> {
    pub fn save(tenure: &'a Tenure<'a>, paths: &'a Paths, state: &State, address: Option<String>) -> Result<Self> {
        tenure.disk.create_dir_all(&paths.floor, Access::Public).at(&paths.floor)?;
        owner::claim(tenure, paths)?;
        let draft = Self { tenure, paths, is_placed: false };
        for path in paths.spare_copies() {
            stage(tenure.disk, &tenure.draft(&path), state, address.clone()).at(path)?;
        }
        Ok(draft)
    }

    pub fn place(mut self) -> Result<()> {
        for path in self.paths.spare_copies() {
            self.tenure.place(&path).at(path)?;
        }
        self.is_placed = true;
        self.tenure.disk.sync_dir(&self.paths.floor).at(&self.paths.floor)
    }
}

impl Drop for Draft<'_> {
    fn drop(&mut self) {
        if !self.is_placed {
            self.paths.spare_copies().iter().for_each(|path| drop(self.tenure.disk.remove(&self.tenure.draft(path))));
        }
    }
}

fn stage(disk: &dyn Disk, temp: &Path, state: &State, address: Option<String>) -> io::Result<()> {
    disk.write(temp, Default::default(), Access::Public)?;
    disk.append(temp, files::encode(&File { identity: disk.identity(temp)?, address, state }))?;
    disk.sync_file(temp)
}
