//! The services that add ids through the write API. Each tries the other machine if one fails.

use std::io;
use std::net::SocketAddr;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use crate::machines::Http;
use crate::million::day::sleep_until;
use crate::million::office;
use crate::support::DEADLINE;

/// Of ten changes, so many go to each list.
const SHARES: [u16; 10] = [0, 0, 0, 0, 0, 0, 1, 1, 1, 2];
/// One alarm in so many revokes so many ids, this far apart, as when a wallet is stolen.
const BURST: (u32, u32, Duration) = (4, 4, Duration::from_millis(400));

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pace {
    Urgent,
    Routine,
    Bulk,
}

#[derive(Clone)]
pub struct Ack {
    pub list: u16,
    pub ids: Vec<String>,
    pub at: Instant,
    pub took: Duration,
}

pub struct Desk {
    pub apis: [SocketAddr; 2],
    token: String,
    pub acks: Mutex<Vec<Ack>>,
}

pub fn new_id(dice: &mut fastrand::Rng) -> String {
    format!("{:032x}", dice.u128(..))
}

impl Desk {
    pub fn new(apis: [SocketAddr; 2], token: &str) -> Self {
        Self { apis, token: token.into(), acks: Mutex::default() }
    }

    pub fn connect(&self, machine: usize) -> io::Result<Http> {
        Http::new(self.apis[machine % self.apis.len()], &self.token)
    }

    /// Returns once a machine has said that the ids are durable. It starts with the `first`.
    pub fn add(&self, first: usize, list: u16, pace: Pace, ids: Vec<String>) -> Ack {
        let path = format!("{}?pace={pace:?}", office::class(list)).to_lowercase();
        let (body, started) = (serde_json::json!({ "add": ids }).to_string(), Instant::now());
        for machine in first.. {
            match self.connect(machine).and_then(|mut api| api.ask("POST", &path, &body)) {
                Ok((200, _)) => break,
                failure => assert!(started.elapsed() < DEADLINE, "no machine takes a change: {failure:?}"),
            }
        }
        let ack = Ack { list, ids, at: Instant::now(), took: started.elapsed() };
        self.acks.lock().unwrap().push(ack.clone());
        ack
    }

    /// Adds single ids at random times with this mean gap, to either machine.
    pub fn stream(&self, seed: u64, pace: Pace, gap_s: f64, until: Instant, mut acknowledged: impl FnMut(Ack)) {
        let (mut dice, mut due) = (fastrand::Rng::with_seed(seed << 8 | 0xFF), Instant::now());
        while due < until {
            let count = if pace == Pace::Urgent && dice.u32(..BURST.0) == 0 { BURST.1 } else { 1 };
            for number in 0..count {
                sleep_until(due + BURST.2 * number);
                let list = dice.choice(SHARES).unwrap();
                acknowledged(self.add(dice.usize(..self.apis.len()), list, pace, vec![new_id(&mut dice)]));
            }
            due += Duration::from_secs_f64(-(1.0 - dice.f64()).ln() * gap_s);
        }
    }
}
