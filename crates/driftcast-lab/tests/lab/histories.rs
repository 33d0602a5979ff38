//! Clock faults, restores, rebuilds, copies of the issuer and overlapping publications, in any order.

use driftcast_lab::explore::history::Step::*;
use driftcast_lab::explore::history::{DELEGATE, Level, Parts, Reach, Step, Who, check, draw};
use driftcast_lab::explore::{Failure, histories, rollout_histories};

const ISSUER: Who = Who::Site(0);
const TRUCK: Who = Who::Device(0);
const MEET: Step = Meet(ISSUER, TRUCK);
const PUBLISH: Step = Publish { site: 0, class: 0, urgent: true, again: false };

#[track_caller]
fn holds(steps: &[Step]) {
    assert_eq!(check(steps).map(|failure| failure.to_string()), None);
}

#[test]
fn random_histories_keep_the_promises() {
    assert_none(&histories(0..300, 8, &|_, _| {}));
}

#[test]
fn random_histories_with_rollouts_keep_the_promises() {
    assert_none(&rollout_histories(0..30, 8, &|_, _| {}));
}

fn assert_none(failures: &[(u64, Failure)]) {
    let report: Vec<_> = failures.iter().map(|(seed, failure)| format!("seed {seed}: {failure}")).collect();
    assert!(report.is_empty(), "{}", report.join("\n"));
}

#[test]
fn a_restored_issuer_that_rotates_undoes_no_revocation() {
    let restore = Restore(ISSUER, Parts::Both, Level::Blocks);
    holds(&[PUBLISH, BackUp(ISSUER), PUBLISH, MEET, restore, Rotate { site: 0 }, MEET]);
}

#[test]
fn a_release_from_a_fast_issuer_keeps_its_age_through_a_restart_and_the_issuers_correction() {
    holds(&[
        SetClock { of: ISSUER, error_ms: 5000 },
        PUBLISH,
        MEET,
        PowerCut(TRUCK),
        Synchronise(ISSUER),
        Publish { site: 0, class: 1, urgent: false, again: false },
        MEET,
    ]);
}

#[test]
fn an_old_floor_is_noticed_after_the_data_was_restored_and_fetched_again() {
    let [data, floor] = [Parts::Data, Parts::Floor].map(|parts| Restore(TRUCK, parts, Level::Files));
    holds(&[PUBLISH, MEET, BackUp(TRUCK), PUBLISH, MEET, data, MEET, floor, Replay { to: TRUCK, parcel: 0 }]);
}

#[test]
fn an_issuer_that_has_heard_the_fleet_still_confirms_only_what_it_has_published_since() {
    holds(&[MEET, Rebuild { site: 0, from_old_trust: true }, MEET, Lose(ISSUER, Parts::Floor), PUBLISH]);
}

#[test]
fn a_rebuilt_issuer_hears_of_a_version_that_only_a_devices_minimum_remembers() {
    let leap =
        [SetClock { of: ISSUER, error_ms: 90_000_000 }, Publish { site: 0, class: 1, urgent: false, again: false }];
    let forget = [Lose(TRUCK, Parts::Floor), Lose(TRUCK, Parts::Data), Rebuild { site: 0, from_old_trust: true }];
    holds(&[&leap[..], &[Meet(ISSUER, Who::Device(1)), PUBLISH, MEET], &forget].concat());
}

#[test]
fn a_backup_that_is_put_into_a_rebuilt_issuer_confirms_nothing_that_was_superseded() {
    let before = [Lose(ISSUER, Parts::Floor), PUBLISH, BackUp(ISSUER), PUBLISH, MEET];
    let (rebuild, restore) = (Rebuild { site: 0, from_old_trust: true }, Restore(ISSUER, Parts::Data, Level::Files));
    holds(&[&before[..], &[rebuild, MEET, restore, MEET]].concat());
    holds(&[&before[..], &[rebuild, restore, MEET]].concat());
}

