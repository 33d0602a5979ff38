//! A neighbour that sends a drawn script of frames over and over, since only what goes on can move a long-run share.

use std::collections::VecDeque;

use driftcast_core::Version;
use driftcast_core::node::LinkConfig;
use driftcast_core::wire::{self, Advert, Inventory, LABELS, Priority, Request};
use proptest::prelude::*;
use proptest::{collection, option, sample};

use super::channel::airtime_us;
use super::{Payload, World};
use crate::rig::noise;

/// How many of the frames that it has heard the liar can send again.
const RECORDED: usize = 64;

/// A `payload` is a place among those that are held, modulo their number.
#[derive(Clone, Debug)]
pub enum Lie {
    /// With `in_turn`, each repeat asks for the next payload.
    Request {
        payload: usize,
        in_turn: bool,
        request: Request,
    },
    /// With `is_crowd`, each repeat has a new nonce.
    Advert {
        is_crowd: bool,
        advert: Advert,
    },
    /// Genuine symbols, which go round `cycle` leaves of each of the first `blocks`. A `flaw` spoils a byte. A label
    /// of [`LABELS`] stands for the last one that was heard.
    Symbols {
        payload: usize,
        label: Option<u8>,
        blocks: usize,
        cycle: usize,
        flaw: Option<sample::Index>,
    },
    Release {
        payload: usize,
    },
    Replay {
        age: usize,
    },
    Junk {
        first: u8,
        len: usize,
    },
}

#[derive(Clone, Debug)]
pub struct Script {
    /// Each lie, and how often in a row it is told.
    pub lies: Vec<(Lie, usize)>,
    /// After a frame, the liar is silent until it has taken only one part in this many of the air.
    pub airtimes: u64,
}

fn request() -> impl Strategy<Value = Request> {
    let priority = sample::select(&[Priority::Carried, Priority::Taken, Priority::Urgent][..]);
    // Labels in a shuffled order name every sender, and prefer one by chance.
    let all = || Just(Vec::from_iter(0..LABELS));
    let senders = prop_oneof![collection::vec(0..LABELS, 0..3), all(), all().prop_shuffle()];
    let needs = collection::vec(prop_oneof![0..8u16, 0..64u16, any::<u16>()], 1..4);
    let first_block = prop_oneof![4 => Just(0), 1 => 0..4u32];
    let flags = (prop::bool::weighted(0.8), prop::bool::weighted(0.3));
    (priority, senders, flags, any::<u8>(), first_block, needs, any::<[u8; 8]>()).prop_map(
        |(priority, senders, (is_open, is_jammed), window_slots, first_block, needs, touched)| Request {
            priority,
            senders,
            is_open,
            window_slots,
            first_block,
            needs,
            touched,
            is_jammed,
            ..Request::default()
        },
    )
}

fn advert() -> impl Strategy<Value = Advert> {
    let heartbeat = prop_oneof![Just(0), any::<u64>()].prop_map(Version);
    // An empty inventory claims to lack every release.
    (any::<([u8; 2], [u8; 4], bool)>(), 0..3u32, heartbeat, option::of(Just(Inventory::default()))).prop_map(
        |((nonce, digest, is_current), epoch, heartbeat, inventory)| Advert {
            nonce,
            digest,
            epoch,
            heartbeat,
            is_current,
            inventory,
            ..Advert::default()
        },
    )
}

fn symbols(payload: impl Strategy<Value = usize>) -> impl Strategy<Value = Lie> {
    let label = option::weighted(0.9, prop_oneof![Just(0), Just(LABELS), 0..LABELS]);
    let cycle = prop_oneof![1..4usize, 1..300usize, Just(usize::MAX)];
    (payload, label, 1..3usize, cycle, option::weighted(0.2, any::<sample::Index>()))
        .prop_map(|(payload, label, blocks, cycle, flaw)| Lie::Symbols { payload, label, blocks, cycle, flaw })
}

fn lie() -> impl Strategy<Value = Lie> {
    let payload = || 0..12usize;
    prop_oneof![
        5 => (payload(), any::<bool>(), request())
            .prop_map(|(payload, in_turn, request)| Lie::Request { payload, in_turn, request }),
        2 => (any::<bool>(), advert()).prop_map(|(is_crowd, advert)| Lie::Advert { is_crowd, advert }),
        3 => symbols(payload()),
        1 => payload().prop_map(|payload| Lie::Release { payload }),
        1 => (0..RECORDED).prop_map(|age| Lie::Replay { age }),
        1 => (any::<u8>(), 0..1400usize).prop_map(|(first, len)| Lie::Junk { first, len }),
    ]
}

