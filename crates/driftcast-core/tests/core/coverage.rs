//! What a roadside unit counts of the devices that pass it.

use driftcast_core::statement::SigningKey;

use crate::rig::*;

/// How many the unit has counted, and how many of those as having the revocation, once `truck` has passed.
fn counted(signer: &Signer, held: &[&Published], mut truck: Device) -> (u64, u64) {
    let mut unit = held.iter().fold(Device::new(signer, 1, radio(1400)), |unit, release| unit.holding(release));
    meet(&mut [&mut unit, &mut truck], 0.0, 5.0, |_| false);
    let coverage = unit.node.counters().coverage.get(&name("revocations")).cloned().unwrap_or_default();
    (coverage.met, coverage.current)
}

#[test]
fn a_device_of_another_fleet_never_counts_as_having_a_release() {
    for later_ms in [-50_000, 50_000] {
        let mut own = Signer::new(1400, 0);
        let mut other = Signer::with_key(SigningKey::from_bytes(&[8; 32]), 1400, 0);
        other.time = driftcast_core::Timestamp::from_unix_ms(own.time.unix_ms() + later_ms);
        let (ours, theirs) = (own.whole("revocations", b"ours", true), other.whole("revocations", b"theirs", true));
        let stranger = Device::new(&other, 2, radio(1400)).holding(&theirs);
        assert_eq!(counted(&own, &[&ours], stranger), (u64::from(later_ms < 0), 0));
    }
}

#[test]
fn a_device_of_the_fleet_counts_whether_it_is_behind_or_ahead() {
    let mut signer = Signer::new(1400, 0);
    let maps = signer.whole("maps", b"maps", false);
    let [first, second] = [b"one", b"two"].map(|bundle| signer.whole("revocations", bundle, true));
    let truck = |release| Device::new(&signer, 2, radio(1400)).holding(&maps).holding(release);
    assert_eq!(counted(&signer, &[&maps, &second], Device::new(&signer, 2, radio(1400))), (1, 0));
    assert_eq!(counted(&signer, &[&maps, &second], truck(&first)), (1, 0));
    assert_eq!(counted(&signer, &[&maps, &second], truck(&second)), (1, 1));
    assert_eq!(counted(&signer, &[&maps, &first], truck(&second)), (1, 1));
}
