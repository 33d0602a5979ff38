//! What a link with a budget may send and ask for.

pub mod admission;
pub mod orders;
pub mod pursuit;
pub mod ration;
pub mod shortcuts;
pub mod upkeep;
pub mod window;
