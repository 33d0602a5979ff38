//! Predicts the new bytes of a patch, having first studied a sample of the old version.
//!
//! A general compressor needs kilobytes to learn that a file is hex, or JSON with certain keys.
//! Both ends hold the old version, so they learn it there for nothing. Each bit is predicted in
//! several contexts, and the predictions are mixed by weights that are learnt too. All arithmetic
//! is in integers, so every machine agrees.

use super::coder::{CERTAIN, Coder, Odds};
use driftcast_base::memo::{Effort, spend};

/// The lengths of the contexts that are made of the bytes just before.
const ORDERS: [u32; 6] = [0, 1, 2, 3, 4, 6];
/// The two other contexts are the column in the line, and the distance to the end of the run.
const CONTEXTS: usize = ORDERS.len() + 2;
/// Each context has a weight for each bit length of the number of times that it was seen.
const TRUST_LEVELS: usize = 9;
/// Weights are in units of 1/65536.
const FIRST_WEIGHT: i32 = 1 << 14;
const LEARNING_SHIFT: u32 = 15;
/// Log-odds are in units of 1/256 of a bit, up to this size.
const MAX_LOGIT: i32 = 12 * 256;

/// The model looks back this far, for the start of the line.
pub(super) const CONTEXT_BYTES: usize = 255;

/// The log-odds of a probability, by its top 12 bits.
static LOGITS: [i16; 4096] = {
    let mut table = [0; 4096];
    let mut i = 0;
    while i < 4096 {
        table[i as usize] = (log2_256ths(2 * i + 1) - log2_256ths(8191 - 2 * i)) as i16;
        i += 1;
    }
    table
};

/// The inverse of [`LOGITS`], from `-MAX_LOGIT` up.
static CHANCES: [u16; 2 * MAX_LOGIT as usize + 1] = {
    let mut table = [0; 2 * MAX_LOGIT as usize + 1];
    let (mut i, mut step) = (0, 0);
    while i < table.len() {
        while (LOGITS[step] as i32) < i as i32 - MAX_LOGIT {
            step += 1;
        }
        table[i] = 16 * step as u16 + 8;
        i += 1;
    }
    table
};

/// 256 log2(n), rounded down, by squaring eight times.
const fn log2_256ths(n: u64) -> i32 {
    let (mut log, mut rest) = (n.ilog2(), n << 30 >> n.ilog2());
    let mut round = 0;
    while round < 8 {
        rest = (rest * rest) >> 30;
        let carry = (rest >> 31) as u32;
        (log, rest) = (log << 1 | carry, rest >> carry);
        round += 1;
    }
    log as i32
}

/// What the model knows of the bytes before the one that it predicts.
#[derive(Clone, Copy, Default)]
struct Context {
    /// The last eight, the latest lowest.
    recent: u64,
    column: u8,
}

impl Context {
    fn after(bytes: &[u8]) -> Self {
        bytes[bytes.len().saturating_sub(CONTEXT_BYTES)..]
            .iter()
            .fold(Self::default(), |context, &byte| context.then(byte))
    }

    fn then(self, byte: u8) -> Self {
        let column = if byte == b'\n' { 0 } else { self.column.saturating_add(1) };
        Self { recent: self.recent << 8 | u64::from(byte), column }
    }
}

/// Learns from bits without coding them.
struct Study;

impl Coder for Study {
    fn code(&mut self, _: u16, bit: bool) -> bool {
        bit
    }
}

pub(super) struct LiteralModel {
    /// Sixteen entries to a slot: the tree of one half of a byte, in one context.
    slots: Vec<[Odds; 16]>,
    weights: [[i32; TRUST_LEVELS]; CONTEXTS],
}

impl LiteralModel {
    const MAX_SLOTS: usize = 1 << 17;
    pub const MAX_BYTES: usize = Self::MAX_SLOTS * size_of::<[Odds; 16]>();

