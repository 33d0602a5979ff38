//! The audit's steps.

use std::collections::{BTreeMap, BTreeSet};

use driftcast_base::encoding;
use driftcast_format::statement::{Kind, Statement, Trust, TrustFile};
use rayon::prelude::*;

use super::chain::Chain;
use super::evidence::{Attested, Evidence, Witness};
use super::fault::{Fault, FaultKind};
use super::report::{Audit, AuditedLine, Proof};
use super::signers::{Checked, Roots};
use super::trail::{Trail, TrailError};
use crate::replica::attestation::LineKind;
use crate::replica::line::Line;

impl Trail {
    /// Checks an exported log against the fleet's trust file, and against the statements of a device's parcel.
    pub fn audit(&self, file: &TrustFile, parcel: &[Statement]) -> Result<Audit, TrailError> {
        if self.header.fleet != file.trust.fleet().to_string() {
            return Err(TrailError::OtherFleet("log"));
        }
        let mut examiner = Examiner::new(self, file, parcel);
        let is_foreign =
            |first: &Statement| Trust::genesis(first.clone()).is_ok_and(|it| it.fleet() != file.trust.fleet());
        let is_forged = |it: &Statement| it.head().kind == Kind::Release && examiner.roots.verify(it).is_none();
        if parcel.iter().any(|statement| is_foreign(statement) || is_forged(statement)) {
            return Err(TrailError::OtherFleet("parcel"));
        }
        examiner.hear_witnesses(parcel);
        examiner.check_export();
        Ok(examiner.conclude())
    }

    /// As [`Self::audit`], for lines in the order in which the issuer has stored them.
    pub(super) fn audit_stored(&self, file: &TrustFile) -> Audit {
        let mut examiner = Examiner::new(self, file, &[]);
        examiner.hear_witnesses(&[]);
        examiner.conclude()
    }
}

struct Examiner<'a> {
    trail: &'a Trail,
    file: &'a TrustFile,
    roots: Roots,
    chain: Chain<'a>,
    checked: Vec<Checked>,
    /// The lines whose attestations a key has signed.
    attested: Vec<usize>,
    /// For each line, whether it was there before the first of those.
    is_early: Vec<bool>,
    faults: Vec<Fault>,
    remarks: Vec<String>,
}

impl<'a> Examiner<'a> {
    /// Checks the chain and the signatures.
    fn new(trail @ Trail { header, lines }: &'a Trail, file: &'a TrustFile, parcel: &[Statement]) -> Self {
        let statements = header.roots.iter().map(|root| &root.0).chain(lines.iter().flat_map(|it| &it.statement));
        let roots = Roots::new(&file.trust, statements.chain(parcel).filter(|it| it.head().kind == Kind::Root));
        let (chain, mut faults) = (Chain::new(trail), Vec::new());
        let mut altered = |at: usize, text| faults.push(Fault::of_line(FaultKind::Altered, at, chain.hashes[at], text));
        let results: Vec<_> = lines.par_iter().map(|line| roots.check(line)).collect();
        let results = (0..).zip(results).map(|(at, it)| it.map_err(|flaw| altered(at, flaw)).unwrap_or_default());
        let mut checked: Vec<_> = results.collect();

        let mut shared = BTreeMap::new();
        for (line, checked) in lines.iter().zip(&checked).filter(|(_, checked)| checked.signer.is_some()) {
            let others = line.attestation.iter().flat_map(|it| &it.shared_with);
            shared.extend(others.map(|hash| (hash, (checked.signer, checked.is_under_twin))));
        }
        for at in (0..lines.len()).filter(|at| lines[*at].attestation.as_ref().is_some_and(|it| it.signer.is_none())) {
            match shared.get(&chain.hashes[at]) {
                Some(signed) => (checked[at].signer, checked[at].is_under_twin) = *signed,
                None => altered(at, "has an attestation that no key has signed"),
            }
        }
        faults.extend(chain.faults());

        let attested: Vec<_> = (0..lines.len()).filter(|at| checked[*at].signer.is_some()).collect();
        // The first signer may have had no time to read the pages, and left it to a later one to name them.
        let named = chain.first_to_reach(attested.iter().copied());
        let pages = unread_pages(trail, &attested).filter(|page| named[*page].is_some());
        let before_first = chain.first_to_reach(attested.first().copied().into_iter().chain(pages));
        let is_early =
            |at: usize| lines[at].attestation.is_none() && (attested.is_empty() || before_first[at].is_some());
        let is_early = (0..lines.len()).map(is_early).collect();
        Self { trail, file, roots, chain, checked, attested, is_early, faults, remarks: Vec::new() }
    }

