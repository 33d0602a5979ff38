//! A *push*: a few frames that are built once, and sent unasked to every idle guest.

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;

use driftcast_core::Uptime;
use driftcast_core::node::{Stock, Traffic, Untold};
use driftcast_core::wire::{self, Part};

use super::row::Habits;
use crate::link::control::{self, Token};
use crate::link::cookie::Secret;

/// Each push in progress has one of this many bits of a row.
pub const SLOTS: u8 = u16::BITS as u8;
/// The most frames that one push has. They leave together, and are fewer than any path's first window.
const MAX_FRAMES: usize = 6;
/// A metered guest is sent no more than this unasked, and only of an urgent release, since it may not take the class.
const METERED_BYTES: usize = 2_000;

/// The frames for unmetered guests and for metered ones, without their headers. There are none if a statement is too long,
/// and guests are then called.
type Forms = [Vec<Vec<u8>>; 2];

/// A statement, with what is at hand of the bytes that guests lack.
pub struct Item<'a> {
    pub untold: &'a Untold,
    pub stock: Option<&'a Stock>,
    pub capsule: Option<Vec<u8>>,
}

pub struct Push {
    pub(super) slot: u8,
    pub(super) began: Uptime,
    pub traffic: Traffic,
    forms: Forms,
    /// Each push has its own, so that a token is of no use for the next.
    secret: Secret,
}

impl Push {
    pub(super) fn new(slot: u8, began: Uptime, (traffic, forms): (Traffic, Forms), secret: Secret) -> Self {
        Self { slot, began, traffic, forms, secret }
    }

    pub fn bit(&self) -> u16 {
        1 << self.slot
    }

    /// The frames for such a guest, or none if its path or its rate cannot take them.
    pub fn frames_for(&self, habits: Habits) -> &[Vec<u8>] {
        let frames = &self.forms[usize::from(habits.is_metered)];
        let lens = || frames.iter().map(|frame| frame.len() + control::PUSH_BYTES);
        // The first rounds are a second apart. A link could not send a lone frame more slowly.
        let bits: u64 = lens().map(|len| 8 * (len + control::HEADER_BYTES) as u64).sum();
        let fits_rate = frames.len() == 1 || bits <= habits.rate_bps();
        if fits_rate && lens().all(|len| len <= habits.mtu.into()) { frames } else { &[] }
    }

    /// Only someone who hears that address can know it.
    pub fn token(&self, to: SocketAddr) -> Token {
        let mut token: Token = self.secret.tag(0, to);
        token[7] = self.slot;
        token
    }

    pub fn is_named_by(&self, token: &Token, from: SocketAddr) -> bool {
        token[7] == self.slot && self.secret.has_made(&token[..7], 0, from)
    }
}

pub fn bits<'a>(pushes: impl IntoIterator<Item = &'a Arc<Push>>) -> u16 {
    pushes.into_iter().fold(0, |bits, push| bits | push.bit())
}

impl Item<'_> {
    fn frames_for(&self, is_metered: bool, mtu: usize) -> Vec<Vec<u8>> {
        let unasked_bytes = match self.untold.traffic {
            _ if !is_metered => MAX_FRAMES * mtu,
            Traffic::Urgent => METERED_BYTES,
            _ => 0,
        };
        if let Some(capsule) = self.capsule.clone().filter(|it| it.len() <= unasked_bytes) {
            return vec![capsule];
        }
        let Some(statement) = wire::statement_frames(&self.untold.statement, mtu) else { return Vec::new() };
        let lacked = self
            .stock
            .zip(self.untold.lack)
            .filter(|(stock, lack)| lack.1 > 0 && stock.bytes_of(lack.1) <= unasked_bytes);
        let whole = lacked.and_then(|(stock, (_, symbols))| with_symbols(statement.clone(), stock, 0..symbols, mtu));
        whole.into_iter().chain([statement]).find(|frames| frames.len() <= MAX_FRAMES).unwrap_or_default()
    }
}

/// The pushes that tell the items, in their order. `mtu` leaves out the header.
pub fn pack<'a>(items: impl Iterator<Item = Item<'a>>, mtu: usize) -> Vec<(Traffic, Forms)> {
    let mut pushes: Vec<(Traffic, Forms)> = Vec::new();
    for item in items {
        let (traffic, forms) = (item.untold.traffic, [false, true].map(|is_metered| item.frames_for(is_metered, mtu)));
        let join = |(_, last): &(_, Forms)| std::array::from_fn(|place| joined(&last[place], &forms[place], mtu));
        let both = pushes.last().filter(|(last, _)| *last == traffic).map(join);
        let both = both.filter(|both: &Forms| both.iter().all(|frames| frames.len() <= MAX_FRAMES));
        pushes.pop_if(|_| both.is_some());
        pushes.push((traffic, both.unwrap_or(forms)));
    }
    pushes
}

/// The two lists of frames, with one frame where they meet if that fits. Nothing can follow symbols in a frame.
fn joined(first: &[Vec<u8>], mut second: &[Vec<u8>], mtu: usize) -> Vec<Vec<u8>> {
    let mut frames = first.to_vec();
    if let Some((last, next)) = frames.last_mut().zip(second.first())
        && wire::can_join(last, next, mtu)
        && wire::parts(last).all(|part| matches!(part, Part::Head(_) | Part::Piece(_)))
    {
        last.extend(next);
        second = &second[1..];
    }
    frames.extend_from_slice(second);
    frames
}

/// Adds symbols to the last frame if they all fit there, and otherwise in frames of their own.
fn with_symbols(mut frames: Vec<Vec<u8>>, stock: &Stock, leaves: Range<u32>, mtu: usize) -> Option<Vec<Vec<u8>>> {
    if let Some(last) = frames.last_mut() {
        let (len, mut rest) = (last.len(), leaves.clone());
        if stock.write(&mut rest, mtu, last) && rest.is_empty() && wire::fits(last, mtu) {
            return Some(frames);
        }
        last.truncate(len);
    }
    symbol_frames(stock, leaves, mtu).map(|more| [frames, more].concat())
}

/// `None` if the stock lacks some of the leaves, or a frame has no room for a symbol and its proof.
pub fn symbol_frames(stock: &Stock, mut leaves: Range<u32>, mtu: usize) -> Option<Vec<Vec<u8>>> {
    let mut frames = Vec::new();
    while !leaves.is_empty() {
        let mut frame = Vec::with_capacity(mtu);
        stock.write(&mut leaves, mtu, &mut frame).then(|| frames.push(frame))?;
    }
    Some(frames)
}
