//! The order of merges changes nothing that is reported, for three machines that publish apart and overhear a delegate.

use std::sync::Arc;

use driftcast_format::statement::ReleaseKey;
use driftcast_format::{ClassName, Timestamp, Version};
use driftcast_store::{Access, Disk, FakeDisk};
use fastrand::Rng;

use super::state::State;
use super::status::{self, Conflict};
use super::suspicion;
use crate::history::Mark;
use crate::store::Directory;
use crate::{Change, Issuer, IssuerError, Joining, Paths, Setup, keys};

const START: Timestamp = Timestamp(180_000_000_000);

fn class() -> ClassName {
    "list".parse().unwrap()
}

/// Three machines that share a bucket, and a delegate of the class.
fn signers(rng: &mut Rng) -> ([Issuer; 3], Issuer) {
    let (paths, disk) = (Paths::beside("/issuer"), FakeDisk::new(0));
    let mut entropy = || std::array::from_fn(|_| rng.u8(..));
    let setup = Setup { stamp_bits: 1, ..Setup::default() };
    let first = Issuer::init(Arc::new(disk.clone()), &paths, &setup, START, &mut entropy).unwrap();
    let key = keys::generate(&mut entropy);
    let change = Change { delegate: vec![ReleaseKey::new((&key).into(), vec![class()])], ..Change::default() };
    first.accept(&first.propose(&change, &[], START, &mut entropy).unwrap()).unwrap();
    disk.create_dir_all("/bucket".as_ref(), Access::Public).unwrap();
    let bucket = Arc::new(Directory::new(Arc::new(disk.clone()), "/bucket/catalog".into()));
    let file = first.move_to(bucket.clone()).unwrap().trust().unwrap().into();
    let machines = [(); 3].map(|()| {
        let other = FakeDisk::new(0);
        let issuer = Issuer::join(Arc::new(other.clone()), &paths, Joining::Sharing(bucket.clone()), &file, &[]);
        other.restore(&disk.snapshot(&paths.keys()));
        issuer.unwrap()
    });
    (machines, Issuer::join(Arc::new(FakeDisk::new(0)), &paths, Joining::Alone { mtu: 200 }, &file, &[key]).unwrap())
}

/// Each signer revokes once, and may go on for long enough that a replica drops that mark.
fn work_apart(rng: &mut Rng, machines: &[Issuer; 3], delegate: &Issuer) {
    let (mut now, mut turns) = (START, [0, 1, 2, 3]);
    rng.shuffle(&mut turns);
    for turn in turns {
        let signer = match turn {
            0 => machines[0].clone(),
            3 => delegate.clone(),
            _ => machines[turn].without_store(),
        };
        let listener = machines[rng.usize(..3)].without_store();
        let count = [1, 2, 12, 70][rng.usize(..4)];
        for number in 1..=count {
            now.0 += 100;
            let is_urgent = number == 1 || signer.is_without_store() || rng.u8(..8) == 0;
            let publish = |is_urgent| signer.publish(&class(), now.0.to_string().into(), is_urgent, now);
            // A revocation that was only overheard leaves a conflict, which refuses routine releases.
            let publication = match publish(is_urgent) {
                Err(IssuerError::Unreviewed { .. }) => publish(true),
                publication => publication,
            };
            let release = publication.unwrap().release;
            if (number == count && turn == 3) || rng.u8(..3) == 0 {
                listener.adopt(&signer.trust().unwrap(), &[release], None).unwrap();
            }
        }
    }
}

#[derive(Debug, PartialEq)]
struct Report {
    winner: Mark,
    conflict: Option<Conflict>,
    refuses_routine: bool,
    suspected: Option<Version>,
}

#[test]
fn merging_is_commutative_associative_and_idempotent_in_what_it_reports() {
    for seed in 0..12 {
        let mut rng = Rng::with_seed(seed);
        let (machines, delegate) = signers(&mut rng);
        work_apart(&mut rng, &machines, &delegate);
        let (machine, states) = (&machines[0].0, machines.each_ref().map(|it| it.0.cached().unwrap()));
        let merge = |one: &State, other: &State| one.clone().merge(other.clone(), &machine.stores).unwrap();
        let report = |state: &State| {
            let ledger = machine.verify(state.clone()).unwrap();
            Report {
                winner: ledger.classes[&class()].newest.0.clone(),
                conflict: status::conflict(&ledger, &class()),
                refuses_routine: state.history(&class()).unreviewed(&ledger.trusts(&class())).is_some(),
                suspected: suspicion::suspected(&ledger, &machine.stores).remove(&class()),
            }
        };
        let all = merge(&merge(&states[0], &states[1]), &states[2]);
        let expected = report(&all);
        for [a, b, c] in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
            let (order, [a, b, c]) = (format!("seed {seed}, order {a}{b}{c}"), [a, b, c].map(|at| &states[at]));
            assert_eq!(report(&merge(a, a)), report(a), "{order}");
            assert_eq!(report(&merge(a, b)), report(&merge(b, a)), "{order}");
            assert_eq!(report(&merge(&merge(a, b), c)), expected, "{order}");
            assert_eq!(report(&merge(a, &merge(b, c))), expected, "{order}");
            assert_eq!(report(&merge(&all, a)), expected, "{order}");
            // As after a lost race, the store has moved on before the merge could be written there.
            let moved_on = State { generation: all.generation + 1, ..a.clone() };
            assert_eq!(report(&merge(&moved_on, &all)), expected, "{order}");
        }
    }
}
