//! The glue between an issuer and its relay node, shared by the daemon, the simulator and the fleet emulator.
//!
//! The driver gives every parcel from [`Feed::poll`] to the node. It gives [`Feed::hear`] a [`Heard::of`] the node at
//! the start, with each heartbeat, and after the events that [`Heard::changes_with`]. The node is not passed in, so
//! that stamping and disk work can be kept off its thread.

pub(crate) mod delegate;
mod fountain;

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};

use driftcast_format::parcel::Parcel;
use driftcast_format::relay::{Config, Event, Knowledge, Relay};
use driftcast_format::statement::{Nonce, StatementError};
use driftcast_format::{ClassName, Now, Timestamp, Uptime};
use driftcast_store::locked;

use crate::issuer::Issuer;
use crate::outbox::{self, Cursor};
use crate::replica::downloads::Downloads;
use crate::replica::machine::Machine;
use crate::replica::roll::Standby;
use crate::replica::roll_call::Caller;
use crate::replica::state::State;
use crate::replica::{arrivals, hearing, signing, turn};
use crate::{IssuerError, Result, secrets};

/// How often a running issuer signs a heartbeat.
pub const HEARTBEAT_PERIOD_US: u64 = 60_000_000;
/// A device that has lost its floor waits for a heartbeat, so one that the store refused is not put off for a period.
pub const RETRY_US: u64 = 2_000_000;

/// The issuer's node activates nothing. It needs no cap, as it holds only each class's newest release.
pub fn relay_config() -> Config {
    Config { classes: Some(BTreeSet::new()), storage_cap_bytes: 1 << 40, ..Config::default() }
}

/// What the relay node knows that the issuer may not.
#[derive(Clone, Debug)]
pub struct Heard(Knowledge);

impl Heard {
    /// Cheap enough for the node's own thread.
    pub fn of(node: &impl Relay) -> Self {
        Self(node.knowledge())
    }

    /// Whether the issuer should hear of the node again after `event`.
    pub fn changes_with(event: &Event) -> bool {
        matches!(event, Event::Learned { .. } | Event::Rotated { .. } | Event::Contradicted | Event::EditionMinted)
    }

    /// [`Self::of`] the node, if `event` changed it.
    pub fn after(event: &Event, node: &impl Relay) -> Option<Self> {
        Self::changes_with(event).then(|| Self::of(node))
    }

    /// Adds it all to `state`.
    pub(crate) fn enter(&self, machine: &Machine, state: &mut State) -> Result<()> {
        let Knowledge { trust, releases, heartbeat, twin_root, .. } = &self.0;
        hearing::learn_from_fleet(machine, state, trust, releases, heartbeat.as_deref())?;
        twin_root.iter().for_each(|root| hearing::learn_of_twin(state, root));
        let mut shared = heartbeat.iter().filter(|it| it.is_shared() && machine.stores.remote.is_none());
        shared.try_for_each(|heartbeat| hearing::learn_of_store(machine, state, heartbeat.counter.epoch()))
    }
}

/// One for each start of the relay node.
pub struct Feed {
    issuer: Issuer,
    cursor: Mutex<Cursor>,
    cache_cursor: Mutex<Cursor>,
    is_starting_over: AtomicBool,
    downloads: Mutex<Downloads>,
    /// A copy of the cursor's, whose lock a silent store may hold.
    withheld: Mutex<Vec<ClassName>>,
    heartbeat_at: Mutex<Uptime>,
    /// Since when a heartbeat has waited for a slow writer.
    yields_since: Mutex<Option<Uptime>>,
    caller: Mutex<Caller>,
    silent: Mutex<Vec<Standby>>,
    is_heartbeat_refused: AtomicBool,
    is_key_unusable: AtomicBool,
    is_listening: AtomicBool,
    /// Whether the node has a release of the key class.
    has_keys: AtomicBool,
    /// 0 until the node is first heard.
    heard_epoch: AtomicU32,
    payload_losses: AtomicU64,
    editions: fountain::Editions,
}

impl Feed {
    /// A feed that has handed over nothing yet.
    pub fn new(issuer: Issuer) -> Self {
        Self {
            issuer,
            cursor: Mutex::default(),
            cache_cursor: Mutex::default(),
            is_starting_over: false.into(),
            downloads: Mutex::default(),
            withheld: Mutex::default(),
            heartbeat_at: Mutex::default(),
            yields_since: Mutex::default(),
            caller: Mutex::new(Caller::daemon()),
            silent: Mutex::default(),
            is_heartbeat_refused: false.into(),
            is_key_unusable: false.into(),
            is_listening: false.into(),
            has_keys: false.into(),
            heard_epoch: 0.into(),
            payload_losses: 0.into(),
            editions: fountain::Editions::default(),
        }
    }

