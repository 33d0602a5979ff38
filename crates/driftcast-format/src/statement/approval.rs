//! The releases of a panel. Devices see one ordinary signature, which does not show who took part. So each approver also
//! signs an [`Approval`], which stays off the air.

use std::collections::BTreeSet;
use std::ops::Deref;

use ed25519_dalek::Signature;
use serde::{Deserialize, Serialize};

use super::envelope::{FORMAT, Pieces};
use super::{
    FleetId, Kind, Panel, PublicKey, Release, ReleaseBody, SecretKey, StatementError, Trust, Unstamped, key, require,
};
use crate::sha256;

/// One approver's signature of a release and of its note in the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Approval {
    /// The approver's place in the panel.
    pub place: u8,
    #[serde(with = "hex")]
    signature: [u8; 64],
}

impl Approval {
    fn message(fleet: FleetId, body: &[u8], note: &str) -> Vec<u8> {
        [b"driftcast approval\0", &fleet.0[..], &sha256(body), note.as_bytes()].concat()
    }

    fn check(&self, panel: &Panel, message: &[u8]) -> Result<u8, StatementError> {
        let approver = panel.approvers.get(usize::from(self.place)).ok_or(StatementError::KeyNotAllowed)?;
        let is_right = approver.key.verify(message, &Signature::from_bytes(&self.signature)).is_ok();
        require(is_right, "an approval is not of this release and this note").map(|()| self.place)
    }
}

impl Trust {
    /// The names of those who approved a release with this note. There are none if no panel signed it.
    pub fn approvers(&self, release: &Release, note: &str, all: &[Approval]) -> Result<Vec<String>, StatementError> {
        let Some(panel) = self.signer_of(release).and_then(|listed| listed.panel()) else {
            return require(all.is_empty(), "the release has approvals, but no panel signed it").map(|()| Vec::new());
        };
        require(all.len() <= panel.approvers.len(), "the release has more approvals than approvers")?;
        let message = Approval::message(self.fleet(), &release.statement().body(), note);
        let places = all.iter().map(|it| it.check(panel, &message)).collect::<Result<BTreeSet<_>, _>>()?;
        require(places.len() >= panel.threshold.into(), "the release has fewer approvals than its panel needs")?;
        Ok(panel.names(places))
    }
}

/// A valid release under the newest root, which waits for its panel's signature. It dereferences to its body.
#[derive(Clone, Debug)]
pub struct Unapproved {
    body: ReleaseBody,
    fleet: FleetId,
    pieces: Pieces,
    key: PublicKey,
    panel: Panel,
}

impl Unapproved {
    /// Reads what [`ReleaseBody::to_bytes`] wrote. It refuses an unknown field, which no approver could be shown.
    pub fn new(bytes: &[u8], trust: &Trust, mtu: usize) -> Result<Self, StatementError> {
        let body = ReleaseBody::from_bytes(FORMAT, bytes)?;
        body.validate()?;
        if body.to_bytes() != bytes {
            return Err(StatementError::Unknown("a field"));
        }
        if body.version.epoch() != trust.epoch() {
            return Err(StatementError::UnknownEpoch(body.version.epoch()));
        }
        let (place, key, panel) = trust.root().panel_of(&body.class).ok_or(StatementError::KeyNotAllowed)?;
        let pieces = Pieces::cut(Kind::Release, bytes, place, mtu)?;
        Ok(Self { body, fleet: trust.fleet(), pieces, key, panel: panel.clone() })
    }

    /// The people who decide.
    pub fn panel(&self) -> &Panel {
        &self.panel
    }

    /// The key that they share.
    pub fn panel_key(&self) -> PublicKey {
        self.key
    }

    /// What that key must sign.
    pub fn message(&self) -> Vec<u8> {
        self.pieces.message(self.fleet)
    }

    /// Signs the release and its note with an approver's personal key.
    pub fn approve(&self, note: &str, key: &dyn SecretKey) -> Result<Approval, StatementError> {
        let place = self.panel.place_of(key.public()).ok_or(StatementError::KeyNotAllowed)?;
        let signature = key::sign(key, &Approval::message(self.fleet, &self.body.to_bytes(), note))?;
        Ok(Approval { place, signature: signature.to_bytes() })
    }

    /// Checks that an approval is of this release and this note.
    pub fn check(&self, note: &str, approval: &Approval) -> Result<(), StatementError> {
        approval.check(&self.panel, &Approval::message(self.fleet, &self.body.to_bytes(), note)).map(drop)
    }

    /// The statement, if `signature` is the panel's of [`Self::message`].
    pub fn signed(&self, signature: &[u8; 64]) -> Result<Unstamped, StatementError> {
        self.key.verify(&self.message(), &Signature::from_bytes(signature))?;
        self.pieces.clone().with_signature(signature)
    }
}

impl Deref for Unapproved {
    type Target = ReleaseBody;

    fn deref(&self) -> &ReleaseBody {
        &self.body
    }
}
