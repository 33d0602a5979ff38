//! An issuer's machines, which may share a bucket, and a client for their write API.

use std::fs;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::PathBuf;
use std::process::Command;

use crate::support::{Fleet, Process, driftcast, succeeds, wait_until};
use crate::weed::KEYS;

/// The directory of each machine, in the fleet's.
pub const DIRS: [&str; 2] = ["issuer", "second"];

pub struct Machines {
    home: PathBuf,
    bucket: Option<SocketAddr>,
}

impl Machines {
    pub fn new(fleet: &Fleet, bucket: Option<SocketAddr>) -> Self {
        Self { home: fleet.path(""), bucket }
    }

    /// `driftcast` with the words of `line`, in the fleet's directory.
    pub fn command(&self, line: &str) -> Command {
        let mut command = driftcast();
        command.env_clear().current_dir(&self.home).args(line.split(' ')).envs(KEYS);
        command.envs(self.bucket.map(|at| ("AWS_ENDPOINT_URL", format!("http://{at}"))));
        command
    }

    /// Moves the first machine's state to the bucket, and joins the second to that.
    pub fn share(&self) {
        let mut moving = self.command("issuer move issuer --state s3://fleet/issuer");
        wait_until("the bucket takes the state", || moving.output().unwrap().status.success());
        let mut join = self.command("issuer join second --state s3://fleet/issuer --trust issuer/trust.json");
        let keys = fs::read_dir(self.home.join("issuer/keys")).unwrap();
        succeeds(keys.fold(&mut join, |join, key| join.arg("--key").arg(key.unwrap().path())));
    }

    /// Starts a machine's daemon with the file `tokens`, and returns once its write API listens.
    pub fn start(&self, place: usize, api: SocketAddr, flags: &str) -> Process {
        let line = format!("issuer run {} --write-api {api} --write-tokens tokens {flags}", DIRS[place]);
        let daemon = Process::spawn(&mut self.command(&line), self.home.join(DIRS[place]).with_extension("log"));
        wait_until("the write API listens", || TcpStream::connect(api).is_ok());
        daemon
    }
}

pub fn connect(at: SocketAddr) -> io::Result<BufReader<TcpStream>> {
    let stream = TcpStream::connect(at)?;
    stream.set_nodelay(true)?;
    Ok(BufReader::new(stream))
}

/// A client that does next to nothing, so that no server is measured by a library.
pub struct Http {
    stream: BufReader<TcpStream>,
    token: String,
}

impl Http {
    pub fn new(at: SocketAddr, token: &str) -> io::Result<Self> {
        Ok(Self { stream: connect(at)?, token: token.into() })
    }

    /// Sends a request for `/lists/PATH`, and returns the status and the body of its reply.
    pub fn ask(&mut self, method: &str, path: &str, body: &str) -> io::Result<(u16, String)> {
        let length = if body.is_empty() { String::new() } else { format!("Content-Length: {}\r\n", body.len()) };
        let headers = format!("Host: a\r\nAuthorization: Bearer {}\r\n{length}", self.token);
        self.stream
            .get_mut()
            .write_all(format!("{method} /lists/{path} HTTP/1.1\r\n{headers}\r\n{body}").as_bytes())?;
        let mut head = String::new();
        while self.stream.read_line(&mut head)? > "\r\n".len() {}
        let status = head.get(9..12).and_then(|digits| digits.parse().ok()).ok_or(io::ErrorKind::UnexpectedEof)?;
        let len = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
        let mut body = vec![0; len.filter(|_| method != "HEAD").unwrap_or(0)];
        self.stream.read_exact(&mut body)?;
        Ok((status, String::from_utf8(body).unwrap()))
    }
}
