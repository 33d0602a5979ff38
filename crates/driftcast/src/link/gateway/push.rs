//! A *push*: the few frames that bring a guest from its state to the gateway's. All guests in one state get the same.

use std::net::SocketAddr;
use std::ops::Range;

use driftcast_core::node::{Lacked, Stock, Traffic};
use driftcast_core::wire::{self, Part, SEAL_BYTES};

use super::bulletin::News;
use crate::link::control::{self, Token};
use crate::link::cookie::Secret;
use crate::link::picks::Picks;

/// The most frames that one push has. They leave together, as TCP's first window does.
const MAX_FRAMES: usize = 10;
/// One release's bytes go unasked if they need no more frames than this.
const RELEASE_FRAMES: usize = 6;
/// A metered guest is sent no more than this unasked, and only of urgent releases, since its budget must decide.
const METERED_BYTES: usize = 2_000;
/// No path is measured before a push, so its frames are no larger than nearly all paths carry.
pub const LARGEST_FRAME_BYTES: usize = 1_400;
/// A frame is padded by up to this much. That saves a pass through the kernel.
const MOST_PADDING_BYTES: usize = 32;
/// A token starts with so much of a MAC, which covers the rest.
const MAC_BYTES: usize = 5;

/// All that a push depends on, beside what its guest lacks.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Form {
    pub mtu: usize,
    pub is_metered: bool,
    pub holds_back: bool,
    /// Whether capsules have failed it, so that it gets statements and symbols where those are at hand.
    pub is_plain: bool,
    /// Whether its last push left routine statements out.
    pub is_split: bool,
    pub picks: Picks,
}

/// How much of a state a push brings.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Extent {
    /// It is only a call.
    Nothing,
    /// The rest did not fit.
    Part,
    Urgent,
    All,
}

pub struct Push {
    /// They have no header yet. There are none if a statement is too long for the guest's frames.
    pub frames: Vec<Vec<u8>>,
    pub traffic: Traffic,
    extent: Extent,
    serial: u16,
}

impl Form {
    pub fn is_picked(&self, lacked: &Lacked<'_>) -> bool {
        lacked.class().is_none_or(|class| self.picks.has(class))
    }

    /// A revocation of a class that the guest does not take is of no hurry.
    pub fn traffic_of(&self, lacked: &Lacked<'_>) -> Traffic {
        if self.is_picked(lacked) { lacked.traffic } else { Traffic::Ordinary }
    }
}

impl Push {
    /// One without frames. Its guest is sent a call.
    pub fn call(news: &News, traffic: Traffic) -> Self {
        Self { frames: Vec::new(), traffic, extent: Extent::Nothing, serial: news.chronicle.serial() as u16 }
    }

    pub fn new(news: &News, mut lacked: Vec<Lacked<'_>>, form: &Form) -> Self {
        let mtu = form.mtu.saturating_sub(control::PUSH_BYTES + SEAL_BYTES);
        lacked.sort_by_key(|it| form.traffic_of(it) != Traffic::Urgent);
        let urgent = lacked.partition_point(|it| form.traffic_of(it) == Traffic::Urgent);
        let (traffic, mut extent) = (Traffic::of(urgent > 0), Extent::All);
        // Routine statements ride with a revocation if they are few, since the guest's digest then names a known state.
        // Many wait for a push of their own, but only once, so that a stream of revocations cannot starve them.
        let routine_bytes: usize =
            lacked[urgent..].iter().flat_map(|it| it.statement.pieces()).map(|it| it.len()).sum();
        if routine_bytes > 0 && (form.holds_back || (urgent > 0 && routine_bytes > mtu && !form.is_split)) {
            lacked.truncate(urgent);
            extent = Extent::Urgent;
        }
        let (mut statements, mut bare) = (Vec::new(), Vec::new());
        for lacked in &lacked {
            let Some(frames) = wire::statement_frames(lacked.statement, mtu) else { return Self::call(news, traffic) };
            if !append(&mut bare, &frames, mtu) {
                extent = Extent::Part;
                break;
            }
            statements.push(frames);
        }
        let mut room = Room { frames: MAX_FRAMES - bare.len(), bytes: METERED_BYTES };
        let (mut frames, mut with_bytes) = (Vec::new(), Vec::new());
        for (lacked, statement) in lacked.iter().zip(statements) {
            // Routine bytes would hold up the revocation of the guests that come next.
            let may_have_bytes =
                form.is_picked(lacked) && lacked.traffic == traffic && (traffic == Traffic::Urgent || !form.is_metered);
            match may_have_bytes.then(|| room.take(news, lacked, &statement, form, mtu)).flatten() {
                Some(whole) => with_bytes.push(whole),
                None => _ = append(&mut frames, &statement, mtu),
            }
        }
        with_bytes.iter().for_each(|whole| _ = append(&mut frames, whole, mtu));
        even_out(&mut frames);
        Self { frames, traffic, extent, serial: news.chronicle.serial() as u16 }
    }

