//! Decisions that Open Policy Agent would get wrong on a device that skips versions.

use driftcast_core::Bytes;
use driftcast_core::statement::{Release, RolloutTerms};
use driftcast_issuer::guard::opa::Refusal;
use driftcast_issuer::{Change, Content, Decision, IssuerError, KEPT_VERSIONS};
use flate2::{Compression, write::GzEncoder};

use crate::support::{Rig, class, noise, revocation};

type File = (&'static str, &'static str);

const DATA: File = ("data.json", r#"{"door": ["b17"]}"#);
const NO_DATA: File = ("data.json", "{}\n");
const ROOTS: File = (".manifest", r#"{"roots": ["door"]}"#);
const SIGNATURE: File = (".signatures.json", r#"{"signatures": ["e30"]}"#);

fn bundle(files: &[File]) -> Bytes {
    let mut archive = tar::Builder::new(GzEncoder::new(Vec::new(), Compression::fast()));
    for (name, text) in files {
        let mut header = tar::Header::new_gnu();
        header.set_size(text.len() as u64);
        archive.append_data(&mut header, name, text.as_bytes()).unwrap();
    }
    archive.into_inner().unwrap().finish().unwrap().into()
}

fn decide(rig: &Rig, content: Content) -> Result<Release, Refusal> {
    let decision = Decision { content, urgent: true, now: rig.tick() };
    match rig.issuer.decide(rig.issuer.begin(&class("door")).unwrap(), &decision, &|_| ()) {
        Err(IssuerError::Opa(refusal)) => Err(refusal),
        made => Ok(made.unwrap().release),
    }
}

fn publish(rig: &Rig, files: &[File]) -> Result<Release, Refusal> {
    decide(rig, Content::Bundle(bundle(files)))
}

#[test]
fn a_delta_is_refused_and_a_file_that_only_has_its_name_is_not() {
    let rig = Rig::new(1);
    assert_eq!(publish(&rig, &[("a/patch.json", r#"{"Data": [{"op": "remove"}]}"#)]), Err(Refusal::Delta));
    for other in [r#"{"data": []}"#, r#"[{"op": "remove"}]"#, r#"{"release": 3}"#] {
        assert!(publish(&rig, &[("patch.json", other)]).is_ok(), "{other}");
    }
}

#[test]
fn a_class_keeps_its_kind_of_roots_past_other_files_a_retirement_a_rotation_and_all_kept_versions() {
    let refusals = [Refusal::RootsAdded(class("door")), Refusal::RootsDropped(class("door"))];
    for (own, refusal) in refusals.into_iter().enumerate() {
        let (rig, kinds) = (Rig::new(1), [&[DATA][..], &[DATA, ROOTS]]);
        let is_refused = || assert_eq!(publish(&rig, kinds[1 - own]), Err(refusal.clone()));
        publish(&rig, kinds[own]).unwrap();
        is_refused();
        (0..=KEPT_VERSIONS as u64).for_each(|seed| drop(rig.publish("door", &noise(seed, 600))));
        is_refused();
        assert_eq!(decide(&rig, Content::Nothing).unwrap().opa.as_ref().unwrap().never_had_roots(), own == 0);
        is_refused();
        rig.rotate(&Change::default());
        rig.rotate(&revocation());
        is_refused();
        assert!(!publish(&rig, kinds[own]).unwrap().opa.as_ref().unwrap().is_mixed);
    }
}

#[test]
fn roots_may_change_among_themselves_and_a_file_of_no_bytes_has_none() {
    let rig = Rig::new(1);
    assert_eq!(rig.publish("door", &Bytes::new()).opa, None);
    publish(&rig, &[DATA, ROOTS]).unwrap();
    publish(&rig, &[(".manifest", r#"{"roots": ["gate", "permits/eu"]}"#)]).unwrap();
    assert_eq!(decide(&rig, Content::Bundle(Bytes::new())), Err(Refusal::RootsDropped(class("door"))));
}

#[test]
fn an_issuer_that_has_only_heard_the_class_knows_its_kind() {
    let rig = Rig::new(1);
    let heard = publish(&rig, &[DATA]).unwrap();
    let rebuilt = rig.delegate(&rig.key_of_releases());
    rebuilt.hear(&heard);
    assert_eq!(publish(&rebuilt, &[DATA, ROOTS]), Err(Refusal::RootsAdded(class("door"))));
}

#[test]
fn a_thiefs_bundle_of_the_other_kind_holds_up_no_revocation() {
    let rig = Rig::new(1);
    publish(&rig, &[DATA, ROOTS]).unwrap();
    let thief = rig.delegate(&rig.key_of_releases());
    thief.tick();
    rig.hear(&publish(&thief, &[DATA]).unwrap());
    rig.tick();
    assert!(publish(&rig, &[NO_DATA, ROOTS]).unwrap().opa.as_ref().unwrap().has_roots);
}

#[test]
fn a_signed_class_is_retired_only_with_an_empty_bundle_that_removes_its_policy_and_nothing_else() {
    let outside = (".manifest", r#"{"roots": ["door/a", "doors"]}"#);
    let rooted: &[(&[File], &str)] = &[
        (&[DATA, ROOTS, SIGNATURE], "has rules or data"),
        (&[("door.rego", "package door"), ROOTS, SIGNATURE], "has rules or data"),
        (&[NO_DATA, ROOTS], "is not signed"),
        (&[NO_DATA, SIGNATURE], "names no roots"),
        (&[NO_DATA, outside, SIGNATURE], "the root doors"),
    ];
    for (roots, wrong) in [(&[ROOTS][..], rooted), (&[], &[(&[NO_DATA, ROOTS, SIGNATURE][..], "names roots")])] {
        let (rig, empty) = (Rig::new(1), bundle(&[roots, &[NO_DATA, SIGNATURE]].concat()));
        publish(&rig, &[roots, &[DATA, SIGNATURE]].concat()).unwrap();
        publish(&rig, &[roots, &[DATA]].concat()).unwrap();
        assert_eq!(decide(&rig, Content::Nothing), Err(Refusal::NoEmptyBundle(class("door"))));
        let wrong = wrong.iter().map(|(files, reason)| (bundle(files), *reason));
        for (wrong, reason) in wrong.chain([(noise(1, 100), "no gzipped"), (noise(1, 5_000), "the limit is 4096")]) {
            let refusal = decide(&rig, Content::EmptyForOpa(wrong)).unwrap_err().to_string();
            assert!(refusal.contains(reason), "{refusal}");
        }
        let carried = |release: Release| release.opa.clone().unwrap().empty_bundle;
        assert_eq!(carried(decide(&rig, Content::EmptyForOpa(empty.clone())).unwrap()), Some(empty.clone()));
        rig.rotate(&Change::default());
        assert_eq!(carried(rig.exported("door").unwrap().0), Some(empty.clone()));

        assert_eq!(carried(decide(&rig, Content::Bundle(empty.clone())).unwrap()), None);
        assert_eq!(carried(decide(&rig, Content::Nothing).unwrap()), Some(empty));
    }
}

#[test]
fn a_staged_bundle_is_checked_like_any_other_and_counts_for_the_classs_kind() {
    let rig = Rig::new(1);
    let stage = |files| {
        let terms = RolloutTerms { audience: "5%".parse().unwrap(), not_before: None };
        rig.issuer.stage(&class("door"), bundle(files), terms, rig.tick())
    };
    assert!(matches!(stage(&[DATA, ROOTS, SIGNATURE]), Err(IssuerError::Opa(Refusal::NoWayBack(_)))));
    stage(&[DATA, ROOTS]).unwrap();
    assert!(matches!(stage(&[DATA]), Err(IssuerError::Opa(Refusal::RootsDropped(_)))));
    let empty = bundle(&[NO_DATA, ROOTS, SIGNATURE]);
    assert_eq!(decide(&rig, Content::EmptyForOpa(empty.clone())).unwrap().rollout, None);
    stage(&[DATA, ROOTS, SIGNATURE]).unwrap();
    assert_eq!(decide(&rig, Content::General).unwrap().opa.clone().unwrap().empty_bundle, Some(empty));
}
