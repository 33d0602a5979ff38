//! Rotations, repeats, twins, retirements, and statements from a later program.

use driftcast_core::node::{ClassState, Config, LinkConfig, LinkKind};
use driftcast_core::parcel::Parcel;
use driftcast_core::statement::{
    self, Kind, ReleaseKey, RootBody, RootDraft, SigningKey, Statement, StatementError, Unstamped,
};
use driftcast_core::{MAX_CLASSES, wire};

use crate::rig::*;

fn state(device: &Device, class: &str) -> ClassState {
    device.status(class).state
}

fn import(device: &mut Device, parcel: Parcel) -> Vec<String> {
    let refused = device.node.import(device.now, parcel).refused;
    device.work();
    refused
}

#[test]
fn a_release_that_is_signed_again_never_undoes_a_later_decision() {
    let mut signer = Signer::new(1400, 4);
    let (allow, deny) = (signer.whole("list", b"allow 17", false), signer.whole("list", b"deny 17", true));
    let mut truck = Device::new(&signer, 1, radio(1400)).holding(&deny);
    let mut behind = Device::new(&signer, 2, radio(1400)).holding(&allow);
    // An issuer that was restored from before the revocation rotates twice.
    let mut repeat = allow.clone();
    for _ in 0..2 {
        let root = signer.rotate(&[]);
        repeat = signer.repeat(&repeat);
        for device in [&mut truck, &mut behind] {
            device.hear_statement(&root);
            import(device, repeat.parcel());
            device.hear_statement(&signer.heartbeat(signer.time.unix_ms() + 10));
        }
        assert_eq!(behind.status("list").version, Some(repeat.release.version));
        for _ in 0..2 {
            let status = truck.status("list");
            assert!(truck.has(&deny) && status.state == ClassState::Disputed);
            assert!(status.note.unwrap().contains("only repeats") && status.confirmed_age_s == status.age_s);
            truck.restart();
        }
    }
    truck.files().active.clear();
    truck.restart();
    assert!(!truck.holding(&repeat).has(&repeat), "damage to the bundle let the repeat in");

    // Repeating the revocation heals the fleet, and is as urgent as it was.
    let healed = signer.repeat(&deny);
    behind.hear_statement(signer.whole("list", b"withheld", false).release.statement());
    assert!(behind.holding(&healed).has(&deny));
}

#[test]
fn a_node_that_only_relays_hears_which_release_a_device_keeps_against_the_newest() {
    for is_twin in [false, true] {
        let (mut signer, mut forgotten) = (Signer::new(1400, 4), Signer::new(1400, 4));
        let allow = signer.whole("list", b"allow 17", false);
        forgotten.time.0 += u64::from(!is_twin);
        let deny = forgotten.whole("list", b"deny 17", true);
        let wire = LinkConfig { kind: LinkKind::Wire, ..radio(1400) };
        let mut truck = Device::new(&signer, 1, wire).holding(&deny);
        if !is_twin {
            signer.rotate(&[]);
        }
        let newest = if is_twin { allow } else { signer.repeat(&allow) };
        let config = Config { classes: Some([].into()), ..truck.config.config.clone() };
        let mut issuer = Device::with_config(&signer, 2, wire, config).holding(&newest);
        for beat in 0..2 {
            let statements = vec![signer.heartbeat(START_MS + beat)];
            import(&mut issuer, Parcel { statements, payloads: Vec::new() });
            meet(&mut [&mut issuer, &mut truck], 0.0, 5.0, |_| false);
        }
        assert_eq!(issuer.node.rival_releases().collect::<Vec<_>>(), [&deny.release]);
        assert_eq!(issuer.node.newest_releases().collect::<Vec<_>>(), [&newest.release]);
        assert_eq!(state(&truck, "list"), ClassState::Disputed);
    }
}

#[test]
fn the_operators_own_decision_overrules_whatever_an_older_key_signed() {
    let mut signer = Signer::new(1400, 4);
    let own = signer.whole("list", b"own", false);
    let stolen = signer.whole("list", b"stolen", true);
    let mut truck = Device::new(&signer, 1, radio(1400)).holding(&stolen);
    truck.hear_statement(&signer.rotate(&[]));
    assert!(truck.holding(&signer.whole("list", &own.bundle, true)).has(&own));
}

