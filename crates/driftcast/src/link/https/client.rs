//! Requests to one mirror. Every wait has a limit.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use driftcast_core::mirror::{FormatError, HEAD, HEARTBEATS, MAX_FILE_BYTES};
use driftcast_store::locked;
use http_body_util::{BodyExt, Empty};
use hyper::body::{Body, Bytes, Incoming};
use hyper::header::{
    ACCEPT_ENCODING, AUTHORIZATION, CACHE_CONTROL, HOST, HeaderName, HeaderValue, PROXY_AUTHORIZATION, USER_AGENT,
};
use hyper::{Request, Response, StatusCode, Uri};
use hyper_util::client::proxy::matcher::Intercept;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::addresses::Addresses;
use super::answer::{self, Inflater, Pause, Refusal, Withheld, complaint};
use super::intake::{ANSWER_LIMIT, Deadline, Intake, LEAST_BYTES};
use super::meter::{Probes, Tally};
use super::route::{Connection, PROGRAM, Route, proxy_for};
use super::session::jittered;
use super::{Source, tls};
use crate::files;

/// A connection that fails this soon after it was used again had been closed by the server.
const STALE_LIMIT: Duration = Duration::from_secs(5);
const MAX_TOKEN_BYTES: u64 = 8_192;
/// A server can fill the receive window unasked, so with a small budget the window is at most this part of a day's.
const WINDOWS_IN_BUDGET: u64 = 16;
/// The system's own first window is no larger, and grows only as bytes are read.
const USUAL_WINDOW_BYTES: u64 = 131_072;
/// The window after a page that was not a mirror's, which is about two packets.
const WARY_WINDOW_BYTES: usize = 1_500;
const MOST_REDIRECTS: usize = 3;
/// A server's wish for a pause is met for this long at most, which leaves a revocation half of its ten minutes.
const LONGEST_PAUSE: Duration = Duration::from_secs(300);
/// The same if another server may be reached, since that one may ask for a pause too.
const SHORTER_PAUSE: Duration = Duration::from_secs(120);
/// It gets past a stale copy, and still lets a cache answer most of a fleet.
const FRESH: HeaderValue = HeaderValue::from_static("max-age=10");

type Header = Option<(HeaderName, HeaderValue)>;

pub struct Client {
    pub route: Route,
    token: Option<PathBuf>,
    idle: Mutex<Option<Connection>>,
    /// The address at which the last request ended.
    last_peer: Mutex<Option<IpAddr>>,
    window_bytes: Option<usize>,
    /// Whether a long page that is not a mirror's has come since the last file that was.
    is_wary: AtomicBool,
    /// Whether a cache on the way has ever given an old head, and whether the server is in doubt now. Either asks for fresh answers.
    has_lax_cache: AtomicBool,
    is_doubted: AtomicBool,
    paused_until: Mutex<Option<Instant>>,
    /// See [`tls`].
    pub signed_s: Arc<AtomicU64>,
}

/// An answer whose body has yet to be read. To drop it before its end closes the connection.
pub struct Reply<'a> {
    client: &'a Client,
    /// `None` if it is not to be used again.
    connection: Option<Connection>,
    pub response: Response<Incoming>,
    inflater: Option<Box<Inflater>>,
    intake: Arc<Intake>,
    deadline: Deadline,
    /// Whether the request went without the link's secret.
    withholds: bool,
}

impl Client {
    pub fn new(source: &Source, budget_bytes: Option<u64>, network: watch::Receiver<u64>) -> Result<Self> {
        let (base, signed_s, tally) =
            (source.url.parse::<Uri>()?, Arc::<AtomicU64>::default(), Arc::<Tally>::default());
        let proxy = proxy_for(&base)?;
        let first_hop = proxy.as_ref().map_or(&base, Intercept::uri);
        let has_tls = [&base, first_hop].iter().any(|uri| uri.scheme_str() == Some("https"));
        let tls = has_tls.then(|| tls::Settings::new(source.ca.clone(), signed_s.clone())).transpose()?.map(Mutex::new);
        let has_token = source.token.as_deref().map(read_token).transpose()?.is_some();
        let (addresses, probes) = (Addresses::new(first_hop, tally.clone()), Probes::within(budget_bytes));
        let window_bytes = budget_bytes.map(|bytes| bytes / WINDOWS_IN_BUDGET);
        let (idle, last_peer, is_wary, has_lax_cache, is_doubted, paused_until) = Default::default();
        Ok(Self {
            route: Route { base, proxy, tls, addresses, has_token, probes, tally, network },
            token: source.token.clone(),
            idle,
            last_peer,
            window_bytes: window_bytes.filter(|bytes| *bytes < USUAL_WINDOW_BYTES).map(|bytes| bytes as usize),
            is_wary,
            has_lax_cache,
            is_doubted,
            paused_until,
            signed_s,
        })
    }

