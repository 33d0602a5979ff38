//! A *push*: a few frames that are built once, and sent unasked to every idle guest.

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;

use driftcast_core::node::{Stock, Traffic, Untold};
use driftcast_core::wire;

use crate::link::control::{self, Token};
use crate::link::cookie::Secret;

/// Each push in progress has one of this many bits of a row.
pub const SLOTS: u8 = u16::BITS as u8;
/// The most frames that one push has. They leave together, and are fewer than any path's first window.
const MAX_FRAMES: usize = 6;
/// An urgent release brings its symbols unasked if they are no longer than this. Each guest pays for them, whatever
/// its classes, so any others must be asked for.
const UNASKED_BYTES: usize = 2_000;

pub struct Push {
    slot: u8,
    pub traffic: Traffic,
    /// Without their headers. It is empty if a statement is too long for a push, and guests are then only called.
    pub frames: Vec<Vec<u8>>,
    /// Each push has its own, so that a token is of no use for the next.
    secret: Secret,
}

impl Push {
    pub(super) fn new(slot: u8, (traffic, frames): (Traffic, Vec<Vec<u8>>), secret: Secret) -> Self {
        Self { slot, traffic, frames, secret }
    }

    pub fn bit(&self) -> u16 {
        1 << self.slot
    }

    /// Whether a guest that wants no larger frames than `mtu` can be sent it.
    pub fn fits(&self, mtu: u16) -> bool {
        self.frames.iter().map(Vec::len).max().is_some_and(|len| len + control::PUSH_BYTES <= mtu.into())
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

/// The frames of the pushes that tell `untold`, in its order. `mtu` leaves out the header.
pub fn pack<'a>(
    untold: impl Iterator<Item = (&'a Untold, Option<&'a Stock>)>,
    mtu: usize,
) -> Vec<(Traffic, Vec<Vec<u8>>)> {
    let mut pushes: Vec<(Traffic, Vec<Vec<u8>>)> = Vec::new();
    // Symbols run to the end of their frame, so nothing may follow them.
    let mut ends_in_symbols = false;
    for (untold, stock) in untold {
        let mut frames = wire::statement_frames(&untold.statement, mtu).unwrap_or_default();
        let is_unasked = |(stock, (_, symbols)): &(&Stock, (_, u32))| {
            untold.traffic == Traffic::Urgent && !frames.is_empty() && stock.bytes_of(*symbols) <= UNASKED_BYTES
        };
        let unasked = stock.zip(untold.lack).filter(is_unasked);
        unasked.inspect(|(stock, (_, symbols))| _ = append_symbols(stock, 0..*symbols, mtu, &mut frames));
        frames.truncate(if frames.len() > MAX_FRAMES { 0 } else { MAX_FRAMES });
        match pushes.last_mut().filter(|(traffic, _)| *traffic == untold.traffic) {
            Some((_, earlier)) if !earlier.is_empty() && earlier.len() + frames.len() <= MAX_FRAMES => {
                let fits = |last: &&mut Vec<u8>| frames.first().is_some_and(|first| last.len() + first.len() <= mtu);
                if let Some(last) = earlier.last_mut().filter(|_| !ends_in_symbols).filter(fits) {
                    last.extend(frames.remove(0));
                }
                earlier.extend(frames);
            }
            _ => pushes.push((untold.traffic, frames)),
        }
        ends_in_symbols = unasked.is_some();
    }
    pushes
}

/// Adds symbols to the last frame if they all fit there, and otherwise in frames of their own. Returns whether it could.
fn append_symbols(stock: &Stock, leaves: Range<u32>, mtu: usize, frames: &mut Vec<Vec<u8>>) -> bool {
    if let Some(last) = frames.last_mut() {
        let (len, mut rest) = (last.len(), leaves.clone());
        if stock.write(&mut rest, mtu, last) && rest.is_empty() {
            return true;
        }
        last.truncate(len);
    }
    symbol_frames(stock, leaves, mtu).map(|more| frames.extend(more)).is_some()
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
