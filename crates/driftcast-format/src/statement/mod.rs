//! The signed statements: roots, releases, heartbeats and the descriptions of fountains.
//!
//! A [`Statement`] is bytes that anyone could have made. Only a [`Trust`] turns one into a [`Checked`] one, and only that
//! can be opened as a [`Release`] or a [`Heartbeat`].

#[cfg(feature = "std")]
mod approval;
mod audience;
mod awareness;
mod delivery;
#[cfg(feature = "std")]
mod description;
mod envelope;
mod fields;
mod given_up;
mod heard;
mod heartbeat;
mod key;
mod known_urgent;
mod lineage;
mod opa;
mod packed;
mod program;
mod recent_trust;
mod release;
mod release_key;
mod rollout;
mod root;
mod trust;
mod trust_file;

use alloc::string::String;

#[cfg(feature = "std")]
pub use approval::{Approval, Unapproved};
pub use audience::{Audience, BadAudience, Draw, GroupName, MAX_GROUPS, Share};
pub use awareness::Subject;
pub use delivery::{Checkpoint, Delivery, Gap, MAX_ENDING_BYTES, MAX_GAPS, MAX_SEGMENTS};
#[cfg(feature = "std")]
pub use description::Description;
pub use ed25519_dalek::SigningKey;
#[doc(hidden)]
pub use envelope::meets;
pub use envelope::{Assembly, Checked, Head, Kind, Signer, Statement, Unstamped};
pub use given_up::GivenUp;
pub use heard::{Doubt, HeardRecord, lacks_urgent};
pub use heartbeat::{Heartbeat, HeartbeatBody, Listing, Nonce};
pub use key::{PublicKey, SecretKey, sign};
pub use known_urgent::{KnownUrgent, STRIPE_PERIOD};
pub use lineage::{Awareness, BlindSpot, DecisionId, Lineage, Place, Rank, SignerId};
pub use opa::{MAX_EMPTY_BUNDLE_BYTES, OpaClass};
pub use program::{Program, UnknownProgram};
pub use recent_trust::RecentTrust;
pub use release::{Release, ReleaseBody, ReleaseLead};
pub use release_key::{Approver, Holder, MAX_APPROVERS, Panel, ReleaseKey};
pub use rollout::{Rollout, RolloutTerms, STAGED_STEP};
pub use root::{MAX_STAMP_BITS, RootBody, RootDraft};
pub use trust::{FleetId, Trust};
pub use trust_file::{TrustFile, TrustFileError, TrustJson};

/// Why a statement is refused, or cannot be signed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum StatementError {
    #[error("the statement is malformed")]
    Malformed,
    #[error("the statement has format {0}, which this program does not read; upgrade it")]
    UnknownFormat(u8),
    #[error("the statement has the critical field {0}, which this program does not know; upgrade it")]
    UnknownField(u32),
    /// A kind of statement, a codec or the like.
    #[error("the statement has {0} that this program does not know; upgrade it")]
    Unknown(&'static str),
    #[error("the statement belongs to key epoch {0}, whose root is unknown here or not next in line")]
    UnknownEpoch(u32),
    #[error("the statement's proof of work is wrong")]
    BadStamp,
    #[error("the statement's signature is wrong, or is another fleet's")]
    BadSignature,
    #[error("the key is not allowed to sign this")]
    KeyNotAllowed,
    #[error("the root has {have} of the {need} signatures that it needs from the {whose} root keys")]
    TooFewSignatures { have: usize, need: usize, whose: &'static str },
    #[error("the device already knows 64 classes")]
    TooManyClasses,
    #[error("the key could not sign: {0}")]
    CannotSign(String),
    #[error("{0}")]
    Invalid(&'static str),
}

impl StatementError {
    /// Whether a newer program might accept the statement.
    pub fn needs_upgrade(&self) -> bool {
        matches!(self, Self::UnknownFormat(_) | Self::UnknownField(_) | Self::Unknown(_))
    }
}

fn require(holds: bool, otherwise: &'static str) -> Result<(), StatementError> {
    if holds { Ok(()) } else { Err(StatementError::Invalid(otherwise)) }
}
