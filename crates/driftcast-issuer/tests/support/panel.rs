//! Approvers who have made a key together, and who pass every file on as text.

use std::path::Path;

use driftcast_core::Bytes;
use driftcast_core::statement::{Approver, Holder, Panel, PublicKey, Release, ReleaseKey};
use driftcast_issuer::approval::{ApprovalError, Diary, PanelDraft, ReleaseProposal, Share, Vote};
use driftcast_issuer::keys::Key;
use driftcast_issuer::{Change, Content, Decision};
use driftcast_store::{FakeDisk, sealed};

use super::{Rig, class};

pub struct People {
    pub keys: Vec<Key>,
    pub shares: Vec<Share>,
    /// The file after each time that somebody added to it.
    pub files: Vec<String>,
}

impl People {
    pub fn new(rig: &Rig, threshold: u8, count: usize) -> Self {
        let keys: Vec<_> = (0..count).map(|_| rig.key()).collect();
        let approver = |(key, name): (&Key, char)| Approver { name: name.into(), key: key.public() };
        let panel = Panel { threshold, approvers: keys.iter().zip('a'..).map(approver).collect() };
        let mut files = vec![PanelDraft::new(panel, &mut || rig.secret()).unwrap().to_text()];
        let mut shares = vec![None; count];
        for place in (0..count).cycle().take(3 * count - 2) {
            let mut draft = PanelDraft::from_text(files.last().unwrap()).unwrap();
            assert!(matches!(draft.key(), Err(ApprovalError::PanelUnfinished(_))));
            shares[place] = draft.join(&keys[place], &mut || rig.secret()).unwrap();
            files.push(draft.to_text());
        }
        Self { keys, shares: shares.into_iter().map(Option::unwrap).collect(), files }
    }

    /// Two of three, to whom a rotation has given the class `list`.
    pub fn in_charge(rig: &Rig) -> Self {
        let people = Self::new(rig, 2, 3);
        rig.rotate(&people.take_charge());
        people
    }

    pub fn draft(&self) -> PanelDraft {
        PanelDraft::from_text(self.files.last().unwrap()).unwrap()
    }

    pub fn key(&self) -> PublicKey {
        self.draft().key().unwrap()
    }

    pub fn take_charge(&self) -> Change {
        let holder = Holder::Panel(self.draft().panel().clone());
        Change {
            delegate: vec![ReleaseKey { key: self.key(), classes: vec![class("list")], holder }],
            ..Change::default()
        }
    }

    pub fn vote(&self, rig: &Rig, place: usize, proposal: &mut ReleaseProposal) -> Vote {
        let vote = Vote::new(proposal, &self.keys[place], self.shares[place].clone(), &mut || rig.secret()).unwrap();
        vote.enter(proposal).unwrap();
        vote
    }

    pub fn approve(&self, rig: &Rig, places: &[usize], proposal: &ReleaseProposal) -> ReleaseProposal {
        let mut proposal = mailed(proposal);
        let votes: Vec<_> = places.iter().map(|place| self.vote(rig, *place, &mut proposal)).collect();
        for vote in votes.into_iter().rev() {
            assert!(matches!(proposal.approved(), Err(ApprovalError::NotApproved { .. })));
            vote.sign(&mut proposal).unwrap();
            proposal = mailed(&proposal);
        }
        proposal
    }

    /// A release of `list` that the first of them have approved.
    pub fn prepare(&self, rig: &Rig, bundle: &Bytes, urgent: bool) -> ReleaseProposal {
        let first: Vec<_> = (0..self.draft().panel().threshold.into()).collect();
        self.approve(rig, &first, &propose(rig, Content::Bundle(bundle.clone()), urgent))
    }

    pub fn publish(&self, rig: &Rig, bundle: &Bytes, urgent: bool) -> Release {
        submit(rig, &self.prepare(rig, bundle, urgent))
    }
}

pub fn propose(rig: &Rig, content: Content, urgent: bool) -> ReleaseProposal {
    rig.issuer.propose_release(&class("list"), &Decision { content, urgent, now: rig.tick() }, None, &|_| ()).unwrap()
}

pub fn submit(rig: &Rig, proposal: &ReleaseProposal) -> Release {
    let release = rig.issuer.submit(proposal.approved().unwrap()).unwrap().release;
    let faults = rig.issuer.log().unwrap().audit.faults;
    assert!(faults.is_empty(), "{faults:?}");
    release
}

pub fn mailed(proposal: &ReleaseProposal) -> ReleaseProposal {
    ReleaseProposal::from_text(&proposal.to_text()).unwrap()
}

pub fn empty_diary() -> Diary {
    let (disk, key) = (FakeDisk::new(0), Path::new("/key"));
    Diary::begin(&disk, key).and_then(|()| Diary::beside(&disk, key)).unwrap()
}

/// A panel's file or a proposal as a forger would leave it, with a right checksum.
pub fn forged(text: &str, edit: impl FnOnce(&[u8]) -> Vec<u8>) -> String {
    let block = pem::parse(text).unwrap();
    let (format, body) = sealed::unseal(&block.contents().to_vec().into()).unwrap();
    pem::encode(&pem::Pem::new(block.tag(), sealed::seal_as(format, &edit(&body))))
}

/// As [`forged`], with `new` in place of the first `old`.
pub fn with_swapped(text: &str, old: &[u8], new: &[u8]) -> String {
    forged(text, |body| {
        let at = body.windows(old.len()).position(|window| window == old).unwrap();
        [&body[..at], new, &body[at + old.len()..]].concat()
    })
}
