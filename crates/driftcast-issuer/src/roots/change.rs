//! What the operator asks of a new root.

use driftcast_format::ClassName;
use driftcast_format::statement::{Program, PublicKey, ReleaseKey};

use super::epoch_note::EpochNote;
use super::revocation::Revocation;
use crate::keys::Custody;

/// What a new root changes, besides replacing the issuer's own release and heartbeat keys.
#[derive(Clone, Debug, Default)]
pub struct Change {
    /// Set if the old keys were stolen.
    pub revocation: Option<Revocation>,
    /// The operator knows that the fleet has no later root, although the issuer was restored.
    pub unheard: bool,
    /// The operator gives up the devices that hold a twin root, so the new root need not satisfy theirs.
    pub abandon_twins: bool,
    /// The notes of those root keys that are kept outside the issuer's directory.
    pub notes: Vec<EpochNote>,
    /// Root keys, delegated keys and panels' keys to drop. No other key gains a dropped panel's classes by that.
    pub remove: Vec<PublicKey>,
    /// Keys that delegates or panels hold, each limited to some classes. A panel's key becomes the only one for its own.
    pub delegate: Vec<ReleaseKey>,
    /// Classes to add to those of the issuer's own key, which has a list of them once the fleet has had a panel.
    pub allow_classes: Vec<ClassName>,
    /// Lets that key sign every class again. No panel may be left.
    pub allow_all_classes: bool,
    /// Root keys to add.
    pub add_root_keys: Vec<PublicKey>,
    /// How many root keys must sign from now on.
    pub threshold: Option<u8>,
    /// The proof of work from now on.
    pub stamp_bits: Option<u8>,
    /// The oldest program in the fleet from now on.
    pub oldest_program: Option<Program>,
    /// How the new online keys are protected. By default it is as for those that they replace.
    pub custody: Option<Custody>,
}
