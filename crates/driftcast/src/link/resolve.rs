//! Looking up a peer's name on a thread of its own, since a lookup can take many seconds.

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::mpsc::{Receiver, TryRecvError, channel};

use driftcast_core::Uptime;

use crate::host::Waker;

pub const REFRESH_US: u64 = 300_000_000;
pub const FIRST_RETRY_US: u64 = 1_000_000;
pub const LAST_RETRY_US: u64 = 30_000_000;
/// A look-up is two questions and their answers, each with the name. The C library does not tell their size.
const MESSAGES: usize = 4;
/// The headers of IPv6, UDP and DNS, the rest of a question, and on average half of an answer's records.
const MESSAGE_BYTES: usize = 48 + 12 + 6 + 45;

pub struct Name {
    pub text: String,
    /// The last answer. It is kept when a lookup fails, since the name server may be what is down.
    pub addresses: Vec<SocketAddr>,
    /// `None` for a plain address.
    due: Option<Uptime>,
    retry_us: u64,
    pending: Option<Receiver<Vec<SocketAddr>>>,
}

impl Name {
    pub fn new(text: &str) -> Self {
        let addresses = Vec::from_iter(text.parse().ok());
        let due = addresses.is_empty().then_some(Uptime(0));
        Self { text: text.to_owned(), addresses, due, retry_us: FIRST_RETRY_US, pending: None }
    }

    /// Whether the first lookup is still under way.
    pub fn is_pending(&self) -> bool {
        self.addresses.is_empty() && self.retry_us == FIRST_RETRY_US && self.pending.is_some()
    }

    /// Whether it is a name, and no lookup is under way.
    pub fn may_start(&self) -> bool {
        self.due.is_some() && self.pending.is_none()
    }

    /// About what a carrier bills for one lookup.
    pub fn lookup_bytes(&self) -> usize {
        lookup_bytes(&self.text)
    }

    /// Keeps a local name up to date, and returns whether its addresses have changed.
    pub fn poll(&mut self, now: Uptime, network_changed: bool, waker: &Waker) -> bool {
        if self.may_start() && (network_changed || Some(now) >= self.due) {
            self.start(waker.clone());
            return false;
        }
        self.finish(now)
    }

    /// Takes the answer to a lookup, if it has come, and returns whether it changed the addresses.
    pub fn finish(&mut self, now: Uptime) -> bool {
        let answer = match self.pending.as_ref().map(Receiver::try_recv) {
            None | Some(Err(TryRecvError::Empty)) => return false,
            Some(answer) => answer.unwrap_or_default(),
        };
        self.pending = None;
        if answer.is_empty() {
            self.due = Some(Uptime(now.0 + self.retry_us));
            self.retry_us = (self.retry_us * 2).min(LAST_RETRY_US);
            return false;
        }
        self.due = Some(Uptime(now.0 + REFRESH_US));
        std::mem::replace(&mut self.addresses, answer) != self.addresses
    }

    pub fn start(&mut self, waker: Waker) {
        let (answer, pending) = channel();
        let text = self.text.clone();
        self.pending = Some(pending);
        // If no thread can be had, the channel closes, which reads as a failed lookup.
        let _ = std::thread::Builder::new().name("lookup".into()).spawn(move || {
            let _ = answer.send(look_up(&text));
            waker.ask_for_maintenance();
        });
    }
}

/// About what a carrier bills for one lookup of `name`.
pub fn lookup_bytes(name: &str) -> usize {
    MESSAGES * (MESSAGE_BYTES + name.len())
}

/// Under how many more domains the C library looks for a name that it has not found.
pub fn search_domains() -> usize {
    let settings = std::fs::read_to_string("/etc/resolv.conf").unwrap_or_default();
    let last = settings.lines().rfind(|line| line.starts_with("search") || line.starts_with("domain"));
    last.map_or(0, |line| line.split_whitespace().skip(1).filter(|domain| *domain != ".").count())
}

/// Blocks, and returns nothing on failure. The C library also resolves `[fe80::1%wlan0]:7400`.
pub fn look_up(text: &str) -> Vec<SocketAddr> {
    let found = text
        .rsplit_once(':')
        .and_then(|(host, port)| (host.trim_matches(['[', ']']), port.parse().ok()?).to_socket_addrs().ok());
    found.into_iter().flatten().collect()
}
