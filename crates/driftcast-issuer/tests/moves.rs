//! Moving the state to a bucket, and following it there.

mod support;

use std::sync::Arc;

use driftcast_issuer::{Issuer, IssuerError, Joining};
use driftcast_store::FakeDisk;
use support::{Rig, bucket, class, exported, versions};

fn join(rig: &Rig, of: &Rig, buckets: &FakeDisk, address: &str) -> Result<Issuer, IssuerError> {
    let joining = Joining::Sharing(bucket::at(buckets, address));
    Issuer::join(Arc::new(rig.disk.clone()), &rig.paths, joining, &of.handed_out().into(), &[])
}

#[test]
fn a_machine_that_follows_the_state_to_a_new_bucket_brings_its_revocation_from_the_outage() {
    let (buckets, [v1, deny]) = (FakeDisk::new(2), versions());
    let [first, second] = Rig::new(1).share(&buckets);
    first.publish("list", &v1);
    second.issuer.without_store().publish(&class("list"), deny.clone(), true, second.tick()).unwrap();
    let moved = first.issuer.without_store().move_to(bucket::at(&buckets, "/new")).unwrap();
    join(&second, &first, &buckets, "/new").unwrap();
    assert_eq!(exported(&moved, "list").unwrap().1, deny);

    let stranger = Rig::new(3);
    stranger.issuer.move_to(bucket::at(&buckets, "/other")).unwrap();
    second.disk.remove_tree(&second.paths.floor);
    for (of, address) in [(&first, "/new"), (&stranger, "/other")] {
        assert!(matches!(join(&second, of, &buckets, address), Err(IssuerError::Exists(_))));
    }
}

#[test]
fn a_move_into_a_bucket_that_is_in_use_keeps_what_others_have_noted_there() {
    let (buckets, [v1]) = (FakeDisk::new(2), versions());
    let [first, second] = Rig::new(1).share(&buckets);
    first.publish("list", &v1);
    second.issuer.report_twin_root(&second.trust().roots()[0]).unwrap();
    let moved = first.issuer.without_store().move_to(bucket::at(&buckets, "/bucket")).unwrap();
    assert!(moved.status().unwrap().has_twin_roots);
}

#[test]
fn a_move_or_a_join_that_is_cut_short_at_any_point_works_or_can_be_run_again() {
    let names_bucket = |rig: &Rig| {
        let settings = rig.disk.peek(&rig.paths.dir.join("settings.json")).unwrap_or_default();
        String::from_utf8_lossy(&settings).contains("/bucket")
    };
    for operations in 0.. {
        let (rig, buckets, [v1]) = (Rig::new(1), FakeDisk::new(2), versions());
        rig.publish("list", &v1);
        let mut other = rig.stolen();
        other.disk = FakeDisk::new(3);
        let open = |rig: &Rig| {
            Issuer::open_with(Arc::new(rig.disk.clone()), &rig.paths.dir, |_| Ok(bucket::at(&buckets, "/bucket")))
        };
        let move_it = || open(&rig)?.move_to(bucket::at(&buckets, "/bucket"));
        let commands: [(_, &dyn Fn() -> _); 2] =
            [(&rig, &move_it), (&other, &|| join(&other, &rig, &buckets, "/bucket"))];
        let were_whole = commands.map(|(machine, command)| {
            machine.disk.stop_after(operations);
            let was_whole = command().is_ok();
            machine.disk.heal();
            if !names_bucket(machine) {
                command().unwrap();
            }
            assert!(names_bucket(machine));
            assert_eq!(exported(&open(machine).unwrap(), "list").unwrap().1, v1);
            was_whole
        });
        if were_whole == [true; 2] {
            break;
        }
    }
}
