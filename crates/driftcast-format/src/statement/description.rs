//! The description of one edition of a [fountain](crate::payload::fountain). It signs a tree, and vouches for no release.

use std::ops::Deref;
use std::sync::Arc;

use super::fields::Fields;
use super::{Checked, Kind, SecretKey, Statement, StatementError, Trust, Unstamped, require};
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
    /// Reads a description, and checks that it is valid.
    pub fn open(statement: &Checked) -> Result<Self, StatementError> {
        Ok(Self(Arc::new((Self::unverified(statement)?, Statement::clone(statement)))))
    }

    /// The edition that a statement names, whoever has signed it.
    pub fn unverified(statement: &Statement) -> Result<Edition, StatementError> {
        statement.head().expect_kind(Kind::Description)?;
        let bytes = statement.body();
        let mut rest = &bytes[..];
        let edition = encoding::take(&mut rest).ok_or(StatementError::Malformed)?;
        Fields::read(statement.head().format, rest)?.refuse_critical()?;
        validate(&edition).map(|()| edition)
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
