//! The sockets in the data directory by which `device status`, `import` and `export` reach a daemon.
//!
//! A client sends one byte for the request, with an open file if it needs one, and closes its half. The answer is one
//! byte for success or failure, a length of 8 bytes, and then the result or a message. Without the length, the
//! daemon's death would look like the answer's end.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, IoSlice, IoSliceMut, Read, Take, Write};
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use driftcast_core::parcel::OpenParcel;
use driftcast_store::RealDisk;
use driftcast_store::disk::if_present;
use rustix::cmsg_space;
use rustix::net::sockopt::socket_peercred;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage, SendFlags,
    recvmsg, sendmsg,
};
use socket2::{Domain, SockAddr, Socket, Type};

use super::Handle;

/// Whoever may enter the directory may ask for status, as they may read the files in it.
const PUBLIC_SOCKET: &str = "control.sock";
/// For everything else. The file's mode decides who may ask, since the ids of a client outside the daemon's
/// container mean nothing inside it.
const OWNERS_SOCKET: &str = "owner.sock";
/// For status, while the disk has no room for those two. It is in the abstract namespace, where anyone can take or reach
/// any name. So the client checks who listens, and sends the open directory to show that it may read that.
const DISKLESS_SOCKET: &str = "driftcast-status";
const BACKLOG: i32 = 128;
const MAX_CLIENTS: usize = 32;
const CLIENT_SILENCE_LIMIT: Duration = Duration::from_secs(10);
const EXPORT_SILENCE_LIMIT: Duration = Duration::from_secs(300);
const SUCCESS: u8 = b'+';
const FAILURE: u8 = b'-';

/// What a client can ask.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub enum Request {
    /// Answered with a [`super::Report`] in JSON.
    Status = b's',
    /// Has the daemon hash its active bundles.
    Scrub = b'c',
    /// As [`Self::Scrub`], but answered only once the daemon has acted on what it found.
    ScrubAndWait = b'w',
    /// Comes with a parcel's file. Answered with the import's report in JSON, once it has been saved.
    Import = b'i',
    /// Answered with a parcel.
    Export = b'e',
    /// Answered with the node's receipts in JSON, or with null if it keeps none.
    Receipts = b'r',
}

impl Request {
    /// Whether it tells only what anyone who may enter the directory, or listen on a link, could find out.
    fn is_public(self) -> bool {
        matches!(self, Self::Status | Self::Receipts)
    }
}

/// A socket's file, by way of an open directory: a socket's path may have only 107 bytes, and
/// the data directory's can be far longer.
struct Address {
    directory: File,
    /// It starts with a NUL if the socket has no file.
    path: PathBuf,
}

impl Address {
    fn of(data: &Path, name: &str) -> io::Result<Self> {
        let directory = File::open(data)?;
        let path = match name {
            DISKLESS_SOCKET => format!("\0{name}/{}", identity(&directory)?),
            _ => format!("/proc/self/fd/{}/{name}", directory.as_raw_fd()),
        };
        Ok(Self { directory, path: path.into() })
    }
}

fn identity(file: &File) -> io::Result<String> {
    file.metadata().map(|found| format!("{}:{}", found.dev(), found.ino()))
}

/// Closes a socket and removes its file when dropped.
pub(super) struct Served {
    address: Address,
    listener: Arc<Socket>,
    acceptor: Option<JoinHandle<()>>,
}

impl Drop for Served {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.address.path);
        // This ends the thread that accepts, which holds the store and so its lock.
        if self.listener.shutdown(Shutdown::Both).is_ok() {
            let _ = self.acceptor.take().map(JoinHandle::join);
        }
    }
}

/// Call it before the daemon runs, so that no answer to [`Request::Receipts`] comes first.
pub(crate) fn keep_receipts(handle: &Handle) {
    handle.caller.tell(|relay, _| relay.node.keep_receipts());
}

/// The files that [`serve`] makes.
pub(super) fn files(data: &Path) -> Vec<PathBuf> {
    vec![data.join(OWNERS_SOCKET), data.join(PUBLIC_SOCKET)]
}

pub(super) fn serve(data: &Path, handle: &Handle) -> Result<[Served; 2]> {
    // Under the lock, a socket that is already there is a dead daemon's.
    handle.lock_data()?;
    let listen =
        |name, mode| listen(data, name, Some(mode), handle.clone()).with_context(|| format!("cannot make {name}"));
    Ok([listen(OWNERS_SOCKET, 0o600)?, listen(PUBLIC_SOCKET, 0o666)?])
}

/// Answers for status by a socket that needs nothing of the disk.
pub(super) fn serve_diskless(data: &Path, handle: &Handle) -> io::Result<Served> {
    listen(data, DISKLESS_SOCKET, None, handle.clone())
}