#[test]
fn a_heartbeat_confirms_one_bundle_of_a_version_and_new_devices_take_that_one() {
    let (mut signer, mut copy) = (Signer::new(1400, 4), Signer::new(1400, 4));
    let (named, twin) = (signer.whole("list", b"deny 17", true), copy.whole("list", b"allow 17", false));
    assert_eq!(named.release.version, twin.release.version);
    let heartbeat = signer.heartbeat(START_MS);

    let mut truck = Device::new(&signer, 1, radio(1400)).holding(&twin);
    truck.hear_statement(&heartbeat);
    let status = truck.status("list");
    assert_eq!((status.state, status.confirmed_age_s), (ClassState::Disputed, status.age_s));
    assert!(import(&mut truck, named.parcel())[0].contains("another bundle") && truck.has(&twin));

    let mut new = Device::new(&signer, 2, radio(1400));
    new.hear_statement(twin.release.statement());
    new.hear_statement(&heartbeat);
    let new = new.holding(&twin).holding(&named);
    assert!(new.has(&named) && new.status("list").confirmed_age_s == Some(0.0));
}

#[test]
fn a_delegate_that_a_rotation_keeps_is_still_heard_and_one_that_it_drops_is_refused_aloud() {
    let mut signer = Signer::new(1400, 4);
    let key = SigningKey::from_bytes(&[42; 32]);
    let listed = [ReleaseKey::new((&key).into(), vec![name("maps")])];
    signer.rotate(&listed);
    let mut delegate = Signer::new(1400, 4);
    (delegate.trust, delegate.key) = (signer.trust.clone(), key);
    let mut truck = Device::new(&signer, 1, radio(1400)).holding(&delegate.whole("maps", b"open", false));

    truck.hear_statement(&signer.rotate(&listed));
    let ban = delegate.whole("maps", b"ban", true);
    assert_eq!(import(&mut truck, ban.parcel()), [""; 0]);
    truck.restart();
    fetch(&mut truck, &mut Device::new(&signer, 2, radio(1400)), &ban, 0.0, 5.0);

    truck.hear_statement(&signer.rotate(&[]));
    truck.hear_statement(&signer.rotate(&listed));
    let late = delegate.whole("maps", b"late", true);
    let checks = truck.node.counters().signature_checks;
    truck.hear_statement(late.release.statement());
    assert_eq!(truck.node.counters().signature_checks, checks);
    assert!(import(&mut truck, late.parcel())[0].contains("replaced the key") && truck.has(&ban));
}

#[test]
fn a_replaced_keys_bundle_of_a_delegated_class_is_disputed_until_the_class_is_published_again() {
    let mut signer = Signer::new(1400, 4);
    let key = SigningKey::from_bytes(&[42; 32]);
    let listed = [ReleaseKey::new((&key).into(), vec![name("maps"), name("routes"), name("old")])];
    signer.rotate(&listed);
    let mut delegate = Signer::new(1400, 4);
    (delegate.trust, delegate.key) = (signer.trust.clone(), key);
    let mut truck = Device::new(&signer, 1, radio(1400)).holding(&delegate.whole("routes", b"open", false));
    truck = truck.holding(&signer.whole("maps", b"the thief's", true)).holding(&signer.whole("list", b"deny", true));
    signer.whole("old", b"first", false);
    truck = truck.holding(&signer.retire("old"));

    truck.hear_statement(&signer.rotate(&listed));
    for _ in 0..2 {
        use ClassState::{Current, Disputed, Retired};
        assert_eq!(
            ["maps", "routes", "list", "old"].map(|it| state(&truck, it)),
            [Disputed, Current, Current, Retired]
        );
        truck.pass(10_000_000);
        truck.restart();
    }
    delegate.trust = signer.trust.clone();
    truck = truck.holding(&delegate.whole("maps", b"the delegate's", false));
    assert_eq!(state(&truck, "maps"), ClassState::Current);
}

