//! Checking each line's signatures against the fleet's roots.

use driftcast_format::statement::{PublicKey, Release, ReleaseKey, Statement, Trust};
use ed25519_dalek::Signature;

use crate::replica::attestation::{Attestation, LineKind, Note};
use crate::replica::line::Line;

/// Each costs a check of every root before it.
const MAX_TWIN_ROOTS: usize = 64;

/// The fleet's chain of roots, and then the chain of each twin root.
pub(super) struct Roots(Vec<Trust>);

/// What holds of a line by itself.
#[derive(Default)]
pub(super) struct Checked {
    pub release: Option<Release>,
    /// The key that signed its attestation.
    pub signer: Option<PublicKey>,
    pub approvers: Vec<String>,
    pub is_under_twin: bool,
}

impl Roots {
    /// Goes on from the auditor's `trust` with those of `roots` that verify. Of two for an epoch, the first is the fleet's.
    pub fn new<'a>(trust: &Trust, roots: impl Iterator<Item = &'a Statement>) -> Self {
        let (mut chains, mut twins) = (vec![trust.clone()], 0);
        for root in roots {
            let before = (root.head().version.epoch() as usize).saturating_sub(1);
            let takes = |chain: &mut Trust| chain.roots().len() == before && chain.extend(root.clone()).is_ok();
            if chains.iter().any(|chain| chain.roots().get(before) == Some(root)) || chains.iter_mut().any(takes) {
                continue;
            }
            twins += 1;
            if twins > MAX_TWIN_ROOTS {
                break;
            }
            let twin = Trust::from_roots(chains[0].roots().iter().take(before).chain([root]).cloned());
            chains.extend(twin.ok().filter(|twin| twin.fleet() == trust.fleet() && !chains[0].continues(twin)));
        }
        Self(chains)
    }

    pub fn of_fleet(&self) -> &Trust {
        &self.0[0]
    }

    pub fn verify(&self, statement: &Statement) -> Option<Release> {
        self.0.iter().find_map(|trust| trust.verify_release(statement).ok())
    }

    /// The first epoch after `since` whose root does not list a release key.
    pub fn dropped_in(&self, key: PublicKey, since: u32) -> Option<u32> {
        let lists = |epoch| self.0[0].root_at(epoch).is_ok_and(|root| root.release_keys.iter().any(|it| it.key == key));
        (since + 1..=self.0[0].epoch()).find(|epoch| !lists(*epoch))
    }

    /// Fails with what is wrong, in words that follow the line's number.
    pub fn check(&self, line: &Line) -> Result<Checked, &'static str> {
        check_under(&self.0[0], line).or_else(|flaw| {
            let checked = self.0[1..].iter().find_map(|twin| check_under(twin, line).ok());
            checked.map(|checked| Checked { is_under_twin: true, ..checked }).ok_or(flaw)
        })
    }
}

fn check_under(trust: &Trust, line: &Line) -> Result<Checked, &'static str> {
    let statement = line.statement.as_ref().filter(|_| line.kind().is_release());
    let release =
        statement.map(|it| trust.verify_release(it)).transpose().or(Err("has a release that no key signed"))?;
    if release.as_ref().is_some_and(|release| !line.record.describes(release)) {
        return Err("was altered: it does not match its signed release");
    }
    let Some(attestation) = &line.attestation else { return Ok(Checked { release, ..Checked::default() }) };
    let signer = || {
        let root = trust.root_at(attestation.epoch).ok().filter(|root| root.epoch >= line.record.version.epoch())?;
        let listed = root.release_keys.get(usize::from(attestation.signer?))?;
        let signature = Signature::from_bytes(&attestation.signature?.0);
        listed.key.verify(&line.message(trust.fleet()), &signature).ok().and(Some(listed))
    };
    let is_signed = attestation.signer.is_some() || attestation.signature.is_some();
    let signer = is_signed.then(|| signer().ok_or("was altered: its signature is wrong")).transpose()?;
    let of_release = release.as_ref().and_then(|release| trust.signer_of(release));
    if signer.is_some_and(|signer| !may_attest(signer, attestation, of_release)) {
        return Err("is signed by a key that may not speak for it");
    }
    let note = attestation.note.as_ref().map_or("", Note::as_str);
    let approvers = release.as_ref().map(|release| trust.approvers(release, note, &attestation.approvals));
    let approvers =
        approvers.transpose().or(Err("lacks the approvals of its release and its note"))?.unwrap_or_default();
    Ok(Checked { release, signer: signer.map(|listed| listed.key), approvers, is_under_twin: false })
}

/// A delegate speaks only for its own releases, or it could write the issuer's lines again with other notes.
/// It may submit a panel's, whose note the approvers have signed.
fn may_attest(signer: &ReleaseKey, attestation: &Attestation, of_release: Option<&ReleaseKey>) -> bool {
    let is_own = of_release.is_some_and(|it| it == signer || it.panel().is_some())
        || attestation.kind == LineKind::Acknowledgement;
    !signer.is_delegated() || (is_own && attestation.shared_with.is_empty())
}
