//! What a link with a budget may send and ask for.

pub mod orders;
pub mod ration;
pub mod shortcuts;
pub mod thrift;
pub mod upkeep;