#[test]
fn a_revocation_during_an_outage_outlasts_a_routine_release_through_the_bucket() {
    let revoke = [Connect { site: 1, reach: Reach::Out }, Publish { site: 1, class: 0, urgent: true, again: false }];
    let routine = [Meet(Who::Site(1), TRUCK), Publish { site: 0, class: 0, urgent: false, again: false }, MEET];
    holds(&[&[PUBLISH, Share][..], &revoke, &routine].concat());
}

#[test]
fn a_plain_revocation_of_keys_lets_no_job_undo_a_revocation_in_a_class_that_the_log_lacks() {
    let cut_off = [Share, Connect { site: 1, reach: Reach::Out }];
    let revoke = [Publish { site: 1, class: 0, urgent: true, again: false }, Meet(Who::Site(1), TRUCK)];
    let job = Publish { site: 0, class: 0, urgent: false, again: false };
    for apart in [&cut_off[..], &[Copy(Level::Blocks)]] {
        for jobs in [[job, job], [Meet(Who::Site(1), ISSUER), job]] {
            holds(&[apart, &revoke, &[Revoke { site: 0, overrule: false }], &jobs, &[MEET]].concat());
        }
    }
}

#[test]
fn a_restore_during_an_outage_is_not_ended_by_an_unheard_answer_to_an_earlier_one() {
    let doubt = [Lose(ISSUER, Parts::Floor), Share, Connect { site: 0, reach: Reach::Out }];
    let answer = Publish { site: 1, class: 0, urgent: true, again: false };
    holds(&[&doubt[..], &[answer, BackUp(ISSUER), PUBLISH, Restore(ISSUER, Parts::Floor, Level::Files)]].concat());
    let lose = Lose(ISSUER, Parts::Floor);
    holds(&[Share, lose, Connect { site: 1, reach: Reach::Out }, answer, lose]);
}

#[test]
fn a_revocation_of_keys_hides_no_revocation_from_a_job_that_began_before_both() {
    let (begin, revoke) = (Begin { site: 0, class: 0 }, Revoke { site: 0, overrule: false });
    holds(&[PUBLISH, begin, PUBLISH, revoke, Finish { site: 0 }]);
}

#[test]
fn a_plain_revocation_of_keys_displaces_no_urgent_release_in_silence() {
    let (copy, revoke) = (Who::Site(1), Revoke { site: 0, overrule: false });
    let apart = [PUBLISH, Copy(Level::Blocks), Publish { site: 1, class: 0, urgent: true, again: false }];
    for hearer in [TRUCK, ISSUER] {
        holds(&[&apart[..], &[Meet(copy, hearer), revoke, MEET]].concat());
    }
}

#[test]
fn a_floor_on_a_bare_mount_point_brings_no_revoked_bundle_back() {
    let (swap, other) = (SwapCard(TRUCK), Who::Device(1));
    let before = [swap, Pass { ms: 61_000 }, PUBLISH, MEET, Meet(ISSUER, other), BackUp(TRUCK)];
    holds(
        &[&before[..], &[swap, PUBLISH, MEET, Restore(TRUCK, Parts::Both, Level::Blocks), Meet(other, TRUCK)]].concat(),
    );
}

#[test]
fn the_first_remedy_beats_a_forgotten_revocation_that_is_heard_only_after_it() {
    holds(&[
        Rotate { site: 0 },
        BackUp(ISSUER),
        PUBLISH,
        MEET,
        Restore(ISSUER, Parts::Both, Level::Files),
        Rotate { site: 0 },
    ]);
}

#[test]
fn a_second_root_for_an_epoch_raises_an_alarm_and_a_further_rotation_heals_it() {
    let (restore, rotate) = (Restore(ISSUER, Parts::Both, Level::Blocks), Rotate { site: 0 });
    holds(&[PUBLISH, BackUp(ISSUER), rotate, MEET, restore, LoseNote, rotate, Meet(ISSUER, Who::Device(1))]);
}

