//! Takes the frames out of what a KISS modem sends.

const END: u8 = 0xc0;
const ESCAPE: u8 = 0xdb;
const ESCAPED_END: u8 = 0xdc;
/// The first byte of a frame that the modem has heard on its port 0.
const DATA: u8 = 0x00;
/// The longest frame, which is Driftcast's default for KISS. The rest of a longer one is lost, so it fails its checks.
const MTU: usize = 256;

pub struct Decoder {
    bytes: [u8; 1 + MTU],
    len: usize,
    is_escaped: bool,
}

impl Default for Decoder {
    fn default() -> Self {
        Self { bytes: [0; _], len: 0, is_escaped: false }
    }
}

impl Decoder {
    /// Gives the frame that this byte ends.
    pub fn push(&mut self, byte: u8) -> Option<&[u8]> {
        let was_escaped = core::mem::replace(&mut self.is_escaped, byte == ESCAPE);
        let byte = match byte {
            END => return self.bytes[..core::mem::take(&mut self.len)].strip_prefix(&[DATA]),
            ESCAPE => return None,
            ESCAPED_END if was_escaped => END,
            _ if was_escaped => ESCAPE,
            _ => byte,
        };
        *self.bytes.get_mut(self.len)? = byte;
        self.len += 1;
        None
    }
}