    /// Whether a guest with this rate takes its frames within the first gap. A link could not send a lone frame more
    /// slowly.
    pub fn suits(&self, rate_bps: u64) -> bool {
        self.frames.len() == 1 || (!self.frames.is_empty() && 8 * self.wire_bytes() as u64 <= rate_bps)
    }

    pub fn wire_bytes(&self) -> usize {
        self.frames.iter().map(|frame| frame.len() + control::PUSH_BYTES + control::HEADER_BYTES).sum()
    }

    /// Only someone who hears that address can know it. It differs for two pushes to one state, so that the guest does
    /// not count their frames together.
    pub fn token(&self, secret: &Secret, to: SocketAddr) -> Token {
        let [high, low] = self.serial.to_be_bytes();
        let meaning = [high, low, (self.wire_bytes() << 2) as u8 | self.extent as u8];
        let mut token: Token = secret.tag(number_of(meaning), to);
        token[MAC_BYTES..].copy_from_slice(&meaning);
        token
    }
}

/// The low bits of the serial of the state that a token's push was of, and how much of that it had.
pub fn read_token(secret: &Secret, token: &Token, from: SocketAddr) -> Option<(u16, Extent)> {
    let (mac, &meaning @ [high, low, rest]) = token.split_last_chunk()?;
    let extent = [Extent::Nothing, Extent::Part, Extent::Urgent, Extent::All][usize::from(rest % 4)];
    secret.has_made(mac, number_of(meaning), from).then_some((u16::from_be_bytes([high, low]), extent))
}

fn number_of([a, b, c]: [u8; 3]) -> u64 {
    u32::from_be_bytes([0, a, b, c]).into()
}

/// What is left of a push for the bytes of its releases.
struct Room {
    frames: usize,
    /// It binds only a metered guest.
    bytes: usize,
}

impl Room {
    /// The frames that have a release's `statement` and the bytes that are lacked, if there is room for them.
    fn take(
        &mut self,
        news: &News,
        lacked: &Lacked<'_>,
        statement: &[Vec<u8>],
        form: &Form,
        mtu: usize,
    ) -> Option<Vec<Vec<u8>>> {
        let most_frames = Some(self.frames.min(RELEASE_FRAMES)).filter(|frames| *frames > 0)?;
        let most_bytes = if form.is_metered { self.bytes } else { most_frames * mtu };
        let fits = |(bytes, frames): &(usize, Vec<_>)| *bytes <= most_bytes && frames.len() <= most_frames;
        let capsule = || lacked.capsule(mtu).map(|frames| (frames.iter().map(Vec::len).sum(), frames)).filter(fits);
        let plain = || {
            let (id, symbols) = lacked.symbols().filter(|(_, symbols)| *symbols > 0)?;
            let stock = news.stock(id).filter(|stock| stock.bytes_of(symbols) <= most_bytes)?;
            Some((stock.bytes_of(symbols), with_symbols(statement.to_vec(), stock, 0..symbols, mtu)?)).filter(fits)
        };
        let (bytes, frames) = if form.is_plain { plain().or_else(capsule) } else { capsule().or_else(plain) }?;
        (self.frames, self.bytes) = (self.frames - frames.len(), self.bytes.saturating_sub(bytes));
        Some(frames)
    }
}

/// Pads the frames that are nearly as long as the longest, so that they leave as one segmented datagram.
fn even_out(frames: &mut [Vec<u8>]) {
    let longest = frames.iter().map(Vec::len).max().unwrap_or(0);
    for frame in frames {
        let padding = vec![0; longest - frame.len()];
        if padding.len() <= MOST_PADDING_BYTES && wire::can_join(&padding, frame, longest) {
            frame.splice(..0, padding);
        }
    }
}

/// Adds `more` to a push's frames, with one frame where they meet if that fits. Only a statement can be followed in its
/// frame. Returns false, and adds nothing, if the push would be too long.
fn append(frames: &mut Vec<Vec<u8>>, more: &[Vec<u8>], mtu: usize) -> bool {
    let joins = frames.last().zip(more.first()).is_some_and(|(last, next)| {
        wire::can_join(last, next, mtu) && wire::parts(last).all(|part| matches!(part, Part::Head(_) | Part::Piece(_)))
    });
    let (joined, rest) = more.split_at(joins.into());
    if frames.len() + rest.len() > MAX_FRAMES {
        return false;
    }
    frames.last_mut().into_iter().zip(joined).for_each(|(last, next)| last.extend(next));
    frames.extend_from_slice(rest);
    true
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
