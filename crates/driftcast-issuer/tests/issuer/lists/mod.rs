//! Lists: their log, their signing, and what they refuse.

mod explorer;
mod recovery;
mod refusals;

use driftcast_core::patch::list::{Editor, Files};
use driftcast_issuer::lists::{Change, Id, List, Order, Pace, Round, Seen};
use driftcast_issuer::{Issuer, Publication};
use driftcast_store::FakeDisk;

use crate::support::{Rig, class, exported};

fn ids(texts: &str) -> Vec<Id> {
    texts.split_whitespace().map(|id| id.parse().unwrap()).collect()
}

fn change(texts: &str, pace: Pace, removes: Option<Seen>) -> Change {
    Change { order: Order { service: "fuel".into(), pace, removes }, ids: ids(texts) }
}

/// What a device finds listed once it has all that the issuer would send.
fn on_devices(issuer: &Issuer) -> Vec<Id> {
    let [base, urgent] = ["cards", "cards+urgent"].map(|part| exported(issuer, part).unwrap().1);
    let mut listed = Vec::from_iter(Editor::open(Files { base, urgent }).unwrap().ids());
    listed.sort();
    listed
}

/// One process that has the list `cards` open.
struct Desk<'a> {
    rig: &'a Rig,
    list: List,
}

impl<'a> Desk<'a> {
    fn create(rig: &'a Rig, first: &str) -> Self {
        Self { rig, list: rig.issuer.create_list(&class("cards"), "billing", ids(first), &|| rig.tick()).unwrap().0 }
    }

    fn open(rig: &'a Rig) -> Self {
        let list = rig.issuer.list(&class("cards")).unwrap();
        list.download().unwrap();
        Self { rig, list }
    }

    fn record(&self, change: Change) -> Seen {
        self.list.record([&change], self.rig.tick()).unwrap()
    }

    fn add(&self, texts: &str, pace: Pace) -> Seen {
        let seen = self.record(change(texts, pace, None));
        self.list.upload().map(|()| seen).unwrap()
    }

    fn remove(&self, texts: &str, pace: Pace) {
        self.record(change(texts, pace, Some(self.list.seen())));
        self.list.upload().unwrap();
    }

    fn sign(&self, round: Round) -> Vec<Publication> {
        self.list.sign(round, &|| self.rig.tick()).unwrap()
    }

    /// Returns what devices then have.
    fn sign_all(&self) -> Vec<Id> {
        self.sign(Round::Routine);
        self.sign(Round::Urgent);
        on_devices(&self.rig.issuer)
    }
}

/// Two named machines of one bucket.
fn pair(seed: u64, bucket: &FakeDisk) -> [Rig; 2] {
    let mut names = ["a", "b"].into_iter();
    Rig::new(seed).share(bucket).map(|mut rig| {
        rig.issuer = rig.issuer.on_machine(names.next().unwrap());
        rig
    })
}

#[test]
fn an_urgent_change_takes_one_small_urgent_release_and_a_routine_one_waits_for_the_base() {
    let rig = Rig::new(1);
    let desk = Desk::create(&rig, "a b");
    desk.add("c", Pace::Routine);
    desk.add("d", Pace::Urgent);
    desk.add("e", Pace::Urgent);
    let [made] = &desk.sign(Round::Urgent)[..] else { panic!("the two must share one release") };
    assert!(made.record.urgent && made.record.patch_bytes.is_some_and(|bytes| bytes < 30));
    assert_eq!(rig.issuer.log().unwrap().audit.lines.pop().unwrap().note.unwrap().as_str(), "fuel added 2");
    assert_eq!(on_devices(&rig.issuer), ids("a b d e"));
    assert!(desk.sign(Round::Routine).iter().all(|made| !made.record.urgent));
    assert_eq!(on_devices(&rig.issuer), ids("a b c d e"));
    assert!([Round::Urgent, Round::Routine].iter().all(|round| desk.list.backlog(*round, false).unwrap().is_empty()));
}

#[test]
fn a_late_removal_spares_a_later_addition_even_of_a_listed_id() {
    let rig = Rig::new(1);
    let desk = Desk::create(&rig, "a b");
    let removal = change("a b", Pace::Urgent, Some(desk.list.seen()));
    desk.add("a", Pace::Routine);
    desk.record(removal.clone());
    assert_eq!(desk.sign_all(), ids("a"));
    desk.add("b", Pace::Routine);
    desk.record(removal);
    assert_eq!(desk.sign_all(), ids("a b"));
}

#[test]
fn a_listed_id_that_is_added_urgently_reaches_a_device_whose_base_is_old() {
    let rig = Rig::new(1);
    let desk = Desk::create(&rig, "a");
    let base = rig.exported("cards").unwrap().1;
    desk.add("b", Pace::Routine);
    desk.sign_all();
    desk.add("b", Pace::Urgent);
    desk.sign(Round::Urgent);
    let urgent = rig.exported("cards+urgent").unwrap().1;
    assert!(Editor::open(Files { base, urgent }).unwrap().contains(&ids("b")[0]));
}

