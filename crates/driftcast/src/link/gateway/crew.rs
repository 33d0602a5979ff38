//! The threads of a gateway that has many guests. Each has a desk, and a socket of its own on the link's port.
//!
//! The kernel gives all of one guest's frames to one socket, so they keep their order.

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::Duration;

use driftcast_store::locked;
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};

use super::desk::Desk;
use super::seats;
use super::shared::Shared;
use super::visit::Pass;
use crate::host::{self, Clock};
use crate::link::datagram::{BATCH_DATAGRAMS, DatagramSocket, Inbox, Target};

/// Between two batches of a push a thread takes up to this many batches, so that a flood only slows the push.
const RECEIVED_BATCHES: usize = 4;
/// A thread naps once its socket is empty, since waking for each frame would cost more than answering it. The longer nap
/// follows less than two batches, if the node needed none of it.
const NAP_US: (u64, u64) = (1_000, 8_000);
/// The most that waits for the node's thread. Strangers may fill a quarter of it, and guests three quarters.
const QUEUE_BYTES: usize = 4_000_000;

/// A frame that the node's thread must see.
pub type Passed = (Pass, Target, Vec<u8>);

pub struct Crew {
    post: Arc<Post>,
    threads: Vec<(Arc<Bell>, JoinHandle<()>)>,
}

struct Post {
    /// The frames, and the memory that they take.
    queue: Mutex<(VecDeque<Passed>, usize)>,
    bell: Bell,
    must_stop: AtomicBool,
}

/// A descriptor that is readable from when it is rung until it is silenced.
struct Bell(OwnedFd);

impl Bell {
    fn new() -> io::Result<Self> {
        Ok(Self(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?))
    }

    fn ring(&self) {
        let _ = rustix::io::write(&self.0, &1u64.to_ne_bytes());
    }

    fn silence(&self) {
        let _ = rustix::io::read(&self.0, &mut [0; 8]);
    }
}

impl Crew {
    /// From then on, only the crew may receive from `socket`.
    pub fn start(shared: &Arc<Shared>, socket: &DatagramSocket) -> io::Result<Self> {
        let count = std::thread::available_parallelism().map_or(1, usize::from).min(shared.capacity.threads);
        let post = Post { queue: Mutex::default(), bell: Bell::new()?, must_stop: AtomicBool::new(false) };
        let mut crew = Self { post: post.into(), threads: Vec::new() };
        for socket in socket.share(count)? {
            let (shared, post, bell) = (shared.clone(), crew.post.clone(), Arc::new(Bell::new()?));
            let worker = Worker {
                desk: Desk::new(shared.clone(), count),
                shared,
                post,
                bell: bell.clone(),
                socket,
                has_passed: false,
            };
            crew.threads.push((bell, host::thread("gateway").spawn(move || worker.run())?));
        }
        Ok(crew)
    }

    /// What is readable while frames wait for the node's thread.
    pub fn descriptor(&self) -> BorrowedFd<'_> {
        self.post.bell.0.as_fd()
    }

    pub fn take_passed(&self, most: usize) -> Vec<Passed> {
        let (queue, bytes) = &mut *locked(&self.post.queue);
        let passed: Vec<_> = queue.drain(..most.min(queue.len())).collect();
        *bytes -= passed.iter().map(memory_bytes).sum::<usize>();
        if queue.is_empty() && !passed.is_empty() {
            self.post.bell.silence();
        }
        passed
    }

    pub fn wake(&self) {
        self.threads.iter().for_each(|(bell, _)| bell.ring());
    }
}

impl Drop for Crew {
    fn drop(&mut self) {
        self.post.must_stop.store(true, Ordering::SeqCst);
        self.wake();
        self.threads.drain(..).for_each(|(_, thread)| _ = thread.join());
    }
}

struct Worker {
    desk: Desk,
    shared: Arc<Shared>,
    post: Arc<Post>,
    bell: Arc<Bell>,
    socket: DatagramSocket,
    /// Whether it has passed a frame to the node since its last nap.
    has_passed: bool,
}

