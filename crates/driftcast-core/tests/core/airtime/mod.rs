//! The ceiling and the guaranteed rate of docs/threat-model.md, against whatever frames a neighbour sends.

mod channel;
mod liar;

use std::sync::LazyLock;

use driftcast_core::node::LinkConfig;
use driftcast_core::payload::PayloadSpec;
use driftcast_core::wire::{self, Advert, Request};
use proptest::prelude::*;
use proptest::sample;
use proptest::test_runner::RngSeed;

use self::channel::{Channel, Sent, airtime_us};
use self::liar::{Liar, Lie, Script, muzzling, pestering, script};
use crate::rig::*;

/// The share of the air that the guaranteed rate keeps for fresh payloads, and for worn ones. The first exceeds the
/// windows' share, so it is also the most that one holder's symbols take.
const FRESH_GUARANTEE: f64 = 2.0 / 3.0;
const WORN_GUARANTEE: f64 = 0.45;
/// The most that the symbols of several holders take, and the most that their chatter does.
const CROWD_CEILING: f64 = 0.75;
const CHATTER_CEILING: f64 = 0.25;
/// A payload is fresh until the link has carried it this many times.
const FRESH_PASSES: u64 = 3;
/// The longest that a holder leaves an asker to a sender whom that asker does not hear.
const LONGEST_COVER_US: u64 = 240 * SECOND;
/// No visit may take longer, whatever the guaranteed rate allows.
const PROMISED_US: u64 = 600 * SECOND;

/// The ceiling is watched for the airtime of this many full frames, which is several bursts.
const RUN_FRAMES: u64 = 15_000;

/// The bytes of each payload, and whether it is urgent. The last has two blocks.
const SHAPES: [(usize, bool); 6] =
    [(3_000, true), (60_000, true), (20_000, false), (700_000, false), (800_000, false), (1_500_000, false)];

struct World {
    signer: Signer,
    payloads: Vec<Payload>,
}

struct Payload {
    published: Published,
    /// For each block, more genuine symbols than it takes to solve it.
    frames: Vec<Vec<Vec<u8>>>,
}

static WORLD: LazyLock<World> = LazyLock::new(|| {
    let mut signer = Signer::new(1400, 4);
    let payloads = SHAPES.map(|(len, urgent)| {
        let published = signer.whole(&format!("class-{len}"), &noise(len as u64, len), urgent);
        let geometry = published.payloads[0].0.geometry();
        let leaves = |block| geometry.leaves_of(block).take(geometry.block_symbols as usize + 200);
        Payload { frames: (0..geometry.blocks).map(|block| published.frames(leaves(block))).collect(), published }
    });
    World { signer, payloads: payloads.into() }
});

impl Payload {
    fn spec(&self) -> &PayloadSpec {
        &self.published.payloads[0].0
    }

    /// The airtime of as many full frames as it has symbols.
    fn airtime_us(&self, link: &LinkConfig) -> u64 {
        self.spec().len.div_ceil(self.spec().symbol_size.into()) * airtime_us(link, link.mtu)
    }
}

fn holder(held: &[usize], seed: u64, link: LinkConfig) -> Device {
    held.iter()
        .map(|place| &WORLD.payloads[*place].published)
        .fold(Device::new(&WORLD.signer, seed, link), Device::holding)
}

fn link() -> impl Strategy<Value = LinkConfig> {
    sample::select(&[3_000_000, 250_000][..]).prop_map(|rate_bps| LinkConfig { rate_bps, ..radio(1400) })
}

fn held() -> impl Strategy<Value = Vec<usize>> {
    let places = || Vec::from_iter(0..SHAPES.len());
    prop_oneof![sample::subsequence(places(), 1), sample::subsequence(places(), 2..=SHAPES.len())]
}

fn config(cases: u32) -> ProptestConfig {
    let (rng_seed, failure_persistence) = (RngSeed::Fixed(1), None);
    ProptestConfig { cases, rng_seed, failure_persistence, max_shrink_iters: 32, ..ProptestConfig::default() }
}

fn patience_us(link: &LinkConfig) -> u64 {
    (1600 * airtime_us(link, 64)).max(2 * SECOND)
}

/// The most by which the frames' airtime exceeds `share` of the time, in any interval.
fn most_excess_us<'a>(frames: impl Iterator<Item = &'a Sent>, share: f64) -> u64 {
    let excesses = frames.scan((0, 0u64), |(last_us, excess_us), frame| {
        let allowed_us = ((frame.ended_us - std::mem::replace(last_us, frame.ended_us)) as f64 * share) as u64;
        *excess_us = (*excess_us + frame.airtime_us).saturating_sub(allowed_us);
        Some(*excess_us)
    });
    excesses.max().unwrap_or(0)
}

