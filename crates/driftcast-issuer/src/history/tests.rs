//! Cases that need more decisions, or a hostile store, and so are beyond the exhaustive check.

use super::compaction::{KEPT_HEARD, KEPT_LOGGED};
use super::*;

/// Adds a decision that knows of all in `history`.
fn decide(history: &mut History, bundle: u8, is_urgent: bool, time: u64) -> Mark {
    let (version, (lineage, included)) = (history.next_version(1, Timestamp(time)).unwrap(), history.succession());
    let (urgent, content) = (if is_urgent { version } else { included }, ([bundle; 8], false));
    let mark = Mark {
        rank: Rank { version, decision: version, urgent, content },
        issued: Timestamp(time),
        position: 0,
        lineage,
    };
    history.add(mark.clone(), Source::Log);
    history.compact();
    mark
}

fn winner(history: &History) -> Mark {
    history.outcome(&|_| true).winner.unwrap().0
}

#[test]
fn an_urgent_decision_beats_the_heirs_of_one_that_it_replaced_although_its_clock_was_behind() {
    let mut one = History::default();
    decide(&mut one, 1, true, 5000);
    let mut other = one.clone();
    let revocation = decide(&mut one, 2, true, 100);
    decide(&mut other, 3, false, 6000);
    one.merge(&other);
    assert_eq!(winner(&one), revocation);
}

#[test]
fn an_ordinary_decision_wins_or_loses_with_the_urgent_one_that_it_includes() {
    for (time, wins) in [(300, true), (100, false)] {
        let (mut one, mut other) = (History::default(), History::default());
        decide(&mut one, 1, true, time);
        let heir = decide(&mut one, 2, false, 400);
        decide(&mut other, 3, true, 200);
        one.merge(&other);
        assert_eq!(winner(&one) == heir, wins);
    }
}

#[test]
fn a_replica_from_before_a_compaction_changes_nothing_even_if_it_was_dated_far_ahead() {
    let mut history = History::default();
    decide(&mut history, 0, true, 1 << 39);
    let old = history.clone();
    (1..=200).for_each(|bundle| drop(decide(&mut history, bundle, bundle % 90 == 0, bundle.into())));
    let before = history.clone();
    history.merge(&old);
    assert_eq!(history.outcome(&|_| true), before.outcome(&|_| true));
    history.compact();
    assert_eq!((history.marks.len(), history), (KEPT_LOGGED, before));
}

#[test]
fn a_flood_of_heard_releases_pushes_out_nothing_that_was_logged() {
    let mut history = History::default();
    let own = decide(&mut history, 0, false, 100);
    for bundle in 1..100 {
        history.add(decide(&mut History::default(), bundle, true, 100 + u64::from(bundle)), Source::Stranger);
        history.compact();
    }
    assert_eq!((history.marks.len(), history.last_logged()), (1 + KEPT_HEARD, Some(own)));
    assert_eq!(history.renewal(&|_| true, Version::new(1, 0), &history), None);
}

#[test]
fn a_revocation_that_the_log_lacks_is_unreviewed_whoever_is_thought_to_have_signed_it() {
    for source in [Source::Colleague, Source::Forgotten, Source::Stranger] {
        let mut history = History::default();
        decide(&mut history, 1, true, 100);
        let mut elsewhere = history.clone();
        let mut rebuilt = History::default();
        rebuilt.add(winner(&history), source);
        assert_eq!(rebuilt.unreviewed(&|_| true), Some(winner(&history).rank.version), "{source:?}");
        history.add(decide(&mut elsewhere, 2, false, 200), source);
        assert_eq!(history.unreviewed(&|_| true), None, "the log has the revocation that this includes");

        let revocation = decide(&mut elsewhere, 3, true, 300);
        for heard in [revocation.clone(), decide(&mut elsewhere, 4, false, 400)] {
            history.add(heard, source);
            assert_eq!(history.unreviewed(&|_| true), Some(revocation.rank.version), "{source:?}");
        }
        decide(&mut history, 5, true, 500);
        assert_eq!(history.unreviewed(&|_| true), None);
    }
}

