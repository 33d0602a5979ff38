//! The chain of roots that a device believes, and the checks that it makes with it.

use alloc::vec;
use alloc::vec::Vec;
use core::fmt;

use serde::{Deserialize, Serialize};

use super::{
    Assembly, Checked, Head, Heartbeat, Kind, Release, ReleaseKey, RootBody, RootDraft, SecretKey, Signer, Statement,
    StatementError, require,
};
use crate::Version;

/// A hash of the fleet's first root. Every signature covers it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FleetId(pub [u8; 16]);

impl fmt::Display for FleetId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&hex::encode(self.0))
    }
}

/// Every root of a fleet from the first on, each checked against the one before.
#[derive(Clone, Debug, Eq)]
pub struct Trust {
    fleet: FleetId,
    bodies: Vec<RootBody>,
    statements: Vec<Statement>,
    /// The releases of the trust file that it was [made from](super::TrustFile::into_trust).
    pub(super) listed: Vec<Release>,
}

impl PartialEq for Trust {
    /// Only the roots count.
    fn eq(&self, other: &Self) -> bool {
        self.statements == other.statements
    }
}

impl Trust {
    /// Starts a chain from a first root, which vouches for itself.
    pub fn genesis(statement: Statement) -> Result<Self, StatementError> {
        let draft = RootDraft::open(&statement)?;
        draft.check(None)?;
        let trust = Self {
            fleet: draft.fleet(None),
            bodies: vec![draft.body],
            statements: vec![statement],
            listed: Vec::new(),
        };
        trust.verify_head(&trust.statements[0].head())?;
        Ok(trust)
    }

    /// Checks a whole chain, oldest first.
    pub fn from_roots(roots: impl IntoIterator<Item = Statement>) -> Result<Self, StatementError> {
        let mut roots = roots.into_iter();
        let mut trust = Self::genesis(roots.next().ok_or(StatementError::Malformed)?)?;
        roots.try_for_each(|root| trust.extend(root))?;
        Ok(trust)
    }

    /// Adds the next root.
    pub fn extend(&mut self, statement: Statement) -> Result<(), StatementError> {
        self.verify_head(&statement.head())?;
        let draft = RootDraft::open(&statement)?;
        draft.check(Some(self))?;
        self.bodies.push(draft.body);
        self.statements.push(statement);
        Ok(())
    }

    /// The id that the first root gives the fleet.
    pub fn fleet(&self) -> FleetId {
        self.fleet
    }

    /// The newest root's epoch.
    pub fn epoch(&self) -> u32 {
        self.root().epoch
    }

    /// The newest root.
    pub fn root(&self) -> &RootBody {
        &self.bodies[self.bodies.len() - 1]
    }

    /// Oldest first: epoch `e` is at `e - 1`.
    pub fn roots(&self) -> &[Statement] {
        &self.statements
    }

    /// The newest root, and each root that changed the root keys, the threshold or the stamp. If two chains have
    /// parted, the holder of one can check one of these roots of the other, and so learn of the twin.
    #[doc(hidden)]
    pub fn telling_roots(&self) -> impl Iterator<Item = &Statement> {
        let tells = |[old, new]: &[RootBody; 2]| {
            new.epoch == self.epoch()
                || (&old.root_keys, old.threshold, old.stamp_bits) != (&new.root_keys, new.threshold, new.stamp_bits)
        };
        self.bodies
            .array_windows()
            .zip(&self.statements[1..])
            .filter(move |(pair, _)| tells(pair))
            .map(|(_, root)| root)
    }

    /// The root of an epoch that the chain has reached.
    pub fn root_at(&self, epoch: u32) -> Result<&RootBody, StatementError> {
        self.roots_from(epoch).first().ok_or(StatementError::UnknownEpoch(epoch))
    }

    /// The root of `epoch` and all later ones, or none. Only a [`RecentTrust`](super::RecentTrust) starts after epoch 1.
    fn roots_from(&self, epoch: u32) -> &[RootBody] {
        let place = epoch.checked_sub(self.bodies[0].epoch);
        place.and_then(|place| self.bodies.get(place as usize..)).unwrap_or_default()
    }

    /// A chain that starts at a root which the caller vouches for.
    pub(super) fn starting_at(fleet: FleetId, statement: Statement) -> Result<Self, StatementError> {
        let body = RootDraft::open(&statement)?.body;
        require(body.epoch > 0, "the root has no epoch")?;
        Ok(Self { fleet, bodies: vec![body], statements: vec![statement], listed: Vec::new() })
    }

    /// Forgets the oldest roots, until the rest are within both limits or only the newest is left.
    pub(super) fn shorten(&mut self, max_bytes: usize, max_names: usize) {
        while self.statements.len() > 1
            && (self.statements.iter().map(Statement::len_bytes).sum::<usize>() > max_bytes
                || self.bodies.iter().flat_map(|root| &root.release_keys).map(|it| it.classes.len()).sum::<usize>()
                    > max_names)
        {
            self.bodies.remove(0);
            self.statements.remove(0);
        }
    }

    /// Whether this chain is `start` or goes on from it. A root may have been stamped or sealed more than once.
    pub fn continues(&self, start: &Self) -> bool {
        self.fleet == start.fleet && self.bodies.starts_with(&start.bodies)
    }

