//! Changing the keys that the fleet trusts: a new root is proposed, signed by its holders and accepted.

pub(crate) mod epoch_note;
pub(crate) mod proposal;
pub(crate) mod revocation;
pub(crate) mod rotate;
