//! Seeded histories of writers and signers under faults, checked against a model that knows nothing of stamps.
//!
//! Each addition has a service of its own, so the log's history says which additions a remover had seen.

use std::collections::BTreeSet;
use std::sync::Arc;

use driftcast_core::Timestamp;
use driftcast_issuer::lists::{Change, Id, List, Order, Pace, Round, Seen};
use driftcast_issuer::store::Directory;
use driftcast_issuer::{Issuer, IssuerError};
use driftcast_store::FakeDisk;
use driftcast_store::disk::Snapshot;

use super::{Desk, on_devices, pair};
use crate::support::{Rig, START, class};

const IDS: usize = 8;
const STEPS: usize = 60;

struct Addition {
    id: Id,
    machine: usize,
    /// Whether it must outlive every fault to come.
    is_safe: bool,
    is_urgent: bool,
}

struct Removal {
    id: Id,
    saw: BTreeSet<String>,
    is_safe: bool,
}

struct World {
    rng: fastrand::Rng,
    bucket: Option<FakeDisk>,
    machines: Vec<Rig>,
    /// Two processes on each machine.
    lists: Vec<[Option<List>; 2]>,
    backups: Vec<Snapshot>,
    additions: Vec<Addition>,
    removals: Vec<Removal>,
    /// The states that have been read, with the additions in each.
    states: Vec<(Seen, BTreeSet<String>)>,
    story: Vec<String>,
    /// Each bulk addition also has these ids, which are too many for the urgent part.
    mass: Vec<Id>,
}

impl World {
    fn new(seed: u64, is_shared: bool, mass: usize) -> Self {
        let bucket = is_shared.then(|| FakeDisk::new(seed));
        let machines = bucket.as_ref().map_or_else(|| vec![Rig::new(seed)], |bucket| pair(seed, bucket).into());
        Desk::create(&machines[0], "");
        machines.iter().for_each(|rig| Desk::open(rig).list.prepare(false).unwrap());
        let (lists, rng) = (machines.iter().map(|_| [None, None]).collect(), fastrand::Rng::with_seed(seed));
        let backups = machines.iter().map(|rig| rig.disk.snapshot(&rig.paths.dir)).collect();
        let (additions, removals, states, story) = Default::default();
        let mass = (0..mass).map(|number| number.to_string().parse().unwrap()).collect();
        Self { rng, bucket, machines, lists, backups, additions, removals, states, story, mass }
    }

    fn issuer(&self, machine: usize) -> Result<Issuer, IssuerError> {
        let (rig, name) = (&self.machines[machine], ["a", "b"][machine]);
        let bucket = || Arc::new(self.bucket.clone().unwrap());
        let connect = |_: &str| Ok(Arc::new(Directory::new(bucket(), "/bucket/catalog".into())) as _);
        Ok(Issuer::open_with(Arc::new(rig.disk.clone()), &rig.paths.dir, connect)?.on_machine(name))
    }

    /// The additions of `id` that no removal can have taken back. A state that has one of a machine's additions may stand for
    /// that machine's earlier ones too, even if its reader failed to read them.
    fn standing(&self, id: &Id) -> impl Iterator<Item = (usize, &Addition)> {
        let is_spared = move |number: usize| {
            let machine = self.additions[number].machine;
            let mut later = (number..self.additions.len()).filter(|it| self.additions[*it].machine == machine);
            !later.any(|later| self.removals.iter().any(|it| it.id == *id && it.saw.contains(&name(later))))
        };
        self.additions.iter().enumerate().filter(move |(number, it)| it.id == *id && is_spared(*number))
    }

    fn step(&mut self) {
        let (machine, process) = (self.rng.usize(..self.machines.len()), self.rng.usize(..2));
        let (disk, fault) = (self.machines[machine].disk.clone(), self.rng.u8(..12));
        // The clocks disagree, and sometimes go back.
        self.machines[machine].clock.set(Timestamp(START.0 + self.story.len() as u64 * 500 + self.rng.u64(..3_000)));
        match (fault, &self.bucket) {
            (0 | 1, _) => disk.stop_after(self.rng.u64(..120)),
            (2, _) => disk.fail_after(self.rng.u64(..40), 1),
            (3 | 4, Some(bucket)) => bucket.stop_after(self.rng.u64(..3).pow(4)),
            _ => {}
        }
        self.story.push(format!("machine {machine}, process {process}, fault {fault}"));
        let list = self.lists[machine][process].take();
        if let Some(list) = list.or_else(|| self.issuer(machine).and_then(|it| it.known_list(&class("cards"))).ok()) {
            let outcome = self.act(machine, &list, fault < 3);
            self.story.last_mut().unwrap().push_str(&format!(" -> {outcome:?}"));
            self.lists[machine][process] = Some(list);
        }
        self.bucket.iter().for_each(FakeDisk::heal);
        match fault {
            0 => disk.power_cut(),
            5 => self.backups[machine] = disk.snapshot(&self.machines[machine].paths.dir),
            6 => disk.restore(&self.backups[machine]),
            _ => disk.heal(),
        }
        if matches!(fault, 0 | 1 | 6) {
            self.lists[machine] = [None, None];
        }
    }

