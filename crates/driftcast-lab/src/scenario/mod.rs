//! A scenario: a fleet, its links, who meets whom, what is published and what goes wrong.
//!
//! [`Spec`] is the file as written and [`Scenario`] is its checked form. Times are microseconds from the start of
//! the run. Contacts and bundles stay where they are until somebody asks for them.

mod check;
mod contacts;
pub mod link;
mod list;
mod rollout;
mod roster;
mod spec;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Read};
use std::ops::Range;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use driftcast_core::statement::{Draw, GroupName};

use self::check::{Location, check};
pub use self::contacts::{CONTACTS_HEADER, ChannelId, Contact, Contacts, Row};
use self::link::Link;
pub use self::list::{List, ListChange};
pub use self::rollout::{Rollout, Stage};
pub use self::roster::{DeviceId, Roster};
pub use self::spec::{
    Action, Behaviour, BundleSpec, FaultSpec, FleetSpec, GroupSpec, HostileSpec, Kind, LinkSpec, ListSpec,
    PromotionSpec, RotationSpec, Spec,
};

pub const SECOND_US: u64 = 1_000_000;
/// The least that `forge-stamped` has in stock, which is far more than a node can remember having refused.
pub const STAMPED_STOCK: u32 = 20_000;
pub const MAX_DEVICES: usize = 10_000_000;
/// Fewer than the product's 23, so stamps are cheap to mint and more forgeries get past them.
pub const DEFAULT_STAMP_BITS: u8 = 20;
/// One sync of a file or directory, as on eMMC flash. It is assumed, not measured.
pub const DEFAULT_SYNC_US: u64 = 5_000;

#[derive(Clone, Debug)]
pub struct Scenario {
    pub spec: Spec,
    pub duration_us: u64,
    pub stamp_bits: u8,
    pub roster: Roster,
    pub groups: Vec<Group>,
    /// In order of name.
    pub links: Vec<Link>,
    pub bundles: Vec<Bundle>,
    pub lists: Vec<List>,
    /// Keys in the file that this version does not know. They may be newer than it, or misspelt.
    pub unknown_keys: Vec<String>,
    hostile_tables: BTreeMap<DeviceId, Vec<usize>>,
    faults: BTreeMap<DeviceId, Vec<Fault>>,
    files: Files,
}

#[derive(Clone, Debug)]
pub struct Group {
    pub kind: Kind,
    pub cap_bytes: Option<u64>,
    /// `None` takes every class.
    pub classes: Option<BTreeSet<String>>,
    pub is_on_battery: bool,
    pub slowdown: f64,
    pub sync_us: u64,
    /// The groups that a stage may name these devices by.
    pub member_of: BTreeSet<GroupName>,
}

#[derive(Clone, Debug)]
pub struct Bundle {
    pub class: String,
    /// `None` is preinstalled.
    pub at_us: Option<u64>,
    pub urgent: bool,
    pub rollout: Option<Rollout>,
}

impl Bundle {
    /// None, unless it is staged or scheduled.
    pub fn stages(&self) -> &[Stage] {
        self.rollout.as_ref().map_or(&[], |rollout| &rollout.stages)
    }

    pub fn not_before_us(&self) -> Option<u64> {
        self.rollout.as_ref()?.not_before_us
    }
}

/// One fault on one device.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fault {
    pub action: Action,
    pub at_us: u64,
    /// May lie after the end of the run.
    pub until_us: u64,
    /// For `old-disk`: when the data directory was copied.
    pub from_us: u64,
    /// For `clock-step`: how far the wall clock moves.
    pub by_ms: i64,
}

/// Where the files that a scenario names are.
#[derive(Clone, Debug)]
enum Files {
    Folder(PathBuf),
    Memory(BTreeMap<String, Bytes>),
}

