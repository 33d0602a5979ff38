//! A new root on its way round the key holders, as one file that each can check and sign offline.

use std::path::Path;

use driftcast_core::statement::{RootBody, RootDraft, Statement, StatementError, Trust, Unstamped};
use driftcast_store::sealed::{self, Sealed};
use driftcast_store::{Access, Disk};
use serde::{Deserialize, Serialize};

use crate::error::At;
use crate::history::Fingerprint;
use crate::keys::Key;
use crate::stamp::stamp;
use crate::{IssuerError, Result};

/// A root that is not in force yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    /// The chain so far; empty for a fleet's first root.
    pub(crate) roots: Vec<Statement>,
    draft: RootDraft,
    mtu: usize,
    /// See [`crate::Change::overrule`].
    pub(crate) overrule: bool,
    sealed: Option<Statement>,
    /// Set for a revocation: the decisions from other machines that the operator trusts. In the file it follows the
    /// rest, since earlier programs wrote none.
    #[serde(skip)]
    pub(crate) trusted: Option<Vec<Fingerprint>>,
}

impl Proposal {
    pub(crate) fn new(old: Option<&Trust>, body: RootBody, mtu: usize, overrule: bool) -> Result<Self> {
        body.validate()?;
        let roots = old.map_or_else(Vec::new, |old| old.roots().to_vec());
        Ok(Self { roots, draft: RootDraft::new(body), mtu, overrule, sealed: None, trusted: None })
    }

    /// Reads a file that [`Self::write`] wrote.
    pub fn read(disk: &dyn Disk, path: &Path) -> Result<Self> {
        disk.read_range(path, 0..0).at(path)?;
        let parse = |body: &[u8]| {
            let (proposal, rest): (Self, _) = postcard::take_from_bytes(body).ok()?;
            Some(Self { trusted: if rest.is_empty() { None } else { postcard::from_bytes(rest).ok()? }, ..proposal })
        };
        // The operator names this file, and may have named a catalog or a floor.
        let proposal = match sealed::read(disk, path)? {
            Sealed::Intact(body) => parse(&body),
            Sealed::Missing | Sealed::Damaged => None,
            Sealed::Unreadable(error) => return Err(error).at(path),
        };
        proposal.ok_or_else(|| IssuerError::Damaged { path: path.into(), expected: "a proposed root" })
    }

    /// Replaces the file atomically.
    pub fn write(&self, disk: &dyn Disk, path: &Path) -> Result<()> {
        let body = postcard::to_stdvec(&(self, &self.trusted)).expect("our types always serialise");
        disk.replace(path, sealed::seal(&body), Access::Public).at(path)
    }

    /// Whether accepting it will overrule whatever was signed elsewhere.
    pub fn overrules(&self) -> bool {
        self.overrule
    }

    /// What is being signed.
    pub fn body(&self) -> &RootBody {
        &self.draft.body
    }

    /// The chain that it follows.
    pub fn old(&self) -> Result<Option<Trust>> {
        Ok((!self.roots.is_empty()).then(|| Trust::from_roots(self.roots.clone())).transpose()?)
    }

    /// Whether `key` is among the old root keys or the new.
    pub fn wants(&self, key: &Key) -> Result<bool> {
        let old = self.old()?;
        Ok([self.draft.outgoing(old.as_ref()), self.body()].iter().any(|root| root.root_keys.contains(&key.into())))
    }

    /// Adds signatures. If they are the last needed, and one of `keys` is an old root key, it seals the root.
    pub fn sign(&mut self, keys: &[Key]) -> Result<()> {
        let old = self.old()?;
        let old = old.as_ref();
        // Two different seals would be two different roots for one epoch.
        if self.is_sealed() {
            return Ok(());
        }
        keys.iter().try_for_each(|key| self.draft.endorse(old, key))?;
        match self.draft.check(old) {
            Err(StatementError::TooFewSignatures { .. }) => return Ok(()),
            checked => checked?,
        }
        let outgoing = self.draft.outgoing(old);
        if let Some(key) = keys.iter().find(|key| outgoing.root_keys.contains(&(*key).into())) {
            self.sealed = Some(stamp(Unstamped::root(&self.draft, old, key, self.mtu)?, outgoing.stamp_bits)?);
        }
        Ok(())
    }

    /// Whether it has all that it needs to be accepted.
    pub fn is_sealed(&self) -> bool {
        self.sealed.is_some()
    }

    /// The chain with the new root, or an error that says what it still lacks.
    pub fn trust(&self) -> Result<Trust> {
        self.draft.check(self.old()?.as_ref())?;
        let sealed = self.sealed.clone().ok_or(IssuerError::Unsealed)?;
        Ok(Trust::from_roots(self.roots.iter().cloned().chain([sealed]))?)
    }
}
