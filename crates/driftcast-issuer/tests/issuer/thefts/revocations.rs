//! What a revocation of keys signs again, and what it leaves to the operator.

use super::*;

#[test]
fn a_publication_after_the_operator_looked_leaves_its_class_disputed_and_does_not_stop_the_revocation() {
    let [good, evil] = versions();
    let [first, runner] = Rig::new(1).share(&FakeDisk::new(2));
    let listed = runner.publish_urgent("list", &good);
    runner.publish_urgent("list", &evil);
    let rotation = revoke(&first, false, &[listed.version.into()]);
    assert_eq!((rotation.trust.epoch(), rotation.resigned, rotation.disputed), (2, vec![], vec![class("list")]));
}

#[test]
fn a_number_that_two_decisions_share_trusts_neither_and_an_exact_name_trusts_one() {
    for hides_ours in [false, true] {
        let [good, evil] = versions();
        let [first, runner] = Rig::new(1).share(&FakeDisk::new(2));
        let (now, publish) = (runner.tick(), |name, bundle: &Bytes, now| {
            runner.issuer.publish(&class(name), bundle.clone(), true, now).unwrap().release
        });
        let (ours, theirs) = (publish("routes", &good, now), publish("list", &evil, now));
        assert_eq!(ours.version, theirs.version);
        if hides_ours {
            publish("routes", &evil, runner.tick());
        }
        let rotation = revoke(&first, true, &[ours.version.into()]);
        assert_eq!((fates(&rotation)[0], rotation.resigned), (Fate::Ambiguous, vec![]));
        let rotation = revoke(&first, true, &[exactly(&ours)]);
        assert_eq!(fates(&rotation), [Fate::Untrusted, if hides_ours { Fate::Untrusted } else { Fate::Named }]);
        assert_eq!(first.exported("routes").map(|(_, bundle)| bundle), (!hides_ours).then_some(good));
    }
}

#[test]
fn a_rollback_refuses_a_number_that_a_thief_has_used_too_and_takes_an_exact_name() {
    let [good, evil, noticed] = versions();
    let [first, thief] = Rig::new(1).share(&FakeDisk::new(2));
    // Each is cut off, and has the same name, so both take the same version.
    let apart = |rig: &Rig, bundle: &Bytes| {
        rig.issuer.without_store().publish(&class("list"), bundle.clone(), true, rig.tick()).unwrap().release
    };
    let (ours, twin) = (apart(&first, &good), apart(&thief, &evil));
    assert_eq!(ours.version, twin.version);
    apart(&thief, &noticed);
    [&thief, &first].into_iter().for_each(|rig| rig.issuer.finish().unwrap());
    assert_eq!(revoke(&first, true, &[]).disputed, [class("list")]);

    let roll_back = |content| {
        let decision = Decision { content, urgent: true, now: first.tick() };
        first.issuer.decide(first.issuer.begin(&class("list")).unwrap(), &decision, &|_| ())
    };
    assert!(matches!(roll_back(Content::Earlier(ours.version)), Err(IssuerError::Ambiguous { .. })));
    assert_eq!(roll_back(Content::Named(exactly(&ours))).unwrap().release.sha256, sha256(&good));
}

#[test]
fn a_version_that_was_overruled_to_can_still_be_named() {
    let (rig, [good, later]) = (Rig::new(1), versions());
    let first = rig.publish("list", &good);
    revoke(&rig, true, &[]);
    rig.publish("list", &later);
    assert_eq!(rig.issuer.bundle(&class("list"), Some(first.version)).unwrap(), good);
}

#[test]
fn a_second_revocation_finishes_what_the_first_left_and_keeps_what_that_did() {
    let [good, evil] = versions();
    let [first, runner] = Rig::new(1).share(&FakeDisk::new(2));
    first.publish_urgent("list", &good);
    let (maps, routes) = (runner.publish("maps", &good), runner.publish("routes", &good));
    let stolen = thief_of(&first).publish_urgent("list", &evil);
    first.hear(&stolen);
    assert_eq!(fates(&revoke(&first, false, &[exactly(&maps)])), [Fate::Overtaken, Fate::Named, Fate::Untrusted]);
    assert_eq!(fates(&revoke(&first, true, &[exactly(&routes)])), [Fate::MadeHere, Fate::MadeHere, Fate::Named]);
    assert_eq!(revoke(&first, true, &[]).disputed, []);
    let (sent, bundle) = first.exported("list").unwrap();
    assert!(bundle == good && sent.may_follow(&stolen));
}

#[test]
fn a_class_whose_files_are_lost_is_named_by_a_rotation_and_left_disputed_by_a_revocation() {
    let (rig, [good]) = (Rig::new(1), versions());
    rig.publish("list", &good);
    rig.disk.remove_tree(&rig.paths.dir.join("payloads"));
    assert_eq!(rig.rotate(&Change::default()).left_behind, [class("list")]);
    let rotation = revoke(&rig, true, &[]);
    assert_eq!((fates(&rotation), rotation.disputed), (vec![Fate::Unsendable], vec![class("list")]));
}

