//! The sending side of a transfer: one stream for each payload that neighbours want, and their shares of the link.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use fastrand::Rng;

use super::feed::{Feed, finish_frame};
use super::spool::{Run, Spool};
use super::{LinkConfig, LinkId, LinkKind};
use crate::Uptime;
use crate::node::gather::Gather;
use crate::node::holding::tagged;
use crate::node::journal::runs;
use crate::node::state::State;
use crate::payload::{Branch, Geometry, PayloadId, Sheaf};
use crate::wire::{self, MAX_VOICE, Want};

const MAX_STREAMS: usize = 16;
const WORN_REPEATS: u64 = 6;
/// On a radio, a stream orders at most one sheaf in this time, after a burst.
const MINT_US: u64 = 20_000;
const MINT_BURST: u64 = 48;
/// A request lapses after this many intervals, and its insistence sooner.
const LIFETIME_INTERVALS: u64 = 16;
const PINNED_INTERVALS: u64 = 5;
/// Whole holders have voices from here up, so they never give way to one that only forwards.
const WHOLE_VOICE: u8 = 16;
/// By insistence: one holder in this many answers even though another is sending.
pub const PINNED_ONE_IN: [u32; 4] = [u32::MAX, 64, 8, 1];

/// A stream's claim on the link. The numbers are weights, so that even the lowest is never starved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    /// The asker would rather have something else that this device can also send.
    Later = 1,
    First = 16,
    /// Urgent, but sent many times over without a pause, so it may be a liar that keeps asking.
    Worn = 32,
    Urgent = 128,
}

impl Rank {
    fn cost(self, bytes: usize) -> u64 {
        bytes as u64 * Self::Urgent as u64 / self as u64
    }
}

enum Supply {
    Mint(Box<Feed>),
    /// The verified symbols of a payload that is not whole here, as far as the asker's map says that it lacks them.
    Forward {
        want: Option<Want>,
        leaves: VecDeque<Range<u32>>,
        spool: Spool,
    },
}

struct Stream {
    id: PayloadId,
    supply: Supply,
    voice: u8,
    has_started: bool,
    is_asked_anew: bool,
    start_at: Uptime,
    mints_paid_at: Uptime,
    expires_at: Uptime,
    pinned_until: Uptime,
    /// With the time until which a lower rank cannot replace it.
    rank: (Rank, Uptime),
    /// Airtime had so far, over the weight.
    pass: u64,
    sent_bytes: u64,
}

pub struct Server {
    link: LinkId,
    config: LinkConfig,
    interval_us: u64,
    streams: Vec<Stream>,
    held_until: Uptime,
}

/// What is known about a want apart from its bytes.
pub struct Request {
    pub now: Uptime,
    /// Whether an earlier want in the frame could be served.
    pub is_later: bool,
    pub backoff_us: u64,
}

impl Stream {
    fn free_at(&self) -> Uptime {
        self.start_at.max(Uptime(self.mints_paid_at.0.saturating_sub(MINT_BURST * MINT_US)))
    }

    fn send_at(&self) -> Option<Uptime> {
        let is_ready = match &self.supply {
            Supply::Mint(feed) => !self.has_started || self.is_asked_anew || feed.is_ready(),
            Supply::Forward { want, leaves, .. } => want.is_some() || !leaves.is_empty(),
        };
        is_ready.then_some(self.free_at())
    }
}

impl Server {
    pub fn new(link: LinkId, config: LinkConfig, interval_us: u64) -> Self {
        Self { link, config, interval_us, streams: Vec::new(), held_until: Uptime(0) }
    }

    pub fn is_idle(&self) -> bool {
        self.streams.is_empty()
    }

    pub fn send_at(&self) -> Option<Uptime> {
        self.streams.iter().filter_map(Stream::send_at).min().map(|at| at.max(self.held_until))
    }

    pub fn drop_lapsed(&mut self, state: &State, now: Uptime) {
        self.streams.retain(|stream| {
            let is_sound = match stream.supply {
                Supply::Mint(_) => state.is_whole(stream.id),
                Supply::Forward { .. } => state.gather(stream.id).is_some(),
            };
            is_sound && stream.expires_at > now
        });
    }