#[test]
fn a_replaced_keys_bundle_is_doubted_once_a_heartbeat_of_the_new_keys_leaves_its_class_out() {
    let (mut signer, mut thief) = (Signer::new(1400, 4), Signer::new(1400, 4));
    let mut truck = Device::new(&signer, 1, radio(1400)).holding(&thief.whole("list", b"allow all", true));
    truck.hear_statement(&signer.heartbeat(START_MS));
    truck.hear_statement(&signer.rotate(&[]));
    assert_eq!(truck.status("list").note, None, "a rotation's repeat may be on its way");

    truck.hear_statement(&signer.heartbeat(START_MS + 1));
    assert!(truck.status("list").note.is_some_and(|note| note.contains("may be a thief's")));
    truck = truck.holding(&signer.whole("list", b"deny 17", true));
    assert_eq!(truck.status("list").note, None);

    truck.hear_statement(&signer.rotate(&[]));
    signer.whole("list", b"deny 17", false);
    truck.hear_statement(&signer.heartbeat(START_MS + 2));
    assert_eq!((state(&truck, "list"), truck.status("list").note), (ClassState::Fetching, None));
}

#[test]
fn a_device_without_its_floor_takes_a_retirement_on_a_fresh_heartbeat_but_no_replay_after_it() {
    let mut signer = Signer::new(1400, 4);
    signer.whole("old", b"first", false);
    let retirement = signer.retire("old");
    let mut truck = Device::new(&signer, 1, radio(1400));
    truck.pass(3_600_000_000);
    truck.is_enrolled = false;
    truck.restart();
    truck = truck.holding(&retirement);
    assert_eq!(state(&truck, "old"), ClassState::Waiting);

    // The device does not hear that the class was revived and retired again.
    let (heartbeat, replay) = (truck.now.wall_ms + 2_000, signer.whole("old", b"back", false));
    signer.retire("old");
    truck.pass(2_000_000);
    truck.hear_statement(&signer.heartbeat(heartbeat));
    for _ in 0..2 {
        assert_eq!(state(&truck, "old"), ClassState::Retired);
        truck.pass(2_000_000);
        truck.restart();
    }
    truck = truck.holding(&replay);
    assert_eq!(state(&truck, "old"), ClassState::Waiting);
}

#[test]
fn a_retired_class_frees_its_slot_and_storage_and_no_replay_brings_it_back() {
    let mut signer = Signer::new(1400, 4);
    let old = signer.whole("old", &noise(1, 50_000), true);
    let mut truck = Device::new(&signer, 1, radio(1400)).holding(&old);
    for number in 1..MAX_CLASSES {
        truck = truck.holding(&signer.whole(&format!("c{number}"), b"x", false));
    }
    let extra = signer.whole("extra", b"y", false);
    truck.hear_statement(extra.release.statement());
    assert_eq!(truck.node.counters().refused.too_many_classes, 1);

    truck = truck.holding(&signer.retire("old")).holding(&extra);
    assert!(truck.has(&extra));
    for _ in 0..2 {
        truck = truck.holding(&old);
        assert_eq!((state(&truck, "old"), truck.status("old").version), (ClassState::Retired, None));
        assert!(truck.files().objects.values().all(|bytes| bytes.len() < 10_000));
        truck.restart();
    }
    let revived = signer.whole("old", b"back", false);
    assert!(truck.holding(&signer.retire("extra")).holding(&revived).has(&revived));
}

/// `original` with `tail` after its body, as a later program might sign it.
fn extended(signer: &Signer, key: &SigningKey, kind: Kind, original: &Statement, tail: &[u8]) -> Statement {
    let key = statement::Signer { fleet: signer.trust.fleet(), key, index: 0 };
    stamped(Unstamped::sign(kind, &[&original.body()[..], tail].concat(), key, 1400).unwrap(), 4)
}

