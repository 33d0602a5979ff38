//! Finds the largest frame that a path carries when larger ones vanish silently, after RFC 8899.

use driftcast_core::{MIN_MTU, Uptime};

/// The sizes to fall back to: most tunnels, then IPv6's least packet, 1 KiB and IPv4's least, each less its headers.
const PLATEAUS: [usize; 5] = [1_400, 1_232, 976, IPV4_BYTES, MIN_MTU];
const IPV4_BYTES: usize = 548;
/// This many large frames lost in a row, while their polls arrive, cast doubt on the size.
const DOUBT_FRAMES: u64 = 8;
const CONFIRMED_FOR_US: u64 = 1_000_000;
/// A larger size is probed after this many frames, and then ever more rarely.
const FIRST_PROBE_FRAMES: u32 = 16;
const LAST_PROBE_FRAMES: u32 = 8_192;

/// For each plateau, running totals of the frames that would not fit it, and of their bytes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Large([(u64, u64); PLATEAUS.len()]);

impl Large {
    pub fn add(&mut self, len: usize, frames: u64, bytes: u64) {
        for (total, _) in self.0.iter_mut().zip(PLATEAUS).filter(|(_, plateau)| len > *plateau) {
            *total = (total.0 + frames, total.1 + bytes);
        }
    }

    pub fn since(self, before: Self) -> Self {
        Self(std::array::from_fn(|at| (self.0[at].0 - before.0[at].0, self.0[at].1 - before.0[at].1)))
    }
}

/// What has become of the frames that would not fit one plateau.
#[derive(Clone, Copy, Debug, Default)]
struct Fate {
    /// When one last arrived. A full queue also drops a run of them, so their size is then doubted for longer.
    confirmed_at: Option<Uptime>,
    vanished_frames: u64,
}

#[derive(Clone, Debug)]
pub struct FrameSize {
    ceiling: usize,
    bytes: usize,
    /// Every plateau is judged, since a small release may never fill a frame and still be too large for the path.
    fates: [Fate; PLATEAUS.len()],
    /// Frames that were sent before this time say nothing about the size.
    judged_from: Uptime,
    frames_since_probe: u32,
    probe_gap_frames: u32,
}

impl FrameSize {
    pub fn new(ceiling: usize) -> Self {
        Self {
            ceiling,
            bytes: ceiling,
            fates: Default::default(),
            judged_from: Uptime(0),
            frames_since_probe: 0,
            probe_gap_frames: FIRST_PROBE_FRAMES,
        }
    }

    pub fn narrow_to(&mut self, bytes: usize) {
        self.bytes = self.bytes.min(bytes);
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Counts a frame, and returns the size of a padded poll if it is time to try a larger one.
    pub fn take_probe(&mut self) -> Option<usize> {
        self.frames_since_probe += u32::from(self.bytes < self.ceiling);
        if self.frames_since_probe < self.probe_gap_frames {
            return None;
        }
        (self.frames_since_probe, self.probe_gap_frames) = (0, (self.probe_gap_frames * 2).min(LAST_PROBE_FRAMES));
        Some(PLATEAUS.into_iter().rfind(|&size| size > self.bytes).map_or(self.ceiling, |size| size.min(self.ceiling)))
    }

    /// A poll of this size has been answered.
    pub fn confirm(&mut self, now: Uptime, bytes: usize) {
        if bytes > self.bytes {
            let fates = [Fate { confirmed_at: Some(now), vanished_frames: 0 }; PLATEAUS.len()];
            *self = Self { bytes, fates, judged_from: now, ..Self::new(self.ceiling) };
        }
    }

    /// Judges the frames before a poll, of which so many bytes were lost. Those count against a size only if the time at
    /// which the poll was `sent_at` is given.
    pub fn count(&mut self, now: Uptime, sent_at: Option<Uptime>, large: Large, lost_bytes: u64) {
        for ((fate, plateau), (frames, bytes)) in self.fates.iter_mut().zip(PLATEAUS).zip(large.0) {
            // A run of lost reports must not take the size below what every path of IPv4 carries.
            if plateau >= self.bytes || (plateau < IPV4_BYTES && self.bytes > IPV4_BYTES) {
                continue;
            }
            if lost_bytes < bytes {
                *fate = Fate { confirmed_at: Some(now), vanished_frames: 0 };
            } else if sent_at >= Some(self.judged_from) {
                fate.vanished_frames += frames;
            }
            if fate.vanished_frames >= DOUBT_FRAMES {
                self.bytes = if fate.confirmed_at.is_none() { plateau } else { self.bytes };
                return self.judge_afresh(now);
            }
        }
    }

    fn judge_afresh(&mut self, now: Uptime) {
        self.judged_from = now;
        for fate in &mut self.fates {
            fate.confirmed_at.take_if(|at| now.since(*at) >= CONFIRMED_FOR_US);
            fate.vanished_frames = 0;
        }
    }
}