    /// Compares the log with every release that is known outside it.
    fn hear_witnesses(&mut self, parcel: &[Statement]) {
        let (Trail { header, lines }, trust) = (self.trail, self.roots.of_fleet());
        let early = (0..lines.len()).filter(|at| self.is_early[*at]).map(|at| lines[at].record.version);
        let mut evidence = Evidence::new(lines, &self.chain, trust, early.max().unwrap_or_default());
        let with_attestation = |&at: &usize| {
            Some(Attested {
                at,
                attestation: lines[at].attestation.as_ref()?,
                release: self.checked[at].release.as_ref(),
            })
        };
        let attested: Vec<_> = self.attested.iter().filter_map(with_attestation).collect();
        evidence.read(&attested);
        for (at, checked) in self.checked.iter().enumerate().filter(|(at, _)| lines[*at].attestation.is_none()) {
            checked.release.iter().for_each(|release| evidence.bear_out(at, release));
        }
        let newest = header.newest.iter().filter_map(|it| self.roots.verify(&it.0)).map(|it| (Witness::History, it));
        let listed = self.file.newest.iter().map(|it| (Witness::TrustFile, it.clone()));
        let carried = parcel.iter().filter_map(|it| self.roots.verify(it)).map(|it| (Witness::Parcel, it));
        carried.chain(newest).chain(listed).for_each(|(witness, release)| evidence.hear(witness, &release));
        parcel.iter().filter_map(|it| trust.verify_heartbeat(it).ok()).for_each(|it| evidence.hear_heartbeat(&it));

        let unnamed = self.chain.first_to_reach(unread_pages(self.trail, &self.attested));
        let is_late = |at: &usize| lines[*at].attestation.is_none() && !self.is_early[*at] && unnamed[*at].is_none();
        evidence.refuse_unfounded(&Vec::from_iter((0..lines.len()).filter(is_late)));
        let is_issuers = evidence.is_issuers();
        self.faults.extend(evidence.faults);
        self.remarks.extend(evidence.remarks);
        if is_issuers {
            self.check_roots(parcel);
        }
    }

    /// An earlier program logs no root, so one without a line is no fault. But it makes none with a panel,
    /// so the log must not end before such a one.
    fn check_roots(&mut self, parcel: &[Statement]) {
        let (Trail { header, lines }, trust) = (self.trail, self.roots.of_fleet());
        let carried = parcel.iter().filter(|it| it.head().kind == Kind::Root).map(|it| it.head().version.epoch());
        let epoch = carried.max().unwrap_or(0).min(trust.epoch());
        let has_panel =
            trust.root_at(epoch).is_ok_and(|root| root.release_keys.iter().any(|listed| listed.panel().is_some()));
        let ends_before = self.attested.iter().flat_map(|at| &lines[*at].attestation).all(|it| it.epoch < epoch);
        if epoch as usize > header.roots.len() || (has_panel && ends_before) {
            let text =
                format!("the parcel has the root of epoch {epoch}, so the log's end was cut off or is out of date");
            self.faults.push(Fault::new(FaultKind::Missing, &epoch.to_le_bytes(), text));
        }
        let first_epoch = self.attested.first().map_or(u32::MAX, |at| lines[*at].record.version.epoch());
        let roots = lines.iter().filter(|it| matches!(it.kind(), LineKind::Rotation | LineKind::Revocation));
        let logged: BTreeSet<_> = roots.map(|line| line.record.version.epoch()).collect();
        let unlogged = (1..=trust.epoch()).filter(|it| *it > first_epoch && !logged.contains(it));
        self.remarks.extend(unlogged.map(|epoch| format!("the root of epoch {epoch} has no line in this log")));
    }

