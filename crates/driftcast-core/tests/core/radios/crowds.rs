//! Honest devices that drown each other out.

use super::air::{Air, link};
use super::*;

/// A newcomer, a unit, a truck and a holder stand in a line, and each hears only the next.
#[test]
fn a_hidden_neighbours_download_leaves_air_for_a_revocation() {
    for (is_urgent, len) in [(true, 20_000), (false, 480_000), (true, 480_000)] {
        let (mut signer, link) = (Signer::new(1400, 4), link(64_000, 1400));
        let maps = signer.whole("maps", &noise(1, 8_000_000), is_urgent);
        let revocation = signer.whole("revocations", &noise(2, len), true);
        on_each_seed(|seed| {
            let mut air = Air::new(link, seed);
            let newcomer = air.join(Device::new(&signer, seed, link));
            let [unit, truck] = [1, 2].map(|n| air.join(holding(&signer, seed + n, link, [&maps])));
            let holder = air.join(holding(&signer, seed + 3, link, [&maps, &revocation]));
            air.meet(&[newcomer, unit]);
            air.wait(15);
            assert!(air.share(unit) > 0.5);
            air.meet(&[unit, truck]);
            air.meet(&[truck, holder]);
            air.deliver(&[truck], &revocation, TEN_MINUTES);
        });
    }
}

/// A revocation that takes about 40 s of air, and `classes` others that all have.
fn slow_story(link: LinkConfig, classes: u64) -> (Signer, Vec<Published>, Published) {
    let mut signer = Signer::new(link.mtu, 4);
    let mut old = old_classes(&mut signer, classes);
    old.push(signer.whole("revocations", &noise(1, 100), false));
    let revocation = signer.whole("revocations", &noise(2, (5 * link.rate_bps as usize).min(1_000_000)), true);
    (signer, old, revocation)
}

#[test]
fn holders_that_cannot_hear_each_other_back_off_until_one_is_heard() {
    for (link, holders, classes) in
        [(link(9600, 256), 16, 0), (link(9600, 256), 32, 0), (link(9600, 256), 16, 30), (link(64_000, 1400), 24, 0)]
    {
        let (signer, old, revocation) = slow_story(link, classes);
        on_each_seed(|seed| {
            let mut air = Air::new(link, seed);
            air.loss = 0.1;
            let unit = air.join(holding(&signer, seed, link, &old));
            for n in 1..=holders {
                let holder = air.join(holding(&signer, seed + n, link, &old).holding(&revocation));
                air.meet(&[unit, holder]);
            }
            air.deliver(&[unit], &revocation, TEN_MINUTES);
        });
    }
}

#[test]
fn trucks_that_cannot_hear_each_other_all_get_through_to_one_holder() {
    let link = link(9600, 256);
    let (signer, old, revocation) = slow_story(link, 0);
    on_each_seed(|seed| {
        let mut air = Air::new(link, seed);
        air.loss = 0.1;
        let unit = air.join(holding(&signer, seed, link, [&revocation]));
        let trucks = Vec::from_iter((1..=24).map(|n| air.join(holding(&signer, seed + n, link, &old))));
        trucks.iter().for_each(|truck| air.meet(&[unit, *truck]));
        air.deliver(&trucks, &revocation, TEN_MINUTES);
    });
}

#[test]
fn a_crowd_that_does_not_listen_before_it_sends_backs_off_too() {
    for (link, holders, trucks) in [(link(9600, 256), 30, 10), (link(9600, 256), 10, 30), (link(64_000, 1400), 30, 10)]
    {
        let (signer, old, revocation) = slow_story(link, 0);
        on_each_seed(|seed| {
            let mut air = Air::new(link, seed);
            air.senses_carrier = false;
            let mut join = |n, held| air.join(holding(&signer, seed + n, link, [held]));
            let all =
                Vec::from_iter((0..holders + trucks).map(|n| join(n, if n < trucks { &old[0] } else { &revocation })));
            air.meet(&all);
            air.deliver(&all, &revocation, TEN_MINUTES);
        });
    }
}

/// Loss looks like collisions to a sender, which must not back off so far that nothing arrives.
#[test]
fn a_pair_that_loses_most_frames_still_gets_a_small_revocation_through() {
    let (mut signer, link) = (Signer::new(256, 4), link(9600, 256));
    let revocation = signer.whole("revocations", &noise(1, 5000), true);
    on_each_seed(|seed| {
        let mut air = Air::new(link, seed);
        air.loss = 0.7;
        let pair =
            [air.join(Device::new(&signer, seed, link)), air.join(holding(&signer, seed + 1, link, [&revocation]))];
        air.meet(&pair);
        air.deliver(&pair, &revocation, TEN_MINUTES);
    });
}
