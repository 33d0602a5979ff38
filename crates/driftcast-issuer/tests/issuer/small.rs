//! Classes that are marked for small devices: their forms, their refusals, and ordinary devices taking them.

use driftcast_core::payload::CODEC_LINEAR;
use driftcast_core::statement::{Audience, RecentTrust, ReleaseKey, RolloutTerms};
use driftcast_issuer::{Change, Consent, Issuer, IssuerError, RolloutRefusal};

use crate::support::station::{RADIO, Station};
use crate::support::{Rig, class, id_lists, noise};

fn marking(rig: &Rig, is_small: bool) -> Issuer {
    rig.issuer.clone().with_consent(Consent { small: Some(is_small), ..Consent::default() })
}

#[test]
fn a_class_keeps_its_mark_and_its_forms_and_ordinary_devices_pass_it_on() {
    let (rig, mut versions) = (Rig::new(1), id_lists(1, 6000, 12));
    let first = versions.next().unwrap();
    assert!(!rig.publish("gate", &first).is_small);
    assert!(marking(&rig, true).publish(&class("gate"), first, false, rig.tick()).unwrap().is_new);
    let (mut truck, mut checkpoints) = (Station::device(&rig.trust()), std::collections::BTreeSet::new());
    for bundle in versions.take(16) {
        let release = rig.publish("gate", &bundle);
        assert!(release.has_small_forms() && release.segments.len() == 1 && !release.opens_with_checkpoint);
        assert!(release.payloads().all(|spec| spec.codec == CODEC_LINEAR));
        checkpoints.insert(release.checkpoint.position);
        // It gets no checkpoint after the first, so it must make the later ones for the newcomer below.
        let mut parcel = rig.issuer.export().unwrap();
        parcel
            .payloads
            .retain(|it| checkpoints.len() == 1 || it.bytes.len() != release.checkpoint.payload.len as usize);
        truck.import(parcel);
        assert_eq!(truck.active("gate"), Some(bundle));
    }
    assert!(checkpoints.len() > 1);
    let mut newcomer = Station::device(&rig.trust());
    truck.meet_until(&mut newcomer, RADIO, |it| it.active("gate").is_some());
    assert_eq!(newcomer.active("gate"), truck.active("gate"));
}

#[test]
fn a_long_bundle_and_a_rollout_are_refused_until_the_mark_is_taken_off() {
    let (rig, gate, long) = (Rig::new(2), class("gate"), noise(2, 65_537));
    marking(&rig, true).publish(&gate, long.slice(1..), false, rig.tick()).unwrap();
    let refused = rig.issuer.publish(&gate, long.clone(), true, rig.tick());
    assert!(matches!(refused, Err(IssuerError::TooLargeForSmall(_, 65_537))), "{refused:?}");
    let terms = RolloutTerms { audience: "5%".parse::<Audience>().unwrap(), not_before: None };
    let refused = rig.issuer.stage(&gate, long.slice(2..), terms, rig.tick());
    assert!(matches!(refused, Err(IssuerError::Rollout(_, RolloutRefusal::Small))), "{refused:?}");
    let freed = marking(&rig, false).publish(&gate, long, true, rig.tick()).unwrap();
    assert!(!freed.release.is_small && freed.record.patch_bytes.is_some_and(|bytes| bytes < 100));
}

#[test]
fn a_root_is_refused_before_it_is_too_long_for_small_devices() {
    let (rig, mut longest) = (Rig::new(3), 0);
    marking(&rig, true).publish(&class("gate"), noise(3, 9), false, rig.tick()).unwrap();
    let refusal = (0..16).find_map(|delegate| {
        let classes = (0..8).map(|number| class(&format!("a-class-of-delegate-{delegate}-{number}"))).collect();
        let change = Change { delegate: vec![ReleaseKey::new(rig.key().public(), classes)], ..Change::default() };
        let proposal = rig.issuer.propose(&change, &[], rig.tick(), &mut || rig.secret());
        proposal.map(|it| longest = rig.issuer.accept(&it).unwrap().trust.roots().last().unwrap().len_bytes()).err()
    });
    assert!(matches!(refusal, Some(IssuerError::RootTooLongForSmall { .. })), "{refusal:?}");
    assert!((2200..=RecentTrust::KEPT_BYTES).contains(&longest), "{longest}");
}
