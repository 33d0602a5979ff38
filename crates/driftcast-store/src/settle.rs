//! Running a node's jobs on the caller's thread, for tools that have no driver of their own.

use driftcast_format::Now;
use driftcast_format::relay::Relay;
use driftcast_format::storage::Storage;

/// Runs jobs, and those that they lead to, until the node asks for no more. No time passes for the node meanwhile.
pub fn settle(node: &mut impl Relay, storage: &dyn Storage, now: Now) {
    node.run_jobs(storage, now);
    // The node would leave this until a moment later.
    while storage.sync_one().unwrap_or(false) {}
}
