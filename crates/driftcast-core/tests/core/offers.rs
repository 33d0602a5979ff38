//! What a holder can still pass on after a rollback.

use crate::rig::*;

/// A holder that has activated a rollback from its statement alone, a truck that runs the wrong bundle, a new truck, and
/// the rollback.
fn rolled_back() -> ([Device; 3], Published) {
    let (mut signer, good) = (Signer::new(1400, 4), noise(1, 50_000));
    signer.whole("list", &good[..40_000], false);
    let original = signer.step("list", &good, false);
    let wrong = signer.step("list", &good[..45_000], false);
    let rollback = signer.step("list", &good, true);
    let mut holder = Device::new(&signer, 1, radio(1400)).holding(&original);
    holder.hear_statement(rollback.release.statement());
    holder.pass(10_000_000);
    holder.restart();
    assert!(holder.has(&rollback));
    ([holder, Device::new(&signer, 2, radio(1400)).holding(&wrong), Device::new(&signer, 3, radio(1400))], rollback)
}

#[test]
fn a_holder_that_needed_no_step_of_a_rollback_passes_it_on() {
    let ([mut holder, wrong, new], rollback) = rolled_back();
    for mut truck in [wrong, new] {
        meet(&mut [&mut holder, &mut truck], 0.0, 60.0, |devices| devices[1].has(&rollback));
        assert!(truck.has(&rollback));
    }
}

#[test]
fn a_holder_that_needed_no_step_of_a_rollback_exports_it() {
    let ([holder, wrong, new], rollback) = rolled_back();
    for mut truck in [wrong, new] {
        let report = truck.node.import(truck.now, holder.node.export().open(&holder.disk));
        truck.work();
        assert!(report.refused.is_empty() && truck.has(&rollback));
    }
}
