//! The audit of a log: whether its lines are all there, as they were signed, and in order.
//!
//! It needs only a [`Trail`] and the fleet's roots, so the issuer and an auditor's offline machine run the same checks.

mod chain;
mod evidence;
mod examiner;
mod fault;
pub(crate) mod own_log;
mod report;
mod signers;
mod trail;

pub use fault::Fault;
pub use report::{Audit, AuditedLine, Proof};
pub use trail::{MAX_TRAIL_BYTES, Trail, TrailError};
