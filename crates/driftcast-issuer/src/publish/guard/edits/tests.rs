use std::io::Write;

use base64::Engine;
use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD};

use super::*;

/// What is shown if `new` is published after `before` and then, urgently, `after`.
fn judge(before: impl AsRef<[u8]>, after: impl AsRef<[u8]>, new: impl AsRef<[u8]>) -> Option<String> {
    let comparison = Comparison::new(after.as_ref(), new.as_ref())?;
    let [before, after] = [before.as_ref(), after.as_ref()].map(|bundle| comparison.survey(bundle));
    comparison.reversal(vec![(Version(7), &before?, &after?)]).map(|reversal| reversal.to_string())
}

fn ids(more: &[&str]) -> Vec<String> {
    (100..160).map(|id| format!("Card {id}")).chain(more.iter().map(|id| format!("Card {id}"))).collect()
}

fn lines(ids: &[String]) -> String {
    ids.join("\n") + "\n"
}

fn gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

fn tar(members: &[(&str, &str)]) -> Vec<u8> {
    let mut archive = tar::Builder::new(Vec::new());
    for (path, content) in members {
        let mut header = tar::Header::new_ustar();
        header.set_size(content.len() as u64);
        archive.append_data(&mut header, path, content.as_bytes()).unwrap();
    }
    archive.into_inner().unwrap()
}

/// A member of a zip, with no checksum and no directory after it.
fn zip(name: &str, text: &str, is_deflated: bool) -> Vec<u8> {
    let deflated = gzip(text.as_bytes());
    let data = if is_deflated { &deflated[10..deflated.len() - 8] } else { text.as_bytes() };
    let sizes = [data.len(), text.len(), name.len()].map(|len| (len as u32).to_le_bytes()).concat();
    [b"PK\x03\x04\x14\0\0\0", &[8 * u8::from(is_deflated); 1][..], &[0; 9], &sizes, name.as_bytes(), data].concat()
}

fn json(ids: &[String]) -> serde_json::Value {
    serde_json::json!({"revoked": ids, "made": fastrand::u64(..)})
}

type Form = fn(&[String]) -> Vec<u8>;

