//! A file that is past its limit, or too large for the memory, is refused with a message.

use std::fs::{self, File};
use std::process::Command;

use crate::support::{Fleet, driftcast, fails, succeeds};

/// Runs in the fleet's folder, with 256 MB of memory.
fn capped(fleet: &Fleet, words: &str) -> Command {
    let mut command = Command::new("prlimit");
    command.arg("--data=256000000").arg(driftcast().get_program()).args(words.split(' '));
    command.current_dir(fleet.path("")).env("RAYON_NUM_THREADS", "4");
    command
}

#[test]
fn every_file_that_a_user_names_has_a_limit_that_fits_the_memory() {
    let fleet = Fleet::new();
    fleet.device("truck");
    for len in [200_000_000, 390_000_000, 900_000_000] {
        File::create(fleet.path("large")).unwrap().set_len(len).unwrap();
        for words in [
            "audit large --trust issuer/trust.json",
            "audit large --trust large",
            "approve large",
            "issuer publish issuer list large",
            "issuer submit issuer large",
            "issuer sign large --key issuer/keys/none",
            "issuer accept issuer large",
            "issuer rotate issuer --key large",
            "device init van --trust large",
            "device status truck --config large",
        ] {
            fails(&mut capped(&fleet, words), "limit");
        }
        fails(&mut capped(&fleet, "device import truck large"), "not a");
    }
    fails(&mut capped(&fleet, "audit /dev/zero --trust issuer/trust.json"), "limit");
    let mut encrypt = capped(&fleet, "issuer keygen key --passphrase");
    fails(encrypt.env("DRIFTCAST_PASSPHRASE_FILE", "/dev/zero"), "limit");
}

/// Each kind of log doubles until it is refused for its size. Up to then the audit must reach its verdict.
#[test]
fn no_log_that_the_audit_takes_on_exhausts_its_memory() {
    let fleet = Fleet::new();
    fleet.publish("list", b"deny 17");
    succeeds(fleet.issuer("log").arg("--export").arg(fleet.path("log")));
    let log = fs::read_to_string(fleet.path("log")).unwrap();
    let (header, lines) = log.split_once('\n').unwrap();
    let list = |count, item: fn(usize) -> String| Vec::from_iter((0..count).map(item)).join(",");
    let filled = |text: &str, empty: &str, items: String| {
        assert!(text.contains(empty), "{text} lacks {empty}");
        let (open, close) = empty.split_at(empty.len() - 1);
        text.replacen(empty, &format!("{open}{items}{close}"), 1)
    };
    let many_lines = |count: usize| format!("{header}\n{}", lines.repeat(count / 32));
    let many_pages = |count| filled(&log, r#""pages":{}"#, list(count, |page| format!(r#""{page:x}":[]"#)));
    let many_gaps = |count: usize| {
        let gaps = |line| Vec::from_iter((0..1_000).map(|gap| format!(r#""{line:032x}{gap:032x}""#))).join(",");
        let lines = (0..count / 1_000).map(|line| filled(lines, r#""after":[]"#, gaps(line)));
        format!("{header}\n{}", lines.collect::<String>())
    };
    for grown in [&many_lines as &dyn Fn(usize) -> String, &many_pages, &many_gaps] {
        let is_refused = |count: usize| {
            fs::write(fleet.path("grown"), grown(count)).unwrap();
            let output = capped(&fleet, "audit grown --trust issuer/trust.json --json").output().unwrap();
            let said = String::from_utf8_lossy(&output.stderr);
            assert!(matches!(output.status.code(), Some(0 | 1)), "{count} values: {said}");
            output.stdout.is_empty() && said.contains("MB of memory")
        };
        assert!((0..8).map(|power| 100_000 << power).position(is_refused).is_some_and(|power| power > 0));
    }
}
