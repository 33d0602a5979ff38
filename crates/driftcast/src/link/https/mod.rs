//! A link to a mirror, over HTTP or HTTPS.
//!
//! It runs on a thread of its own, so no server can hold up another link. There `poll` watches the mirror's head while
//! `fetch` gets what the node's plan wants. They reach the node by questions, which the transport answers between frames.

mod addresses;
mod answer;
mod client;
mod fetch;
mod intake;
mod meter;
mod once;
mod poll;
mod route;
mod session;
mod source;
mod tls;

use std::io;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};

use anyhow::Result;
use driftcast_core::Uptime;
use driftcast_core::mirror::Head;
use driftcast_core::node::{LinkId, Traffic};
use driftcast_store::locked;
use tokio::sync::watch;

pub(crate) use self::answer::Refusal;
use self::client::Client;
use self::meter::Tally;
use self::session::{Health, Question, Session};
pub use self::source::Source;
use super::{Inbox, Transport, Wiring, outcome_of};
use crate::host::Waker;

/// Links are maintained every second, so a gap this long means that the device was suspended.
const SLEEP_US: u64 = 20_000_000;

pub struct Https {
    questions: Receiver<Question>,
    health: Arc<std::sync::Mutex<Health>>,
    tally: Arc<Tally>,
    head: watch::Receiver<Option<Arc<Head>>>,
    /// Tells of each change to the network, with how often the device has slept. To drop it stops the thread.
    network: watch::Sender<u64>,
    maintained_at: Option<Uptime>,
}

impl Source {
    /// Fails if its token, its certificates or a proxy variable cannot be used.
    pub fn check(&self) -> Result<()> {
        Client::new(self, None, watch::channel(0).1).map(drop)
    }
}

impl Https {
    pub fn new(source: &Source, budget_bytes: Option<u64>, waker: &Waker) -> Result<Self> {
        let ((asker, questions), (network, mut changes)) = (channel(), watch::channel(0));
        let session =
            Session::new(source.clone(), Client::new(source, budget_bytes, changes.clone())?, asker, waker.clone());
        let (health, tally, head) =
            (session.health.clone(), session.client.route.tally.clone(), session.head.subscribe());
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let run = async move {
            tokio::select! {
                _ = poll::run(&session) => {}
                _ = fetch::run(&session) => {}
                () = async { while changes.changed().await.is_ok() { session.client.route.addresses.expire() } } => {}
            }
        };
        std::thread::Builder::new().name("https".into()).spawn(move || runtime.block_on(run))?;
        Ok(Self { questions, health, tally, head, network, maintained_at: None })
    }
}

impl Transport for Https {
    fn maintain(&mut self, wiring: &mut Wiring, network_changed: bool) -> io::Result<()> {
        let now = wiring.now.uptime;
        let has_slept = self.maintained_at.replace(now).is_some_and(|last| now.since(last) > SLEEP_US);
        if network_changed || has_slept {
            self.network.send_modify(|sleeps| *sleeps += u64::from(has_slept));
        }
        self.wake(wiring);
        outcome_of(locked(&self.health).problems.values())
    }

    fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        None
    }

    fn is_up(&self) -> bool {
        locked(&self.health).is_up
    }

    fn named_peer_answers(&self, _: Uptime) -> Option<bool> {
        Some(self.is_up())
    }

    fn knows_peers_releases(&self, wiring: &Wiring) -> bool {
        let head = self.head.borrow();
        head.iter().flat_map(|head| &head.releases).all(|entry| wiring.node().knows(entry.class, entry.version))
    }

    fn receive(&mut self, _: &mut Wiring, _: &mut Inbox) {}

    /// It opens no core link, so the node has no frames for it.
    fn send(&mut self, _: &mut Wiring, _: LinkId, _: &[u8], _: Traffic) {}

    fn wake(&mut self, wiring: &mut Wiring) {
        loop {
            // Taken first, so that the bytes which led to a question are billed before it is answered.
            let question = self.questions.try_recv();
            if let Some((sent_bytes, received_bytes, traffic)) = self.tally.take() {
                wiring.bill_stream(sent_bytes, received_bytes, traffic);
            }
            let Ok(question) = question else { return };
            question(wiring);
        }
    }
}