    /// Reads the trusted certificates again. If they have changed, no connection that the old ones allowed is used again.
    pub fn renew_roots(&self) -> Result<()> {
        if self.route.tls.as_ref().map(|tls| locked(tls).renew()).transpose()? == Some(true) {
            *locked(&self.idle) = None;
        }
        Ok(())
    }

    /// Whether a new connection is known to have another server to go to.
    pub fn has_choice(&self) -> bool {
        self.route.proxy.is_some() || self.route.addresses.are_several()
    }

    /// The one rule for a server that fails, is stale or withholds something: pass its caches, close the connection, look the
    /// name up again, and try its address last. Even one address may lead to another server, through a load balancer.
    /// Says whether it has left the server, which it does not if the last move was too recent.
    pub fn judge(&self, is_bad: bool) -> bool {
        let addresses = &self.route.addresses;
        self.is_doubted.store(is_bad, Relaxed);
        if !is_bad {
            addresses.settle();
            return false;
        }
        addresses.expire();
        let Some(peer) = locked(&self.last_peer).take_if(|_| addresses.take_move()) else { return false };
        addresses.doubt(peer, true);
        *locked(&self.idle) = None;
        true
    }

    /// Ends once the pause that the server has asked for is over.
    pub async fn rest(&self) {
        let until = *locked(&self.paused_until);
        if let Some(until) = until.filter(|until| *until > Instant::now()) {
            tokio::time::sleep_until(until).await;
        }
    }

    /// Asks for a file of the mirror. The server may take `wait` longer to answer than otherwise. The answer has all or a
    /// part of the file, or says that it is unchanged.
    pub async fn get(&self, path: &str, header: Header, wait: Duration) -> Result<Reply<'_>> {
        self.follow(path, header, wait).await.inspect_err(|error| {
            if let Some(pause) = error.downcast_ref::<Pause>() {
                let length = pause.length.min(if self.has_choice() { SHORTER_PAUSE } else { LONGEST_PAUSE });
                // A fleet that was refused together must not come back together.
                *locked(&self.paused_until) = Some(Instant::now() + length + jittered(length).abs_diff(length) / 2);
            }
        })
    }

    async fn follow(&self, path: &str, header: Header, wait: Duration) -> Result<Reply<'_>> {
        let (base, mut redirects) = (&self.route.base, 0..MOST_REDIRECTS);
        let mut target = format!("{}/{path}", base.path().trim_end_matches('/'));
        loop {
            let mut reply = self.exchange(&target, &header, wait).await?;
            let Some(error) = complaint(&reply.response) else {
                let may_change = path.starts_with(HEAD) || path == HEARTBEATS;
                self.has_lax_cache.fetch_or(may_change && answer::is_aged(&reply.response), Relaxed);
                reply.inflater = Inflater::of(&reply.response).inspect_err(|_| self.is_wary.store(true, Relaxed))?;
                return Ok(reply);
            };
            // These say that the connection itself is of no more use.
            let is_spent =
                [StatusCode::REQUEST_TIMEOUT, StatusCode::MISDIRECTED_REQUEST].contains(&reply.response.status());
            reply.connection.take_if(|_| is_spent);
            let moved_to = answer::moved_to(&reply.response, base, path).filter(|_| redirects.next().is_some());
            // A new connection costs more than to read a short page.
            if reply.response.body().size_hint().upper().is_some_and(|bytes| bytes <= LEAST_BYTES) {
                let _ = timeout(STALE_LIMIT, reply.whole(b"")).await;
            } else if moved_to.is_none() && (!error.is::<Refusal>() || path.starts_with(HEAD)) {
                self.is_wary.store(true, Relaxed);
            }
            target = moved_to.ok_or_else(|| if reply.withholds { error.context(Withheld) } else { error })?;
        }
    }

    async fn exchange(&self, target: &str, header: &Header, wait: Duration) -> Result<Reply<'_>> {
        let mut idle = locked(&self.idle).take();
        loop {
            // Read each time, so that it can be replaced while the daemon runs.
            let (is_reused, token) = (idle.is_some(), self.token.as_deref().map(read_token).transpose()?);
            let is_narrow = !is_reused && self.is_wary.load(Relaxed);
            let mut connection = match idle.take() {
                Some(connection) => connection,
                None => self.route.connect(is_narrow.then_some(WARY_WINDOW_BYTES).or(self.window_bytes)).await?,
            };
            let (intake, withholds) = (connection.intake.clone(), connection.withholds);
            let (request, began, mut was_sent) =
                (self.request(target, header.clone(), token, withholds)?, Instant::now(), false);
            let exchange = async {
                connection.sender.ready().await?;
                was_sent = true;
                connection.sender.send_request(request).await
            };
            let answer = intake.follow(&mut intake.expect(wait), exchange).await;
            *locked(&self.last_peer) = Some(connection.peer.ip());
            match answer {
                Some(Ok(response)) => {
                    // A window cannot be widened enough once the connection is open, and a certificate is judged only then.
                    let connection = (!is_narrow && !withholds).then_some(connection);
                    let deadline = intake.deadline(Duration::ZERO);
                    return Ok(Reply {
                        client: self,
                        connection,
                        response,
                        inflater: None,
                        intake,
                        deadline,
                        withholds,
                    });
                }
                // A long poll that may have reached the server is not repeated here, since it needs a new address.
                Some(Err(_)) if is_reused && began.elapsed() < STALE_LIMIT && (wait.is_zero() || !was_sent) => {}
                Some(Err(error)) => return Err(error).context("no answer came"),
                None => bail!("no answer came in {} s", (wait + ANSWER_LIMIT).as_secs()),
            }
        }
    }

    fn request(
        &self,
        target: &str,
        header: Header,
        token: Option<HeaderValue>,
        withholds: bool,
    ) -> Result<Request<Empty<Bytes>>> {
        let Route { base, proxy, .. } = &self.route;
        let host = base.authority().context("the address has no host")?.as_str();
        let forwarder = proxy.as_ref().filter(|_| base.scheme_str() == Some("http"));
        let origin = forwarder.map(|_| format!("http://{host}")).unwrap_or_default();
        let request = Request::get(format!("{origin}{target}")).header(HOST, host).header(USER_AGENT, PROGRAM);
        // Without this header a server may choose any compression.
        let mut request = request.header(ACCEPT_ENCODING, "identity").body(Empty::new())?;
        let headers = request.headers_mut();
        headers.extend(header);
        headers.extend(
            (self.has_lax_cache.load(Relaxed) || self.is_doubted.load(Relaxed)).then_some((CACHE_CONTROL, FRESH)),
        );
        let login = forwarder.and_then(Intercept::basic_auth).map(|login| (PROXY_AUTHORIZATION, login.clone()));
        headers.extend(login.into_iter().chain(token.map(|token| (AUTHORIZATION, token))).filter(|_| !withholds));
        Ok(request)
    }
}

