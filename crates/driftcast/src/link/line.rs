//! Opens the byte stream to a KISS modem: a serial port or a TCP connection. Nothing blocks.

use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::time::Duration;

use driftcast_core::Uptime;
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use rustix::termios::{self, ControlModes, InputModes, OptionalActions};
use socket2::{Domain, Socket, TcpKeepalive, Type};

use super::Line;
use super::resolve::Name;
use crate::host::Waker;

/// A modem's host that is silent for this long is probed, and one that does not answer for this long is given up.
const TCP_PATIENCE: Duration = Duration::from_secs(20);

pub enum Dialler {
    Serial { port: PathBuf, baud: u32 },
    Tcp { name: Name, waker: Waker, attempts: usize, pending: Option<Socket> },
}

impl Dialler {
    pub fn new(line: &Line, waker: &Waker) -> Self {
        match line {
            Line::Serial { port, baud } => Self::Serial { port: port.clone(), baud: *baud },
            Line::Tcp { address } => {
                Self::Tcp { name: Name::new(address), waker: waker.clone(), attempts: 0, pending: None }
            }
        }
    }

    /// Tries to open the line. A connection takes more than one call, and each of a name's addresses has its turn.
    pub fn dial(&mut self, now: Uptime) -> io::Result<File> {
        let (name, attempts, pending) = match self {
            Self::Serial { port, baud } => return open_port(port, *baud),
            Self::Tcp { name, waker, attempts, pending } => {
                name.poll(now, false, waker);
                (name, attempts, pending)
            }
        };
        let socket = match pending.take() {
            Some(socket) => socket,
            None if name.addresses.is_empty() => return Err(io::Error::other(format!("cannot look up {}", name.text))),
            None => {
                *attempts += 1;
                connect(name.addresses[*attempts % name.addresses.len()])?
            }
        };
        if socket.peer_addr().is_ok() {
            return Ok(OwnedFd::from(socket).into());
        }
        let error = socket.take_error()?;
        *pending = error.is_none().then_some(socket);
        Err(error.unwrap_or_else(|| io::Error::other("it is not connected")))
    }
}

fn connect(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(TCP_PATIENCE).with_interval(TCP_PATIENCE))?;
    socket.set_tcp_user_timeout(Some(TCP_PATIENCE))?;
    // Otherwise frames could queue here when the modem stops reading.
    socket.set_tcp_notsent_lowat(1)?;
    match socket.connect(&address.into()) {
        Err(error) if Errno::from_io_error(&error) != Some(Errno::INPROGRESS) => Err(error),
        _ => Ok(socket),
    }
}

/// Opens the port as 8 bits, no parity, one stop bit and no flow control.
fn open_port(path: &Path, baud: u32) -> io::Result<File> {
    let flags = OFlags::RDWR | OFlags::NOCTTY | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let port = File::from(rustix::fs::open(path, flags, Mode::empty())?);
    if !termios::isatty(&port) {
        return Err(io::Error::new(ErrorKind::InvalidInput, "it is not a serial port"));
    }
    port.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => io::Error::new(ErrorKind::ResourceBusy, "another program has the port open"),
        TryLockError::Error(error) => error,
    })?;
    let mut settings = termios::tcgetattr(&port)?;
    settings.make_raw();
    settings.input_modes -= InputModes::IXOFF;
    settings.control_modes |= ControlModes::CLOCAL | ControlModes::CREAD;
    settings.control_modes -= ControlModes::CSTOPB | ControlModes::CRTSCTS;
    settings.set_speed(baud)?;
    termios::tcsetattr(&port, OptionalActions::Now, &settings)?;
    Ok(port)
}
