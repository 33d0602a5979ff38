//! `issuer init`, `join`, `move`, `resume` and `keygen`: the commands that set up a directory or make a key.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, ensure};
use clap::Args;
use driftcast_core::MIN_MTU;
use driftcast_core::statement::{Program, PublicKey};
use driftcast_issuer::{Issuer, IssuerError, Joining, Paths, Proposal, Setup, keys, store};
use driftcast_store::RealDisk;

use super::standby::{self, StandbyArgs, has_heartbeat_key};
use super::{CustodyArgs, IssuerDir, can_publish, entropy, held_keys, now, print_done, public_key, read_keys, roots};
use crate::daemon::control;
use crate::files;

#[derive(Debug, Args)]
struct NewPlace {
    #[command(flatten)]
    place: IssuerDir,

    /// Where to keep the second copy of the history, by which a restore is noticed; leave it out of backups [default: ISSUER.floor]
    #[arg(long, alias = "floor", value_name = "DIR")]
    spare: Option<PathBuf>,

    /// The smallest frame on any of the fleet's links; a release cannot cross a smaller one
    #[arg(long, value_name = "BYTES", default_value_t = MIN_MTU)]
    mtu: usize,

    /// Keep the state in a bucket that several machines share, reached as the AWS_* variables say
    #[arg(long, value_name = "s3://BUCKET/PREFIX")]
    state: Option<String>,
}