    /// A wire has one peer, whose every frame of wants replaces the last. On a shared link that would let a liar
    /// cancel others' requests, so there they only ever add up.
    pub fn forget_requests(&mut self) {
        for stream in &mut self.streams {
            if let Supply::Mint(feed) = &mut stream.supply {
                feed.owed.clear();
            }
            stream.rank.1 = Uptime(0);
        }
    }

    /// Returns whether this device has anything for the want.
    pub fn hear(&mut self, state: &mut State, want: Want, request: &Request, rng: &mut Rng) -> bool {
        let Some((&id, holding)) = state.holdings.range(tagged(&want.tag)).next() else { return false };
        let (spec, geometry, now) = (holding.spec, holding.spec.geometry(), request.now);
        let (is_whole, touched) = (holding.gather().is_none(), [u64::from_le_bytes(want.touched), holding.received]);
        if want.first_block >= geometry.blocks
            || holding.gather().is_some_and(|gather| gather.kept(mapped(&want, &geometry)).next().is_none())
        {
            return false;
        }
        self.drop_lapsed(state, now);
        let place = self.streams.iter().position(|stream| stream.id == id).unwrap_or_else(|| {
            if self.streams.len() == MAX_STREAMS {
                self.streams.sort_by_key(|stream| std::cmp::Reverse((stream.rank.0, stream.expires_at)));
                self.streams.pop();
                state.counters.refused.stream_evicted += 1;
            }
            let (supply, voice, delay_us) = if is_whole {
                (
                    Supply::Mint(Feed::new(&spec, self.link, &self.config, touched, rng).into()),
                    rng.u8(WHOLE_VOICE..=MAX_VOICE),
                    0,
                )
            } else {
                // Whole holders go first, as what they send is new to everyone.
                let delay_us = if request.backoff_us > 0 { self.interval_us } else { 0 };
                (
                    Supply::Forward { want: None, leaves: VecDeque::new(), spool: Spool::default() },
                    rng.u8(..WHOLE_VOICE),
                    delay_us,
                )
            };
            self.streams.push(Stream {
                id,
                supply,
                voice,
                has_started: false,
                is_asked_anew: true,
                start_at: now + request.backoff_us + delay_us,
                sent_bytes: 0,
                mints_paid_at: now,
                expires_at: now,
                pinned_until: now,
                rank: (Rank::Later, now),
                pass: self.streams.iter().map(|stream| stream.pass).min().unwrap_or(0),
            });
            self.streams.len() - 1
        });

        let is_worn = self.streams[place].sent_bytes > WORN_REPEATS * spec.len.max(self.config.mtu as u64);
        let is_urgent = want.urgent && state.for_links().0.may_be_urgent(id);
        let rank = if request.is_later {
            Rank::Later
        } else if is_urgent && is_worn {
            Rank::Worn
        } else if is_urgent {
            Rank::Urgent
        } else {
            Rank::First
        };
        let least_pass = self.streams.iter().map(|stream| stream.pass).min().unwrap_or(0);
        let stream = &mut self.streams[place];
        // What it was charged at a lower rank must not hold it back now.
        stream.pass = stream.pass.min(least_pass + rank.cost(self.config.mtu));
        stream.expires_at = now + request.backoff_us + LIFETIME_INTERVALS * self.interval_us;
        if rank >= stream.rank.0.min(Rank::Worn) || stream.rank.1 <= now {
            stream.rank = (rank, stream.expires_at);
        }
        if !request.is_later
            && PINNED_ONE_IN.get(usize::from(want.insistence)).is_none_or(|one_in| rng.u32(..*one_in) == 0)
        {
            stream.pinned_until = now + request.backoff_us + PINNED_INTERVALS * self.interval_us;
        }
        match &mut stream.supply {
            Supply::Mint(feed) => {
                // After a pause, the asker may have none of the nodes that recent frames ended at.
                if !feed.is_ready() {
                    feed.spool.restart();
                }
                for (block, symbols) in asked(&want, &geometry, &self.config) {
                    feed.owed.entry(block).and_modify(|owed| *owed = symbols.max(*owed)).or_insert(symbols);
                }
                stream.is_asked_anew = true;
            }
            Supply::Forward { want: waiting, leaves, .. } if leaves.is_empty() => *waiting = Some(want),
            Supply::Forward { .. } => {}
        }
        true
    }