    /// The issuer that it reads.
    pub fn issuer(&self) -> &Issuer {
        &self.issuer
    }

    /// When the next heartbeat is due: at once at first, after news, and when the node has a new root. A description is due at
    /// once too.
    pub fn due_at(&self) -> Uptime {
        if self.editions.is_due() { Uptime::default() } else { *locked(&self.heartbeat_at) }
    }

    /// [`Self::news`] if there is any, and otherwise [`Self::heartbeat`]. Call it until it returns `None`: at the
    /// start, after each publication, and at [`Self::due_at`].
    pub fn poll(&self, now: Now) -> Result<Option<Parcel>> {
        match self.news() {
            Ok(None) => self.heartbeat(now),
            Err(error) => {
                // Otherwise a driver that waits for `due_at` would spin on a broken disk.
                self.editions.put_off();
                if self.take_turn(now) {
                    self.retry_soon(now, &error);
                }
                Err(error)
            }
            news => news,
        }
    }

    /// Roots, releases and payloads that the node has not been given.
    pub fn news(&self) -> Result<Option<Parcel>> {
        self.take_news(None)
    }

    /// As [`Self::news`], for a driver that calls it often. It waits for no payload of a shared store: each is fetched on
    /// a thread of its own, and a later call gives its release.
    pub fn news_at_hand(&self) -> Result<Option<Parcel>> {
        self.take_news(Some(&mut locked(&self.downloads)))
    }

    /// The classes whose release the node was not given, since a payload is missing, damaged or unreadable.
    pub fn withheld(&self) -> Vec<ClassName> {
        locked(&self.withheld).clone()
    }

    /// The standbys that held up the heartbeat when it was last due.
    pub fn silent(&self) -> Vec<Standby> {
        locked(&self.silent).clone()
    }

    /// Whether the disk or the store failed when a heartbeat was last due.
    pub fn is_heartbeat_refused(&self) -> bool {
        self.is_heartbeat_refused.load(Ordering::Relaxed)
    }

    /// Whether the key was here and did not sign when a heartbeat was last due, as for lack of its passphrase or token.
    pub fn is_key_unusable(&self) -> bool {
        self.is_key_unusable.load(Ordering::Relaxed)
    }

    /// While it `is_listening` for what the issuer may have forgotten, it signs no heartbeat. All else goes on.
    pub fn set_listening(&self, is_listening: bool) {
        self.is_listening.store(is_listening, Ordering::Relaxed);
    }

    /// What [`Self::set_listening`] was last given.
    pub fn is_listening(&self) -> bool {
        self.is_listening.load(Ordering::Relaxed)
    }

    /// Forgets what the node was given, so that it is given everything again.
    pub fn start_over(&self) {
        *locked(&self.cache_cursor) = Cursor::default();
        // A silent store may be holding the other's lock.
        self.is_starting_over.store(true, Ordering::Relaxed);
    }

    fn take_news(&self, downloads: Option<&mut Downloads>) -> Result<Option<Parcel>> {
        let mut cursor = locked(&self.cursor);
        if self.is_starting_over.swap(false, Ordering::Relaxed) {
            *cursor = Cursor::default();
        }
        let news = outbox::news(&self.issuer.0, &mut cursor, downloads);
        *locked(&self.withheld) = cursor.withheld();
        let news = news?;
        if news.is_some() {
            // Until the next heartbeat nothing confirms the new release, and a device without its floor cannot use it.
            *locked(&self.heartbeat_at) = Uptime::default();
        }
        Ok(news)
    }

    /// What this machine has of a shared store, and what it has published without it. A store that is out may take
    /// seconds to fail, so a driver with one calls this on a thread of its own. It may repeat [`Self::news`].
    pub fn cached_news(&self) -> Option<Parcel> {
        outbox::cached_news(&self.issuer.0, &mut locked(&self.cache_cursor))
    }

    /// A heartbeat, the issuer's or a delegate's, if one is due, or else the description of a fountain. Their stamps take a
    /// while, so a real driver calls this on a thread of its own.
    pub fn heartbeat(&self, now: Now) -> Result<Option<Parcel>> {
        self.answering_heartbeat(now, || None)
    }

