//! Opens a connection to a mirror: to one of its addresses or through a proxy, and then with TLS.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use driftcast_store::locked;
use http_body_util::Empty;
use hyper::body::Bytes;
use hyper::client::conn::http1::{self, SendRequest};
use hyper::header::{HOST, PROXY_AUTHORIZATION, USER_AGENT};
use hyper::http::uri::Authority;
use hyper::{Request, Uri};
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use hyper_util::rt::TokioIo;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_rustls::TlsConnector;

use super::addresses::{Addresses, host_of, port_of};
use super::answer::{self, Withheld};
use super::intake::{ANSWER_LIMIT, Intake};
use super::meter::{Ends, Metered, Probes, Tally};
use super::tls;

/// Common firewalls and proxies refuse a request that names no program.
pub const PROGRAM: &str = "driftcast";
const MAX_BUFFER_BYTES: usize = 65_536;

trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}

impl<T: AsyncRead + AsyncWrite + Unpin + Send> Stream for T {}

pub struct Route {
    pub base: Uri,
    pub proxy: Option<Intercept>,
    /// `None` if neither the mirror nor the proxy speaks TLS.
    pub tls: Option<Mutex<tls::Settings>>,
    pub addresses: Addresses,
    pub has_token: bool,
    pub probes: Probes,
    pub tally: Arc<Tally>,
    pub network: watch::Receiver<u64>,
}

pub struct Connection {
    pub sender: SendRequest<Empty<Bytes>>,
    pub intake: Arc<Intake>,
    pub peer: SocketAddr,
    /// Whether the certificate of whoever reads its requests is too doubtful for a token or a password.
    pub withholds: bool,
}

impl Route {
    /// `window_bytes` is about how much the server can send that is never read, if that is limited.
    pub async fn connect(&self, window_bytes: Option<usize>) -> Result<Connection> {
        let open = async {
            let stream = Metered::new(self.dial(window_bytes).await?, self.tally.clone(), self.probes)?;
            let peer = stream.ends.peer;
            let opened = timeout(ANSWER_LIMIT, self.open(stream)).await.unwrap_or_else(|_| Err(silence()));
            opened.inspect_err(|_| self.addresses.doubt(peer.ip(), true))
        };
        open.await.inspect_err(|_| self.addresses.expire()).with_context(|| {
            match self.proxy.as_ref().and_then(|proxy| proxy.uri().authority()) {
                Some(proxy) => format!("cannot connect through the proxy {proxy}"),
                None => "cannot connect".into(),
            }
        })
    }

    /// Tries the addresses side by side, each a little after the last, and takes the first that answers. Each has the whole
    /// limit to itself. None is begun after that limit, and those that were left out come first the next time.
    async fn dial(&self, window_bytes: Option<usize>) -> Result<TcpStream> {
        let mut turns = self.addresses.in_turn().await?.into_iter().peekable();
        let (mut tries, mut tried, mut failure, began) = (JoinSet::new(), Vec::new(), silence(), Instant::now());
        let outcome = loop {
            if let Some((address, _)) = turns.next().filter(|_| began.elapsed() < ANSWER_LIMIT) {
                tried.push(address.ip());
                let connect = Metered::connect(address, window_bytes, self.tally.clone());
                tries.spawn(async move { (address.ip(), timeout(ANSWER_LIMIT, connect).await) });
            }
            let next_at = Instant::now() + turns.peek().map_or(Duration::from_secs(3_600), |(_, start)| *start);
            match timeout_at(next_at, tries.join_next()).await {
                Ok(Some(Ok((winner, Ok(Ok(stream)))))) => {
                    tried.truncate(tried.iter().position(|address| *address == winner).unwrap_or(0));
                    break Ok(stream);
                }
                Ok(Some(Ok((_, Ok(Err(error)))))) => failure = error.into(),
                Ok(Some(_)) => failure = silence(),
                Ok(None) => break Err(failure),
                Err(_) => {}
            }
        };
        tried.into_iter().for_each(|address| self.addresses.doubt(address, false));
        outcome
    }

