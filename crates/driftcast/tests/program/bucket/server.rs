//! A real S3 server on loopback, and a proxy in front of it that can fail any request.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use super::weed::{KEYS, Weed};
use crate::support::{address, driftcast, wait_until};

/// A server that has taken its first writes, which are slow.
pub struct Server {
    pub at: SocketAddr,
    _weed: Weed,
}

impl Server {
    pub fn start() -> Self {
        let (mut weed, dir) = (Weed::start(address().ip()), tempfile::tempdir().unwrap());
        wait_until("the S3 server takes a write", || {
            weed.assert_alive();
            let mut init = client(weed.at);
            init.args(["issuer", "init", "--stamp-bits", "1", "--state", &format!("s3://fleet/{}", address().port())]);
            init.arg(tempfile::tempdir_in(&dir).unwrap().keep().join("ready")).output().unwrap().status.success()
        });
        Self { at: weed.at, _weed: weed }
    }
}

/// `driftcast`, with an endpoint and keys and no other variable, so it never looks for any on the network.
pub fn client(endpoint: SocketAddr) -> Command {
    let mut command = driftcast();
    command.env_clear().env("RAYON_NUM_THREADS", "2").env("AWS_ENDPOINT_URL", format!("http://{endpoint}"));
    command.envs(KEYS);
    command
}

/// What becomes of one request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Pass,
    /// The connection is cut before the server sees it.
    Cut,
    /// The server acts on it, and then the connection is cut.
    LoseReply,
    /// The server acts on it, and the client is told of an internal error, which it takes as leave to try again.
    ReportFailure,
    /// A write whose condition is false seems to succeed.
    IgnoreCondition,
    /// The server acts on it at once, and its reply takes this long.
    ReplyLate(Duration),
    /// The client is given this status, and the server sees nothing.
    Refuse(&'static str),
}

type Rule = Arc<dyn Fn(&str) -> Fate + Send + Sync>;

/// One machine's way to the server.
pub struct Proxy {
    pub at: SocketAddr,
    rule: Arc<Mutex<Rule>>,
}

impl Proxy {
    pub fn to(server: &Server) -> Self {
        let (at, server) = (address(), server.at);
        let proxy = Self { at, rule: Arc::new(Mutex::new(Arc::new(|_| Fate::Pass))) };
        let (listener, rule) = (TcpListener::bind(at).unwrap(), proxy.rule.clone());
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let rule = rule.clone();
                thread::spawn(move || forward(client, server, &rule));
            }
        });
        proxy
    }

    /// `rule` is given each request's first line and headers, and may block to hold the request back.
    pub fn set(&self, rule: impl Fn(&str) -> Fate + Send + Sync + 'static) {
        *self.rule.lock().unwrap() = Arc::new(rule);
    }
}

/// Carries one request, and has both sides close their connections after it.
fn forward(mut client: TcpStream, server: SocketAddr, rule: &Mutex<Rule>) -> io::Result<()> {
    let (mut reader, mut head) = (BufReader::new(&client), String::new());
    while reader.read_line(&mut head)? > "\r\n".len() {}
    let Some((line, headers)) = head.split_once("\r\n") else { return Ok(()) };
    let body_len = headers.lines().find_map(|header| header.strip_prefix("content-length: ")?.parse().ok());
    let mut body = vec![0; body_len.unwrap_or(0)];
    reader.read_exact(&mut body)?;

    let rule = rule.lock().unwrap().clone();
    let fate = rule(&head);
    let empty = |status| format!("HTTP/1.1 {status}\r\netag: \"1\"\r\ncontent-length: 0\r\nconnection: close\r\n\r\n");
    match fate {
        Fate::Cut => return Ok(()),
        Fate::Refuse(status) => return client.write_all(empty(status).as_bytes()),
        _ => {}
    }
    let (mut server, mut reply) = (TcpStream::connect(server)?, Vec::new());
    server.write_all(&[format!("{line}\r\nconnection: close\r\n{headers}").as_bytes(), &body].concat())?;
    server.read_to_end(&mut reply)?;
    if let Fate::ReplyLate(delay) = fate {
        thread::sleep(delay);
    }
    match fate {
        Fate::LoseReply => Ok(()),
        Fate::ReportFailure => client.write_all(empty("500 Internal Server Error").as_bytes()),
        Fate::IgnoreCondition if reply.starts_with(b"HTTP/1.1 412") => client.write_all(empty("200 OK").as_bytes()),
        _ => client.write_all(&reply),
    }
}
