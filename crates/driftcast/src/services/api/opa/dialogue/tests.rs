use driftcast_core::Version;
use driftcast_core::statement::OpaClass;

use super::*;

const BEHIND: Option<OpaFault> = Some(OpaFault::Behind);
const LEFTOVERS: Option<OpaFault> = Some(OpaFault::Leftovers);

/// A class, whose bundles are named by their ETags, and the clock.
struct Story {
    dialogue: Dialogue,
    active: Active,
    now: Instant,
}

impl Story {
    fn new() -> Self {
        let now = Instant::now();
        Self { dialogue: Dialogue::new(Record::default(), now), active: Active::removed(Version::NONE, "".into()), now }
    }

    /// OPA has started, and loaded the bundle `one`.
    fn with_loaded(has_roots: bool) -> Self {
        let mut story = Self::new();
        story.activate(Some("one"), has_roots);
        assert_eq!(story.ask(""), "one");
        story.ask("one");
        assert_eq!(story.fault_after(0), None);
        story
    }

    fn activate(&mut self, tag: Option<&str>, has_roots: bool) {
        let kinds = OpaClass { has_roots, ..OpaClass::default() };
        self.dialogue.record.learn(&kinds);
        (self.active.sha256, self.active.opa) = (tag.map(Into::into), Some(kinds));
        self.fault_after(0);
    }

    /// Returns the ETag of the reply to an OPA that shows `held`.
    fn ask(&mut self, held: &str) -> String {
        let (holds, has_roots) = (|tag: &str| tag == held, self.active.opa.as_ref().map(|kinds| kinds.has_roots));
        let request = Request { holds: (!held.is_empty()).then_some(&holds) };
        self.dialogue.hear(&request, &self.active, has_roots, self.now);
        match &self.active.sha256 {
            _ if request.has(&self.active) => held.into(),
            Some(tag) => {
                self.dialogue.offer_bundle(tag, has_roots);
                tag.clone()
            }
            None => self.dialogue.offer_empty(&request, &self.active).tag(),
        }
    }

    fn refuse(&mut self, held: &str) {
        (0..TRIES).for_each(|_| drop(self.ask(held)));
    }

    fn fault_after(&mut self, seconds: u64) -> Option<OpaFault> {
        self.now += Duration::from_secs(seconds);
        self.dialogue.review(&self.active, self.now)
    }
}

#[test]
fn a_refusal_is_a_fault_until_opa_loads_a_bundle_whether_or_not_it_has_restarted() {
    for (active, held) in [("two", "one"), ("two", ""), ("one", "")] {
        let mut story = Story::with_loaded(true);
        story.activate(Some(active), true);
        story.refuse(held);
        assert_eq!(story.fault_after(0), BEHIND);
        story.activate(Some("three"), true);
        story.ask(held);
        assert_eq!(story.fault_after(10_000), BEHIND);
        story.ask("three");
        assert_eq!(story.fault_after(0), None);
    }
}

#[test]
fn an_opa_that_polls_by_the_clock_is_no_fault_even_if_it_is_always_one_version_behind() {
    let mut story = Story::with_loaded(true);
    let mut held = "one".to_owned();
    for version in 0..10 {
        story.activate(Some(&version.to_string()), true);
        assert_eq!(story.fault_after(120), None);
        held = story.ask(&held);
    }
}

#[test]
fn an_opa_that_does_not_fetch_a_new_bundle_is_a_fault_for_good() {
    let mut story = Story::with_loaded(true);
    assert_eq!(story.fault_after(10_000), None);
    story.activate(Some("two"), true);
    assert_eq!([story.fault_after(149), story.fault_after(1), story.fault_after(10_000)], [None, BEHIND, BEHIND]);
}

#[test]
fn the_long_polls_of_one_opa_do_not_hide_the_refusals_of_another() {
    let mut story = Story::with_loaded(true);
    story.activate(Some("two"), true);
    story.ask("two");
    story.refuse("one");
    for (seconds, fault) in [(60, BEHIND), (60, BEHIND), (60, None)] {
        story.fault_after(seconds);
        story.dialogue.end_long_poll(story.now);
        story.ask("two");
        assert_eq!(story.fault_after(0), fault, "the other has stopped asking");
    }
}

#[test]
fn an_opa_that_takes_the_probe_never_gets_the_claim_on_all_data() {
    let mut story = Story::with_loaded(false);
    story.activate(None, false);
    for _ in 0..2 * TRIES {
        assert_eq!([story.ask(""), story.ask("probed"), story.ask(RETIRED)], ["probed", RETIRED, RETIRED]);
        assert_eq!(story.fault_after(0), None);
    }
}

#[test]
fn every_other_opa_gets_the_claim_on_all_data_of_a_class_that_never_had_roots_until_it_refuses() {
    let mut story = Story::with_loaded(false);
    story.activate(None, false);
    for held in ["one", "", ""] {
        held.is_empty().then(|| story.refuse(""));
        assert_eq!([story.ask(held), story.ask("cleared"), story.ask(RETIRED)], ["cleared", RETIRED, RETIRED]);
        assert_eq!(story.fault_after(0), None);
    }
    (0..2).for_each(|_| story.refuse(""));
    assert_eq!([story.ask(""), story.ask(RETIRED)], [RETIRED; 2]);
    assert_eq!(story.fault_after(0), None);
}

#[test]
fn any_number_of_opas_that_show_a_bundle_without_roots_at_once_get_the_claim_on_all_data() {
    let mut story = Story::with_loaded(false);
    story.activate(None, false);
    (0..4 * TRIES).for_each(|_| assert_eq!(story.ask("one"), "cleared"));
}

