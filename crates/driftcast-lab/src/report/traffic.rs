//! The parts of the report that come from the devices' totals: where airtime went, and what junk cost.

use std::collections::BTreeMap;

use maud::{Markup, html};
use serde_json::Value;

use super::{count, duration, size};
use crate::record::Totals;
use crate::scenario::{DeviceId, Scenario};
use crate::score::Judgement;

pub(super) fn airtime(scenario: &Scenario, judgement: &Judgement) -> Markup {
    let issuer = judgement.totals.get(&DeviceId::ISSUER);
    html! { section {
        h2 { "Where airtime went" }
        p.muted { "What honest devices sent on each link, with the link's own framing." }
        table { @for link in &scenario.links {
            @let sent = |totals: &Totals| totals.sent_bytes.get(&link.name).map_or(0.0, |&bytes| bytes as f64);
            @let bytes: f64 = judgement.totals.values().map(sent).sum();
            @let uses = summed(judgement, |totals| totals.extra.get("sent_bytes_by_use")?.get(&link.name));
            tr { td.text colspan="4" {
                strong { (link.name) } " " (size(bytes)) ", "
                (duration(bytes * 8.0 / link.rate_bps as f64)) " of sending"
                span.muted { "; the issuer sent " (size(issuer.map_or(0.0, sent))) }
            } }
            (bars(uses.into_iter(), bytes, size))
        } }
    } }
}

pub(super) fn junk(judgement: &Judgement) -> Markup {
    let each = |figure: fn(&Totals) -> u64| judgement.totals.values().map(move |totals| figure(totals) as f64);
    let (hostile, checks) = (each(|totals| totals.hostile_frames), each(|totals| totals.signature_checks));
    let refused = summed(judgement, |totals| totals.extra.get("counters")?.get("refused"));
    let all: f64 = refused.values().sum();
    html! { section {
        h2 { "Junk refused" }
        p.muted { "Hostile frames should cost hashes, not signature checks." }
        table {
            tr { th {} th { "All devices" } th { "Most on one" } }
            @for (name, figures) in [("Hostile frames received", hostile), ("Signature checks", checks)] {
                tr {
                    td.text { (name) }
                    td { (count(figures.clone().sum())) }
                    td { (count(figures.fold(0.0, f64::max))) }
                }
            }
        }
        @if all > 0.0 { table {
            tr { th.text colspan="4" { "Refusals, by reason" } }
            (bars(refused, all, count))
        } }
    } }
}

/// Adds up, key by key, an object of numbers that each device may have recorded.
fn summed<'a>(judgement: &'a Judgement, object: impl Fn(&'a Totals) -> Option<&'a Value>) -> BTreeMap<&'a str, f64> {
    let mut sums = BTreeMap::new();
    for (name, value) in judgement.totals.values().filter_map(|totals| object(totals)?.as_object()).flatten() {
        *sums.entry(name.as_str()).or_default() += value.as_f64().unwrap_or(0.0);
    }
    sums
}

/// A row for each part of `whole`, the largest first.
fn bars<'a>(parts: impl IntoIterator<Item = (&'a str, f64)>, whole: f64, show: fn(f64) -> String) -> Markup {
    let mut parts: Vec<_> = parts.into_iter().filter(|(_, part)| *part > 0.0).collect();
    parts.sort_by(|a, b| b.1.total_cmp(&a.1));
    html! { @for (name, part) in parts {
        @let percent = format!("{:.1}%", 100.0 * part / whole);
        tr {
            td.text.muted { (name.replace('_', " ")) }
            td { (show(part)) }
            td { (percent) }
            td.bar { div style={ "width:" (percent) } {} }
        }
    } }
}
