//! What a drawn fleet's issuer publishes: lists whose steps have a heavy tail, and files that change in part or in whole.

use std::ops::Range;

use super::draft::Draft;
use crate::scenario::BundleSpec;
use crate::seeds::{ID_LINE_BYTES, id_list, round};

pub const URGENT_CLASS: &str = "revocations";
/// The shape of the Pareto distribution of a list's steps. At 1, a step ten times as large is a tenth as likely.
const STEP_TAIL: f64 = 1.0;

/// Publishes a list of ids of about `len` bytes at each of the times, which end with an urgent version if `is_urgent`.
/// No step adds more than `most_ids`.
pub fn list(draft: &mut Draft, class: &str, len: f64, mut times_s: Vec<f64>, is_urgent: bool, most_ids: usize) {
    times_s.sort_by(f64::total_cmp);
    let mut ids: Vec<_> = (0..len as usize / ID_LINE_BYTES).map(|_| draft.dice.u128(..)).collect();
    if !(is_urgent && draft.has(8, "new-class")) {
        publish(draft, class, id_list(&ids), None, false);
    }
    let last = times_s.len() - 1;
    let mistake = (last > 0 && draft.has(6, "empty-version")).then(|| draft.dice.usize(..last));
    let (least_ids, mixes) = (draft.dice.pick([2.0, 10.0, 30.0]), draft.dice.one_in(3));
    for (step, at_s) in times_s.into_iter().enumerate() {
        let added = ((least_ids / draft.dice.f64().powf(1.0 / STEP_TAIL)) as usize).min(most_ids).min(ids.len());
        ids.drain(..added);
        ids.extend((0..added).map(|_| draft.dice.u128(..)));
        let bytes = if mistake == Some(step) { Vec::new() } else { id_list(&ids) };
        let is_urgent = is_urgent && (step == last || !mixes || draft.dice.bool());
        publish(draft, class, bytes, Some(at_s), is_urgent);
    }
}

/// Publishes bytes that do not compress, with one stretch of them replaced at each of the times.
fn file(draft: &mut Draft, class: &str, len: f64, mut times_s: Vec<f64>) {
    times_s.sort_by(f64::total_cmp);
    let mut bytes = vec![0; len as usize];
    draft.dice.fill(&mut bytes);
    if !draft.dice.one_in(4) {
        publish(draft, class, bytes.clone(), None, false);
    }
    let changed = (len * draft.dice.pick([0.01, 0.05, 0.3, 1.0])) as usize;
    for at_s in times_s {
        let start = draft.dice.usize(..=bytes.len() - changed);
        draft.dice.fill(&mut bytes[start..start + changed]);
        publish(draft, class, bytes.clone(), Some(at_s), false);
    }
}

fn publish(draft: &mut Draft, class: &str, bytes: Vec<u8>, at_s: Option<f64>, urgent: bool) {
    let file = format!("bundles/{class}-{}.bin", draft.spec.bundles.len());
    draft.files.insert(file.clone(), bytes.into());
    draft.spec.bundles.push(BundleSpec {
        class: class.into(),
        file,
        at_s: at_s.map(round),
        urgent,
        ..BundleSpec::default()
    });
}

/// Up to a dozen classes for a fleet with two-way links, published within `time_s`. Returns the small ones.
pub fn two_way(draft: &mut Draft, time_s: Range<f64>) -> Vec<String> {
    let storm_s = draft.has(3, "storm").then(|| draft.dice.uniform(time_s.start..=time_s.end - 30.0));
    let time_s = storm_s.map_or(time_s, |start_s| start_s..start_s + 30.0);
    let times = |draft: &mut Draft, most: u32| -> Vec<f64> {
        (0..draft.dice.u32(1..=most)).map(|_| draft.dice.uniform(time_s.start..=time_s.end)).collect()
    };
    let (len, times_s) = (draft.dice.log_uniform(50e3..=400e3), times(draft, if storm_s.is_some() { 10 } else { 4 }));
    list(draft, URGENT_CLASS, len, times_s, true, 3000);

    let mut small = vec![URGENT_CLASS.to_owned()];
    let others = if draft.has(4, "dozen-classes") { 11 } else { draft.dice.u32(..=3) };
    for (number, class) in (0..others).map(|number| (number, format!("class-{number}"))) {
        let most_bytes = if number == 0 { 1500e3 } else { 400e3 / f64::from(others) + 50e3 };
        let (len, times_s) = (draft.dice.log_uniform(most_bytes / 5.0..=most_bytes), times(draft, 1 + 2 / others));
        if number > 0 && draft.dice.bool() {
            list(draft, &class, len, times_s, false, 1000);
        } else {
            file(draft, &class, len, times_s);
        }
        small.extend((len < 100e3 && small.len() < 3).then_some(class));
    }
    small
}

/// An urgent feed for a fleet that only hears a beam, published within `time_s`, and perhaps a second class.
pub fn one_way(draft: &mut Draft, time_s: Range<f64>) {
    let times =
        |draft: &mut Draft, count: u32| (0..count).map(|_| draft.dice.uniform(time_s.start..=time_s.end)).collect();
    let (len, count) = (draft.dice.log_uniform(20e3..=200e3), draft.dice.u32(2..=24));
    let times_s = times(draft, count);
    list(draft, URGENT_CLASS, len, times_s, true, 400);
    if draft.has(4, "second-class") {
        let times_s = times(draft, 3);
        list(draft, "rules", 50e3, times_s, false, 100);
    }
}
