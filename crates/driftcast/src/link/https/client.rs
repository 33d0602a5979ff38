//! Requests to one mirror, directly or through a proxy. Every wait has a limit, and no redirect is followed.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use driftcast_core::mirror::{FormatError, HEAD, MAX_FILE_BYTES};
use driftcast_store::locked;
use http_body_util::{BodyExt, Empty};
use hyper::body::{Body, Bytes, Incoming};
use hyper::client::conn::http1::{self, SendRequest};
use hyper::header::{AUTHORIZATION, HOST, HeaderName, HeaderValue, LOCATION, PROXY_AUTHORIZATION, USER_AGENT};
use hyper::http::uri::Authority;
use hyper::{Request, Response, StatusCode, Uri, rt};
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::connect::proxy::Tunnel;
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use tower_service::Service;

use super::addresses::Addresses;
use super::intake::{ANSWER_LIMIT, Deadline, Intake, LEAST_BYTES};
use super::meter::{Dialer, Probes, Tally};
use super::{Source, tls};
use crate::files;

/// A connection that fails this soon after it was used again had been closed by the server.
const STALE_LIMIT: Duration = Duration::from_secs(5);
const MAX_BUFFER_BYTES: usize = 65_536;
const MAX_TOKEN_BYTES: u64 = 8_192;
/// A server can fill the receive window unasked, so with a small budget the window is at most this part of a day's.
const WINDOWS_IN_BUDGET: u64 = 16;
/// The system's own first window is no larger, and grows only as bytes are read.
const USUAL_WINDOW_BYTES: u64 = 131_072;
/// The window after a page that was not a mirror's, which is about two packets.
const WARY_WINDOW_BYTES: usize = 1_500;

struct Connection {
    sender: SendRequest<Empty<Bytes>>,
    dialer: Dialer,
}

pub struct Client {
    base: Uri,
    proxy: Option<Intercept>,
    /// `None` if neither the mirror nor the proxy speaks TLS.
    tls: Option<Mutex<tls::Settings>>,
    token: Option<PathBuf>,
    idle: Mutex<Option<Connection>>,
    pub addresses: Addresses,
    /// The address at which the last request ended.
    last_peer: Mutex<Option<IpAddr>>,
    window_bytes: Option<usize>,
    probes: Probes,
    /// Whether a long page that is not a mirror's has come since the last file that was.
    is_wary: AtomicBool,
    pub network: watch::Receiver<u64>,
    pub tally: Arc<Tally>,
    /// See [`tls`].
    pub signed_s: Arc<AtomicU64>,
}

/// An answer of 200, 206 or 304, whose body has yet to be read. To drop it before its end closes the connection.
pub struct Reply<'a> {
    client: &'a Client,
    /// `None` if it is not to be used again.
    connection: Option<Connection>,
    pub response: Response<Incoming>,
    intake: Arc<Intake>,
    deadline: Deadline,
}

/// The server will not give the file, as opposed to being out of order or out of reach.
#[derive(Debug)]
pub struct Refusal(pub String);

impl std::error::Error for Refusal {}

impl std::fmt::Display for Refusal {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.0)
    }
}

impl Client {
    pub fn new(source: &Source, budget_bytes: Option<u64>, network: watch::Receiver<u64>) -> Result<Self> {
        let (base, signed_s) = (source.url.parse::<Uri>()?, Arc::<AtomicU64>::default());
        let proxy = proxy_for(&base)?;
        let schemes = [Some(&base), proxy.as_ref().map(Intercept::uri)].map(|uri| uri.and_then(Uri::scheme_str));
        let guards_login = schemes[1] == Some("https") && proxy.as_ref().and_then(Intercept::basic_auth).is_some();
        let dates = tls::Dates { signed_s: signed_s.clone(), guards_secret: source.token.is_some() || guards_login };
        let tls = schemes.contains(&Some("https")).then(|| tls::Settings::new(source.ca.clone(), dates));
        source.token.as_deref().map(read_token).transpose()?;
        let (tls, token) = (tls.transpose()?.map(Mutex::new), source.token.clone());
        let window_bytes = budget_bytes.map(|bytes| bytes / WINDOWS_IN_BUDGET);
        let window_bytes = window_bytes.filter(|bytes| *bytes < USUAL_WINDOW_BYTES).map(|bytes| bytes as usize);
        let (idle, addresses, last_peer, is_wary, tally) = Default::default();
        Ok(Self {
            base,
            proxy,
            tls,
            token,
            idle,
            addresses,
            last_peer,
            window_bytes,
            probes: Probes::within(budget_bytes),
            is_wary,
            network,
            tally,
            signed_s,
        })
    }

    /// Reads the trusted certificates again. If they have changed, no connection that the old ones allowed is used again.
    pub fn renew_roots(&self) -> Result<()> {
        if self.tls.as_ref().map(|tls| locked(tls).renew()).transpose()? == Some(true) {
            *locked(&self.idle) = None;
        }
        Ok(())
    }

