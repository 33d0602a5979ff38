//! A binary arithmetic coder, and adaptive models for single bits and for whole numbers.
//!
//! Encoder and decoder share one trait, so each model is written once and the two cannot drift.

/// Probabilities are in units of 1/65536, and never 0.
pub(super) const CERTAIN: i32 = 1 << 16;

pub(super) trait Coder {
    /// Codes one bit that is set with probability `chance`, and returns it.
    /// A decoder ignores `bit` and returns what the encoder was given.
    fn code(&mut self, chance: u16, bit: bool) -> bool;
}

/// The values that the bits so far leave possible, both ends included.
struct Interval {
    low: u32,
    high: u32,
}

impl Interval {
    const WHOLE: Self = Self { low: 0, high: u32::MAX };

    /// The highest value that means a set bit.
    fn split(&self, chance: u16) -> u32 {
        self.low + ((u64::from(self.high - self.low) * u64::from(chance)) >> 16) as u32
    }

    fn narrow(&mut self, split: u32, bit: bool) {
        if bit { self.high = split } else { self.low = split + 1 }
    }

    /// Shifts out the top byte once both ends agree on it.
    fn settled_byte(&mut self) -> Option<u8> {
        let byte = self.low >> 24;
        (byte == self.high >> 24).then(|| {
            (self.low, self.high) = (self.low << 8, self.high << 8 | 0xFF);
            byte as u8
        })
    }
}

pub(super) struct Encoder {
    interval: Interval,
    out: Vec<u8>,
}

impl Encoder {
    /// Starts coding after the bytes of `out`.
    pub fn new(out: Vec<u8>) -> Self {
        Self { interval: Interval::WHOLE, out }
    }

    /// One byte is enough, because the decoder pads its input with zeros.
    pub fn finish(mut self) -> Vec<u8> {
        self.out.push((self.interval.high >> 24) as u8);
        self.out
    }
}

impl Coder for Encoder {
    fn code(&mut self, chance: u16, bit: bool) -> bool {
        self.interval.narrow(self.interval.split(chance), bit);
        while let Some(byte) = self.interval.settled_byte() {
            self.out.push(byte);
        }
        bit
    }
}

pub(super) struct Decoder<'a> {
    interval: Interval,
    input: &'a [u8],
    /// How many bytes have been shifted out; the value is the four that follow.
    settled: usize,
    value: u32,
}

impl<'a> Decoder<'a> {
    pub fn new(input: &'a [u8]) -> Self {
        let value = u32::from_be_bytes(std::array::from_fn(|i| input.get(i).copied().unwrap_or(0)));
        Self { interval: Interval::WHOLE, input, settled: 0, value }
    }

    /// Whether more has been decoded than an encoder could have put in the input.
    pub fn has_overrun(&self) -> bool {
        self.settled >= self.input.len()
    }

    /// Whether an encoder that stopped here would have written exactly as many bytes.
    pub fn is_at_end(&self) -> bool {
        self.settled + 1 == self.input.len()
    }
}

impl Coder for Decoder<'_> {
    fn code(&mut self, chance: u16, _: bool) -> bool {
        let split = self.interval.split(chance);
        let bit = self.value <= split;
        self.interval.narrow(split, bit);
        while self.interval.settled_byte().is_some() {
            self.value = self.value << 8 | u32::from(self.input.get(self.settled + 4).copied().unwrap_or(0));
            self.settled += 1;
        }
        bit
    }
}

/// The chance that a bit is set, learnt from the bits seen in the same context.
#[derive(Clone, Copy)]
pub(super) struct Odds {
    pub chance: u16,
    pub seen: u8,
}

impl Odds {
    pub const EVEN: Self = Self { chance: 1 << 15, seen: 0 };

    /// A running mean, so that a patch of a dozen edits already gains from it.
    pub fn learn(&mut self, bit: bool) {
        let error = if bit { CERTAIN - 1 } else { 1 } - i32::from(self.chance);
        self.chance = (i32::from(self.chance) + error / (i32::from(self.seen) + 2)) as u16;
        self.seen = self.seen.saturating_add(1);
    }

    pub fn code(&mut self, coder: &mut impl Coder, bit: bool) -> bool {
        let bit = coder.code(self.chance, bit);
        self.learn(bit);
        bit
    }
}

/// Codes the low `bits` bits of `value`, highest first, each in the context of those before it.
pub(super) fn code_symbol(coder: &mut impl Coder, tree: &mut [Odds], bits: u32, value: usize) -> usize {
    let leaf = (0..bits).rev().fold(1, |node, i| node << 1 | usize::from(tree[node].code(coder, value >> i & 1 == 1)));
    leaf - (1 << bits)
}

/// A model for numbers below 2^31: it learns their bit lengths, and small values exactly.
#[derive(Clone)]
pub(super) struct Numbers {
    lengths: [Odds; 32],
    small: [Odds; 256],
}

impl Numbers {
    pub const MAX: usize = (1 << 31) - 1;
    pub const NEW: Self = Self { lengths: [Odds::EVEN; 32], small: [Odds::EVEN; 256] };

    pub fn code(&mut self, coder: &mut impl Coder, value: usize) -> usize {
        let length = code_symbol(coder, &mut self.lengths, 5, (usize::BITS - value.leading_zeros()) as usize);
        let Some(bits) = (length as u32).checked_sub(1) else { return 0 };
        if length <= 8 {
            return 1 << bits | code_symbol(coder, &mut self.small[1 << bits..], bits, value);
        }
        (0..bits).rev().fold(1, |high, i| high << 1 | usize::from(coder.code(Odds::EVEN.chance, value >> i & 1 == 1)))
    }
}