/// Holders that a liar has to itself.
#[derive(Debug)]
struct Yard {
    link: LinkConfig,
    held: Vec<usize>,
    script: Script,
    seed: u64,
}

fn yard() -> impl Strategy<Value = Yard> {
    (link(), held(), prop_oneof![script(2), pestering()], 0..1_000_000u64).prop_map(|(link, held, script, seed)| Yard {
        link,
        held,
        script,
        seed,
    })
}

impl Yard {
    /// In any interval, symbols exceed `share` by at most half a burst, and chatter its own by a few frames.
    fn check_ceiling(&self, holders: u64, share: f64) -> Result<(), TestCaseError> {
        let Self { link, held, script, seed } = self;
        let devices = (0..holders).map(|number| holder(held, seed + number, *link)).collect();
        let mut channel = Channel::new(*link, devices, Liar::new(&WORLD, held, script));
        let frame_us = airtime_us(link, link.mtu);
        channel.run(RUN_FRAMES * frame_us, |_| false);

        let longest_us = held.iter().map(|place| WORLD.payloads[*place].airtime_us(link)).max().unwrap();
        let burst_us = (2 * longest_us).clamp(10 * SECOND, 60 * SECOND);
        let excess_us = most_excess_us(channel.sent.iter().filter(|sent| sent.is_symbols), share);
        prop_assert!(excess_us <= burst_us / 2, "symbols took {excess_us} us more than their share");
        let excess_us = most_excess_us(channel.sent.iter().filter(|sent| !sent.is_symbols), CHATTER_CEILING);
        prop_assert!(excess_us <= 8 * frame_us, "chatter took {excess_us} us more than its share");
        Ok(())
    }
}

/// An asker that comes to a holder, which a liar has had to itself for a while.
#[derive(Debug)]
struct Visit {
    yard: Yard,
    wanted: usize,
    /// A payload that the liar has, and the holder has not.
    lacked: Option<usize>,
    after_frames: u64,
}

fn visit() -> impl Strategy<Value = Visit> {
    let yard = (yard(), prop_oneof![script(4), muzzling()]).prop_map(|(yard, script)| Yard { script, ..yard });
    (yard, any::<sample::Index>(), prop::option::of(0..SHAPES.len()), 0..5000u64).prop_map(
        |(yard, wanted, lacked, after_frames)| Visit {
            wanted: *wanted.get(&yard.held),
            lacked: lacked.filter(|place| !yard.held.contains(place)),
            yard,
            after_frames,
        },
    )
}

impl Visit {
    fn known(&self) -> Vec<usize> {
        self.yard.held.iter().copied().chain(self.lacked).collect()
    }

    /// How long the wanted payload takes at half its part of the guaranteed rate, after each that may go first has worn
    /// out. It is half since an echo of the holder's symbol counts again, and a rival's counts with the holder's wait
    /// for the air.
    fn guaranteed_us(&self) -> u64 {
        let weight = |place: usize| if SHAPES[place].1 { 2 } else { 1 };
        let airtime_us = |place: usize| WORLD.payloads[place].airtime_us(&self.yard.link);
        let ahead =
            self.known().into_iter().filter(|place| *place != self.wanted && weight(*place) >= weight(self.wanted));
        let ahead_us = FRESH_PASSES * ahead.map(airtime_us).sum::<u64>();
        let shared_us =
            airtime_us(self.wanted) * self.known().into_iter().map(weight).sum::<u64>() / weight(self.wanted);
        ((ahead_us + 2 * shared_us) as f64 / WORN_GUARANTEE) as u64 + 2 * patience_us(&self.yard.link)
    }

    fn is_served_within(&self, most_us: u64, hears_liar: bool) -> bool {
        let (Yard { link, held, script, seed }, wanted) = (&self.yard, &WORLD.payloads[self.wanted].published);
        let mut channel =
            Channel::new(*link, vec![holder(held, *seed, *link)], Liar::new(&WORLD, &self.known(), script));
        channel.run(self.after_frames * airtime_us(link, link.mtu), |_| false);

        let others: Vec<_> = held.iter().copied().filter(|place| *place != self.wanted).collect();
        let mut asker = holder(&others, seed + 1, *link);
        asker.pass(channel.now_us);
        asker.hear_statement(wanted.release.statement());
        channel.devices.push(asker);
        channel.liar_reach = if hears_liar { 2 } else { 1 };
        channel.run(most_us.min(PROMISED_US), |devices| devices[1].has(wanted));
        channel.devices[1].has(wanted)
    }
}

proptest! {
    #![proptest_config(config(40))]

    #[test]
    fn no_frames_drive_a_holder_above_the_ceiling(yard in yard()) {
        yard.check_ceiling(1, FRESH_GUARANTEE)?;
    }
}

proptest! {
    #![proptest_config(config(12))]

    #[test]
    fn no_frames_drive_a_crowd_above_the_ceiling(yard in yard(), holders in 2..=8u64) {
        yard.check_ceiling(holders, CROWD_CEILING)?;
    }
}

