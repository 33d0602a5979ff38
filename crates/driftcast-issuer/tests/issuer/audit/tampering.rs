//! What someone with the files and no key can try, on an export and on the issuer's own log.

use driftcast_issuer::{Change, Content, Decision, Trail};
use driftcast_store::FakeDisk;
use serde_json::{Value, json};

use super::{
    MANY, alarms, audit, edit_stored, export, noting, parcel, passes, publish_as_earlier, publish_routinely, strip,
};
use crate::support::panel::{People, submit};
use crate::support::{Rig, class, noise, revocation};

/// A log with two lines from before the upgrade, two that were made apart, and a rotation.
fn eventful() -> Rig {
    let rig = Rig::new(1);
    publish_as_earlier(&rig, 2);
    let [first, second] = noting(rig, "why").share(&FakeDisk::new(2));
    first.publish("maps", &noise(1, 10));
    second.issuer.finish().unwrap();
    second.issuer.without_store().publish(&class("list"), noise(2, 10), true, first.tick()).unwrap();
    first.publish("maps", &noise(3, 10));
    second.issuer.finish().unwrap();
    first.rotate(&Change::default());
    first.publish_urgent("list", &noise(4, 10));
    first
}

/// The header, and the lines.
fn rows(rig: &Rig) -> (Value, Vec<Value>) {
    let mut rows: Vec<Value> = export(rig).lines().map(|row| serde_json::from_str(row).unwrap()).collect();
    (rows.remove(0), rows)
}

/// A file whose header does not give the forger away.
fn forged(header: &Value, lines: &[Value]) -> String {
    let mut header = header.clone();
    (header["lines"], header["newest"]) = (lines.len().into(), json!([]));
    [header].iter().chain(lines).map(|row| format!("{row}\n")).collect()
}

/// The value, with each of its leaves changed in turn.
fn alterations(value: &Value) -> Vec<Value> {
    let within = |place: &str| {
        let put = |leaf| {
            let mut whole = value.clone();
            *whole.pointer_mut(place).unwrap() = leaf;
            whole
        };
        Vec::from_iter(alterations(value.pointer(place).unwrap()).into_iter().map(put))
    };
    match value {
        Value::Null => vec![json!("x"), json!(0)],
        Value::Bool(it) => vec![json!(!it)],
        Value::Number(it) => vec![json!(it.as_u64().unwrap() + 1), Value::Null],
        Value::String(it) if it == "publication" => vec![json!("rollback")],
        Value::String(it) => {
            vec![json!(format!("{}{}", &it[..it.len() - 1], u8::from(it.ends_with('0')))), Value::Null]
        }
        Value::Array(items) => (0..items.len()).flat_map(|at| within(&format!("/{at}"))).collect(),
        Value::Object(fields) => {
            fields.keys().flat_map(|name| within(&format!("/{name}"))).chain([Value::Null]).collect()
        }
    }
}

#[test]
fn any_line_that_is_missing_altered_doubled_or_moved_fails_the_audit() {
    let rig = eventful();
    let (header, lines) = rows(&rig);
    let fails = |edit: &dyn Fn(&mut Vec<Value>)| {
        let mut lines = lines.clone();
        edit(&mut lines);
        let text = forged(&header, &lines);
        Trail::from_text(&text).is_err() || !audit(&rig, &text, &[]).faults.is_empty()
    };
    assert!(lines.len() == 9 && !fails(&|_| ()));
    for at in 0..lines.len() {
        assert!(at + 1 == lines.len() || fails(&|lines| drop(lines.remove(at))), "without {at}");
        assert!(fails(&|lines| lines.insert(at, lines[at].clone())), "{at} twice");
        assert!(fails(&|lines| lines[at]["approved_by"] = json!("alice")), "{at} with another field");
        (0..at).for_each(|other| assert!(fails(&|lines| lines.swap(at, other)), "{at} and {other} swapped"));
        for altered in alterations(&lines[at]) {
            assert!(fails(&|lines| lines[at] = altered.clone()), "{at} as {altered}");
        }
    }
}

#[test]
fn a_parcel_or_only_its_heartbeat_shows_any_end_that_was_cut_off() {
    let rig = eventful();
    let (header, lines) = rows(&rig);
    for carried in [parcel(&rig), vec![rig.issuer.heartbeat(rig.tick()).unwrap()]] {
        for kept in 0..=lines.len() {
            let faults = audit(&rig, &forged(&header, &lines[..kept]), &carried).faults;
            assert_eq!(faults.is_empty(), kept == lines.len(), "{kept}");
        }
    }
}