/// `mode` is that of the socket's file, if it has one.
fn listen(data: &Path, name: &'static str, mode: Option<u32>, handle: Handle) -> io::Result<Served> {
    let (address, listener) = (Address::of(data, name)?, Arc::new(Socket::new(Domain::UNIX, Type::STREAM, None)?));
    let proof = mode.is_none().then(|| identity(&address.directory)).transpose()?;
    mode.map(|_| if_present(fs::remove_file(&address.path))).transpose()?;
    listener.bind(&SockAddr::unix(&address.path)?)?;
    // Nobody can connect until it listens, and by then it has its mode.
    mode.map(|mode| fs::set_permissions(&address.path, Permissions::from_mode(mode))).transpose()?;
    listener.listen(BACKLOG)?;
    let (mut served, handle) = (Served { address, listener: listener.clone(), acceptor: None }, Arc::new(handle));
    let acceptor = super::thread("control").spawn(move || {
        loop {
            match listener.accept() {
                // Each client's thread holds one reference. One that is turned away reads the disk.
                Ok((client, _)) if Arc::strong_count(&handle) <= MAX_CLIENTS => {
                    let (client, handle, proof) = (UnixStream::from(client), handle.clone(), proof.clone());
                    let _ = super::thread("client").spawn(move || reply(&client, name, proof, &handle));
                }
                Ok(_) => {}
                Err(error) if error.kind() == ErrorKind::InvalidInput => return,
                Err(_) => thread::sleep(Duration::from_millis(100)),
            }
        }
    })?;
    served.acceptor = Some(acceptor);
    Ok(served)
}

/// `proof` is the identity of a file that the client must send.
fn reply(mut client: &UnixStream, socket: &str, proof: Option<String>, handle: &Handle) -> io::Result<()> {
    client.set_read_timeout(Some(CLIENT_SILENCE_LIMIT))?;
    client.set_write_timeout(Some(CLIENT_SILENCE_LIMIT))?;
    let head = |verdict: u8, len: u64| [&[verdict][..], &len.to_le_bytes()].concat();
    let (verdict, body) = match answer(client, socket, proof, handle) {
        Ok(Body::Bytes(body)) => (SUCCESS, body),
        Ok(Body::Parcel(parcel)) => {
            // The client may be writing to a slow stick.
            client.set_write_timeout(Some(EXPORT_SILENCE_LIMIT))?;
            client.write_all(&head(SUCCESS, parcel.file_bytes()))?;
            return parcel.write(&mut client);
        }
        Err(error) => (FAILURE, format!("{error:#}").into_bytes()),
    };
    client.write_all(&head(verdict, body.len() as u64))?;
    client.write_all(&body)
}

enum Body {
    Bytes(Vec<u8>),
    Parcel(OpenParcel),
}

fn answer(client: &UnixStream, socket: &str, proof: Option<String>, handle: &Handle) -> Result<Body> {
    let (code, file) = receive(client)?;
    ensure!(proof.is_none() || proof == file.as_ref().and_then(|file| identity(file).ok()), "send the data directory");
    let requests =
        [Request::Status, Request::Scrub, Request::ScrubAndWait, Request::Import, Request::Export, Request::Receipts];
    let request = requests.into_iter().find(|&request| request as u8 == code).context("unknown request")?;
    ensure!(request.is_public() || socket == OWNERS_SOCKET, "only root and the daemon's own user may do this");
    Ok(Body::Bytes(match request {
        Request::Status => serde_json::to_vec(&handle.report()?)?,
        Request::Scrub => {
            handle.scrub();
            Vec::new()
        }
        Request::ScrubAndWait => {
            handle.scrub();
            handle.wait_until_idle();
            Vec::new()
        }
        Request::Import => {
            let parcel = OpenParcel::read(RealDisk::blob(file.context("no file came")?)?)?;
            serde_json::to_vec(&handle.import_and_save(parcel)?)?
        }
        Request::Receipts => serde_json::to_vec(&handle.with_node(|node, now| node.ask_for_receipts(now).cloned())?)?,
        Request::Export => return Ok(Body::Parcel(handle.export()?.second_hand())),
    }))
}

fn send(daemon: &UnixStream, request: Request, file: Option<&File>) -> io::Result<()> {
    let (files, mut space) = (file.map(File::as_fd), [MaybeUninit::uninit(); cmsg_space!(ScmRights(1))]);
    let mut extras = SendAncillaryBuffer::new(&mut space);
    if files.is_some() {
        extras.push(SendAncillaryMessage::ScmRights(files.as_slice()));
    }
    sendmsg(daemon, &[IoSlice::new(&[request as u8])], &mut extras, SendFlags::NOSIGNAL)?;
    daemon.shutdown(Shutdown::Write)
}