proptest! {
    #![proptest_config(config(100))]

    #[test]
    fn no_frames_keep_an_asker_from_its_guaranteed_rate(visit in visit()) {
        prop_assert!(visit.is_served_within(visit.guaranteed_us(), true));
    }

    #[test]
    fn frames_that_an_asker_does_not_hear_only_put_its_guaranteed_rate_off(visit in visit()) {
        prop_assert!(visit.is_served_within(LONGEST_COVER_US + visit.guaranteed_us(), false));
    }
}

fn repeating(lies: impl IntoIterator<Item = Lie>, airtimes: u64) -> Script {
    Script { lies: lies.into_iter().map(|lie| (lie, 1)).collect(), airtimes }
}

fn insistent(symbols: u16) -> Request {
    insistent_request(WORLD.payloads[0].spec(), symbols, true)
}

#[test]
fn payloads_that_are_asked_for_in_turn_share_one_guaranteed_rate() {
    let script = repeating([Lie::Request { payload: 0, in_turn: true, request: insistent(1) }], 10);
    Yard { link: radio(1400), held: vec![3, 4, 5], script, seed: 1 }.check_ceiling(1, FRESH_GUARANTEE).unwrap();
}

#[test]
fn holders_that_each_answer_every_request_share_one_guaranteed_rate() {
    let script = repeating([Lie::Request { payload: 0, in_turn: false, request: insistent(1) }], 10);
    let link = LinkConfig { rate_bps: 250_000, ..radio(1400) };
    Yard { link, held: vec![4], script, seed: 1 }.check_ceiling(3, CROWD_CEILING).unwrap();
}

/// A visit to a holder whose payloads the liar has had time to wear out.
fn late_visit(link: LinkConfig, held: &[usize], wanted: usize, script: Script) -> Visit {
    Visit { yard: Yard { link, held: held.into(), script, seed: 1 }, wanted, lacked: None, after_frames: 4000 }
}

fn genuine(label: u8) -> Lie {
    Lie::Symbols { payload: 0, label: Some(label), blocks: 1, cycle: usize::MAX, flaw: None }
}

#[test]
fn the_guaranteed_rate_goes_on_while_false_symbols_fill_the_air_and_keep_every_window_shut() {
    let request = Lie::Request { payload: 0, in_turn: false, request: insistent(1000) };
    let script = Script { lies: vec![(request, 1), (Lie::Junk { first: 0x40, len: 1399 }, 20)], airtimes: 1 };
    let visit = late_visit(radio(1400), &[3], 3, script);
    assert!(visit.is_served_within(visit.guaranteed_us(), true));
}

#[test]
fn a_sender_is_not_stopped_by_an_echo_or_by_its_own_label() {
    let slow = LinkConfig { rate_bps: 250_000, ..radio(1400) };
    let visit = late_visit(slow, &[4], 4, repeating([Lie::Replay { age: 0 }], 2));
    assert!(visit.is_served_within(visit.guaranteed_us(), true));
    let visit = late_visit(radio(1400), &[3], 3, repeating([genuine(wire::LABELS)], 2));
    assert!(visit.is_served_within(LONGEST_COVER_US + visit.guaranteed_us(), false));
}

#[test]
fn a_chosen_sender_of_a_small_payload_goes_on_beside_a_rival_that_its_asker_does_not_hear() {
    let request = Lie::Request { payload: 0, in_turn: false, request: insistent(1000) };
    let script = Script { lies: vec![(request, 1), (genuine(47), 10)], airtimes: 3 };
    let visit = late_visit(radio(1400), &[2], 2, script);
    assert!(visit.is_served_within(visit.guaranteed_us(), false));
}

#[test]
fn urgent_offers_to_a_false_crowd_leave_turns_for_an_ordinary_one() {
    let request = Request { senders: Vec::new(), ..insistent(1000) };
    let lies = [
        Lie::Advert { is_crowd: true, advert: Advert::default() },
        Lie::Request { payload: 0, in_turn: true, request },
    ];
    let visit = late_visit(radio(1400), &[0, 1, 3], 3, repeating(lies, 4));
    assert!(visit.is_served_within(LONGEST_COVER_US + visit.guaranteed_us(), false));
}

#[test]
fn a_worn_payload_crosses_a_slow_radio_while_a_liar_wears_out_larger_ones() {
    let slow = LinkConfig { rate_bps: 250_000, ..radio(1400) };
    let request = Request { needs: vec![1000; 2], ..insistent(1000) };
    let script = repeating([Lie::Request { payload: 0, in_turn: true, request }], 40);
    assert!(late_visit(slow, &[0, 1, 2, 3, 4, 5], 3, script).is_served_within(PROMISED_US, true));
}
