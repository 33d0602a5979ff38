//! The sending side of transfers: one stream for each payload that neighbours ask for, whoever asks.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use fastrand::Rng;

use super::fair::Flow;
use super::forward::Forwarder;
use super::proofs::ProofPlanner;
use super::radio::newcomer::Newcomer;
use super::radio::tenure::Tenure;
use super::source::SymbolSource;
use super::tuning::{ANCHOR_FRAMES, DEFERRED_AIRTIMES, LONGEST_SILENCE_US, MAX_STREAMS, Timing, WORN_REPEATS, weight};
use super::{Context, LinkId, Traffic};
use crate::Uptime;
use crate::node::holding::Holding;
use crate::payload::{Branch, PayloadId, PayloadSpec, SUBTREE_LEAVES, Subtree};
use crate::wire::{self, Priority, Request};

/// Minting a subtree takes milliseconds, and a liar could ask for one symbol of each. So each is charged the airtime
/// of a quarter of its symbols, after a burst. Honest streams never come near that.
const MINT_BURST: u64 = 48;
/// How much later than it says a fast wire's request may have been made. A slow wire sends little in this time.
const DOUBT_US: u64 = 25_000;
/// A stream has had its turn to go first once it has sent its payload this many times over, and has run for this long.
const TURN_PASSES: u64 = 2;
const TURN_US: u64 = 30_000_000;

/// What a link owes of one payload, to all who have asked for it.
pub struct Stream {
    pub spec: PayloadSpec,
    supply: Supply,
    /// On a shared link: whether this device is one of the payload's senders.
    pub tenure: Option<Tenure>,
    pub flow: Flow,
    pub priority: Priority,
    /// Until then, a request cannot lower the priority.
    priority_until: Uptime,
    /// When the stream is forgotten, unless another request comes.
    pub lapses_at: Uptime,
    /// See [`View::rank`].
    rank: usize,
    /// On a wire: its place among the urgent requests. The only asker can choose the order, since it harms no other.
    pub place: usize,
    sent_bytes: u64,
    sent_frames: u64,
    began_at: Uptime,
    /// On a shared link: whether the link has carried the payload many times over, whoever sent it.
    pub is_worn_on_air: bool,
    /// On a shared link: until when it would rather leave the air to something else.
    pub deferred_until: Uptime,
    /// On a shared link: judges the symbols of other senders.
    newcomer: Option<Box<Newcomer>>,
    sent_at: Uptime,
    /// When symbols were sent, of which block, and how many.
    in_flight: VecDeque<(Uptime, u32, u32)>,
    /// What was owed until the last [`Self::cancel`].
    cancelled: BTreeMap<u32, u32>,
    /// On a shared link: when each block was last asked for.
    asked_at: BTreeMap<u32, Uptime>,
    /// When the supply should next be topped up.
    refill_at: Option<Uptime>,
    mints_paid_at: Uptime,
    is_ready: bool,
    /// On a wire: whether the last request had a map.
    was_mapped: bool,
    shortest: Shortest,
}

/// The request of the asker that is nearest to the end, in symbols.
#[derive(Default)]
struct Shortest {
    asked: u64,
    /// Those that are yet to be sent.
    left: u64,
}

/// Where a stream's symbols come from. A whole payload is minted from, and a partial one forwards the symbols that it
/// has.
enum Supply {
    Mint(Box<SymbolSource>),
    Forward(Box<Forwarder>),
}

pub struct Streams {
    link: LinkId,
    /// Decides where in a payload's leaves a stream starts.
    seed: u64,
    pub all: Vec<Stream>,
}

impl Supply {
    fn owed(&mut self) -> &mut BTreeMap<u32, u32> {
        match self {
            Self::Mint(source) => &mut source.owed,
            Self::Forward(forwarder) => &mut forwarder.owed,
        }
    }

    fn debts(&self) -> &BTreeMap<u32, u32> {
        match self {
            Self::Mint(source) => &source.owed,
            Self::Forward(forwarder) => &forwarder.owed,
        }
    }

    fn owing(&self) -> impl Iterator<Item = u32> {
        self.debts().iter().filter(|(_, owed)| **owed > 0).map(|(block, _)| *block)
    }

