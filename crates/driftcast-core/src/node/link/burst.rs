//! Several frames of one stream, made in one turn. The link decides once for all of them, and so can its driver.

/// What [`Node::poll_burst`](crate::node::Node::poll_burst) makes. Its frames are of nearly the same length.
#[derive(Default)]
pub struct Burst {
    pub(crate) bytes: Vec<u8>,
    pub(crate) cuts: Cuts,
}

/// How a turn's bytes are cut into frames.
#[derive(Default)]
pub struct Cuts {
    pub most_frames: usize,
    /// Where each frame but the first starts.
    pub starts: Vec<usize>,
}

impl Burst {
    /// The frames, in the order in which they must be sent.
    pub fn frames(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        let starts = &self.cuts.starts;
        (0..starts.len() + 1).map(|place| {
            let start = place.checked_sub(1).map_or(0, |before| starts[before]);
            &self.bytes[start..starts.get(place).copied().unwrap_or(self.bytes.len())]
        })
    }

    /// The length of all the frames.
    pub fn total_bytes(&self) -> usize {
        self.bytes.len()
    }
}
