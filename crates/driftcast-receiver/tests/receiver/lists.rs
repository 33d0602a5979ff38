//! Lists, with every answer held against the issuer's own.

use driftcast_core::Bytes;
use driftcast_core::statement::ReleaseKey;
use driftcast_issuer::IssuerError;
use driftcast_issuer::lists::{Change, Id, List, ListRefusal, Order, Pace, Round};
use driftcast_receiver::{Doubt, Taken, Trouble, Verdict};

use crate::chip::{BLOCK_BYTES, Chip};
use crate::support::station::{RADIO, Station};
use crate::support::{class, revocation};
use crate::yard::{CLASS, Gate, Yard};

struct Office {
    yard: Yard,
    list: List,
    gate: Gate,
    rng: fastrand::Rng,
}

fn random_ids(rng: &mut fastrand::Rng, count: usize) -> Vec<Id> {
    (0..count).map(|_| format!("{:032x}", rng.u128(..)).parse().unwrap()).collect()
}

impl Office {
    fn new(first: Vec<Id>) -> Self {
        let yard = Yard::new(1);
        yard.marking(true).create_list(&class("badges"), "office", first, &|| yard.time()).unwrap();
        let gate = yard.gate_with(Chip::new(1024), &[Taken::File(CLASS), Taken::List("badges")]);
        Self { list: yard.rig.issuer.list(&class("badges")).unwrap(), yard, gate, rng: fastrand::Rng::with_seed(9) }
    }

    fn change(&mut self, ids: &[Id], pace: Pace, is_removal: bool) {
        self.yard.relay.pass(1_000_000);
        let order = Order { service: "office".into(), pace, removes: is_removal.then(|| self.list.seen()) };
        self.list.record([&Change { order, ids: ids.into() }], self.yard.time()).unwrap();
        let round = if pace == Pace::Urgent { Round::Urgent } else { Round::Routine };
        self.list.sign(round, &|| self.yard.time()).unwrap();
    }

    /// Lets the gate hear four fifths of the beam, until it has all that is on it.
    fn deliver(&mut self) {
        let newest = |part: &str| self.yard.rig.exported(part).unwrap().0.version;
        let version = Some(newest("badges").max(newest("badges+urgent")));
        for _ in 0..40 {
            let air = self.yard.air(60);
            self.gate.hear(air.iter().filter(|_| self.rng.f64() >= 0.2));
            let status = self.gate.receiver.status("badges", self.gate.now).unwrap();
            if status.version == version && !status.is_behind && status.age_s.is_some_and(|age_s| age_s <= 61) {
                return;
            }
        }
        panic!("{:?}", self.gate.receiver.status("badges", self.gate.now));
    }

    fn answer(&mut self, id: &Id) -> Verdict {
        self.gate.receiver.look_up("badges", id, self.gate.now, None)
    }
}

#[test]
fn a_list_of_3000_ids_is_answered_rightly_through_folds_and_trims() {
    let mut rng = fastrand::Rng::with_seed(1);
    let mut known = random_ids(&mut rng, 2990);
    known.extend(["7", "4000123412341234", "AB12", "Zoë Ng", &"x".repeat(128)].map(|text| text.parse().unwrap()));
    let (mut office, mut longest) = (Office::new(known.clone()), [0; 2]);
    let mut shrank = [false; 2];
    for round in 0..24 {
        let (added, mut listed) = (random_ids(&mut rng, [1, 3, 250][round % 3]), office.list.ids());
        rng.shuffle(&mut listed);
        office.change(&listed[..added.len()], if round % 4 == 0 { Pace::Urgent } else { Pace::Routine }, true);
        office.change(&added, Pace::Urgent, false);
        office.deliver();
        let sample = Vec::from_iter((0..30).map(|_| known[rng.usize(..known.len())].clone()));
        for id in added.iter().take(9).chain(&listed[..9]).chain(&known[2990..2995]).chain(&sample) {
            let expected = if office.list.has(id) { Verdict::Listed } else { Verdict::Clear };
            assert_eq!(office.answer(id), expected, "round {round}: {id}");
        }
        known.extend(added);
        for (place, part) in ["badges", "badges+urgent"].into_iter().enumerate() {
            let len = office.yard.rig.exported(part).unwrap().0.len;
            (shrank[place], longest[place]) = (shrank[place] || len < longest[place], longest[place].max(len));
        }
    }
    assert_eq!(shrank, [true; 2], "each file was written afresh; the longest were {longest:?}");

    let mut truck = Station::device(&office.yard.rig.trust());
    let files = |it: &Station| ["badges", "badges+urgent"].map(|part| it.active(part));
    office.yard.relay.meet_until(&mut truck, RADIO, |it| files(it).iter().all(Option::is_some));
    let signed: [Option<Bytes>; 2] = ["badges", "badges+urgent"].map(|part| Some(office.yard.rig.exported(part)?.1));
    assert!(files(&truck) == signed, "an ordinary device takes the same list");
}

