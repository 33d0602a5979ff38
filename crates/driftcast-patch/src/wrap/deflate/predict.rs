//! A model of deflate compressors that search hash chains: given the content, it predicts the next token.

use super::block::{MAX_DISTANCE, MAX_MATCH, MIN_MATCH, Token};
use crate::matcher::common_prefix;
use driftcast_base::encoding;

/// Both families drop a shortest match that is further back than this.
const TOO_FAR: usize = 4096;
/// Both stop this short of the end of their buffer, which holds two windows.
const LOOKAHEAD: usize = MAX_MATCH + MIN_MATCH + 1;
/// The model gives up after this many steps along chains for each byte, so time is linear whatever the content.
const STEPS_PER_BYTE: usize = 160;
const FIRST_STEPS: usize = 1 << 16;
/// A correction gives the rank of a match among the first this many on its chain, and otherwise its distance.
const MAX_RANK_STEPS: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Family {
    /// zlib, gzip and Info-ZIP, which hash three bytes.
    Zlib,
    /// Go's `compress/flate`, which hashes four.
    Go,
}

/// One level of one compressor.
pub(super) struct Profile {
    family: Family,
    /// Whether a match gives way to a longer one that starts at the next byte.
    is_lazy: bool,
    /// After a match this long, the next byte gets a quarter of the search.
    good_len: usize,
    /// If lazy, a match this long never gives way. If not, the inside of a longer match is not indexed.
    lazy_len: usize,
    /// A match this long ends the search.
    nice_len: usize,
    chain_len: usize,
}

const fn zlib(is_lazy: bool, [good_len, lazy_len, nice_len, chain_len]: [usize; 4]) -> Profile {
    Profile { family: Family::Zlib, is_lazy, good_len, lazy_len, nice_len, chain_len }
}

const fn go(is_lazy: bool, [lazy_len, nice_len, chain_len]: [usize; 3]) -> Profile {
    Profile { family: Family::Go, is_lazy, good_len: usize::MAX, lazy_len, nice_len, chain_len }
}

/// A recipe names a profile by its place here, so entries can only be added. The commonest come first.
pub(super) const PROFILES: [Profile; 18] = [
    zlib(true, [8, 16, 128, 128]),
    go(true, [16, 128, 128]),
    zlib(true, [32, 258, 258, 4096]),
    go(true, [258, 258, 4096]),
    zlib(false, [4, 4, 8, 4]),
    zlib(false, [4, 5, 16, 8]),
    zlib(false, [4, 6, 32, 32]),
    zlib(true, [4, 4, 16, 16]),
    zlib(true, [8, 16, 32, 32]),
    zlib(true, [8, 32, 128, 256]),
    zlib(true, [32, 128, 258, 1024]),
    go(false, [5, 16, 8]),
    go(false, [6, 32, 32]),
    go(true, [4, 16, 16]),
    go(true, [16, 32, 32]),
    go(true, [32, 128, 256]),
    go(true, [128, 258, 1024]),
    // This one predicts no match at all, as a compressor that only does Huffman coding.
    go(false, [0, 0, 0]),
];
/// For a compressor that no profile fits: level 6 of each family.
pub(super) const FALLBACKS: [usize; 2] = [0, 1];

#[derive(Clone, Copy)]
struct Match {
    len: usize,
    distance: usize,
}

pub(super) struct Model<'a> {
    content: &'a [u8],
    profile: &'static Profile,
    position: usize,
    /// Positions before this have been indexed, or passed over.
    indexed: usize,
    /// The latest position with each hash, and the one before each position in the window. Both count from 1.
    heads: Vec<u32>,
    links: Vec<u32>,
    /// The match at `position` to which the one before gave way.
    carried: Option<Match>,
    /// The match at the next position, if the last prediction gave way to one.
    next: Option<Match>,
    steps_left: usize,
}

impl<'a> Model<'a> {
    /// A model that has passed the first `position` bytes.
    pub fn new(content: &'a [u8], profile: usize, position: usize) -> Self {
        let profile = &PROFILES[profile];
        let hash_bits = if profile.family == Family::Zlib { 15 } else { 17 };
        // An archive may have thousands of small members, so the tables are no larger than the content needs.
        let room = content.len().next_power_of_two();
        let (heads, links) = (vec![0; (8 * room).min(1 << hash_bits)], vec![0; room.min(2 * MAX_DISTANCE)]);
        let steps_left = FIRST_STEPS.min(room * room) + STEPS_PER_BYTE * content.len();
        Self { content, profile, position, indexed: 0, heads, links, carried: None, next: None, steps_left }
    }

