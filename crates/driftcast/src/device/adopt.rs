//! `device adopt`: an operator's word ends the wait of a device that cannot believe its floor.
//!
//! A restored floor looks like one that was moved, so the operator must say what is known to be newest: the device's own
//! files, or some parcels.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::Args;
use driftcast_store::{Adoption, RealDisk, Store};

use super::owner::{MakesFloor, as_owner};
use super::{DeviceDir, carry};
use crate::config::Rereader;
use crate::daemon::control;

#[derive(Debug, Args)]
pub struct AdoptArgs {
    #[command(flatten)]
    place: DeviceDir,

    /// After a restore or a lost floor: a parcel that `issuer export` wrote after the device last received anything. Give the
    /// issuer's, and that of each delegate of its classes
    #[arg(long, value_name = "FILE", conflicts_with_all = ["never_restored", "image"])]
    parcel: Vec<PathBuf>,

    /// Believe the device's own files, as after a move to another disk. If they are from a backup, this revives revoked bundles
    #[arg(long)]
    never_restored: bool,

    /// Believe them, and every copy that is made before the device next runs or imports, as in an image for new devices
    #[arg(long)]
    image: bool,
}

pub fn adopt(args: &AdoptArgs, rereader: Rereader) -> Result<()> {
    let paths = args.place.paths_to_adopt()?;
    if !args.parcel.is_empty() {
        control::refuse_daemon(&paths.data)?;
        return carry::import_newest(&args.place, &args.parcel, rereader);
    }
    ensure!(
        args.never_restored || args.image,
        "nothing was changed, since a backup may hold revoked bundles. After a restore or a lost floor, give --parcel FILE \
         for a new parcel from the issuer, and for one from each delegate. If the device's files were only moved or \
         copied, give --never-restored"
    );
    let adoption = if args.image { Adoption::Image } else { Adoption::Here };
    as_owner(&paths, MakesFloor(false), |reached| {
        control::refuse_daemon(&reached.data)?;
        Ok(Store::adopt(&RealDisk, reached, adoption)?)
    })?;
    let copies = if args.image { ", as will each copy that is made before it next runs or imports" } else { "" };
    println!("{} now believes its floor in {}{copies}", paths.data.display(), paths.floor.display());
    Ok(())
}
