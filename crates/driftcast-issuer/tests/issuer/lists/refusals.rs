//! What cannot be done to a list, and what becomes of a retired one.

use driftcast_core::statement::{Audience, Program, RolloutTerms};
use driftcast_issuer::lists::{ListRefusal, Pace};
use driftcast_issuer::{Change, Content, Decision, IssuerError, Setup};

use super::{Desk, ids, on_devices};
use crate::support::{Rig, class, quick};

fn decide(rig: &Rig, name: &str, content: Content) -> Result<(), IssuerError> {
    let decision = Decision { content, urgent: false, now: rig.tick() };
    rig.issuer.decide(rig.issuer.begin(&class(name))?, &decision, &|_| ()).map(drop)
}

fn create(rig: &Rig, name: &str) -> Result<(), IssuerError> {
    rig.issuer.create_list(&class(name), "billing", Vec::new(), &|| rig.tick()).map(drop)
}

#[track_caller]
fn refusal<T>(outcome: Result<T, IssuerError>) -> ListRefusal {
    match outcome.map(drop) {
        Err(IssuerError::List(_, refusal)) => refusal,
        other => panic!("it gave {other:?}"),
    }
}

#[test]
fn no_decision_for_a_file_touches_either_part_of_a_list() {
    let rig = Rig::new(1);
    Desk::create(&rig, "a");
    let (version, terms) =
        (rig.exported("cards").unwrap().0.version, RolloutTerms { audience: Audience::default(), not_before: None });
    for content in [
        Content::Bundle("a\n".into()),
        Content::Earlier(version),
        Content::Staged("a\n".into(), terms),
        Content::Promotion(Audience::EVERYONE),
        Content::General,
    ] {
        assert!(matches!(refusal(decide(&rig, "cards", content.clone())), ListRefusal::Unsupported(_)));
        assert!(matches!(refusal(decide(&rig, "cards+urgent", content)), ListRefusal::UrgentPart(_)));
    }
    assert!(matches!(refusal(decide(&rig, "cards+urgent", Content::Nothing)), ListRefusal::UrgentPart(_)));
    assert_eq!(refusal(rig.issuer.get(&class("cards"), None, rig.tick())), ListRefusal::NO_FILE);
    assert_eq!(on_devices(&rig.issuer), ids("a"));
}

#[test]
fn a_list_needs_a_free_short_name_and_a_fleet_that_can_read_it() {
    let rig = Rig::new(1);
    rig.publish("maps", &"roads".into());
    create(&rig, "cards").unwrap();
    let refusals = ["cards", "maps", &"n".repeat(26)].map(|name| refusal(create(&rig, name)));
    assert_eq!(refusals, [ListRefusal::Exists, ListRefusal::IsFile, ListRefusal::LongName]);
    let old = Rig::with(1, &Setup { oldest_program: Program::V0_2, ..quick() });
    assert!(matches!(create(&old, "cards"), Err(IssuerError::NeedsNewerFleet { .. })));
}

#[test]
fn a_list_has_no_delegate_whichever_comes_first() {
    let rig = Rig::new(1);
    let delegating =
        |name| Change { delegate: vec![(rig.key().public(), vec![class(name)]).into()], ..Change::default() };
    create(&rig, "cards").unwrap();
    let proposed = rig.issuer.propose(&delegating("cards"), &[], rig.tick(), &mut || rig.secret());
    assert_eq!(refusal(proposed), ListRefusal::OtherSigner("a delegate"));
    rig.rotate(&delegating("badges"));
    assert_eq!(refusal(create(&rig, "badges")), ListRefusal::OtherSigner("a delegate"));
}

#[test]
fn a_retired_list_ends_both_classes_and_its_name_starts_empty() {
    let rig = Rig::new(1);
    let desk = Desk::create(&rig, "a b");
    desk.add("c", Pace::Urgent);
    desk.sign_all();
    decide(&rig, "cards", Content::Nothing).unwrap();
    assert!(["cards", "cards+urgent"].iter().all(|part| rig.exported(part).unwrap().0.retires));
    assert_eq!(refusal(rig.issuer.list(&class("cards"))), ListRefusal::Missing);
    assert_eq!(Desk::create(&rig, "b d").sign_all(), ids("b d"));
}
