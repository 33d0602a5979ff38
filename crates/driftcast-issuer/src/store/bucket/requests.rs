//! Single HTTP requests: where they may go, and how long their answers may take to begin.

use std::io;
use std::time::Duration;

use futures_util::future::select_ok;
use futures_util::{FutureExt, StreamExt};
use http::{Method, header};
use object_store::ClientConfigKey::{self, *};
use object_store::ClientOptions;
use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService};
use reqwest::{Certificate, NoProxy, Proxy, redirect};
use tokio::time::{sleep, timeout};

use super::clock::Clock;
use super::listing;
use crate::Moment;

/// How long an answer may take to begin. An operator with a revocation must soon learn that the store is out.
pub const ANSWER_LIMIT: Duration = Duration::from_secs(10);
/// How long a transfer may show no sign of life. On a slow link its next bytes queue behind others.
pub const SILENCE_LIMIT: Duration = Duration::from_secs(15);
pub const NO_ANSWER: &str = "no answer in time";

/// An HTTP client that shows each answer's date to the clock.
#[derive(Debug)]
pub struct Requests {
    client: reqwest::Client,
    clock: Clock,
}

impl Requests {
    /// The S3 library's own client would take the credentials wherever a redirect, or a proxy of the system's, leads.
    pub fn new(options: &ClientOptions, clock: Clock) -> reqwest::Result<Self> {
        let setting = |key: ClientConfigKey| options.get_config_value(&key);
        let is_set =
            |key| setting(key).is_some_and(|value| ["1", "true", "on", "yes", "y"].contains(&&*value.to_lowercase()));
        let mut builder = reqwest::Client::builder()
            .redirect(redirect::Policy::none())
            .no_proxy()
            .http1_only()
            .user_agent(concat!("driftcast/", env!("CARGO_PKG_VERSION")))
            .connect_timeout(ANSWER_LIMIT)
            .https_only(!is_set(AllowHttp))
            .danger_accept_invalid_certs(is_set(AllowInvalidCertificates));
        if let Some(url) = setting(ProxyUrl) {
            let excluded = setting(ProxyExcludes).and_then(|hosts| NoProxy::from_string(&hosts));
            builder = builder.proxy(Proxy::all(url)?.no_proxy(excluded));
            if let Some(pem) = setting(ProxyCaCertificate) {
                builder = builder.add_root_certificate(Certificate::from_pem(pem.as_bytes())?);
            }
        }
        Ok(Self { client: builder.build()?, clock })
    }

    async fn send(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let asked = Moment::now();
        let answer = self.client.call(request).await?;
        let text_of = |name| answer.headers().get(name).and_then(|value| value.to_str().ok());
        if let Some(date) = text_of(header::DATE).and_then(|date| httpdate::parse_http_date(date).ok()) {
            self.clock.hear(date, asked, Moment::now());
        }
        match text_of(header::LOCATION).filter(|_| answer.status().is_redirection()) {
            // The query of a signed request has the session's token.
            Some(place) => Err(failure(format!(
                "it redirects to {:?}, which is not followed; check AWS_ENDPOINT_URL and AWS_REGION",
                place.split('?').next().unwrap_or_default()
            ))),
            None => Ok(answer),
        }
    }
}

#[async_trait::async_trait]
impl HttpService for Requests {
    /// An upload, and the `HEAD` that queues behind one, have limits that depend on its size.
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if !matches!(*request.method(), Method::GET | Method::DELETE) {
            return self.send(request).await;
        }
        let is_listing = request.uri().query().is_some_and(listing::is_asked_by);
        // A connection may die without a word, so a second try runs beside a first that is silent.
        let mut first = self.send(request.clone()).boxed();
        let answer = async {
            tokio::select! {
                answer = &mut first => return answer,
                () = sleep(ANSWER_LIMIT / 2) => {}
            }
            select_ok([first, self.send(request).boxed()]).await.map(|(answer, _)| answer)
        };
        let answer = timeout(ANSWER_LIMIT, answer).await.unwrap_or_else(|_| Err(failure(NO_ANSWER.into())))?;
        if !is_listing || !answer.status().is_success() {
            return Ok(answer);
        }
        let (head, body) = answer.into_parts();
        let (mut pieces, mut body) = (body.bytes_stream(), Vec::new());
        while let Some(piece) = timeout(SILENCE_LIMIT, pieces.next()).await.map_err(|_| failure(NO_ANSWER.into()))? {
            body.extend_from_slice(&piece?);
        }
        Ok(HttpResponse::from_parts(head, listing::without_odd_keys(&body).map_or(body, Into::into).into()))
    }
}

/// An error of a kind that the S3 library does not try again.
fn failure(cause: String) -> HttpError {
    HttpError::new(HttpErrorKind::Unknown, io::Error::other(cause))
}