    /// Checks what holds only of a file: its length and its order. Any other fault would explain these too.
    fn check_export(&mut self) {
        let (said, found) = (self.trail.header.lines, self.trail.lines.len());
        if self.faults.is_empty() && said != found {
            let text = format!("the file was exported with {said} lines, and has {found}");
            self.faults.push(Fault::new(FaultKind::Missing, &encoding::encode(&said), text));
        }
        let misplaced = (0..).zip(self.chain.export_order()).find(|(at, due)| at != due);
        if let Some((at, _)) = misplaced.filter(|_| self.faults.is_empty()) {
            self.faults.push(Fault::of_line(FaultKind::Misplaced, at, self.chain.hashes[at], "is out of order"));
        }
    }

    /// Whether each line was signed by a key that was revoked before any later key had named the line.
    fn find_revoked(&self) -> Vec<bool> {
        let (lines, mut firsts) = (&self.trail.lines, Vec::<(u32, usize)>::new());
        let epoch = |at: usize| lines[at].attestation.as_ref().map_or(0, |it| it.epoch);
        let of_fleet = || self.attested.iter().copied().filter(|at| !self.checked[*at].is_under_twin);
        let revocations = of_fleet().filter(|at| lines[*at].kind() == LineKind::Revocation).map(epoch);
        let revocations: BTreeSet<_> = revocations.chain(self.file.revocations.iter().copied()).collect();
        for at in of_fleet() {
            firsts.extend(firsts.last().is_none_or(|(last, _)| *last < epoch(at)).then(|| (epoch(at), at)));
        }
        let named_by = self.chain.first_to_reach(firsts.iter().map(|(_, at)| *at));
        let is_revoked = |at: usize| {
            let revoked = revocations.range(self.roots.dropped_in(self.checked[at].signer?, epoch(at))?..).next()?;
            let first = firsts.iter().find(|(epoch, _)| epoch >= revoked);
            Some(first.zip(named_by[at]).is_none_or(|((_, first), named_by)| named_by > *first))
        };
        (0..lines.len()).map(|at| is_revoked(at).unwrap_or(false)).collect()
    }

    fn conclude(mut self) -> Audit {
        let is_revoked = self.find_revoked();
        let altered = self.faults.iter().filter(|fault| fault.kind == FaultKind::Altered);
        let altered: BTreeSet<_> = altered.filter_map(|fault| fault.at).collect();
        let proof = |at: usize| match &self.checked[at] {
            _ if altered.contains(&at) => Proof::Faulty,
            Checked { signer: None, .. } if self.is_early[at] => Proof::BeforeUpgrade,
            Checked { signer: None, .. } => Proof::EarlierProgram,
            Checked { is_under_twin: true, .. } => Proof::TwinRoot,
            _ if is_revoked[at] => Proof::RevokedKey,
            _ => Proof::Proven,
        };
        let describe = |(at, line): (usize, &Line)| {
            let note = line.attestation.as_ref().and_then(|it| it.note.clone());
            AuditedLine {
                record: line.record.clone(),
                kind: line.kind(),
                note,
                approvers: self.checked[at].approvers.clone(),
                proof: proof(at),
            }
        };
        let lines: Vec<_> = self.trail.lines.iter().enumerate().map(describe).collect();
        let proven = self.trail.lines.iter().zip(&lines).filter(|(_, audited)| audited.proof == Proof::Proven);
        let acknowledged: BTreeSet<_> =
            proven.flat_map(|(it, _)| &it.attestation).flat_map(|it| &it.acknowledged).collect();
        let mut seen = BTreeSet::new();
        self.faults.retain(|fault| seen.insert(fault.id));
        self.faults.sort_by_key(|fault| (fault.at.is_none(), fault.at));
        self.faults.iter_mut().for_each(|fault| fault.is_acknowledged = acknowledged.contains(&fault.id));
        Audit { lines, faults: self.faults, remarks: self.remarks }
    }
}

/// The chain's places of the pages that the first of the `attested` lines could not read.
fn unread_pages<'a>(Trail { header, lines }: &'a Trail, attested: &[usize]) -> impl Iterator<Item = usize> + use<'a> {
    let first = attested.first().and_then(|at| lines[*at].attestation.as_ref());
    let places = (lines.len()..).zip(header.pages.keys());
    places.filter(move |(_, page)| first.is_some_and(|it| it.pages.unread.contains(page))).map(|(place, _)| place)
}