#[test]
fn nothing_that_a_thief_writes_over_the_buckets_state_stops_a_revocation() {
    type Edit = fn(&mut serde_json::Value);
    let edits: [Edit; 5] = [
        |state| *state = "junk".into(),
        |state| state["moved_to"] = "elsewhere".into(),
        |state| state["generation"] = u64::MAX.into(),
        |state| state["roots"] = vec![state["roots"][0].clone(); 2].into(),
        |state| state["log"]["pages"] = vec!["../catalog"].into(),
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let (bucket, [good]) = (FakeDisk::new(2), versions());
        let [first, _] = Rig::new(1).share(&bucket);
        first.publish("list", &good);
        tamper(&bucket, edit);

        let (issuer, _) = first.issuer.despite_store();
        let proposal = issuer.propose(&revocation(), &[], first.tick(), &mut || first.secret()).unwrap();
        issuer.accept(&proposal).unwrap();
        assert_eq!(first.handed_out(), proposal.trust().unwrap(), "edit {index}");
    }
}

#[test]
fn the_file_of_a_proposed_root_keeps_its_terms() {
    for change in [Change::default(), revocation()] {
        let rig = Rig::new(1);
        let proposal = rig.issuer.propose(&change, &[], rig.tick(), &mut || rig.secret()).unwrap();
        assert_eq!(Proposal::read(&rig.disk, &rig.paths.proposal()).unwrap(), proposal);
    }
}

/// Draws what a thief with a runner's secrets, the operator and a delegate do, and then follows the manual.
#[test]
fn whatever_a_thief_does_in_the_bucket_or_on_the_air_the_manuals_steps_end_with_the_operators_bundles() {
    for seed in 0..40 {
        let (rig, mut rng) = (Rig::new(seed), fastrand::Rng::with_seed(seed));
        let office = rig.delegate(&delegate_maps(&rig));
        let [first, runner] = rig.share(&FakeDisk::new(seed));
        let (names, outsider, mut stolen) = (["a", "b", "c"], thief_of(&first), Vec::new());
        let mut good = names.map(|name| first.publish_urgent(name, &noise(0, 20)));
        for step in 1..12 {
            let (at, bundle) = (rng.usize(..3), noise(step, 20));
            let reused = Timestamp(good[rng.usize(..3)].version.counter());
            let publish =
                |issuer: &Issuer, now| Some(issuer.publish(&class(names[at]), bundle.clone(), true, now).ok()?.release);
            let now = first.tick();
            match rng.u8(..6) {
                0 => good[at] = publish(&first.issuer, now).unwrap(),
                1 => good[at] = publish(&runner.issuer, now).unwrap(),
                2 => stolen.extend(publish(&runner.issuer, if rng.bool() { now } else { reused })),
                3 => stolen.extend(publish(&outsider.issuer, now).inspect(|it| _ = first.hear(it))),
                4 => stolen.extend(publish(&outsider.issuer, reused).inspect(|it| _ = first.hear(it))),
                _ => _ = first.hear(&office.publish_urgent("maps", &bundle)),
            }
        }
        let trusted = good.each_ref().map(|it| if rng.bool() { exactly(it) } else { it.version.into() });
        if rng.bool() {
            revoke(&first, false, &trusted);
        }
        let disputed = revoke(&first, true, &trusted).disputed;
        for release in &good {
            if disputed.contains(&release.class) {
                let decision = Decision { content: Content::Named(exactly(release)), urgent: true, now: first.tick() };
                let issuer = first.undoing(stolen.iter().map(|theirs| theirs.version));
                issuer.decide(issuer.begin(&release.class).unwrap(), &decision, &|_| ()).unwrap();
            }
            let (sent, _) = first.exported(release.class.as_str()).unwrap();
            let beats = |theirs: &Release| theirs.class != sent.class || sent.may_follow(theirs);
            assert!(sent.sha256 == release.sha256 && stolen.iter().all(beats), "seed {seed}, {}", sent.class);
        }
        assert!(!is_alarmed(&first) && !disputed.contains(&class("maps")), "seed {seed}");
    }
}

#[test]
fn a_revocation_names_the_delegated_classes_that_it_cannot_put_back() {
    let rig = Rig::new(1);
    delegate_maps(&rig);
    assert_eq!(revoke(&rig, false, &[]).not_overruled, [class("maps")]);
    assert_eq!(revoke(&rig, true, &[]).not_overruled, [class("maps")]);
}

