//! What a link with a budget may send and ask for. [`crate::budget`] keeps the accounts, and gives each link an
//! [`Allowance`](super::Allowance).
//!
//! The *general* bucket pays for all but probes while it lasts, with any overdraft. After that the budget *holds back*, or is *spent*. *Upkeep*
//! then pays for the few short frames that find an urgent release, and the *reserve* pays for that release.

pub mod admission;
pub mod orders;
pub mod pursuit;
pub mod ration;
pub mod shortcuts;
pub mod upkeep;
pub mod window;
