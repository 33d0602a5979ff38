//! A second socket, from which a link that may use any port knocks at a silent peer, or looks behind a load balancer.
//!
//! A NAT or balancer can keep a dead entry for as long as the same port goes on sending. The old port is given up only
//! once the new one has been answered, since a gateway that has spent its budget may be silent and still send a revocation.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use driftcast_core::Uptime;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};

use super::port::Port;
use crate::link::resolve::Name;

pub struct Spare {
    pub port: Port,
    pub opened_at: Uptime,
    /// The id of its inquiry, and the place of the name that this was for.
    pub inquiry: Option<(u32, usize)>,
    /// Whether the reply has shown a gateway that is worth moving to.
    pub is_better: bool,
    both: OwnedFd,
}

impl Spare {
    pub fn open(bind: &Name, beside: &Port, now: Uptime) -> io::Result<Self> {
        let (port, both) = (Port::open(bind)?, epoll::create(CreateFlags::CLOEXEC)?);
        for watched in [&port, beside] {
            epoll::add(&both, watched.socket.descriptor(), EventData::new_u64(0), EventFlags::IN)?;
        }
        Ok(Self { port, opened_at: now, inquiry: None, is_better: false, both })
    }

    /// What becomes readable when frames arrive at either socket.
    pub fn descriptor(&self) -> BorrowedFd<'_> {
        self.both.as_fd()
    }
}
