//! Making a panel's key so that nobody ever has it whole: FROST's distributed key generation, in one file that goes round.
//!
//! Each approver adds a message in each of three rounds, and signs it together with all of the rounds before. So whoever
//! carries the file can neither alter it nor show two approvers different ones. Every secret in it is sealed to its owner.

use std::collections::BTreeMap;

use driftcast_format::sha256;
use driftcast_format::statement::{self, Panel, PublicKey};
use ed25519_dalek::Signature;
use frost_ed25519::Identifier;
use frost_ed25519::keys::dkg::{self, round1, round2};
use rand_chacha::ChaCha20Rng;
use serde::{Deserialize, Serialize};

use super::armour::{self, decode, encode};
use super::share::{self, Share, identifier};
use super::{ApprovalError, Result};
use crate::Entropy;
use crate::keys::Key;

/// The limit on a panel's file. The largest panel needs under a tenth of it.
pub const MAX_PANEL_FILE_BYTES: u64 = 1_000_000;
const LABEL: &str = "DRIFTCAST PANEL";
const UNREADABLE: ApprovalError = ApprovalError::False("a part that is encrypted for you does not open");

/// An approver commits to a polynomial, deals its values to the others, and confirms the key that results.
const COMMIT: usize = 0;
const DEAL: usize = 1;
const CONFIRM: usize = 2;

/// A panel, and what its approvers have done so far to make its key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PanelDraft {
    panel: Panel,
    /// Keeps a message from counting in another draft of the same panel.
    salt: [u8; 32],
    /// Each round's messages, by their senders' places.
    rounds: [BTreeMap<u8, Message>; 3],
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Message {
    body: Vec<u8>,
    signature: [[u8; 32]; 2],
}

/// The body of a first message: the public commitment, and the sealed polynomial.
type Commitment = (round1::Package, Vec<u8>);
type ByApprover<T> = BTreeMap<Identifier, T>;

impl PanelDraft {
    /// A draft to which nobody has added yet.
    pub fn new(panel: Panel, entropy: Entropy<'_>) -> Result<Self> {
        panel.validate()?;
        if 2 * usize::from(panel.threshold) <= panel.approvers.len() {
            return Err(ApprovalError::Minority(panel.approvers.len()));
        }
        Ok(Self { panel, salt: entropy(), rounds: Default::default() })
    }

    /// Reads what [`Self::to_text`] wrote, and checks every signature in it.
    pub fn from_text(text: &str) -> Result<Self> {
        let draft: Self = decode(&armour::unwrap(LABEL, text)?)?;
        draft.panel.validate()?;
        for (round, messages) in draft.rounds.iter().enumerate() {
            for (place, Message { body, signature: [r, s] }) in messages {
                let (signed, signature) = (draft.signed(round, *place, body), Signature::from_components(*r, *s));
                let sender = draft.panel.approvers.get(usize::from(*place));
                if sender.is_none_or(|sender| sender.key.verify(&signed, &signature).is_err()) {
                    return Err(ApprovalError::False("a part of it is not signed by the approver that it names"));
                }
            }
        }
        Ok(draft)
    }

    /// The file's text.
    pub fn to_text(&self) -> String {
        armour::wrap(LABEL, "Each approver runs: driftcast panel join THIS_FILE --key KEY", &encode(self))
    }

    /// Who is to share the key.
    pub fn panel(&self) -> &Panel {
        &self.panel
    }

    /// The panel's key, once every approver has confirmed it.
    pub fn key(&self) -> Result<PublicKey> {
        if let Some(round) = self.open_round() {
            let awaited = self.places().filter(|place| !self.rounds[round].contains_key(place));
            return Err(ApprovalError::PanelUnfinished(self.panel.names(awaited)));
        }
        let key = &self.rounds[CONFIRM][&0].body;
        let agree = self.rounds[CONFIRM].values().all(|message| message.body == *key);
        if agree { decode(key) } else { Err(ApprovalError::False("its approvers have arrived at different keys")) }
    }

    /// Adds all that the holder of `key` can add now. Returns their share, once the others have dealt.
    pub fn join(&mut self, key: &Key, entropy: Entropy<'_>) -> Result<Option<Share>> {
        let place = self.panel.place_of(key.public()).ok_or(ApprovalError::NotAnApprover)?;
        // A key that cannot open its share must fail before the others have spent a round on it.
        key.unseal(&[])?;
        let rng = &mut share::rng(entropy);
        while let Some(round) = self.open_round().filter(|round| !self.rounds[*round].contains_key(&place)) {
            let body = match round {
                COMMIT => encode(&self.commit(place, key, rng)?),
                DEAL => encode(&self.deal(place, key, rng)?),
                _ => encode(&self.share(place, key)?.panel_key()?),
            };
            let signature = statement::sign(key, &self.signed(round, place, &body))?;
            self.rounds[round].insert(place, Message { body, signature: [*signature.r_bytes(), *signature.s_bytes()] });
        }
        self.open_round().is_none_or(|round| round == CONFIRM).then(|| self.share(place, key)).transpose()
    }

