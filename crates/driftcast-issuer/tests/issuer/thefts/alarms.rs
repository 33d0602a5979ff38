//! When a strange release is a theft, and when only a conflict.

use super::*;

#[test]
fn a_key_from_after_a_restore_raises_the_alarm_and_one_from_before_a_conflict_and_both_are_overruled() {
    for has_rotated in [false, true] {
        let (rig, [good, evil]) = (Rig::new(1), versions());
        rig.wipe();
        if has_rotated {
            rig.rotate(&Change { unheard: true, ..Change::default() });
        }
        let thief = thief_of(&rig);
        rig.publish_urgent("list", &good);
        let stolen = thief.publish_urgent("list", &evil);
        rig.hear(&stolen);
        assert_eq!((is_alarmed(&rig), rig.issuer.classes().unwrap()[0].conflict.is_some()), (has_rotated, true));
        assert_eq!(revoke(&rig, true, &[]).disputed, []);
        assert!(rig.exported("list").is_some_and(|(sent, bundle)| bundle == good && sent.may_follow(&stolen)));
    }
}

#[test]
fn a_delegate_in_the_bucket_that_hears_the_thief_first_raises_the_alarm() {
    let (rig, bucket, [evil]) = (Rig::new(1), FakeDisk::new(2), versions());
    let key = delegate_maps(&rig);
    let [first, _] = rig.share(&bucket);
    let store = Joining::Sharing(Arc::new(Directory::new(Arc::new(bucket), "/bucket/catalog".into())));
    let office = Issuer::join(Arc::new(FakeDisk::new(3)), &first.paths, store, &first.trust().into(), &[key]).unwrap();
    office.adopt(&first.trust(), &[thief_of(&first).publish_urgent("list", &evil)], None).unwrap();
    assert!(is_alarmed(&first));
}

#[test]
fn only_a_root_that_drops_the_key_ends_the_alarm_however_many_releases_come_before_or_after() {
    let (rig, [evil]) = (Rig::new(1), versions());
    let (office, thief) = (rig.delegate(&delegate_maps(&rig)), thief_of(&rig));
    let (early, hidden) = (thief.publish("maps", &evil), thief.publish("list", &evil));
    let other = rig.stolen();
    rig.hear(&early);
    office.hear(&early);
    (0..20).for_each(|seed| _ = rig.hear(&office.publish_urgent("maps", &noise(seed, 10))));
    assert!(is_alarmed(&rig) && !is_alarmed(&office));
    rig.rotate(&Change::default());
    assert!(!is_alarmed(&rig));

    let own: Vec<_> = (0..140).map(|seed| other.publish("list", &noise(seed, 10))).collect();
    other.hear(&own[0]);
    assert!(!is_alarmed(&other));
    other.hear(&hidden);
    assert!(is_alarmed(&other));
}

#[test]
fn what_a_standby_heard_in_an_outage_is_no_theft_once_any_page_of_the_log_has_it() {
    let [first, standby] = Rig::new(1).share(&FakeDisk::new(2));
    let heard = first.publish("list", &noise(0, 10));
    standby.issuer.without_store().adopt(&first.trust(), &[heard], None).unwrap();
    (1..140).for_each(|seed| drop(first.publish("list", &noise(seed, 10))));
    assert!(!is_alarmed(&standby) && !is_alarmed(&first));
}

#[test]
fn a_rebuilt_delegate_suspects_only_what_its_key_signed_after_it_joined() {
    let (rig, [v1, v2]) = (Rig::new(1), versions());
    let key = delegate_maps(&rig);
    let (lost, rebuilt) = (rig.delegate(&key), rig.delegate(&key));
    let forgotten = lost.publish_urgent("maps", &v1);
    rebuilt.issuer.report_joined(lost.tick()).unwrap();
    rebuilt.hear(&forgotten);
    assert!(!is_alarmed(&rebuilt));
    rebuilt.hear(&lost.publish("maps", &v2));
    assert!(is_alarmed(&rebuilt));
}

#[test]
fn a_class_that_turns_up_after_a_restored_issuer_has_published_again_is_a_conflict_until_it_is_published() {
    let (rig, [good, evil]) = (Rig::new(1), versions());
    let (thief, conflicts) =
        (rig.stolen(), || rig.issuer.status().unwrap().classes.iter().filter(|it| it.conflict.is_some()).count());
    rig.wipe();
    rig.publish_urgent("list", &good);
    rig.hear(&thief.publish_urgent("permits", &evil));
    assert_eq!(conflicts(), 1);
    rig.publish_urgent("permits", &good);
    assert_eq!(conflicts(), 0);
}

#[test]
fn a_restored_issuers_key_in_a_delegated_or_a_retired_class_is_a_conflict_until_that_is_published() {
    for name in ["maps", "ended"] {
        let (rig, [good, evil]) = (Rig::new(1), versions());
        let office = rig.delegate(&delegate_maps(&rig));
        let maps = office.publish_urgent("maps", &good);
        rig.hear(&maps);
        rig.publish("ended", &good);
        retire(&rig, "ended").unwrap();
        let thief = rig.stolen();
        rig.disk.remove_tree(&rig.paths.floor);
        rig.publish_urgent("list", &good);
        assert!(!has_conflict(&rig));
        let stolen = thief.publish_urgent(name, &evil);
        rig.hear(&stolen);
        assert!(has_conflict(&rig), "{name}");
        office.hear(&stolen);
        rig.hear(&if name == "maps" { &office } else { &rig }.publish_urgent(name, &good));
        assert!(!has_conflict(&rig), "{name}");
    }
}

#[test]
fn what_a_fast_clock_signed_before_a_restore_is_a_conflict_and_what_follows_the_restore_a_theft() {
    for is_stolen in [false, true] {
        let (rig, [v1, v2, v3, own]) = (Rig::new(1), versions());
        rig.publish("list", &v1);
        let earlier = rig.stolen();
        earlier.issuer.resume().unwrap();
        rig.disk.remove_tree(&rig.paths.floor);
        rig.publish_urgent("list", &own);
        let signer = if is_stolen { rig.stolen() } else { earlier };
        signer.clock.set(Timestamp(rig.tick().0 + 360_000));
        signer.publish("list", &v2);
        let last = signer.publish("list", &v3);
        rig.hear(&last);
        assert_eq!((is_alarmed(&rig), has_conflict(&rig)), (is_stolen, !is_stolen));
        assert!(rig.publish_urgent("list", &own).may_follow(&last) && !has_conflict(&rig));
    }
}