    /// A model with room to study and code `bytes` bytes in all.
    pub fn new(bytes: usize) -> Self {
        Self { slots: vec![[Odds::EVEN; 16]; Self::slots(bytes)], weights: [[FIRST_WEIGHT; TRUST_LEVELS]; CONTEXTS] }
    }

    /// The memory that [`Self::new`] takes.
    pub fn memory(bytes: usize) -> usize {
        Self::slots(bytes) * size_of::<[Odds; 16]>()
    }

    fn slots(bytes: usize) -> usize {
        (32 * bytes).next_power_of_two().clamp(1 << 10, Self::MAX_SLOTS)
    }

    /// Learns from `text[start..]`.
    pub fn study(&mut self, text: &[u8], start: usize) {
        spend(Effort::Literals, text.len() - start);
        let mut context = Context::after(&text[..start]);
        for &byte in &text[start..] {
            context = context.then(self.code_byte(&mut Study, context, 0, byte));
        }
    }

    /// Codes a run of literals that follows `before`. A decoder overwrites `run`.
    pub fn code(&mut self, coder: &mut impl Coder, before: &[u8], run: &mut [u8]) {
        spend(Effort::Literals, run.len());
        let mut context = Context::after(before);
        for (left, byte) in (1..=run.len()).rev().zip(run) {
            *byte = self.code_byte(coder, context, left.min(64) as u64, *byte);
            context = context.then(*byte);
        }
    }

    fn code_byte(&mut self, coder: &mut impl Coder, context: Context, left: u64, byte: u8) -> u8 {
        let mut keys = [left; CONTEXTS];
        for (key, order) in keys.iter_mut().zip(ORDERS) {
            *key = context.recent & ((1 << (8 * order)) - 1);
        }
        keys[ORDERS.len()] = u64::from(context.column);
        let high = self.code_nibble(coder, &keys, 0, byte >> 4);
        high << 4 | self.code_nibble(coder, &keys, 16 | high, byte & 15)
    }

    fn code_nibble(&mut self, coder: &mut impl Coder, keys: &[u64; CONTEXTS], half: u8, nibble: u8) -> u8 {
        let slots: [usize; CONTEXTS] =
            std::array::from_fn(|i| self.claim_slot(keys[i] << 8 | u64::from(half) << 3 | i as u64));
        let mut node = 1;
        for shift in (0..4).rev() {
            let odds = slots.map(|slot| self.slots[slot][node]);
            let inputs = odds.map(|odds| i32::from(LOGITS[usize::from(odds.chance >> 4)]));
            let levels = odds.map(|odds| (u8::BITS - odds.seen.leading_zeros()) as usize);
            let sum: i64 = (0..CONTEXTS).map(|i| i64::from(self.weights[i][levels[i]]) * i64::from(inputs[i])).sum();
            let logit = (sum >> 16).clamp(i64::from(-MAX_LOGIT), i64::from(MAX_LOGIT)) as i32;
            let chance = CHANCES[(logit + MAX_LOGIT) as usize];
            let bit = coder.code(chance, nibble >> shift & 1 == 1);
            let error = i32::from(bit) * CERTAIN - i32::from(chance);
            for i in 0..CONTEXTS {
                let weight = &mut self.weights[i][levels[i]];
                *weight = weight.saturating_add((inputs[i] * error + (1 << (LEARNING_SHIFT - 1))) >> LEARNING_SHIFT);
                self.slots[slots[i]][node].learn(bit);
            }
            node = node << 1 | usize::from(bit);
        }
        node as u8 & 15
    }

    /// The slot for `key`, emptied if another key had it. The tree leaves entry 0 free for a tag.
    fn claim_slot(&mut self, key: u64) -> usize {
        let hash = (key + 1).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        let (index, tag) = ((hash >> 47) as usize & (self.slots.len() - 1), (hash >> 31) as u16);
        let slot = &mut self.slots[index];
        if slot[0].chance != tag {
            *slot = [Odds::EVEN; 16];
            slot[0].chance = tag;
        }
        index
    }
}
