//! The write API's listener: connections, TLS, and the files that say who may use it. `docs/openapi.json` describes it.

pub mod requests;
mod routes;

use std::convert::Infallible;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use driftcast_store::locked;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio_io_timeout::TimeoutStream;
use tokio_rustls::TlsAcceptor;
use tracing::{debug, info, warn};

pub(super) use self::routes::Receipt;
use super::service::{Keepers, ListArgs};
use super::tokens::Tokens;
use crate::files;

/// A state tag grows by about 24 bytes with each machine that has ever written to its list.
const MAX_HEADER_BYTES: usize = 65_536;
/// How long a connection may be idle, or take over a handshake or a request's headers.
const IDLE_LIMIT: Duration = Duration::from_secs(75);
const STALL_LIMIT: Duration = Duration::from_secs(30);
/// So many connections may be open that have shown no token yet. A further one ends the oldest, so that whoever opens
/// many can neither keep the services out nor use up the descriptors that the store needs.
const MOST_STRANGERS: usize = 256;
const MOST_THREADS: usize = 8;
const MAX_PEM_BYTES: u64 = 1_000_000;
const REREAD_PERIOD: Duration = Duration::from_secs(1);

pub(super) struct Server {
    listener: TcpListener,
    sources: Sources,
    secrets: Secrets,
}

struct Sources {
    tokens: PathBuf,
    /// The certificate and its key.
    tls: Option<[PathBuf; 2]>,
}

#[derive(Clone)]
struct Secrets {
    tokens: Arc<Tokens>,
    tls: Option<TlsAcceptor>,
}

struct Api {
    keepers: Arc<Keepers>,
    secrets: Mutex<Secrets>,
    /// What ends each connection that has shown no token, oldest first.
    strangers: Mutex<Vec<Arc<Notify>>>,
}

impl Server {
    /// `None` if the API is off.
    pub fn bind(args: &ListArgs) -> Result<Option<Self>> {
        let ListArgs { write_tokens, write_cert, write_key, .. } = args;
        let Some(address) = args.write_api else {
            let has_files = write_tokens.is_some() || write_cert.is_some() || write_key.is_some();
            ensure!(!has_files, "--write-tokens, --write-cert and --write-key do nothing without --write-api");
            return Ok(None);
        };
        let tokens = write_tokens.clone();
        let tokens = tokens.context("--write-api needs --write-tokens, a file that `driftcast list token` makes")?;
        let tls = match (write_cert, write_key) {
            (Some(cert), Some(key)) => Some([cert.clone(), key.clone()]),
            (None, None) if address.ip().is_loopback() => None,
            (None, None) => bail!("{address} is not on loopback, so --write-api needs --write-cert and --write-key"),
            _ => bail!("--write-cert and --write-key go together"),
        };
        let sources = Sources { tokens, tls };
        let secrets = Secrets { tokens: Tokens::read(&sources.tokens)?.into(), tls: sources.acceptor()? };
        let listener =
            TcpListener::bind(address).with_context(|| format!("cannot serve the write API on {address}"))?;
        listener.set_nonblocking(true)?;
        // Services often open all of their connections at once.
        socket2::SockRef::from(&listener).listen(i32::MAX)?;
        Ok(Some(Self { listener, sources, secrets }))
    }

    /// Its threads end with the process.
    pub fn start(self, keepers: Arc<Keepers>) -> Result<()> {
        let Self { listener, sources, secrets } = self;
        info!(
            "taking changes to lists on {}://{}",
            if sources.tls.is_some() { "https" } else { "http" },
            listener.local_addr()?
        );
        let api = Arc::new(Api { keepers, secrets: secrets.into(), strangers: Mutex::default() });
        let threads = thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS);
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
        let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
        runtime.spawn(accept(listener, api.clone()));
        thread::Builder::new().name("write api".into()).spawn(move || {
            let _runtime = runtime;
            sources.reread(&api);
        })?;
        Ok(())
    }
}