/// Each of these has the same lines.
const TEXTS: [Form; 16] = [
    |ids| format!("\"{}\"", ids.join("\"\r\n\"").replace(' ', "\";\"")).into(),
    |ids| lines(ids).into(),
    |ids| ids.join("\r\n").into(),
    |ids| ids.join("\r").into(),
    |ids| format!("\u{feff}{}", ids.join(" \t\n\n")).into(),
    |ids| lines(ids).replace(' ', "\t ").into(),
    |ids| format!("\u{feff}{}", ids.join("\r\n")).encode_utf16().flat_map(u16::to_le_bytes).collect(),
    |ids| format!("\u{feff}{}", ids.join("\n")).encode_utf16().flat_map(u16::to_be_bytes).collect(),
    |ids| lines(&Vec::from_iter(ids.iter().rev().chain(ids).cloned())).into(),
    |ids| format!("# Written at {}\nserial = {}\n{}", fastrand::u64(..), ids.len(), lines(ids)).into(),
    |ids| gzip(lines(ids).as_bytes()),
    |ids| zstd::encode_all(lines(ids).as_bytes(), 1).unwrap(),
    |ids| liblzma::encode_all(lines(ids).as_bytes(), 0).unwrap(),
    |ids| BASE64_STANDARD.encode(gzip(lines(ids).as_bytes())).into(),
    |ids| pem::encode(&pem::Pem::new("LIST", lines(ids))).into(),
    |ids| format!("eyJhbGciOiJub25lIn0.{}.c2ln\n", BASE64_URL_SAFE_NO_PAD.encode(lines(ids))).into(),
];
const JSONS: [Form; 4] = [
    |ids| json(ids).to_string().into(),
    |ids| format!("{:#}\r\n", json(ids)).into(),
    |ids| gzip(format!("\u{feff}{}", json(ids)).as_bytes()),
    |ids| format!("eyJhbGciOiJub25lIn0.{}.", BASE64_URL_SAFE_NO_PAD.encode(json(ids).to_string())).into(),
];
const RECORDS: [Form; 3] = [
    |ids| format!(r#"[{{"n": 1, "id": "{}"}}]"#, ids.join(r#""}, {"n": 1, "id": ""#)).into(),
    |ids| serde_json::Value::from_iter(ids.iter().map(|id| serde_json::json!({"id": id, "n": 1}))).to_string().into(),
    |ids| {
        format!("{:#}", serde_json::Value::from_iter(ids.iter().map(|id| serde_json::json!({"id": id, "n": 1})))).into()
    },
];
const ARCHIVES: [Form; 4] = [
    |ids| tar(&[("v1/list", &lines(ids)), ("logo", "\0\u{1}")]),
    |ids| gzip(&tar(&[(".manifest", &format!(r#"{{"revision":"{}"}}"#, fastrand::u64(..))), ("./list", &lines(ids))])),
    |ids| [zip("notes", "none", false), zip("list", &lines(ids), true)].concat(),
    |ids| [zip("v2/list", &lines(ids), false), zip("notes", "none", true)].concat(),
];
const RULES: [Form; 2] = [
    |ids| format!("package x\ndeny := {{\n  \"{}\"\n}}\n", ids.join("\",\n  \"")).into(),
    |ids| format!("package x\ndeny := {{\"{}\"}}\n", ids.join("\", \"")).into(),
];
const EMBEDDED: [Form; 1] = [|ids| format!(r#"{{"list": "{}"}}"#, BASE64_STANDARD.encode(lines(ids))).into()];

#[test]
fn a_stale_edit_is_refused_and_a_fresh_one_passes_however_each_is_saved() {
    let (old, revoked) = (ids(&["back"]), ids(&["stolen"]));
    for (kind, forms) in [&TEXTS[..], &JSONS, &RECORDS, &ARCHIVES, &RULES, &EMBEDDED].into_iter().enumerate() {
        for (first, saved) in forms.iter().enumerate() {
            for (second, edited) in forms.iter().enumerate() {
                let judge = |more| judge(saved(&old), saved(&revoked), edited(&ids(more))).unwrap_or_default();
                let (case, stale) = ((kind, first, second), judge(&["back", "lost"]));
                let shown = Vec::from_iter(stale.lines().filter(|line| line.contains("Card")));
                assert!(matches!(shown[..], [one, two] if one.contains("stolen") && two.contains("back")), "{case:?}");
                // A heading that the revocation added is a line like any other.
                let keeps_headings = first == second || !stale.contains("Written") && !stale.contains("revision");
                assert!(!keeps_headings || judge(&["stolen", "lost"]).is_empty(), "{case:?}");
            }
        }
    }
}

#[test]
fn only_a_file_that_shares_over_half_of_its_lines_is_an_edit() {
    assert_eq!(judge("deny 16\n", "deny 17\n", "deny 18\n"), None);
    assert_eq!(judge("list\ndeny 16\n", "list\ndeny 17\n", "list\ndeny 18\n"), None);
    assert_eq!(judge(lines(&ids(&[])), lines(&ids(&["stolen"])), "Card 100\nroad 1\nroad 2\n"), None);
    for (before, after, new) in [("1\n", "2\n", "1\n"), ("1\n", "1\n2\n", "1\n3\n"), ("\n", "2\n", "3\n")] {
        assert!(judge(before, after, new).is_some(), "{new}");
    }
}

#[test]
fn fields_do_not_run_together() {
    assert!(judge("1,23\n4,5\n", "1,23\n4,5\n12,3\n", "1,23\n4,5\n").unwrap().contains("12,3"));
}

#[test]
fn lines_that_no_revocation_changed_may_come_and_go() {
    assert_eq!(judge(lines(&ids(&[])), lines(&ids(&["stolen"])), lines(&ids(&["stolen", "lost"])[20..])), None);
}

#[test]
fn a_setting_may_take_a_new_value_but_not_its_old_one() {
    let file = |alice, speed| format!("bob:\n  may: no\ncarl:\n  may: yes\nalice:\n  may: {alice}\nspeed = {speed}\n");
    assert_eq!(judge(file("yes", 90), file("no", 80), file("no", 70)), None);
    let shown = |alice, speed| judge(file("yes", 90), file("no", 80), file(alice, speed)).unwrap();
    assert_eq!(shown("yes", 80), "  it brings back what version 7 removed: alice: may: yes\n");
    assert_eq!(shown("no", 90), "  it brings back what version 7 removed: speed = 90\n");
}

#[test]
fn a_line_that_a_revocation_moved_between_files_must_stay_there() {
    let archive = |allow, deny| tar(&[("allow", allow), ("deny", deny)]);
    let shown = judge(archive("1\n2\n3\n", "4\n"), archive("1\n3\n", "2\n4\n"), archive("1\n2\n3\n", "4\n5\n"));
    assert!(shown.unwrap().contains("removed: allow: 2\n"));
}

#[test]
fn a_certificate_is_one_line_and_other_binary_files_are_not_compared() {
    let binary = |len: usize| Vec::from_iter((0..len).map(|place| (place * 7 % 251) as u8));
    let pems =
        |lens: &[usize]| String::from_iter(lens.iter().map(|len| pem::encode(&pem::Pem::new("X", binary(*len)))));
    let shown = judge(pems(&[900, 901, 902]), pems(&[900, 902]), pems(&[900, 901, 902, 903])).unwrap();
    assert!(shown.lines().count() == 1 && shown.contains("removed: X with SHA-256 "));
    assert_eq!(judge(pems(&[900]), pems(&[1000]), pems(&[1100])), None);
    assert_eq!(judge(binary(900), binary(1000), binary(900)), None);
    let base64 = |len| pems(&[len]).replace("-----BEGIN X-----", "").replace("-----END X-----", "");
    assert_eq!(judge(base64(901), base64(1000), base64(1100)), None);
}

#[test]
fn a_few_lines_are_shown_short_and_with_no_control_codes() {
    let (old, odd) = (lines(&ids(&[])), format!("\x1b[2J\u{202e}\"é{}\n", "x".repeat(500)));
    let shown = judge(&old, format!("{odd}{old}{}", old.replace("Card", "Key")), &old).unwrap();
    assert!(shown.starts_with("  it drops what version 7 added: \\u{1b}[2J\\u{202e}\"éxx"), "{shown}");
    assert!(shown.contains("xx...\n") && shown.ends_with("Key 108\n  and 51 more\n") && shown.len() < 1000);
}

proptest::proptest! {
    #[test]
    fn no_damage_to_a_file_causes_a_panic(form in 0..24usize, place: usize, byte: u8, len: usize) {
        let mut file = [&TEXTS[..], &JSONS, &ARCHIVES].concat()[form](&ids(&[]));
        let (whole, place) = (file.clone(), place % file.len());
        file[place] = byte;
        judge(&file, &whole, &file[..len % file.len()]);
        judge(&whole, &file, &whole);
    }
}
