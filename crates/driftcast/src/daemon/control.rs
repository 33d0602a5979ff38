//! The sockets in the data directory by which `device status`, `import` and `export` reach a daemon.
//!
//! A client sends one byte for the request, then its body, and closes its half. The answer is one
//! byte for success or failure, a length of 8 bytes, and then the result or a message. Without the length, the
//! daemon's death would look like the answer's end.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Read, Write};
use std::net::Shutdown;
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use driftcast_core::parcel::Parcel;
use driftcast_store::disk::if_present;
use socket2::{Domain, SockAddr, Socket, Type};

use super::Handle;

/// Four times the default storage cap. A parcel is held in memory while it is checked.
pub const MAX_PARCEL_BYTES: u64 = 1_000_000_000;
/// Whoever may enter the directory may ask for status, as they may read the files in it.
const PUBLIC_SOCKET: &str = "control.sock";
/// For everything else. The file's mode decides who may ask, since the ids of a client outside the daemon's
/// container mean nothing inside it.
const OWNERS_SOCKET: &str = "owner.sock";
const BACKLOG: i32 = 128;
const MAX_CLIENTS: usize = 32;
const CLIENT_SILENCE_LIMIT: Duration = Duration::from_secs(10);
const SUCCESS: u8 = b'+';
const FAILURE: u8 = b'-';

#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub enum Request {
    /// Answered with a [`super::Report`] in JSON.
    Status = b's',
    /// Has the daemon hash its active bundles.
    Scrub = b'c',
    /// The body is a parcel. Answered with the import's report in JSON, once it has been saved.
    Import = b'i',
    /// Answered with a parcel.
    Export = b'e',
}

impl Request {
    fn socket(self) -> &'static str {
        if self == Self::Status { PUBLIC_SOCKET } else { OWNERS_SOCKET }
    }
}

/// A socket's file, by way of an open directory: a socket's path may have only 107 bytes, and
/// the data directory's can be far longer.
struct Address {
    _directory: File,
    path: PathBuf,
}

impl Address {
    fn of(data: &Path, name: &str) -> io::Result<Self> {
        let directory = File::open(data)?;
        let path = format!("/proc/self/fd/{}/{name}", directory.as_raw_fd()).into();
        Ok(Self { _directory: directory, path })
    }
}

/// Closes a socket and removes its file when dropped.
pub(super) struct Served {
    address: Address,
    listener: Arc<Socket>,
}

impl Drop for Served {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.address.path);
        // This ends the thread that accepts, which holds the store and so its lock.
        let _ = self.listener.shutdown(Shutdown::Both);
    }
}

pub(super) fn serve(data: &Path, handle: &Handle) -> Result<[Served; 2]> {
    // Under the lock, a socket that is already there is a dead daemon's.
    handle.lock_data()?;
    let listen = |name, mode| listen(data, name, mode, handle.clone()).with_context(|| format!("cannot make {name}"));
    Ok([listen(OWNERS_SOCKET, 0o600)?, listen(PUBLIC_SOCKET, 0o666)?])
}

fn listen(data: &Path, name: &'static str, mode: u32, handle: Handle) -> io::Result<Served> {
    let (address, listener) = (Address::of(data, name)?, Arc::new(Socket::new(Domain::UNIX, Type::STREAM, None)?));
    if_present(fs::remove_file(&address.path))?;
    listener.bind(&SockAddr::unix(&address.path)?)?;
    // Nobody can connect until it listens, and by then it has its mode.
    fs::set_permissions(&address.path, Permissions::from_mode(mode))?;
    listener.listen(BACKLOG)?;
    let (served, handle) = (Served { address, listener: listener.clone() }, Arc::new(handle));
    thread::Builder::new().name("control".into()).spawn(move || {
        loop {
            match listener.accept() {
                // Each client's thread holds one reference. One that is turned away reads the disk.
                Ok((client, _)) if Arc::strong_count(&handle) <= MAX_CLIENTS => {
                    let (client, handle) = (UnixStream::from(client), handle.clone());
                    let _ = thread::Builder::new().name("client".into()).spawn(move || reply(&client, name, &handle));
                }
                Ok(_) => {}
                Err(error) if error.kind() == ErrorKind::InvalidInput => return,
                Err(_) => thread::sleep(Duration::from_millis(100)),
            }
        }
    })?;
    Ok(served)
}

