//! The files that approvers pass to each other: a panel's, and a proposal.

use std::sync::LazyLock;

use driftcast_core::sha256;
use driftcast_issuer::approval::{PanelDraft, ReleaseProposal, Vote};

use super::support::panel::{People, forged};
use super::support::{Rig, versions};
use super::{Edit, edited, input, pick};

static GENUINE: LazyLock<(People, ReleaseProposal)> = LazyLock::new(|| {
    let (rig, [v1, v2]) = (Rig::new(1), versions());
    let people = People::in_charge(&rig);
    people.publish(&rig, &v1, false);
    let proposal = people.prepare(&rig, &v2, true);
    (people, proposal)
});

pub fn approvals(data: &[u8]) {
    let ((people, genuine), (which, is_resealed, edits)) = (&*GENUINE, input::<(u8, bool, Vec<Edit>)>(data));
    let damaged = |text: &str| match is_resealed {
        true => forged(text, |body| edited(body, &edits)),
        false => String::from_utf8_lossy(&edited(text.as_bytes(), &edits)).into_owned(),
    };
    if let Ok(mut draft) = PanelDraft::from_text(&damaged(pick::<String>(&people.files, which))) {
        assert!(draft.key().is_err() || draft == people.draft());
        let _ = draft.join(pick(&people.keys, which), &mut || [which; 32]);
    }
    if let Ok(mut proposal) = ReleaseProposal::from_text(&damaged(&genuine.to_text())) {
        assert_eq!(sha256(proposal.bundle()), proposal.release().sha256);
        let shown = proposal.present().and_then(|present| present.bundle.as_ref());
        assert!(shown.is_none() || shown == genuine.present().unwrap().bundle.as_ref());
        let signed = |it: &ReleaseProposal| (it.release().to_bytes(), it.note().to_owned(), it.approvers());
        assert!(proposal.approved().is_err() || signed(&proposal) == signed(genuine));
        let vote = Vote::new(&mut proposal, &people.keys[0], people.shares[0].clone(), &mut || [which; 32]);
        let _ = vote.and_then(|vote| vote.sign(&mut proposal));
    }
}