#[test]
fn a_writer_of_the_store_cannot_have_an_old_release_signed_above_a_later_one() {
    let mut history = History::default();
    let [_, old, _, last] =
        [1, 2, 3, 4].map(|bundle| decide(&mut history, bundle, bundle % 2 == 1, u64::from(bundle) * 100));
    // The marks between the two are not signed, so the writer unlinks and misdates them.
    let (genuine, mut forged) = (history.clone(), History::default());
    for mut mark in history.marks.into_keys() {
        if ![&old, &last].contains(&&mark) {
            mark.issued = Timestamp(if mark < old { 1000 } else { 0 });
            mark.lineage.replaces = Some(Vec::new());
        }
        forged.add(mark, Source::Log);
    }
    assert_eq!(winner(&forged), old);
    let renewal = |signed: &History| forged.renewal(&|_| true, Version::new(1, 0), signed);
    assert!(renewal(&forged).is_some_and(|renewal| renewal.may_follow(&last)));
    assert_eq!(renewal(&genuine), None);
    // Nor does it help to withhold any of the signed statements.
    for withheld in genuine.marks.keys() {
        let mut signed = genuine.clone();
        signed.marks.remove(withheld);
        assert_eq!(renewal(&signed), None);
    }
}

#[test]
fn a_made_up_mark_neither_unlinks_an_heir_below_a_true_rival_nor_makes_a_loser_win() {
    let mut one = History::default();
    decide(&mut one, 1, false, 100);
    let mut other = one.clone();
    let [_, old, _, heir] = [2, 3, 4, 5].map(|bundle| decide(&mut one, bundle, bundle == 2, u64::from(bundle) * 100));
    decide(&mut other, 6, false, 600);
    one.merge(&other);
    let renewal = |history: &History, signed: &History| history.renewal(&|_| true, Version::new(1, 0), signed);
    assert_eq!(renewal(&one, &one).map(|it| it.id()), Some(heir.id()));

    let mut forged = one.clone();
    forged.marks.retain(|mark, _| mark.rank.version <= old.rank.version || mark.rank.version > heir.rank.version);
    forged.add(Mark { lineage: Lineage { replaces: Some(Vec::new()), ..Lineage::default() }, ..heir }, Source::Log);
    assert_eq!((winner(&forged), renewal(&forged, &one)), (old.clone(), None));
    let mut withheld = one.clone();
    withheld.marks.retain(|mark, _| forged.marks.contains_key(mark));
    assert_eq!(renewal(&forged, &withheld), None);

    // A routine decision truly lost to a revocation, and is given a later urgent parent.
    let (mut signed, mut rival) = (History::default(), History::default());
    let mut routine = decide(&mut signed, 1, false, 300);
    let parent = Mark { issued: Timestamp(900), ..decide(&mut History::default(), 2, true, 200) };
    decide(&mut rival, 3, true, 400);
    signed.marks.clear();
    routine.lineage.replaces = Some(vec![parent.id()]);
    signed.add(routine.clone(), Source::Log);
    signed.merge(&rival);
    let mut forged = signed.clone();
    forged.add(parent, Source::Log);
    assert_eq!((winner(&forged), renewal(&forged, &signed)), (routine, None));
}

#[test]
fn a_decision_counts_as_there_only_from_its_date_even_once_its_entry_is_dropped() {
    let (mut history, mut arrivals) = (History::default(), Arrivals::default());
    for bundle in 1..=20 {
        let before = history.clone();
        decide(&mut history, bundle, false, 100);
        arrivals.announce(&before, &history);
        assert_eq!((arrivals.held_at(&history, u64::MAX), arrivals.all_by_us(&history)), (before, None));
        arrivals.date(&history, bundle.into());
        assert!((0..=bundle).all(|then| arrivals.held_at(&history, then.into()).marks.len() <= then.into()));
        assert_eq!(arrivals.held_at(&history, bundle.into()), history);
    }
    // The clock is set back.
    arrivals.date(&history, 3);
    assert_eq!(arrivals.held_at(&history, 3), history);
}

#[test]
fn a_mark_of_which_only_the_version_was_kept_is_no_rival_of_its_own_release_or_of_the_next() {
    let mut signer = History::default();
    let releases = [1, 2].map(|bundle| decide(&mut signer, bundle, false, u64::from(bundle) * 100));
    for heard in &releases {
        let (mut upgraded, rank) = (History::default(), Rank { content: ([0; 8], false), ..releases[0].rank });
        upgraded.add(Mark { rank, lineage: Lineage::default(), ..releases[0].clone() }, Source::Colleague);
        upgraded.add(heard.clone(), Source::Colleague);
        upgraded.resolve_hashless();
        let outcome = upgraded.outcome(&|_| true);
        assert_eq!((&winner(&upgraded), outcome.rivals().len()), (heard, 0));
    }
}
