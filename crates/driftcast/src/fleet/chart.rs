//! One curve as inline SVG. Time runs on a logarithmic axis, since a push takes seconds and its stragglers take hours.

use maud::{Markup, html};

use super::moment::Moment;
use crate::words::span;

const WIDTH: f64 = 420.0;
const HEIGHT: f64 = 120.0;
const TICKS_S: [u32; 11] = [1, 3, 10, 60, 180, 600, 3_600, 10_800, 86_400, 259_200, 1_209_600];
/// A tick's label needs this much room before the present's.
const LABEL_WIDTH: f64 = 40.0;

/// The axis runs from `from_s` to the release's `age_s`.
pub fn chart(curve: &[Moment], from_s: u32, age_s: u32) -> Markup {
    let log = |seconds: u32| f64::from(seconds).ln_1p() - f64::from(from_s).ln_1p();
    let x = |seconds| (WIDTH * log(seconds) / log(age_s).max(0.1)).round();
    let y = |share: f64| (HEIGHT * (1.0 - share)).round();
    let place = |moment: &Moment, share| format!("{},{} ", x(moment.age_s), y(share));
    let shown = || curve.iter().filter(|moment| moment.age_s >= from_s);
    let band = String::from_iter(shown().map(|it| place(it, it.high)).chain(shown().rev().map(|it| place(it, it.low))));
    let known = shown().skip_while(|moment| u64::from(moment.counts.unknown) == moment.sample);
    html! {
        svg role="img" viewBox={ "-40 -8 " (WIDTH + 58.0) " " (HEIGHT + 30.0) } {
            title { "The share that has the release, by the time since it was published" }
            @for percent in [0, 50, 100] {
                @let y = y(f64::from(percent) / 100.0);
                path.rule d={ "M0 " (y) "H" (WIDTH) } {}
                text.left x="-6" y=(y + 4.0) { (percent) "%" }
            }
            @for tick_s in TICKS_S.into_iter().filter(|&it| it >= from_s && x(it) <= WIDTH - LABEL_WIDTH) {
                path.rule d={ "M" (x(tick_s)) " 0V" (HEIGHT + 4.0) } {}
                text x=(x(tick_s)) y=(HEIGHT + 18.0) { (span(tick_s.into())) }
            }
            text x=(WIDTH) y=(HEIGHT + 18.0) { "now" }
            polygon points=(band) {}
            polyline points=(String::from_iter(known.map(|it| place(it, it.share)))) {}
            @if let Some(last) = shown().next_back() { circle cx=(x(last.age_s)) cy=(y(last.share)) r="3.5" {} }
        }
    }
}
