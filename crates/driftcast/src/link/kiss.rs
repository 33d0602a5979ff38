//! KISS framing, which marks where frames start and end on a serial line.
//!
//! KISS has no checksum, and none is added: the node already treats every frame as hostile, so
//! noise costs the frames that it hits and nothing else.

const FEND: u8 = 0xC0;
const FESC: u8 = 0xDB;
const TFEND: u8 = 0xDC;
const TFESC: u8 = 0xDD;
/// The type byte of a data frame: port 0 in the high half, command 0 in the low half.
const DATA: u8 = 0x00;
/// The type byte of a command that each make of modem defines for itself, and of its answer.
const SET_HARDWARE: u8 = 0x06;
/// Dire Wolf answers this command with the same word and the number of bytes that wait to be sent.
const QUEUE_QUERY: &[u8] = b"TXBUF:";

/// Two delimiters and the type byte.
pub const OVERHEAD_BYTES: usize = 3;

/// The leading delimiter ends whatever noise came before.
pub fn encode(frame: &[u8], line: &mut Vec<u8>) {
    line.extend([FEND, DATA]);
    for &byte in frame {
        match byte {
            FEND => line.extend([FESC, TFEND]),
            FESC => line.extend([FESC, TFESC]),
            _ => line.push(byte),
        }
    }
    line.push(FEND);
}

/// Appends the command that asks a modem how much it has queued.
pub fn encode_queue_query(line: &mut Vec<u8>) {
    line.extend([&[FEND, SET_HARDWARE], QUEUE_QUERY, &[FEND]].concat());
}

/// What a [`Decoder`] has found.
#[derive(Debug, PartialEq, Eq)]
pub enum Decoded<'a> {
    /// A whole data frame.
    Frame(&'a [u8]),
    /// The bytes that the modem has yet to start sending.
    Queued(u64),
    /// Too long, wrongly escaped, or not understood.
    Dropped,
}

/// Finds the frames in what a modem sends.
pub struct Decoder {
    max_frame_bytes: usize,
    /// The type byte and the data so far.
    bytes: Vec<u8>,
    escaped: bool,
    broken: bool,
}

impl Decoder {
    /// Frames over `max_frame_bytes` are dropped.
    pub fn new(max_frame_bytes: usize) -> Self {
        Self { max_frame_bytes, bytes: Vec::new(), escaped: false, broken: false }
    }

    /// Takes the next bytes from the line, and emits whatever they complete.
    pub fn feed(&mut self, line: &[u8], mut emit: impl FnMut(Decoded)) {
        for &byte in line {
            match (std::mem::take(&mut self.escaped), byte) {
                (escaped, FEND) => self.end(escaped, &mut emit),
                (false, FESC) => self.escaped = true,
                (false, byte) => self.push(byte),
                (true, TFEND) => self.push(FEND),
                (true, TFESC) => self.push(FESC),
                (true, _) => self.broken = true,
            }
        }
    }

    fn push(&mut self, byte: u8) {
        if self.bytes.len() > self.max_frame_bytes {
            self.broken = true;
        } else {
            self.bytes.push(byte);
        }
    }

    fn end(&mut self, escaped: bool, emit: &mut impl FnMut(Decoded)) {
        match (std::mem::take(&mut self.broken) || escaped, self.bytes.split_first()) {
            (false, None) => {}
            // A modem with several ports numbers them in the high half.
            (false, Some((kind, frame))) if kind & 0x0F == DATA => emit(Decoded::Frame(frame)),
            (false, Some((kind, text))) if kind & 0x0F == SET_HARDWARE => {
                // Anything else is another make's answer, or the query of a daemon at the other end of a cable.
                let bytes = text.strip_prefix(QUEUE_QUERY).and_then(|digits| str::from_utf8(digits).ok()?.parse().ok());
                bytes.map(Decoded::Queued).into_iter().for_each(emit);
            }
            _ => emit(Decoded::Dropped),
        }
        self.bytes.clear();
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn delimiters_in_the_data_are_escaped_as_modems_expect() {
        let mut line = Vec::new();
        encode(&[1, 0xC0, 0xDB, 0xDC], &mut line);
        assert_eq!(line, [0xC0, 0x00, 1, 0xDB, 0xDC, 0xDB, 0xDD, 0xDC, 0xC0]);
    }

    fn awkward_bytes(max_len: usize) -> impl Strategy<Value = Vec<u8>> {
        vec(prop_oneof![any::<u8>(), Just(FEND), Just(FESC), Just(TFEND), Just(DATA)], 0..=max_len)
    }

    proptest! {
        #[test]
        fn a_frame_arrives_whole_after_any_noise(noise in awkward_bytes(300), frame in awkward_bytes(40), chunk in 1..50usize) {
            let mut line = noise;
            encode(&frame, &mut line);
            let (mut decoder, mut last) = (Decoder::new(40), None);
            for bytes in line.chunks(chunk) {
                decoder.feed(bytes, |decoded| last = match decoded {
                    Decoded::Frame(frame) => Some(frame.to_vec()),
                    _ => None,
                });
                prop_assert!(decoder.bytes.len() <= 41);
            }
            prop_assert_eq!(last, Some(frame));
        }
    }
}