impl Scenario {
    pub fn load(path: &Path) -> Result<Self> {
        let name = path.display();
        let text = File::open(path).and_then(|file| io::read_to_string(decoded(file)));
        let text = text.with_context(|| format!("cannot read {name}"))?;
        let mut unknown_keys = Vec::new();
        let mut spec: Spec = toml::Deserializer::parse(&text)
            .and_then(|toml| serde_ignored::deserialize(toml, |key| unknown_keys.push(key.to_string())))
            .map_err(|mut error| {
                error.set_input(Some(&text));
                error
            })
            .with_context(|| name.to_string())?;
        if spec.name.is_empty() {
            spec.name = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        }
        let files = Files::Folder(path.parent().unwrap_or(Path::new("")).to_owned());
        let mut place = Location::Key("name");
        let scenario =
            check(spec, files, &mut place).with_context(|| format!("{name}, {}", place.describe(Some(&text))))?;
        Ok(Self { unknown_keys, ..scenario })
    }

    /// `path` is where the scenario was loaded from.
    pub fn warn_of_unknown_keys(&self, path: &Path) {
        for key in &self.unknown_keys {
            eprintln!("warning: {} has the key {key}, which this version does not know", path.display());
        }
    }

    /// A scenario that touches no disk. `files` holds the contacts and bundles under the names that `spec` uses.
    pub fn in_memory(spec: Spec, files: BTreeMap<String, Bytes>) -> Result<Self> {
        let mut place = Location::Key("name");
        check(spec, Files::Memory(files), &mut place).with_context(|| place.describe(None))
    }

    /// [`Self::in_memory`], with contacts in any order.
    pub fn with_rows(spec: Spec, mut bundles: BTreeMap<String, Bytes>, rows: Vec<Row>) -> Result<Self> {
        bundles.insert(spec.contacts.clone(), Row::file(rows)?.into());
        Self::in_memory(spec, bundles)
    }

    /// Writes `scenario.toml` and the files that it names into a folder, and returns the first one's path.
    pub fn save(&self, folder: &Path) -> Result<PathBuf> {
        let bundles = self.spec.bundles.iter().map(|bundle| &bundle.file);
        let lists = self.spec.lists.iter().flat_map(|list| [&list.file, &list.changes]);
        for name in bundles.chain(lists).chain([&self.spec.contacts]) {
            let stays_inside = Path::new(name).components().all(|part| matches!(part, Component::Normal(_)));
            ensure!(stays_inside, "cannot save {name:?}: it would land outside {}", folder.display());
            let path = folder.join(name);
            // Through a temporary file, since the scenario may have been loaded from this very folder.
            let parent = path.parent().unwrap_or(folder);
            fs::create_dir_all(parent).with_context(|| format!("cannot create {}", parent.display()))?;
            let mut copy = tempfile::NamedTempFile::new_in(parent)?;
            io::copy(&mut self.open(name)?, &mut copy).with_context(|| format!("cannot write {}", path.display()))?;
            copy.persist(&path)?;
        }
        let path = folder.join("scenario.toml");
        self.spec.write(&path)?;
        Ok(path)
    }

