//! Commands that work on one file at once, and copies that replace each other where no lock reaches.

use super::Office;
use crate::support::{Fleet, Process, fails, succeeds, wait_until};

#[test]
fn a_signer_puts_its_part_back_while_it_runs_or_when_it_is_run_again() {
    for is_run_again in [false, true] {
        let office = Office::needing(3);
        office.propose("hers", "deny 18\n");
        let mut alice = office.approve_first("hers", "alice");
        office.write("his", office.read("hers"));
        let mut bob = office.approve_first("his", "bob");
        office.write("last", office.read("his"));
        succeeds(&mut office.run("approve last --key carol --yes"));
        ["hers", "his"].iter().for_each(|copy| office.write(copy, office.read("last")));
        wait_until("each has signed a copy", || {
            [&alice, &bob].iter().all(|it| it.log().contains("puts the part back"))
        });

        if is_run_again {
            drop(alice);
            office.write("hers", office.read("his"));
            fails(&mut office.run("issuer submit issuer hers"), "2 of the 3 approvers");
            succeeds(&mut office.run("approve hers --key alice --yes"));
        } else {
            office.write("hers", office.read("his"));
            assert_eq!(alice.exit_code(), Some(0));
        }
        office.write("his", office.read("hers"));
        assert_eq!(bob.exit_code(), Some(0));
        succeeds(&mut office.run("issuer submit issuer his"));
    }
}

#[test]
fn a_kept_part_is_not_added_to_other_commitments_and_a_whole_signature_comes_back_unchanged() {
    let office = Office::new();
    office.propose("file", "deny 18\n");
    let unsigned = office.read("file");
    drop(office.approve_first("file", "alice"));
    succeeds(&mut office.run("approve file --key bob --yes"));

    office.write("again", &unsigned);
    let mut alice = office.approve_first("again", "alice");
    succeeds(&mut office.run("approve again --key bob --yes"));
    assert_eq!(alice.exit_code(), Some(0));

    succeeds(&mut office.run("approve file --key alice --yes"));
    assert_eq!(office.read("file"), office.read("again"));
    succeeds(&mut office.run("issuer submit issuer file"));
}

#[test]
fn root_holders_who_sign_at_once_lose_no_signature() {
    let (office, names) = (Office(Fleet::new()), ["a", "b", "c", "d"]);
    let keys = names.map(|name| format!("--root-key {}", succeeds(&mut office.run(&format!("issuer keygen {name}")))));
    for dir in ["one", "two", "three"] {
        succeeds(&mut office.run(&format!("issuer init {dir} --stamp-bits 8 --threshold 4 {}", keys.join(" "))));
        let sign = |name| {
            let log = office.0.path(format!("{name}.log"));
            Process::spawn(&mut office.run(&format!("issuer sign {dir}/next-root --key {name}")), log)
        };
        assert_eq!(names.map(sign).map(|mut it| it.exit_code()), [Some(0); 4]);
        succeeds(&mut office.run(&format!("issuer accept {dir} {dir}/next-root")));
    }
}