    fn owed_symbols(&self) -> u64 {
        self.debts().values().map(|owed| u64::from(*owed)).sum()
    }

    fn proofs(&mut self) -> &mut ProofPlanner {
        match self {
            Self::Mint(source) => &mut source.proofs,
            Self::Forward(forwarder) => &mut forwarder.proofs,
        }
    }
}

impl Streams {
    pub fn new(link: LinkId, seed: u64) -> Self {
        Self { link, seed, all: Vec::new() }
    }

    fn supply(cx: &Context<'_>, link: LinkId, seed: u64, holding: &Holding, touched: u64, timing: &Timing) -> Supply {
        if holding.partial().is_some() {
            return Supply::Forward(Box::default());
        }
        let mut rng = Rng::with_seed(seed ^ touched ^ u64::from_le_bytes(holding.spec.id.tag()));
        let (touched, commons_seed) = ([touched, holding.received], cx.effects.mints.commons.seed());
        Supply::Mint(SymbolSource::new(&holding.spec, link, &timing.config, touched, commons_seed, &mut rng).into())
    }

    pub fn link(&self) -> LinkId {
        self.link
    }

    /// Later streams of a payload start at other leaves than earlier ones did.
    pub fn reseed(&mut self, seed: u64) {
        self.seed = seed;
    }

    /// The stream of a payload, which is begun if there is none.
    pub fn entry(
        &mut self,
        cx: &mut Context<'_>,
        timing: &Timing,
        holding: &Holding,
        request: &Request,
    ) -> &mut Stream {
        let now = cx.now;
        self.all.retain(|stream| stream.lapses_at > now);
        let place = self.all.iter().position(|stream| stream.spec.id == holding.spec.id).unwrap_or_else(|| {
            // One that still owes symbols stays, or requests in turn could evict each before it had sent any.
            let answered = self.all.iter().enumerate().filter(|(_, stream)| !stream.is_owing());
            let least = answered.min_by_key(|(_, stream)| (stream.priority, stream.lapses_at));
            if let Some((place, _)) = least.filter(|_| self.all.len() >= MAX_STREAMS) {
                self.all.remove(place);
                cx.effects.counters.refused.stream_evicted += 1;
            }
            self.all.push(Stream {
                spec: holding.spec,
                supply: Self::supply(cx, self.link, self.seed, holding, u64::from_le_bytes(request.touched), timing),
                tenure: None,
                flow: Flow::default(),
                priority: Priority::Carried,
                priority_until: now,
                lapses_at: now,
                rank: cx.view.rank(holding.spec.id),
                place: 0,
                sent_bytes: 0,
                sent_frames: 0,
                began_at: now,
                is_worn_on_air: false,
                deferred_until: Uptime(0),
                newcomer: None,
                sent_at: now,
                in_flight: VecDeque::new(),
                cancelled: BTreeMap::new(),
                asked_at: BTreeMap::new(),
                refill_at: None,
                mints_paid_at: now,
                is_ready: false,
                was_mapped: false,
                shortest: Shortest::default(),
            });
            self.all.len() - 1
        });
        &mut self.all[place]
    }

    /// [`Self::entry`] on a wire. Its asker leaves the map out once most symbols come twice, which for minted ones means
    /// that another sender has been at the same leaves. The stream then goes on elsewhere.
    pub fn wire_entry(
        &mut self,
        cx: &mut Context<'_>,
        timing: &Timing,
        holding: &Holding,
        request: &Request,
    ) -> &mut Stream {
        let (link, seed, is_mapped) = (self.link, self.seed, request.map.len > 0);
        let stream = self.entry(cx, timing, holding, request);
        if std::mem::replace(&mut stream.was_mapped, is_mapped) && !is_mapped && !stream.is_forwarding() {
            let supply = Self::supply(cx, link, seed, holding, u64::from_le_bytes(request.touched), timing);
            *stream.supply.owed() = std::mem::take(std::mem::replace(&mut stream.supply, supply).owed());
            stream.is_ready = false;
        }
        stream
    }

