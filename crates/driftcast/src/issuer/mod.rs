//! The `driftcast issuer` commands.

mod approvers;
mod audit;
mod boot;
mod departure;
mod export;
mod get;
mod init;
pub(crate) mod list;
mod log;
mod publish;
mod rollout;
mod roots;
mod run;
mod schedule;
mod secrets;
mod standby;
mod status;
mod troubles;
mod watchdog;
mod ways_back;

use std::io::{Write, stdout};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, ensure};
use clap::{Args, Subcommand};
use driftcast_core::statement::{PublicKey, RootBody};
use driftcast_core::{ClassName, Timestamp};
use driftcast_issuer::keys::{Custody, Key};
use driftcast_issuer::{Issuer, IssuerError, Note, keys};
use driftcast_store::{Disk, RealDisk};

pub use self::approvers::{ApproveArgs, PanelCommand};
pub use self::audit::AuditArgs;

const LOST_OUTPUT: &str = "the output could not be written";

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Start a new fleet: make its keys, and the trust.json to hand to devices
    Init(init::InitArgs),
    /// Sign a file as the next version of a class, whether or not `run` is running
    Publish(publish::PublishArgs),
    /// Write a class's bundle to a file, and print its version for `publish --if-version`
    Get(get::GetArgs),
    /// Give a class's staged bundle to more devices, or without --stage to all; a date that it has stays
    Promote(publish::PromoteArgs),
    /// Publish the bundle of one of a class's recent versions again, or halt its staged or scheduled release
    Rollback(publish::RollbackArgs),
    /// End a class: devices remove its bundle, and free its slot and storage
    Retire(publish::RetireArgs),
    /// Publish a release that was proposed with --propose, once its approvers have signed it
    Submit(publish::SubmitArgs),
    /// Accept the outcome of a conflict between decisions for a class, as `status` shows it
    Settle(publish::SettleArgs),
    /// Send what is published, and a heartbeat every minute, until stopped
    Run(run::RunArgs),
    /// List what was published, or export that for an audit; fails if the log was tampered with
    Log(log::LogArgs),
    /// Show the keys in force, and whether each class is current; fails on a conflict, a theft or a tampered log
    Status(status::StatusArgs),
    /// Write every class's newest release to a file, for `driftcast device import`
    Export(export::ExportArgs),
    /// Replace the issuer's online keys, and sign each class's newest release again
    Rotate(roots::RotateArgs),
    /// Rotate after a theft, sign again only what is trusted, and name the classes that may hold a thief's release
    Revoke(roots::RevokeArgs),
    /// Write the key with which one device reads secret classes; nothing is recorded
    DeviceKey(secrets::DeviceKeyArgs),
    /// Cut devices off for good from whatever secret classes get from now on
    Evict(secrets::EvictArgs),
    /// Make a new master key for secret classes, after a theft or a loss; every device then needs a new key
    ReplaceMasterKey(secrets::ReplaceArgs),
    /// Make a secret key for a root holder, a delegate or an approver, and print its public key
    Keygen(init::KeygenArgs),
    /// Show a proposed root, and sign it with root keys; needs no issuer directory
    Sign(roots::SignArgs),
    /// Put a proposed root into force, once enough holders have signed it
    Accept(roots::AcceptArgs),
    /// Give up a revocation of keys that waits for signatures, after a false alarm
    Abandon(roots::AbandonArgs),
    /// Make an issuer directory for an existing fleet, from its trust.json and keys
    Join(init::JoinArgs),
    /// Move the issuer's state to a bucket, so that other machines can join it
    Move(init::MoveArgs),
    /// Stop waiting for a machine of the bucket that is dead, or never signs without the bucket
    Dismiss(standby::DismissArgs),
    /// Declare that a moved or restored directory has all that was ever signed, and go on as before
    Resume(init::ResumeArgs),
}

impl Command {
    pub fn run(self, rereader: crate::config::Rereader) -> Result<ExitCode> {
        let outcome = match self {
            Self::Init(args) => args.run(),
            Self::Publish(args) => args.run(),
            Self::Get(args) => args.run(),
            Self::Promote(args) => args.run(),
            Self::Rollback(args) => args.run(),
            Self::Retire(args) => args.run(),
            Self::Submit(args) => args.run(),
            Self::Settle(args) => args.run(),
            Self::Run(args) => args.run(rereader),
            Self::Log(args) => args.run(),
            Self::Status(args) => args.run(),
            Self::Export(args) => args.run(),
            Self::Rotate(args) => args.run(),
            Self::Revoke(args) => args.run(),
            Self::DeviceKey(args) => args.run(),
            Self::Evict(args) => args.run(),
            Self::ReplaceMasterKey(args) => args.run(),
            Self::Keygen(args) => args.run(),
            Self::Sign(args) => args.run(),
            Self::Accept(args) => args.run(),
            Self::Abandon(args) => args.run(),
            Self::Join(args) => args.run(),
            Self::Move(args) => args.run(),
            Self::Dismiss(args) => args.run(),
            Self::Resume(args) => args.run(),
        };
        outcome.map(|()| ExitCode::SUCCESS).or_else(|error| {
            if get::is_changed(&error) {
                eprintln!("error: {error}");
                return Ok(ExitCode::from(get::CHANGED_STATUS));
            }
            eprintln!("error: {}", error.downcast::<departure::OnlyHere>()?);
            Ok(ExitCode::from(departure::ONLY_HERE_STATUS))
        })
    }
}