impl Sources {
    fn acceptor(&self) -> Result<Option<TlsAcceptor>> {
        let Some([cert, key]) = &self.tls else { return Ok(None) };
        let chain = pem(cert, "certificate", |text| {
            let chain = CertificateDer::pem_slice_iter(text).collect::<Result<Vec<_>, _>>()?;
            if chain.is_empty() { Err(rustls::pki_types::pem::Error::NoItemsFound) } else { Ok(chain) }
        })?;
        #[expect(deprecated, reason = "ring is the provider that the program has already")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, pem(key, "private key without a passphrase", PrivateKeyDer::from_pem_slice)?)
            .with_context(|| format!("{} cannot serve with the key in {}", cert.display(), key.display()))?;
        Ok(Some(Arc::new(config).into()))
    }

    /// A file that turns bad leaves the old in force, since the services must go on revoking.
    fn reread(&self, api: &Api) {
        let (mut tls_files, mut told) = (None, None);
        loop {
            thread::sleep(REREAD_PERIOD);
            let tokens = Tokens::read(&self.tokens).map(|tokens| locked(&api.secrets).tokens = tokens.into());
            // A new acceptor forgets the sessions that can be resumed.
            let files = self.tls.as_ref().map(|both| both.each_ref().map(|it| files::read(it, MAX_PEM_BYTES).ok()));
            let tls = match files == tls_files {
                true => Ok(()),
                false => self.acceptor().map(|tls| (locked(&api.secrets).tls, tls_files) = (tls, files)),
            };
            let trouble = tokens.and(tls).err().map(|error| format!("the write API keeps its old files: {error:#}"));
            if trouble != told {
                trouble.iter().for_each(|trouble| warn!("{trouble}"));
                api.keepers.site.relay.tell_of_trouble("write API", trouble.clone());
                told = trouble;
            }
        }
    }
}

fn pem<T>(path: &Path, what: &str, parse: impl Fn(&[u8]) -> Result<T, rustls::pki_types::pem::Error>) -> Result<T> {
    let text = files::read_text(path, MAX_PEM_BYTES).with_context(|| path.display().to_string())?;
    parse(text.as_bytes()).with_context(|| format!("{} has no PEM {what}", path.display()))
}

async fn accept(listener: tokio::net::TcpListener, api: Arc<Api>) {
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            // Out of descriptors or memory: trying again at once would spin.
            tokio::time::sleep(Duration::from_millis(100)).await;
            continue;
        };
        let (api, cut_off) = (api.clone(), Arc::<Notify>::default());
        api.admit(cut_off.clone());
        tokio::spawn(async move {
            tokio::select! {
                served = converse(stream, &api, &cut_off) => served.unwrap_or_else(|it| debug!("a writer has left: {it}")),
                () = cut_off.notified() => {}
            }
            api.forget_stranger(&cut_off);
        });
    }
}

impl Api {
    fn admit(&self, cut_off: Arc<Notify>) {
        let mut strangers = locked(&self.strangers);
        if strangers.len() == MOST_STRANGERS {
            strangers.remove(0).notify_one();
        }
        strangers.push(cut_off);
    }

    fn forget_stranger(&self, cut_off: &Arc<Notify>) {
        locked(&self.strangers).retain(|other| !Arc::ptr_eq(other, cut_off));
    }
}

async fn converse(stream: TcpStream, api: &Api, cut_off: &Arc<Notify>) -> Result<()> {
    stream.set_nodelay(true)?;
    let (mut stream, tls) = (TimeoutStream::new(stream), locked(&api.secrets).tls.clone());
    stream.set_write_timeout(Some(STALL_LIMIT));
    match (tls, Box::pin(stream)) {
        (Some(tls), stream) => serve(tokio::time::timeout(IDLE_LIMIT, tls.accept(stream)).await??, api, cut_off).await,
        (None, stream) => serve(stream, api, cut_off).await,
    }
}

async fn serve(stream: impl AsyncRead + AsyncWrite + Unpin, api: &Api, cut_off: &Arc<Notify>) -> Result<()> {
    let is_known = std::sync::Once::new();
    let answer = |request| {
        let tokens = locked(&api.secrets).tokens.clone();
        let grant = routes::grant_of(&request, &tokens);
        if grant.is_some() {
            is_known.call_once(|| api.forget_stranger(cut_off));
        }
        async { Ok::<_, Infallible>(routes::answer(request, grant, &api.keepers).await) }
    };
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE_LIMIT).max_buf_size(MAX_HEADER_BYTES).half_close(true);
    Ok(http.serve_connection(TokioIo::new(stream), hyper::service::service_fn(answer)).await?)
}
