//! Tells frames that are lost from frames that are late, given only the peer's running count.
//!
//! A frame that its poll overtakes is missing from one report and made good in a later one. As in RACK (RFC 8985), the
//! reordering that has been seen sets how much must be missing before any of it counts as lost.

#[derive(Clone, Debug, Default)]
pub struct Tally {
    reported_bytes: u32,
    /// The peer's count began before this one, so its next report shows only where it stands.
    is_joining: bool,
    /// No more than this can overtake a poll, or be overtaken by it.
    largest_window_bytes: u64,
    /// Sent before the last answered poll, and neither counted by the peer nor taken for lost. Frames that overtake a
    /// poll make it negative.
    missing_bytes: i64,
    most_missing_bytes: i64,
    /// The most by which `missing_bytes` has fallen.
    reordering_bytes: i64,
}

/// What one report changes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Verdict {
    pub lost_bytes: u64,
    /// This much of what was taken for lost before may only have been late.
    pub late_bytes: u64,
}

impl Tally {
    pub fn joining() -> Self {
        Self { is_joining: true, ..Self::default() }
    }

    /// Takes a report, and what was sent since the poll that was answered before. `None` if the peer has started a new
    /// count, or this is the first report of one that was running.
    pub fn take(&mut self, reported_bytes: u32, sent_bytes: u64, window_bytes: u64) -> Option<Verdict> {
        let counted = reported_bytes.wrapping_sub(std::mem::replace(&mut self.reported_bytes, reported_bytes)) as i32;
        self.largest_window_bytes = self.largest_window_bytes.max(window_bytes);
        let (counted, sent, window) = (i64::from(counted), sent_bytes as i64, self.largest_window_bytes as i64);
        // Reordered polls can also make a count fall a little. But if a restart did, its fall would pass for later loss.
        if std::mem::take(&mut self.is_joining) || !(0..=sent + window).contains(&counted) {
            (self.missing_bytes, self.most_missing_bytes) = (0, 0);
            return None;
        }
        self.missing_bytes += sent - counted;
        self.most_missing_bytes = self.most_missing_bytes.max(self.missing_bytes);
        let late = ((self.most_missing_bytes - self.missing_bytes).min(window) - self.reordering_bytes).max(0);
        self.reordering_bytes += late;
        let lost = (self.missing_bytes - self.reordering_bytes).clamp(0, sent);
        // A path that repeats frames would otherwise build up credit against later loss.
        self.missing_bytes = (self.missing_bytes - lost).max(-self.reordering_bytes);
        self.most_missing_bytes -= lost;
        Some(Verdict { lost_bytes: lost as u64, late_bytes: late as u64 })
    }
}