    async fn open(&self, stream: Metered) -> Result<Connection> {
        let (ends, intake) = (stream.ends, stream.intake.clone());
        let (mut stream, mut withholds) = (Box::new(stream) as Box<dyn Stream>, false);
        if let Some(proxy) = &self.proxy {
            (stream, withholds) = self.secure(stream, proxy.uri(), proxy.basic_auth().is_some()).await?;
            if self.base.scheme_str() == Some("https") {
                stream = self.tunnel(stream, proxy, withholds).await?;
            }
        }
        if self.base.scheme_str() == Some("https") {
            (stream, withholds) = self.secure(stream, &self.base, self.has_token).await?;
        }
        Ok(Connection { sender: self.speak(stream, ends).await?, intake, peer: ends.peer, withholds })
    }

    /// Adds TLS if `uri` asks for it, and says whether the secret that the link has for that host must be withheld.
    async fn secure(&self, stream: Box<dyn Stream>, uri: &Uri, has_secret: bool) -> Result<(Box<dyn Stream>, bool)> {
        let Some(tls) = self.tls.as_ref().filter(|_| uri.scheme_str() == Some("https")) else {
            return Ok((stream, false));
        };
        let (name, config) =
            (ServerName::try_from(host_of(uri).trim_end_matches('.').to_owned())?, locked(tls).config.clone());
        let stream = TlsConnector::from(config).connect(name.clone(), stream).await?;
        let withholds = has_secret && !locked(tls).may_tell_secret(stream.get_ref().1.peer_certificates(), &name);
        Ok((Box::new(stream), withholds))
    }

    async fn tunnel(&self, stream: Box<dyn Stream>, proxy: &Intercept, withholds: bool) -> Result<Box<dyn Stream>> {
        let target = format!("{}:{}", self.base.host().unwrap_or_default(), port_of(&self.base));
        let mut request =
            Request::connect(&target).header(HOST, &target).header(USER_AGENT, PROGRAM).body(Empty::<Bytes>::new())?;
        let login = proxy.basic_auth().filter(|_| !withholds);
        request.headers_mut().extend(login.map(|login| (PROXY_AUTHORIZATION, login.clone())));
        let (mut sender, connection) = parser().handshake(TokioIo::new(stream)).await?;
        // The task ends when the set is dropped.
        let mut driver = JoinSet::new();
        driver.spawn(connection.with_upgrades());
        let response = sender.send_request(request).await.context("no answer came")?;
        if !response.status().is_success() {
            // It is not the mirror's own word, so it is no refusal of a file.
            let words = answer::in_words(&response);
            let error = answer::pause_in(&response, words.clone()).map_or_else(|| anyhow!(words), Into::into);
            return Err(if withholds { error.context(Withheld) } else { error });
        }
        Ok(Box::new(TokioIo::new(hyper::upgrade::on(response).await?)))
    }

    /// A connection that has lost its address, or been slept through, could be silent for a whole long poll. It is closed.
    async fn speak(&self, stream: Box<dyn Stream>, ends: Ends) -> Result<SendRequest<Empty<Bytes>>> {
        let (sender, connection) = parser().handshake(TokioIo::new(stream)).await?;
        let mut network = self.network.clone();
        let sleeps = *network.borrow();
        tokio::spawn(async move {
            tokio::select! {
                _ = connection => {}
                _ = network.wait_for(|now| *now != sleeps || ends.has_moved()) => {}
            }
        });
        Ok(sender)
    }
}

/// It reads the folded and badly spaced headers of old servers, as browsers do.
fn parser() -> http1::Builder {
    let mut builder = http1::Builder::new();
    builder.max_buf_size(MAX_BUFFER_BYTES).allow_obsolete_multiline_headers_in_responses(true);
    builder.allow_spaces_after_header_name_in_responses(true).ignore_invalid_headers_in_responses(true);
    builder
}

fn silence() -> anyhow::Error {
    anyhow!("no answer came in {} s", ANSWER_LIMIT.as_secs())
}

/// The library's own reading of the variables would go round a proxy whose address it cannot parse.
pub fn proxy_for(base: &Uri) -> Result<Option<Intercept>> {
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