    /// Streams the contact file.
    pub fn contacts(&self) -> Result<Contacts<'_>> {
        Contacts::new(self, Box::new(decoded(self.open(&self.spec.contacts)?)))
    }

    pub fn read_bundle(&self, index: usize) -> Result<Bytes> {
        let name = &self.spec.bundles[index].file;
        let mut bytes = Vec::new();
        self.open(name)?.read_to_end(&mut bytes).with_context(|| format!("cannot read {name}"))?;
        Ok(bytes.into())
    }

    /// The bundle's length, if its file is there.
    pub fn check_bundle(&self, index: usize) -> Result<u64> {
        let name = &self.spec.bundles[index].file;
        match &self.files {
            Files::Folder(folder) => {
                let path = folder.join(name);
                Ok(fs::metadata(&path).with_context(|| format!("cannot read {}", path.display()))?.len())
            }
            Files::Memory(files) => {
                Ok(files.get(name).with_context(|| format!("there is no file {name}"))?.len() as u64)
            }
        }
    }

    pub fn link_named(&self, name: &str) -> Result<usize> {
        self.links.iter().position(|link| link.name == name).with_context(|| format!("there is no link named {name:?}"))
    }

    /// The device's table. The issuer has none.
    pub fn group(&self, device: DeviceId) -> Option<&Group> {
        self.roster.group(device).map(|index| &self.groups[index])
    }

    /// Every class that has a bundle.
    pub fn classes(&self) -> BTreeSet<&str> {
        self.bundles.iter().map(|bundle| bundle.class.as_str()).collect()
    }

    /// Whether the device activates the class. The issuer takes none.
    pub fn takes(&self, device: DeviceId, class: &str) -> bool {
        self.group(device).is_some_and(|group| group.classes.as_ref().is_none_or(|classes| classes.contains(class)))
    }

    pub fn has_rollouts(&self) -> bool {
        self.bundles.iter().any(|bundle| bundle.rollout.is_some())
    }

    /// The number that decides which shares include the device. It is configuration, so no fault changes it.
    pub fn draw(&self, device: DeviceId) -> Draw {
        self.seed_for(device, "draw", 0).into()
    }

    /// Indexes into `spec.hostile` of the tables that name the device.
    pub fn hostile_tables(&self, device: DeviceId) -> &[usize] {
        self.hostile_tables.get(&device).map_or(&[], Vec::as_slice)
    }

    pub fn is_honest(&self, device: DeviceId) -> bool {
        self.hostile_tables(device).is_empty()
    }

    /// The device's faults that begin within the run, in order.
    pub fn faults(&self, device: DeviceId) -> &[Fault] {
        self.faults.get(&device).map_or(&[], Vec::as_slice)
    }

    /// The stretches of time in which the device runs, in order. Some may be empty.
    pub fn lives(&self, device: DeviceId) -> Vec<Range<u64>> {
        let mut lives = Vec::new();
        let mut up_us = 0;
        for fault in self.faults(device).iter().filter(|fault| fault.action.stops()) {
            lives.push(up_us..fault.at_us);
            up_us = fault.until_us;
        }
        if up_us < self.duration_us {
            lives.push(up_us..self.duration_us);
        }
        lives
    }

    pub fn smallest_mtu(&self) -> Option<usize> {
        self.links.iter().map(|link| link.mtu).min()
    }

    /// A seed for one purpose on one device, so that no draw depends on the order in which devices run.
    pub fn seed_for(&self, device: DeviceId, purpose: &str, number: u64) -> u64 {
        let words = [self.spec.seed, u64::from(device.0), number].into_iter().chain(purpose.bytes().map(u64::from));
        words.fold(0, |seed, word| fastrand::Rng::with_seed(seed ^ word).u64(..))
    }

    fn open(&self, name: &str) -> Result<Box<dyn Read + Send + '_>> {
        Ok(match &self.files {
            Files::Folder(folder) => {
                let path = folder.join(name);
                Box::new(File::open(&path).with_context(|| format!("cannot read {}", path.display()))?)
            }
            Files::Memory(files) => Box::new(&files.get(name).with_context(|| format!("there is no file {name}"))?[..]),
        })
    }
}

/// Text in UTF-8, or in whichever encoding a byte order mark names, as Windows saves it.
pub fn decoded<R: Read>(source: R) -> encoding_rs_io::DecodeReaderBytes<R, Vec<u8>> {
    encoding_rs_io::DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(source)
}

/// Whole microseconds, rounded as the referee rounds them.
pub fn micros(seconds: f64) -> Result<u64> {
    ensure!((0.0..1e12).contains(&seconds), "{seconds} is not a time from 0 to 10^12 s");
    Ok((seconds * 1e6).round_ties_even() as u64)
}

pub fn seconds(micros: u64) -> f64 {
    micros as f64 / 1e6
}

fn share(loss: f64) -> Result<f64> {
    ensure!((0.0..=1.0).contains(&loss), "a loss of {loss} is not a share from 0 to 1");
    Ok(loss)
}
