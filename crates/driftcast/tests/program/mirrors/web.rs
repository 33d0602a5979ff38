//! A web server for a directory, which a test can make misbehave.

use std::fs;
use std::io::{self, BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use driftcast_core::sha256;

use crate::support::address;

#[derive(Clone, Debug, Default)]
pub struct Request {
    /// Without the query or the first slash.
    pub path: String,
    /// Only a long poll has one.
    pub query: Option<String>,
    pub range: Option<(usize, usize)>,
    pub etag: Option<String>,
    pub status: u16,
    pub sent_bytes: usize,
}

pub struct Answer {
    pub status: u16,
    pub headers: String,
    pub body: Vec<u8>,
    pub manner: Manner,
}

#[derive(Clone, Copy)]
pub enum Manner {
    Whole,
    /// It hangs up after so many bytes of the body.
    Cut(usize),
    /// Ten bytes a second, for as long as the server's conduct stays the same.
    Drip,
    /// Zeros follow the body for ever.
    Endless,
}

type Conduct = Arc<dyn Fn(&Request, &Path) -> Answer + Send + Sync>;

pub struct Web {
    pub at: SocketAddr,
    conduct: Arc<Mutex<Conduct>>,
    requests: Arc<Mutex<Vec<Request>>>,
}

impl Answer {
    pub fn new(status: u16, body: impl Into<Vec<u8>>) -> Self {
        Self { status, headers: String::new(), body: body.into(), manner: Manner::Whole }
    }

    /// What a server of static files would say.
    pub fn honest(request: &Request, dir: &Path) -> Self {
        let Ok(body) = fs::read(dir.join(&request.path)) else { return Self::new(404, "not found") };
        let etag = format!("\"{}\"", hex::encode(&sha256(&body)[..8]));
        let answer = match request.range {
            _ if request.etag.as_ref() == Some(&etag) => Self::new(304, ""),
            Some((first, last)) => Self::new(206, &body[first..=last]),
            None => Self::new(200, body),
        };
        Self { headers: format!("etag: {etag}\r\n"), ..answer }
    }
}

impl Web {
    pub fn start(dir: PathBuf) -> Self {
        let web =
            Self { at: address(), conduct: Arc::new(Mutex::new(Arc::new(Answer::honest))), requests: Arc::default() };
        let (listener, conduct, requests) =
            (TcpListener::bind(web.at).unwrap(), web.conduct.clone(), web.requests.clone());
        std::thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let (dir, conduct, requests) = (dir.clone(), conduct.clone(), requests.clone());
                std::thread::spawn(move || converse(&stream, &dir, &conduct, &requests));
            }
        });
        web
    }

    pub fn link(&self) -> String {
        format!("http://{}?poll=1s", self.at)
    }

    pub fn behave(&self, conduct: impl Fn(&Request, &Path) -> Answer + Send + Sync + 'static) {
        *self.conduct.lock().unwrap() = Arc::new(conduct);
    }

    /// Changes the honest answers for the paths that start with `prefix`.
    pub fn spoil(&self, prefix: &'static str, spoil: impl Fn(Answer) -> Answer + Send + Sync + 'static) {
        self.behave(move |request, dir| {
            let honest = Answer::honest(request, dir);
            if request.path.starts_with(prefix) { spoil(honest) } else { honest }
        });
    }

    /// The requests so far whose paths start with `prefix`.
    pub fn requests(&self, prefix: &str) -> Vec<Request> {
        self.requests.lock().unwrap().iter().filter(|request| request.path.starts_with(prefix)).cloned().collect()
    }

    pub fn payload_bytes(&self) -> usize {
        self.requests("payloads").iter().map(|request| request.sent_bytes).sum()
    }
}

fn converse(mut stream: &TcpStream, dir: &Path, conduct: &Mutex<Conduct>, log: &Mutex<Vec<Request>>) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let mut lines = BufReader::new(stream).lines().map_while(Result::ok);
    while let Some(first) = lines.next() {
        let mut request = Request { path: first.split([' ', '?']).nth(1).unwrap()[1..].into(), ..Request::default() };
        request.query = first.split_once('?').map(|(_, query)| query.into());
        for line in lines.by_ref().take_while(|line| !line.is_empty()) {
            let range = line.strip_prefix("range: bytes=").and_then(|range| range.split_once('-'));
            request.range =
                range.map(|(first, last)| (first.parse().unwrap(), last.parse().unwrap())).or(request.range);
            request.etag = line.strip_prefix("if-none-match: ").map(String::from).or(request.etag);
        }
        let then = conduct.lock().unwrap().clone();
        let Answer { status, headers, body, manner } = then(&request, dir);
        let sent_bytes = if let Manner::Cut(bytes) = manner { bytes.min(body.len()) } else { body.len() };
        log.lock().unwrap().push(Request { status, sent_bytes, ..request });
        let length = if let Manner::Endless = manner { 1 << 50 } else { body.len() };
        stream.write_all(format!("HTTP/1.1 {status} So\r\n{headers}content-length: {length}\r\n\r\n").as_bytes())?;
        for piece in body[..sent_bytes].chunks(if let Manner::Drip = manner { 1 } else { 65_536 }) {
            stream.write_all(piece)?;
            if matches!(manner, Manner::Drip) && Arc::ptr_eq(&then, &conduct.lock().unwrap()) {
                std::thread::sleep(Duration::from_millis(100));
            }
        }
        match manner {
            Manner::Endless => loop {
                stream.write_all(&[0; 4_096])?;
            },
            _ if sent_bytes < body.len() => break,
            _ => {}
        }
    }
    Ok(())
}
