//! Approvers at their own machines, and the files that they mail to each other.

mod overwrites;
mod rehearsal;

use std::fs;
use std::process::Command;

use crate::support::{Fleet, Process, driftcast, fails, succeeds, wait_until};

/// A fleet whose class `list` needs two of alice, bob and carol.
struct Office(Fleet);

impl Office {
    fn new() -> Self {
        Self::needing(2)
    }

    fn needing(threshold: u8) -> Self {
        let office = Self(Fleet::new());
        office.0.publish("list", b"deny 17\n");
        let names = ["alice", "bob", "carol"];
        let keys = names.map(|name| format!("{name}={}", succeeds(&mut office.run(&format!("issuer keygen {name}")))));
        succeeds(&mut office.run(&format!("panel init panel --threshold {threshold} {}", keys.join(" "))));
        for name in names.iter().cycle().take(7) {
            fails(&mut office.run("issuer rotate issuer --panel panel=list"), "the panel has no key yet");
            succeeds(&mut office.run(&format!("panel join panel --key {name}")));
        }
        let said = succeeds(&mut office.run("issuer rotate issuer --panel panel=list"));
        assert!(
            said.contains(&format!("list: {threshold} of 3 approvers")) && said.contains("again with --propose"),
            "{said}"
        );
        office
    }

    fn run(&self, line: &str) -> Command {
        let mut command = driftcast();
        command.current_dir(self.0.path("")).args(line.split_whitespace());
        command
    }

    fn propose(&self, file: &str, bundle: &str) {
        fs::write(self.0.path("bundle"), bundle).unwrap();
        succeeds(&mut self.run(&format!("issuer publish issuer list bundle --urgent --propose {file}")));
    }

    /// Returns once the command waits for the file to come back.
    fn approve_first(&self, file: &str, name: &str) -> Process {
        let log = self.0.path(format!("{file}.{name}.log"));
        let first = Process::spawn(&mut self.run(&format!("approve {file} --key {name} --yes")), log);
        wait_until("the first approver waits", || first.log().contains("Leave this running"));
        first
    }

    fn read(&self, file: &str) -> String {
        fs::read_to_string(self.0.path(file)).unwrap()
    }

    fn write(&self, file: &str, bytes: impl AsRef<[u8]>) {
        fs::write(self.0.path(file), bytes).unwrap();
    }
}

fn from_windows(text: &str) -> Vec<u8> {
    format!("\u{feff}{}", text.replace('\n', "\r\n")).encode_utf16().flat_map(u16::to_le_bytes).collect()
}

fn in_a_reply(text: &str) -> String {
    format!("Here it is.\n\n> > {}\n-- \nBob, Zürich", text.replace('\n', " \n\n> >\u{a0}"))
}

#[test]
fn a_revocation_needs_two_approvers_and_its_file_survives_windows_and_mail() {
    let office = Office::new();
    office.propose("first", "deny 17\ndeny 18\n");
    fails(&mut office.run("issuer publish issuer list bundle --urgent"), "list needs 2 approvers");
    assert!(succeeds(&mut office.run("approve first")).contains("\n  deny 17\n+ deny 18\n"));
    fails(&mut office.run("approve first --key alice"), "pass --yes");

    let mut alice = office.approve_first("first", "alice");
    fails(&mut office.run("issuer submit issuer first"), "0 of the 2 approvers");
    office.write("second", from_windows(&office.read("first")));
    assert!(succeeds(&mut office.run("approve second --key bob --yes")).contains("Send second back to alice"));
    fails(&mut office.run("issuer submit issuer second"), "1 of the 2 approvers");
    fails(&mut office.run("approve second --key carol --yes"), "waits for alice");

    let mut issuer = Process::spawn(&mut office.run("issuer submit issuer second --wait"), office.0.path("submit.log"));
    office.write("first", &office.read("second")[..900]);
    wait_until("half a file is passed over", || alice.log().contains("cut short"));
    office.write("first", in_a_reply(&office.read("second")));
    assert_eq!(alice.exit_code(), Some(0));
    fs::rename(office.0.path("first"), office.0.path("second")).unwrap();
    assert!(issuer.exit_code() == Some(0) && issuer.log().contains("approved by alice, bob"));
    office.0.holder("truck", "list", b"deny 17\ndeny 18\n");
    succeeds(&mut office.run("issuer status issuer"));
}

