//! Radios on which hidden liars with a tenth of the air still hold a small release back. See docs/known-issues.md.

use driftcast_lab::hostile::{Cue, Lie, Rule, Source};
use driftcast_lab::liar::scripted;
use driftcast_lab::scenario::link::Access;
use driftcast_lab::scenario::{HostileSpec, LinkSpec};
use driftcast_lab::sim::{Options, Rig};

use crate::open_bugs::expect_failure;

/// Whether `t1` gets a revocation of `len` bytes from `t0` in ten minutes. Only `t1` hears the liars, which do not hear each other.
fn is_in_time(radio: &LinkSpec, len: usize, liars: u32) -> bool {
    let mut rig = Rig::seeded(1).trucks(2 + liars);
    let wire = LinkSpec { shared: Some(false), rate_bps: 100_000_000, mtu: radio.mtu, ..LinkSpec::default() };
    (rig.spec.links, rig.spec.stamp_bits) = ([("wire".into(), wire), ("v2v".into(), radio.clone())].into(), Some(8));
    let bundle = [rig.preinstall("list", 70_000), rig.noise(len)].concat();
    rig.publish_bytes("list", bundle.into(), true);
    rig.begin_meeting("wire", "issuer t0", 5.0);
    rig.wait(5.0);
    let shortest = Lie { from: Source::Chopped, edits: Vec::new() };
    let liar = scripted(&[Rule { on: Cue::Always, after_ms: 0, times: 1, parts: vec![shortest] }]);
    for devices in (2..2 + liars).map(|number| format!("t{number}")) {
        rig.begin_meeting("v2v", &format!("t1 {devices}"), 625.0);
        rig.spec.hostile.push(HostileSpec { devices, airtime: Some(0.1 / f64::from(liars)), ..liar.clone() });
    }
    rig.wait(25.0);
    rig.meet("t0 t1", 600.0);
    let options = Options { stops_early: true, window_us: 1_000_000, ..Options::default() };
    rig.run_with(&options).activations_s("t1", "list").iter().any(|at_s| *at_s > 30.0)
}

#[test]
fn hidden_liars_hold_a_small_revocation_back_on_some_radios() {
    let fast = LinkSpec { access: Some(Access::Csma), ..Rig::seeded(1).spec.links["v2v"].clone() };
    assert!(is_in_time(&fast, 20_000, 1));
    for (name, radio, len, liars) in [
        ("two liars", fast.clone(), 4_000, 2),
        ("a budget of 5 MB", LinkSpec { budget_bytes_per_day: Some(5_000_000), ..fast.clone() }, 20_000, 1),
        ("five times the real rate", LinkSpec { told_rate_bps: Some(5 * fast.rate_bps), ..fast.clone() }, 600, 1),
        ("headers of 10 bytes", LinkSpec { frame_overhead: 10, ..fast.clone() }, 20_000, 1),
    ] {
        assert!(is_in_time(&radio, len, 0), "{name}, with no liar");
        expect_failure(name, (!is_in_time(&radio, len, liars)).then(|| format!("{len} bytes took over ten minutes")));
    }
}
