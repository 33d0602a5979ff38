//! What the two halves of a link share, and their way to the node.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::sync::mpsc::Sender;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use driftcast_core::mirror::Head;
use driftcast_core::node::Allowance;
use driftcast_store::locked;
use tokio::sync::{oneshot, watch};

use super::Source;
use super::client::Client;
use crate::host::Waker;
use crate::link::{PROBLEM_SEPARATOR, Wiring};

const LOOK: Duration = Duration::from_secs(2);

pub type Question = Box<dyn FnOnce(&mut Wiring) + Send>;

/// What status says of the link.
#[derive(Default)]
pub struct Health {
    /// Whether the last poll was answered as a mirror answers.
    pub is_up: bool,
    pub problems: BTreeMap<Topic, String>,
}

/// Each has one problem at most, which lasts until the next word on that topic.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Topic {
    Head,
    Roots,
    LongPolls,
    Behind,
    Heartbeats,
    Fetch,
    Withheld,
    Ranges,
    Budget,
}

pub struct Session {
    pub source: Source,
    pub client: Client,
    pub health: Arc<Mutex<Health>>,
    /// The last head that came.
    pub head: watch::Sender<Option<Arc<Head>>>,
    /// Whether all that can be fetched of it now has been.
    pub is_idle: watch::Sender<bool>,
    questions: Sender<Question>,
    waker: Waker,
}

impl Session {
    pub fn new(source: Source, client: Client, questions: Sender<Question>, waker: Waker) -> Self {
        let (head, is_idle) = (watch::Sender::new(None), watch::Sender::new(true));
        Self { source, client, health: Arc::default(), head, is_idle, questions, waker }
    }

    /// Runs `question` on the node's thread. It never returns once the daemon has stopped, and is then dropped.
    pub async fn ask<T: Send + 'static>(&self, question: impl FnOnce(&mut Wiring) -> T + Send + 'static) -> T {
        let (answer, answered) = oneshot::channel();
        let signed_s = self.client.signed_s.clone();
        let _ = self.questions.send(Box::new(move |wiring| {
            // Each request follows some question, so TLS has the time before it needs it.
            signed_s.store(wiring.node().signed_time().unix_ms() as u64 / 1_000, Ordering::Relaxed);
            drop(answer.send(question(wiring)));
        }));
        self.waker.wake();
        match answered.await {
            Ok(answer) => answer,
            Err(_) => std::future::pending().await,
        }
    }

    /// What the link's budget has left.
    pub async fn allowance(&self) -> Allowance {
        self.ask(|wiring| wiring.allowance()).await
    }

    pub fn has_problem(&self, topic: Topic) -> bool {
        locked(&self.health).problems.contains_key(&topic)
    }

    /// Looks for another server while this one fails or is stale, and says whether it has left this one.
    pub fn judge_server(&self) -> bool {
        self.client.judge(self.needs_other_head() || self.has_problem(Topic::Head) || self.has_problem(Topic::Fetch))
    }

    /// Ends once the server should be left for what it lacks, there is another to go to, and a move is due.
    pub async fn is_time_to_leave(&self) {
        while !(self.needs_other_head() && self.client.has_choice() && self.client.route.addresses.may_move()) {
            tokio::time::sleep(LOOK).await;
        }
    }

    /// Whether the server answers, but does not offer what it should. Only a poll of another can then help.
    pub fn needs_other_head(&self) -> bool {
        [Topic::Behind, Topic::Heartbeats, Topic::Withheld].into_iter().any(|topic| self.has_problem(topic))
    }

    /// Sets or clears a problem.
    pub fn note(&self, topic: Topic, problem: Option<String>) {
        let problems = &mut locked(&self.health).problems;
        let problem = problem.map(|problem| problem.replace(PROBLEM_SEPARATOR, ": "));
        if problems.get(&topic) != problem.as_ref() {
            problems.remove(&topic);
            problems.extend(problem.map(|problem| (topic, problem)));
            self.waker.ask_for_maintenance();
        }
    }
}

/// From three quarters of `period` to five quarters, so that devices which start together do not stay together.
pub fn jittered(period: Duration) -> Duration {
    period.mul_f64(0.75 + f64::from(getrandom::u32().unwrap_or(0)) / f64::from(u32::MAX) / 2.0)
}
