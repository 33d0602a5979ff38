//! `issuer publish` and `export`.

use std::collections::BTreeSet;
use std::io::{IsTerminal, Read, Write, stderr, stdout};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use driftcast_core::{Bytes, ClassName, MAX_BUNDLE_BYTES, Version};
use driftcast_issuer::{Follows, IssuerError, Publication, Record, Stage, keys};
use driftcast_store::RealDisk;

use super::report::{doubts, list};
use super::{Place, now};
use crate::files;

/// The slowest link that Driftcast is built for.
const SLOW_LINK_BPS: u64 = 4000;
/// A version further ahead than this comes from a clock that was set back, which waiting would not mend.
const LONGEST_LEAD_CS: u64 = 500;
/// Spares a large bundle a second reading.
const MAX_KEY_FILE_BYTES: usize = 4096;

#[derive(Debug, Args)]
pub struct PublishArgs {
    #[command(flatten)]
    place: Place,

    /// The class: 1 to 32 letters, digits, dots, dashes or underscores; a new name makes a new class
    class: ClassName,

    /// The bundle, of 100 MB at most
    file: PathBuf,

    /// Send it ahead of everything that is not urgent
    #[arg(long)]
    urgent: bool,

    /// Sign the content of a gzip file, so that later versions can travel as small patches
    #[arg(long)]
    decompress: bool,

    /// Print JSON, for programs
    #[arg(long)]
    json: bool,
}

impl PublishArgs {
    pub fn run(self) -> Result<()> {
        let issuer = self.place.open()?;
        anyhow::ensure!(
            self.file.exists() || !Path::new(self.class.as_str()).is_file(),
            "there is no file {}, but there is a file {}; the class comes first, then the file",
            self.file.display(),
            self.class
        );
        let bundle = self.read().with_context(|| format!("bundle {}", self.file.display()))?;
        let is_gzip = !self.decompress && bundle.starts_with(&files::GZIP_START);
        let progress = |stage| {
            if !self.json || stderr().is_terminal() {
                eprintln!("{}...", doing(stage));
            }
        };
        let bundle = Bytes::from(bundle);
        let Publication { record, follows, .. } = loop {
            match issuer.publish_with_progress(&self.class, bundle.clone(), self.urgent, now(), &progress) {
                // The clock is right, but a rotation came after it was read.
                Err(IssuerError::ClockBehind) if issuer.trust()?.root().issued <= now() => {}
                outcome => break outcome?,
            }
        };
        wait_for_clock(record.version);
        match follows {
            Follows::Own => {}
            Follows::Heard(version) => eprintln!(
                "note: this replaces version {version}, which was signed elsewhere. Unless a delegate signed that, or \
                 this issuer before it lost state, a key was stolen: run `driftcast issuer revoke`."
            ),
            Follows::Unknown => eprintln!(
                "note: this issuer does not know the last version of {}. If that is higher, because the clock is \
                 behind or a key was stolen, devices will refuse this one. `driftcast issuer status` says so once \
                 `issuer run` has heard it.",
                self.class
            ),
        }
        // A patch shows that the class is not new. The release is out by now, so an unreadable log is no failure.
        if record.patch_bytes.is_none() {
            let earlier =
                issuer.history().unwrap_or_default().into_iter().filter(|other| other.version < record.version);
            let known: BTreeSet<_> = earlier.map(|other| other.class).collect();
            if !known.is_empty() && !known.contains(&self.class) {
                eprintln!("note: {} is a new class here; the others are {}", self.class, list(&Vec::from_iter(known)));
            }
        }
        if record.bundle_bytes == 0 {
            eprintln!("note: {} is empty, so devices will activate an empty bundle", self.file.display());
        }
        if is_gzip {
            eprintln!(
                "note: {} is gzip, which hides what changed, so every version may cost each device the whole {}. \
                 With --decompress, devices get the content instead, and later versions travel as small patches.",
                self.file.display(),
                airtime(record.whole_bytes),
            );
        }
        let text = if self.json { serde_json::to_string(&record)? } else { summary(&record) };
        Ok(writeln!(stdout(), "{text}")?)
    }