    /// Gives way to a neighbour that is sending, unless an asker has insisted. The stream only waits until
    /// `resume_at`, so a liar has to keep talking to keep it quiet.
    #[inline]
    pub fn overhear(
        &mut self,
        now: Uptime,
        tag: [u8; 2],
        voice: u8,
        branch: &Branch<'_>,
        mut resume_at: impl FnMut() -> Uptime,
    ) {
        for stream in self.streams.iter_mut().filter(|stream| stream.pinned_until <= now) {
            let is_outranked = voice > stream.voice || (!stream.has_started && voice >= WHOLE_VOICE.min(stream.voice));
            let is_rival = stream.id.tag() == tag && is_outranked;
            if is_rival || (stream.rank.0 == Rank::Later && stream.id.tag() != tag) {
                (stream.start_at, stream.has_started) = (resume_at(), false);
            }
            match &mut stream.supply {
                Supply::Mint(feed) if is_rival => feed.sent_by_another(branch),
                Supply::Forward { want, leaves, .. } if is_rival => (*want, *leaves) = Default::default(),
                _ => {}
            }
        }
    }

    /// Keeps every stream waiting, pinned or not.
    pub fn hold_off(&mut self, until: Uptime) {
        self.held_until = self.held_until.max(until);
    }

    /// While new symbols of a payload are coming in, someone is sending what this device's neighbours lack too.
    pub fn stop_forwarding(&mut self, id: PayloadId) {
        self.streams.retain(|stream| stream.id != id);
    }

    pub fn minted(&mut self, id: PayloadId, sheaf: &Arc<Sheaf>) {
        for stream in self.streams.iter_mut().filter(|stream| stream.id == id) {
            if let Supply::Mint(feed) = &mut stream.supply {
                feed.minted(sheaf);
            }
        }
    }

    /// A sheaf takes milliseconds to mint, and a liar could ask for one symbol of each. Honest streams use most of
    /// every sheaf, and never come near this limit.
    fn charge_for_mints(&mut self, now: Uptime) {
        for stream in &mut self.streams {
            if let Supply::Mint(feed) = &mut stream.supply
                && feed.mints > 0
            {
                let cost_us = MINT_US.min(self.config.airtime_us(usize::from(feed.spec.symbol_size) * 64));
                stream.mints_paid_at = stream.mints_paid_at.max(now) + std::mem::take(&mut feed.mints) * cost_us;
            }
        }
    }

    pub fn poll(&mut self, state: &mut State, now: Uptime, out: &mut Vec<u8>) {
        if now < self.held_until {
            return;
        }
        for stream in self.streams.iter_mut().filter(|stream| stream.free_at() <= now) {
            match &mut stream.supply {
                Supply::Mint(feed) if !stream.has_started || stream.is_asked_anew => {
                    let (view, mut effects) = state.for_links();
                    feed.refill(view, &mut effects)
                }
                Supply::Mint(_) => {}
                Supply::Forward { want, leaves, .. } => {
                    if let (Some(want), Some(gather)) = (want.take(), state.gather(stream.id)) {
                        *leaves = to_forward(gather, &want, &self.config, self.interval_us);
                    }
                }
            }
            (stream.has_started, stream.is_asked_anew) = (true, false);
        }
        self.charge_for_mints(now);
        let due = self.streams.iter().enumerate().filter(|(_, stream)| stream.send_at().is_some_and(|at| at <= now));
        let Some((place, _)) = due.min_by_key(|(_, stream)| (stream.pass, std::cmp::Reverse(stream.rank.0))) else {
            return;
        };
        let stream = &mut self.streams[place];
        if self.config.kind == LinkKind::Shared {
            wire::write_voice(out, stream.voice);
        }
        let goes_on = match &mut stream.supply {
            Supply::Mint(feed) => {
                let (view, mut effects) = state.for_links();
                feed.write(view, &mut effects, self.config.mtu, out)
            }
            Supply::Forward { leaves, spool, .. } => {
                forward(state, stream.id, leaves, spool, self.config.mtu, out).is_some()
            }
        };
        if !goes_on {
            self.streams.remove(place);
            return out.clear();
        }
        // A stream that had nothing to send saves up no claim.
        let pass = stream.pass;
        stream.sent_bytes += out.len() as u64;
        stream.pass += stream.rank.0.cost(out.len());
        self.streams.iter_mut().for_each(|stream| stream.pass = stream.pass.max(pass));
    }
}

