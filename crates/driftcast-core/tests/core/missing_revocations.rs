//! A device names an urgent version that it lacks until its active release reaches or overrules it, and no longer.

use driftcast_core::Version;
use driftcast_core::node::ClassState;
use driftcast_core::statement::{ReleaseKey, SecretKey, SigningKey};
use driftcast_core::storage::Key;

use crate::rig::*;

/// A truck with an old bundle, which has heard of a revocation and has none of its payload.
struct Warned {
    signer: Signer,
    /// The issuer as it was before the revocation.
    unaware: Signer,
    truck: Device,
    allow: Published,
    deny: Published,
}

fn warned() -> Warned {
    let (mut signer, mut unaware) = (Signer::new(1400, 4), Signer::new(1400, 4));
    let [allow, _] = [&mut signer, &mut unaware].map(|signer| signer.whole("list", b"allow 17", false));
    let mut truck = Device::new(&signer, 1, radio(1400)).holding(&allow);
    let deny = signer.whole("list", &noise(1, 9000), true);
    unaware.time = signer.time;
    truck.hear_statement(deny.release.statement());
    Warned { signer, unaware, truck, allow, deny }
}

#[track_caller]
fn assert_missing(truck: &mut Device, urgent: Option<&Published>) {
    for restarts in 0..3 {
        let missing = truck.status("list").missing_urgent_version;
        assert_eq!(missing, urgent.map(|it| it.release.urgent), "after {restarts} restarts");
        truck.restart();
    }
}

fn is_stored(truck: &Device, published: &Published) -> bool {
    truck.files().objects.contains_key(&Key::of_release(&published.release))
}

#[test]
fn it_outlasts_roots_and_their_heartbeats_until_the_repeat_is_active() {
    let Warned { mut signer, mut truck, deny, .. } = warned();
    let mut repeat = deny.clone();
    for _ in 0..2 {
        truck.hear_statement(&signer.rotate(&[]));
        assert_missing(&mut truck, Some(&deny));
        repeat = signer.repeat(&repeat);
        truck.hear_statement(&signer.heartbeat(signer.time.unix_ms()));
        assert_missing(&mut truck, Some(&deny));
        truck.hear_statement(repeat.release.statement());
        assert_missing(&mut truck, Some(&deny));
    }
    truck = truck.holding(&repeat);
    assert_missing(&mut truck, None);
    assert!(!is_stored(&truck, &deny));
}

#[test]
fn it_outlasts_a_root_when_nothing_more_can_be_written() {
    let Warned { mut signer, mut truck, deny, .. } = warned();
    truck.files().is_full = true;
    truck.hear_statement(&signer.rotate(&[]));
    truck.hear_statement(signer.whole("list", &noise(2, 9000), true).release.statement());
    truck.restart();
    assert_missing(&mut truck, Some(&deny));
}

#[test]
fn a_full_disk_gives_up_cache_to_record_it() {
    let mut signer = Signer::new(1400, 4);
    let mut truck = Device::new(&signer, 1, radio(1400)).holding(&signer.whole("list", &noise(1, 9000), false));
    let used_bytes = truck.files().used_bytes();
    truck.files().size_bytes = Some(used_bytes);
    let deny = signer.whole("list", &noise(2, 9000), true);
    truck.hear_statement(deny.release.statement());
    assert_missing(&mut truck, Some(&deny));
}

#[test]
fn it_outlasts_a_root_after_its_check_has_failed() {
    let Warned { mut signer, mut truck, deny, .. } = warned();
    truck.files().rejected = Some(deny.release.version);
    truck = truck.holding(&deny);
    assert_eq!(truck.status("list").state, ClassState::Rejected);
    truck.hear_statement(&signer.rotate(&[]));
    assert_missing(&mut truck, Some(&deny));
}

#[test]
fn it_outlasts_a_time_in_which_the_class_is_not_taken() {
    for restarts in [false, true] {
        let Warned { mut signer, mut truck, deny, .. } = warned();
        truck.hear_statement(&signer.rotate(&[]));
        for (classes, missing) in [(Some([name("maps")].into()), None), (None, Some(deny.release.version))] {
            truck.config.classes = classes.clone();
            truck.node.take_classes(truck.now, classes);
            truck.work();
            restarts.then(|| truck.restart());
            assert_eq!(truck.status("list").missing_urgent_version, missing);
        }
        assert_missing(&mut truck, Some(&deny));
    }
}

