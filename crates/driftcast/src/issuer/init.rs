//! `issuer init`, `join` and `keygen`: the commands that make a directory or a key.

use std::io::{Write, stdout};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, ensure};
use clap::Args;
use driftcast_core::MIN_MTU;
use driftcast_core::statement::PublicKey;
use driftcast_issuer::{Issuer, IssuerError, Paths, Proposal, Setup, keys};
use driftcast_store::RealDisk;

use super::{Place, can_publish, entropy, now, public_key, read_keys, roots};
use crate::files;

#[derive(Debug, Args)]
struct NewPlace {
    #[command(flatten)]
    place: Place,

    /// Where to keep the record by which a restored backup is noticed; leave it out of backups [default: ISSUER.floor]
    #[arg(long, value_name = "DIR")]
    floor: Option<PathBuf>,

    /// The smallest frame on any of the fleet's links; a release cannot cross a smaller one
    #[arg(long, value_name = "BYTES", default_value_t = MIN_MTU)]
    mtu: usize,
}

impl NewPlace {
    fn paths(&self) -> Result<Paths> {
        self.place.refuse_device()?;
        let mut paths = Paths::beside(&self.place.issuer);
        if let Some(floor) = &self.floor {
            paths.floor = std::path::absolute(floor)?;
            let is_inside = paths.floor.starts_with(std::path::absolute(&paths.dir)?);
            ensure!(!is_inside, "the floor must be outside the issuer's directory, or it is restored with it");
        }
        Ok(paths)
    }
}

#[derive(Debug, Args)]
pub struct InitArgs {
    #[command(flatten)]
    place: NewPlace,

    /// The proof of work on each statement; every bit doubles the cost to the issuer and to a forger
    #[arg(long, value_name = "BITS", default_value_t = Setup::default().stamp_bits)]
    stamp_bits: u8,

    /// The public key of a root holder, from `issuer keygen`; may be repeated
    #[arg(long, value_name = "PUBLIC_KEY", value_parser = public_key)]
    root_key: Vec<PublicKey>,

    /// How many root keys to make in ISSUER/keys [default: 1, or 0 with --root-key]
    #[arg(long, value_name = "COUNT")]
    new_root_keys: Option<u8>,

    /// How many root keys must sign each root
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    threshold: u8,
}

impl InitArgs {
    pub fn run(self) -> Result<()> {
        let paths = self.place.paths()?;
        let setup = Setup {
            mtu: self.place.mtu,
            stamp_bits: self.stamp_bits,
            new_root_keys: self.new_root_keys.unwrap_or(self.root_key.is_empty().into()),
            root_keys: self.root_key,
            threshold: self.threshold,
        };
        match Issuer::init(Arc::new(RealDisk), &paths, &setup, now(), &mut entropy)?.trust() {
            Err(IssuerError::NoRoot(_)) => {
                roots::ask_for_signatures(&Proposal::read(&RealDisk, &paths.proposal())?, &paths.proposal())?
            }
            trust => writeln!(stdout(), "fleet {}: give {} to its devices", trust?.fleet(), paths.trust().display())?,
        }
        if setup.new_root_keys > 0 {
            eprintln!("note: only a rotation needs {}; keep them offline", paths.keys().join("root-*.key").display());
        }
        Ok(())
    }
}

#[derive(Debug, Args)]
pub struct JoinArgs {
    #[command(flatten)]
    place: NewPlace,

    /// The fleet's newest trust.json
    #[arg(long, value_name = "FILE")]
    trust: PathBuf,

    /// A secret key that the newest root lists, to copy into ISSUER/keys; may be repeated
    #[arg(long, value_name = "FILE")]
    key: Vec<PathBuf>,
}

impl JoinArgs {
    pub fn run(self) -> Result<()> {
        let (trust, keys) = (files::read_trust(&self.trust)?, read_keys(&self.key)?);
        Issuer::join(Arc::new(RealDisk), &self.place.paths()?, self.place.mtu, &trust, &keys)?;
        writeln!(stdout(), "joined fleet {} at epoch {}", trust.fleet(), trust.epoch())?;
        if !can_publish(trust.root(), &keys) {
            eprintln!(
                "note: nothing can be published from here until `driftcast issuer rotate`. First make sure that \
                 devices show no later epoch than {}: two roots of one epoch split the fleet for good. \
                 `driftcast issuer run` learns later roots from any device.",
                trust.epoch()
            );
        }
        Ok(())
    }
}

#[derive(Debug, Args)]
pub struct KeygenArgs {
    /// Where to write the secret key; it must not exist
    key_file: PathBuf,
}

impl KeygenArgs {
    pub fn run(self) -> Result<()> {
        let key = keys::generate(&mut entropy);
        keys::write(&RealDisk, &self.key_file, &key)?;
        Ok(writeln!(stdout(), "{}", hex::encode(PublicKey::from(&key).0))?)
    }
}