    /// Follows the payloads: a stream ends with its payload, and mints once that is whole.
    pub fn on_change(&mut self, cx: &Context<'_>, timing: &Timing) {
        let (now, view) = (cx.now, cx.view);
        self.all.retain_mut(|stream| {
            let Some(holding) = view.holdings.get(&stream.spec.id) else { return false };
            if holding.partial().is_some() != stream.is_forwarding() {
                let owed = match &stream.supply {
                    // A peer that has helped to make the payload whole has probably finished too. If not, it asks again.
                    Supply::Forward(forwarder) if forwarder.is_fed_by_asker => BTreeMap::new(),
                    _ => std::mem::take(stream.supply.owed()),
                };
                (stream.supply, stream.is_ready) = (Self::supply(cx, self.link, self.seed, holding, 0, timing), false);
                *stream.supply.owed() = owed;
            }
            (stream.rank, stream.refill_at) = (view.rank(stream.spec.id), Some(now));
            stream.lapses_at > now
        });
    }

    pub fn minted(&mut self, id: PayloadId, subtree: &Arc<Subtree>) {
        for stream in self.all.iter_mut().filter(|stream| stream.spec.id == id) {
            if let Supply::Mint(source) = &mut stream.supply {
                source.minted(subtree);
                stream.refill_at = Some(Uptime(0));
            }
        }
    }

    /// Keeps leaves that came from a wire's peer from being forwarded back to it: split horizon.
    pub fn skip(&mut self, id: PayloadId, leaves: Range<u32>) {
        let supply = self.all.iter_mut().find(|stream| stream.spec.id == id).map(|stream| &mut stream.supply);
        if let Some(Supply::Forward(forwarder)) = supply {
            forwarder.skip(leaves);
        }
    }

    /// Lets go of a subtree. Returns whether a stream had it.
    pub fn evict(&mut self, id: PayloadId, index: u32) -> bool {
        let Some(stream) = self.all.iter_mut().find(|stream| stream.spec.id == id) else { return false };
        let Supply::Mint(source) = &mut stream.supply else { return false };
        let had_it = source.evict(index);
        if had_it {
            (stream.is_ready, stream.refill_at) = (false, Some(Uptime(0)));
        }
        had_it
    }

    /// Each stream that `takes_part`, with its weight. Streams finish soonest one at a time, so of those that are not worn
    /// the most pressing goes first, and of those that have not had their turn the one that is least work. That is judged by
    /// what was signed, since an asker can claim to be nearly done.
    pub fn weighted(
        &self,
        timing: &Timing,
        takes_part: impl Fn(&Stream) -> bool,
    ) -> impl Iterator<Item = (usize, f64)> {
        let all = Vec::from_iter(self.all.iter().enumerate().filter(|(_, stream)| takes_part(stream)));
        let order = |(_, stream): &&(_, &Stream)| {
            (
                std::cmp::Reverse(stream.priority),
                stream.has_run(TURN_PASSES),
                stream.place,
                stream.rank,
                stream.spec.len,
            )
        };
        let is_fresh = |stream: &Stream| !stream.is_worn(timing) && !stream.has_run(WORN_REPEATS);
        let first = all.iter().filter(|(_, stream)| is_fresh(stream)).min_by_key(order).map(|first| first.0);
        all.into_iter().map(move |(place, stream)| {
            let weight = match stream.priority {
                Priority::Urgent => weight::URGENT,
                Priority::Taken => weight::TAKEN,
                Priority::Carried => weight::CARRIED,
            };
            let factor = match first {
                Some(first) if first == place => weight::FIRST,
                Some(_) if stream.priority == Priority::Urgent || stream.is_long_haul(timing) => {
                    weight::URGENT_BESIDE_FIRST
                }
                _ => 1.0,
            };
            (place, weight * factor)
        })
    }
}

impl Stream {
    pub fn is_forwarding(&self) -> bool {
        matches!(self.supply, Supply::Forward(_))
    }

    /// Whether symbols that were asked for are at hand.
    pub fn is_ready(&self) -> bool {
        self.is_ready
    }

    /// Whether no newest release has the payload.
    pub fn is_superseded(&self) -> bool {
        self.rank == usize::MAX
    }

    pub fn is_owing(&self) -> bool {
        self.supply.owing().next().is_some()
    }