#[test]
fn a_machine_that_learns_a_root_from_the_fleet_signs_nothing_of_the_old_keys_again() {
    let (bucket, [v1, good, evil]) = (FakeDisk::new(2), versions());
    let [first, second] = Rig::new(1).share(&bucket);
    first.publish("list", &v1);
    let (store, keys) = (Joining::Sharing(crate::support::bucket::at(&bucket, "/bucket")), [first.key_of_releases()]);
    let thief = Issuer::join(Arc::new(FakeDisk::new(3)), &first.paths, store, &first.trust().into(), &keys).unwrap();
    let cut_off = first.issuer.without_store();
    let proposal = cut_off.propose(&revocation(), &[], first.tick(), &mut || first.secret()).unwrap();
    let trust = cut_off.accept(&proposal).unwrap().trust;
    let remedy = cut_off.publish(&class("list"), good.clone(), true, first.tick()).unwrap().release;
    thief.publish(&class("list"), evil, true, Timestamp(first.tick().0 + 500)).unwrap();
    tamper(&bucket, |state| state["rotations"] = vec![1, 2].into());

    second.disk.restore(&first.disk.snapshot(&first.paths.keys()));
    second.issuer.without_store().adopt(&trust, &[remedy], None).unwrap();
    second.issuer.finish().unwrap();
    // A thief who can still write says so again, now that the bucket has the root.
    tamper(&bucket, |state| state["rotations"] = vec![1, 2].into());
    second.issuer.finish().unwrap();
    assert!(second.issuer.history().unwrap().iter().all(|record| !record.resigned));
    first.issuer.finish().unwrap();
    assert_eq!(second.exported("list").unwrap().1, good);
}

#[test]
fn an_overruling_that_removes_a_delegate_disputes_its_classes_and_they_can_be_retired() {
    let rig = Rig::new(1);
    let (remove, revocation) =
        (vec![delegate_maps(&rig).public()], Some(Revocation { overrule: true, trusted: vec![] }));
    let rotation = rig.rotate(&Change { remove, revocation, ..Change::default() });
    assert_eq!((rotation.disputed, rotation.not_overruled), (vec![class("maps")], vec![]));
    retire(&rig, "maps").unwrap();
}

#[test]
fn a_revocation_that_reaches_the_log_after_its_key_was_revoked_is_not_overruled_unseen() {
    let bundles = versions();
    let ([first, second], mut truck, release) = revoked_during_an_outage(&bundles);
    second.issuer.status().unwrap();
    let rotation = revoke(&first, true, &[]);
    assert_eq!((fates(&rotation), rotation.disputed), (vec![Fate::Untrusted], vec![class("list")]));
    truck.import(first.issuer.export().unwrap());
    assert_eq!(truck.active("list").as_ref(), Some(&bundles[1]));

    assert_eq!(fates(&revoke(&first, true, &[exactly(&release)])), [Fate::Named]);
    assert_eq!((first.exported("list").unwrap().1, has_conflict(&first)), (bundles[1].clone(), false));
}

#[test]
fn a_plain_revocation_takes_back_a_thiefs_unheard_release_only_where_the_log_can_lack_none_of_the_operators() {
    for (machines, is_restored, is_urgent) in
        [(0, false, false), (0, false, true), (0, true, true), (1, false, true), (2, false, true)]
    {
        let (mut rig, [own, unheard]) = (Rig::new(1), versions());
        let mut signer = rig.stolen();
        if machines > 0 {
            let [first, second] = rig.share(&FakeDisk::new(2));
            rig = first;
            rig.issuer = rig.issuer.clone().on_machine("first");
            if machines == 2 {
                signer = second;
                signer.issuer = signer.issuer.clone().on_machine("second");
                signer.issuer.claim_stripe().unwrap();
                signer.issuer = signer.issuer.without_store();
            }
        }
        rig.publish("list", &own);
        signer.issuer.publish(&class("list"), unheard.clone(), is_urgent, rig.tick()).unwrap();
        let mut truck = Station::device(&rig.trust());
        truck.import(signer.issuer.export().unwrap());
        if is_restored {
            rig.disk.remove_tree(&rig.paths.floor);
        }
        let rotation = revoke(&rig, false, &[]);
        truck.import(rig.issuer.export().unwrap());
        let may_be_own = is_restored || machines == 2;
        assert_eq!(truck.active("list"), Some(if may_be_own { unheard } else { own }), "{machines} machines");
        let named = [rotation.disputed, rotation.only_repeated].concat();
        assert_eq!(named, Vec::from_iter(may_be_own.then(|| class("list"))), "{machines} machines");
    }
}

#[test]
fn a_revocation_of_keys_refuses_a_publication_beside_it_only_if_it_follows_another_that_would() {
    for (is_urgent, has_rival) in [(false, false), (true, false), (false, true), (true, true)] {
        let (rig, [old, rival, new]) = (Rig::new(1), versions());
        rig.publish("list", &old);
        let start = rig.issuer.begin(&class("list")).unwrap();
        if has_rival {
            rig.publish_urgent("list", &rival);
        }
        revoke(&rig, false, &[]);
        let decision = Decision { content: Content::Bundle(new), urgent: is_urgent, now: rig.tick() };
        assert_eq!(rig.issuer.decide(start, &decision, &|_| ()).is_err(), has_rival, "urgent: {is_urgent}");
    }
}
