//! The node as the issuer and the store see it.

use driftcast_format::relay::{Knowledge, Relay};

use super::Node;
use crate::Now;
use crate::storage::Storage;

impl Relay for Node {
    fn knowledge(&self) -> Knowledge {
        Knowledge {
            trust: self.trust().clone(),
            releases: self.newest_releases().chain(self.rival_releases()).cloned().collect(),
            heartbeat: self.heartbeat().cloned(),
            twin_root: self.twin_root().cloned(),
            payload_losses: self.payload_losses(),
            unsigned_edition: self.state.spring.unsigned(),
        }
    }

    fn run_jobs(&mut self, storage: &dyn Storage, now: Now) {
        while let Some(job) = self.poll_job() {
            self.finish(now, job.run(storage));
        }
    }
}