/// A script whose liar takes at most one part in `least_airtimes` of the air.
pub fn script(least_airtimes: u64) -> impl Strategy<Value = Script> {
    let lies = collection::vec((lie(), prop_oneof![3 => Just(1), 1 => 1..40usize]), 1..6);
    (lies, prop_oneof![1..4u64, 1..40u64])
        .prop_map(move |(lies, factor)| Script { lies, airtimes: least_airtimes * factor })
}

/// A script that only asks for each payload in turn, and chooses every sender. That draws the most symbols.
pub fn pestering() -> impl Strategy<Value = Script> {
    (request(), 0..6u32, 3..16u64).prop_map(|(request, doublings, airtimes)| {
        let (senders, needs) = ((0..LABELS).collect(), vec![1 << doublings]);
        let request = Request { senders, needs, is_open: true, first_block: 0, ..request };
        Script { lies: vec![(Lie::Request { payload: 0, in_turn: true, request }, 1)], airtimes: airtimes << doublings }
    })
}

/// A script that poses as a sender of the first payload, and may ask for it too. That earns the most silence.
pub fn muzzling() -> impl Strategy<Value = Script> {
    let request = request().prop_map(|request| (Lie::Request { payload: 0, in_turn: false, request }, 1));
    let help = prop_oneof![3 => symbols(Just(0)), 1 => (0..4usize).prop_map(|age| Lie::Replay { age })];
    (option::of(request), (help, 1..20usize), prop_oneof![2..5u64, 2..40u64])
        .prop_map(|(request, help, airtimes)| Script { lies: request.into_iter().chain([help]).collect(), airtimes })
}

pub struct Liar<'a> {
    payloads: Vec<&'a Payload>,
    script: &'a Script,
    /// How often each lie has been told, and how many frames that makes.
    told: Vec<usize>,
    frames: usize,
    recorded: VecDeque<Vec<u8>>,
    last_label: u8,
    pub due_us: u64,
}

impl<'a> Liar<'a> {
    pub fn new(world: &'a World, held: &[usize], script: &'a Script) -> Self {
        let payloads = held.iter().map(|place| &world.payloads[*place]).collect();
        Self {
            payloads,
            script,
            told: vec![0; script.lies.len()],
            frames: 0,
            recorded: VecDeque::new(),
            last_label: 0,
            due_us: 0,
        }
    }

    pub fn hear(&mut self, frame: Vec<u8>) {
        if let Some(wire::Part::Label(label)) = wire::parts(&frame).next() {
            self.last_label = label;
        }
        self.recorded.truncate(RECORDED);
        self.recorded.push_front(frame);
    }

    pub fn speak(&mut self, now_us: u64, link: &LinkConfig) -> Vec<u8> {
        let places = self.script.lies.iter().enumerate().flat_map(|(place, lie)| std::iter::repeat_n(place, lie.1));
        let place = places.clone().nth(self.frames % places.count()).unwrap();
        let frame = self.write(&self.script.lies[place].0, self.told[place]);
        (self.told[place], self.frames) = (self.told[place] + 1, self.frames + 1);
        self.due_us = now_us + self.script.airtimes * airtime_us(link, frame.len());
        frame
    }

    fn write(&self, lie: &Lie, told: usize) -> Vec<u8> {
        let (held, mut out) = (|place: usize| self.payloads[place % self.payloads.len()], Vec::new());
        match lie {
            Lie::Request { payload, in_turn, request } => {
                let tag = held(payload + usize::from(*in_turn) * told).spec().id.tag();
                Request { tag, ..request.clone() }.write(&mut out);
            }
            Lie::Advert { is_crowd, advert } => {
                let nonce =
                    if *is_crowd { fastrand::Rng::with_seed(told as u64).u16(..).to_le_bytes() } else { advert.nonce };
                Advert { nonce, ..advert.clone() }.write(&mut out);
            }
            Lie::Symbols { payload, label, blocks, cycle, flaw } => {
                let frames = &held(*payload).frames;
                let blocks = frames.len().min(*blocks);
                let block = &frames[told % blocks];
                let label = label.map(|label| if label == LABELS { self.last_label } else { label });
                label.into_iter().for_each(|label| wire::write_label(&mut out, label));
                out.extend(&block[told / blocks % cycle % block.len()]);
                flaw.iter().for_each(|flaw| *flaw.get_mut(&mut out) ^= 1);
            }
            Lie::Release { payload } => {
                out = wire::statement_frames(held(*payload).published.release.statement(), 1400).unwrap().remove(0);
            }
            Lie::Replay { age } => out = self.recorded.iter().take(age + 1).next_back().cloned().unwrap_or_default(),
            Lie::Junk { first, len } => out = [vec![*first], noise(told as u64, *len)].concat(),
        }
        out
    }
}
