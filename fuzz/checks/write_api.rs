//! The requests of the write API. A service must change the id that it meant, or be refused.

use driftcast::write_requests::{changes, pace, target};
use driftcast_issuer::lists::{Id, Seen};

use super::{Edit, edited, input, pick};

const BODIES: [&str; 2] = [r#"{"add": ["17", "a\u00e9"]}"#, "\u{feff}{\"remove\": [\"17\", \"17\"]}\r\n"];

pub fn write_api(data: &[u8]) {
    let (text, body, edits): (String, u8, Vec<Edit>) = input(data);
    let changed = |genuine: &str| String::from_utf8_lossy(&edited(genuine.as_bytes(), &edits)).into_owned();
    let (list, id) = ("cards".parse().unwrap(), text.parse::<Id>().ok());

    let escaped = String::from_iter(text.bytes().map(|byte| format!("%{byte:02X}")));
    assert_eq!(target(&format!("/lists/cards/{escaped}")).ok().and_then(|(_, id)| id), id);
    let escaped = String::from_iter(text.encode_utf16().map(|unit| format!("\\u{unit:04x}")));
    let posted = changes(format!(r#"{{"add": ["{escaped}"]}}"#).as_bytes()).ok();
    assert_eq!(posted, id.filter(|_| !text.contains(char::REPLACEMENT_CHARACTER)).map(|id| (vec![id], false)));

    if let Ok((ids, _)) = changes(&edited(pick(&BODIES, body).as_bytes(), &edits)) {
        assert!(ids.is_sorted_by(|a, b| a < b));
        assert!(ids.iter().all(|id| id.as_str().parse::<Id>().is_ok_and(|again| again == *id)));
    }
    let refusals = [target(&changed("/lists/cards/a%2Fb")).err(), pace(Some(&changed("pace=bulk"))).err()];
    assert!(refusals.iter().flatten().all(|refusal| refusal.0.is_client_error()));
    if let Some(seen) = Seen::from_tag(&list, &changed(&Seen::default().to_tag(&list))) {
        assert_eq!(Seen::from_tag(&list, &seen.to_tag(&list)), Some(seen));
    }
}
