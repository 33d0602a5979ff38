//! Arithmetic in the GF(256) of RFC 6330. The daemon's library has tables of 64 kB, so this makes one row of them at a time.

/// The products of one factor with every byte.
pub struct Multiples([[u8; 4]; 64]);

fn doubled(byte: u8) -> u8 {
    (byte << 1) ^ if byte >= 0x80 { 0x1d } else { 0 }
}

impl Multiples {
    /// Multiplying distributes over the exclusive or, so each bit of a byte doubles the table, a word at a time.
    pub fn of(factor: u8) -> Self {
        let (mut words, mut power) = ([[0; 4]; 64], doubled(factor));
        words[0] = [0, factor, power, factor ^ power];
        for bit in 0..6 {
            power = doubled(power);
            let (done, rest) = words.split_at_mut(1 << bit);
            for (word, lower) in rest.iter_mut().zip(done) {
                *word = (u32::from_ne_bytes(*lower) ^ u32::from_ne_bytes([power; 4])).to_ne_bytes();
            }
        }
        Self(words)
    }

    /// Those of the factor that turns `byte` into 1, unless it is 0.
    pub fn of_inverse(byte: u8) -> Option<Self> {
        let inverse = Self::of(byte).0.as_flattened().iter().position(|product| *product == 1)?;
        Some(Self::of(inverse as u8))
    }

    #[inline(always)]
    fn times(&self, byte: u8) -> u8 {
        self.0.as_flattened()[usize::from(byte)]
    }

    pub fn scale(&self, bytes: &mut [u8]) {
        bytes.iter_mut().for_each(|byte| *byte = self.times(*byte));
    }

    /// Adds `term` times the factor to the start of `sum`. In this field, adding also takes out.
    pub fn add(&self, sum: &mut [u8], term: &[u8]) {
        let ((sum_words, sum_rest), (words, rest)) = (sum[..term.len()].as_chunks_mut::<4>(), term.as_chunks::<4>());
        for (sum, [a, b, c, d]) in sum_words.iter_mut().zip(words) {
            let product = [self.times(*a), self.times(*b), self.times(*c), self.times(*d)];
            *sum = (u32::from_ne_bytes(*sum) ^ u32::from_ne_bytes(product)).to_ne_bytes();
        }
        sum_rest.iter_mut().zip(rest).for_each(|(sum, byte)| *sum ^= self.times(*byte));
    }
}
