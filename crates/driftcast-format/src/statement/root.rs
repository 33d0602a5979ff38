//! A root: the keys of one epoch, endorsed by a threshold of the old root keys and of the new.

use alloc::vec::Vec;

use ed25519_dalek::Signature;
use serde::{Deserialize, Serialize};

use super::envelope::FORMAT;
use super::fields::Fields;
use super::release_key::has_twins;
use super::{
    FleetId, Holder, Kind, Panel, Program, PublicKey, ReleaseKey, SecretKey, Signer, Statement, StatementError, Trust,
    Unstamped, key, require,
};
use crate::{ClassName, MAX_CLASSES, Timestamp, encoding, hash};

/// The highest difficulty of a stamp. Above it, no 32-bit nonce may give one.
pub const MAX_STAMP_BITS: u8 = 27;
const MAX_KEYS: usize = 16;
/// The ids of a root's fields. They are optional, since a device that skips them still accepts the same releases.
const HOLDERS: u32 = 0;
const OLDEST_PROGRAM: u32 = 2;

/// The terms of one epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RootBody {
    /// 1 for a fleet's first root, then one more each time.
    pub epoch: u32,
    /// When it was proposed, by the issuer's clock.
    pub issued: Timestamp,
    /// How many root keys must endorse this root and the next.
    pub threshold: u8,
    /// The keys that endorse roots.
    pub root_keys: Vec<PublicKey>,
    /// A release names its key by its place here.
    pub release_keys: Vec<ReleaseKey>,
    /// The one key that signs heartbeats.
    pub heartbeat_key: PublicKey,
    /// The difficulty of stamps on this epoch's releases and heartbeats, and on the next root.
    pub stamp_bits: u8,
    /// The oldest program in the fleet. Senders use no form that would harm it. It travels in a field.
    #[serde(skip)]
    pub oldest_program: Program,
}

impl RootBody {
    /// Checks the limits on keys, the threshold and the stamp.
    pub fn validate(&self) -> Result<(), StatementError> {
        let distinct = self.root_keys.len();
        require(!has_twins(&self.root_keys, PartialEq::eq), "a root key is listed twice")?;
        require(distinct.max(self.release_keys.len()) <= MAX_KEYS, "a root lists at most 16 keys of each kind")?;
        let threshold = usize::from(self.threshold);
        require((1..=distinct).contains(&threshold), "the threshold must be from 1 to the number of root keys")?;
        let few_classes = self.release_keys.iter().all(|key| key.classes.len() <= MAX_CLASSES);
        require(few_classes, "a release key lists more than 64 classes")?;
        for listed in self.release_keys.iter().filter(|listed| listed.holder != Holder::Issuer) {
            require(!listed.classes.is_empty(), "only the issuer's own key may sign every class")?;
            let Some(panel) = listed.panel() else { continue };
            panel.validate()?;
            let has_one_key = |class| self.release_keys.iter().filter(|other| other.allows(class)).count() == 1;
            require(listed.classes.iter().all(has_one_key), "a class that has a panel can have no other key")?;
        }
        require(self.stamp_bits <= MAX_STAMP_BITS, "the stamp difficulty is at most 27 bits")
    }

    /// The panel that must approve a class, after its place among the release keys and its key.
    pub fn panel_of(&self, class: &ClassName) -> Option<(u8, PublicKey, &Panel)> {
        let (listed, place) = self.release_keys.iter().zip(0..=u8::MAX).find(|(listed, _)| listed.allows(class))?;
        Some((place, listed.key, listed.panel()?))
    }

    fn fields(&self) -> Vec<u8> {
        let is_implied = |it: &ReleaseKey| *it == ReleaseKey::new(it.key, it.classes.clone());
        let stated = (0..=u8::MAX).zip(&self.release_keys).filter(|(_, listed)| !is_implied(listed));
        let holders: Vec<_> = stated.map(|(place, listed)| (place, &listed.holder)).collect();
        let (mut bytes, mut fields) = (Vec::new(), Fields::default());
        fields.put(HOLDERS, Some(holders).filter(|holders| !holders.is_empty()));
        fields.put(OLDEST_PROGRAM, Some(self.oldest_program).filter(|it| *it != Program::default()));
        fields.write(&mut bytes);
        bytes
    }
}

/// A root that is collecting signatures. It can be carried from one key holder to the next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RootDraft {
    /// What is being endorsed.
    pub body: RootBody,
    /// Each key's signature, in two halves.
    endorsements: Vec<(PublicKey, [[u8; 32]; 2])>,
    /// The root's tail, which its endorsements cover.
    #[serde(skip)]
    fields: Vec<u8>,
}