    fn act(&mut self, machine: usize, list: &List, is_disk_failing: bool) -> Result<(), IssuerError> {
        let (id, rig) = (format!("id{}", self.rng.usize(..IDS)).parse::<Id>().unwrap(), &self.machines[machine]);
        let pace = self.rng.choice([Pace::Urgent, Pace::Urgent, Pace::Routine, Pace::Bulk]).unwrap();
        let action = self.rng.u8(..11);
        self.story.last_mut().unwrap().push_str(&format!(": action {action}, {id}, {pace}"));
        let change = |service, removes| Change { order: Order { service, pace, removes }, ids: vec![id.clone()] };
        // A change that only one folder has is acknowledged as only here, and a restore of that folder may lose it.
        let is_safe = |uploaded: Result<(), IssuerError>| !is_disk_failing || uploaded.is_ok();
        match action {
            0..3 => {
                let mut change = change(name(self.additions.len()), None);
                change.ids.extend(self.mass.iter().filter(|_| pace == Pace::Bulk).cloned());
                self.additions.push(Addition { id, machine, is_safe: false, is_urgent: pace == Pace::Urgent });
                list.record([&change], rig.tick())?;
                self.additions.last_mut().unwrap().is_safe = is_safe(list.upload());
            }
            3 | 4 => {
                let _ = list.download();
                self.states.push((list.seen(), list.history(None).map(|it| it.change.order.service).collect()));
            }
            5 | 6 => {
                let _ = list.download();
                let recent = self.states.iter().rev().take(3).filter(|(seen, _)| list.has_seen(seen));
                let Some((seen, saw)) = self.rng.choice(Vec::from_iter(recent)).cloned() else { return Ok(()) };
                let change = change("remover".into(), Some(seen));
                self.removals.push(Removal { id, saw, is_safe: false });
                list.record([&change], rig.tick())?;
                self.removals.last_mut().unwrap().is_safe = is_safe(list.upload());
            }
            7 => list.tend()?,
            _ => {
                let round = if action == 8 { Round::Routine } else { Round::Urgent };
                let is_alone = self.bucket.is_some() && self.rng.u8(..3) == 0;
                let sign = if is_alone { List::sign_alone } else { List::sign };
                sign(list, round, &|| rig.tick())?;
                if round == Round::Urgent {
                    self.check_signed(machine, list, is_alone);
                }
            }
        }
        Ok(())
    }

    /// After an urgent round, devices find each urgent addition that its signer had.
    fn check_signed(&self, machine: usize, list: &List, is_alone: bool) {
        self.machines[machine].disk.heal();
        self.bucket.iter().for_each(FakeDisk::heal);
        let issuer = self.issuer(machine).unwrap().only_looking();
        let issuer = if is_alone { issuer.without_store() } else { issuer };
        let is_sent = issuer.export_with_gaps().is_ok_and(|it| it.lacking.is_empty() && it.parcel.statements.len() > 2);
        if !is_sent {
            return;
        }
        let (listed, known) =
            (on_devices(&issuer), BTreeSet::from_iter(list.history(None).map(|it| it.change.order.service)));
        for id in BTreeSet::from_iter(self.additions.iter().map(|it| &it.id)) {
            let is_due = |(number, it): (usize, &Addition)| it.is_safe && known.contains(&name(number)) && it.is_urgent;
            let is_due = self.standing(id).any(is_due);
            assert!(!is_due || listed.contains(id), "{id} is not in {listed:?} after\n{}", self.story.join("\n"));
        }
    }

    fn finish(self) {
        let (story, open) = (self.story.join("\n"), |machine| self.issuer(machine).unwrap());
        for machine in 0..self.machines.len() {
            open(machine).finish().unwrap();
            open(machine).tend_lists().into_iter().for_each(|(_, list)| drop(list.unwrap()));
        }
        // The second machine is lost with its disk.
        self.machines[1..].iter().for_each(|rig| rig.disk.wipe());
        let (issuer, clock) = (open(0), || self.machines[0].tick());
        let list = issuer.list(&class("cards")).unwrap();
        for round in [Round::Routine, Round::Urgent, Round::Routine] {
            list.sign(round, &clock).unwrap_or_else(|error| panic!("{error} after\n{story}"));
        }
        assert!(
            [Round::Routine, Round::Urgent].iter().all(|it| list.backlog(*it, false).unwrap().is_empty()),
            "{story}"
        );
        let (listed, mut logged) = (on_devices(&issuer), list.ids());
        logged.sort();
        assert_eq!(listed, logged, "{story}");
        let classes = issuer.classes().unwrap();
        assert!(classes.iter().all(|it| it.conflict.is_none() && it.vouched), "{classes:?} after\n{story}");
        for id in BTreeSet::from_iter(self.additions.iter().map(|it| &it.id)) {
            let is_removed = |(number, it): (usize, &Addition)| {
                it.id != *id
                    || self.removals.iter().any(|it| it.is_safe && it.id == *id && it.saw.contains(&name(number)))
            };
            assert!(listed.contains(id) || !self.standing(id).any(|(_, it)| it.is_safe), "{id} is lost after\n{story}");
            assert!(
                !listed.contains(id) || !self.additions.iter().enumerate().all(is_removed),
                "{id} stays after\n{story}"
            );
        }
    }
}

fn name(addition: usize) -> String {
    format!("adder{addition}")
}

/// `LIST_SEEDS=5000` explores further.
fn explore(is_shared: bool, mass: usize) {
    for seed in 0..std::env::var("LIST_SEEDS").map_or(25, |seeds| seeds.parse().unwrap()) {
        println!("seed {seed}");
        let mut world = World::new(seed, is_shared, mass);
        (0..STEPS).for_each(|_| world.step());
        world.finish();
    }
}

#[test]
fn no_acknowledged_change_is_lost_in_a_directory() {
    explore(false, 0);
}

#[test]
fn no_acknowledged_change_is_lost_between_two_machines() {
    explore(true, 0);
}

#[test]
fn no_acknowledged_change_is_lost_between_bases_that_were_signed_apart() {
    explore(true, 2_001);
}
