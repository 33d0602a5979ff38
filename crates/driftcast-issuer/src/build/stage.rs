//! The steps of a publication, for showing its progress.

/// What a publication is busy with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Finding the difference from an earlier version.
    Comparing,
    /// Starting the patch log again, since a file of the previous version cannot be had.
    Restarting,
    /// Compressing the whole bundle.
    Compressing,
    /// Coding the payloads, and checking that they give the bundle.
    Coding,
    /// Signing, and searching for the proof of work.
    Signing,
}
