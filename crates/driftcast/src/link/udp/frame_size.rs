//! Finds the largest frame that a path carries when larger ones vanish silently, after RFC 8899.

use driftcast_core::{MIN_MTU, Uptime};

/// The sizes to fall back to: most tunnels, then IPv6's least packet, 1 KiB and IPv4's least, each less its headers.
const PLATEAUS: [usize; 5] = [1_400, 1_232, 976, 548, MIN_MTU];
/// This many large frames lost in a row, while their polls arrive, cast doubt on the size.
const DOUBT_FRAMES: u64 = 8;
const CONFIRMED_FOR_US: u64 = 1_000_000;
/// A larger size is probed after this many frames, and then ever more rarely.
const FIRST_PROBE_FRAMES: u32 = 16;
const LAST_PROBE_FRAMES: u32 = 8_192;

#[derive(Clone, Debug)]
pub struct FrameSize {
    ceiling: usize,
    bytes: usize,
    /// When a large frame last arrived. A full queue also drops a run of them, so such a size is doubted for longer.
    confirmed_at: Option<Uptime>,
    /// Frames that were sent before this time say nothing about the size.
    judged_from: Uptime,
    vanished_frames: u64,
    frames_since_probe: u32,
    probe_gap_frames: u32,
}

impl FrameSize {
    pub fn new(ceiling: usize) -> Self {
        Self {
            ceiling,
            bytes: ceiling,
            confirmed_at: None,
            judged_from: Uptime(0),
            vanished_frames: 0,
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

    /// Whether a frame would not fit the next smaller size.
    pub fn is_large(&self, len: usize) -> bool {
        self.smaller().is_some_and(|smaller| len > smaller)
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
            *self = Self { bytes, confirmed_at: Some(now), judged_from: now, ..Self::new(self.ceiling) };
        }
    }

    pub fn count_arrival(&mut self, now: Uptime) {
        (self.confirmed_at, self.vanished_frames) = (Some(now), 0);
    }

    /// Counts large frames of which none arrived.
    pub fn count_loss(&mut self, now: Uptime, sent_at: Uptime, frames: u64) {
        self.vanished_frames += if sent_at >= self.judged_from { frames } else { 0 };
        if self.vanished_frames < DOUBT_FRAMES {
            return;
        }
        (self.vanished_frames, self.judged_from) = (0, now);
        match self.confirmed_at {
            Some(at) => self.confirmed_at = Some(at).filter(|&at| now.since(at) < CONFIRMED_FOR_US),
            None => self.bytes = self.smaller().unwrap_or(self.bytes),
        }
    }

    fn smaller(&self) -> Option<usize> {
        PLATEAUS.into_iter().find(|&size| size < self.bytes)
    }
}
