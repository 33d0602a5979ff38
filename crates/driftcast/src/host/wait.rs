//! Sleeping until a frame, a message from another thread, a network change or a deadline.

use std::io::{self, Read, Write};
use std::os::fd::{BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::net::netlink::SocketAddrNetlink;
use rustix::net::{AddressFamily, SocketFlags, SocketType};

/// Wakes the node's thread from any other.
#[derive(Clone)]
pub struct Waker(Arc<Bell>);

struct Bell {
    ringer: UnixStream,
    maintenance: AtomicBool,
    stop: AtomicBool,
}

impl Waker {
    /// One that wakes nobody, for a driver that looks after its links by a timer alone.
    pub fn unheard() -> io::Result<Self> {
        Ok(Waiter::new()?.waker)
    }

    /// Ends the thread's sleep.
    pub fn wake(&self) {
        // A full buffer means that the thread has plenty of wake-ups waiting.
        let _ = (&self.0.ringer).write(&[0]);
    }

    /// Has the links look at their peers and media now, not at the next second.
    pub fn ask_for_maintenance(&self) {
        self.0.maintenance.store(true, Ordering::SeqCst);
        self.wake();
    }

    pub(crate) fn ask_to_stop(&self) {
        self.0.stop.store(true, Ordering::SeqCst);
        self.wake();
    }
}

/// A link's descriptors: one that is readable when it has frames, and one that is writable when it can send again.
pub type Watch<'a> = (Option<BorrowedFd<'a>>, Option<BorrowedFd<'a>>);

pub struct Waiter {
    waker: Waker,
    bell: UnixStream,
    /// Readable when an interface, address or route changes. A sandbox may forbid it.
    network: Option<OwnedFd>,
}

#[derive(Default)]
pub struct Woken {
    pub network_changed: bool,
    /// For each link that was watched, whether it has something to read.
    pub readable: Vec<bool>,
}

impl Waiter {
    pub fn new() -> io::Result<Self> {
        let (ringer, bell) = UnixStream::pair()?;
        ringer.set_nonblocking(true)?;
        bell.set_nonblocking(true)?;
        let waker = Waker(Arc::new(Bell { ringer, maintenance: AtomicBool::new(false), stop: AtomicBool::new(false) }));
        Ok(Self { waker, bell, network: watch_network().ok() })
    }

    pub fn waker(&self) -> Waker {
        self.waker.clone()
    }

    pub fn hears_network_changes(&self) -> bool {
        self.network.is_some()
    }

    pub fn must_stop(&self) -> bool {
        self.waker.0.stop.load(Ordering::SeqCst)
    }

    pub fn take_maintenance(&self) -> bool {
        self.waker.0.maintenance.swap(false, Ordering::SeqCst)
    }

    pub fn wait(&self, links: &[Watch], timeout_us: u64) -> io::Result<Woken> {
        let interests: Vec<_> = links.iter().map(|link| link.0).collect();
        let mut watched = vec![PollFd::new(&self.bell, PollFlags::IN)];
        watched.extend(self.network.iter().map(|network| PollFd::new(network, PollFlags::IN)));
        watched.extend(interests.iter().flatten().map(|&fd| PollFd::from_borrowed_fd(fd, PollFlags::IN)));
        watched.extend(links.iter().filter_map(|link| link.1).map(|fd| PollFd::from_borrowed_fd(fd, PollFlags::OUT)));
        let timeout =
            Timespec { tv_sec: (timeout_us / 1_000_000) as i64, tv_nsec: (timeout_us % 1_000_000 * 1_000) as _ };
        match poll(&mut watched, Some(&timeout)) {
            Ok(_) | Err(Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        // An error or a hang-up counts as readable: reading is how a link finds out.
        let mut ready = watched.iter().map(|fd| !fd.revents().is_empty());
        let mut scrap = [0; 512];
        if ready.next() == Some(true) {
            let _ = (&self.bell).read(&mut scrap);
        }
        let changed = self.network.as_ref().filter(|_| ready.next() == Some(true));
        // What the messages say does not matter: the links ask the kernel for their routes again.
        changed.inspect(|network| while rustix::io::read(network, &mut scrap).is_ok() {});
        let readable = interests.iter().map(|interest| interest.is_some() && ready.next() == Some(true)).collect();
        Ok(Woken { network_changed: changed.is_some(), readable })
    }
}

fn watch_network() -> io::Result<OwnedFd> {
    let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
    // The default protocol is NETLINK_ROUTE.
    let socket = rustix::net::socket_with(AddressFamily::NETLINK, SocketType::RAW, flags, None)?;
    let addresses = libc::RTMGRP_IPV4_IFADDR | libc::RTMGRP_IPV6_IFADDR;
    let routes = libc::RTMGRP_IPV4_ROUTE | libc::RTMGRP_IPV6_ROUTE;
    rustix::net::bind(&socket, &SocketAddrNetlink::new(0, (libc::RTMGRP_LINK | addresses | routes) as u32))?;
    Ok(socket)
}
