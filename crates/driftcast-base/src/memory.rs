//! How a device shares out its memory, and so what an issuer may ask of it.

/// A device with at least this limit can take every release, if need be by fetching it whole.
pub const SMALLEST_LIMIT_BYTES: u64 = 32_000_000;
/// What the way from a release's checkpoint to its bundle may take. The smallest device has somewhat more for it,
/// which leaves room for what arrives meanwhile.
pub const WHOLE_ALLOWANCE_BYTES: u64 = 16_000_000;
/// A file that is not held whole is written this much at a time.
pub const STEP_BYTES: u64 = 3 << 20;
/// What the smallest device has for patching and expanding. No limit is taken to be too low for that.
pub const SAFE_JOB_BYTES: u64 = for_jobs(SMALLEST_LIMIT_BYTES);
/// The program, and the payloads that are arriving, are left this much if there is plenty.
const RESERVED_BYTES: u64 = 32_000_000;
/// The program, with the most that it holds of payloads that are arriving and of the blocks that it solves.
const FETCHING_BYTES: u64 = 44_000_000;
/// Enough for any small patch of a small bundle.
const URGENT_BYTES: u64 = 10_000_000;
/// A gateway keeps the minted symbols of about ten bundles of 8 MB. Less than those of one would be of no use.
const COMMONS_BYTES: [u64; 2] = [12_000_000, 128_000_000];
/// A stock needs about a sixth more than its payloads. The most is for two of the largest.
const STOCK_BYTES: [u64; 2] = [3_000_000, 256_000_000];

/// What patching and expanding may use of a device's limit.
pub const fn for_jobs(limit_bytes: u64) -> u64 {
    let (all_but_reserve, share) = (limit_bytes.saturating_sub(RESERVED_BYTES), limit_bytes.saturating_mul(5) / 8);
    if all_but_reserve > share { all_but_reserve } else { share }
}

/// What urgent work may use on top of [`for_jobs`], so that it need not wait for other work to stop.
pub fn for_urgent_jobs(limit_bytes: u64) -> u64 {
    URGENT_BYTES.min(limit_bytes / 8)
}

/// What the versions that wait in memory between jobs may take, if there are several.
pub fn for_waypoints(limit_bytes: u64) -> u64 {
    for_jobs(limit_bytes) / 4
}

/// What a gateway may keep of the symbols that it has minted. A small device keeps none.
pub fn for_commons(limit_bytes: u64) -> u64 {
    let share_bytes = for_jobs(limit_bytes) / 8;
    if share_bytes < COMMONS_BYTES[0] { 0 } else { share_bytes.min(COMMONS_BYTES[1]) }
}

/// What a gateway's link may keep of the symbols that its guests draw, if it has this `share` of the room for guests. The
/// least is a few blocks.
pub fn for_stock(limit_bytes: u64, share: f64) -> u64 {
    let all_bytes = (limit_bytes.saturating_sub(RESERVED_BYTES) / 4).min(STOCK_BYTES[1]);
    STOCK_BYTES[0].max((all_bytes as f64 * share) as u64)
}

/// What the guests of one UDP link may take. A small device is no gateway, and needs the rest for its own bundles.
pub fn for_guests(limit_bytes: u64) -> u64 {
    (limit_bytes / 8).max(limit_bytes.saturating_sub(RESERVED_BYTES) / 4 * 3)
}

/// Whether a device has the memory to solve several blocks at once.
pub fn allows_parallel_blocks(limit_bytes: u64) -> bool {
    limit_bytes >= FETCHING_BYTES
}

/// The least limit with which a payload can be fetched and served: a block's scratch space, and the piece of the
/// payload that is being stored.
pub fn limit_to_fetch(payload_bytes: u64) -> u64 {
    payload_bytes.saturating_mul(8).min(15_000_000) + payload_bytes.min(9_000_000)
}

/// How much less than usual a device must hold of arriving payloads, while its jobs hold `job_bytes`.
pub fn shortfall(limit_bytes: u64, job_bytes: u64) -> u64 {
    FETCHING_BYTES.saturating_sub(limit_bytes.saturating_sub(job_bytes))
}

/// The least limit that leaves `job_bytes` for patching and expanding.
pub fn limit_for(job_bytes: u64) -> u64 {
    job_bytes.saturating_add(RESERVED_BYTES).min(job_bytes.saturating_add(job_bytes.saturating_mul(3).div_ceil(5)))
}