impl Reply<'_> {
    /// The next bytes of the body, or `None` at its end.
    pub async fn next(&mut self) -> Result<Option<Bytes>> {
        loop {
            if let Some(inflater) = self.inflater.as_mut().filter(|inflater| !inflater.pending.is_empty()) {
                let bytes = inflater.next()?;
                self.intake.explain(bytes.len());
                return Ok(Some(bytes));
            }
            let Some(frame) = self.intake.follow(&mut self.deadline, self.response.body_mut().frame()).await else {
                bail!("the answer drips, with under {LEAST_BYTES} bytes in {} s", ANSWER_LIMIT.as_secs());
            };
            let Some(frame) = frame else {
                *locked(&self.client.idle) = self.connection.take();
                self.client.is_wary.fetch_and(complaint(&self.response).is_some(), Relaxed);
                return Ok(None);
            };
            let Ok(bytes) = frame.map_err(|_| anyhow!("the answer was cut short"))?.into_data() else { continue };
            let Some(inflater) = &mut self.inflater else {
                self.intake.explain(bytes.len());
                return Ok(Some(bytes));
            };
            inflater.pending = bytes;
        }
    }

    /// The body of a small file. One that does not begin with `start` is read no further, since it is billed.
    pub async fn whole(&mut self, start: &[u8]) -> Result<Vec<u8>> {
        self.until(start, |_| false).await
    }

    /// [`Self::whole`], which also stops at a body that `is_enough`.
    pub async fn until(&mut self, start: &[u8], is_enough: impl Fn(&[u8]) -> bool) -> Result<Vec<u8>> {
        let mut body = Vec::new();
        while let Some(bytes) = self.next().await? {
            ensure!(body.len() + bytes.len() <= MAX_FILE_BYTES, FormatError::TooLong);
            body.extend_from_slice(&bytes);
            if (body.len() >= start.len() && !body.starts_with(start)) || is_enough(&body) {
                self.client.is_wary.store(true, Relaxed);
                return Ok(body);
            }
        }
        Ok(body)
    }
}

fn read_token(file: &Path) -> Result<HeaderValue> {
    let read = || {
        let text = files::read_text(file, MAX_TOKEN_BYTES)?;
        let token = text.trim();
        ensure!(
            !token.is_empty() && token.bytes().all(|byte| byte.is_ascii_graphic()),
            "it must hold one word of ASCII"
        );
        let mut value = HeaderValue::from_str(&format!("Bearer {token}"))?;
        value.set_sensitive(true);
        Ok(value)
    };
    // The path is left out, since it may be the token itself, typed in place of its file.
    read().context("the file that token= names")
}
