//! Cumulative distributions of times, drawn as inline SVG.

use std::fmt::Write;

use maud::{Markup, Render, html};

use super::duration;
use crate::score::{NEVER, Time, seconds};

const WIDTH: f64 = 440.0;
const HEIGHT: f64 = 200.0;
const LINEAR_STEPS_S: [f64; 16] =
    [0.01, 0.1, 0.5, 1.0, 2.0, 5.0, 15.0, 30.0, 60.0, 120.0, 300.0, 900.0, 1800.0, 3600.0, 7200.0, 21_600.0];
const LOG_TICKS_S: [f64; 8] = [0.01, 0.1, 1.0, 10.0, 60.0, 600.0, 3600.0, 86_400.0];

pub(super) struct Curve {
    name: &'static str,
    /// Sorted. Those that never came keep the curve below 100%.
    times: Vec<Time>,
    /// Drawn wide and pale underneath, since a good run lies right on top of it.
    is_limit: bool,
}

impl Curve {
    pub fn new(name: &'static str, times: impl Iterator<Item = Time>) -> Self {
        let mut times: Vec<_> = times.collect();
        times.sort_unstable();
        Self { name, times, is_limit: false }
    }

    pub fn limit(self) -> Self {
        Self { is_limit: true, ..self }
    }

    fn share_by(&self, time_s: f64) -> f64 {
        self.times.partition_point(|&time| seconds(time) <= time_s) as f64 / self.times.len() as f64
    }
}

pub(super) struct Chart {
    curves: Vec<Curve>,
    /// The axis runs from the first to the last.
    ticks_s: Vec<f64>,
    logarithmic: bool,
    mark: Option<(f64, &'static str)>,
}

impl Chart {
    pub fn linear(curves: Vec<Curve>) -> Self {
        let last_s = latest_s(&curves);
        let step_s = LINEAR_STEPS_S
            .into_iter()
            .find(|step| 6.0 * step >= last_s)
            .unwrap_or((last_s / 6.0 / 86_400.0).ceil() * 86_400.0);
        let ticks_s = (0..=(last_s / step_s).ceil().max(1.0) as u32).map(|tick| f64::from(tick) * step_s).collect();
        Self { curves, ticks_s, logarithmic: false, mark: None }
    }

    /// With a labelled vertical line at `mark`.
    pub fn logarithmic(curves: Vec<Curve>, mark: Time, label: &'static str) -> Self {
        let last_s = latest_s(&curves).max(seconds(mark));
        let ticks_s =
            LOG_TICKS_S[..=LOG_TICKS_S.partition_point(|&tick| tick < last_s).min(LOG_TICKS_S.len() - 1)].to_vec();
        Self { curves, ticks_s, logarithmic: true, mark: Some((seconds(mark), label)) }
    }

    fn x(&self, time_s: f64) -> f64 {
        let (first, last) = (self.ticks_s[0], self.ticks_s[self.ticks_s.len() - 1]);
        let share = if self.logarithmic { (time_s / first).log(last / first) } else { time_s / last };
        (WIDTH * share).round()
    }

    fn time_s(&self, x: f64) -> f64 {
        let (first, last) = (self.ticks_s[0], self.ticks_s[self.ticks_s.len() - 1]);
        if self.logarithmic { first * (last / first).powf(x / WIDTH) } else { last * (x / WIDTH) }
    }

    /// One point for each unit of width, so the page's size does not grow with the fleet.
    fn points(&self, curve: &Curve) -> String {
        (0..=WIDTH as u32).fold(String::new(), |mut points, x| {
            let _ = write!(points, "{x},{:.1} ", HEIGHT * (1.0 - curve.share_by(self.time_s(f64::from(x)))));
            points
        })
    }
}

fn latest_s(curves: &[Curve]) -> f64 {
    seconds(
        curves.iter().filter_map(|curve| curve.times.iter().rfind(|&&time| time < NEVER)).copied().max().unwrap_or(0),
    )
}

impl Render for Chart {
    fn render(&self) -> Markup {
        if self.curves.iter().all(|curve| curve.times.is_empty()) {
            return html! { p { "No device qualifies in this run." } };
        }
        let class = |i: usize, curve: &Curve| if curve.is_limit { "limit".to_owned() } else { format!("series{i}") };
        html! {
            svg role="img" viewBox={ "-42 -18 " (WIDTH + 70.0) " " (HEIGHT + 42.0) } {
                title { "Cumulative share of devices" }
                @for percent in (0..=100).step_by(25) {
                    @let y = HEIGHT * (1.0 - f64::from(percent) / 100.0);
                    line.rule x1="0" x2=(WIDTH) y1=(y) y2=(y) {}
                    text x="-6" y=(y + 4.0) text-anchor="end" { (percent) "%" }
                }
                @for &tick_s in &self.ticks_s {
                    line.rule x1=(self.x(tick_s)) x2=(self.x(tick_s)) y1="0" y2=(HEIGHT + 4.0) {}
                    text x=(self.x(tick_s)) y=(HEIGHT + 18.0) text-anchor="middle" { (duration(tick_s)) }
                }
                @if let Some((time_s, label)) = self.mark {
                    line.dashed x1=(self.x(time_s)) x2=(self.x(time_s)) y1="0" y2=(HEIGHT) {}
                    text x=(self.x(time_s)) y="-6" text-anchor="middle" { (label) }
                }
                @for (i, curve) in self.curves.iter().enumerate().rev().filter(|(_, curve)| !curve.times.is_empty()) {
                    polyline class=(class(i, curve)) points=(self.points(curve)) {}
                }
            }
            div.legend {
                @for (i, curve) in self.curves.iter().enumerate() { span { i class=(class(i, curve)) {} (curve.name) } }
            }
        }
    }
}