    /// Whether a new connection may reach another server, as far as is known without a lookup.
    pub fn has_choice(&self) -> bool {
        self.proxy.is_some() || self.addresses.are_several()
    }

    /// Leaves a server that has failed or is stale, if its name may lead to another, and says whether it did.
    pub async fn move_on(&self) -> bool {
        let Some(peer) = locked(&self.last_peer).take_if(|peer| self.addresses.doubt(*peer)) else { return false };
        let has_other = async {
            let found = tokio::net::lookup_host((self.base.host().unwrap_or_default(), 0)).await;
            found.is_ok_and(|mut found| found.any(|address| address.ip() != peer))
        };
        // Only a proxy knows where the name leads from there.
        let leaves = self.proxy.is_some() || timeout(ANSWER_LIMIT, has_other).await == Ok(true);
        locked(&self.idle).take_if(|_| leaves);
        leaves
    }

    /// Asks for a file of the mirror. The server may take `wait` longer to answer than otherwise.
    pub async fn get(
        &self,
        path: &str,
        header: Option<(HeaderName, HeaderValue)>,
        wait: Duration,
    ) -> Result<Reply<'_>> {
        let mut idle = locked(&self.idle).take();
        let (connection, is_narrow, response) = loop {
            let (is_reused, request) = (idle.is_some(), self.request(path, header.clone())?);
            let is_narrow = !is_reused && self.is_wary.load(Relaxed);
            let Connection { mut sender, dialer } = match idle.take() {
                Some(connection) => connection,
                None => self.connect(is_narrow.then_some(WARY_WINDOW_BYTES).or(self.window_bytes)).await?,
            };
            let (began, mut was_sent) = (Instant::now(), false);
            let exchange = async {
                sender.ready().await?;
                was_sent = true;
                sender.send_request(request).await
            };
            let answer = dialer.intake.follow(&mut dialer.intake.expect(wait), exchange).await;
            *locked(&self.last_peer) = dialer.peer();
            match answer {
                Some(Ok(response)) => break (Connection { sender, dialer }, is_narrow, response),
                // A long poll that may have reached the server is not repeated here, since it needs a new address.
                Some(Err(_)) if is_reused && began.elapsed() < STALE_LIMIT && (wait.is_zero() || !was_sent) => {}
                Some(Err(error)) => return Err(error).context("no answer came"),
                None => bail!("no answer came in {} s", (wait + ANSWER_LIMIT).as_secs()),
            }
        };
        let intake = connection.dialer.intake.clone();
        // A window cannot be widened enough once the connection is open, so a narrow one is used once.
        let (connection, deadline) = ((!is_narrow).then_some(connection), intake.deadline(Duration::ZERO));
        let mut reply = Reply { client: self, connection, response, intake, deadline };
        let Some(error) = complaint(&reply.response) else { return Ok(reply) };
        // A new connection costs more than to read a short page.
        if reply.response.body().size_hint().upper().is_some_and(|bytes| bytes <= LEAST_BYTES) {
            let _ = timeout(STALE_LIMIT, reply.whole(b"")).await;
        } else if !error.is::<Refusal>() || path.starts_with(HEAD) {
            self.is_wary.store(true, Relaxed);
        }
        Err(error)
    }

    fn request(&self, path: &str, header: Option<(HeaderName, HeaderValue)>) -> Result<Request<Empty<Bytes>>> {
        let host = self.base.authority().context("the address has no host")?.as_str();
        let forwarder = self.proxy.as_ref().filter(|_| self.base.scheme_str() == Some("http"));
        let origin = forwarder.map(|_| format!("http://{host}")).unwrap_or_default();
        let target = format!("{origin}{}/{path}", self.base.path().trim_end_matches('/'));
        // Common firewalls refuse a request that names no program.
        let mut request = Request::get(target).header(HOST, host).header(USER_AGENT, "driftcast").body(Empty::new())?;
        let headers = request.headers_mut();
        headers.extend(header);
        headers.extend(forwarder.and_then(Intercept::basic_auth).map(|login| (PROXY_AUTHORIZATION, login.clone())));
        // Read each time, so that it can be replaced while the daemon runs.
        headers.extend(self.token.as_deref().map(read_token).transpose()?.map(|token| (AUTHORIZATION, token)));
        Ok(request)
    }

    async fn connect(&self, window_bytes: Option<usize>) -> Result<Connection> {
        let dialer = Dialer::new(self.tally.clone(), self.addresses.clone(), window_bytes, self.probes);
        let opened = timeout(ANSWER_LIMIT, self.open(dialer.clone())).await;
        *locked(&self.last_peer) = dialer.peer();
        let opened = opened.unwrap_or_else(|_| Err(anyhow!("no answer came in {} s", ANSWER_LIMIT.as_secs())));
        opened.with_context(|| match self.proxy.as_ref().and_then(|proxy| proxy.uri().authority()) {
            Some(proxy) => format!("cannot connect through the proxy {proxy}"),
            None => "cannot connect".into(),
        })
    }

    async fn open(&self, dialer: Dialer) -> Result<Connection> {
        let (base, first_hop) = (self.base.clone(), self.proxy.as_ref().map_or(&self.base, Intercept::uri).clone());
        let Some(tls) = self.tls.as_ref().map(|tls| locked(tls).config.clone()) else {
            return self.speak(dialer.clone().call(first_hop).await?, dialer).await;
        };
        let mut direct = HttpsConnector::from((dialer.clone(), tls.clone()));
        match self.proxy.as_ref().filter(|_| base.scheme_str() == Some("https")) {
            None => self.speak(direct.call(first_hop).await.map_err(|error| anyhow!(error))?, dialer).await,
            Some(proxy) => {
                let tunnel =
                    proxy.basic_auth().cloned().into_iter().fold(Tunnel::new(first_hop, direct), Tunnel::with_auth);
                let stream = HttpsConnector::from((tunnel, tls.clone())).call(base).await;
                self.speak(stream.map_err(|error| anyhow!(error))?, dialer).await
            }
        }
    }

    /// A connection that has lost its address, or been slept through, could be silent for a whole long poll. It is closed.
    async fn speak(
        &self,
        stream: impl rt::Read + rt::Write + Unpin + Send + 'static,
        dialer: Dialer,
    ) -> Result<Connection> {
        let (sender, connection) = http1::Builder::new().max_buf_size(MAX_BUFFER_BYTES).handshake(stream).await?;
        let (mut network, watched) = (self.network.clone(), dialer.clone());
        let sleeps = *network.borrow();
        tokio::spawn(async move {
            tokio::select! {
                _ = connection => {}
                _ = network.wait_for(|now| *now != sleeps || watched.has_moved()) => {}
            }
        });
        Ok(Connection { sender, dialer })
    }
}

