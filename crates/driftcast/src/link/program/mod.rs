//! A Unix socket at which outside programs offer a medium, such as a modem that takes AT commands.
//!
//! Each connection is one core link. A frame is made only against credit, so nothing queues on the way to the modem.

mod credit;
mod message;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self, ErrorKind, Read};
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use driftcast_core::Uptime;
use driftcast_core::node::{self, LinkConfig, LinkId, LinkKind, Traffic};
use rustix::event::Timespec;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::process::{Resource, getrlimit};
use socket2::{Domain, SockAddr, Socket, Type};

use self::credit::Credit;
pub use self::message::{Description, Message};
use super::{Inbox, Transport, Wiring, at_start, outcome_of};

/// A radio that may send less than one part in this many of its medium's rate cannot measure it, and is told it.
const THROTTLED_PARTS: u64 = 4;
const MAX_CONNECTIONS: usize = 1_024;
/// Connections leave this many open files to the store, the other links and the daemon's clients.
const SPARE_FILES: u64 = 256;
/// This many connections are read in one turn, and this many messages from each.
const BATCH: usize = 32;
/// Status shows this much of a program's reason for being down.
const MAX_REASON_CHARS: usize = 200;

pub(super) struct Programs {
    path: PathBuf,
    /// `None` until the socket's directory exists.
    listener: Option<Listener>,
    /// Watches the listener and every connection, each by its descriptor's number.
    epoll: OwnedFd,
    /// Whether the listener is not watched until the next second, since it stays readable while `accept` fails.
    is_resting: bool,
    connections: BTreeMap<u64, Connection>,
    by_link: BTreeMap<LinkId, u64>,
    /// Why the last medium to go down did so.
    last_reason: Option<String>,
}

struct Listener {
    socket: Socket,
    /// The device and inode of the socket's file, which anyone who may write to its directory can remove.
    file: Option<(u64, u64)>,
}

struct Connection {
    socket: Socket,
    medium: Option<(LinkId, Description)>,
    /// Why its program says that the medium is down.
    reason: Option<String>,
    credit: Credit,
    /// The program has given more credit than it reads, and the socket holds no more.
    is_full: bool,
}

impl Connection {
    fn is_stuck(&self, now: Uptime) -> bool {
        let is_unread = self.is_full && self.medium.is_some_and(|(_, it)| self.credit.patience_ends_at(&it) <= now);
        is_unread || self.credit.is_overdue()
    }
}

impl Programs {
    pub fn new(path: &Path) -> Result<Self> {
        // If the limit stays as it is, the link takes fewer connections.
        crate::host::sys::allow_more_files(MAX_CONNECTIONS as u64);
        let epoll = epoll::create(CreateFlags::CLOEXEC)?;
        let listener = at_start(listen(path, &epoll))?;
        let (connections, by_link) = Default::default();
        Ok(Self { path: path.into(), listener, epoll, is_resting: false, connections, by_link, last_reason: None })
    }

    fn accept(&mut self) {
        let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        while let Some(Listener { socket: listener, .. }) = &self.listener {
            let socket = match listener.accept() {
                Ok((socket, _)) => socket,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                Err(_) => return self.is_resting = epoll::delete(&self.epoll, listener).is_ok(),
            };
            if self.connections.len() == MAX_CONNECTIONS {
                refuse(&socket, &format!("a link takes {MAX_CONNECTIONS} connections"));
            } else if socket.as_raw_fd() as u64 >= files - SPARE_FILES.min(files / 2) {
                // A new descriptor is the lowest that is free, so all below it are in use.
                refuse(&socket, &format!("the daemon is near its limit of {files} open files"));
            } else if let Ok(key) = watch(&self.epoll, &socket) {
                self.connections.insert(
                    key,
                    Connection { socket, medium: None, reason: None, credit: Credit::default(), is_full: false },
                );
            }
        }
    }