/// How many symbols to send of each block. A short request gets more than it asks for, because a loss would
/// otherwise cost a round trip; a long one is topped up by later wants while it is being served.
fn asked(want: &Want, geometry: &Geometry, config: &LinkConfig) -> impl Iterator<Item = (u32, u32)> {
    let total: usize = want.needs.iter().map(|need| usize::from(*need)).sum();
    let is_short = config.kind == LinkKind::Shared && total * geometry.symbol_size <= 32 * config.mtu;
    let needs = (want.first_block..geometry.blocks).zip(&want.needs).filter(|(_, need)| **need > 0);
    let most = geometry.block_symbols;
    needs.map(move |(block, need)| {
        let need = u32::from(*need).min(most);
        (block, need + 1 + if is_short { need / 4 } else { 0 })
    })
}

/// The leaves that a want's map speaks of.
fn mapped(want: &Want, geometry: &Geometry) -> Range<u32> {
    let end = want.runs.iter().fold(want.window, |end, run| end.saturating_add(*run));
    want.window.min(geometry.leaves())..end.min(geometry.leaves())
}

fn to_forward(gather: &Gather, want: &Want, config: &LinkConfig, interval_us: u64) -> VecDeque<Range<u32>> {
    let geometry = gather.geometry;
    let mut quota: std::collections::BTreeMap<u32, u32> = asked(want, &geometry, config).collect();
    let stretches = want.runs.iter().scan(want.window.min(geometry.leaves()), |end, run| {
        let start = std::mem::replace(end, end.saturating_add(*run).min(geometry.leaves()));
        Some(start..*end)
    });
    let is_needed = |leaf: &u32| {
        let left = quota.get_mut(&geometry.block_of(*leaf)).filter(|left| **left > 0);
        left.map(|left| *left -= 1).is_some()
    };
    let most = (config.bytes_in(4 * interval_us) / geometry.symbol_size as u64).max(256) as usize;
    let leaves: Vec<u32> =
        stretches.step_by(2).flat_map(|lacked| gather.kept(lacked)).filter(is_needed).take(most).collect();
    runs(&leaves, geometry.block_leaves()).collect()
}

fn forward(
    state: &mut State,
    id: PayloadId,
    leaves: &mut VecDeque<Range<u32>>,
    spool: &mut Spool,
    mtu: usize,
    out: &mut Vec<u8>,
) -> Option<()> {
    let (gather, next) = (state.holdings.get(&id)?.gather()?, leaves.front_mut()?);
    // A failed solve may have thrown symbols out since the list was made.
    let limit =
        next.clone().take(mtu / gather.geometry.symbol_size).take_while(|leaf| gather.symbol(*leaf).is_some()).count();
    let run = Run { id, geometry: gather.geometry, leaves: next.clone(), limit: limit as u32 };
    let written = (limit > 0).then(|| spool.write(&run, &gather.tree, mtu - out.len(), out))?;
    next.start += finish_frame(written, &mut state.counters, out, |leaves, out| {
        leaves.filter_map(|leaf| gather.symbol(leaf)).for_each(|symbol| out.extend_from_slice(symbol));
    })?;
    leaves.pop_front_if(|run| Range::is_empty(run));
    Some(())
}
