//! The write API of an issuer in a directory.

use std::collections::BTreeSet;
use std::process::Command;
use std::sync::Mutex;
use std::{fs, thread};

use rustix::process::Signal;
use serde_json::{Value, json};

use super::office::{OPENAPI, Office, list, token, wait_for_answer};
use crate::support::{Fleet, address, fails, succeeds, udp, wait_until};

/// A fleet with an empty list, and a token that may do anything to it.
fn fleet() -> (Fleet, String) {
    let fleet = Fleet::new();
    succeeds(&mut list("init", &fleet.path("issuer")));
    let token = token(&fleet, "fraud", "--add cards,gone --remove cards,gone");
    (fleet, token)
}

fn run(fleet: &Fleet) -> Command {
    let mut run = fleet.issuer("run");
    run.arg("--link").arg(udp(address(), &[]));
    run
}

#[test]
fn each_pace_reaches_a_device_and_the_log_names_the_service() {
    let ((fleet, fraud), issuer_at) = (fleet(), address());
    let office = Office::start(&fleet, fleet.issuer("run").args(["--list-batch=1s", "--link", &udp(issuer_at, &[])]));
    let device = fleet.device("truck");
    let _daemon = device.start(&[udp(address(), &[issuer_at])]);
    for (line, id) in [
        ("PUT cards/a%2Fb%20+c", "a/b +c"),
        ("PUT cards/r?pace=routine", "r"),
        (r#"POST cards?pace=bulk {"add": ["x", "y"]}"#, "y"),
    ] {
        assert_eq!(office.ask(&fraud, line, None).status, 200);
        wait_for_answer(&device, id, true);
    }
    let state = office.ask(&fraud, "HEAD cards", None).state;
    assert_eq!(office.ask(&fraud, "DELETE cards/r", Some(&state)).body["pace"], "routine");
    wait_for_answer(&device, "r", false);
    assert_eq!(office.ask(&fraud, "GET cards", None).body, "a/b +c\nx\ny\n");

    let log = succeeds(list("log", &fleet.path("issuer")).args(["r", "--json"]));
    let changes = log.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    assert_eq!(
        Vec::from_iter(changes.map(|it| json!([it["service"], it["change"]]))),
        [json!(["fraud", "add"]), json!(["fraud", "remove"])]
    );
    assert!(succeeds(&mut fleet.issuer("log")).contains("fraud added 1"));
}

#[test]
fn every_documented_reply_that_needs_no_fault_is_given() {
    let (fleet, fraud) = fleet();
    let (gate, stranger) =
        (token(&fleet, "gate", "--add cards --urgent-per-day 2"), token(&fleet, "other", "--add badges"));
    let backups = ["issuer", "issuer.floor"].map(|name| fleet.path(format!("{name}/lists/cards")));
    succeeds(list("add", &fleet.path("issuer")).args(["lost", "--routine"]));
    let lost_state = succeeds(list("export", &fleet.path("issuer")).arg("--state"));
    backups.iter().for_each(|log| fs::remove_dir_all(log).unwrap());
    let office = Office::start(&fleet, &mut run(&fleet));
    let status = |token: &str, line: &str, state: Option<&str>| office.ask(token, line, state).status;
    let removals = ["DELETE cards/a", r#"POST cards {"remove": ["a", "b"]}"#];
    assert_eq!(removals.map(|line| status(&fraud, line, Some(lost_state.trim()))), [409; 2]);

    let old = office.ask(&fraud, r#"POST cards {"add": ["a", "b"]}"#, None).state;
    let paces = ["a", "c", "d"].map(|id| office.ask(&gate, &format!("PUT cards/{id}"), None).body);
    assert_eq!(
        paces.map(|it| json!([it["pace"], it["over_quota"]])),
        [json!(["urgent", false]), json!(["urgent", false]), json!(["bulk", true])]
    );
    let [single, many] = removals.map(|line| office.ask(&fraud, line, Some(&old)));
    assert_eq!((single.status, many.status, &many.body["still_listed"]), (412, 200, &json!(["a"])));
    let found = office.ask(&gate, "GET cards/a", None);
    assert_eq!((&found.body["listed"], status(&fraud, removals[0], Some(&found.state))), (&json!(true), 200));
    assert_eq!((office.ask(&gate, "GET cards", None).body, status(&gate, "HEAD cards", None)), (json!("c\nd\n"), 200));

    for line in removals {
        let states = [None, Some("*"), Some("\"s1234\"")];
        assert_eq!(
            (states.map(|state| status(&fraud, line, state)), status(&gate, line, Some(&old))),
            ([428, 428, 400], 403)
        );
    }
    for line in ["GET cards", "GET cards/a", "PUT cards/a", removals[0], removals[1]] {
        assert_eq!([status("wrong", line, None), status(&stranger, line, None)], [401, 403]);
        assert_eq!(status(&fraud, &line.replace("cards", "gone"), Some(&old)), 404);
        assert_eq!(status(&fraud, &line.replace("cards", "-"), None), 400);
    }
    let malformed = [
        "PUT cards/a/",
        "PUT cards/%0A",
        "PUT cards/%FF",
        "PUT cards/a?b",
        "PUT cards/",
        r#"POST cards {"add": [17]}"#,
        "POST cards {}",
    ];
    assert_eq!(malformed.map(|line| status(&fraud, line, None)), [400; 7]);
    assert_eq!(
        [status(&fraud, "PUT cards", None), status(&fraud, &format!("POST cards {}", " ".repeat(16_000_001)), None)],
        [405, 413]
    );
    assert_eq!(office.ask(&gate, "GET cards", None).body, "c\nd\n");

    let operations = OPENAPI["paths"].as_object().unwrap().values().flat_map(|path| path.as_object().unwrap().values());
    let documented = operations.filter_map(|it| Some((it["operationId"].as_str()?, it["responses"].as_object()?)));
    let documented = documented.flat_map(|(name, all)| all.keys().map(move |status| (name.to_owned(), status.clone())));
    let without_faults = documented.filter(|(_, status)| !["202", "503", "default"].contains(&status.as_str()));
    assert_eq!(BTreeSet::from_iter(without_faults), *office.exercised.lock().unwrap());
}

#[test]
fn a_killed_daemon_has_lost_nothing_that_it_acknowledged_to_many_writers() {
    let ((fleet, fraud), acknowledged) = (fleet(), Mutex::new(BTreeSet::new()));
    for life in 1..=3 {
        let office = Office::start(&fleet, &mut run(&fleet));
        let write = |writer: usize| {
            for id in (0..).map(|number| format!("{life}-{writer}-{number}")) {
                let Ok(reply) = office.try_ask(&fraud, &format!("PUT cards/{id}"), None) else { return };
                assert_eq!(reply.status, 200);
                acknowledged.lock().unwrap().insert(id);
            }
        };
        thread::scope(|scope| {
            (0..8).for_each(|writer| drop(scope.spawn(move || write(writer))));
            wait_until("many are acknowledged", || acknowledged.lock().unwrap().len() > life * 400);
            office.daemon.signal(Signal::KILL);
        });
    }
    let device = fleet.device("truck");
    succeeds(fleet.issuer("export").arg(fleet.path("parcel")));
    succeeds(device.command("import").arg(fleet.path("parcel")));
    let listed = BTreeSet::from_iter(succeeds(&mut list("export", &device.data)).lines().map(String::from));
    assert!(listed.is_superset(&acknowledged.lock().unwrap()));
}

#[test]
fn the_tokens_file_counts_as_it_changes_and_a_bad_one_leaves_the_old_in_force() {
    let (fleet, fraud) = fleet();
    let office = Office::start(&fleet, &mut run(&fleet));
    let status = |token: &str| office.ask(token, "PUT cards/a", None).status;
    assert_eq!(status(&fraud), 200);
    fs::write(fleet.path("tokens"), "[fraud").unwrap();
    wait_until("the daemon warns", || office.daemon.log().contains("keeps its old files"));
    assert_eq!(status(&fraud), 200);
    fs::remove_file(fleet.path("tokens")).unwrap();
    let gate = token(&fleet, "gate", "--add cards");
    wait_until("the new token works", || status(&gate) == 200);
    assert_eq!(status(&fraud), 401);
}

#[test]
fn the_api_needs_tokens_and_off_loopback_a_certificate() {
    let (fleet, _) = fleet();
    fails(run(&fleet).arg("--write-api=7402"), "needs --write-tokens");
    fails(
        run(&fleet).args(["--write-api=0.0.0.0:7402", "--write-tokens"]).arg(fleet.path("tokens")),
        "not on loopback",
    );
}

#[test]
#[ignore = "needs openssl"]
fn curl_revokes_through_tls() {
    let (fleet, fraud) = fleet();
    let here = |line: &str| {
        let mut command = Command::new("sh");
        command.args(["-c", line]).current_dir(fleet.path(""));
        command
    };
    let request = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=issuer";
    succeeds(&mut here(&format!("{request} -addext subjectAltName=DNS:issuer -keyout key.pem -out cert.pem")));
    let mut run = run(&fleet);
    let office =
        Office::start(&fleet, run.args(["--write-cert=cert.pem", "--write-key=key.pem"]).current_dir(fleet.path("")));
    let curl = format!(
        "curl -sf --noproxy '*' --connect-to ::{} --cacert cert.pem -H 'Authorization: Bearer {fraud}'",
        office.at
    );
    assert!(succeeds(&mut here(&format!("{curl} -X PUT https://issuer/lists/cards/a"))).contains("\"urgent\""));
    assert!(office.try_ask(&fraud, "PUT cards/b", None).is_err());
    assert_eq!(succeeds(&mut list("export", &fleet.path("issuer"))), "a\n");
}
