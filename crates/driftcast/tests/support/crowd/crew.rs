//! The threads that make the load.

use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};

/// On loopback, a sender pays for waking its receiver. A real gateway does not, so no thread here sleeps on a socket.
const NAP: Duration = Duration::from_millis(1);

/// Its threads end when it is dropped.
#[derive(Default)]
pub struct Crew {
    must_stop: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
}

impl Crew {
    /// Calls `turn` over and over on a new thread, with a nap whenever it says that it has caught up.
    pub fn hire(&mut self, name: &str, mut turn: impl FnMut() -> bool + Send + 'static) {
        let must_stop = self.must_stop.clone();
        let work = move || {
            while !must_stop.load(Relaxed) {
                if turn() {
                    std::thread::sleep(NAP);
                }
            }
        };
        self.threads.push(std::thread::Builder::new().name(name.into()).spawn(work).unwrap());
    }
}

impl Drop for Crew {
    fn drop(&mut self) {
        self.must_stop.store(true, Relaxed);
        let failures = self.threads.drain(..).filter_map(|thread| thread.join().err()).count();
        assert!(failures == 0 || std::thread::panicking(), "a thread of the load has failed");
    }
}

/// The sockets of one thread.
pub struct Watch {
    epoll: OwnedFd,
    busy_since: Option<Instant>,
}

impl Watch {
    pub const MOST_READABLE: usize = 64;

    pub fn new() -> Self {
        Self { epoll: epoll::create(CreateFlags::CLOEXEC).unwrap(), busy_since: None }
    }

    pub fn add(&self, socket: impl AsFd, number: usize) {
        epoll::add(&self.epoll, socket, EventData::new_u64(number as u64), EventFlags::IN).unwrap();
    }

    /// The numbers of some sockets that have something to read.
    pub fn readable(&self) -> Vec<usize> {
        let mut events = [MaybeUninit::uninit(); Self::MOST_READABLE];
        let found = epoll::wait(&self.epoll, &mut events, Some(&Default::default()));
        found.map_or(Vec::new(), |(events, _)| events.iter().map(|event| event.data.u64() as usize).collect())
    }

    /// Ends a turn that began at `started`, and raises `longest_us` to the time since the sockets were last emptied.
    pub fn note_lag(&mut self, started: Instant, has_emptied: bool, longest_us: &AtomicU64) {
        let since = self.busy_since.take().unwrap_or(started);
        longest_us.fetch_max(since.elapsed().as_micros() as u64, Relaxed);
        self.busy_since = Some(since).filter(|_| !has_emptied);
    }
}
