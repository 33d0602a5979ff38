//! A new root on its way round the key holders, as one file that each can check and sign offline.

use std::collections::BTreeSet;
use std::path::Path;

use driftcast_format::statement::{
    FleetId, PublicKey, RootBody, RootDraft, Statement, StatementError, Trust, Unstamped,
};
use driftcast_store::{Access, Disk, sealed};
use serde::{Deserialize, Serialize};

use super::revocation::Revocation;
use crate::error::At;
use crate::history::Fingerprint;
use crate::keys::Key;
use crate::naming::DecisionName;
use crate::stamp::stamp;
use crate::{IssuerError, Result, files};

/// Formats 1 and 2 have the same layout, with less at the end.
const FORMAT: u32 = 3;
/// Room for thousands of rotations, as in a trust file.
const MAX_FILE_BYTES: u64 = 16_000_000;

/// A root that is not in force yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    /// The chain so far; empty for a fleet's first root.
    pub(crate) roots: Vec<Statement>,
    draft: RootDraft,
    mtu: usize,
    /// See [`Revocation::overrule`].
    overrule: bool,
    sealed: Option<Statement>,
    /// In the file they follow the rest. The oldest files have none.
    #[serde(skip)]
    terms: Terms,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Terms {
    /// Set for a revocation: the decisions from other machines that the operator trusts.
    trusted: Option<Vec<DecisionName>>,
    /// Other roots of the last epoch, whose devices must take this one too.
    twins: Vec<Statement>,
    /// The issuer's restores that were known when it was found safe to sign this epoch.
    restores: BTreeSet<u64>,
    /// Whether accepting it gives up the devices that hold a twin root.
    abandons_twins: bool,
    /// The file has no terms at all.
    #[serde(skip)]
    are_missing: bool,
}

impl Proposal {
    pub(crate) fn new(old: Option<&Trust>, body: RootBody, mtu: usize) -> Result<Self> {
        body.validate()?;
        let roots = old.map_or_else(Vec::new, |old| old.roots().to_vec());
        Ok(Self { roots, draft: RootDraft::new(body), mtu, overrule: false, sealed: None, terms: Terms::default() })
    }

    /// Reads a file that [`Self::write`] wrote.
    pub fn read(disk: &dyn Disk, path: &Path) -> Result<Self> {
        // The operator names this file, and may have named a catalog or a spare.
        let proposal = match sealed::unseal(&files::read_within(disk, path, MAX_FILE_BYTES).at(path)?) {
            Some((1..=FORMAT, body)) => Self::parse(&body),
            Some((format, body)) if !body.starts_with(b"{") => {
                return Err(IssuerError::UnknownFormat { path: path.into(), format });
            }
            _ => None,
        };
        proposal.ok_or_else(|| IssuerError::Damaged { path: path.into(), expected: "a proposed root" })
    }

    fn parse(body: &[u8]) -> Option<Self> {
        let (proposal, rest): (Self, _) = postcard::take_from_bytes(body).ok()?;
        let are_missing = rest.is_empty();
        // An old file has here what a revocation trusts, with no classes.
        let (trusted, rest): (Option<Vec<Fingerprint>>, _) =
            if rest.is_empty() { (None, rest) } else { postcard::take_from_bytes(rest).ok()? };
        let name = |(version, (sha256, _)): Fingerprint| DecisionName::new(None, version, &sha256);
        let earlier =
            Terms { trusted: trusted.map(|it| it.into_iter().map(name).collect()), are_missing, ..Terms::default() };
        let (terms, fields) = if rest.is_empty() { (earlier, rest) } else { postcard::take_from_bytes(rest).ok()? };
        Some(Self { terms, draft: proposal.draft.with_fields(fields).ok()?, ..proposal })
    }

    /// Replaces the file atomically.
    pub fn write(&self, disk: &dyn Disk, path: &Path) -> Result<()> {
        disk.replace(path, self.to_file(), Access::Public).at(path)
    }

    pub(super) fn to_file(&self) -> driftcast_format::Bytes {
        let body = postcard::to_stdvec(&(self, None::<()>, &self.terms)).expect("our types always serialise");
        sealed::seal_as(FORMAT, &[&body, self.draft.fields()].concat())
    }

    /// Whether accepting it will leave the old keys' decisions untrusted.
    pub fn revokes(&self) -> bool {
        // An old file may overrule without saying that it revokes.
        self.overrule || self.terms.trusted.is_some()
    }

    /// Whether it is from a program that wrote a revocation just as it did a rotation.
    pub(crate) fn hides_purpose(&self) -> bool {
        self.terms.are_missing
    }

    /// Whether accepting it will overrule whatever was signed elsewhere.
    pub fn overrules(&self) -> bool {
        self.overrule
    }

    pub(crate) fn revocation(&self) -> Option<Revocation> {
        let trusted = self.terms.trusted.clone().unwrap_or_default();
        self.revokes().then_some(Revocation { overrule: self.overrule, trusted })
    }

    pub(crate) fn revoke(&mut self, Revocation { overrule, trusted }: Revocation) {
        (self.overrule, self.terms.trusted) = (overrule, Some(trusted));
    }