    fn read(&self) -> Result<Vec<u8>> {
        let bytes = files::read(&self.file, MAX_BUNDLE_BYTES)?;
        let is_key =
            bytes.len() <= MAX_KEY_FILE_BYTES && self.file.is_file() && keys::read(&RealDisk, &self.file).is_ok();
        anyhow::ensure!(!is_key, "it is a secret key, and anyone in range can read a bundle");
        if !self.decompress {
            return Ok(bytes);
        }
        let mut content = Vec::new();
        let mut gzip = flate2::read::MultiGzDecoder::new(&bytes[..]).take(MAX_BUNDLE_BYTES + 1);
        gzip.read_to_end(&mut content).context("--decompress needs an intact gzip file")?;
        let fits = content.len() as u64 <= MAX_BUNDLE_BYTES;
        anyhow::ensure!(fits, "its content has more than the limit of {MAX_BUNDLE_BYTES} bytes");
        Ok(content)
    }
}

fn doing(stage: Stage) -> &'static str {
    match stage {
        Stage::Comparing => "comparing with the previous version",
        Stage::Compressing => "compressing",
        Stage::Coding => "coding and checking",
        Stage::Signing => "signing",
    }
}

fn summary(record: &Record) -> String {
    let Record { class, version, bundle_bytes, .. } = record;
    let urgent = if record.urgent { ", urgent" } else { "" };
    let patch = match record.patch_bytes {
        None => "none; every device fetches the whole".into(),
        Some(0) => "none needed; the bytes are those of the previous version".into(),
        Some(bytes) => airtime(bytes),
    };
    let (sha256, whole) = (hex::encode(record.sha256), airtime(record.whole_bytes));
    format!(
        "published {class} version {version}{urgent}\n  \
         sha256  {sha256}\n  bundle  {bundle_bytes} bytes\n  whole   {whole}\n  patch   {patch}"
    )
}

/// Over 100 publications a second push the counter ahead of the clock. An issuer that then lost all of its state
/// would use those versions again, so the command does not return until the clock has passed its version.
fn wait_for_clock(version: Version) {
    if let Some(lead_cs) = version.counter().checked_sub(now().0).filter(|lead_cs| *lead_cs <= LONGEST_LEAD_CS) {
        std::thread::sleep(Duration::from_millis(10 * (lead_cs + 1)));
    }
}

/// A size, and the least time that it takes on the slowest link.
fn airtime(bytes: u64) -> String {
    let time = match (bytes * 8) as f64 / SLOW_LINK_BPS as f64 {
        seconds @ ..120.0 => format!("{seconds:.1} s"),
        seconds @ ..7200.0 => format!("{:.1} min", seconds / 60.0),
        seconds => format!("{:.1} h", seconds / 3600.0),
    };
    format!("{bytes} bytes ({time} at {} kbps)", SLOW_LINK_BPS / 1000)
}

#[derive(Debug, Args)]
pub struct ExportArgs {
    #[command(flatten)]
    place: Place,

    /// The file to write
    parcel: PathBuf,
}

impl ExportArgs {
    pub fn run(self) -> Result<()> {
        let issuer = self.place.open()?;
        let mut parcel = issuer.export()?;
        match issuer.heartbeat(now()) {
            // A delegate has no heartbeat key.
            Err(IssuerError::NoKey { .. }) => {}
            heartbeat => parcel.statements.push(heartbeat?),
        }
        doubts(&issuer)?.iter().for_each(|doubt| eprintln!("warning: {doubt}"));
        let (bytes, path) = (parcel.to_bytes(), self.parcel.display());
        let len = bytes.len();
        files::write_parcel(&self.parcel, bytes)?;
        Ok(writeln!(stdout(), "wrote {len} bytes to {path}")?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_version_is_in_the_past_by_the_time_it_is_reported_unless_the_clock_was_set_back() {
        let ahead = Version::new(1, now().0 + 30);
        wait_for_clock(ahead);
        assert!(now().0 > ahead.counter());

        let far_ahead = Version::new(1, now().0 + 60_000);
        wait_for_clock(far_ahead);
        assert!(now().0 < far_ahead.counter());
    }
}