    fn read(&mut self, wiring: &mut Wiring, key: u64, buffer: &mut [u8]) {
        let Some(mut connection) = self.connections.remove(&key) else { return };
        if std::mem::take(&mut connection.is_full) {
            let _ = epoll::modify(&self.epoll, &connection.socket, EventData::new_u64(key), EventFlags::IN);
        }
        for _ in 0..BATCH {
            let obeyed = match connection.socket.read(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Ok(0) | Err(_) => return self.go_down(wiring, &mut connection, None),
                Ok(len) => self.obey(wiring, key, &mut connection, &buffer[..len], len < buffer.len()),
            };
            if let Err(error) = obeyed {
                refuse(&connection.socket, &error.to_string());
                return self.go_down(wiring, &mut connection, Some(format!("a program was refused: {error}")));
            }
        }
        connection.medium.iter().for_each(|&(link, _)| wiring.stir(link));
        self.connections.insert(key, connection);
    }

    fn obey(
        &mut self,
        wiring: &mut Wiring,
        key: u64,
        from: &mut Connection,
        message: &[u8],
        is_whole: bool,
    ) -> Result<()> {
        ensure!(is_whole, "a message has fewer than {} bytes", message.len());
        match (Message::parse(message)?, from.medium) {
            (Message::Frame(frame), Some((link, description))) => {
                let (wire_bytes, traffic) = (frame.len() + description.overhead_bytes, wiring.deliver(link, frame));
                wiring.count_received(wire_bytes);
                if description.kind == LinkKind::Wire {
                    wiring.bill_received(wire_bytes, traffic);
                }
            }
            (Message::Frame(_), None) => wiring.counts().dropped_frames += 1,
            (Message::Credit(frames), _) => from.credit.add(wiring.now.uptime, frames),
            (Message::Up(description), Some((_, old))) if description == old => {}
            (Message::Up(description), _) => {
                self.close(wiring, from);
                let Description { kind, mtu, rate_bps, overhead_bytes, round_trip } = description;
                let link = wiring.open(LinkConfig { kind, mtu, rate_bps, frame_overhead: overhead_bytes });
                let round_trip_us = round_trip.map(|time| time.as_micros() as u64);
                let is_throttled = kind == LinkKind::Shared && rate_bps / THROTTLED_PARTS > wiring.spec().rate_bps;
                wiring
                    .measure(link, node::Path { round_trip_us, rate_bps: is_throttled.then_some(rate_bps), mtu: None });
                (from.medium, from.reason) = (Some((link, description)), None);
                from.credit.wait_from(wiring.now.uptime);
                self.by_link.insert(link, key);
            }
            (Message::Down(reason), _) => {
                let reason: String = reason.chars().take(MAX_REASON_CHARS).collect();
                self.go_down(wiring, from, Some(format!("its program says that it is down: {reason:?}")));
            }
            (Message::Error(_), _) => bail!("only the daemon sends error; send down with the reason"),
        }
        Ok(())
    }

    fn go_down(&mut self, wiring: &mut Wiring, connection: &mut Connection, reason: Option<String>) {
        self.close(wiring, connection);
        connection.credit = Credit::default();
        (connection.reason, self.last_reason) = (reason.clone(), reason);
    }

    fn close(&mut self, wiring: &mut Wiring, connection: &mut Connection) {
        if let Some((link, _)) = connection.medium.take() {
            self.by_link.remove(&link);
            wiring.close(link);
        }
    }
}

/// Replaces a socket that nobody listens at, which a crash leaves behind, but no other file.
fn listen(path: &Path, epoll: &OwnedFd) -> io::Result<Listener> {
    let (address, socket) = (SockAddr::unix(path)?, || Socket::new(Domain::UNIX, Type::SEQPACKET.nonblocking(), None));
    if path.symlink_metadata().is_ok_and(|file| file.file_type().is_socket())
        && socket()?.connect(&address).is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused)
    {
        fs::remove_file(path)?;
    }
    let listener = socket()?;
    listener.bind(&address)?;
    // A program can spend the link's rate and budget, so only the daemon's user and group may connect.
    fs::set_permissions(path, fs::Permissions::from_mode(0o660))?;
    listener.listen(MAX_CONNECTIONS as i32)?;
    watch(epoll, &listener)?;
    Ok(Listener { socket: listener, file: file_at(path) })
}

