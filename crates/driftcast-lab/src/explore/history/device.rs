//! One device, and the audit of what it shows.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use driftcast_core::node::ClassState;
use driftcast_core::statement::{Release, Trust};
use driftcast_core::{Bytes, ClassName};
use driftcast_issuer::ClassReport;
use driftcast_store::{Access, Disk, Paths, Store};

use super::machine::{Backup, Machine};
use super::member::{Clocks, Member};
use super::oracle::{Held, Oracle, Publication, require};
use super::{DELEGATED_CLASS, Level, Parts};

/// A device that has just met the issuer has a heartbeat that is younger than this.
const FRESH_S: f64 = 90.0;

/// What a device's data or floor holds.
#[derive(Clone, Default)]
pub(super) struct Stored {
    held: Held,
    /// Whether a daemon began it on a bare mount point, so that it gives only minimums at each start.
    is_makeshift: bool,
}

pub(super) struct Device {
    pub machine: Machine<Stored>,
    pub member: Member,
    name: String,
    trust: Trust,
    /// What it must not go back from.
    had: Held,
    /// When it came by each publication that it has, or last started with a loss of memory.
    since_ms: BTreeMap<usize, i64>,
    /// Whether its clock has ever been wrong.
    pub has_erred: bool,
    /// Whether it remembers a time at which its clock was right.
    has_the_time: bool,
    /// Whether its floor was ever lost, copied or out.
    pub is_floorless: bool,
    is_card_out: bool,
    /// The floor on the card while that is out, and otherwise the one on the mount point under it.
    hidden_floor: Option<Backup<Stored>>,
    /// The classes that it has shown since its disk was last tampered with.
    must_keep: BTreeSet<ClassName>,
}

fn paths() -> Paths {
    Paths::beside("/device")
}

impl Device {
    pub fn enrol(number: usize, trust: Trust, true_ms: i64) -> Result<Self> {
        let machine = Machine::new([paths().data, paths().floor]);
        machine.disk.set_identity(0);
        Store::enrol(&machine.disk, &paths(), &trust)?;
        let (name, (had, since_ms)) = (format!("device {number}"), Default::default());
        let mut device = Self {
            machine,
            member: Member::new(number),
            name,
            trust,
            had,
            since_ms,
            has_erred: false,
            has_the_time: true,
            is_floorless: false,
            is_card_out: false,
            hidden_floor: None,
            must_keep: BTreeSet::new(),
        };
        device.restart(true_ms)?;
        Ok(device)
    }

    pub fn restart(&mut self, true_ms: i64) -> Result<()> {
        self.machine.cut_power();
        // A floor on a bare mount point gives only minimums at each start.
        if self.is_card_out && self.machine.disk.list(&paths().floor).is_err() {
            self.machine.disk.create_dir_all(&paths().floor, Access::Public)?;
            self.machine.contents.floor.is_makeshift = true;
        }
        if self.machine.contents.floor.is_makeshift {
            self.must_keep.clear();
        }
        self.member.note_restart(self.machine.has_hardware_clock);
        self.machine.start(true_ms, &paths(), &self.trust, self.member.config.clone())
    }

    /// Puts back `parts` of a backup, or with none loses them.
    pub fn restore(&mut self, backup: Option<&Backup<Stored>>, parts: Parts, level: Level, true_ms: i64) -> Result<()> {
        self.machine.restore(backup, parts);
        self.member.note_tampering();
        self.has_the_time &= parts == Parts::Floor || !self.has_erred;
        self.since_ms.clear();
        self.must_keep.clear();
        if parts != Parts::Data {
            match backup.filter(|_| level == Level::Blocks) {
                // An old floor with its old inodes looks like a good one.
                Some(backup) => {
                    self.machine.disk.set_identity(backup.identity);
                    if !self.machine.contents.floor.is_makeshift {
                        self.forget();
                    }
                }
                None => {
                    self.machine.disk.set_identity(true_ms as u64);
                    self.is_floorless = true;
                }
            }
        }
        self.restart(true_ms)
    }

    /// What a daemon wrote on the bare mount point is there again when the card is next out.
    pub fn swap_card(&mut self, true_ms: i64) -> Result<()> {
        let uncovered = self.hidden_floor.replace(self.machine.back_up()?);
        self.machine.restore(uncovered.as_ref(), Parts::Floor);
        self.member.note_tampering();
        uncovered.iter().for_each(|floor| self.machine.disk.set_identity(floor.identity));
        (self.is_card_out, self.is_floorless) = (!self.is_card_out, true);
        self.since_ms.clear();
        self.must_keep.clear();
        if !self.is_card_out {
            // The card's floor is an original, so only the data can show what came while it was out.
            self.forget();
        }
        self.restart(true_ms)
    }

    /// A device that did not have the time could not tell whether what it heard meanwhile came before its date.
    pub fn regain_the_time(&mut self) {
        if !std::mem::replace(&mut self.has_the_time, true) {
            self.since_ms.values_mut().for_each(|since_ms| *since_ms = i64::MAX);
        }
    }

    /// From now on, holds the device only to what its disk shows.
    pub fn forget(&mut self) {
        let contents = &self.machine.contents;
        self.had = contents.floor.held.clone();
        for (class, held) in &contents.data.held {
            self.had.entry(class.clone()).and_modify(|had| *had = *held.max(had)).or_insert(*held);
        }
    }

