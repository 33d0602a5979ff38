//! A rollout: a second bundle in a release's statement, which only some devices activate, or only from a date.
//!
//! The statement's own bundle is the *general* one. The rollout is an optional field, so a program that does not know
//! it stays on that bundle, and any later release that lacks the field ends the rollout.

use alloc::boxed::Box;
use alloc::vec::Vec;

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

#[cfg(test)]
mod tests {
    use super::super::{Checkpoint, GroupName, Lineage, ReleaseBody};
    use super::*;
    use crate::Version;
    use crate::payload::{CODEC_LINEAR, PayloadSpec};

    fn general(counter: u64) -> ReleaseBody {
        let payload = PayloadSpec::from((CODEC_LINEAR, 40, 200, [0; 12], [0; 12]));
        let delivery = Delivery::new(Checkpoint { position: 0, payload }, 0, vec![]);
        let terms = RolloutTerms { audience: "5%,group:depot".parse().unwrap(), not_before: Some(Timestamp(9)) };
        let staged = Delivery { recent_bytes: Some(7), ..delivery.clone() };
        ReleaseBody {
            class: "policy".parse().unwrap(),
            version: Version::new(1, counter),
            urgent: Version::new(1, 1),
            issued: Timestamp(counter),
            len: 1,
            sha256: [1; 32],
            repeats: None,
            retires: false,
            lineage: Lineage::default(),
            opa: None,
            delivery,
            rollout: Some(Box::new(Rollout { terms, len: 2, sha256: [2; 32], delivery: staged })),
        }
    }

    #[test]
    fn a_rollout_reads_back() {
        assert_eq!(ReleaseBody::from_bytes(FORMAT, &general(100).to_bytes()), Ok(general(100)));
    }

    #[test]
    fn only_a_new_decision_leads_back_from_the_staged_bundle() {
        let first = general(100);
        let (staged, repeat) =
            (first.staged_body().unwrap(), ReleaseBody { repeats: Some(first.version), ..general(300) });
        assert!(staged.may_follow(&first) && !first.may_follow(&staged));
        assert!(repeat.staged_body().unwrap().may_follow(&staged) && !repeat.may_follow(&staged));
        assert!(ReleaseBody { rollout: None, ..general(300) }.may_follow(&staged));
    }

    #[test]
    fn a_rollout_may_not_be_urgent_or_reach_the_next_epoch_or_pass_a_limit() {
        let last = Version::MAX_COUNTER - STAGED_STEP;
        assert_eq!(general(last).validate(), Ok(()));
        let (mut crowded, mut large) = (general(100), general(100));
        crowded
            .rollout
            .as_mut()
            .unwrap()
            .terms
            .audience
            .groups
            .extend((0..MAX_GROUPS).map(|n| n.to_string().parse::<GroupName>().unwrap()));
        large.rollout.as_mut().unwrap().len = MAX_BUNDLE_BYTES + 1;
        for body in [general(1), general(last + 1), crowded, large] {
            assert!(body.validate().is_err(), "{body:?}");
        }
    }
}