#[test]
fn a_release_does_not_inherit_the_unknown_age_of_a_misdated_one_with_the_same_date() {
    for wait_s in (40..60).step_by(2) {
        let misdated = [SetClock { of: ISSUER, error_ms: 90_000 }, PUBLISH, MEET, Synchronise(ISSUER)];
        // The calm publishes the class again, and one of these waits makes that fall on the first release's date.
        holds(&[&misdated[..], &[Pass { ms: wait_s * 1000 }]].concat());
    }
}

#[test]
fn a_release_does_not_inherit_the_age_of_a_misdated_one_that_was_replaced_or_never_became_active() {
    let [fast, right] = [SetClock { of: ISSUER, error_ms: 90_000 }, Synchronise(ISSUER)];
    let replaced = [fast, PUBLISH, MEET, right, PUBLISH, MEET];
    let waiting = [fast, PUBLISH, Meet(ISSUER, Who::Device(1)), right, Lose(TRUCK, Parts::Both)];
    let waiting = [&waiting[..], &[Pass { ms: 20_000 }, Meet(Who::Device(1), TRUCK)]].concat();
    for wait_s in (10..60).step_by(2) {
        for story in [&replaced[..], &waiting] {
            holds(&[story, &[Pass { ms: wait_s * 1000 }]].concat());
        }
    }
}

#[test]
fn a_device_whose_clock_erred_as_the_issuers_did_remembers_how_long_it_has_had_a_release() {
    for error_ms in [5000, 90_000] {
        let [truck, issuer] = [TRUCK, ISSUER].map(|of| SetClock { of, error_ms });
        holds(&[truck, issuer, PUBLISH, MEET, Pass { ms: 10_000 }, PowerCut(TRUCK)]);
        holds(&[truck, issuer, MEET, PowerCut(TRUCK), PUBLISH, MEET, Pass { ms: 10_000 }, PowerCut(TRUCK)]);
    }
}

#[test]
fn no_age_is_too_low_although_two_clocks_go_back_alike() {
    let [truck, issuer] = [TRUCK, ISSUER].map(|of| SetClock { of, error_ms: -172_800_000 });
    let (rightly_dated, wait) = (Publish { site: 1, class: 0, urgent: true, again: false }, Pass { ms: 259_200_000 });
    let story = [Share, issuer, PUBLISH, MEET, rightly_dated, truck, wait];
    holds(&[&story[..], &[MEET]].concat());
    holds(&[&story[..], &[PowerCut(TRUCK), MEET, Pass { ms: 61_000 }, MEET]].concat());
}

#[test]
fn a_device_that_has_lost_its_data_still_tells_the_issuer_which_decision_its_floor_keeps() {
    let forgotten = [Publish { site: 1, class: 0, urgent: false, again: false }, Meet(Who::Site(1), TRUCK)];
    holds(&[&[PUBLISH, Copy(Level::Blocks), Rotate { site: 0 }][..], &forgotten, &[Lose(TRUCK, Parts::Data)]].concat());
}

#[test]
fn a_winner_that_is_signed_again_unaware_of_its_successor_does_not_displace_that() {
    let [cut_first, cut_second] = [0, 1].map(|site| Connect { site, reach: Reach::Out });
    let [successor, rival] = [0, 1].map(|site| Publish { site, class: 0, urgent: false, again: false });
    let heal = Connect { site: 1, reach: Reach::Up };
    for successors in [&[successor][..], &[successor; 2]] {
        holds(
            &[&[Share, cut_second, PUBLISH, cut_first], successors, &[rival, heal, MEET, Meet(Who::Site(1), TRUCK)]]
                .concat(),
        );
    }
}