#[test]
fn bulk_goes_in_the_base_and_a_few_urgent_bytes_tell_of_it() {
    let rig = Rig::new(1);
    let (desk, many) = (Desk::create(&rig, ""), String::from_iter((0..5_000).map(|n| format!("{n:016} "))));
    desk.add(&many, Pace::Bulk);
    assert!(desk.sign(Round::Urgent).is_empty());
    let [base, notice] = &desk.sign(Round::Routine)[..] else { panic!("a notice must follow the base") };
    assert!(!base.record.urgent && notice.record.urgent && notice.record.bundle_bytes < 50);
    assert_eq!(on_devices(&rig.issuer), ids(&many));
    desk.remove("0000000000004999", Pace::Routine);
    assert_eq!((desk.sign_all().len(), desk.list.ids().len()), (4_999, 4_999));
}

#[test]
fn a_quota_is_counted_from_the_log_for_each_service_and_frees_up_after_a_day() {
    let rig = Rig::new(1);
    Desk::create(&rig, "").add("a b", Pace::Urgent);
    let (desk, mut quotas) = (Desk::open(&rig), driftcast_issuer::lists::Quotas::default());
    let mut paces = || {
        let mut changes = ["c d", "c", "d", "e"].map(|texts| change(texts, Pace::Urgent, None));
        changes[3].order.service = "gate".into();
        quotas.apply(&desk.list, changes.iter_mut().map(|change| (change, 3)), rig.tick());
        changes.map(|change| change.order.pace)
    };
    assert_eq!(paces(), [Pace::Bulk, Pace::Urgent, Pace::Bulk, Pace::Urgent]);
    rig.clock.set(driftcast_core::Timestamp(rig.tick().0 + 8_640_000));
    assert_eq!(paces(), [Pace::Urgent, Pace::Urgent, Pace::Bulk, Pace::Urgent]);
}

#[test]
fn many_commands_leave_few_files_and_lose_nothing() {
    let bucket = FakeDisk::new(0);
    let machines = pair(1, &bucket);
    Desk::create(&machines[0], "");
    for number in 0..200 {
        let desk = Desk::open(&machines[number % 2]);
        desk.add(&format!("{number:03}"), Pace::Routine);
        desk.list.tend().unwrap();
    }
    for disk in [&bucket, &machines[0].disk] {
        let count = disk.files().iter().filter(|(path, _)| path.to_string_lossy().contains("lists/cards")).count();
        assert!(count < 80, "{count} files");
    }
    machines[1].wipe();
    assert_eq!(Desk::open(&machines[1]).list.ids().len(), 200);
}

#[test]
fn a_state_stays_short_and_exact_however_many_machines_have_written() {
    let bucket = FakeDisk::new(0);
    let [a, b] = pair(1, &bucket);
    let desk = Desk::create(&a, "");
    let job = |id: &str| {
        // A machine is known by its name, so each of these is a new one.
        let list = b.issuer.clone().on_machine(format!("job {}", b.tick().0)).list(&class("cards")).unwrap();
        list.record([&change(id, Pace::Routine, None)], b.tick()).and_then(|_| list.upload()).unwrap();
    };
    (0..30).for_each(|number| job(&format!("{number:02}")));
    desk.list.download().unwrap();
    let seen = desk.list.seen();
    job("01");
    desk.list.download().unwrap();
    let machines = std::collections::BTreeSet::from_iter(desk.list.history(None).map(|it| it.machine));
    assert!(machines.len() > 30 && seen.to_tag(&class("cards")).len() < 300 && desk.list.has_seen(&seen));
    desk.record(change("00 01 29", Pace::Routine, Some(seen)));
    assert_eq!(Vec::from_iter(ids("00 01 29").iter().map(|id| desk.list.has(id))), [false, true, false]);
}

/// Signs the urgent part, and lets another process do `meanwhile` between the making of its file and the commit.
fn sign_around(desk: &Desk<'_>, meanwhile: impl Fn(&Desk<'_>)) {
    let readings = std::cell::Cell::new(0);
    let clock = || {
        // The clock is read when a round begins, and then for each release.
        if readings.replace(readings.get() + 1) == 1 {
            meanwhile(&Desk::open(desk.rig));
        }
        desk.rig.tick()
    };
    desk.list.sign(Round::Urgent, &clock).unwrap();
    assert!(readings.get() > 1);
}

#[test]
fn an_addition_is_not_lost_to_an_urgent_removal_that_is_being_signed() {
    let rig = Rig::new(1);
    let desk = Desk::create(&rig, "a");
    desk.remove("a", Pace::Urgent);
    sign_around(&desk, |other| {
        other.add("a", Pace::Routine);
        other.sign(Round::Routine);
    });
    assert_eq!(desk.sign_all(), ids("a"));
}

#[test]
fn a_removal_is_not_lost_to_an_urgent_addition_that_is_being_signed() {
    let rig = Rig::new(1);
    let desk = Desk::create(&rig, "");
    desk.add("a", Pace::Urgent);
    sign_around(&desk, |other| {
        other.remove("a", Pace::Routine);
        other.sign(Round::Routine);
    });
    assert_eq!(desk.sign_all(), []);
}