#[test]
fn an_approver_keeps_no_nonce_in_any_file_so_a_restored_backup_signs_no_commitment_twice() {
    let office = Office::new();
    office.propose("first", "deny 18\n");
    let alices_files = || {
        let paths = fs::read_dir(office.0.path("")).unwrap().map(|entry| entry.unwrap().path());
        let hers = paths.filter(|path| path.file_name().unwrap().to_string_lossy().starts_with("alice"));
        hers.map(|path| (fs::read(&path).unwrap(), path)).collect::<std::collections::BTreeSet<_>>()
    };
    let (backup, mut alice) = (alices_files(), office.approve_first("first", "alice"));
    assert_eq!(alices_files(), backup);
    office.write("replay", office.read("first"));
    succeeds(&mut office.run("approve first --key bob --yes"));
    assert_eq!(alice.exit_code(), Some(0));

    let (diary, path) = backup.iter().find(|(_, path)| path.ends_with("alice.diary")).unwrap();
    fs::write(path, diary).unwrap();
    assert_eq!(alices_files(), backup);
    succeeds(&mut office.run("approve replay --key carol --yes"));
    assert!(office.approve_first("replay", "alice").log().contains("approved by alice. It needs 1 more"));
    fails(&mut office.run("issuer submit issuer replay"), "0 of the 2 approvers");
}

#[test]
fn an_approver_who_signs_a_revocation_while_waiting_does_not_finish_the_earlier_proposal() {
    let office = Office::new();
    office.propose("stale", "allow 17\n");
    let mut waiting = office.approve_first("stale", "alice");
    office.propose("later", "deny 18\n");
    let mut bob = office.approve_first("later", "bob");
    succeeds(&mut office.run("approve later --key alice --yes"));
    assert_eq!(bob.exit_code(), Some(0));
    succeeds(&mut office.run("approve stale --key carol --yes"));
    assert!(waiting.exit_code() == Some(1) && waiting.log().contains("it is stale"));
}

#[test]
fn each_slip_is_refused_with_its_cause() {
    let office = Office::new();
    office.propose("first", "deny 18\n");
    fs::File::create(office.0.path("huge")).unwrap().set_len(400_000_001).unwrap();
    let stranger = succeeds(&mut office.run("issuer keygen dave"));
    let four =
        ["a", "b", "c", "d"].map(|it| format!("{it}={}", succeeds(&mut office.run(&format!("issuer keygen {it}")))));
    fs::copy(office.0.path("alice"), office.0.path("moved")).unwrap();
    for (line, cause) in [
        ("approve panel", "it is another kind of file"),
        ("panel join first --key alice", "it is another kind of file"),
        ("approve huge", "the limit is 400000000"),
        ("panel join huge --key alice", "the limit is 1000000"),
        ("approve first --key dave --yes", "not that of any of this panel's approvers"),
        ("approve first --key moved --yes", "Run `driftcast panel join` on the panel's finished file"),
        ("approve first --present bundle", "does not start from the bundle in bundle"),
        ("issuer publish issuer list bundle --propose alice", "alice exists and is not an earlier proposal"),
        ("issuer publish issuer maps bundle", "--allow-class maps"),
        ("issuer publish issuer unused bundle --propose second", "unused has no panel"),
        (&format!("panel init other dave={stranger}"), "threshold must be from 2"),
        (&format!("panel init other --threshold 2 {}", four.join(" ")), "over half of the 4 approvers"),
        (&format!("panel init other dave={stranger} david={stranger}"), "the same name or the same key"),
    ] {
        fails(&mut office.run(line), cause);
    }
    succeeds(&mut office.run("approve first --present list.bundle --extract out"));
    assert_eq!([office.read("out/present"), office.read("out/proposed")], ["deny 17\n", "deny 18\n"]);
}