#[test]
fn it_outlasts_a_routine_release_that_leaves_it_out_even_once_that_is_active() {
    for (rotates_first, rotates_last) in [(false, false), (false, true), (true, false)] {
        let Warned { mut unaware, mut truck, deny, .. } = warned();
        rotates_first.then(|| truck.hear_statement(&unaware.rotate(&[])));
        truck.hear_statement(unaware.whole("list", &noise(2, 9000), false).release.statement());
        rotates_last.then(|| truck.hear_statement(&unaware.rotate(&[])));
        assert_missing(&mut truck, Some(&deny));
        truck = truck.holding(&unaware.whole("list", b"decided anew", false));
        // A decision under a later root overrules the earlier keys, unless it says that they were not revoked.
        assert_missing(&mut truck, (!rotates_first && !rotates_last).then_some(&deny));
        truck = truck.holding(&unaware.whole("list", b"decided urgently", true));
        assert_missing(&mut truck, None);
    }
}

#[test]
fn it_outlasts_a_repeat_of_the_bundle_that_it_revokes() {
    let Warned { mut unaware, mut truck, allow, deny, .. } = warned();
    truck.hear_statement(&unaware.rotate(&[]));
    let repeat = unaware.repeat(&allow);
    truck = truck.holding(&repeat);
    truck.hear_statement(&unaware.heartbeat(unaware.time.unix_ms()));
    assert_eq!(truck.status("list").version, Some(repeat.release.version));
    assert_missing(&mut truck, Some(&deny));
    truck = truck.holding(&unaware.whole("list", b"allow 17", false));
    assert_missing(&mut truck, None);
}

#[test]
fn it_outlasts_a_replay_of_a_delegates_earlier_release() {
    for is_new in [false, true] {
        let (mut signer, mut delegate) = (Signer::new(1400, 4), Signer::new(1400, 4));
        delegate.key = SigningKey::from_bytes(&[9; 32]);
        let keys = [ReleaseKey::new(delegate.key.public(), vec![name("list")])];
        signer.rotate(&keys);
        delegate.trust = signer.trust.clone();
        let mut truck = Device::new(&signer, 1, radio(1400));
        if !is_new {
            truck = truck.holding(&delegate.whole("list", b"allow 17", false));
        }
        let earlier = delegate.whole("list", b"allow 17 and 18", false);
        signer.time = delegate.time;
        let deny = signer.whole("list", &noise(1, 9000), true);
        truck.hear_statement(deny.release.statement());
        truck.hear_statement(&signer.rotate(&keys));
        // The issuer's heartbeat lists no delegated class.
        let mut silent = Signer::with_key(signer.key.clone(), 1400, 4);
        silent.trust = signer.trust.clone();
        truck.hear_statement(&silent.heartbeat(truck.now.wall_ms));
        truck = truck.holding(&earlier);
        assert!(truck.has(&earlier));
        assert_missing(&mut truck, Some(&deny));
    }
}

#[test]
fn it_outlasts_a_heartbeat_that_gives_its_version_to_another_bundle() {
    let Warned { mut unaware, mut truck, deny, .. } = warned();
    unaware.time.0 -= 1;
    let twin = unaware.whole("list", &noise(2, 9000), false);
    assert_eq!(twin.release.version, deny.release.version);
    truck.hear_statement(&unaware.heartbeat(unaware.time.unix_ms()));
    truck.hear_statement(twin.release.statement());
    assert_eq!(truck.status("list").missing_urgent_version, Some(deny.release.version));
    truck.restart();
    assert!(truck.node.newest_releases().eq([&twin.release]));
}

#[test]
fn any_decision_of_new_keys_ends_a_thiefs_however_high_its_version() {
    for retires in [false, true] {
        let Warned { signer: mut thief, unaware: mut signer, mut truck, .. } = warned();
        thief.time.0 = Version(u64::MAX).counter() - 1;
        let forged = thief.whole("list", &noise(2, 9000), true);
        truck.hear_statement(forged.release.statement());
        truck.hear_statement(&signer.rotate(&[]));
        assert_missing(&mut truck, Some(&forged));
        truck = truck.holding(&if retires { signer.retire("list") } else { signer.whole("list", b"allow 17", false) });
        assert_missing(&mut truck, None);
        assert_eq!(truck.status("list").state, if retires { ClassState::Retired } else { ClassState::Current });
        assert!(!is_stored(&truck, &forged));
    }
}

#[test]
fn a_class_that_a_thief_revived_or_made_up_is_not_awaited_once_the_new_keys_leave_it_out() {
    let (mut signer, mut thief) = (Signer::new(1400, 4), Signer::new(1400, 4));
    let mut truck = Device::new(&signer, 1, radio(1400)).holding(&signer.retire("list"));
    thief.time = signer.time;
    for class in ["list", "made-up"] {
        truck.hear_statement(thief.whole(class, &noise(1, 9000), true).release.statement());
    }
    truck.hear_statement(&signer.rotate(&[]));
    truck.hear_statement(&signer.heartbeat(truck.now.wall_ms));
    truck.pass(SECOND);
    for _ in 0..3 {
        let classes = truck.node.status(truck.now).classes.into_iter();
        let shown: Vec<_> = classes.map(|(name, class)| (name, class.state, class.missing_urgent_version)).collect();
        assert_eq!(shown, [(name("list"), ClassState::Retired, None)]);
        truck.restart();
    }
}

