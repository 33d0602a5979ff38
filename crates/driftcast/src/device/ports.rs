//! Whether a port could be bound, told from `/proc` where possible: to try it could take the port from a daemon that is starting.

use std::fmt::Display;
use std::fs;
use std::io::ErrorKind;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::os::unix::net::UnixDatagram;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use rustix::io::Errno;
use rustix::process::Pid;
use rustix::thread::{CapabilitySet, capabilities};
use socket2::{Domain, Socket, Type};

use crate::daemon::control;
use crate::services::keeper;

/// The state of a TCP socket that listens.
const LISTENING: &str = "0A";
/// The kernel gives a table a page at a time, and skips a row for each earlier one that goes meanwhile.
const READINGS: usize = 4;

#[derive(Clone, Copy, PartialEq)]
pub enum Protocol {
    Udp,
    Tcp,
}

pub struct Ports {
    /// The open files of the device's daemon, whose ports a restart frees. `None` if one runs, but hides them.
    daemons_files: Option<Vec<PathBuf>>,
}

impl Ports {
    pub fn new(data: &Path) -> Self {
        if !control::is_listening(data) {
            return Self { daemons_files: Some(Vec::new()) };
        }
        // A daemon keeps its directory open.
        let data = data.canonicalize().unwrap_or_default();
        let files: Vec<_> = keeper::processes()
            .map(Pid::as_raw_nonzero)
            .map(files_of)
            .filter(|files| files.contains(&data))
            .flatten()
            .collect();
        Self { daemons_files: Some(files).filter(|files| !files.is_empty()) }
    }

    /// For the daemon itself.
    pub fn of_this_process() -> Self {
        Self { daemons_files: Some(files_of("self")).filter(|files| !files.is_empty()) }
    }

    pub fn check(&self, protocol: Protocol, address: SocketAddr) -> Result<()> {
        let holders = sockets(protocol).filter(|(bound, _)| clash(bound, &address));
        let is_daemons = |file: &PathBuf| self.daemons_files.as_ref().is_none_or(|own| own.contains(file));
        let (own, others): (Vec<_>, Vec<_>) = holders.partition(|(_, file)| is_daemons(file));
        // `/proc` does not say whether a socket on `[::]` takes IPv4 too. It does not if the daemon is beside it.
        let may_be_apart = others.iter().all(|(bound, _)| bound.ip() == Ipv6Addr::UNSPECIFIED) && address.is_ipv4();
        let is_free = others.is_empty() || (may_be_apart && (!own.is_empty() || !is_in_use(protocol, address)?));
        ensure!(is_free, "another program has port {}", address.port());
        // Whatever starts the daemon may lend it a right that this command lacks.
        if own.is_empty() { check_privilege(address.port()) } else { Ok(()) }
    }

    /// Beside a running daemon, a socket in use is taken to be its own.
    pub fn check_socket(&self, path: &Path) -> Result<()> {
        // A datagram socket opens no connection. Only a file that is in use can be of the wrong type for it.
        let answer = UnixDatagram::unbound()?.connect(path);
        let is_used = answer.map_or_else(|error| Errno::from_io_error(&error) == Some(Errno::PROTOTYPE), |()| true);
        ensure!(!is_used || !self.daemons_files.as_ref().is_some_and(Vec::is_empty), "another program listens there");
        Ok(())
    }
}

fn files_of(process: impl Display) -> Vec<PathBuf> {
    let entries = fs::read_dir(format!("/proc/{process}/fd")).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.path().read_link().ok()).collect()
}

/// Fails if the machine lacks the address. Its port is left alone.
pub fn check_is_local(mut address: SocketAddr) -> Result<()> {
    address.set_port(0);
    Ok(Socket::new(Domain::for_address(address), Type::STREAM, None)?.bind(&address.into())?)
}

/// Binds the port for a moment. With TCP that keeps no daemon from it, since this socket never listens.
fn is_in_use(protocol: Protocol, address: SocketAddr) -> Result<bool> {
    let kind = if protocol == Protocol::Tcp { Type::STREAM } else { Type::DGRAM };
    let socket = Socket::new(Domain::for_address(address), kind, None)?;
    socket.set_reuse_address(protocol == Protocol::Tcp)?;
    Ok(socket.bind(&address.into()).is_err_and(|error| error.kind() == ErrorKind::AddrInUse))
}

pub fn check_privilege(port: u16) -> Result<()> {
    let first_free = fs::read_to_string("/proc/sys/net/ipv4/ip_unprivileged_port_start");
    let first_free = first_free.ok().and_then(|text| text.trim().parse().ok()).unwrap_or(1_024);
    let is_privileged = capabilities(None)?.effective.contains(CapabilitySet::NET_BIND_SERVICE);
    ensure!(
        port == 0 || port >= first_free || is_privileged,
        "a port below {first_free} needs CAP_NET_BIND_SERVICE, which this user lacks"
    );
    Ok(())
}

/// Whether a socket that is bound to `from` can speak to `to`.
pub fn reaches(from: &SocketAddr, to: &SocketAddr) -> bool {
    from.is_ipv4() == to.ip().to_canonical().is_ipv4() || (from.is_ipv6() && from.ip().is_unspecified())
}

/// Whether two sockets cannot be bound to these.
pub fn clash(one: &SocketAddr, other: &SocketAddr) -> bool {
    let covers = |one: &SocketAddr, other: &SocketAddr| {
        one.ip().to_canonical() == other.ip().to_canonical() || (one.ip().is_unspecified() && reaches(one, other))
    };
    one.port() != 0 && one.port() == other.port() && (covers(one, other) || covers(other, one))
}

/// The address of each socket that holds a port, and what a process's link to it reads.
fn sockets(protocol: Protocol) -> impl Iterator<Item = (SocketAddr, PathBuf)> {
    let tables = if protocol == Protocol::Udp { ["udp", "udp6"] } else { ["tcp", "tcp6"] };
    let socket = move |line: &str| {
        let fields: Vec<_> = line.split_whitespace().collect();
        let socket = (address(fields.get(1)?)?, format!("socket:[{}]", fields.get(9)?).into());
        (protocol == Protocol::Udp || fields[3] == LISTENING).then_some(socket)
    };
    let read = |table| fs::read_to_string(format!("/proc/self/net/{table}")).unwrap_or_default();
    tables
        .repeat(READINGS)
        .into_iter()
        .map(read)
        .flat_map(move |table| table.lines().filter_map(socket).collect::<Vec<_>>())
}

/// The kernel prints an address as words in the machine's own byte order.
fn address(text: &str) -> Option<SocketAddr> {
    let (ip, port) = text.split_once(':')?;
    let words = hex::decode(ip).ok()?;
    let bytes: Vec<_> = words.as_chunks().0.iter().flat_map(|word| u32::from_be_bytes(*word).to_ne_bytes()).collect();
    let ip =
        <[u8; 4]>::try_from(&*bytes).map(IpAddr::from).or_else(|_| <[u8; 16]>::try_from(&*bytes).map(IpAddr::from));
    Some((ip.ok()?, u16::from_str_radix(port, 16).ok()?).into())
}
