//! Reading the path, the query and the body of a request to the write API.

use driftcast_core::ClassName;
use driftcast_issuer::lists::{Id, Pace};
use hyper::StatusCode;
use serde::Deserialize;
use serde::de::IntoDeserializer;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Many {
    add: Option<Vec<Id>>,
    remove: Option<Vec<Id>>,
}

/// The status and the message with which a request is refused.
#[derive(Debug)]
pub struct Refusal(pub StatusCode, pub String);

pub(super) type Outcome<T> = Result<T, Refusal>;

pub(super) fn bad(cause: impl ToString) -> Refusal {
    Refusal(StatusCode::BAD_REQUEST, cause.to_string())
}

/// The list that a path names, and the id.
pub fn target(path: &str) -> Outcome<(ClassName, Option<Id>)> {
    let unknown = || Refusal(StatusCode::NOT_FOUND, "the paths are /lists/CLASS and /lists/CLASS/ID".into());
    let rest = path.strip_prefix("/lists/").ok_or_else(unknown)?;
    let (name, id) = rest.split_once('/').map_or((rest, None), |(name, id)| (name, Some(id)));
    // Otherwise a stray slash at the end would list another id than was meant.
    if id.is_some_and(|id| id.contains('/')) {
        return Err(bad("write a slash in an id as %2F"));
    }
    let decode = |id| percent_encoding::percent_decode_str(id).decode_utf8().map_err(|_| bad("an id must be UTF-8"));
    Ok((name.parse().map_err(bad)?, id.map(|id| decode(id)?.parse().map_err(bad)).transpose()?))
}

/// The pace that a query asks for.
pub fn pace(query: Option<&str>) -> Outcome<Option<Pace>> {
    let mut pairs = form_urlencoded::parse(query.unwrap_or_default().as_bytes());
    let unknown = || bad("the only parameter is pace=urgent, pace=routine or pace=bulk; write a ? in an id as %3F");
    match (pairs.next(), pairs.next()) {
        (None, _) => Ok(None),
        (Some((key, value)), None) if key == "pace" => {
            Pace::deserialize(value.into_deserializer()).map(Some).map_err(|_: serde::de::value::Error| unknown())
        }
        _ => Err(unknown()),
    }
}

/// The ids of a POST, and whether they are to be removed.
pub fn changes(body: &[u8]) -> Outcome<(Vec<Id>, bool)> {
    let form = r#"the body must be {"add": ["ID", ...]} or {"remove": ["ID", ...]}"#;
    let (mut ids, is_removal): (Vec<Id>, _) = match serde_json::from_str(&encoding_rs::UTF_8.decode(body).0) {
        Ok(Many { add: Some(ids), remove: None }) => (ids, false),
        Ok(Many { add: None, remove: Some(ids) }) => (ids, true),
        Ok(_) => return Err(bad(form)),
        Err(cause) => return Err(bad(format!("{form}: {cause}"))),
    };
    if ids.iter().any(|id| id.as_str().contains(char::REPLACEMENT_CHARACTER)) {
        return Err(bad("an id must be UTF-8"));
    }
    ids.sort_unstable();
    ids.dedup();
    Ok((ids, is_removal))
}
