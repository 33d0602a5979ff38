//! One machine's replica of the issuer's state: what it holds, what follows from that, and how it is read, merged and
//! changed.

pub(crate) mod arrivals;
pub(crate) mod attestation;
pub(crate) mod attester;
pub(crate) mod authorship;
pub(crate) mod awareness;
pub(crate) mod downloads;
pub(crate) mod format1;
pub(crate) mod format2;
pub(crate) mod hearing;
pub(crate) mod ledger;
pub(crate) mod line;
pub(crate) mod log;
pub(crate) mod machine;
mod meanings;
#[cfg(test)]
mod merge_tests;
pub(crate) mod owner;
mod packed;
mod precedence;
mod proof;
pub(crate) mod restores;
pub(crate) mod roll;
pub(crate) mod roll_call;
pub(crate) mod rollout_report;
pub(crate) mod shelf;
pub(crate) mod shortcuts;
pub(crate) mod signing;
pub(crate) mod spare;
pub(crate) mod state;
pub(crate) mod status;
pub(crate) mod stores;
mod strays;
pub(crate) mod suspicion;
pub(crate) mod trust_file;
pub(crate) mod turn;
pub(crate) mod twins;
mod unchecked;
pub(crate) mod upkeep;
pub(crate) mod void;
