//! What collects a fleet's logs and metrics: the Grafana dashboard's queries, and logs in JSON.

use std::fs;
use std::process::Command;

use serde_json::{Value, json};

use super::fleet::{start, wait_for_guests};
use super::rig::{Rig, client};
use crate::support::{Fleet, Process, address, succeeds, udp, wait_until};

/// A page of metrics as promtool's input: each series keeps its value for ten minutes.
fn series(instance: &str, page: &str) -> Vec<Value> {
    let one = |line: &str| {
        let (series, value) = line.rsplit_once(' ').unwrap();
        let (name, labels) = series.split_once('{').unwrap_or((series, "}"));
        let series = format!("{name}{{job=\"fleet\",instance=\"{instance}\",{labels}");
        json!({"series": series, "values": format!("{value}+0x10")})
    };
    page.lines().filter(|line| !line.starts_with('#')).map(one).collect()
}

/// Each passes if the query has an answer, and all of that has one of the labels that its legend shows.
fn expectations(target: &Value) -> Vec<Value> {
    let query = target["expr"].as_str().unwrap().replace("$job", "fleet").replace("$__rate_interval", "5m");
    let is_true =
        |expr, labels| json!({"expr": expr, "eval_time": "9m", "exp_samples": [{"labels": labels, "value": 1}]});
    let shown = target["legendFormat"].as_str().unwrap().split("{{").filter_map(|it| Some(it.split_once("}}")?.0));
    let has = |label| format!("group by (has) (label_replace({query}, 'has', 'it', '{label}', '.+'))");
    // No comparison holds for the result of dividing zero by zero.
    let answers = is_true(format!("group(({query}) >= 0)"), "{}");
    shown.map(|label| is_true(has(label), "{has=\"it\"}")).chain([answers]).collect()
}

#[test]
#[ignore = "needs promtool"]
fn every_query_of_the_dashboard_has_an_answer_in_the_metrics_of_real_daemons() {
    let (fleet, [issuer_at, at, api, issuer_api]) = (Fleet::new(), [(); 4].map(|()| address()));
    let version = fleet.publish("rules", b"one");
    let flags = [format!("--link={}", udp(issuer_at, &[])), format!("--api={issuer_api}")];
    let _issuer = Process::spawn(fleet.issuer("run").args(flags), fleet.path("issuer.log"));
    let dial = |to| format!("udp://127.0.0.1:0?peer={to}&nat=6s");
    let _gateway = start(&fleet.device("gateway"), &[udp(at, &[]), dial(issuer_at)], &["--api", &api.to_string()]);
    let _truck = start(&fleet.device("truck"), &[dial(at)], &[]);
    wait_for_guests(&[api], version, [1, 0, 0]);
    let page = |api| client().get(format!("http://{api}/metrics")).call().unwrap().body_mut().read_to_string().unwrap();
    wait_until("the issuer reports on itself", || page(issuer_api).contains("driftcast_issuer_store_ok"));
    wait_until("the gateway has the bundle", || page(api).contains("driftcast_bundle_confirmed_age_seconds"));
    let input = [series("issuer", &page(issuer_api)), series("gateway", &page(api))].concat();

    let dashboard: Value =
        serde_json::from_str(include_str!("../../../../../packaging/grafana-dashboard.json")).unwrap();
    let targets = dashboard["panels"].as_array().unwrap().iter().flat_map(|panel| panel["targets"].as_array().unwrap());
    let expected = Vec::from_iter(targets.flat_map(expectations));
    assert!(!expected.is_empty());
    let tests = json!({"tests": [{"interval": "1m", "input_series": input, "promql_expr_test": expected}]});
    fs::write(fleet.path("tests.json"), tests.to_string()).unwrap();
    succeeds(Command::new("promtool").args(["test", "rules"]).arg(fleet.path("tests.json")));
}

#[test]
fn a_log_in_json_has_one_object_on_each_line_up_to_the_error_that_ends_a_daemon() {
    let rig = Rig::new();
    let flags = ["--log-format=json", r#"--hook=rules=printf '"quoted" \033[2J\n'"#];
    let messages = |log: &str| {
        let whole_lines = log.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        Vec::from_iter(whole_lines.map(|line| {
            let entry: Value = serde_json::from_str(line).expect(line);
            humantime::parse_rfc3339(entry["timestamp"].as_str().unwrap()).unwrap();
            format!("{} {}", entry["level"].as_str().unwrap(), entry["message"].as_str().unwrap())
        }))
    };
    let log = rig.fleet.path("json.log");
    let _daemon = Process::spawn(&mut rig.command(&flags), log.clone());
    let version = rig.deliver("rules", b"one");
    let is_logged = |text: &str| messages(&fs::read_to_string(&log).unwrap()).iter().any(|it| it.contains(text));
    wait_until("the activation is logged", || is_logged(&format!("INFO rules: version {version} is active")));
    wait_until("the hook's output is logged", || is_logged("\"quoted\""));

    let second = rig.command(&flags).output().unwrap();
    let said = messages(&String::from_utf8(second.stderr).unwrap());
    assert!(second.status.code() == Some(1) && said.last().unwrap().starts_with("ERROR the API cannot"), "{said:?}");
}
