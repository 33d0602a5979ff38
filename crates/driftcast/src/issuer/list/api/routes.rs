//! The write API's requests and replies.

use std::sync::Arc;
use std::time::Duration;

use driftcast_core::{Bytes, ClassName};
use driftcast_issuer::IssuerError;
use driftcast_issuer::lists::{Change, Id, Order, Pace, Seen};
use http_body_util::{BodyExt, Full, LengthLimitError, Limited};
use hyper::body::Incoming;
use hyper::header::{ALLOW, AUTHORIZATION, CACHE_CONTROL, CONTENT_TYPE, ETAG, IF_MATCH, WWW_AUTHENTICATE};
use hyper::header::{HeaderName, HeaderValue};
use hyper::http::request::Parts;
use hyper::{Method, Request, Response, StatusCode};
use serde::Serialize;

use super::requests::{Outcome, Refusal, bad, changes, pace, target};
use crate::issuer::list::keeper::{Keeper, Recorded};
use crate::issuer::list::service::Keepers;
use crate::issuer::list::tokens::{Grant, Tokens};

/// Room for 100,000 of the longest ids.
const MAX_BODY_BYTES: usize = 16_000_000;
const BODY_LIMIT: Duration = Duration::from_secs(120);
/// Says of a plain list of ids what `only_here` says in JSON.
const ONLY_HERE: HeaderName = HeaderName::from_static("driftcast-only-here");

type Reply = Response<Full<Bytes>>;

/// What a service is told of a change that is durable.
#[derive(Serialize)]
pub(in crate::issuer::list) struct Receipt {
    pub list: ClassName,
    pub state: String,
    pub pace: Pace,
    pub over_quota: bool,
    pub only_here: bool,
    pub still_listed: Vec<Id>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub warning: Option<String>,
    /// Only a command waits for the release.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub version: Option<u64>,
}

impl Receipt {
    pub fn new(list: &ClassName, seen: &Seen, pace: Pace) -> Self {
        let (list, state) = (list.clone(), seen.to_tag(list));
        Self {
            list,
            state,
            pace,
            over_quota: false,
            only_here: false,
            still_listed: Vec::new(),
            warning: None,
            version: None,
        }
    }
}

impl From<anyhow::Error> for Refusal {
    fn from(error: anyhow::Error) -> Self {
        let is_missing = matches!(error.downcast_ref(), Some(IssuerError::List(..)));
        let status = if is_missing { StatusCode::NOT_FOUND } else { StatusCode::SERVICE_UNAVAILABLE };
        Self(status, crate::cli::without_secrets(&format!("{error:#}")))
    }
}

pub(super) fn grant_of(request: &Request<Incoming>, tokens: &Tokens) -> Option<Arc<Grant>> {
    let (scheme, token) = request.headers().get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| tokens.grant(token.trim().as_bytes()))?
}

pub(super) async fn answer(request: Request<Incoming>, grant: Option<Arc<Grant>>, keepers: &Arc<Keepers>) -> Reply {
    let (head, body) = request.into_parts();
    let outcome = match &grant {
        Some(grant) => route(&head, body, grant, keepers).await,
        None => {
            Err(Refusal(StatusCode::UNAUTHORIZED, "give a service's token as `Authorization: Bearer TOKEN`".into()))
        }
    };
    outcome.unwrap_or_else(|Refusal(status, error)| {
        let mut reply = json(status, &serde_json::json!({ "error": error }), None);
        let is_of_list = head.uri.path().matches('/').count() == 2;
        let hint = match status {
            StatusCode::UNAUTHORIZED => Some((WWW_AUTHENTICATE, "Bearer")),
            StatusCode::METHOD_NOT_ALLOWED if is_of_list => Some((ALLOW, "GET, HEAD, POST")),
            StatusCode::METHOD_NOT_ALLOWED => Some((ALLOW, "GET, HEAD, PUT, DELETE")),
            _ => None,
        };
        reply.headers_mut().extend(hint.map(|(name, value)| (name, HeaderValue::from_static(value))));
        reply
    })
}

async fn route(head: &Parts, body: Incoming, grant: &Grant, keepers: &Arc<Keepers>) -> Outcome<Reply> {
    let (name, id) = target(head.uri.path())?;
    let (may_add, may_remove) = (grant.add.contains(&name), grant.remove.contains(&name));
    let allow = |is_allowed: bool, verb: &str| {
        let refusal = || Refusal(StatusCode::FORBIDDEN, format!("{} may not {verb} the list {name}", grant.service));
        is_allowed.then_some(()).ok_or_else(refusal)
    };
    allow(may_add || may_remove, "use")?;
    let (pace, is_single) = (pace(head.uri.query())?, id.is_some());
    let (ids, is_removal) = match (&head.method, id) {
        (&Method::GET | &Method::HEAD, id) => {
            return read(keeper(keepers, &name).await?, id, head.method == Method::GET).await;
        }
        (&Method::PUT, Some(id)) => (vec![id], false),
        (&Method::DELETE, Some(id)) => (vec![id], true),
        (&Method::POST, None) => many(body).await?,
        _ => {
            return Err(Refusal(
                StatusCode::METHOD_NOT_ALLOWED,
                "PUT or DELETE one id, or POST many to the list".into(),
            ));
        }
    };
    if is_removal { allow(may_remove, "remove from") } else { allow(may_add, "add to") }?;
    let keeper = keeper(keepers, &name).await?;
    let removes = match is_removal {
        true => Some(known_state(&keeper, state_of(head, &name)?).await?),
        false if head.headers.contains_key(IF_MATCH) => {
            return Err(bad("an addition always wins, and takes no If-Match"));
        }
        false => None,
    };
    let pace = pace.unwrap_or(if is_removal { Pace::Routine } else { Pace::Urgent });
    let change = Change { order: Order { service: grant.service.clone(), pace, removes }, ids };
    let recorded = keeper.record(change, grant.urgent_per_day).await;
    let Recorded { change, seen, is_only_here } = recorded.map_err(|it| it.context("the change may not be saved"))?;

    let receipt = Receipt {
        over_quota: change.order.pace != pace,
        only_here: is_only_here,
        warning: keeper.warning(&change),
        ..Receipt::new(&name, &seen, change.order.pace)
    };
    let kept = move || Ok(change.ids.into_iter().filter(|id| keeper.list.has(id)).collect());
    let receipt = Receipt { still_listed: if is_removal { blocking(kept).await? } else { Vec::new() }, ..receipt };
    let status = match receipt.only_here {
        _ if is_single && !receipt.still_listed.is_empty() => StatusCode::PRECONDITION_FAILED,
        true => StatusCode::ACCEPTED,
        false => StatusCode::OK,
    };
    Ok(json(status, &receipt, Some(&receipt.state)))
}

