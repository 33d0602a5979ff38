//! The audit of the log: every honest history passes it, and no edit by someone without a key does.

mod honest;
mod tampering;

use driftcast_core::statement::{ReleaseBody, Statement, Trust, TrustFile, Unstamped};
use driftcast_issuer::{Audit, Proof, Trail};
use driftcast_store::{Access, Disk, FakeDisk, sealed};
use serde_json::Value;

use crate::support::{Rig, noise};

/// Enough for the log to turn a page.
const MANY: u64 = 135;

fn noting(mut rig: Rig, note: &str) -> Rig {
    rig.issuer = rig.issuer.with_note(Some(note.parse().unwrap()));
    rig
}

fn publish_routinely(rig: &Rig, count: u64) {
    (0..count).for_each(|_| _ = rig.publish("list", &noise(rig.tick().0, 10)));
}

fn export(rig: &Rig) -> String {
    rig.issuer.log().unwrap().export().to_text()
}

fn parcel(rig: &Rig) -> Vec<Statement> {
    rig.issuer.export().unwrap().statements
}

/// The auditor has only the fleet's first root.
fn audit(rig: &Rig, text: &str, parcel: &[Statement]) -> Audit {
    let first = Trust::genesis(rig.trust().roots()[0].clone()).unwrap();
    Trail::from_text(text).unwrap().audit(&TrustFile::from(first), parcel).unwrap()
}

fn alarms(rig: &Rig) -> Vec<String> {
    rig.issuer.log().unwrap().alarms().map(ToString::to_string).collect()
}

/// Checks that neither the issuer nor an auditor finds a fault, and returns how far each line is proven.
#[track_caller]
fn passes(rig: &Rig, parcel: &[Statement]) -> Vec<Proof> {
    let audit = audit(rig, &export(rig), parcel);
    assert_eq!((audit.faults, alarms(rig)), (vec![], vec![]));
    audit.lines.iter().map(|line| line.proof).collect()
}

/// Edits every catalog, floor and page on a disk, and corrects the checksums. `edit` is told if it has a page.
fn edit_files(disk: &FakeDisk, edit: impl Fn(&mut Value, bool)) {
    for (path, _) in disk.files() {
        let Some((format, body)) = sealed::unseal(&disk.peek(&path).unwrap()) else { continue };
        let Ok(mut json) = serde_json::from_slice::<Value>(&body) else { continue };
        let before = json.clone();
        edit(&mut json, path.parent().unwrap().ends_with("log"));
        if json != before {
            // A floor that is written anew counts as a copy, which is no concern of these tests.
            json.get_mut("identity").into_iter().for_each(|identity| *identity = Value::Null);
            disk.replace(&path, sealed::seal_as(format, &serde_json::to_vec(&json).unwrap()), Access::Public).unwrap();
        }
    }
}

/// Edits the lines in each of those files.
fn edit_stored(disk: &FakeDisk, edit: impl Fn(&mut Vec<Value>)) {
    edit_files(disk, |json, is_page| {
        for place in if is_page { &[""][..] } else { &["/log/recent", "/state/log/recent"] } {
            json.pointer_mut(place).and_then(Value::as_array_mut).into_iter().for_each(&edit);
        }
    });
}

/// Takes a stored line's attestation away.
fn strip(line: &mut Value) {
    line["machine"] = Value::Null;
}

/// Leaves what an earlier program would: lines without attestations, and releases that do not say that they had one.
fn publish_as_earlier(rig: &Rig, count: u64) {
    for _ in 0..count {
        let release = rig.publish("list", &noise(rig.tick().0, 10));
        let mut body = ReleaseBody::clone(&release);
        body.lineage.is_attested = false;
        let unstamped = Unstamped::release(&body, &rig.trust(), &rig.key_of_releases(), 200).unwrap();
        let nonce = unstamped.search(rig.trust().root().stamp_bits, 0..).unwrap();
        let [new, old] = [release.statement(), &unstamped.stamp(nonce)].map(|it| hex::encode(it.to_bytes()));
        edit_files(&rig.disk, |json, _| *json = serde_json::from_str(&json.to_string().replace(&new, &old)).unwrap());
        edit_stored(&rig.disk, |lines| {
            lines.iter_mut().filter(|it| it["version"] == release.version.0).for_each(strip)
        });
    }
}
