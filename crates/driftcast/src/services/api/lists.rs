//! `/lists/CLASS/ID`: whether an id is in a list.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use driftcast_core::lists::{Answer, Doubt, Verdict};
use driftcast_core::patch::list::Id;
use driftcast_core::{ClassName, Version};
use hyper::header::{CACHE_CONTROL, HeaderValue};
use hyper::{StatusCode, Uri};
use serde::Serialize;

use super::token::{self, Credential};
use super::workers::Workers;
use super::{Body, Reply, reply};
use crate::daemon::Handle;

/// One lookup may wait for an urgent change, or open a list, while another is answered.
pub const WORKERS: usize = 2;

/// An [`Answer`] as programs get it, from the API and from `list check --json`.
#[derive(Default, Serialize)]
pub struct Told {
    /// It is `null` if the device cannot tell, so a test for `false` never lets an id through by mistake.
    listed: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<String>,
    version: Option<Version>,
    confirmed_age_s: Option<f64>,
    behind: bool,
}

impl From<&Answer> for Told {
    fn from(answer: &Answer) -> Self {
        let (listed, reason) = match &answer.verdict {
            Verdict::Listed => (Some(true), None),
            Verdict::Clear => (Some(false), None),
            Verdict::CannotTell(doubt) => (None, Some(doubt.to_string())),
        };
        let confirmed_age_s = answer.confirmed_age_s.map(|age_s| (age_s * 1000.0).ceil() / 1000.0);
        Self { listed, reason, version: answer.version, confirmed_age_s, behind: answer.is_behind }
    }
}

/// `rest` is what follows `/lists/` in the path of `uri`.
pub async fn answer(rest: &str, uri: &Uri, credential: Credential, daemon: Handle, workers: &Workers) -> Result<Reply> {
    let refusal =
        |status, error: anyhow::Error| (status, Told { reason: Some(format!("{error:#}")), ..Told::default() });
    let look_up = move |list, id, max_age| {
        Ok(Some(daemon.look_up(&list, &id, max_age)).filter(|answer| !answer.is_secret || credential.is_right()))
    };
    let (status, told) = match question(rest, uri) {
        Err(error) => refusal(StatusCode::BAD_REQUEST, error),
        Ok((list, id, max_age)) => match workers.run(move || look_up(list, id, max_age)).await {
            Ok(Some(answer)) => (status_of(&answer.verdict), Told::from(&answer)),
            Ok(None) => refusal(StatusCode::FORBIDDEN, anyhow::anyhow!(token::REFUSAL)),
            Err(error) => refusal(StatusCode::SERVICE_UNAVAILABLE, error),
        },
    };
    let mut reply = reply(status, "application/json", Body::whole(serde_json::to_string(&told)? + "\n"));
    reply.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    Ok(reply)
}

/// No refusal is a 404, which a client might take for "not in the list".
fn status_of(verdict: &Verdict) -> StatusCode {
    match verdict {
        Verdict::Listed | Verdict::Clear => StatusCode::OK,
        Verdict::CannotTell(Doubt::NotAList) => StatusCode::BAD_REQUEST,
        Verdict::CannotTell(_) => StatusCode::SERVICE_UNAVAILABLE,
    }
}

fn question(rest: &str, uri: &Uri) -> Result<(ClassName, Id, Option<Duration>)> {
    let (list, id) = rest.split_once('/').context("the path is /lists/CLASS/ID")?;
    // A path is escaped as a form is, except that these stand for themselves.
    let id = id.replace('+', "%2B").replace('&', "%26").replace('=', "%3D");
    let id = form_urlencoded::parse(id.as_bytes()).next().unwrap_or_default().0.parse()?;
    let mut max_age = None;
    for (name, value) in form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes()) {
        // A misspelt limit must not pass for none, nor an id with a question mark for a shorter one.
        if name != "max_age" || max_age.is_some() {
            bail!("the only parameter is max_age, given once; write a question mark in an id as %3F");
        }
        max_age = Some(crate::services::duration(&value).context("max_age is not a time such as 90 or 15m")?);
    }
    Ok((list.parse()?, id, max_age))
}