    pub fn is_preferred(&self, now: Uptime) -> bool {
        self.tenure.as_ref().is_some_and(|tenure| tenure.is_preferred(now))
    }

    pub fn can_send(&self) -> bool {
        self.is_ready && self.tenure.as_ref().is_none_or(Tenure::has_credit)
    }

    /// Whether this device alone has sent the payload so often that it may be feeding a liar.
    fn is_spent(&self, timing: &Timing) -> bool {
        self.sent_bytes > WORN_REPEATS * self.spec.len.max(timing.short_bytes())
    }

    /// Whether it has sent its payload so many times over, and for a turn's time. Wear is counted in airtime, so where a
    /// device gets little of the air it would take too long to end a turn.
    fn has_run(&self, passes: u64) -> bool {
        self.sent_bytes > passes * self.spec.len && self.sent_at.since(self.began_at) > TURN_US
    }

    /// Whether the payload takes longer than the link's patience, and has been wanted for minutes. It is then weighted
    /// as if urgent beside the first, or it would crawl while a liar wears out each of the others in turn.
    fn is_long_haul(&self, timing: &Timing) -> bool {
        self.sent_at.since(self.began_at) > LONGEST_SILENCE_US
            && self.spec.len > timing.config.bytes_in(timing.patience_us())
    }

    pub fn is_worn(&self, timing: &Timing) -> bool {
        self.is_worn_on_air || self.is_spent(timing)
    }

    /// A stream that may be feeding a liar cannot use a budget's reserve.
    pub fn traffic(&self, timing: &Timing) -> Traffic {
        Traffic::of(self.priority == Priority::Urgent && !self.is_spent(timing))
    }

    /// The least that would finish the payload for some asker, by what askers say.
    pub fn lacked_bytes(&self, timing: &Timing) -> u64 {
        let owed = self.supply.owed_symbols();
        self.without_spares(if self.shortest.left > 0 { self.shortest.left.min(owed) } else { owed }, timing)
    }

    /// What that asker lacked when it asked, if it may yet ask again for symbols that were lost.
    pub fn asked_bytes(&self, timing: &Timing) -> Option<u64> {
        let is_served = !self.is_forwarding() && self.traffic(timing) == Traffic::Urgent;
        (is_served && self.shortest.asked > 0).then(|| self.without_spares(self.shortest.asked, timing))
    }

    /// The bytes of so many symbols, less the most that a request adds for losses, and at least one symbol's.
    fn without_spares(&self, symbols: u64, timing: &Timing) -> u64 {
        let symbol_bytes = u64::from(self.spec.symbol_size);
        let spare_bytes = if self.tenure.is_some() { timing.config.brief_bytes() } else { symbol_bytes };
        (symbols * symbol_bytes).saturating_sub(spare_bytes).max(symbol_bytes).min(self.spec.len)
    }

    /// Takes a request on a shared link, and stops owing the blocks that nobody has named for `patience_us`. Others have
    /// sent them, or their askers have left.
    pub fn keep_asked_blocks(&mut self, now: Uptime, request: &Request, patience_us: u64) {
        let blocks = (request.first_block..self.spec.geometry().blocks).zip(&request.needs);
        self.asked_at.extend(blocks.filter(|(_, need)| **need > 0).map(|(block, _)| (block, now)));
        self.asked_at.retain(|_, at| now.since(*at) < patience_us);
        self.supply.owed().retain(|block, _| self.asked_at.contains_key(block));
    }

    /// Makes the next frames useful to an asker that has heard none before.
    pub fn restart_proofs(&mut self) {
        self.supply.proofs().restart();
        self.sent_frames = 0;
    }

    /// Gives the next frame a whole proof, if one fits.
    pub fn prove_in_full(&mut self) {
        self.supply.proofs().forget_recent();
    }

    /// Leaves the air to something better, for a few times the airtime that it has just been seen to use.
    pub fn defer(&mut self, now: Uptime, airtime_us: u64, timing: &Timing) {
        let until = self.deferred_until.max(now) + DEFERRED_AIRTIMES * airtime_us;
        self.deferred_until = until.min(now + timing.round_us());
    }