fn reply(mut client: &UnixStream, socket: &str, handle: &Handle) -> io::Result<()> {
    client.set_read_timeout(Some(CLIENT_SILENCE_LIMIT))?;
    client.set_write_timeout(Some(CLIENT_SILENCE_LIMIT))?;
    let (verdict, body) = match answer(client, socket, handle) {
        Ok(body) => (SUCCESS, body),
        Err(error) => (FAILURE, format!("{error:#}").into_bytes()),
    };
    client.write_all(&[&[verdict][..], &(body.len() as u64).to_le_bytes()].concat())?;
    client.write_all(&body)
}

fn answer(mut client: &UnixStream, socket: &str, handle: &Handle) -> Result<Vec<u8>> {
    let mut code = [0];
    client.read_exact(&mut code)?;
    let requests = [Request::Status, Request::Scrub, Request::Import, Request::Export];
    let request = requests.into_iter().find(|&request| [request as u8] == code).context("unknown request")?;
    ensure!(request.socket() == socket, "only root and the daemon's own user may do this");
    Ok(match request {
        Request::Status => serde_json::to_vec(&handle.report()?)?,
        Request::Scrub => {
            handle.scrub();
            Vec::new()
        }
        Request::Import => {
            let parcel = {
                let mut bytes = Vec::new();
                client.take(MAX_PARCEL_BYTES).read_to_end(&mut bytes)?;
                Parcel::from_bytes(&bytes)?
            };
            let report = handle.import(parcel)?;
            handle.wait_until_idle();
            serde_json::to_vec(&report)?
        }
        Request::Export => handle.export()?.to_bytes(),
    })
}

/// `None` if no daemon has the socket open. A paused daemon's queue fills up, and then even
/// connecting would wait for ever without the time limit.
fn connect(data: &Path, request: Request, patience: Duration) -> io::Result<Option<UnixStream>> {
    let socket = Socket::new(Domain::UNIX, Type::STREAM, None)?;
    socket.set_read_timeout(Some(patience))?;
    socket.set_write_timeout(Some(patience))?;
    match Address::of(data, request.socket()).and_then(|address| socket.connect(&SockAddr::unix(&address.path)?)) {
        Err(error)
            if matches!(
                error.kind(),
                ErrorKind::NotFound | ErrorKind::NotADirectory | ErrorKind::ConnectionRefused
            ) =>
        {
            Ok(None)
        }
        connected => connected.map(|()| Some(socket.into())),
    }
}

pub(super) fn is_listening(data: &Path) -> bool {
    matches!(connect(data, Request::Status, Duration::from_millis(100)), Ok(Some(_)))
}

/// Asks the daemon on `data`, and gives up if it is silent for `patience`. `None` if none runs.
pub fn call(data: &Path, request: Request, body: &[u8], patience: Duration) -> Result<Option<Vec<u8>>> {
    let explain = |error: io::Error| match error.kind() {
        ErrorKind::WouldBlock => anyhow!("the daemon has not answered for {} s; is it paused?", patience.as_secs()),
        ErrorKind::UnexpectedEof => anyhow!("the daemon stopped in the middle of its answer, or is of another release"),
        ErrorKind::PermissionDenied => anyhow!("only root and the daemon's own user may do this"),
        _ => anyhow!("cannot reach the daemon: {error}"),
    };
    let Some(mut daemon) = connect(data, request, patience).map_err(explain)? else { return Ok(None) };
    let sent = daemon.write_all(&[request as u8]).and_then(|()| daemon.write_all(body));
    // A daemon that refuses a request closes the socket without reading its body.
    match sent.and_then(|()| daemon.shutdown(Shutdown::Write)) {
        Err(error) if error.kind() == ErrorKind::WouldBlock => return Err(explain(error)),
        _ => {}
    }
    let (mut head, mut answer) = ([0; 9], Vec::new());
    daemon.read_exact(&mut head).map_err(explain)?;
    let [verdict, len @ ..] = head;
    let mut rest = daemon.take(u64::from_le_bytes(len));
    rest.read_to_end(&mut answer).map_err(explain)?;
    ensure!(rest.limit() == 0, explain(ErrorKind::UnexpectedEof.into()));
    ensure!(verdict == SUCCESS, "the daemon refused: {}", String::from_utf8_lossy(&answer));
    Ok(Some(answer))
}
