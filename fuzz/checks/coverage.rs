//! What a source gives `fleet report`.

use driftcast::fleet::{Report, page, parse};
use driftcast_core::node::Point;

use super::{Edit, edited, input};

type Curve = Vec<(u32, u8, [(u32, u8); 4])>;

fn written(curve: &Curve) -> String {
    let small = |(number, shift): (u32, u8)| number.unbounded_shr((shift % 40).into());
    let mut points = Vec::from_iter(curve.iter().map(|it| (Point::step(small((it.0, it.1))).start, it.2.map(small))));
    points.sort_unstable();
    let point = |(age_s, [a, b, c, d]): (u32, [u32; 4])| {
        format!(r#"{{"age_s":{age_s},"current":{a},"behind":{b},"rejected":{c},"unknown":{d}}}"#)
    };
    Vec::from_iter(points.into_iter().map(point)).join(",")
}

/// No answer panics the report, or puts markup or a number that is none into its page.
pub fn coverage(data: &[u8]) {
    let answer = |((age_s, counted_s, version, guests, passers), edits): (
        (u32, u32, bool, Curve, Curve),
        Vec<Edit>,
    )| {
        let (version, guests, passers) = (u8::from(version), written(&guests), written(&passers));
        let genuine = format!(
            r#"{{"format":1,"fleet":"<script>","counted_s":{counted_s},"guests":{counted_s},"releases":[{{"class":"a",
            "version":{version},"is_urgent":true,"issued_unix_s":1,"age_s":{age_s},"guests":[{guests}],"passers":[{passers}]}}]}}"#
        );
        let parsed = parse(&edited(genuine.as_bytes(), &edits));
        assert!(parsed.is_ok() || !edits.is_empty());
        ("<script>".to_owned(), parsed)
    };
    let page = page(&Report::join(input::<Vec<_>>(data).into_iter().map(answer).collect(), None));
    assert!(!page.contains("<script") && !page.contains("NaN%") && !page.contains("NaN,"));
}