impl Reply<'_> {
    /// The next bytes of the body, or `None` at its end.
    pub async fn next(&mut self) -> Result<Option<Bytes>> {
        loop {
            let Some(frame) = self.intake.follow(&mut self.deadline, self.response.body_mut().frame()).await else {
                bail!("the answer drips, with under {LEAST_BYTES} bytes in {} s", ANSWER_LIMIT.as_secs());
            };
            let Some(frame) = frame else {
                *locked(&self.client.idle) = self.connection.take();
                self.client.is_wary.fetch_and(complaint(&self.response).is_some(), Relaxed);
                return Ok(None);
            };
            let Ok(bytes) = frame.map_err(|_| anyhow!("the answer was cut short"))?.into_data() else { continue };
            self.intake.explain(bytes.len());
            return Ok(Some(bytes));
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

/// Nothing that the server chose is repeated but a host's name, so neither a token nor a terminal's codes reach a log.
fn complaint(response: &Response<Incoming>) -> Option<anyhow::Error> {
    let status = response.status();
    let answer = format!("the answer is {} {}", status.as_u16(), status.canonical_reason().unwrap_or_default());
    Some(match status {
        StatusCode::OK | StatusCode::PARTIAL_CONTENT | StatusCode::NOT_MODIFIED => return None,
        _ if status.is_redirection() => {
            let location = response.headers().get(LOCATION).and_then(|to| Uri::try_from(to.as_bytes()).ok());
            let host = location.as_ref().and_then(Uri::host).filter(|host| host.len() <= 64).unwrap_or("another path");
            anyhow!("{answer}, a redirect to {host}, which is not followed. A login page may be in the way")
        }
        StatusCode::NOT_FOUND | StatusCode::GONE | StatusCode::FORBIDDEN | StatusCode::RANGE_NOT_SATISFIABLE => {
            Refusal(answer).into()
        }
        _ => anyhow!(answer),
    })
}

/// The library's own reading of the variables would go round a proxy whose address it cannot parse.
fn proxy_for(base: &Uri) -> Result<Option<Intercept>> {
    let variable = |stem: &str| {
        let names = [format!("{}_PROXY", stem.to_uppercase()), format!("{stem}_proxy")];
        names.into_iter().find_map(|name| Some((std::env::var(&name).ok().filter(|value| !value.is_empty())?, name)))
    };
    let Some((address, name)) = base.scheme_str().and_then(variable).or_else(|| variable("all")) else {
        return Ok(None);
    };
    let has_login = address.contains('@');
    let matcher = Matcher::builder().all(address).no(variable("no").unwrap_or_default().0).build_strict();
    // A password with a reserved character in it would be taken for the host, and shown.
    let is_web = |proxy: &Intercept| {
        let is_plain = |it: &Authority| !it.as_str().contains('@') && (it.port().is_some() || it.as_str() == it.host());
        matches!(proxy.uri().scheme_str(), Some("http" | "https"))
            && proxy.uri().authority().is_some_and(is_plain)
            && has_login == proxy.basic_auth().is_some()
    };
    let proxy = matcher.ok().map(|matcher| matcher.intercept(base)).filter(|proxy| proxy.iter().all(is_web));
    proxy.with_context(|| format!("{name} must have the form http://[USER:PASSWORD@]HOST:PORT, or https://, with any @ / # or \\ in the login written as %XX"))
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
