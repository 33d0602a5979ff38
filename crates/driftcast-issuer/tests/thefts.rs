//! After a theft the thief loses: what a revocation signs again, and when the alarm is raised.

mod support;

use driftcast_issuer::{Change, Revocation};
use driftcast_store::FakeDisk;
use support::{Rig, class, versions};

#[test]
fn a_publication_after_the_operator_looked_leaves_its_class_disputed_and_does_not_stop_the_revocation() {
    let [good, evil] = versions();
    let [first, runner] = Rig::new(1).share(&FakeDisk::new(2));
    let listed = runner.publish_urgent("list", &good);
    runner.publish("list", &evil);
    let revocation = Some(Revocation { overrule: false, trusted: vec![listed.version] });
    let rotation = first.rotate(&Change { revocation, ..Change::default() });
    assert_eq!((rotation.trust.epoch(), rotation.resigned, rotation.disputed), (2, vec![], vec![class("list")]));
}
