//! Readiness and watchdog messages for systemd. Outside a `Type=notify` service they go nowhere.

use std::ffi::OsStr;
use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::Duration;

use sd_notify::NotifyState;

const SOCKET_VARIABLE: &str = "NOTIFY_SOCKET";
/// What systemd tells the daemon alone. A hook that inherited these would take them as its own.
pub const VARIABLES: [&str; 3] = [SOCKET_VARIABLE, "WATCHDOG_USEC", "WATCHDOG_PID"];

pub fn is_listening() -> bool {
    std::env::var_os(SOCKET_VARIABLE).is_some()
}

pub fn notify(state: NotifyState) {
    let Some(socket) = std::env::var_os(SOCKET_VARIABLE) else { return };
    if let Err(error) = send(&socket, state) {
        tracing::warn!("cannot notify systemd: {error}");
    }
}

/// The protocol marks an abstract socket with `@`, which `sd_notify::notify` takes for part of a path.
fn send(socket: &OsStr, state: NotifyState) -> io::Result<usize> {
    let address = match socket.as_bytes() {
        [b'@', name @ ..] => SocketAddr::from_abstract_name(name),
        _ => SocketAddr::from_pathname(socket),
    };
    UnixDatagram::unbound()?.send_to_addr(format!("{state}\n").as_bytes(), &address?)
}

pub struct Watchdog {
    timeout: Option<Duration>,
}

impl Watchdog {
    pub const NONE: Self = Self { timeout: None };

    pub fn new() -> Self {
        Self { timeout: sd_notify::watchdog_enabled() }
    }

    /// systemd advises half of the timeout; a quarter leaves room for a slow answer from the node.
    pub fn interval(&self) -> Duration {
        self.timeout.map_or(Duration::MAX, |timeout| timeout / 4)
    }

    pub fn feed(&self) {
        if self.timeout.is_some() {
            notify(NotifyState::Watchdog);
        }
    }
}
