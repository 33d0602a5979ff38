//! Anonymous counts of the devices that have each recent release. No decision reads them. See `journal/coverage.md`.

mod claim;
mod counts;
mod ledger;
mod taken;
mod uptake;

pub use self::claim::{Claim, Digests, Gaps};
pub use self::counts::{Counts, Coverage, Point, ReleaseCoverage, StageCounts, StagedCoverage};
pub use self::ledger::Ledger;
