//! The issuer, on fake disks and a fake bucket.

mod ancestry;
mod approvers;
mod audit;
mod capsules;
mod conflicts;
mod edits;
mod evidence;
mod fixture;
mod forgotten;
mod full_disk;
mod gaps;
mod keys;
mod layout;
mod lists;
mod losses;
mod mesh;
mod moves;
mod opa;
mod outages;
mod publishing;
mod recovery;
mod rollbacks;
mod rollouts;
mod secrets;
mod shortcuts;
mod signers;
mod small;
mod staged;
mod standbys;
mod starts;
mod stripes;
#[path = "../support/mod.rs"]
mod support;
mod sweeps;
mod thefts;
mod twins;
