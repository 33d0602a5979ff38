//! Takes frames apart, and gives each part to the state or to the fetch that it belongs to.

use driftcast_base::Uptime;
use driftcast_format::framing::{Framed, MAX_PARTS};
use driftcast_format::payload::{Branch, ProofError};
use embedded_storage::nor_flash::NorFlash;

use crate::admission::{Admission, Outcome};
use crate::class::Progress;
use crate::state::{State, Taken, Topic, enrol};
use crate::store::Store;
use crate::waiting::{Lack, Waiting};
use crate::{Error, MAX_FRAME_BYTES, Result, Trouble};

/// After the flash has failed, it is left alone for this long.
const RETRY_US: u64 = 10_000_000;

/// Listens for up to three classes, and keeps them in a flash.
pub struct Receiver<F> {
    pub(crate) store: Store<F>,
    pub(crate) state: State,
    admission: Admission,
    waiting: Waiting,
    /// Whether a release or an anchor has come since the waiting parts were last tried.
    may_check_waiting: bool,
    retry_at: Uptime,
    counters: Counters,
}

/// What a receiver has done since it was opened. Each count wraps round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    /// The frames that it was given.
    pub frames: u32,
    /// The heads that were new, and had a right stamp.
    pub signature_checks: u32,
    /// The symbols that brought a payload nearer.
    pub symbols: u32,
    /// The heads and proofs that were false.
    pub forgeries: u32,
    /// The releases that became active.
    pub activations: u32,
}

impl<F: NorFlash> Receiver<F> {
    /// Takes up what the flash has, after any kind of stop. It checks each active bundle against its signed hash.
    pub fn open(flash: F) -> Result<Self> {
        let mut store = Store::new(flash)?;
        State::open(&mut store).map(|state| Self::of(store, state))
    }

