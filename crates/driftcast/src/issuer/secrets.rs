//! `issuer device-key`, `evict` and `replace-master-key`, and what `--secret` does first.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use driftcast_core::MAX_BUNDLE_BYTES;
use driftcast_core::secret::{KEY_CLASS, Serial};
use driftcast_issuer::{Eviction, Issuer, Keys};

use super::publish::airtime;
use super::{IssuerDir, NoteArgs, Reach, departure, entropy, now, print_done};
use crate::files;

/// Keys of this size take three minutes of the slowest link, so they still leave a revocation its ten.
const LARGE_KEYS_BYTES: u64 = 90_000;

/// Makes the master key, if the fleet has none yet.
pub(super) fn begin(issuer: &Issuer) -> Result<()> {
    if issuer.begin_secrets(now(), &mut entropy)? {
        eprintln!(
            "note: made the master key of the secret classes in {}. Back it up, and copy it to every other machine that \
             publishes",
            issuer.paths().master_key().display()
        );
    }
    Ok(())
}

#[derive(Debug, Args)]
pub struct DeviceKeyArgs {
    #[command(flatten)]
    reach: Reach,

    /// The device's number, from 0 to 16777215. Give each device its own, and keep a list of them
    serial: Serial,

    /// The file to write, for `driftcast device init --key`
    file: PathBuf,
}

impl DeviceKeyArgs {
    pub fn run(self) -> Result<()> {
        let is_device_key = || files::check_len(&self.file, 0).is_ok() || files::read_device_key(&self.file).is_ok();
        let file = self.file.display();
        anyhow::ensure!(
            !self.file.exists() || is_device_key(),
            "{file} exists and is no device's key; give another name"
        );
        self.reach.with_issuer(|issuer| {
            begin(issuer)?;
            files::write_private(&self.file, issuer.device_key(self.serial)?.to_text().as_bytes())?;
            print_done("the key is written", &format!("the key of serial {} is in {file}", self.serial))
        })
    }
}

#[derive(Debug, Args)]
pub struct EvictArgs {
    #[command(flatten)]
    reach: Reach,

    /// The devices' numbers. With none, the keys are only signed again
    serial: Vec<Serial>,

    /// Print the evicted serials, one to a line, and sign nothing
    #[arg(long, conflicts_with_all = ["serial", "keys", "all"])]
    list: bool,

    /// After a restore: also keep the evictions in this file, which is active/driftcast.keys of an up-to-date device
    #[arg(long, value_name = "FILE")]
    keys: Option<PathBuf>,

    /// After a restore: vouch that no serial was ever evicted but these, and those that this issuer still knows
    #[arg(long)]
    all: bool,

    #[command(flatten)]
    note: NoteArgs,
}

impl EvictArgs {
    pub fn run(self) -> Result<()> {
        if self.list {
            return self.reach.with_reader(|issuer| {
                issuer.evicted()?.iter().try_for_each(|serial| print_done("nothing is changed", &serial.to_string()))
            });
        }
        let read =
            |file: &PathBuf| files::read(file, MAX_BUNDLE_BYTES).with_context(|| format!("--keys {}", file.display()));
        let keys = self.keys.as_ref().map(read).transpose()?.map(Into::into);
        let eviction = Eviction { serials: self.serial.iter().copied().collect(), keys, is_complete: self.all };
        self.reach.with_issuer(|issuer| report(issuer, &self.note.on(issuer).evict(&eviction, now())?))
    }
}

#[derive(Debug, Args)]
pub struct ReplaceArgs {
    #[command(flatten)]
    place: IssuerDir,

    /// Confirm that no device will read a new secret release until it has been given a new key
    #[arg(long, required = true)]
    cut_off_every_device: bool,

    #[command(flatten)]
    note: NoteArgs,
}

impl ReplaceArgs {
    pub fn run(self) -> Result<()> {
        let issuer = self.place.open()?;
        report(&issuer, &self.note.on(&issuer).replace_master_key(now(), &mut entropy)?)?;
        eprintln!(
            "note: copy {} to every other machine that publishes. Then publish each secret file again, run `driftcast \
             list resume` for each secret list, and give each device a new key",
            issuer.paths().master_key().display()
        );
        Ok(())
    }
}

fn report(issuer: &Issuer, Keys { evicted, publication }: &Keys) -> Result<()> {
    let record = &publication.record;
    if record.whole_bytes > LARGE_KEYS_BYTES {
        eprintln!(
            "warning: the keys have grown large. At twice this size, a 4 kbps link no longer brings them and a secret \
             revocation within ten minutes. Evict in batches, and see \"When the keys grow large\" in docs/secrets.md"
        );
    }
    let (version, count, size) = (record.version, evicted.len(), airtime(record.whole_bytes));
    let text = format!("published {KEY_CLASS} version {version}, urgent\n  evicted {count} in all\n  keys    {size}");
    print_done("the keys are signed and saved", &text)?;
    if issuer.is_without_store() {
        eprintln!(
            "warning: until this machine has the bucket again, the others may publish for the evicted devices too"
        );
        return Ok(departure::wait_for_neighbour(issuer, record)?);
    }
    for silent in issuer.silent_standbys().unwrap_or_default() {
        eprintln!(
            "warning: {} is silent, and may publish for the evicted devices until it has the bucket",
            silent.name
        );
    }
    Ok(())
}