#[test]
fn a_revocation_of_keys_undoes_nothing_that_a_machine_without_the_bucket_signs_later_with_an_old_key() {
    let [routine, urgent] =
        [(0, false), (1, true)].map(|(site, urgent)| Publish { site, class: 0, urgent, again: false });
    let heard = [MEET, Meet(Who::Site(1), TRUCK), Revoke { site: 1, overrule: false }, MEET, PUBLISH];
    for error_ms in [0, 1_555_200_000_000] {
        let apart = [Share, SetClock { of: ISSUER, error_ms }, Connect { site: 0, reach: Reach::Out }, urgent, routine];
        for carried in [&[][..], &[MEET]] {
            holds(&[&apart[..], &heard, carried].concat());
        }
    }
}

#[test]
fn no_conflict_outlasts_its_remedy() {
    // These were found in histories without cards.
    let steps = |seed| draw(seed).into_iter().filter(|step| !matches!(step, SwapCard(_))).collect::<Vec<_>>();
    let failures = [11_000_001, 11_000_451, 12_001_541, 12_001_655, 12_002_656, 22_001_231, 23_001_524]
        .into_iter()
        .filter_map(|seed| check(&steps(seed)).map(|failure| format!("seed {seed}: {failure}")));
    assert_eq!(Vec::from_iter(failures), [""; 0]);
}

#[test]
fn a_node_that_lacks_the_newest_root_brings_up_nothing_that_was_overruled_under_it() {
    let copy = Who::Site(1);
    holds(&[
        Copy(Level::Files),
        Rotate { site: 0 },
        Retire { site: 1, class: 1 },
        Meet(copy, ISSUER),
        Rotate { site: 1 },
    ]);
}

#[test]
fn a_delegate_is_left_with_no_conflict_in_a_class_that_it_cannot_sign() {
    let leap = [Delegate, SetClock { of: ISSUER, error_ms: 1_555_200_000_000 }, PUBLISH, MEET];
    let forget = [Meet(Who::Site(DELEGATE), TRUCK), Rebuild { site: 0, from_old_trust: true }, Rotate { site: 0 }];
    holds(&[&leap[..], &forget].concat());
}

const STAGE: Step = Stage { site: 0, class: 0, to: "5%", in_ms: None };

#[test]
fn a_widening_drops_no_truck_and_a_revocation_of_keys_strands_none() {
    holds(&[PUBLISH, STAGE, MEET, Promote { site: 0, class: 0, to: "50%" }, Tell(ISSUER, TRUCK)]);
    holds(&[PUBLISH, STAGE, MEET, Revoke { site: 0, overrule: false }, MEET]);
}

#[test]
fn a_truck_that_sleeps_through_a_date_activates_the_bundle_unless_it_has_heard_a_cancellation() {
    let schedule = [FitClock(0), PUBLISH, Stage { site: 0, class: 0, to: "5%", in_ms: Some(600_000) }, MEET];
    for news in [&[][..], &[PUBLISH, Tell(ISSUER, TRUCK)]] {
        holds(&[&schedule[..], news, &[Sleep { device: 0, ms: 700_000 }]].concat());
    }
}

#[test]
fn a_rebuilt_issuers_remedy_names_the_release_that_it_had_set_aside() {
    // The other machine lacks the revocation, so its rotation leaves the class behind.
    let outage = [Share, Connect { site: 0, reach: Reach::Out }, PUBLISH, Meet(ISSUER, Who::Device(2))];
    holds(&[&outage[..], &[Rotate { site: 1 }, Rebuild { site: 0, from_old_trust: true }]].concat());
}

#[test]
fn a_second_urgent_publication_ends_the_conflict_with_a_release_that_a_rebuilt_issuer_had_set_aside() {
    let outage = [Share, Connect { site: 0, reach: Reach::Out }, PUBLISH, MEET, Rotate { site: 1 }];
    let rebuild = [Rebuild { site: 0, from_old_trust: true }, Meet(ISSUER, Who::Site(1)), MEET];
    holds(&[&outage[..], &rebuild, &[Rotate { site: 0 }, PUBLISH, MEET]].concat());
}
