//! One block of a deflate stream: read from bits, described in a recipe, and written again.

use super::bits::{BitReader, BitWriter};
use super::huffman::{Decoder, Encoder, Style, Tables};
use driftcast_base::encoding;

/// No known compressor makes a longer block, and this bounds the list of its tokens.
pub(super) const MAX_BLOCK_TOKENS: usize = 1 << 20;
pub(super) const MIN_MATCH: usize = 3;
pub(super) const MAX_MATCH: usize = 258;
pub(super) const MAX_DISTANCE: usize = 1 << 15;
const END_OF_BLOCK: usize = 256;
const LONGEST_MATCH_SYMBOL: usize = 285;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Token {
    Literal(u8),
    Match { len: u16, distance: u16 },
}

impl Token {
    pub fn len(self) -> usize {
        match self {
            Self::Literal(_) => 1,
            Self::Match { len, .. } => len.into(),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) enum Kind {
    #[default]
    Stored,
    Fixed,
    /// Its tables are spelt out.
    Dynamic(Tables),
    /// Its tables are those that a compressor of this style makes for its tokens.
    Predicted(Style),
}

/// A stored block's bytes are literals too.
#[derive(Default)]
pub(super) struct Block {
    pub is_last: bool,
    pub kind: Kind,
    pub tokens: Vec<Token>,
}

/// A symbol, and the extra bits that follow it.
struct Coded {
    symbol: usize,
    extra: u32,
    extra_count: u32,
}

/// Lengths and distances share one scheme: each doubling of the value has 2^`precision` symbols.
fn split(value: u32, precision: u32) -> Coded {
    let extra_count = value.checked_ilog2().unwrap_or(0).saturating_sub(precision);
    let symbol = (extra_count << precision) + (value >> extra_count);
    Coded { symbol: symbol as usize, extra: value & ((1 << extra_count) - 1), extra_count }
}

/// Reverses [`split`].
fn join(symbol: usize, precision: u32, reader: &mut BitReader<'_>) -> Option<usize> {
    let extra_count = (symbol as u32 >> precision).saturating_sub(1);
    Some((symbol - ((extra_count as usize) << precision)) << extra_count | reader.read(extra_count)? as usize)
}

fn code_match(len: u16, distance: u16) -> [Coded; 2] {
    let mut length = split(u32::from(len) - MIN_MATCH as u32, 2);
    length.symbol += END_OF_BLOCK + 1;
    if usize::from(len) == MAX_MATCH {
        length = Coded { symbol: LONGEST_MATCH_SYMBOL, extra: 0, extra_count: 0 };
    }
    [length, split(u32::from(distance) - 1, 1)]
}

impl Block {
    /// Replaces this block with the next one. `None` if that is malformed, or could not be written the same again.
    pub fn read(&mut self, reader: &mut BitReader<'_>) -> Option<()> {
        self.tokens.clear();
        self.is_last = reader.read(1)? == 1;
        self.kind = match reader.read(2)? {
            0 => Kind::Stored,
            1 => Kind::Fixed,
            2 => Kind::Dynamic(Tables::read(reader)?),
            _ => return None,
        };
        let Some([literals, distances]) = self.code_lengths() else {
            reader.align()?;
            let len = reader.read(16)?;
            (reader.read(16)? == len ^ 0xffff).then_some(())?;
            return (0..len).try_for_each(|_| reader.read(8).map(|byte| self.tokens.push(Token::Literal(byte as u8))));
        };
        let (literals, distances) = (Decoder::new(&literals)?, Decoder::new(&distances)?);
        while self.tokens.len() <= MAX_BLOCK_TOKENS {
            let len = match literals.read(reader)? {
                byte @ ..END_OF_BLOCK => {
                    self.tokens.push(Token::Literal(byte as u8));
                    continue;
                }
                END_OF_BLOCK => return Some(()),
                LONGEST_MATCH_SYMBOL => MAX_MATCH,
                symbol => {
                    Some(MIN_MATCH + join(symbol - END_OF_BLOCK - 1, 2, reader)?).filter(|len| *len < MAX_MATCH)?
                }
            };
            let distance = 1 + join(distances.read(reader)?, 1, reader)?;
            (distance <= MAX_DISTANCE).then_some(())?;
            self.tokens.push(Token::Match { len: len as u16, distance: distance as u16 });
        }
        None
    }

    /// Appends the block's bytes to `content`, and stops once that is longer than `max_len`.
    pub fn expand(&self, content: &mut Vec<u8>, max_len: usize) -> Option<()> {
        for &token in &self.tokens {
            match token {
                Token::Literal(byte) => content.push(byte),
                Token::Match { len, distance } => {
                    let (start, end) = (content.len().checked_sub(distance.into())?, content.len() + usize::from(len));
                    while content.len() < end {
                        content.extend_from_within(start..content.len().min(start + end - content.len()));
                    }
                }
            }
            (content.len() <= max_len).then_some(())?;
        }
        Some(())
    }

    /// `None` if the tables lack a code for one of the tokens.
    pub fn write(&mut self, writer: &mut BitWriter<'_>) -> Option<()> {
        if let Kind::Predicted(style) = self.kind {
            self.kind = Kind::Dynamic(Tables::predict(style, &self.counts()));
        }
        writer.write(self.is_last.into(), 1);
        writer.write(self.type_bits(), 2);
        if let Kind::Dynamic(tables) = &self.kind {
            tables.write(writer)?;
        }
        let Some([literals, distances]) = self.code_lengths() else {
            let len = u32::from(u16::try_from(self.tokens.len()).ok()?);
            writer.align();
            writer.write(len, 16);
            writer.write(len ^ 0xffff, 16);
            for token in &self.tokens {
                let Token::Literal(byte) = *token else { return None };
                writer.write(byte.into(), 8);
            }
            return Some(());
        };
        let encoders = [Encoder::new(&literals)?, Encoder::new(&distances)?];
        for &token in &self.tokens {
            match token {
                Token::Literal(byte) => encoders[0].write(byte.into(), writer)?,
                Token::Match { len, distance } => {
                    for (encoder, coded) in encoders.iter().zip(code_match(len, distance)) {
                        encoder.write(coded.symbol, writer)?;
                        writer.write(coded.extra, coded.extra_count);
                    }
                }
            }
        }
        encoders[0].write(END_OF_BLOCK, writer)
    }

    /// Appends what a recipe says of the block: all but its tokens.
    pub fn describe(&self, out: &mut Vec<u8>) {
        let (id, tables) = match &self.kind {
            Kind::Dynamic(tables) => {
                let counts = self.counts();
                let style = Style::ALL.iter().position(|style| Tables::predict(*style, &counts) == *tables);
                style.map_or((2, Some(tables)), |style| (3 + style as u32, None))
            }
            _ => (self.type_bits(), None),
        };
        encoding::append(out, &(id << 1 | u32::from(self.is_last), self.tokens.len()));
        tables.into_iter().for_each(|tables| encoding::append(out, tables));
    }

    /// Reverses [`Self::describe`], leaving the block without tokens, and says how many it has.
    pub fn read_description(&mut self, bytes: &mut &[u8]) -> Option<usize> {
        let (id, count): (usize, usize) = encoding::take(bytes)?;
        self.tokens.clear();
        self.is_last = id & 1 == 1;
        self.kind = match id >> 1 {
            0 => Kind::Stored,
            1 => Kind::Fixed,
            2 => Kind::Dynamic(encoding::take(bytes).filter(|tables: &Tables| tables.code_lengths().is_some())?),
            id => Kind::Predicted(*Style::ALL.get(id - 3)?),
        };
        Some(count)
    }

    fn type_bits(&self) -> u32 {
        match self.kind {
            Kind::Stored => 0,
            Kind::Fixed => 1,
            Kind::Dynamic(_) | Kind::Predicted(_) => 2,
        }
    }

    /// The code lengths for literals and lengths, and for distances. A stored block has none.
    fn code_lengths(&self) -> Option<[Vec<u8>; 2]> {
        match &self.kind {
            Kind::Fixed => Some([[&[8; 144][..], &[9; 112], &[7; 24], &[8; 8]].concat(), vec![5; 32]]),
            Kind::Dynamic(tables) => tables.code_lengths(),
            Kind::Stored | Kind::Predicted(_) => None,
        }
    }

    /// How often each symbol of the two alphabets occurs.
    fn counts(&self) -> [Vec<u32>; 2] {
        let mut counts = [vec![0; 286], vec![0; 30]];
        counts[0][END_OF_BLOCK] = 1;
        for &token in &self.tokens {
            match token {
                Token::Literal(byte) => counts[0][usize::from(byte)] += 1,
                Token::Match { len, distance } => counts
                    .iter_mut()
                    .zip(code_match(len, distance))
                    .for_each(|(counts, coded)| counts[coded.symbol] += 1),
            }
        }
        counts
    }
}