    /// Checks a root for an epoch that this chain has reached. If its holders can neither stay with this chain nor take
    /// its next root, it returns their chain.
    pub fn stranded_by(&self, twin: &Statement) -> Result<Option<Self>, StatementError> {
        let epoch = twin.head().version.epoch();
        let shared = (epoch as usize).checked_sub(1).filter(|shared| (1..self.bodies.len()).contains(shared));
        let shared = shared.ok_or(StatementError::UnknownEpoch(epoch))?;
        let (bodies, statements) = (self.bodies[..shared].into(), self.statements[..shared].into());
        let mut branch = Self { fleet: self.fleet, bodies, statements, listed: Vec::new() };
        branch.extend(twin.clone())?;
        let rejoins =
            || self.statements.get(shared + 1).is_some_and(|next| branch.clone().extend(next.clone()).is_ok());
        Ok((!self.continues(&branch) && !rejoins()).then_some(branch))
    }

    /// Checks a release under the root of its own epoch, which may be an old one.
    pub fn verify_release(&self, statement: &Statement) -> Result<Release, StatementError> {
        Release::open(self, &self.check_kind(statement, Kind::Release)?)
    }

    /// Checks a heartbeat of the issuer's under the root of its own epoch, which may be an old one.
    pub fn verify_heartbeat(&self, statement: &Statement) -> Result<Heartbeat, StatementError> {
        let statement = &self.check_kind(statement, Kind::Heartbeat)?;
        if statement.head().signer != 0 {
            return Err(StatementError::KeyNotAllowed);
        }
        Heartbeat::open(statement)
    }

    /// The key that signed a release, as the root of its epoch lists it.
    pub fn signer_of(&self, release: &Release) -> Option<&ReleaseKey> {
        self.root_at(release.version.epoch()).ok()?.release_keys.get(usize::from(release.statement().head().signer))
    }

    /// Whether a release still counts under the newest root. One of an older epoch does if every later root lists its
    /// key for its class and asks for no harder stamp. So a rotation does not silence a delegate that it keeps.
    pub fn upholds(&self, release: &Release) -> bool {
        self.upholds_signer(release.version.epoch(), release.statement().head().signer, release.class.as_str())
    }

    /// [`Self::upholds`], for whatever the release key at place `signer` in the root of `epoch` signs of `class`.
    pub fn upholds_signer(&self, epoch: u32, signer: u8, class: &str) -> bool {
        let [own, later @ ..] = self.roots_from(epoch) else { return false };
        let key = own.release_keys.get(usize::from(signer)).map(|listed| listed.key);
        later.iter().rev().all(|root| {
            let mut keys = root.release_keys.iter();
            root.stamp_bits <= own.stamp_bits && keys.any(|listed| Some(listed.key) == key && listed.allows_name(class))
        })
    }

    fn check_kind(&self, statement: &Statement, kind: Kind) -> Result<Checked, StatementError> {
        statement.head().expect_kind(kind).and_then(|()| self.check(statement.clone()))
    }

    /// The root that lists a head's key.
    fn root_of(&self, head: &Head<'_>) -> Result<&RootBody, StatementError> {
        let epoch = head.version.epoch();
        self.root_at(if head.kind == Kind::Root { epoch.max(2) - 1 } else { epoch })
    }

    /// The least difficulty of a head's stamp. A root may come from an issuer that has forgotten the one before it, so
    /// the difficulty from before that one will do too.
    #[doc(hidden)]
    pub fn stamp_bits_of(&self, head: &Head<'_>) -> Result<u8, StatementError> {
        let root = self.root_of(head)?;
        let earlier = self.root_at(root.epoch - 1).ok().filter(|_| head.kind == Kind::Root);
        Ok(root.stamp_bits.min(earlier.unwrap_or(root).stamp_bits))
    }

    /// Checks a statement's stamp and signature.
    pub fn check(&self, statement: Statement) -> Result<Checked, StatementError> {
        self.verify_head(&statement.head()).map(|()| Checked(statement))
    }

    /// Checks a head's stamp and signature, and gives the assembly that awaits its other pieces.
    pub fn check_head(&self, head: &Head<'_>) -> Result<Assembly<Checked>, StatementError> {
        self.verify_head(head).map(|()| Assembly::begin(head))
    }

    fn verify_head(&self, head: &Head<'_>) -> Result<(), StatementError> {
        let root = self.root_of(head)?;
        head.stamp(self.stamp_bits_of(head)?).ok_or(StatementError::BadStamp)?;
        let signer = usize::from(head.signer);
        let key = match head.kind {
            Kind::Root => root.root_keys.get(signer),
            Kind::Release | Kind::Unknown => root.release_keys.get(signer).map(|listed| &listed.key),
            Kind::Heartbeat | Kind::Description if signer == 0 => Some(&root.heartbeat_key),
            Kind::Description => None,
            Kind::Heartbeat => Heartbeat::delegate(root, head).map(|listed| &listed.key),
        };
        head.check_signature(self.fleet, key.ok_or(StatementError::KeyNotAllowed)?)
    }

    pub(super) fn signer<'a>(
        &self,
        key: &'a dyn SecretKey,
        index: Option<usize>,
        version: Version,
    ) -> Result<Signer<'a>, StatementError> {
        if version.epoch() != self.epoch() {
            return Err(StatementError::UnknownEpoch(version.epoch()));
        }
        Ok(Signer { fleet: self.fleet, key, index: index.ok_or(StatementError::KeyNotAllowed)? as u8 })
    }
}