    /// As [`Self::heartbeat`]. If one is due, it signs the `nonce` that devices have sent to the node.
    pub fn answering_heartbeat(&self, now: Now, nonce: impl FnOnce() -> Option<Nonce>) -> Result<Option<Parcel>> {
        if !self.take_turn(now) {
            return self.editions.sign(&self.issuer.0);
        }
        self.editions.try_again();
        let mut yields_since = locked(&self.yields_since);
        let yields = self.issuer.0.stores.shared().is_some_and(|store| turn::is_asked(store, turn::Whom::Heartbeats))
            && now.uptime.since(*yields_since.get_or_insert(now.uptime)) < turn::LONGEST_US;
        if yields || self.is_listening() {
            *locked(&self.heartbeat_at) = now.uptime + RETRY_US;
            return Ok(None);
        }
        *yields_since = None;
        drop(yields_since);
        let time = Timestamp::from_unix_ms(now.wall_ms);
        if self.has_keys.load(Ordering::Relaxed) {
            // If it fails, the status shows the conflict.
            let _ = secrets::join_rival_keys(&self.issuer.0, time);
        }
        let caller = &mut locked(&self.caller);
        let heartbeat = match signing::answering_heartbeat(&self.issuer.0, caller, time, nonce()) {
            Err(no_key @ IssuerError::NoKey { .. }) => {
                delegate::heartbeats(&self.issuer.0, caller, time).and_then(|made| made.ok_or(no_key))
            }
            own => own.map(|own| vec![own]),
        };
        *locked(&self.silent) =
            if let Err(IssuerError::Silent(silent)) = &heartbeat { silent.clone() } else { Vec::new() };
        self.is_heartbeat_refused.store(heartbeat.as_ref().is_err_and(may_pass), Ordering::Relaxed);
        let cannot_sign = matches!(heartbeat, Err(IssuerError::Statement(StatementError::CannotSign(_))));
        self.is_key_unusable.store(cannot_sign, Ordering::Relaxed);
        match heartbeat.inspect_err(|error| self.retry_soon(now, error)) {
            Err(IssuerError::NothingToConfirm) => Ok(None),
            heartbeat => Ok(Some(Parcel { statements: heartbeat?, payloads: Vec::new() })),
        }
    }

    /// Records what the node knows, as [`Issuer::adopt`] does. With a shared store, news makes it wait up to two seconds.
    pub fn hear(&self, heard: &Heard) -> Result<()> {
        if (1..heard.0.trust.epoch()).contains(&self.heard_epoch.swap(heard.0.trust.epoch(), Ordering::Relaxed)) {
            // Devices forget the old epoch's heartbeat, and until the next one every bundle looks unconfirmed.
            *locked(&self.heartbeat_at) = Uptime::default();
        }
        self.editions.hear(&heard.0);
        self.has_keys.store(heard.0.releases.iter().any(|release| release.is_keys()), Ordering::Relaxed);
        if self.payload_losses.swap(heard.0.payload_losses, Ordering::Relaxed) != heard.0.payload_losses {
            // The node has dropped a payload, and may have no neighbour to fetch it from.
            self.start_over();
        }
        // The lock is held for as long as a silent store takes to fail, and the next call will do as well.
        if let Ok(mut cursor) = self.cursor.try_lock() {
            cursor.note_heard(&heard.0.releases);
        }
        let adopt = |Issuer(machine): &Issuer| machine.note(|state| heard.enter(machine, state));
        if self.issuer.shared_address().is_none() {
            return adopt(&self.issuer);
        }
        // The spare learns first, since a publication during an outage goes by it, and a store takes long to fail.
        let alone = self.issuer.without_store();
        let _ = adopt(&alone);
        adopt(&self.issuer).inspect_err(|_| drop(alone.finish()))?;
        // Until a decision is dated, a publication that begins long after it cannot tell that, and is refused.
        arrivals::conclude(&self.issuer.0, &arrivals::undated(&self.issuer.0.cached()?), || Ok(()))
    }

    fn retry_soon(&self, now: Now, error: &IssuerError) {
        if may_pass(error) || matches!(error, IssuerError::Silent(_)) {
            *locked(&self.heartbeat_at) = now.uptime + RETRY_US;
        }
    }

    fn take_turn(&self, now: Now) -> bool {
        let mut due_at = locked(&self.heartbeat_at);
        let is_due = *due_at <= now.uptime;
        if is_due {
            *due_at = now.uptime + HEARTBEAT_PERIOD_US;
        }
        is_due
    }
}

/// Whether it is a failure of the disk or the store, which may be over at the next try.
fn may_pass(error: &IssuerError) -> bool {
    matches!(error, IssuerError::Io { .. } | IssuerError::Locked(..) | IssuerError::Unavailable { .. })
}