    /// If another sender's branch is genuine and new, returns how many of its bytes would help this stream's askers.
    pub fn overhear(&mut self, branch: &Branch<'_>) -> Option<usize> {
        let newcomer = self.newcomer.get_or_insert_with(|| Newcomer::new(&self.spec).into());
        Some(newcomer.hear(branch, self.supply.owing())? as usize * usize::from(self.spec.symbol_size))
    }

    pub fn send_at(&self, timing: &Timing) -> Option<Uptime> {
        if self.can_send() {
            // On a wire, a small payload that has gone round many times need not go round more often than askers try
            // again. On a shared link the governor sees to that.
            let repeat_us =
                timing.pressing(0).max_us * timing.config.mtu as u64 / self.spec.len.max(2 * timing.config.mtu as u64);
            return Some(if self.is_worn(timing) && self.tenure.is_none() {
                self.sent_at + repeat_us
            } else {
                Uptime(0)
            });
        }
        let turn_at = self.tenure.as_ref().filter(|_| self.is_ready).and_then(Tenure::due_at);
        self.refill_at.into_iter().chain(turn_at).min()
    }

    /// Takes a request that shows nothing sent after `as_of`. It only ever adds to what is owed, so that a false one
    /// cannot cancel another. Returns whether this device has anything for it.
    pub fn hear(&mut self, cx: &Context<'_>, request: &Request, as_of: Uptime) -> bool {
        let (now, geometry) = (cx.now, self.spec.geometry());
        let may_be_urgent = || cx.view.may_be_urgent(self.spec.id);
        let priority =
            if request.priority == Priority::Urgent && !may_be_urgent() { Priority::Taken } else { request.priority };
        if priority >= self.priority || self.priority_until <= now {
            (self.priority, self.priority_until) = (priority, self.lapses_at);
        }
        self.refill_at = Some(now);
        let asked: u64 = request.needs.iter().map(|need| u64::from(*need)).sum();
        if self.shortest.left == 0 || (1..self.shortest.left).contains(&asked) {
            self.shortest = Shortest { asked, left: asked };
        }
        if let (Supply::Mint(source), Some(_)) = (&mut self.supply, &self.tenure)
            && geometry.blocks > 1
            && 2 * asked * u64::from(self.spec.symbol_size) < self.spec.len
        {
            let needs = (request.first_block..geometry.blocks).zip(&request.needs);
            source.favoured = needs.max_by_key(|(_, need)| **need).map(|(block, _)| block);
        }
        // After a pause, the asker may have none of the nodes that recent proofs ended at. A wire's report that only
        // interrupts the stream may come between any two frames, so it starts nothing again that takes whole frames.
        let is_interrupted = self.cancelled.values().any(|owed| *owed > 0);
        let keeps_anchors = is_interrupted && self.supply.proofs().uses_anchors();
        if !self.can_send() && !keeps_anchors {
            self.restart_proofs();
        }
        if self.is_forwarding() && request.map.len == 0 && self.tenure.is_none() {
            return false;
        }
        while self.in_flight.pop_front_if(|(at, ..)| *at < as_of).is_some() {}
        for (block, need) in (request.first_block..geometry.blocks).zip(&request.needs) {
            let sent_since = |since: Uptime| -> u32 {
                self.in_flight.iter().filter(|sent| sent.1 == block && sent.0 >= since).map(|sent| sent.2).sum()
            };
            // More than a block's leaves could only be repeats.
            let need = u32::from(*need).min(geometry.block_leaves() / 4);
            // The oldest of what counts as in flight may have arrived, so that must not lower what was owed before.
            let (least, most) = [as_of, as_of + DOUBT_US].map(|since| need.saturating_sub(sent_since(since))).into();
            let need = self.cancelled.remove(&block).unwrap_or(0).clamp(least, most);
            if need > 0 {
                self.supply.owed().entry(block).and_modify(|owed| *owed = need.max(*owed)).or_insert(need);
            }
        }
        let (Supply::Forward(forwarder), Some(partial)) = (&mut self.supply, cx.view.partial(self.spec.id)) else {
            return true;
        };
        let is_chosen = self.tenure.as_ref().is_none_or(|tenure| tenure.is_chosen_by(request));
        forwarder.hear(partial, &request.map, as_of, is_chosen);
        forwarder.next(partial).is_some()
    }