#[test]
fn an_unknown_optional_field_is_skipped_and_an_unknown_critical_field_or_kind_shows_in_status() {
    let (optional, critical) = (&[100, 2, 0xab, 0xcd][..], &[101, 0][..]);
    let mut signer = Signer::new(1400, 4);
    let (release, heartbeat) = (signer.whole("list", b"x", false).release, signer.heartbeat(START_MS));
    let (release, stranger) = (release.statement(), SigningKey::from_bytes(&[9; 32]));
    for (kind, original, tail, key, is_accepted, is_shown) in [
        (Kind::Release, release, optional, &signer.key, true, false),
        (Kind::Heartbeat, &heartbeat, optional, &signer.key, true, false),
        (Kind::Release, release, critical, &signer.key, false, true),
        (Kind::Heartbeat, &heartbeat, critical, &signer.key, false, true),
        (Kind::Unknown, release, &[], &signer.key, false, true),
        (Kind::Unknown, release, &[], &stranger, false, false),
        (Kind::Release, release, critical, &stranger, false, false),
        (Kind::Release, release, &[100, 0, 100, 0], &signer.key, false, false),
    ] {
        let mut device = Device::new(&signer, 1, radio(1400));
        let statement = extended(&signer, key, kind, original, tail);
        (0..3).for_each(|_| device.hear(&wire::statement_frames(&statement, 1400).unwrap()[0]));
        let (counters, status) = (device.node.counters(), device.node.status(device.now));
        let found = (counters.statements_accepted == 1, status.needs_upgrade.is_some(), counters.signature_checks);
        assert_eq!(found, (is_accepted, is_shown, 1), "{kind:?} {tail:?}");
    }

    let (mut trust, key) = (signer.trust.clone(), signer.key.clone());
    let root = signer.rotate(&[]);
    let outcome = trust.extend(extended(&signer, &key, Kind::Root, &root, critical));
    assert_eq!(outcome, Err(StatementError::UnknownField(101)));
    // The one key that seals a root cannot add a field that the others did not endorse.
    assert_eq!(trust.extend(extended(&signer, &key, Kind::Root, &root, optional)), Err(StatementError::BadSignature));
}

#[test]
fn statements_of_format_1_still_verify() {
    let statement = |kind: &str| {
        let lines = include_str!("format-1.txt").lines().filter_map(|line| line.strip_prefix(kind));
        let pieces: Vec<_> = lines.map(|digits| hex::decode(digits).unwrap().into()).collect();
        Statement::try_from(pieces).unwrap()
    };
    let trust = statement::Trust::genesis(statement("root: ")).unwrap();
    let release = trust.verify_release(&statement("release: ")).unwrap();
    assert_eq!((release.sha256, release.decision()), (driftcast_core::sha256(b"deny truck 17\n"), release.version));
    let heartbeat = trust.verify_heartbeat(&statement("heartbeat: ")).unwrap();
    assert!(heartbeat.listing(release.class.id()).unwrap().names(&release));
}

/// An urgent release, and an ordinary one with a higher version whose signer did not know of it.
fn forked(signer: &mut Signer) -> (Published, Published) {
    let mut unaware = Signer::new(1400, 4);
    unaware.time.0 += 5;
    (signer.whole("list", b"deny 17", true), unaware.whole("list", b"allow 17", false))
}

#[test]
fn a_device_keeps_its_urgent_version_against_a_release_that_leaves_it_out() {
    let mut signer = Signer::new(1400, 4);
    let (deny, allow) = forked(&mut signer);
    let mut truck = Device::new(&signer, 1, radio(1400)).holding(&deny).holding(&allow);
    for _ in 0..2 {
        let status = truck.status("list");
        assert!(truck.has(&deny) && status.state == ClassState::Disputed);
        assert!(status.note.unwrap().contains(&format!("urgent version {}", deny.release.version)));
        truck.restart();
    }
    signer.time.0 += 10;
    let later = signer.whole("list", b"deny 17, allow 18", false);
    assert!(truck.holding(&later).has(&later));
}

