//! Running a node's jobs on the caller's thread, for tools that have no driver of their own.

use driftcast_core::Now;
use driftcast_core::node::Node;
use driftcast_core::storage::Storage;

/// Runs jobs, and those that they lead to, until the node asks for no more. No time passes for the node meanwhile.
pub fn settle(node: &mut Node, storage: &dyn Storage, now: Now) {
    while let Some(job) = node.poll_job() {
        node.finish(now, job.run(storage));
    }
    // The node would leave this until a moment later.
    while storage.sync_one().unwrap_or(false) {}
}