    pub(crate) fn allow_for(&mut self, restores: &BTreeSet<u64>) {
        self.terms.restores.clone_from(restores);
    }

    pub(crate) fn allows_for(&self, restores: &BTreeSet<u64>) -> bool {
        self.terms.restores.is_superset(restores)
    }

    pub(crate) fn abandon_twins(&mut self) {
        self.terms.abandons_twins = true;
    }

    pub(crate) fn abandons_twins(&self) -> bool {
        self.terms.abandons_twins
    }

    /// Makes it a root that the devices of `branch` take too, if one root can be that.
    pub(crate) fn heal(&mut self, branch: &Trust) -> Result<()> {
        if branch.epoch() + 1 == self.body().epoch {
            self.terms.twins.extend(branch.roots().last().cloned());
            if self.sealers()?.is_empty() {
                self.terms.twins.pop();
            }
        }
        Ok(())
    }

    /// What is being signed.
    pub fn body(&self) -> &RootBody {
        &self.draft.body
    }

    /// Whether the two differ at most in their signatures.
    pub fn is_like(&self, other: &Self) -> bool {
        self.body() == other.body()
            && *other == Self { draft: other.draft.clone(), sealed: other.sealed.clone(), ..self.clone() }
    }

    /// The chain that it follows.
    pub fn old(&self) -> Result<Option<Trust>> {
        Ok((!self.roots.is_empty()).then(|| Trust::from_roots(self.roots.clone())).transpose()?)
    }

    pub(crate) fn fleet(&self) -> Result<FleetId> {
        Ok(self.draft.fleet(self.old()?.as_ref()))
    }

    /// The chains with a twin root that it follows too.
    pub fn twins(&self) -> Result<Vec<Trust>> {
        let shared = &self.roots[..self.roots.len().saturating_sub(1)];
        self.terms.twins.iter().map(|twin| Ok(Trust::from_roots(shared.iter().chain([twin]).cloned())?)).collect()
    }

    /// Every chain that it follows, the issuer's own first.
    fn branches(&self) -> Result<Vec<Option<Trust>>> {
        Ok([self.old()?].into_iter().chain(self.twins()?.into_iter().map(Some)).collect())
    }

    /// The keys that can seal it. A seal names its key by its place in the old root, so every branch must agree on that.
    fn sealers(&self) -> Result<Vec<PublicKey>> {
        let (old, twins) = (self.old()?, self.twins()?);
        let listed = self.draft.outgoing(old.as_ref()).root_keys.iter().enumerate();
        let shared = listed.filter(|(at, key)| twins.iter().all(|twin| twin.root().root_keys.get(*at) == Some(key)));
        Ok(shared.map(|(_, key)| *key).collect())
    }

    fn lists(&self, branch: &Option<Trust>, key: &Key) -> bool {
        [self.draft.outgoing(branch.as_ref()), self.body()].iter().any(|root| root.root_keys.contains(&key.into()))
    }

    /// Whether `key` is among the old root keys or the new.
    pub fn wants(&self, key: &Key) -> Result<bool> {
        Ok(self.branches()?.iter().any(|branch| self.lists(branch, key)))
    }

    /// Adds signatures. If they are the last needed, and one of `keys` is an old root key, it seals the root.
    pub fn sign(&mut self, keys: &[Key]) -> Result<()> {
        let (branches, sealers) = (self.branches()?, self.sealers()?);
        // Two different seals would be two different roots for one epoch.
        if self.is_sealed() {
            return Ok(());
        }
        for key in keys {
            let branch = branches.iter().find(|branch| self.lists(branch, key)).ok_or(StatementError::KeyNotAllowed)?;
            self.draft.endorse(branch.as_ref(), key)?;
        }
        match self.check() {
            Err(IssuerError::Statement(StatementError::TooFewSignatures { .. }) | IssuerError::TwinUnsigned(_)) => {
                return Ok(());
            }
            checked => checked?,
        }
        if let Some(key) = keys.iter().find(|key| sealers.contains(&key.public())) {
            let bits = branches.iter().map(|branch| self.draft.outgoing(branch.as_ref()).stamp_bits).fold(0, Ord::max);
            self.sealed = Some(stamp(Unstamped::root(&self.draft, branches[0].as_ref(), key, self.mtu)?, bits)?);
        }
        Ok(())
    }

    fn check(&self) -> Result<()> {
        self.draft.check(self.old()?.as_ref())?;
        self.twins()?.iter().try_for_each(|twin| self.draft.check(Some(twin)).map_err(IssuerError::TwinUnsigned))
    }

    /// Whether it has all that it needs to be accepted.
    pub fn is_sealed(&self) -> bool {
        self.sealed.is_some()
    }

    /// The chain with the new root, or an error that says what it still lacks.
    pub fn trust(&self) -> Result<Trust> {
        self.check()?;
        let sealed = self.sealed.clone().ok_or(IssuerError::Unsealed)?;
        Ok(Trust::from_roots(self.roots.iter().cloned().chain([sealed]))?)
    }
}