impl Worker {
    fn run(mut self) {
        let (mut inbox, mut clock) = (Inbox::default(), Clock::default());
        while !self.post.must_stop.load(Ordering::SeqCst) {
            let (mut frames, mut is_drained) = (0, false);
            for _ in 0..RECEIVED_BATCHES {
                self.desk.begin(clock.now().uptime);
                let batch = self.receive(&mut inbox);
                (frames, is_drained) = (frames + batch, batch < BATCH_DATAGRAMS);
                if is_drained {
                    break;
                }
            }
            let now = clock.now().uptime;
            let is_due = locked(&self.shared.sweeps).due_at().is_some_and(|at| at <= now);
            let has_room = !is_due || self.socket.has_room();
            // A push that is urgent goes first in any case. Any other shares the rate with the symbols that guests draw.
            let has_room = has_room && self.desk.counter.serve(now, &self.socket);
            if is_due && has_room {
                self.desk.sweep(now, &self.socket);
            }
            let sweep_at = locked(&self.shared.sweeps).due_at();
            let wait_us = sweep_at.into_iter().chain(self.desk.counter.due_at(now)).min().map(|at| at.since(now));
            if !has_room {
                self.sleep(PollFlags::IN | PollFlags::OUT, None);
            } else if wait_us == Some(0) {
                continue;
            } else if frames == 0 && wait_us.is_none_or(|wait_us| wait_us > NAP_US.0) {
                self.sleep(PollFlags::IN, wait_us);
            } else if is_drained {
                let is_awaited = self.has_passed || self.desk.counter.is_busy(now);
                let nap_us = if frames < 2 * BATCH_DATAGRAMS && !is_awaited { NAP_US.1 } else { NAP_US.0 };
                self.has_passed = false;
                // The link's rate makes up for the short nap, so the threads need not all wake for each frame that it allows.
                self.sleep(PollFlags::empty(), Some(wait_us.map_or(nap_us, |wait_us| wait_us.clamp(NAP_US.0, nap_us))));
            }
        }
    }

    /// Takes one batch, and returns how many frames it had.
    fn receive(&mut self, inbox: &mut Inbox) -> usize {
        let (mut frames, mut passed) = (0, Vec::new());
        for (meta, frame) in self.socket.receive(inbox) {
            let from = (meta.addr, meta.dst_ip);
            passed.extend(self.desk.take(from, frame).map(|pass| (pass, from, frame.to_vec())));
            frames += 1;
        }
        if !passed.is_empty() {
            self.has_passed = true;
            self.hand_over(passed);
        }
        self.desk.flush(&self.socket);
        frames
    }

    /// What finds no room is lost, as in a full socket. A guest that was about to get a link then waits for one.
    fn hand_over(&self, passed: Vec<Passed>) {
        let mut lost = Vec::new();
        {
            let (queue, bytes) = &mut *locked(&self.post.queue);
            if queue.is_empty() {
                self.post.bell.ring();
            }
            for passed in passed {
                let quarters = match passed.0 {
                    Pass::Stranger => 1,
                    Pass::ToLink(_) | Pass::Open(_) => 3,
                    Pass::Peer => 4,
                };
                if *bytes < QUEUE_BYTES / 4 * quarters {
                    *bytes += memory_bytes(&passed);
                    queue.push_back(passed);
                } else if let Pass::ToLink(guest) | Pass::Open(guest) = passed.0 {
                    lost.extend(guest.is_new.then_some((passed.1, guest.traffic)));
                }
            }
        }
        lost.into_iter().for_each(|(target, traffic)| seats::defer(&self.shared, target, traffic));
    }

    fn sleep(&self, until: PollFlags, most_us: Option<u64>) {
        let timeout = most_us.and_then(|most_us| Timespec::try_from(Duration::from_micros(most_us)).ok());
        let mut watched =
            [PollFd::new(&self.bell.0, PollFlags::IN), PollFd::from_borrowed_fd(self.socket.descriptor(), until)];
        if poll(&mut watched, timeout.as_ref()).is_ok() && !watched[0].revents().is_empty() {
            self.bell.silence();
        }
    }
}

fn memory_bytes(passed: &Passed) -> usize {
    size_of::<Passed>() + passed.2.len()
}
