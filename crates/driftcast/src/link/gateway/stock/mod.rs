//! Serves symbols to guests that [draw](driftcast_core::draw) them, with no link and no state for a transfer.
//!
//! The node's thread keeps one [`Stockroom`] filled, and learns nothing of guests. Each desk has a [`Counter`], which
//! queues the asks that it gets and answers them from that. See `journal/stateless-transfers.md`.

mod batch;
mod counter;
mod keeper;
mod queue;
mod room;

pub use self::batch::Batch;
pub use self::counter::{Counter, Customer};
pub use self::keeper::Storekeeper;
pub use self::room::Stockroom;