impl RootDraft {
    /// A draft with no signature yet.
    pub fn new(body: RootBody) -> Self {
        Self { fields: body.fields(), body, endorsements: Vec::new() }
    }

    /// The root's tail. Serialising a draft leaves it out.
    pub fn fields(&self) -> &[u8] {
        &self.fields
    }

    /// Gives a draft that was deserialised its [tail](Self::fields) again.
    pub fn with_fields(self, tail: &[u8]) -> Result<Self, StatementError> {
        self.read_fields(FORMAT, tail)
    }

    fn read_fields(mut self, format: u8, tail: &[u8]) -> Result<Self, StatementError> {
        let mut fields = Fields::read(format, tail)?;
        for (place, holder) in fields.take::<Vec<(u8, Holder)>>(HOLDERS)?.unwrap_or_default() {
            self.body.release_keys.get_mut(usize::from(place)).ok_or(StatementError::Malformed)?.holder = holder;
        }
        self.body.oldest_program = fields.take(OLDEST_PROGRAM)?.unwrap_or_default();
        fields.refuse_critical()?;
        Ok(Self { fields: tail.to_vec(), ..self })
    }

    /// Adds `key`'s signature. `old` is the chain so far, or `None` for a fleet's first root.
    pub fn endorse(&mut self, old: Option<&Trust>, key: &dyn SecretKey) -> Result<(), StatementError> {
        self.body.validate()?;
        let public = key.public();
        if !self.body.root_keys.contains(&public) && !self.outgoing(old).root_keys.contains(&public) {
            return Err(StatementError::KeyNotAllowed);
        }
        let signature = key::sign(key, &self.message(old))?;
        self.endorsements.retain(|(signer, _)| *signer != public);
        self.endorsements.push((public, [*signature.r_bytes(), *signature.s_bytes()]));
        Ok(())
    }

    /// Whether this root follows `old`, with enough signatures from the old keys and from the new.
    pub fn check(&self, old: Option<&Trust>) -> Result<(), StatementError> {
        self.body.validate()?;
        if self.body.epoch != old.map_or(1, |old| old.epoch() + 1) {
            return Err(StatementError::UnknownEpoch(self.body.epoch));
        }
        require(self.endorsements.len() <= 2 * MAX_KEYS, "the root has too many signatures")?;
        let message = self.message(old);
        for (key, [r, s]) in &self.endorsements {
            key.verify(&message, &Signature::from_components(*r, *s))?;
        }
        for (root, whose) in [(self.outgoing(old), "old"), (&self.body, "new")] {
            let signed = |key: &&PublicKey| self.endorsements.iter().any(|(signer, _)| signer == *key);
            let (have, need) = (root.root_keys.iter().filter(signed).count(), root.threshold.into());
            if have < need {
                return Err(StatementError::TooFewSignatures { have, need, whose });
            }
        }
        Ok(())
    }

    /// The root whose keys seal this one and whose difficulty its stamp has. A first root is its own.
    pub fn outgoing<'a>(&'a self, old: Option<&'a Trust>) -> &'a RootBody {
        old.map_or(&self.body, Trust::root)
    }

    pub(super) fn open(statement: &Statement) -> Result<Self, StatementError> {
        let (head, body) = (statement.head(), statement.body());
        let mut tail = &body[..];
        let draft: Self =
            encoding::take_sparingly(&mut tail).filter(|_| head.kind == Kind::Root).ok_or(StatementError::Malformed)?;
        draft.read_fields(head.format, tail)
    }

    /// The fleet that it belongs to, or founds.
    pub fn fleet(&self, old: Option<&Trust>) -> FleetId {
        old.map_or_else(|| FleetId(hash::cut(&[b"driftcast fleet\0", &self.terms()])), Trust::fleet)
    }

    fn terms(&self) -> Vec<u8> {
        [&encoding::encode(&self.body)[..], &self.fields].concat()
    }

    fn message(&self, old: Option<&Trust>) -> Vec<u8> {
        [b"driftcast root 1\0", &self.fleet(old).0[..], &self.terms()].concat()
    }
}

impl Unstamped {
    /// Seals a fully endorsed root. `key` must be one of the old root keys, so that devices can check the
    /// head before they have the rest.
    pub fn root(
        draft: &RootDraft,
        old: Option<&Trust>,
        key: &dyn SecretKey,
        mtu: usize,
    ) -> Result<Self, StatementError> {
        draft.check(old)?;
        let index = draft.outgoing(old).root_keys.iter().position(|listed| *listed == key.public());
        let signer = Signer { fleet: draft.fleet(old), key, index: index.ok_or(StatementError::KeyNotAllowed)? as u8 };
        Self::sign(Kind::Root, &[&encoding::encode(draft), draft.fields()].concat(), signer, mtu)
    }
}