#[test]
fn a_decision_of_later_keys_ends_it_only_if_they_have_revoked_its_own() {
    for (revoked_before, is_missing) in [(1, true), (2, false)] {
        let Warned { mut unaware, mut truck, deny, .. } = warned();
        truck.hear_statement(&unaware.rotate(&[]));
        let Published { release, bundle, payloads } = unaware.whole("list", b"routine", false);
        let mut body = (*release).clone();
        body.lineage.revoked_before = Some(revoked_before);
        truck = truck.holding(&unaware.sign_body(body, &bundle, payloads));
        assert_missing(&mut truck, is_missing.then_some(&deny));
    }
}

#[test]
fn it_counts_when_it_comes_after_a_higher_routine_release() {
    let Warned { signer, mut unaware, deny, .. } = warned();
    let truck = Device::new(&signer, 2, radio(1400)).holding(&unaware.whole("list", b"routine", false));
    assert_missing(&mut truck.holding(&deny), Some(&deny));
}

#[test]
fn either_the_record_or_its_statement_keeps_it() {
    for loses_record in [false, true] {
        let Warned { mut truck, deny, .. } = warned();
        truck.pass(SECOND);
        let key = if loses_record { Key::Heard } else { Key::of_release(&deny.release) };
        truck.files().objects.remove(&key).unwrap();
        truck.restart();
        assert_missing(&mut truck, Some(&deny));
    }
}

#[test]
fn a_heartbeats_word_outlasts_the_next_heartbeat_and_a_root_until_the_new_keys_speak() {
    let Warned { mut signer, mut unaware, allow, deny, .. } = warned();
    let mut truck = Device::new(&signer, 2, radio(1400)).holding(&allow);
    for (knows, missing) in [(false, None), (true, Some(&deny)), (false, Some(&deny))] {
        truck.hear_statement(&if knows { &mut signer } else { &mut unaware }.heartbeat(truck.now.wall_ms));
        truck.pass(SECOND);
        missing.inspect(|_| assert_missing(&mut truck, missing));
    }
    truck.hear_statement(&unaware.rotate(&[]));
    assert_missing(&mut truck, Some(&deny));
    truck.hear_statement(&unaware.heartbeat(truck.now.wall_ms));
    assert_missing(&mut truck, None);
    assert_eq!(truck.status("list").state, ClassState::Current);
}

#[test]
fn the_doubt_about_a_thiefs_bundle_outlasts_a_further_root_and_news_of_its_remedy() {
    let (mut signer, mut thief) = (Signer::new(1400, 4), Signer::new(1400, 4));
    let mut truck = Device::new(&signer, 1, radio(1400)).holding(&thief.whole("list", b"allow all", false));
    truck.hear_statement(&signer.rotate(&[]));
    let statements = [signer.heartbeat(truck.now.wall_ms), signer.rotate(&[])];
    let remedy = signer.whole("list", &noise(1, 9000), false);
    for statement in statements.iter().chain([remedy.release.statement()]) {
        truck.hear_statement(statement);
        truck.restart();
        assert!(truck.status("list").note.unwrap().contains("thief"));
    }
    let status = truck.holding(&remedy).status("list");
    assert_eq!((status.state, status.note), (ClassState::Current, None));
}

#[test]
fn a_revoked_bundle_is_repaired_after_damage_but_not_brought_back_with_its_class() {
    for is_dropped in [false, true] {
        let Warned { mut truck, allow, .. } = warned();
        if is_dropped {
            truck.node.take_classes(truck.now, Some([name("maps")].into()));
            truck.work();
        }
        truck.files().active.clear();
        truck.restart();
        assert_eq!(truck.has(&allow), !is_dropped);
    }
}

#[test]
fn a_full_disk_gives_up_cache_to_record_a_heartbeats_word() {
    let mut signer = Signer::new(1400, 4);
    let mut truck = Device::new(&signer, 1, radio(1400)).holding(&signer.whole("list", &noise(1, 9000), false));
    let used_bytes = truck.files().used_bytes();
    truck.files().size_bytes = Some(used_bytes);
    let deny = signer.whole("list", &noise(2, 9000), true);
    truck.hear_statement(&signer.heartbeat(truck.now.wall_ms));
    assert_missing(&mut truck, Some(&deny));
}