    fn commit(&self, place: u8, key: &Key, rng: &mut ChaCha20Rng) -> Result<Commitment> {
        let (count, threshold) = (self.panel.approvers.len() as u16, self.panel.threshold.into());
        let (polynomial, commitment) = dkg::part1(identifier(place), count, threshold, &mut *rng)?;
        Ok((commitment, share::seal(key.public(), &polynomial, rng)?))
    }

    fn deal(&self, place: u8, key: &Key, rng: &mut ChaCha20Rng) -> Result<BTreeMap<u8, Vec<u8>>> {
        let (_, values) = self.evaluate(place, key)?;
        let seal = |other: u8| {
            Ok((other, share::seal(self.panel.approvers[usize::from(other)].key, &values[&identifier(other)], rng)?))
        };
        self.places().filter(|other| *other != place).map(seal).collect()
    }

    fn share(&self, place: u8, key: &Key) -> Result<Share> {
        let dealt = self.of_others(DEAL, place, |body| {
            let sealed = decode::<BTreeMap<u8, Vec<u8>>>(body)?.remove(&place).unwrap_or_default();
            share::unseal(key, &sealed)?.ok_or(UNREADABLE)
        })?;
        let (secret, public) = dkg::part3(&self.evaluate(place, key)?.0, &self.commitments(place)?, &dealt)?;
        Ok(Share { secret, public })
    }

    /// The values of an approver's polynomial: their own, and those for the others.
    fn evaluate(&self, place: u8, key: &Key) -> Result<(round2::SecretPackage, ByApprover<round2::Package>)> {
        let (_, sealed): Commitment = decode(&self.rounds[COMMIT][&place].body)?;
        Ok(dkg::part2(share::unseal(key, &sealed)?.ok_or(UNREADABLE)?, &self.commitments(place)?)?)
    }

    fn commitments(&self, place: u8) -> Result<ByApprover<round1::Package>> {
        self.of_others(COMMIT, place, |body| Ok(decode::<Commitment>(body)?.0))
    }

    fn of_others<T>(&self, round: usize, place: u8, read: impl Fn(&[u8]) -> Result<T>) -> Result<ByApprover<T>> {
        let others = self.rounds[round].iter().filter(|(sender, _)| **sender != place);
        others.map(|(sender, message)| Ok((identifier(*sender), read(&message.body)?))).collect()
    }

    fn signed(&self, round: usize, place: u8, body: &[u8]) -> Vec<u8> {
        let before = sha256(&encode(&(&self.panel, self.salt, &self.rounds[..round])));
        [b"driftcast panel\0", &before[..], &[place], body].concat()
    }

    fn open_round(&self) -> Option<usize> {
        self.rounds.iter().position(|messages| messages.len() < self.panel.approvers.len())
    }

    fn places(&self) -> impl Iterator<Item = u8> + use<> {
        0..self.panel.approvers.len() as u8
    }
}

#[cfg(test)]
mod tests {
    use driftcast_format::statement::Approver;
    use frost_ed25519::SigningKey;

    use super::*;

    #[test]
    fn one_share_makes_no_signature_that_a_device_accepts_and_two_do() {
        let mut dice = fastrand::Rng::with_seed(1);
        let entropy: Entropy<'_> = &mut || std::array::from_fn(|_| dice.u8(..));
        let keys = ["a", "b"].map(|name| (name, crate::keys::generate(entropy)));
        let approvers = keys.iter().map(|(name, key)| Approver { name: (*name).into(), key: key.public() }).collect();
        let mut draft = PanelDraft::new(Panel { threshold: 2, approvers }, entropy).unwrap();
        let joins = keys.iter().cycle().take(4).filter_map(|(_, key)| draft.join(key, entropy).unwrap());
        let shares: Vec<_> = joins.map(|share| share.secret).collect();
        let mut is_accepted = |key: SigningKey| {
            let signature = key.sign(share::rng(entropy), b"allow all").serialize().unwrap();
            draft.key().unwrap().verify(b"allow all", &Signature::from_slice(&signature).unwrap()).is_ok()
        };
        for share in &shares {
            assert!(!is_accepted(SigningKey::deserialize(&share.signing_share().serialize()).unwrap()));
        }
        assert!(is_accepted(frost_ed25519::keys::reconstruct(&shares).unwrap()));
    }
}
