//! The virtual time that a task is charged. The measured rates are from one core of an AMD EPYC.

use driftcast_core::lab::{Effort, Spent};
use driftcast_core::node::JobKind;

use crate::harness::TaskKind;
use crate::scenario::{DEFAULT_SYNC_US, DeviceId, Scenario};

/// Signing, and the typical search for a stamp of 24 bits (one more than the default) on 8 cores, whatever the scenario's bits.
/// The issuer's example `publish_times` measured it.
const STAMP_US: u64 = 250_000;

/// The nanoseconds that each unit of effort takes. The example `charges` fitted them to the lists in `testdata/histories`:
/// plain, in gzip and in xz. That of lines is assumed.
const EFFORTS_NS: [(Effort, u64); 7] = [
    (Effort::SlowCodec, 14),
    (Effort::Expand, 5),
    (Effort::Literals, 450),
    (Effort::Lines, 1),
    (Effort::Deflate, 18),
    (Effort::OptimalParse, 150),
    (Effort::QuickParse, 20),
];

/// How fast one device's processor and disk are.
#[derive(Clone, Copy)]
pub struct Costs {
    slowdown: f64,
    /// One sync of a file or directory.
    pub sync_us: u64,
}

impl Costs {
    /// The issuer's, and those of a device that is not slowed down.
    pub const STATED: Self = Self { slowdown: 1.0, sync_us: DEFAULT_SYNC_US };

    pub fn of(scenario: &Scenario, device: DeviceId) -> Self {
        scenario.group(device).map_or(Self::STATED, |group| Self { slowdown: group.slowdown, sync_us: group.sync_us })
    }

    /// The time that a task takes, apart from its syncs.
    pub fn work_us(self, kind: TaskKind, bytes: u64) -> u64 {
        (stated_us(kind, bytes) as f64 * self.slowdown) as u64
    }

    /// The further time for the codecs and wrappers that a task went through.
    pub fn effort_us(self, spent: Spent) -> u64 {
        let stated_ns: u64 = EFFORTS_NS.iter().map(|(effort, ns)| spent[*effort as usize] * ns).sum();
        (stated_ns as f64 * self.slowdown / 1e3) as u64
    }

    /// How many disk operations fit into a time. About every third one is a sync, and the others take no time.
    pub fn disk_operations_in(self, time_us: u64) -> u64 {
        time_us / (self.sync_us / 3).max(1)
    }
}

/// The rates of solving, indexing, minting and assembling are medians of what `sim --trace DEVICE --no-shortcuts` prints. Those
/// of writing, sealing, recompressing and checking a file are assumed.
fn stated_us(kind: TaskKind, bytes: u64) -> u64 {
    let (fixed_us, bytes_per_us) = match kind {
        TaskKind::Job(JobKind::Remove) | TaskKind::Confer => (100, 1),
        TaskKind::Job(JobKind::Write | JobKind::Activate) => (100, 100),
        TaskKind::Job(JobKind::Seal) => (100, 85),
        TaskKind::Job(JobKind::Solve) => (100, 110),
        TaskKind::Job(JobKind::Index) => (200, 8),
        TaskKind::Job(JobKind::Mint) => (100, 300),
        TaskKind::Job(JobKind::Assemble) => (100, 375),
        TaskKind::Job(JobKind::Recompress) => (1_000, 2),
        TaskKind::Job(JobKind::Check) => (100, 1_000),
        TaskKind::Publish | TaskKind::Heartbeat => (STAMP_US, 50),
    };
    fixed_us + bytes / bytes_per_us
}
