//! Changing the keys that the fleet trusts: a new root is proposed, signed by its holders and accepted.

mod announcements;
pub(crate) mod change;
pub(crate) mod epoch_note;
pub(crate) mod proposal;
mod release_keys;
pub(crate) mod revocation;
pub(crate) mod rotate;
pub(crate) mod waiting;