impl NewPlace {
    fn paths(&self) -> Result<Paths> {
        self.place.refuse_device()?;
        let mut paths = Paths::beside(&self.place.issuer);
        if let Some(spare) = &self.spare {
            paths.floor = std::path::absolute(spare)?;
            let is_inside = paths.floor.starts_with(std::path::absolute(&paths.dir)?);
            ensure!(
                !is_inside,
                "the spare directory must be outside the issuer's directory, or it is restored with it"
            );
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

    /// The oldest Driftcast that any device of the fleet will run; features that it cannot read are refused
    #[arg(long, value_name = "VERSION", default_value_t = Setup::default().oldest_program)]
    oldest_program: Program,

    /// The public key of a root holder, from `issuer keygen`; may be repeated
    #[arg(long, value_name = "PUBLIC_KEY", value_parser = public_key)]
    root_key: Vec<PublicKey>,

    /// How many root keys to make in ISSUER/keys [default: 1, or 0 with --root-key]
    #[arg(long, value_name = "COUNT")]
    new_root_keys: Option<u8>,

    /// How many root keys must sign each root
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    threshold: u8,

    #[command(flatten)]
    custody: CustodyArgs,
}

impl InitArgs {
    pub fn run(self) -> Result<()> {
        let paths = self.place.paths()?;
        let setup = Setup {
            mtu: self.place.mtu,
            stamp_bits: self.stamp_bits,
            oldest_program: self.oldest_program,
            new_root_keys: self.new_root_keys.unwrap_or(self.root_key.is_empty().into()),
            root_keys: self.root_key,
            threshold: self.threshold,
            custody: self.custody.chosen().unwrap_or_default(),
            store: self.place.state.as_deref().map(store::connect).transpose()?,
        };
        let issuer = Issuer::init(Arc::new(RealDisk), &paths, &setup, now(), &mut entropy)?;
        super::note_home(&issuer);
        if setup.store.is_some() {
            standby::enlist(&self.place.place);
        }
        match issuer.trust() {
            Err(IssuerError::NoRoot(_)) => {
                roots::ask_for_signatures(&Proposal::read(&RealDisk, &paths.proposal())?, &paths.proposal())?
            }
            trust => print_done(
                "the issuer is made",
                &format!("fleet {}: give {} to its devices", trust?.fleet(), paths.trust().display()),
            )?,
        }
        if setup.new_root_keys > 0 && *setup.custody.for_root() != setup.custody {
            eprintln!("note: root keys are plain files, since this machine can use every key in its token");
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

    /// One of the issuer's secret keys, to copy into ISSUER/keys; may be repeated
    #[arg(long, value_name = "FILE")]
    key: Vec<PathBuf>,

    /// The rest of the files that a pattern after --key has matched
    #[arg(hide = true, requires = "key")]
    more_keys: Vec<PathBuf>,

    #[command(flatten)]
    standby: StandbyArgs,
}

impl JoinArgs {
    pub fn run(mut self) -> Result<()> {
        self.key.append(&mut self.more_keys);
        let (file, keys) = (files::read_trust_file(&self.trust)?, read_keys(&self.key)?);
        let joining = match &self.place.state {
            Some(address) => Joining::Sharing(store::connect(address)?),
            None => Joining::Alone { mtu: self.place.mtu },
        };
        let paths = self.place.paths()?;
        self.place.place.refuse_other_user()?;
        refuse_daemon(&paths)?;
        let is_again = self.place.place.open().is_ok();
        let issuer = Issuer::join(Arc::new(RealDisk), &paths, joining, &file, &keys)?;
        if issuer.shared_address().is_none() {
            if !(is_again && issuer.has_joined()?) {
                issuer.report_joined(now())?;
            }
        } else if !self.standby.never_alone && has_heartbeat_key(&issuer) {
            standby::enlist(&self.place.place);
        } else {
            // The machine has joined, and its next write does as well.
            let _ = self.place.place.open().map(|named| named.claim_stripe());
        }
        super::note_home(&issuer);
        let (status, given, keys) = (issuer.status()?, keys, held_keys(&issuer));
        print_done(
            "this machine has joined",
            &format!("joined fleet {} at epoch {}", status.trust.fleet(), status.trust.epoch()),
        )?;
        let root = status.trust.root();
        let listed = || root.release_keys.iter().map(|it| &it.key).chain(&root.root_keys).chain([&root.heartbeat_key]);
        for (path, key) in self.key.iter().zip(&given).filter(|(_, key)| listed().all(|it| *it != key.public())) {
            if keys.iter().all(|held| held.public() != key.public()) {
                eprintln!("note: {} is not in force, so it was left out", driftcast_issuer::keys::shown(path));
                continue;
            }
            eprintln!(
                "warning: the trust file does not list {}. It is kept as unlisted-*.key in {}, in case a later root \
                 does. If it is another fleet's key, delete that copy",
                driftcast_issuer::keys::shown(path),
                paths.keys().display()
            );
        }
        if status.is_restored {
            eprintln!(
                "note: no class is confirmed, or takes a routine publication, until it has been published with --urgent"
            );
        }
        if !can_publish(status.trust.root(), &keys) {
            eprintln!("note: nothing can be published here until a release key is added, or made by a rotation");
        }
        Ok(())
    }
}

#[derive(Debug, Args)]
pub struct MoveArgs {
    #[command(flatten)]
    place: IssuerDir,

    /// Move although the old bucket does not answer; first make sure that no machine can ever write to it again
    #[arg(long = "without-bucket", alias = "without-store")]
    without_store: bool,

    /// Where to keep the state from now on, reached as the AWS_* variables say
    #[arg(long, value_name = "s3://BUCKET/PREFIX")]
    state: String,
}

impl MoveArgs {
    pub fn run(self) -> Result<()> {
        let issuer = self.place.open()?;
        let store = store::connect(&self.state)?;
        // With --without-bucket one address may stand for two servers, of which the daemon has the old one.
        if self.without_store || issuer.shared_address() != Some(store.address()) {
            refuse_daemon(issuer.paths())?;
        }
        let issuer = if self.without_store { issuer.without_store() } else { issuer };
        let moved = issuer.move_to(store)?;
        if has_heartbeat_key(&moved) {
            standby::enlist(&self.place);
        }
        let print = |line: &str| print_done("the state has moved", line);
        print(&format!("the state is now in {}; add machines with `driftcast issuer join --state`", self.state))?;
        print("back up this directory again: an earlier backup would need this command once more")?;
        super::status::warn(&moved)
    }
}

/// A daemon would go on using the store that it started with.
fn refuse_daemon(paths: &Paths) -> Result<()> {
    let is_running = control::is_listening(&paths.relay().data);
    ensure!(!is_running, "stop `driftcast issuer run` first, and start it again with the AWS_* variables");
    Ok(())
}

#[derive(Debug, Args)]
pub struct ResumeArgs {
    #[command(flatten)]
    place: IssuerDir,

    /// Go on with the staged and scheduled releases too, since none of them was cancelled
    #[arg(long)]
    keep_rollouts: bool,
}

impl ResumeArgs {
    pub fn run(self) -> Result<()> {
        let issuer = self.place.open()?;
        let describe = |(class, staged): &(_, _)| format!("\n  {class} {}", super::rollout::describe(staged));
        let doubted: String = issuer.rollouts_in_doubt()?.iter().map(describe).collect();
        ensure!(
            doubted.is_empty() || self.keep_rollouts,
            "nothing was resumed, since that would bring back any of these rollouts that was cancelled after the \
             backup:{doubted}\nIf `driftcast device status` on a gateway still shows each, pass --keep-rollouts. \
             Otherwise this issuer lacks a release, so publish each class with --urgent"
        );
        issuer.resume()?;
        super::boot::note(&issuer);
        print_done("the issuer has resumed", "resumed; make sure that no other copy of this issuer is ever used")?;
        super::status::warn(&issuer)
    }
}

#[derive(Debug, Args)]
pub struct KeygenArgs {
    /// Where to write the secret key; it must not exist
    key_file: PathBuf,

    #[command(flatten)]
    custody: CustodyArgs,
}

impl KeygenArgs {
    pub fn run(self) -> Result<()> {
        ensure!(!self.key_file.exists(), "{} already exists", self.key_file.display());
        let mut made = keys::NewKeys::new(&RealDisk);
        let key = made.generate(&self.custody.chosen().unwrap_or_default(), "key", &mut entropy)?;
        keys::write(&RealDisk, &self.key_file, &key)?;
        made.keep();
        print_done("the key is saved", &hex::encode(PublicKey::from(&key).0))
    }
}
