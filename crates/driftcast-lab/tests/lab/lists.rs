//! Lists on the product's issuer, nodes and stores, in virtual time.

use driftcast_core::lists::{Answer, Doubt, Verdict};
use driftcast_lab::lists::{explore, explore_altered};
use driftcast_lab::seeds;

#[test]
fn no_device_gives_a_wrong_answer_through_short_contacts_power_cuts_and_damage() {
    let failure = |seed| explore(seed).err().map(|error| format!("`lists explore --seed {seed}`: {error:#}"));
    assert_eq!(Vec::from_iter(seeds::map(0..12, 4, failure).into_iter().flatten()), [""; 0]);
}

#[test]
fn the_checker_notices_a_device_that_overlooks_any_reason_for_doubt() {
    fn replace(answer: &mut Answer, right: Verdict, wrong: Verdict) {
        if answer.verdict == right {
            answer.verdict = wrong;
        }
    }
    let mistakes: [fn(&mut Answer); 5] = [
        |answer| replace(answer, Verdict::CannotTell(Doubt::LacksUrgent), Verdict::Clear),
        |answer| replace(answer, Verdict::CannotTell(Doubt::Missing), Verdict::Clear),
        |answer| replace(answer, Verdict::CannotTell(Doubt::TooOld), Verdict::Clear),
        |answer| replace(answer, Verdict::Listed, Verdict::Clear),
        |answer| replace(answer, Verdict::Clear, Verdict::Listed),
    ];
    for (number, mistake) in mistakes.into_iter().enumerate() {
        assert!((0..12).any(|seed| explore_altered(seed, mistake).is_err()), "mistake {number} passes");
    }
}