    /// Forgets what is owed, and at what priority.
    pub fn cancel(&mut self) {
        self.cancelled = std::mem::take(self.supply.owed());
        (self.priority_until, self.is_ready, self.shortest) = (Uptime(0), false, Shortest::default());
    }

    /// Tops up the supply, if that is due or the commons has dropped the subtree that it was sending.
    pub fn refill(&mut self, cx: &mut Context<'_>, timing: &Timing) {
        let now = cx.now;
        let has_lost = || self.is_ready && matches!(&self.supply, Supply::Mint(source) if source.has_lost_subtree());
        if self.refill_at.take_if(|at| *at <= now).is_none() && !has_lost() {
            return;
        }
        match &mut self.supply {
            Supply::Mint(source) => {
                let cost_us =
                    timing.config.airtime_us(usize::from(self.spec.symbol_size) * SUBTREE_LEAVES as usize / 4);
                self.mints_paid_at = self.mints_paid_at.max(now) + std::mem::take(&mut source.mints) * cost_us;
                let free_at = self.mints_paid_at.earlier_by(MINT_BURST * cost_us);
                if free_at <= now {
                    source.keep_ahead_of(&timing.config);
                    source.refill(now, cx.view, &mut cx.effects);
                }
                (self.is_ready, self.refill_at) =
                    (free_at <= now && source.is_ready(), Some(free_at).filter(|at| *at > now));
            }
            Supply::Forward(forwarder) => {
                let partial = cx.view.partial(self.spec.id);
                partial.into_iter().for_each(|partial| forwarder.refill(partial));
                self.is_ready = partial.is_some_and(|partial| forwarder.next(partial).is_some());
                // Symbols may come by any link, so it looks for them, ever less often while none come.
                let is_waiting = !self.is_ready && self.is_owing();
                self.refill_at = is_waiting.then(|| now + timing.slot_us.max(now.since(self.sent_at) / 4));
            }
        }
    }

    /// Writes one frame. Returns false if the stream's symbols do not fit the link.
    pub fn write(&mut self, cx: &mut Context<'_>, timing: &Timing, out: &mut Vec<u8>) -> bool {
        let (now, mtu) = (cx.now, timing.config.mtu);
        self.tenure.iter().filter_map(Tenure::label).for_each(|label| wire::write_label(out, label));
        let before = self.supply.owed().clone();
        // A short answer would be over before its proofs' upper nodes came round again.
        let owed_bytes = self.supply.owed_symbols() * u64::from(self.spec.symbol_size);
        if owed_bytes <= timing.short_bytes() && self.sent_frames % ANCHOR_FRAMES == ANCHOR_FRAMES - 1 {
            self.supply.proofs().restart();
        }
        self.sent_frames += 1;
        let is_written = match &mut self.supply {
            Supply::Mint(source) => source.write(cx, mtu, out),
            Supply::Forward(forwarder) => cx.view.partial(self.spec.id).is_some_and(|partial| {
                forwarder.write(now, self.spec.id, partial, mtu, cx.effects.counters, out).is_some()
            }),
        };
        if !is_written {
            out.clear();
            return false;
        }
        let has_symbols = before != *self.supply.owed();
        for (block, owed) in before {
            let sent = owed.saturating_sub(self.supply.owed().get(&block).copied().unwrap_or(0));
            self.shortest.left = self.shortest.left.saturating_sub(sent.into());
            match self.in_flight.back_mut() {
                _ if sent == 0 => {}
                Some((at, last, count)) if *last == block && now.since(*at) < timing.slot_us / 8 => *count += sent,
                _ => self.in_flight.push_back((now, block, sent)),
            }
        }
        (self.sent_bytes, self.sent_at, self.refill_at) = (self.sent_bytes + out.len() as u64, now, Some(now));
        self.refill(cx, timing);
        let is_done = !self.is_owing();
        self.tenure.iter_mut().for_each(|tenure| tenure.sent(if has_symbols { out.len() } else { 0 }, is_done));
        true
    }
}