#[test]
fn a_defended_release_reaches_the_issuer_through_a_device_that_has_taken_its_rival() {
    for kind in [LinkKind::Wire, LinkKind::Shared] {
        let (mut signer, link) = (Signer::new(1400, 4), LinkConfig { kind, ..radio(1400) });
        let (deny, allow) = forked(&mut signer);
        let mut truck = Device::new(&signer, 1, link).holding(&deny);
        let mut gateway = Device::new(&signer, 2, link).holding(&allow);
        let config = Config { classes: Some([].into()), ..truck.config.config.clone() };
        let mut issuer = Device::with_config(&signer, 3, link, config).holding(&allow);
        let has_rival = |device: &Device| device.node.rival_releases().eq([&deny.release]);
        meet(&mut [&mut gateway, &mut truck], 0.0, 5.0, |devices| has_rival(devices[0]));
        meet(&mut [&mut issuer, &mut gateway], 0.0, 5.0, |devices| has_rival(devices[0]));
        assert!(has_rival(&issuer) && truck.has(&deny), "{kind:?}");
    }
}

#[test]
fn a_device_that_cannot_verify_its_neighbours_shows_them_its_root_and_they_note_a_twin() {
    let (mut signer, mut restored) = (Signer::new(1400, 4), Signer::new(1400, 4));
    let delegate = ReleaseKey::new((&SigningKey::from_bytes(&[42; 32])).into(), vec![name("maps")]);
    signer.rotate(&[]);
    let twin = restored.rotate(&[delegate]);
    let mut gateway = Device::new(&signer, 1, radio(1400));
    let mut truck = Device::new(&restored, 2, radio(1400));
    signer.key = SigningKey::from_bytes(&[43; 32]);
    let unknown_key = statement::Signer { fleet: signer.trust.fleet(), key: &signer.key, index: 0 };
    let body = restored.whole("list", b"deny 17", true).release.to_bytes();
    truck.hear_statement(&stamped(Unstamped::sign(Kind::Release, &body, unknown_key, 1400).unwrap(), 4));
    meet(&mut [&mut gateway, &mut truck], 0.0, 5.0, |_| false);
    assert_eq!(gateway.node.twin_root(), Some(&twin));
}

/// Rotates to a root with the same keys, which `change` may alter.
fn rotate_with(signer: &mut Signer, change: impl Fn(&mut RootBody)) -> Statement {
    let (old, mut body) =
        (signer.trust.clone(), RootBody { epoch: signer.trust.epoch() + 1, ..signer.trust.root().clone() });
    change(&mut body);
    let mut draft = RootDraft::new(body);
    draft.endorse(Some(&old), &signer.key).unwrap();
    let root = stamped(Unstamped::root(&draft, Some(&old), &signer.key, 1400).unwrap(), old.root().stamp_bits);
    signer.trust.extend(root.clone()).unwrap();
    root
}

#[test]
fn a_twin_with_a_harder_stamp_is_shown_to_the_other_side_and_healed_by_the_next_root() {
    let (mut signer, mut forgotten) = (Signer::new(1400, 2), Signer::new(1400, 2));
    let twin = rotate_with(&mut forgotten, |root| root.stamp_bits = 16);
    rotate_with(&mut signer, |_| ());
    let mut gateway = Device::new(&signer, 1, radio(1400)).holding(&signer.whole("list", b"deny 1", false));
    let mut truck = Device::new(&forgotten, 2, radio(1400));
    meet(&mut [&mut gateway, &mut truck], 0.0, 20.0, |devices| devices[0].node.twin_root().is_some());
    assert_eq!(gateway.node.twin_root(), Some(&twin));

    let (root, deny) = (rotate_with(&mut signer, |_| ()), signer.whole("list", b"deny 17", true));
    gateway.hear_statement(&root);
    let mut gateway = gateway.holding(&deny);
    meet(&mut [&mut gateway, &mut truck], 0.0, 20.0, |devices| devices[1].has(&deny));
    gateway.hear_statement(&twin);
    assert!(truck.has(&deny) && gateway.node.twin_root().is_none());
}

