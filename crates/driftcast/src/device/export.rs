//! `device export`: the bundles that a device holds, in a file to carry by hand. It changes nothing on the device.

use std::fs::File;
use std::io;

use anyhow::{Result, ensure};
use driftcast_core::node::Export;
use driftcast_core::parcel::OpenParcel;
use driftcast_core::statement::{Kind, ReleaseBody, ReleaseLead, Statement, Trust};
use driftcast_core::{ClassName, Version};
use driftcast_store::disk::if_present;
use driftcast_store::{Disk, Paths, RealDisk, inspect};

use super::CarryArgs;
use super::carry::{PATIENCE, probe, releases};
use super::owner::{MakesFloor, as_owner};
use super::place::{last_config, refuse_damaged_settings};
use crate::daemon::Clock;
use crate::daemon::control::{self, Request};
use crate::files;

pub fn export(args: &CarryArgs) -> Result<()> {
    probe(&args.place)?;
    let paths = args.place.paths()?;
    // Read first, so that the parcel can only be newer.
    let Survey { active, trust, export } = as_owner(&paths, MakesFloor(false), survey)?;
    let len = match control::open(&paths.data, Request::Export, None, PATIENCE)? {
        Some(mut answer) => files::write_parcel_with(&args.file, |file| io::copy(&mut answer, file).map(drop))?,
        None => {
            let parcel = as_owner(&paths, MakesFloor(false), |paths| {
                refuse_damaged_settings(&paths.data)?;
                Ok(export.open_with(|key| RealDisk.open(&paths.cached(key)).ok()).second_hand())
            })?;
            files::write_parcel_with(&args.file, |file| parcel.write(file))?
        }
    };
    println!("wrote {len} bytes to {}", args.file.display());
    let mut written = OpenParcel::read(RealDisk::blob(File::open(&args.file)?)?)?;
    written.statements.retain(|statement| !is_left_behind(&trust, statement));
    let releases = releases(&written);
    // A later release for everyone stands in for the active one. A staged one does not, since most devices cannot take it.
    let is_carried = |class: &ClassName, version| {
        let general = releases.iter().filter(|it| it.class == *class);
        let staged = general.clone().filter_map(ReleaseBody::staged_body).filter(|it| it.version == version);
        general.filter(|it| it.version >= version).cloned().chain(staged).any(|it| is_whole(&it, &written))
    };
    for staged in releases.iter().filter(|it| it.staged_body().is_some_and(|staged| !is_whole(&staged, &written))) {
        eprintln!("warning: the file names a staged bundle of {}, which this device has not stored", staged.class);
    }
    let lacking = active.iter().filter(|(class, version)| !is_carried(class, *version));
    let lacking: Vec<_> = lacking.map(|(class, _)| class.as_str()).collect();
    if !lacking.is_empty() {
        // A daemon then fetches what is damaged.
        let _ = control::call(&paths.data, Request::Scrub, PATIENCE);
    }
    ensure!(
        lacking.is_empty(),
        "the file lacks the active bundle of {}: the signed form in which it travels is damaged here, has had to make \
         room, has not all arrived, or is from a key that has been replaced. The file has all the rest",
        lacking.join(", ")
    );
    Ok(())
}

struct Survey {
    /// Each class that has a file in `active/`, with its version if the floor is at hand.
    active: Vec<(ClassName, Version)>,
    trust: Trust,
    /// What the device could pass on.
    export: Export,
}

fn survey(paths: &Paths) -> Result<Survey> {
    let state = inspect(&RealDisk, paths)?.state;
    let files = if_present(RealDisk.list(&paths.active_dir()))?.unwrap_or_default();
    let version = |class: &ClassName| match state.active.iter().find(|active| active.class == *class) {
        Some(active) => Some(active.version),
        None => (!state.floor.enrolled).then_some(Version::NONE),
    };
    let classes = files.iter().filter_map(|file| file.name.parse().ok());
    let active = classes.filter_map(|class| version(&class).map(|version| (class, version))).collect();
    let trust = state.trust.clone();
    Ok(Survey { active, trust, export: Clock::default().start_node_as(last_config(&paths.data), state, 0).export() })
}

/// Whether it is a release whose key a later root has replaced. It serves an audit, and no device takes it.
fn is_left_behind(trust: &Trust, statement: &Statement) -> bool {
    let head = statement.head();
    let epoch = head.version.epoch();
    head.kind == Kind::Release
        && epoch < trust.epoch()
        && ReleaseLead::peek(&head).is_some_and(|lead| !trust.upholds_signer(epoch, head.signer, lead.class))
}

/// Whether a new device could make the bundle of `release` from `parcel`.
fn is_whole(release: &ReleaseBody, parcel: &OpenParcel) -> bool {
    release.len == 0 || release.whole().all(|spec| parcel.payloads.iter().any(|payload| spec.matches(&payload.sha256)))
}
