//! The page shows what happened, and treats names as text.

use serde_json::json;

use super::*;
use crate::score::tests::{few_reached, relay, relay_record};

#[test]
fn the_page_shows_scores_traffic_and_verdicts() {
    let scenario = relay();
    let mut record = relay_record(&scenario, 309.0);
    record.lines[2]["sent_bytes_by_use"] = json!({"v2v": {"symbols": 7}});
    record.lines[2]["counters"] = json!({"refused": {"bad_proof": 12}});
    let page = page(&scenario, &record.judgement()).into_string();
    for text in [
        "All promises hold",
        "<strong>9 s<",
        "<strong>4.32 min<",
        "limit 4.17 min",
        "7 B</td><td>25.0%",
        "bad proof</td><td>12<",
    ] {
        assert!(page.contains(text), "{text}");
    }
    assert_eq!(page.matches("<polyline").count(), 3);
    assert!(!page.contains("NaN") && !page.contains("http"));
}

#[test]
fn the_page_and_the_text_open_with_the_whole_fleet_when_few_are_reached() {
    let (scenario, judgement) = few_reached(700);
    let page = page(&scenario, &judgement).into_string();
    let figures: Vec<_> = page.split("<strong>").skip(1).filter_map(|rest| rest.split('<').next()).collect();
    assert_eq!(figures[..6], ["5.00%", "95", "never", "never", "100.00%", "0.6 s"]);
    assert!(page.contains("no chain of contacts led to 95") && page.contains("of the 5 with 10 min of contact"));
    // The coverage curve ends at 5% of a chart that is 200 high.
    assert!(page.split("<polyline").nth(2).unwrap().contains(" 440,190.0 "));
    assert!(judgement.scores.to_string().starts_with("bundle 1 reached 5.00% of 100 devices, and never 95\n"));
    assert!(judgement.scores.summary.starts_with("PASS"));
}

#[test]
fn a_run_in_which_nobody_was_eligible_does_not_pass() {
    let (scenario, judgement) = few_reached(30);
    let (page, text) = (page(&scenario, &judgement).into_string(), judgement.scores.to_string());
    assert!(page.contains("Delivery is untested") && !page.contains("All promises hold"));
    assert!(text.contains("\nUNTESTED") && text.contains("reach      untested") && !text.contains("PASS"), "{text}");
}

#[test]
fn a_broken_run_says_so_and_names_stay_text() {
    let mut scenario = relay();
    scenario.spec.name = "<script>".to_owned();
    let mut record = relay_record(&scenario, 309.0);
    record.lines.retain(|line| line["event"] != "activated");
    record.lines.push(json!({"t": 1, "device": "<script>", "event": "stopped", "cause": "kill"}));
    let page = page(&scenario, &record.judgement()).into_string();
    assert!(page.contains("A promise is broken") && page.contains("<strong>never<"));
    assert!(page.contains("&lt;script&gt;") && !page.contains("<script>") && !page.contains("NaN"));
}

#[test]
fn figures_keep_about_three_digits() {
    assert_eq!([0.0, 0.0123, 59.0, 90.0, 7200.0].map(duration), ["0 s", "0.012 s", "59 s", "1.5 min", "2 h"]);
    assert_eq!([0.0, 999.0, 123_456.0, 8e6].map(size), ["0 B", "999 B", "123 KB", "8 MB"]);
}