#[test]
fn a_twin_that_was_met_elsewhere_reaches_the_issuer_after_a_restart_and_after_a_root_that_does_not_heal_it() {
    for rotations in [1, 2] {
        let (mut signer, mut forgotten) = (Signer::new(1400, 4), Signer::new(1400, 4));
        let twin = forgotten.rotate(&[]);
        (0..rotations).for_each(|_| drop(rotate_with(&mut signer, |_| ())));
        let (mut truck, mut issuer) = (Device::new(&signer, 1, radio(1400)), Device::new(&signer, 2, radio(1400)));
        truck.hear_statement(&twin);
        meet(&mut [&mut truck], 0.0, 5.0, |_| false);
        truck.restart();
        truck.hear_statement(&signer.heartbeat(signer.time.unix_ms() + 10));
        meet(&mut [&mut issuer, &mut truck], 0.0, 5.0, |devices| devices[0].node.twin_root().is_some());
        assert_eq!((issuer.node.twin_root(), truck.node.trust()), (Some(&twin), &signer.trust));
    }
}

/// An issuer's node and a gateway whose chains part at epoch 2, where the fleet replaced its root key.
fn parted(kind: LinkKind, seed: u64, (issuers_epoch, fleets_epoch): (u32, u32)) -> (Device, Device) {
    let (mut fleet, mut restored) = (Signer::new(1400, 4), Signer::new(1400, 4));
    fleet.rotate(&[]);
    (2..fleets_epoch).for_each(|_| drop(rotate_with(&mut fleet, |_| ())));
    (1..issuers_epoch).for_each(|_| drop(rotate_with(&mut restored, |_| ())));
    let link = LinkConfig { kind, ..radio(1400) };
    let gateway = Device::new(&fleet, 2 * seed, link).holding(&fleet.whole("list", b"deny 1", false));
    restored.time.0 += 1;
    (Device::new(&restored, 2 * seed + 1, link).holding(&restored.whole("list", b"deny 17", true)), gateway)
}

#[test]
fn a_twin_reaches_the_issuer_in_short_and_lossy_contacts_however_far_either_side_has_gone_on() {
    let mut unreported = Vec::new();
    for kind in [LinkKind::Wire, radio(1400).kind] {
        for epochs in [(2, 2), (2, 3), (2, 5), (3, 2), (3, 3), (4, 3)] {
            for seed in 0..12 {
                let (mut issuer, mut gateway) = parted(kind, seed, epochs);
                let (loss, contacts) = if seed < 4 { (0.0, 1) } else { (0.4, 8) };
                for _ in 0..contacts {
                    meet(&mut [&mut issuer, &mut gateway], loss, 15.0, |it| it[0].node.twin_root().is_some());
                    for device in [&mut issuer, &mut gateway] {
                        for _ in 0..600 + seed {
                            device.pass(SECOND);
                            device.speak();
                        }
                    }
                }
                unreported.extend(issuer.node.twin_root().is_none().then_some((kind, epochs, seed)));
            }
        }
    }
    assert_eq!(unreported, []);
}

#[test]
fn a_root_that_is_shown_on_a_wire_is_sent_although_the_peers_report_comes_first() {
    let (mut issuer, mut gateway) = parted(LinkKind::Wire, 1, (2, 3));
    let is_report = |frame: &Vec<u8>| !matches!(wire::Part::take(&mut &frame[..]), Some(wire::Part::Head(_)));
    let mut frames = (0..1000).filter_map(|_| {
        issuer.pass(1000);
        issuer.speak()
    });
    let report = frames.find(is_report).unwrap();
    gateway.hear_statement(&issuer.node.trust().roots()[1]);
    gateway.hear(&report);
    for _ in 0..1000 {
        gateway.pass(1000);
        gateway.speak().inspect(|frame| issuer.hear(frame));
    }
    assert_eq!(issuer.node.twin_root(), Some(&gateway.node.trust().roots()[1]));
}

#[test]
fn a_forger_draws_roots_only_on_its_own_link() {
    let mut signer = Signer::new(1400, 4);
    signer.rotate(&[]);
    let mut truck = Device::new(&signer, 1, radio(1400));
    let wire = truck.node.add_link(truck.now, LinkConfig { kind: LinkKind::Wire, ..radio(1400) });
    let genuine = signer.whole("list", b"deny 17", true);
    for forgery in forgeries(&signer, &genuine, 5, 4) {
        truck.hear(&forgery);
        for _ in 0..600 {
            truck.pass(SECOND);
            truck.node.poll_frame(truck.now, wire, &mut Vec::new());
        }
    }
    assert_eq!(truck.node.counters().sent_statement_bytes, 0);
}

