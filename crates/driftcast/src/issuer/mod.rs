//! The `driftcast issuer` commands.

mod init;
mod publish;
mod report;
mod roots;
mod run;

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use driftcast_core::Timestamp;
use driftcast_core::statement::{PublicKey, RootBody};
use driftcast_issuer::keys::Key;
use driftcast_issuer::{Issuer, keys};
use driftcast_store::RealDisk;

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Start a new fleet: make its keys, and the trust.json to hand to devices
    Init(init::InitArgs),
    /// Sign a file as the next version of a class, whether or not `run` is running
    Publish(publish::PublishArgs),
    /// Send what is published, and a heartbeat every minute, until stopped
    Run(run::RunArgs),
    /// List what was published
    Log(report::LogArgs),
    /// Show the keys in force, and whether each class is known to be current
    Status(report::StatusArgs),
    /// Write every class's newest release to a file, for `driftcast device import`
    Export(publish::ExportArgs),
    /// Replace the issuer's online keys, and sign each class's newest release again
    Rotate(roots::RotateArgs),
    /// Rotate after a theft: overrule, urgently, whatever a stolen key signed
    Revoke(roots::RevokeArgs),
    /// Make a secret key for a root holder or a delegate, and print its public key
    Keygen(init::KeygenArgs),
    /// Show a proposed root, and sign it with root keys; needs no issuer directory
    Sign(roots::SignArgs),
    /// Put a proposed root into force, once enough holders have signed it
    Accept(roots::AcceptArgs),
    /// Make an issuer directory for an existing fleet, from its trust.json and keys
    Join(init::JoinArgs),
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        match self {
            Self::Init(args) => args.run(),
            Self::Publish(args) => args.run(),
            Self::Run(args) => args.run(),
            Self::Log(args) => args.run(),
            Self::Status(args) => args.run(),
            Self::Export(args) => args.run(),
            Self::Rotate(args) => args.run(),
            Self::Revoke(args) => args.run(),
            Self::Keygen(args) => args.run(),
            Self::Sign(args) => args.run(),
            Self::Accept(args) => args.run(),
            Self::Join(args) => args.run(),
        }?;
        Ok(ExitCode::SUCCESS)
    }
}

#[derive(Debug, Args)]
struct Place {
    /// The issuer's directory
    issuer: PathBuf,
}

impl Place {
    /// Any command may finish an interrupted change. Root would leave files that the owner's daemon cannot use.
    fn open(&self) -> Result<Issuer> {
        let owner = std::fs::metadata(&self.issuer).map_or(0, |found| found.uid());
        ensure!(
            owner == 0 || !rustix::process::geteuid().is_root(),
            "{} belongs to user {owner}; run this as that user, for example with `runuser -u NAME --`",
            self.issuer.display()
        );
        Issuer::open(Arc::new(RealDisk), &self.issuer).or_else(|error| self.refuse_device().and(Err(error.into())))
    }

    fn refuse_device(&self) -> Result<()> {
        ensure!(
            !crate::device::has_marker(&self.issuer),
            "{} is a device's directory; use `driftcast device` on it",
            self.issuer.display()
        );
        Ok(())
    }
}

fn now() -> Timestamp {
    Timestamp::from_unix_ms(SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as i64))
}

fn entropy() -> [u8; 32] {
    let mut bytes = [0; 32];
    getrandom::fill(&mut bytes).expect("the system gives random bytes");
    bytes
}

fn public_key(text: &str) -> Result<PublicKey, String> {
    hex::FromHex::from_hex(text).map(PublicKey).map_err(|_| "a public key is 64 hexadecimal digits".into())
}

fn can_publish(root: &RootBody, keys: &[Key]) -> bool {
    root.release_keys.iter().any(|listed| keys.iter().any(|key| key.public() == listed.key))
}

fn read_keys(paths: &[PathBuf]) -> Result<Vec<Key>> {
    paths.iter().map(|path| Ok(keys::read(&RealDisk, path)?)).collect()
}
