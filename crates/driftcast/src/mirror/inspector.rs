//! Lists a mirror and reads it back, on a thread of its own, and writes again what is damaged or cannot be read.

use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use driftcast_store::locked;

use super::scrub::{Contents, PERIOD, Scrub};
use super::site::{Listing, Site};
use super::uploads::{State, Uploads};

/// A node that has just started offers its payloads only once it has looked at them.
const FIRST_ROUND: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_secs(2);
/// A larger mirror is listed less often than each [`PERIOD`]. This is one page of S3's, which has about 300 kB.
const LISTED_IN_PERIOD: usize = 1_000;
/// Each kind of work rests for this many times as long as it took, so that together they leave half of a slow line free.
const REST: u32 = 3;

/// The writer's end. To drop it stops the thread.
pub struct Inspector {
    shared: Arc<Mutex<Shared>>,
    _stop: Sender<()>,
}

#[derive(Default)]
struct Shared {
    contents: Arc<Contents>,
    /// One that the writer has yet to take.
    listing: Option<Listing>,
    /// Of listing, and of reading back.
    problems: [Option<String>; 2],
}

impl Inspector {
    pub fn start(site: Arc<dyn Site>, uploads: Arc<Uploads>) -> Result<Self> {
        let (shared, (_stop, stopped)) = (Arc::<Mutex<Shared>>::default(), channel());
        let own = shared.clone();
        std::thread::Builder::new().name("mirror".into()).spawn(move || run(&*site, &uploads, &own, &stopped))?;
        Ok(Self { shared, _stop })
    }

    /// Sets what the mirror should hold.
    pub fn expect(&self, contents: Contents) {
        locked(&self.shared).contents = contents.into();
    }

    pub fn take_listing(&self) -> Option<Listing> {
        locked(&self.shared).listing.take()
    }

    pub fn problem(&self) -> Option<String> {
        locked(&self.shared).problems.iter().flatten().next().cloned()
    }
}

fn run(site: &dyn Site, uploads: &Uploads, shared: &Mutex<Shared>, stopped: &Receiver<()>) {
    let (mut scrub, mut list_at, mut read_at) = (Scrub::new(), Instant::now(), Instant::now() + FIRST_ROUND);
    let give_way = || drop(uploads.wait_while(PERIOD, State::is_pressed));
    let after = |began: Instant, period: Duration| began + period.max((REST + 1) * began.elapsed());
    let pause = |until: Instant| stopped.recv_timeout(until.saturating_duration_since(Instant::now()));
    while pause(list_at.min(read_at)) == Err(RecvTimeoutError::Timeout) {
        give_way();
        let began = Instant::now();
        if list_at <= read_at {
            let listing = Listing::of(site).inspect(|listing| scrub.compare(listing));
            let pages = |listing: &Listing| listing.files.len().div_ceil(LISTED_IN_PERIOD).max(1) as u32;
            list_at = after(began, listing.as_ref().map_or(RETRY, |listing| pages(listing) * PERIOD));
            let mut shared = locked(shared);
            shared.problems[0] = listing.as_ref().err().map(|error| format!("it cannot be listed: {error:#}"));
            shared.listing = listing.ok();
        } else {
            let contents = locked(shared).contents.clone();
            scrub.read(site, &contents, give_way);
            read_at = after(began, PERIOD);
            locked(shared).problems[1] = scrub.problem();
            // What harmed these files may have harmed others.
            if scrub.mend(site, &contents, give_way) {
                read_at = Instant::now();
            }
            locked(shared).problems[1] = scrub.problem();
        }
    }
}