#[test]
fn a_device_that_takes_a_root_and_restarts_still_knows_that_it_is_behind() {
    for is_only_listed in [false, true] {
        let mut signer = Signer::new(1400, 4);
        let mut truck = Device::new(&signer, 1, radio(1400)).holding(&signer.whole("list", b"allow 17", false));
        let newer = signer.whole("list", &noise(1, 9000), true);
        let heartbeat = signer.heartbeat(truck.now.wall_ms);
        truck.hear_statement(if is_only_listed { &heartbeat } else { newer.release.statement() });
        truck.hear_statement(&signer.rotate(&[]));
        for _ in 0..3 {
            assert_eq!(state(&truck, "list"), ClassState::Fetching);
            truck.restart();
            truck.node.flush(truck.now);
            truck.work();
        }
        let mut truck = truck.holding(&signer.whole("list", b"deny 17", true));
        truck.restart();
        assert_eq!(state(&truck, "list"), ClassState::Current);
    }
}

#[test]
fn a_new_root_voids_what_the_old_heartbeat_key_confirmed_across_a_restart_too() {
    let mut signer = Signer::new(1400, 4);
    let mut truck = Device::new(&signer, 1, radio(1400)).holding(&signer.whole("list", b"allow all", true));
    let is_confirmed = |truck: &Device| truck.status("list").confirmed_age_s < truck.status("list").age_s;
    truck.hear_statement(&signer.heartbeat(truck.now.wall_ms));
    meet(&mut [&mut truck], 0.0, 1.0, |_| false);
    truck.restart();
    assert!(is_confirmed(&truck));
    truck.hear_statement(&signer.rotate(&[]));
    assert!(!is_confirmed(&truck));
    truck.restart();
    assert!(!is_confirmed(&truck));
}

#[test]
fn a_device_shows_the_issuer_a_class_that_a_rotation_left_behind_and_no_heartbeat_lists() {
    let (mut signer, mut rebuilt) = (Signer::new(1400, 4), Signer::new(1400, 4));
    let badges = signer.whole("badges", b"deny 17", true);
    let mut gateway = Device::new(&signer, 1, radio(1400)).holding(&badges);
    gateway.hear_statement(&rebuilt.rotate(&[]));
    let config = Config { classes: Some([].into()), ..Config::default() };
    let mut issuer = Device::with_config(&rebuilt, 2, radio(1400), config);
    gateway.hear_statement(&rebuilt.heartbeat(gateway.now.wall_ms));
    meet(&mut [&mut issuer, &mut gateway], 0.0, 5.0, |_| false);
    assert!(issuer.node.rival_releases().eq([&badges.release]) && issuer.node.newest_releases().next().is_none());
}

#[test]
fn an_issuers_node_beams_only_what_it_was_given() {
    let mut signer = Signer::new(1400, 4);
    let heard = signer.whole("list", b"allow all", true);
    let beam = LinkConfig { kind: LinkKind::SendOnly, ..radio(1400) };
    let config = Config { classes: Some([].into()), ..Config::default() };
    let mut issuer = Device::with_config(&signer, 1, beam, config);
    let wire = issuer.node.add_link(issuer.now, LinkConfig { kind: LinkKind::Wire, ..radio(1400) });
    for frame in wire::statement_frames(heard.release.statement(), 1400).unwrap() {
        issuer.node.receive(issuer.now, wire, &frame);
    }
    let mut outpost = Device::new(&signer, 2, LinkConfig { kind: LinkKind::ReceiveOnly, ..beam });
    meet(&mut [&mut issuer, &mut outpost], 0.0, 5.0, |_| false);
    assert_eq!([&issuer, &outpost].map(|device| device.node.newest_releases().count()), [1, 0]);
    fetch(&mut issuer.holding(&heard), &mut outpost, &heard, 0.0, 5.0);
}