    fn shown(&self, release: &Release) -> Option<Bytes> {
        self.machine.disk.peek(&paths().active(&release.class))
    }

    /// It has what an issuer that has met it calls current or a suspected theft. Without its floor it may still be waiting.
    pub fn check_agrees(&self, report: &ClassReport, true_ms: i64, oracle: &Oracle) -> Result<()> {
        let mut newest = self.machine.node().newest_releases();
        let current = newest.find(|it| (&it.class, it.version) == (&report.class, report.version));
        let due = current.map_or(report.version, |current| self.member.version_in(current, true_ms, oracle));
        let has = self.had.get(&report.class).map(|(version, _)| *version);
        let is_suspected = has.is_some() && has == report.suspected_theft;
        require(self.is_floorless || has == Some(due) || is_suspected, "silent", || {
            format!("{} has {has:?}, and no alarm says that it differs from {report:?}", self.name)
        })
    }

    /// It would pass `--max-age` in a class, having just met an issuer that has always been sound.
    pub fn check_fresh(&self, class: &ClassName, true_ms: i64) -> Result<()> {
        let status = self.machine.node().status(self.machine.now(true_ms)).classes.remove(class);
        let is_fresh = status.as_ref().is_some_and(|status| {
            let is_confirmed = status.confirmed_age_s.is_some_and(|age_s| age_s < FRESH_S);
            status.missing_urgent_version.is_none()
                && (status.state == ClassState::Retired || (status.state == ClassState::Current && is_confirmed))
        });
        require(is_fresh || self.is_floorless || self.has_erred, "stale", || format!("{} has {status:?}", self.name))
    }

    /// After the calm, it has each last publication, with its exact age, and freshly confirmed unless it is a delegate's.
    pub fn check_settled(&self, true_ms: i64, last: &[Publication]) -> Result<()> {
        let classes = self.machine.node().status(self.machine.now(true_ms)).classes;
        last.iter().try_for_each(|Publication { release, bundle, at_ms, .. }| {
            let status = classes.get(&release.class);
            let is_settled = status.is_some_and(|status| {
                status.state == ClassState::Current
                    && status.age_s == Some((true_ms - at_ms) as f64 / 1e3)
                    && (status.confirmed_age_s < Some(FRESH_S) || release.class.as_str() == DELEGATED_CLASS)
            });
            let detail = || format!("{} ends with {status:?}, not {} {}", self.name, release.class, release.version);
            require(is_settled && self.shown(release).as_ref() == Some(bundle), "convergence", detail)
        })
    }

    pub fn audit(&mut self, true_ms: i64, is_issuer_sound: bool, oracle: &Oracle) -> Result<()> {
        let status = self.machine.node().status(self.machine.now(true_ms));
        let is_makeshift = self.machine.contents.floor.is_makeshift;
        // With any other floor, a device may show only what its next start would find.
        let inspect = if is_makeshift { driftcast_store::inspect_running } else { driftcast_store::inspect };
        let found = inspect(&self.machine.disk, &paths())?.state;
        let shown: BTreeSet<_> = found.active.iter().map(|it| it.class.clone()).collect();
        require(self.must_keep.is_subset(&shown), "durable", || format!("{} has lost an activation", self.name))?;
        let was_shown = std::mem::replace(&mut self.must_keep, shown);
        for (class, version) in std::mem::take(&mut self.machine.activated) {
            let newest = self.machine.node().newest_releases().find(|it| it.class == class);
            if let Some((release, place)) = newest.and_then(|newest| newest.at(version).zip(oracle.identify(newest))) {
                self.member.check_shown(&self.name, &release, place, true_ms, oracle)?;
            }
        }
        self.machine.contents.data.held.clear();
        for (class, status) in &status.classes {
            let (name, active) = (format!("{}: {class}", self.name), found.active.iter().find(|it| it.class == *class));
            require(status.version == active.filter(|it| !it.retires).map(|it| it.version), "status", || {
                format!("{name} misreports its version")
            })?;
            let Some(active) = active else { continue };
            let held = (active.version, oracle.check_content(&name, active, self.shown(active))?);
            self.member.check_shown(&name, active, held.1, true_ms, oracle)?;
            if let Some(had) = self.had.insert(class.clone(), held) {
                oracle.check_move(&name, had, held, active)?;
                if was_shown.contains(class) && oracle.must_report(had, held) {
                    let (sent, trust) = (self.machine.export()?.statements, self.machine.node().trust());
                    let mut releases = sent.iter().filter_map(|statement| trust.verify_release(statement).ok());
                    require(releases.any(|it| oracle.identify(&it) == Some(had.1)), "silent", || {
                        format!("{name} gave up an urgent release for a plain revocation of keys, and does not say so")
                    })?;
                }
            }
            // A retirement leaves nothing in the data by which an old floor could be noticed.
            self.machine.contents.data.held.extend((!active.retires).then(|| (class.clone(), held)));
            self.machine.contents.floor.held.insert(class.clone(), held);
            let since_ms = *self.since_ms.entry(held.1).or_insert(true_ms);
            if self.has_the_time {
                oracle.check_ages(&name, status, held.1, since_ms, true_ms)?;
            }
        }
        let are_sound = is_issuer_sound && !self.has_erred;
        let clocks = Clocks { true_ms, is_synchronised: self.machine.is_synchronised, are_sound };
        self.member.check_waits(&self.name, self.machine.node(), &status, clocks, oracle)
    }
}