#[test]
fn only_the_classs_own_names_are_claimed_once_an_opa_has_unloaded_it_and_all_of_them_are_known() {
    let names = |name: &str| Some([name.to_owned()].into());
    for (second, later) in [(names("b"), Empty::Claiming(vec!["a".into(), "b".into()])), (None, Empty::ClaimingAll)] {
        let mut story = Story::with_loaded(false);
        [names("a"), second].into_iter().for_each(|names| story.dialogue.record.data_names.add(names));
        story.activate(None, false);
        for claim in [Empty::ClaimingAll, later] {
            story.refuse("");
            assert_eq!(story.dialogue.offer_empty(&Request { holds: None }, &story.active), claim);
            assert_eq!([story.ask("cleared"), story.ask(RETIRED)], [RETIRED; 2]);
        }
    }
}

#[test]
fn data_that_outlasts_a_change_of_roots_is_never_claimed_and_is_a_fault_until_opa_restarts() {
    let mut story = Story::with_loaded(false);
    story.activate(Some("two"), true);
    // An OPA that persists its bundles starts with the old one.
    story.ask("");
    story.ask("two");
    assert_eq!(story.fault_after(10_000), LEFTOVERS);
    story.ask("two");
    story.activate(None, true);
    assert_eq!([story.ask("two"), story.ask(RETIRED)], [RETIRED; 2]);
    assert_eq!(story.fault_after(0), LEFTOVERS);
    assert_eq!([story.ask(""), story.ask(RETIRED)], [RETIRED; 2]);
    assert_eq!(story.fault_after(0), None);
}

#[test]
fn an_opa_that_has_skipped_or_refused_a_change_of_roots_gets_the_claim_on_all_data() {
    for refuses in [false, true] {
        let mut story = Story::with_loaded(false);
        if refuses {
            story.activate(Some("two"), true);
            story.refuse("one");
        }
        story.activate(None, true);
        assert_eq!([story.ask("one"), story.ask("cleared"), story.ask(RETIRED)], ["cleared", RETIRED, RETIRED]);
        assert_eq!(story.fault_after(0), None);
        assert_eq!(story.ask(""), RETIRED, "one that shows no bundle may have data of its own");
    }
}

#[test]
fn a_removal_is_a_fault_until_opa_shows_the_empty_bundle_however_long_it_is_silent() {
    for (refuses, restarts) in [(false, false), (true, false), (false, true)] {
        let mut story = Story::with_loaded(true);
        story.activate(None, true);
        refuses.then(|| story.refuse("one"));
        if restarts {
            story.dialogue = Dialogue::new(story.dialogue.record.clone(), story.now);
        }
        assert_eq!([0, 149, 750, 1_000_000].map(|seconds| story.fault_after(seconds)), [BEHIND; 4]);
        assert_eq!([story.ask("one"), story.ask(RETIRED)], [RETIRED; 2]);
        assert_eq!(story.fault_after(0), None);
    }
}

#[test]
fn an_opa_that_has_fetched_a_bundle_is_behind_after_a_rollback_to_the_one_that_it_last_showed() {
    let mut story = Story::with_loaded(true);
    story.activate(Some("two"), true);
    story.ask("one");
    story.activate(Some("one"), true);
    assert_eq!([story.fault_after(149), story.fault_after(1)], [None, BEHIND]);
    assert_eq!([story.ask("two"), story.ask("one")], ["one"; 2]);
    assert_eq!(story.fault_after(10_000), None);
}

#[test]
fn an_opa_that_has_asked_only_once_is_behind_after_a_revocation_or_a_retirement() {
    for next in [Some("two"), None] {
        let mut story = Story::new();
        story.activate(Some("one"), true);
        story.ask("");
        story.activate(next, true);
        assert_eq!(story.fault_after(150), BEHIND);
    }
}

#[test]
fn a_client_that_asks_once_and_shows_no_bundle_is_no_fault() {
    let mut story = Story::new();
    story.activate(Some("one"), true);
    story.ask("");
    assert_eq!([story.fault_after(0), story.fault_after(10_000)], [None; 2]);
}

#[test]
fn a_removal_of_which_nothing_is_known_is_in_doubt_until_opa_restarts() {
    let mut story = Story::new();
    assert_eq!(story.ask("one"), RETIRED);
    assert_eq!(story.fault_after(0), BEHIND);
    story.ask(RETIRED);
    assert_eq!(story.fault_after(1_000_000), LEFTOVERS);
    assert_eq!([story.ask(""), story.ask(RETIRED)], [RETIRED; 2]);
    assert_eq!(story.fault_after(0), None);
}

#[test]
fn an_opa_that_has_fetched_the_empty_bundle_is_behind_when_the_one_that_it_last_showed_comes_back() {
    for has_roots in [true, false] {
        let mut story = Story::with_loaded(has_roots);
        story.activate(None, has_roots);
        let empty = story.ask("one");
        story.activate(Some("one"), has_roots);
        assert_eq!(story.fault_after(150), BEHIND);
        assert_eq!([story.ask(&empty), story.ask("one")], ["one"; 2]);
        assert_eq!(story.fault_after(10_000), None);
    }
}

#[test]
fn giving_the_empty_bundle_does_not_end_the_doubt_about_one_that_was_given_before() {
    let mut story = Story::new();
    for tag in [Some("one"), None] {
        story.activate(tag, true);
        story.ask("");
    }
    assert_eq!(story.fault_after(0), BEHIND);
}