async fn many(body: Incoming) -> Outcome<(Vec<Id>, bool)> {
    let read = tokio::time::timeout(BODY_LIMIT, Limited::new(body, MAX_BODY_BYTES).collect()).await;
    let too_large = || Refusal(StatusCode::PAYLOAD_TOO_LARGE, format!("a body has at most {MAX_BODY_BYTES} bytes"));
    let bytes = read.map_err(|_| bad("the body has not arrived in time"))?;
    let bytes =
        bytes.map_err(|error| if error.is::<LengthLimitError>() { too_large() } else { bad(error) })?.to_bytes();
    blocking(move || Ok(changes(&bytes))).await?
}

/// `If-Match: *` names no state, so a removal that came late could undo any addition.
fn state_of(head: &Parts, list: &ClassName) -> Outcome<Seen> {
    let Some(tag) = head.headers.get(IF_MATCH).filter(|tag| *tag != "*") else {
        let advice = "a removal needs If-Match, with the ETag of an earlier reply for this list";
        return Err(Refusal(StatusCode::PRECONDITION_REQUIRED, advice.into()));
    };
    // A proxy that compresses replies marks their tags as weak.
    let seen = tag.to_str().ok().and_then(|tag| Seen::from_tag(list, tag.trim_start_matches("W/").trim_matches('"')));
    seen.ok_or_else(|| bad(format!("If-Match is not a state of the list {list}")))
}

/// It catches up in any case, so that the reply can name the ids which another machine has added since.
async fn known_state(keeper: &Arc<Keeper>, seen: Seen) -> Outcome<Seen> {
    let catching_up = keeper.clone();
    let is_alone = blocking(move || catching_up.catch_up()).await?;
    let advice = "this machine's log does not agree with that state; read the list's state again";
    let status = if is_alone { StatusCode::SERVICE_UNAVAILABLE } else { StatusCode::CONFLICT };
    keeper.list.has_seen(&seen).then_some(seen).ok_or_else(|| Refusal(status, advice.into()))
}

async fn read(keeper: Arc<Keeper>, id: Option<Id>, has_body: bool) -> Outcome<Reply> {
    blocking(move || {
        let (only_here, list) = (keeper.catch_up()?, &keeper.list);
        // The state is read first, so that it includes no addition which the answer leaves out.
        let state = list.seen().to_tag(list.name());
        let Some(id) = id else {
            let ids = if has_body { list.ids() } else { Vec::new() };
            let text = String::from_iter(ids.iter().flat_map(|id| [id.as_str(), "\n"]));
            let mut reply = reply(StatusCode::OK, "text/plain; charset=utf-8", text.into(), Some(&state));
            reply.headers_mut().insert(ONLY_HERE, HeaderValue::from_static(if only_here { "true" } else { "false" }));
            return Ok(reply);
        };
        let found = serde_json::json!({
            "list": list.name(), "listed": list.has(&id), "id": id, "state": state, "only_here": only_here,
        });
        Ok(json(StatusCode::OK, &found, Some(&state)))
    })
    .await
}

async fn keeper(keepers: &Arc<Keepers>, name: &ClassName) -> Outcome<Arc<Keeper>> {
    if let Some(keeper) = keepers.get(name) {
        return Ok(keeper);
    }
    let (keepers, name) = (keepers.clone(), name.clone());
    blocking(move || keepers.find(&name)).await
}

async fn blocking<T: Send + 'static>(work: impl FnOnce() -> anyhow::Result<T> + Send + 'static) -> Outcome<T> {
    Ok(tokio::task::spawn_blocking(work).await.map_err(anyhow::Error::from)??)
}

fn json(status: StatusCode, value: &impl Serialize, state: Option<&str>) -> Reply {
    let text = serde_json::to_string(value).expect("our types always serialise") + "\n";
    reply(status, "application/json", text.into(), state)
}

fn reply(status: StatusCode, content_type: &'static str, body: Bytes, state: Option<&str>) -> Reply {
    let mut reply = Response::new(Full::new(body));
    *reply.status_mut() = status;
    let fixed = [(CONTENT_TYPE, content_type), (CACHE_CONTROL, "no-store")];
    reply.headers_mut().extend(fixed.map(|(name, value)| (name, HeaderValue::from_static(value))));
    reply.headers_mut().extend(state.and_then(|state| Some((ETAG, format!("\"{state}\"").try_into().ok()?))));
    reply
}