fn receive(client: &UnixStream) -> io::Result<(u8, Option<File>)> {
    let (mut code, mut space) = ([0], [MaybeUninit::uninit(); cmsg_space!(ScmRights(1))]);
    let mut extras = RecvAncillaryBuffer::new(&mut space);
    recvmsg(client, &mut [IoSliceMut::new(&mut code)], &mut extras, RecvFlags::CMSG_CLOEXEC)?;
    let file = extras.drain().find_map(|extra| match extra {
        RecvAncillaryMessage::ScmRights(mut files) => files.next().map(File::from),
        _ => None,
    });
    Ok((code[0], file))
}

/// `None` if no daemon has the socket open. A paused daemon's queue fills up, and then even
/// connecting would wait for ever without the time limit.
fn connect(data: &Path, name: &str, patience: Duration) -> io::Result<Option<UnixStream>> {
    let socket = Socket::new(Domain::UNIX, Type::STREAM, None)?;
    socket.set_read_timeout(Some(patience))?;
    socket.set_write_timeout(Some(patience))?;
    match Address::of(data, name).and_then(|address| socket.connect(&SockAddr::unix(&address.path)?)) {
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

/// Whether a daemon has the socket in `data` open.
pub fn is_listening(data: &Path) -> bool {
    matches!(connect(data, PUBLIC_SOCKET, Duration::from_millis(100)), Ok(Some(_)))
}

/// The store's lock alone misses a daemon that may not open the private lock file, and so has locked only the directory.
pub fn refuse_daemon(data: &Path) -> Result<()> {
    ensure!(!is_listening(data), "{} is in use by another driftcast daemon; stop that one first", data.display());
    Ok(())
}

/// Asks the daemon on `data`, and gives up if it is silent for `patience`. `None` if none runs.
pub fn call(data: &Path, request: Request, patience: Duration) -> Result<Option<Vec<u8>>> {
    let Some(mut answer) = open(data, request, None, patience)? else { return Ok(None) };
    let mut body = Vec::new();
    answer.read_to_end(&mut body)?;
    Ok(Some(body))
}

/// As [`call`], for a request that comes with a file, or whose answer is too large to hold.
pub fn open(data: &Path, request: Request, file: Option<&File>, patience: Duration) -> Result<Option<Answer>> {
    // Any user can crowd the public socket, so whoever may use the other one does.
    let answer = ask(data, OWNERS_SOCKET, request, file, patience);
    let is_silent = |error: &anyhow::Error| error.downcast_ref().map(io::Error::kind) == Some(ErrorKind::WouldBlock);
    let is_final = !request.is_public() || answer.as_ref().map_or_else(is_silent, Option::is_some);
    if is_final {
        return answer;
    }
    match (ask(data, PUBLIC_SOCKET, request, file, patience)?, File::open(data)) {
        (None, Ok(directory)) => ask(data, DISKLESS_SOCKET, request, Some(&directory), patience),
        (answer, _) => Ok(answer),
    }
}

fn ask(data: &Path, socket: &str, request: Request, file: Option<&File>, patience: Duration) -> Result<Option<Answer>> {
    let explain = |error| explain(error, patience);
    let Some(mut daemon) = connect(data, socket, patience).map_err(explain)? else { return Ok(None) };
    if socket == DISKLESS_SOCKET && ![0, data.metadata()?.uid()].contains(&socket_peercred(&daemon)?.uid.as_raw()) {
        return Ok(None);
    }
    let mut head = [0; 9];
    send(&daemon, request, file).and_then(|()| daemon.read_exact(&mut head)).map_err(explain)?;
    let [verdict, len @ ..] = head;
    let answer = Answer { rest: daemon.take(u64::from_le_bytes(len)), patience };
    ensure!(verdict == SUCCESS, "the daemon refused: {}", io::read_to_string(answer)?);
    Ok(Some(answer))
}

/// The body of a daemon's answer. Reading it fails if it is cut short.
pub struct Answer {
    rest: Take<UnixStream>,
    patience: Duration,
}

impl Read for Answer {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        match self.rest.read(out) {
            Ok(0) if self.rest.limit() > 0 && !out.is_empty() => Err(ErrorKind::UnexpectedEof.into()),
            read => read,
        }
        .map_err(|error| explain(error, self.patience))
    }
}

fn explain(error: io::Error, patience: Duration) -> io::Error {
    let why = match error.kind() {
        ErrorKind::WouldBlock => format!("the daemon has not answered for {} s; is it paused?", patience.as_secs()),
        ErrorKind::UnexpectedEof => "the daemon stopped in the middle of its answer, or is of another release".into(),
        ErrorKind::PermissionDenied => "only root and the daemon's own user may do this".into(),
        _ => format!("cannot reach the daemon: {error}"),
    };
    io::Error::new(error.kind(), why)
}
