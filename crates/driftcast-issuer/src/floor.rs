//! The floor: this machine's replica of the state, kept outside the issuer's directory.
//!
//! It mends a directory that was restored or damaged, and stands in for a shared store that is out. Each of its two
//! files names the identity that the file system gave it, so a floor that was itself copied or restored is noticed.

use std::io;
use std::path::Path;

use driftcast_store::disk::{if_present, temp_path};
use driftcast_store::{Access, Disk};
use serde::{Deserialize, Serialize};

use crate::error::At;
use crate::files::{self, Found};
use crate::machine::Machine;
use crate::state::State;
use crate::{Paths, Result, format2};

/// Writing the second copy takes room for one, after the first has grown and the arrivals have been noted.
const SLACK_BYTES: usize = 8192;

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

pub(crate) struct Floor {
    pub state: Found<State>,
    /// It is not the file that was written, so the original may have gone on since.
    pub is_copy: bool,
    /// Both files hold the state.
    pub is_whole: bool,
    pub address: Option<String>,
}

/// The caller holds the directory's lock.
pub(crate) fn read(disk: &dyn Disk, paths: &Paths) -> Result<Floor> {
    // A process that was killed may have left a rename that can be seen but is not durable.
    if_present(disk.sync_dir(&paths.floor)).at(&paths.floor)?;
    let [first, second] = paths.floor_copies().map(|path| match disk.read_if_present(&path) {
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
            Floor { state: Found::Intact(state), is_copy, is_whole, address }
        }
        Found::Format1(body) => Floor { state: Found::Format1(body), is_copy: false, is_whole, address: None },
        Found::Nothing => Floor { state: Found::Nothing, is_copy: false, is_whole, address: None },
    })
}

/// The caller holds the directory's lock.
pub(crate) fn write(disk: &dyn Disk, paths: &Paths, state: &State, address: Option<String>) -> Result<()> {
    disk.create_dir_all(&paths.floor, Access::Public).at(&paths.floor)?;
    for path in paths.floor_copies() {
        let temp = temp_path(&path);
        let placed = stage(disk, &temp, state, address.clone()).and_then(|()| disk.rename(&temp, &path));
        placed.inspect_err(|_| drop(disk.remove(&temp))).at(path)?;
    }
    disk.sync_dir(&paths.floor).at(&paths.floor)
}

/// Fails if the floor has no room for `state`. A directory's head is swapped first, so a change that found this out
/// afterwards could be neither refused nor acknowledged.
pub(crate) fn check_room(machine @ Machine { disk, paths, .. }: &Machine, state: &State) -> Result<()> {
    if machine.stores.remote.is_some() {
        return Ok(());
    }
    let (_lock, probe) = (machine.lock()?, temp_path(&paths.floor_copies()[0]));
    disk.create_dir_all(&paths.floor, Access::Public).at(&paths.floor)?;
    let written = disk.write(&probe, vec![1; files::encode(state).len() + SLACK_BYTES].into(), Access::Public);
    written.and(if_present(disk.remove(&probe))).map(drop).at(&paths.floor)
}

fn stage(disk: &dyn Disk, temp: &Path, state: &State, address: Option<String>) -> io::Result<()> {
    disk.write(temp, Default::default(), Access::Public)?;
    disk.append(temp, files::encode(&File { identity: disk.identity(temp)?, address, state }))?;
    disk.sync_file(temp)
}