    /// The content that has not been passed.
    pub fn rest(&self) -> &'a [u8] {
        &self.content[self.position..]
    }

    /// The likeliest next token. `None` at the end of the content, or when the model has taken too long.
    pub fn predict(&mut self) -> Option<Token> {
        let literal = Token::Literal(*self.rest().first().filter(|_| self.steps_left > 0)?);
        self.next = None;
        let Some(found) = self.carried.or_else(|| self.search(self.position, 0)) else { return Some(literal) };
        if self.profile.is_lazy && found.len < self.profile.lazy_len {
            self.next = self.search(self.position + 1, found.len);
        }
        Some(if self.next.is_some() {
            literal
        } else {
            Token::Match { len: found.len as _, distance: found.distance as _ }
        })
    }

    /// Passes the token that really came next.
    pub fn advance(&mut self, token: Token) {
        self.carried = self.next.take().filter(|_| token.len() == 1);
        if !self.profile.is_lazy && token.len() > self.profile.lazy_len {
            self.index_before(self.position + 1);
            self.indexed = self.position + token.len();
        }
        self.position += token.len();
    }

    /// Passes the bytes of a stored block.
    pub fn skip(&mut self, len: usize) {
        self.carried = self.carried.filter(|_| len == 0);
        self.position += len;
    }

    /// Describes a token that was not predicted.
    ///
    /// A match is given by its rank among the places where its bytes occur. Unlike its distance, that stays the
    /// same when other bytes are put in or taken out.
    pub fn write_correction(&self, token: Token, out: &mut Vec<u8>) {
        let Token::Match { len, distance } = token else { return out.push(0) };
        let rank = self.occurrences(len.into()).position(|other| other == usize::from(distance));
        encoding::append(out, &(len, rank.map_or(2 * usize::from(distance) + 1, |rank| 2 * rank)));
    }

    /// Reverses [`Self::write_correction`].
    pub fn read_correction(&self, bytes: &mut &[u8]) -> Option<Token> {
        let len: usize = match encoding::take(bytes)? {
            0 => return self.rest().first().copied().map(Token::Literal),
            len => Some(len).filter(|len| (MIN_MATCH..=MAX_MATCH.min(self.rest().len())).contains(len))?,
        };
        let distance = match encoding::take::<usize>(bytes)? {
            code if code % 2 == 0 => self.occurrences(len).nth(code / 2)?,
            code => Some(code / 2).filter(|distance| (1..=MAX_DISTANCE).contains(distance))?,
        };
        Some(Token::Match { len: len as u16, distance: distance as u16 })
    }

    /// The distances at which the next `len` bytes have occurred, nearest first.
    fn occurrences(&self, len: usize) -> impl Iterator<Item = usize> {
        let (at, wanted) = (self.position, &self.rest()[..len]);
        let earlier = self.chain(at, at.saturating_sub(MAX_DISTANCE)).take(MAX_RANK_STEPS);
        earlier.filter(move |from| self.content[*from..].starts_with(wanted)).map(move |from| at - from)
    }

    /// The match at `at` that the compressor finds, if it is longer than `rival_len`.
    fn search(&mut self, at: usize, rival_len: usize) -> Option<Match> {
        self.index_before(at + 1);
        let profile = self.profile;
        let text = &self.content[at..self.content.len().min(at + MAX_MATCH)];
        let (min_len, lowest) = match profile.family {
            Family::Zlib => (3, at.saturating_sub(MAX_DISTANCE - LOOKAHEAD).max(1)),
            Family::Go => (4, at.saturating_sub(MAX_DISTANCE).max(go_buffer_start(at))),
        };
        let chain_len = if rival_len >= profile.good_len { profile.chain_len / 4 } else { profile.chain_len };
        let mut best = Match { len: rival_len.max(min_len - 1), distance: 0 };
        let mut steps = 0;
        for from in self.chain(at, lowest).take(chain_len) {
            steps += 1;
            let Some(deciding) = text.get(best.len) else { break };
            if self.content[from + best.len] != *deciding {
                continue;
            }
            let len = common_prefix(&self.content[from..], text);
            steps += len / 32;
            if len > best.len {
                best = Match { len, distance: at - from };
                if len >= profile.nice_len {
                    break;
                }
            }
        }
        self.steps_left = self.steps_left.saturating_sub(steps);
        let minds_distance = profile.is_lazy || profile.family == Family::Go;
        let is_too_far = minds_distance && best.len == min_len && best.distance > TOO_FAR;
        (best.distance > 0 && !is_too_far).then_some(best)
    }

    /// The indexed positions from before `at` back to `lowest` that have the same hash, nearest first.
    fn chain(&self, at: usize, lowest: usize) -> impl Iterator<Item = usize> {
        let link = move |position: usize| {
            let before = (self.links[position & (self.links.len() - 1)] as usize).checked_sub(1);
            before.filter(|before| (lowest..position).contains(before))
        };
        std::iter::successors(self.hash(at).and_then(|_| link(at)), move |position| link(*position))
    }

    fn index_before(&mut self, end: usize) {
        let mask = self.links.len() - 1;
        for at in self.indexed..end {
            let Some(hash) = self.hash(at) else { break };
            self.links[at & mask] = std::mem::replace(&mut self.heads[hash], at as u32 + 1);
        }
        self.indexed = self.indexed.max(end);
    }

    /// The compressor's own hash, since strings that collide use up its search.
    fn hash(&self, at: usize) -> Option<usize> {
        let rest = self.content.get(at..)?;
        let hash = match self.profile.family {
            Family::Zlib => {
                let [a, b, c] = rest.first_chunk()?.map(u32::from);
                let hash = (a << 10 ^ b << 5 ^ c) & 0x7fff;
                // This is one to one, and spreads the bits that a smaller table would lose.
                hash ^ hash >> 7
            }
            Family::Go => u32::from_be_bytes(*rest.first_chunk()?).wrapping_mul(0x1e35_a7bd) >> 15,
        };
        Some(hash as usize & (self.heads.len() - 1))
    }
}

/// Go slides its buffer down by one window when it is nearly full, and cannot look back beyond its start.
fn go_buffer_start(at: usize) -> usize {
    (at + LOOKAHEAD - 1).saturating_sub(MAX_DISTANCE) / MAX_DISTANCE * MAX_DISTANCE
}