#[derive(Debug, Args)]
struct IssuerDir {
    /// The issuer's directory
    issuer: PathBuf,
}

impl IssuerDir {
    /// Any command may finish an interrupted change. Root would leave files that the owner's daemon cannot use.
    fn refuse_other_user(&self) -> Result<()> {
        let owner = std::fs::metadata(&self.issuer).map_or(0, |found| found.uid());
        ensure!(
            owner == 0 || !rustix::process::geteuid().is_root(),
            "{} belongs to user {owner}; run this as that user, for example with `runuser -u NAME --`",
            self.issuer.display()
        );
        Ok(())
    }

    fn open(&self) -> Result<Issuer> {
        self.refuse_other_user()?;
        let issuer = Issuer::open(Arc::new(RealDisk), &self.issuer);
        let issuer = issuer.or_else(|error| self.refuse_device().and(Err(error.into())))?;
        // The bucket knows a machine by this name, so every path to the directory must give the same.
        let (system, dir) = (rustix::system::uname(), self.issuer.canonicalize()?);
        Ok(issuer.on_machine(format!("{}:{}", system.nodename().to_string_lossy(), dir.display())))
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

/// An issuer, for a command that can do without its shared store.
#[derive(Debug, Args)]
struct Reach {
    #[command(flatten)]
    place: IssuerDir,

    /// While the bucket is out, go by what this machine last saw of it
    #[arg(long = "without-bucket", alias = "without-store")]
    without_store: bool,
}

impl Reach {
    /// For a command that only reads. It must not record as a restore what may be a spare that is out of sight.
    fn with_reader(&self, command: impl FnOnce(&Issuer) -> Result<()>) -> Result<()> {
        self.with_issuer(|issuer| if lacks_spare(issuer) { command(&issuer.only_looking()) } else { command(issuer) })
    }

    fn with_issuer(&self, command: impl FnOnce(&Issuer) -> Result<()>) -> Result<()> {
        let issuer = self.place.open()?;
        command(&if self.without_store { issuer.without_store() } else { issuer }).map_err(|error| {
            match error.downcast_ref() {
                Some(IssuerError::Unavailable { .. } | IssuerError::NoState(_)) => {
                    anyhow!("{error}\nIf this cannot wait for the bucket, pass --without-bucket")
                }
                _ => error,
            }
        })
    }
}

#[derive(Debug, Args)]
struct NoteArgs {
    /// A reason or a ticket, of up to 500 bytes; the log keeps it under a signature, and no device gets it
    #[arg(long, value_name = "TEXT")]
    note: Option<Note>,
}

impl NoteArgs {
    fn on(&self, issuer: &Issuer) -> Issuer {
        issuer.clone().with_note(self.note.clone())
    }
}

/// How new keys are protected.
#[derive(Clone, Debug, Args)]
struct CustodyArgs {
    /// Encrypt new keys with a passphrase, from DRIFTCAST_PASSPHRASE_FILE, DRIFTCAST_PASSPHRASE or the terminal
    #[arg(long)]
    passphrase: bool,

    /// Make new keys in the PKCS#11 token that this URI names
    #[arg(long, value_name = "URI", conflicts_with = "passphrase")]
    token: Option<String>,
}

impl CustodyArgs {
    fn chosen(self) -> Option<Custody> {
        self.token.map(Custody::Token).or(self.passphrase.then_some(Custody::Passphrase))
    }
}

/// Whether the spare is missing or out of sight.
fn lacks_spare(issuer: &Issuer) -> bool {
    !crate::device::has_entries(&issuer.paths().floor)
}

/// Lets commands find the spare by any path of the issuer's directory. A full disk only delays that.
fn note_home(issuer: &Issuer) {
    let dir = &issuer.paths().dir;
    if let Err(error) = driftcast_store::Paths::note_home(dir, dir) {
        tracing::warn!("for now, commands may find the spare directory only if they name {}: {error}", dir.display());
    }
}

/// Prints the lines that tell of a change. A bare failure would pass for a refusal, so it says what is `done`.
fn print_done(done: &str, lines: &str) -> Result<()> {
    writeln!(stdout(), "{lines}").with_context(|| format!("{done}, but {LOST_OUTPUT}"))
}

fn list(classes: &[ClassName]) -> String {
    let mut names = Vec::from_iter(classes.iter().map(ClassName::shown));
    names.dedup();
    names.join(", ")
}

fn date(unix_ms: i64) -> String {
    let since = Duration::from_millis(unix_ms.clamp(0, Timestamp(u64::MAX).unix_ms()) as u64);
    humantime::format_rfc3339_seconds(UNIX_EPOCH + since).to_string()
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

fn class_list(text: &str) -> Result<Vec<ClassName>, String> {
    text.split(',').map(str::parse).collect::<Result<_, _>>().map_err(|error| format!("{error}"))
}

fn can_publish(root: &RootBody, keys: &[Key]) -> bool {
    root.release_keys.iter().any(|listed| keys.iter().any(|key| key.public() == listed.key))
}

fn held_keys(issuer: &Issuer) -> Vec<Key> {
    let files = RealDisk.walk(&issuer.paths().keys()).unwrap_or_default();
    files.iter().filter_map(|(path, _)| keys::read(&RealDisk, path).ok()).collect()
}

fn read_keys(paths: &[PathBuf]) -> Result<Vec<Key>> {
    paths.iter().map(|path| Ok(keys::read(&RealDisk, path)?)).collect()
}
