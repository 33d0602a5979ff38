//! The operator of a real issuer, who runs `driftcast issuer publish` on schedule.
//!
//! Every issuer machine has one. A bundle is published on the first machine that is up, and each operator records the
//! publication once the issuer's log shows it, so the record has it even if that machine then dies.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use driftcast_core::parcel::Parcel;
use driftcast_core::sha256;
use driftcast_store::locked;
use serde::Deserialize;

use super::program::Program;
use super::{Report, Reporter};
use crate::fleet::clock::Clock;
use crate::fleet::peers::Peers;
use crate::harness::Setup;
use crate::record::{Digest, EventKind};

const RETRY_EVERY: Duration = Duration::from_millis(500);

pub struct Operator {
    pub setup: Arc<Setup>,
    pub program: Arc<Program>,
    pub peers: Arc<Peers>,
    pub clock: Clock,
    pub reporter: Reporter,
    /// When this life of the host began.
    pub began_us: u64,
}

/// A line of `issuer log --json`.
#[derive(Deserialize)]
struct Logged {
    class: String,
    version: u64,
    sha256: Digest,
}

impl Operator {
    /// Starts a thread for each class, so that a large bundle holds up no other class. `recorded` are the bundles that
    /// an earlier life of the host has recorded.
    pub fn start(self, recorded: &BTreeSet<(usize, usize)>) {
        let told = self.setup.preinstall.payloads.iter().map(|payload| sha256(&payload.bytes));
        let (told, operator) = (Arc::new(Mutex::new(told.collect::<BTreeSet<_>>())), Arc::new(self));
        let bundles = &operator.setup.scenario.bundles;
        for class in operator.setup.scenario.classes() {
            let of_class = (0..bundles.len()).filter(|&bundle| bundles[bundle].class == class).enumerate();
            let due: Vec<_> = (of_class.filter(|(_, bundle)| !recorded.contains(&(*bundle, 0))))
                .filter_map(|(place, bundle)| Some((bundles[bundle].at_us?, place, bundle)))
                .collect();
            let (operator, told) = (operator.clone(), told.clone());
            thread::spawn(move || {
                for (at_us, place, bundle) in due {
                    thread::sleep(operator.clock.until(at_us));
                    if operator.see_to(at_us, place, bundle) && !operator.setup.scenario.spec.hostile.is_empty() {
                        let outcome = operator.tell_the_hostile(&mut locked(&told));
                        outcome.unwrap_or_else(|error| operator.reporter.trouble(operator.clock.now_us(), &error));
                    }
                }
            });
        }
    }

    /// Waits until the bundle, which has this place in its class, is published. Says whether that was done here.
    fn see_to(&self, at_us: u64, place: usize, bundle: usize) -> bool {
        let class = &self.setup.scenario.bundles[bundle].class;
        let (mut is_ours, mut has_complained) = (false, false);
        loop {
            let mut attempt = || {
                // At the moment itself nobody can have published it, and reading the log would make the release late.
                let is_the_moment = !is_ours && self.clock.now_us() < at_us + self.clock.span_us(RETRY_EVERY);
                let logged = if is_the_moment { None } else { self.logged(class)?.into_iter().nth(place) };
                if logged.is_some() || self.peers.hears_a_lower_host(self.began_us) {
                    return Ok(logged);
                }
                is_ours = true;
                self.publish(bundle).map(Some)
            };
            match attempt() {
                Ok(Some(Logged { class, version, sha256 })) => {
                    self.reporter.record(at_us, EventKind::Published { bundle, class, version, sha256 });
                    return is_ours;
                }
                Err(error) if !std::mem::replace(&mut has_complained, true) => {
                    self.reporter.trouble(self.clock.now_us(), &error);
                }
                Ok(None) | Err(_) => {}
            }
            thread::sleep(RETRY_EVERY);
        }
    }

    fn logged(&self, class: &str) -> Result<Vec<Logged>> {
        let lines = self.program.ask_issuer("log", &["--json".as_ref()])?;
        let mut all = serde_json::Deserializer::from_slice(&lines).into_iter().collect::<Result<Vec<Logged>, _>>()?;
        all.retain(|logged| logged.class == class);
        Ok(all)
    }

    fn publish(&self, bundle: usize) -> Result<Logged> {
        let (about, file) = (&self.setup.scenario.bundles[bundle], tempfile::NamedTempFile::new()?);
        fs::write(&file, self.setup.scenario.read_bundle(bundle)?)?;
        let mut words: Vec<&OsStr> = vec![about.class.as_ref(), file.path().as_ref(), "--json".as_ref()];
        // A scenario means what it lists.
        words.extend(["--allow-private-key", "--allow-shrink", "--allow-similar-class"].map(OsStr::new));
        words.extend(about.urgent.then_some(OsStr::new("--urgent")));
        let printed = self.program.ask_issuer("publish", &words).or_else(|error| {
            // That goes for a bundle that reverses a revocation too, and its refusal ends with the flag to pass.
            let Some(versions) = error.to_string().rsplit_once("pass --if-version ").map(|it| it.1.to_owned()) else {
                return Err(error);
            };
            self.program.ask_issuer("publish", &[&words[..], &["--if-version".as_ref(), versions.as_ref()]].concat())
        });
        Ok(serde_json::from_slice(&printed?)?)
    }

    /// `told` has the hashes of the payloads that every host has already.
    fn tell_the_hostile(&self, told: &mut BTreeSet<[u8; 32]>) -> Result<()> {
        let folder = tempfile::tempdir()?;
        let file = folder.path().join("export");
        self.program.ask_issuer("export", &[file.as_ref()])?;
        let mut parcel = Parcel::from_bytes(&fs::read(&file)?)?;
        parcel.payloads.retain(|payload| told.insert(sha256(&payload.bytes)));
        self.reporter.report(Report::Published(parcel));
        Ok(())
    }
}