#[test]
fn a_parcel_shows_a_cut_of_a_root_with_no_repeats_or_of_a_release_that_was_approved_before_it() {
    let rig = Rig::new(1);
    let waiting = People::in_charge(&rig).prepare(&rig, &noise(1, 99), true);
    let shows_cut = |carried: &[_]| {
        let (header, lines) = rows(&rig);
        passes(&rig, carried);
        !audit(&rig, &forged(&header, &lines[..lines.len() - 1]), carried).faults.is_empty()
    };
    rig.rotate(&revocation());
    let of_root = shows_cut(&parcel(&rig));
    let release = submit(&rig, &waiting).statement().clone();
    let of_release = [release, rig.issuer.heartbeat(rig.tick()).unwrap()].map(|it| shows_cut(&[it]));
    assert_eq!((of_root, of_release), (true, [true; 2]));
}

#[test]
fn no_lines_can_be_passed_off_as_an_earlier_programs() {
    let rig = eventful();
    let (header, mut lines) = rows(&rig);
    for at in (2..lines.len()).rev() {
        (lines[at]["attestation"], lines[at]["statement"]) = (Value::Null, Value::Null);
        let mut sorted = lines.clone();
        sorted.sort_by_key(|line| line["version"].as_u64());
        let faults = audit(&rig, &forged(&header, &sorted), &parcel(&rig)).faults;
        assert!(faults.iter().any(|fault| fault.to_string().contains("passes for an earlier program's")), "{at}");
    }
}

#[test]
fn a_line_that_is_made_up_fails_with_any_date_even_once_an_honest_line_follows_it() {
    for step in [-50, 50, 500] {
        let rig = Rig::new(1);
        publish_routinely(&rig, 2);
        edit_stored(&rig.disk, |lines| {
            let mut line = lines[0].clone();
            strip(&mut line);
            line["version"] = json!(line["version"].as_i64().unwrap() + step);
            lines.insert(0, line);
        });
        for _ in 0..5 {
            assert!(alarms(&rig).concat().contains("no signed release bears it out"), "{step}");
            assert!(!audit(&rig, &export(&rig), &[]).faults.is_empty(), "{step}");
            publish_routinely(&rig, 1);
        }
    }
}

#[test]
fn the_issuer_notices_each_edit_of_its_files_and_still_revokes_until_the_operator_acknowledges_it() {
    let edits: [fn(&mut Vec<Value>); 7] = [
        |lines| drop(lines.remove(1)),
        |lines| drop(lines.pop()),
        |lines| lines.clear(),
        |lines| lines.swap(0, 1),
        |lines| lines[1]["sha256"] = json!("00".repeat(32)),
        |lines| lines[1] = json!("nonsense"),
        |lines| lines.iter_mut().for_each(strip),
    ];
    for (number, (edit, count)) in edits.iter().flat_map(|edit| [(edit, 3), (edit, MANY)]).enumerate() {
        let rig = Rig::new(1);
        publish_routinely(&rig, count);
        let last = rig.exported("list").unwrap().0.version;
        edit_stored(&rig.disk, edit);
        assert!(!alarms(&rig).is_empty(), "{number}");

        rig.publish_urgent("list", &noise(0, 20));
        let undo = Decision { content: Content::Earlier(last), urgent: true, now: rig.tick() };
        rig.issuer.decide(rig.issuer.begin(&class("list")).unwrap(), &undo, &|_| ()).unwrap();
        assert_eq!(rig.rotate(&revocation()).resigned.len(), 1);
        assert!(!alarms(&rig).is_empty(), "later lines have hidden edit {number}");

        assert!(rig.issuer.acknowledge(rig.tick()).unwrap() > 0);
        publish_routinely(&rig, 1);
        assert_eq!(alarms(&rig), [""; 0], "{number}");
        assert!(!audit(&rig, &export(&rig), &[]).faults.is_empty(), "{number}");
        edit_stored(&rig.disk, |lines| drop(lines.pop()));
        assert!(!alarms(&rig).is_empty(), "an acknowledgement has hidden the edit after {number}");
    }
}

#[test]
fn a_page_that_is_gone_raises_the_alarm_until_it_is_back_and_one_that_is_out_of_reach_does_not() {
    let (rig, bucket) = (Rig::new(1), driftcast_store::FakeDisk::new(2));
    publish_routinely(&rig, MANY);
    let [first, second] = rig.share(&bucket);
    second.issuer.finish().unwrap();
    [&second.paths.dir, &second.paths.floor].iter().for_each(|dir| second.disk.remove_tree(&dir.join("log")));
    let cut_off = second.issuer.without_store().log().unwrap();
    assert_eq!((cut_off.lost_pages, cut_off.alarms().count()), (1, 0));

    bucket.remove_tree("/bucket/log".as_ref());
    assert!(alarms(&second).concat().contains("follows a line that is missing"));
    first.issuer.mend().unwrap();
    assert_eq!(alarms(&second), [""; 0]);
}