fn file_at(path: &Path) -> Option<(u64, u64)> {
    path.symlink_metadata().ok().map(|file| (file.dev(), file.ino()))
}

fn watch(epoll: &OwnedFd, socket: &Socket) -> io::Result<u64> {
    let key = socket.as_raw_fd() as u64;
    socket.set_nonblocking(true)?;
    epoll::add(epoll, socket, EventData::new_u64(key), EventFlags::IN)?;
    Ok(key)
}

fn tell(socket: &Socket, message: Message) -> io::Result<usize> {
    socket.send_with_flags(&message.to_bytes(), libc::MSG_NOSIGNAL | libc::MSG_DONTWAIT)
}

/// Unread messages would make the close a reset, which the program would see in place of the cause.
fn refuse(mut socket: &Socket, cause: &str) {
    let _ = tell(socket, Message::Error(cause));
    if socket.shutdown(Shutdown::Read).is_ok() {
        while let Ok(1..) = socket.read(&mut [0]) {}
    }
}

impl Transport for Programs {
    fn maintain(&mut self, wiring: &mut Wiring, _network_changed: bool) -> io::Result<()> {
        self.listener.take_if(|listener| listener.file != file_at(&self.path));
        if self.listener.is_none() {
            self.is_resting = false;
            self.listener = Some(listen(&self.path, &self.epoll)?);
        }
        if let Some(listener) = self.listener.as_ref().filter(|_| self.is_resting) {
            self.is_resting = watch(&self.epoll, &listener.socket).is_err();
        }
        let mut problems: BTreeSet<_> = self.connections.values().filter_map(|it| it.reason.as_deref()).collect();
        if self.connections.values().any(|connection| connection.is_stuck(wiring.now.uptime)) {
            problems.insert("a program has stopped giving credit, or reading frames");
        }
        if !self.is_up() && (problems.is_empty() || self.last_reason.is_some()) {
            problems.insert(self.last_reason.as_deref().unwrap_or("no program has brought it up"));
        }
        outcome_of(problems)
    }

    fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        Some(self.epoll.as_fd())
    }

    fn is_up(&self) -> bool {
        !self.by_link.is_empty()
    }

    fn receive(&mut self, wiring: &mut Wiring, inbox: &mut Inbox) {
        let mut events = [MaybeUninit::uninit(); BATCH];
        let Ok((events, _)) = epoll::wait(&self.epoll, &mut events, Some(&Timespec::default())) else { return };
        for key in events.iter().map(|event| event.data.u64()) {
            if self.connections.contains_key(&key) {
                self.read(wiring, key, inbox.one_message());
            } else {
                self.accept();
            }
        }
    }

    fn ready_at(&self, to: LinkId) -> Option<Uptime> {
        let connection = self.connections.get(self.by_link.get(&to)?).filter(|connection| !connection.is_full)?;
        Some(connection.credit.ready_at(&connection.medium?.1))
    }

    fn send(&mut self, wiring: &mut Wiring, to: LinkId, frame: &[u8], traffic: Traffic) {
        let Some(&key) = self.by_link.get(&to) else { return };
        let Some(connection) = self.connections.get_mut(&key) else { return };
        let overhead_bytes = connection.medium.map_or(0, |(_, description)| description.overhead_bytes);
        if !wiring.charge(frame.len() + overhead_bytes, traffic) {
            return;
        }
        match tell(&connection.socket, Message::Frame(frame)) {
            Ok(_) => connection.credit.spend(wiring.now.uptime),
            Err(error) => {
                wiring.count_send_error(&error);
                connection.is_full = true;
                let flags = EventFlags::IN | EventFlags::OUT;
                let _ = epoll::modify(&self.epoll, &connection.socket, EventData::new_u64(key), flags);
            }
        }
    }
}

impl Drop for Programs {
    fn drop(&mut self) {
        if self.listener.as_ref().is_some_and(|listener| listener.file == file_at(&self.path)) {
            let _ = fs::remove_file(&self.path);
        }
    }
}
