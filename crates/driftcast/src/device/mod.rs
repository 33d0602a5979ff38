//! The `driftcast device` commands.

mod adopt;
mod carry;
mod check;
pub mod embedded;
mod export;
mod foreign;
mod inspect;
mod owner;
mod place;
mod ports;
mod rollout_text;
mod run;
mod status;
mod status_text;
mod terms;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::{Args, Subcommand};
use driftcast_core::ClassName;
use driftcast_core::secret::DeviceKey;
use driftcast_core::statement::{GroupName, TrustFile};
use driftcast_store::{Enrolment, Paths, RealDisk, Store};
use tracing::level_filters::LevelFilter;

pub use inspect::report;
pub use place::{DeviceDir, has_entries, has_marker};

use self::adopt::AdoptArgs;
use self::owner::{MakesFloor, as_owner};
use self::status::StatusArgs;
use crate::config::Rereader;
use crate::daemon::{control, settings};
use crate::files;
use crate::link::LinkArgs;
use crate::logging::LogFormat;
use crate::services::{ApiArgs, checks::CheckArgs, hooks::HookArgs};

const DEFAULT_STORAGE_CAP_MB: u64 = 256;

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Enrol a new device in a fleet
    Init(InitArgs),
    /// End the wait of a stopped device whose floor was restored, lost or copied, without a link
    Adopt(AdoptArgs),
    /// Fetch, activate and relay bundles until stopped
    Run(RunArgs),
    /// Check the flags or config of `run`, and change nothing
    Check(RunArgs),
    /// Show each class's version and age, whether or not the daemon is running
    Status(StatusArgs),
    /// Write the bundles that this device holds to a file, to carry to another device
    Export(CarryArgs),
    /// Take in an exported file, with the same checks as any link
    Import(CarryArgs),
}

#[derive(Debug, Args)]
pub struct InitArgs {
    #[command(flatten)]
    pub place: DeviceDir,

    /// The fleet's trust.json, from the issuer
    #[arg(long, value_name = "FILE")]
    pub trust: PathBuf,

    /// This device's key for secret classes, from `issuer device-key`. The device keeps a copy, in place of any other
    #[arg(long, value_name = "FILE")]
    pub key: Option<PathBuf>,

    #[command(flatten)]
    pub keep: Keep,

    #[command(flatten)]
    pub checks: CheckArgs,
}

#[derive(Debug, Args)]
pub struct RunArgs {
    #[command(flatten)]
    pub place: DeviceDir,

    /// The fleet's trust.json, from the issuer
    #[arg(long, value_name = "FILE")]
    pub trust: PathBuf,

    #[command(flatten)]
    pub links: LinkArgs,

    #[command(flatten)]
    pub mirrors: crate::mirror::MirrorArgs,

    #[command(flatten)]
    pub keep: Keep,

    #[command(flatten)]
    pub api: ApiArgs,

    #[command(flatten)]
    pub hooks: HookArgs,

    #[command(flatten)]
    pub checks: CheckArgs,

    /// Spare a battery: beacon rarely, answer last, and relay no other classes. For a device that stays in its place
    // `Node::run_on_battery` says what it gains, and why it is off.
    #[arg(long)]
    pub battery: bool,

    /// The memory that the daemon may use, in millions of bytes [default: its limit, or half of the machine's]
    #[arg(long, value_name = "MB", value_parser = clap::value_parser!(u64).range(16..=100_000_000))]
    pub memory_mb: Option<u64>,

    #[arg(from_global)]
    pub log: LevelFilter,

    #[arg(from_global)]
    pub log_format: LogFormat,
}

/// What a device keeps.
#[derive(Debug, Args)]
pub struct Keep {
    /// Activate only these classes; others are still relayed if they fit [default: all]
    #[arg(long, value_name = "CLASS", value_delimiter = ',')]
    pub class: Vec<ClassName>,

    /// Belong to these groups, and so activate what is published with `--stage group:NAME`
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    pub group: Vec<GroupName>,

    /// The most that the data directory and the floor may hold, in millions of bytes
    #[arg(long, value_name = "MB", default_value_t = DEFAULT_STORAGE_CAP_MB)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=100_000_000))]
    pub storage_cap_mb: u64,
}

#[derive(Debug, Args)]
pub struct CarryArgs {
    #[command(flatten)]
    pub place: DeviceDir,

    /// The file that is carried
    pub file: PathBuf,
}

impl Command {
    pub fn run(self, rereader: Rereader) -> Result<ExitCode> {
        match self {
            Self::Init(args) => init(&args)?,
            Self::Adopt(args) => adopt::adopt(&args, rereader)?,
            Self::Run(args) => run::run(args, rereader)?,
            Self::Check(args) => check::check(&args)?,
            Self::Status(args) => return status::run(&args),
            Self::Export(args) => export::export(&args)?,
            Self::Import(args) => carry::import(&args, rereader)?,
        }
        Ok(ExitCode::SUCCESS)
    }
}

/// The files that `init` is given.
struct Papers {
    trust: TrustFile,
    key: Option<DeviceKey>,
}

impl InitArgs {
    /// Checks the arguments, and changes nothing.
    fn read(&self) -> Result<(Papers, Paths)> {
        let trust = files::read_trust_file(&self.trust)?;
        let key = self.key.as_deref().map(files::read_device_key).transpose()?;
        self.checks.validate(&self.keep.class)?;
        Ok((Papers { trust, key }, self.place.paths_to_claim(&self.trust)?))
    }

    /// This process has `reached` the device that the user calls `paths`.
    fn enrol(&self, papers: &Papers, paths: &Paths, reached: &Paths) -> Result<Enrolment> {
        control::refuse_daemon(&reached.data)?;
        let enrolment = Store::enrol_from(&RealDisk, reached, &papers.trust)?;
        if let Some(key) = &papers.key {
            Store::give_key(&RealDisk, reached, key)?;
            crate::services::api::token::make(&reached.data)?;
        }
        settings::remember(&reached.data, paths, &self.keep.config(), self.place.floor.is_some())?;
        self.checks.remember(&reached.data)?;
        crate::link::keep_spares(&reached.data);
        Ok(enrolment)
    }
}

fn init(args: &InitArgs) -> Result<()> {
    let (papers, paths) = args.read()?;
    let makes_floor = MakesFloor(args.place.has_chosen(&paths));
    let enrolment = as_owner(&paths, makes_floor, |reached| args.enrol(&papers, &paths, reached))?;
    let (data, floor, fleet) = (paths.data.display(), paths.floor.display(), papers.trust.trust.fleet());
    match enrolment {
        Enrolment::Fresh => println!("{data} is enrolled in fleet {fleet}; its floor is in {floor}"),
        Enrolment::AlreadyEnrolled => println!("{data} was already enrolled in fleet {fleet}, and keeps its floor"),
        Enrolment::FloorLost => println!(
            "{data} has run before, but its floor in {floor} is lost or is not the one that it wrote; \
             it will activate only versions that a fresh heartbeat or release vouches for, and needs no other command. \
             If it can hear none, see `driftcast device adopt --help`"
        ),
        Enrolment::Volatile => eprintln!(
            "warning: {floor} is on an overlay in RAM, so after each boot {data} will activate only versions that a \
             fresh heartbeat or release vouches for; give --floor a directory on lasting storage"
        ),
    }
    Ok(())
}
