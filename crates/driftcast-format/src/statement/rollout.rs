//! A rollout: a second bundle in a release's statement, which only some devices activate, or only from a date.
//!
//! The statement's own bundle is the *general* one. The rollout is an optional field, so a program that does not know
//! it stays on that bundle, and any later release that lacks the field ends the rollout.

use serde::{Deserialize, Serialize};

use super::fields::Fields;
use super::{Audience, Delivery, MAX_GROUPS, StatementError, require};
use crate::{MAX_BUNDLE_BYTES, Timestamp};

const ROLLOUT: u32 = 66;
/// The only format of statements that has fields.
const FORMAT: u8 = 2;

/// How far a staged release's version and decision lie above the general one's. Signers that cannot see each other
/// divide the versions by their remainders after this number, so both versions are the same signer's.
pub const STAGED_STEP: u64 = 64;

/// Who may activate a staged release, and when.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RolloutTerms {
    /// The devices that may.
    pub audience: Audience,
    /// None of them may until it knows that this time has come.
    pub not_before: Option<Timestamp>,
}

/// A staged bundle and its terms.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rollout {
    /// Who may activate it, and when.
    pub terms: RolloutTerms,
    /// The staged bundle's length.
    pub len: u64,
    /// The staged bundle's hash.
    pub sha256: [u8; 32],
    /// How the staged bundle travels.
    pub delivery: Delivery,
}

impl Rollout {
    pub(super) fn write(&self, fields: &mut Fields) {
        let (mut delivery, mut own) = (Vec::new(), Fields::default());
        self.delivery.write(&mut delivery, &mut own);
        own.write(&mut delivery);
        fields.put(ROLLOUT, Some((&self.terms, self.len, self.sha256, delivery)));
    }

    pub(super) fn read(fields: &mut Fields) -> Result<Option<Box<Self>>, StatementError> {
        let Some((terms, len, sha256, delivery)) = fields.take::<(_, _, _, Vec<u8>)>(ROLLOUT)? else { return Ok(None) };
        let (delivery, unknown) = Delivery::read(FORMAT, &delivery)?;
        unknown.refuse_critical()?;
        Ok(Some(Box::new(Self { terms, len, sha256, delivery })))
    }

    pub(super) fn validate(&self) -> Result<(), StatementError> {
        require(self.terms.audience.groups.len() <= MAX_GROUPS, "the stage names over 16 groups")?;
        require(self.len <= MAX_BUNDLE_BYTES, "the staged bundle is over the limit of 100 MB")?;
        self.delivery.validate()
    }
}