    /// As [`Self::open`], but a blank flash first joins the fleet whose `trust.json` has this text, for the classes that are
    /// `taken`. It will take nothing older than the releases in that file. Both are ignored once the flash is enrolled.
    ///
    /// A flash that has been erased has forgotten its versions, so it needs a current trust file.
    pub fn open_or_enrol(flash: F, trust_json: &str, taken: &[Taken<'_>]) -> Result<Self> {
        let mut store = Store::new(flash)?;
        let state = match State::open(&mut store) {
            Err(Error::NotEnrolled) => enrol(&mut store, trust_json, taken).and_then(|()| State::open(&mut store)),
            opened => opened,
        };
        state.map(|state| Self::of(store, state))
    }

    fn of(store: Store<F>, state: State) -> Self {
        let (admission, waiting, may_check_waiting, retry_at, counters) = Default::default();
        Self { store, state, admission, waiting, may_check_waiting, retry_at, counters }
    }

    /// What it has done since it was opened.
    pub fn counters(&self) -> Counters {
        self.counters
    }

    /// Takes in one frame, and says whether a release became active. That is then safe in the flash.
    ///
    /// The frame that completes a payload takes seconds. An error comes only from the flash, and the receiver goes on after
    /// it: it answers from what it has, hears statements, and tries the flash again ten seconds later.
    pub fn receive(&mut self, now: Uptime, frame: &[u8]) -> Result<bool> {
        let activations = self.counters.activations;
        self.counters.frames = self.counters.frames.wrapping_add(1);
        let frame = if frame.len() <= MAX_FRAME_BYTES { frame } else { &[] };
        let outcome = self.take_parts(now, frame).and_then(|()| self.catch_up(now));
        outcome.inspect_err(|_| self.retry_at = now + RETRY_US).map(|()| self.counters.activations != activations)
    }

    fn take_parts(&mut self, now: Uptime, mut frame: &[u8]) -> Result<()> {
        for _ in 0..MAX_PARTS {
            let start = frame;
            let outcome = match Framed::take(&mut frame) {
                Some(Framed::Head(head)) => self.admission.hear_head(&self.state, &mut self.counters, now, head),
                Some(Framed::Piece(piece)) => self.admission.hear_piece(piece),
                Some(Framed::Branch { tag, branch }) if now >= self.retry_at => {
                    if let Some(lack) = self.take_branch(tag, &branch)? {
                        self.waiting.push(lack, start[..start.len() - frame.len()].into());
                    }
                    continue;
                }
                Some(_) => continue,
                None => break,
            };
            match outcome {
                Outcome::Nothing => {}
                Outcome::Forged => {
                    self.counters.forgeries = self.counters.forgeries.wrapping_add(1);
                    break;
                }
                Outcome::TooLong(topic, version) => self.state.note_unreadable(topic, version),
                // Other statements may have been accepted while its pieces came in.
                Outcome::Whole(topic, statement) if self.state.news_in(&statement.head()) == Some(topic) => {
                    if topic == Topic::Root {
                        // Checking a root takes the most memory, and these will soon come again.
                        (self.waiting, self.state.heartbeat) = Default::default();
                        let fetches = self.state.classes.iter_mut().flat_map(|class| &mut class.fetches);
                        fetches.for_each(|fetch| fetch.nodes.forget_recent());
                    }
                    match self.state.accept(topic, &statement, now) {
                        Ok(()) if topic == Topic::Root => self.admission = Admission::default(),
                        Err(error) if error.needs_upgrade() => {
                            self.state.note_unreadable(topic, statement.head().version)
                        }
                        Ok(()) | Err(_) => {}
                    }
                    if self.state.news_in(&statement.head()).is_some() {
                        self.admission.settle(&statement.head());
                    }
                }
                Outcome::Whole(..) => {}
            }
        }
        Ok(())
    }

    /// Checks symbols or an anchor and uses them, or says what it must wait for.
    fn take_branch(&mut self, tag: [u8; 2], branch: &Branch<'_>) -> Result<Option<Lack>> {
        let mut lack = Some(Lack::Release);
        for class in &mut self.state.classes {
            for fetch in class.fetches.iter_mut().filter(|fetch| fetch.plan.spec.id.tag() == tag) {
                match fetch.check(&mut self.store, branch) {
                    Err(ProofError::Unanchored) => lack = Some(Lack::Anchor),
                    Err(ProofError::Forged | ProofError::Malformed) => {
                        self.counters.forgeries = self.counters.forgeries.wrapping_add(1);
                        lack.take_if(|lack| *lack == Lack::Release);
                    }
                    Ok(()) if !branch.has_symbols => (self.may_check_waiting, lack) = (true, None),
                    Ok(()) => {
                        lack = None;
                        let symbols = branch.content.chunks_exact(fetch.plan.spec.symbol_size.into());
                        for (leaf, symbol) in (branch.span.first..).zip(symbols) {
                            let was_of_use = fetch.add(&mut self.store, &class.files.log, leaf, symbol)?;
                            class.is_unsaved |= core::mem::take(&mut fetch.has_moved);
                            self.counters.symbols = self.counters.symbols.wrapping_add(was_of_use.into());
                            class.is_due |= was_of_use && fetch.is_complete();
                        }
                    }
                }
            }
        }
        Ok(lack)
    }

    /// Does all that the last frame has made possible, and saves what has changed.
    fn catch_up(&mut self, now: Uptime) -> Result<()> {
        while now >= self.retry_at {
            if let Some(place) = self.state.classes.iter().position(|class| class.is_due) {
                // What was heard is saved even if the work on it fails.
                self.advance(place).inspect_err(|_| _ = self.state.save(&mut self.store))?;
                self.may_check_waiting = true;
            } else if core::mem::take(&mut self.may_check_waiting) {
                self.check_waiting()?;
            } else {
                return self.state.save(&mut self.store);
            }
        }
        Ok(())
    }

    fn check_waiting(&mut self) -> Result<()> {
        for _ in 0..self.waiting.len() {
            if let Some(part) = self.waiting.remove(0)
                && let Some(Framed::Branch { tag, branch }) = Framed::take(&mut &*part)
                && let Some(lack) = self.take_branch(tag, &branch)?
            {
                self.waiting.push(lack, part);
            }
        }
        Ok(())
    }

    fn advance(&mut self, place: usize) -> Result<()> {
        let (state, store) = (&mut self.state, &mut self.store);
        let mut progress = state.classes[place].advance(store, &state.trust);
        if matches!(progress, Err(Error::NoRoom)) {
            // A record frees the files that have been given up since the last one.
            state.classes[place].is_unsaved = true;
            state.save(store)?;
            progress = state.classes[place].advance(store, &state.trust);
        }
        let class = &mut state.classes[place];
        class.trouble.take_if(|trouble| *trouble == Trouble::NoRoom);
        match progress {
            Ok(Progress::Waiting) => class.is_due = false,
            Err(Error::NoRoom) => (class.is_due, class.trouble) = (false, Some(Trouble::NoRoom)),
            Err(error) => return Err(error),
            Ok(Progress::Ready(bundle)) => {
                let undo = class.activate(bundle, &state.trust);
                state.save(store).inspect_err(|_| undo(&mut state.classes[place]))?;
                state.apply_heartbeat();
                state.classes.iter_mut().for_each(|class| class.is_due |= class.trouble == Some(Trouble::NoRoom));
                self.counters.activations = self.counters.activations.wrapping_add(1);
            }
        }
        Ok(())
    }
}
