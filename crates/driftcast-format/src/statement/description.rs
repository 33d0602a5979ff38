//! The description of one edition of a [fountain](crate::payload::fountain). It signs a tree, and vouches for no release.

use std::ops::Deref;
use std::sync::Arc;

use super::fields::Fields;
use super::{Kind, SecretKey, Statement, StatementError, Trust, Unstamped, require};
use crate::encoding;
use crate::payload::fountain::Edition;

impl Unstamped {
    /// Signs an edition with the heartbeat key of the newest root of `trust`.
    pub fn description(edition: &Edition, trust: &Trust, key: &dyn SecretKey) -> Result<Self, StatementError> {
        validate(edition)?;
        let index = (trust.root().heartbeat_key == key.public()).then_some(0);
        let signer = trust.signer(key, index, edition.version)?;
        Self::sign(Kind::Description, &encoding::encode(edition), signer, crate::MIN_MTU)
    }
}

fn validate(edition: &Edition) -> Result<(), StatementError> {
    require(edition.is_valid(), "a fountain has impossible sizes")
}

/// An edition that the heartbeat key has signed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Description(Arc<(Edition, Statement)>);

impl Description {
    /// `statement`'s head must have passed [`Trust::check_head`].
    #[doc(hidden)]
    pub fn open(statement: &Statement) -> Result<Self, StatementError> {
        let bytes = statement.body();
        let mut rest = &bytes[..];
        let edition = encoding::take(&mut rest).ok_or(StatementError::Malformed)?;
        Fields::read(statement.head().format, rest)?.refuse_critical()?;
        validate(&edition)?;
        Ok(Self(Arc::new((edition, statement.clone()))))
    }

    /// As it was signed, to be passed on.
    pub fn statement(&self) -> &Statement {
        &self.0.1
    }
}

impl Deref for Description {
    type Target = Edition;

    fn deref(&self) -> &Edition {
        &self.0.0
    }
}