#[test]
fn no_id_is_clear_while_the_list_is_missing_old_damaged_or_known_to_lack_a_revocation() {
    let ids = random_ids(&mut fastrand::Rng::with_seed(2), 60);
    let (mut office, good, cannot) = (Office::new(ids[..20].into()), &ids[59], Verdict::CannotTell);
    assert_eq!(office.answer(good), cannot(Doubt::Missing));
    office.deliver();
    let Gate { receiver, now, .. } = &mut office.gate;
    assert_eq!(receiver.look_up("badges", good, *now, Some(120)), Verdict::Clear);
    assert_eq!(receiver.look_up(CLASS, good, *now, None), cannot(Doubt::NotTaken));
    office.gate.restart();
    assert_eq!(office.gate.receiver.look_up("badges", good, office.gate.now, Some(120)), cannot(Doubt::TooOld));

    // A relay passes on the statements and withholds the symbols.
    office.change(&ids[20..50], Pace::Urgent, false);
    office.gate.hear(office.yard.air(30).iter().filter(|(_, frame)| frame[0] < 0x20));
    office.gate.restart();
    assert_eq!([office.answer(good), office.answer(&ids[0])], [cannot(Doubt::LacksUrgent), Verdict::Listed]);
    office.deliver();
    assert_eq!([office.answer(good), office.answer(&ids[20])], [Verdict::Clear, Verdict::Listed]);

    for block in office.gate.chip.cells().bytes.chunks_mut(BLOCK_BYTES).filter(|it| it.starts_with(b"driftcast list")) {
        block[99] ^= 1;
    }
    assert_eq!(office.answer(good), cannot(Doubt::Damaged));
    office.deliver();
    assert_eq!([office.answer(good), office.answer(&ids[20])], [Verdict::Clear, Verdict::Listed]);
}

#[test]
fn a_list_that_outgrows_small_devices_is_still_signed_and_they_say_so_until_it_shrinks() {
    let ids = random_ids(&mut fastrand::Rng::with_seed(3), 5001);
    let mut office = Office::new(ids[..10].into());
    let refused = office.yard.marking(true).create_list(&class("cards"), "office", ids.clone(), &|| office.yard.time());
    assert!(matches!(refused, Err(IssuerError::List(_, ListRefusal::TooLongForSmall))));
    office.deliver();

    office.change(&ids[10..5000], Pace::Urgent, false);
    assert!(office.yard.rig.issuer.classes().unwrap().iter().any(|report| report.has_outgrown_small));
    office.gate.hear(&office.yard.air(60));
    assert_eq!(office.answer(&ids[10]), Verdict::CannotTell(Doubt::LacksUrgent));
    assert_eq!(office.gate.receiver.status("badges", office.gate.now).unwrap().trouble, Some(Trouble::NotSmall));

    office.change(&ids[20..5000], Pace::Routine, true);
    office.change(&ids[19..20], Pace::Routine, true);
    office.deliver();
    assert_eq!([10, 19, 20].map(|place| office.answer(&ids[place])), [Verdict::Listed, Verdict::Clear, Verdict::Clear]);
}

#[test]
fn a_gate_that_cannot_follow_the_newest_root_calls_no_id_clear() {
    cannot_follow(8, "regional-office-route-bans");
    cannot_follow(13, "a");
}

/// A root that revokes a key also gives ten delegates so many classes each, which makes too many bytes or too many names.
fn cannot_follow(count: usize, stem: &str) {
    let ids = random_ids(&mut fastrand::Rng::with_seed(4), 2);
    let mut office = Office::new(ids[..1].into());
    office.deliver();
    let classes = |n: usize| Vec::from_iter((0..count).map(|m| class(&format!("{stem}{n}-{m}"))));
    let delegate = Vec::from_iter((0..10).map(|n| ReleaseKey::new(office.yard.rig.key().public(), classes(n))));
    office.yard.rig.rotate(&driftcast_issuer::Change { delegate, ..revocation() });
    office.gate.hear(&office.yard.air(120));
    office.gate.restart();
    assert_eq!(
        [office.answer(&ids[0]), office.answer(&ids[1])],
        [Verdict::Listed, Verdict::CannotTell(Doubt::Unreadable)]
    );
}
