//! Reading, checking and saving scenarios.

use super::*;

const EXAMPLE: &str = r#"
duration_s = 100
contacts = "contacts.csv"

[[devices]]
kind = "truck"
prefix = "t"
count = 12

[links.v2v]
rate_bps = 3_000_000
mtu = 1400
loss = 0.2

[[bundles]]
class = "revocations"
file = "first.bin"

[[faults]]
at_s = 10
devices = "t1..t3"
action = "power-loss"
for_s = 5
"#;

fn load(toml: &str, rows: &str) -> (tempfile::TempDir, Result<Scenario>) {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("s.toml"), toml).unwrap();
    fs::write(folder.path().join("first.bin"), "policy").unwrap();
    fs::write(folder.path().join("contacts.csv"), format!("{}\n{rows}", CONTACTS_HEADER.join(","))).unwrap();
    let scenario = Scenario::load(&folder.path().join("s.toml"));
    (folder, scenario)
}

#[test]
fn a_bad_table_is_named_with_its_line_and_cause() {
    let overlap = "for_s = 5\n[[faults]]\nat_s = 12\ndevices = \"t3\"\naction = \"kill\"";
    for (from, to, expected) in [
        ("t1..t3", "t1..t30", r#"line 19, [[faults]] table 1: there is no device named "t30""#),
        ("mtu = 1400", "mtu = 100", "line 10, [links.v2v]: mtu must be from 200"),
        ("power-loss", "old-disk", "line 19, [[faults]] table 1: old-disk needs from_s"),
        ("power-loss", "meteor", "line 22"),
        ("duration_s = 100", "duration_s = -1", "line 2, duration_s: -1 is not a time"),
        ("for_s = 5", overlap, "line 24, [[faults]] table 2: this fault overlaps another on t3"),
    ] {
        let error = format!("{:#}", load(&EXAMPLE.replace(from, to), "").1.unwrap_err());
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn a_rollout_that_no_operator_could_carry_out_is_refused() {
    let bundle =
        |keys: &str| format!("[[bundles]]\nclass = 'revocations'\nfile = 'next.bin'\n{}\n", keys.replace("; ", "\n"));
    let staged = |promotions: &str| bundle(&format!("at_s = 5; stage = '5%'; promotions = [{promotions}]"));
    for (tables, expected) in [
        (bundle("at_s = 5; stage = '5'"), "is not a stage"),
        (bundle("at_s = 5; stage = '100%'"), "holds nobody back"),
        (bundle("stage = '5%'"), "a preinstalled bundle cannot"),
        (bundle("at_s = 5; stage = '5%'; urgent = true"), "an urgent bundle or a rollback cannot"),
        (bundle("at_s = 5; not_before_s = 5"), "not_before_s must be later"),
        (bundle("at_s = 5; promotions = [{ at_s = 9 }]"), "only a bundle that has a stage"),
        (bundle("at_s = 5; rollback = true"), "needs the file of an earlier bundle"),
        (staged("").replace("revocations", "maps"), "the first bundle of a class cannot"),
        (staged("{ at_s = 4 }"), "must follow the publication"),
        (staged("{ at_s = 9, stage = '4%' }"), "the promotion to 4% adds nobody to 5%"),
        (staged("{ at_s = 9 }") + &bundle("at_s = 8"), "table 3: this bundle ends the rollout"),
    ] {
        let error = format!("{:#}", load(&format!("{EXAMPLE}{tables}"), "").1.unwrap_err());
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn a_bad_row_is_named_with_its_line_and_cause() {
    let (_folder, scenario) = load(EXAMPLE, "0,5,v2v,,t0 t1,\n1,soon,v2v,,t0 t1,\n");
    let error = scenario.unwrap().contacts().unwrap().collect::<Result<Vec<_>>>().unwrap_err();
    assert_eq!(format!("{error:#}"), r#"contacts.csv, line 3: end_s is "soon", not a number"#);
}

fn rows_of(file: impl AsRef<[u8]>) -> Result<Vec<Contact>> {
    let (folder, scenario) = load(EXAMPLE, "");
    fs::write(folder.path().join("contacts.csv"), file).unwrap();
    scenario.unwrap().contacts()?.collect()
}

fn utf16(text: &str) -> Vec<u8> {
    format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect()
}

#[test]
fn files_saved_by_windows_or_a_spreadsheet_read_the_same() {
    let plain = "start_s,end_s,link,channel,devices,loss\n0,5,v2v,,t0 t1,\n1.5,9,v2v,yard,t2,0.3\n";
    let untidy = "\u{feff}Link, Start_s,END_S,note,channel,devices,loss,\r\n v2v ,0,5,\"a, b\",,t0\u{a0}t1,,\r\n\
                  ,,,,,,,\r\n  \r\nv2v,1.5,9,, yard,t2, 0.3";
    let expected = rows_of(plain).unwrap();
    assert_eq!(expected.len(), 2);
    assert_eq!(rows_of(untidy).unwrap(), expected);
    assert_eq!(rows_of(utf16(plain)).unwrap(), expected);

    let (folder, scenario) = load(EXAMPLE, "");
    fs::write(folder.path().join("s.toml"), utf16(&EXAMPLE.replace('\n', "\r\n"))).unwrap();
    assert_eq!(Scenario::load(&folder.path().join("s.toml")).unwrap().spec, scenario.unwrap().spec);
}

#[test]
fn an_ambiguous_contact_file_is_refused_at_the_right_line() {
    let header = CONTACTS_HEADER.join(",");
    for (file, expected) in [
        (header.replace(',', ";"), "line 1: its columns are separated by semicolons"),
        (header.replace(',', "\t"), "line 1: its columns are separated by tabs"),
        (header.replace("start_s", "from"), "line 1: no column is named start_s"),
        (format!("{header},loss"), "line 1: two columns are named loss"),
        (format!("{header}\r\n0,5,v2v,,t0 t1,\r\n\r\n0,5,v2v,,t0 t1,0,3\r\n"), "line 4: it has more cells"),
        (format!("{header}\n\n0,5,v2v,,t0 t"), "line 3: the row ends before its loss cell"),
    ] {
        for bytes in [utf16(&file), file.into_bytes()] {
            let error = format!("{:#}", rows_of(bytes).unwrap_err());
            assert!(error.contains(expected), "{error}");
        }
    }
}

#[test]
fn rows_share_a_channel_only_by_name() {
    let (_folder, scenario) =
        load(EXAMPLE, "0,5,v2v,,t0 t1,\n0,5,v2v,yard,t2,\n1,5,v2v,,t0 t1,\n2,500,v2v,yard,t3..t5,\n");
    let rows: Vec<_> = scenario.unwrap().contacts().unwrap().map(Result::unwrap).collect();
    assert_eq!(rows.iter().map(|row| row.channel.0).collect::<Vec<_>>(), [0, 1, 2, 1]);
    assert_eq!((rows[3].devices.len(), rows[3].end_us), (3, 100 * SECOND_US));
}

#[test]
fn a_misspelt_key_is_reported() {
    let (_folder, scenario) = load(&EXAMPLE.replace("loss = 0.2", "los = 0.2"), "");
    assert_eq!(scenario.unwrap().unknown_keys, ["links.v2v.los"]);
}

#[test]
fn a_saved_scenario_loads_the_same_even_over_itself() {
    let (folder, scenario) = load(EXAMPLE, "0,5,v2v,,t0 t1,\n");
    let scenario = scenario.unwrap();
    let again = Scenario::load(&scenario.save(folder.path()).unwrap()).unwrap();
    assert_eq!(again.spec, scenario.spec);
    assert_eq!(again.read_bundle(0).unwrap(), "policy");
    assert_eq!(again.lives(DeviceId(2)), [0..10 * SECOND_US, 15 * SECOND_US..100 * SECOND_US]);
}
