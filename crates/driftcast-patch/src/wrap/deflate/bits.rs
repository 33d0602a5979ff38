//! Bits in deflate's order, the lowest of each byte first.

#[derive(Clone)]
pub(super) struct BitReader<'a> {
    bytes: &'a [u8],
    /// In bits.
    pub position: usize,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, position: 0 }
    }

    /// The next 24 bits or more, with zeros after the end.
    pub fn peek(&self) -> u32 {
        let rest = &self.bytes[self.position / 8..];
        let word = rest.first_chunk().copied().unwrap_or_else(|| std::array::from_fn(|i| *rest.get(i).unwrap_or(&0)));
        u32::from_le_bytes(word) >> (self.position % 8)
    }

    /// Reads up to 16 bits.
    pub fn read(&mut self, count: u32) -> Option<u32> {
        let bits = self.peek() & ((1 << count) - 1);
        let end = self.position + count as usize;
        self.position = (end <= 8 * self.bytes.len()).then_some(end)?;
        Some(bits)
    }

    /// Goes on to the next whole byte. A recipe has no place for padding that is not zero.
    pub fn align(&mut self) -> Option<()> {
        (self.read((self.position.wrapping_neg() % 8) as u32)? == 0).then_some(())
    }

    pub fn bytes_read(&self) -> usize {
        self.position.div_ceil(8)
    }
}

pub(super) struct BitWriter<'a> {
    out: &'a mut Vec<u8>,
    pending: u32,
    pending_count: u32,
}

impl<'a> BitWriter<'a> {
    pub fn new(out: &'a mut Vec<u8>) -> Self {
        Self { out, pending: 0, pending_count: 0 }
    }

    /// Writes up to 16 bits.
    pub fn write(&mut self, bits: u32, count: u32) {
        self.pending |= bits << self.pending_count;
        self.pending_count += count;
        while self.pending_count >= 8 {
            self.out.push(self.pending as u8);
            self.pending >>= 8;
            self.pending_count -= 8;
        }
    }

    /// Pads with zeros to a whole byte.
    pub fn align(&mut self) {
        self.write(0, self.pending_count.wrapping_neg() % 8);
    }

    /// The whole bytes in the output.
    pub fn len(&self) -> usize {
        self.out.len()
    }
}
