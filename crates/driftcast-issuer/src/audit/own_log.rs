//! The issuer's audit of its own log, and the export of that log.

use std::collections::{BTreeMap, BTreeSet};

use driftcast_format::Timestamp;
use driftcast_format::statement::TrustFile;

use super::chain::Chain;
use super::fault::{Fault, FaultKind};
use super::report::Audit;
use super::trail::Trail;
use crate::history::Source;
use crate::replica::attester::Attester;
use crate::replica::ledger::Ledger;
use crate::replica::line::{self, Line};
use crate::replica::machine::Machine;
use crate::replica::{hearing, signing};
use crate::{IssuerError, Result};

/// One line acknowledges no more than this, since it stays in the catalog for long.
const MAX_ACKNOWLEDGED: usize = 1024;

/// An issuer's log, as far as one machine can read it.
#[derive(Debug)]
pub struct OwnLog {
    /// Its lines as they are stored, and what is wrong with them.
    pub audit: Audit,
    /// How many pages are left out, each of at least 64 lines.
    pub lost_pages: usize,
    /// Why one of those could not be read, if it may still exist.
    pub failure: Option<IssuerError>,
    /// Whether some page may be in a shared store that could not be asked for it.
    pub has_pages_out_of_reach: bool,
    /// Whether it is a delegate's own, and has no line yet. An audit could not tell that from an issuer's emptied log.
    pub is_unbegun: bool,
    trail: Trail,
}

impl OwnLog {
    /// The faults that nobody has acknowledged, less the missing lines while a page is out of reach.
    ///
    /// A page that is gone, or unreadable on this disk, excuses nothing: whoever can remove a line can cause that too.
    pub fn alarms(&self) -> impl Iterator<Item = &Fault> {
        let is_explained = |fault: &Fault| self.has_pages_out_of_reach && fault.kind == FaultKind::Missing;
        self.audit.faults.iter().filter(move |fault| !fault.is_acknowledged && !is_explained(fault))
    }

    /// The log for an auditor.
    pub fn export(&self) -> Trail {
        if self.audit.faults.iter().any(|fault| fault.kind == FaultKind::Misplaced) {
            // Sorting the lines would hide that someone has moved them.
            return self.trail.clone();
        }
        let lines = Chain::new(&self.trail).export_order().into_iter().map(|at| self.trail.lines[at].clone());
        Trail { header: self.trail.header.clone(), lines: lines.collect() }
    }
}

pub(crate) fn read(machine: &Machine) -> Result<OwnLog> {
    let Ledger { state, trust, .. } = machine.read()?;
    let (mut lines, mut pages, mut lost_pages, mut failure) = (Vec::new(), BTreeMap::new(), 0, None);
    for (page, read) in state.log.pages().iter().zip(state.log.read_pages(&machine.stores)) {
        match read.unwrap_or_else(|error| failure.replace(error).and(None)) {
            Some(paged) => {
                pages.insert(page.clone(), Vec::from_iter(paged.iter().map(Line::hash)));
                lines.extend(paged);
            }
            None => lost_pages += 1,
        }
    }
    lines.extend_from_slice(state.log.recent_lines());
    // Machines that were apart may each have moved a line to a page.
    let mut seen = BTreeSet::new();
    lines.retain(|line| seen.insert(line.hash()));

    let is_empty = lines.is_empty() && lost_pages == 0;
    let is_unbegun = is_empty && hearing::is_delegates_log(&state, &trust, &machine.keyring()?);
    let named: BTreeSet<_> = lines.iter().flat_map(Line::after).collect();
    let unread: BTreeSet<_> = lines.iter().flat_map(|line| &line.attestation).flat_map(|it| &it.pages.unread).collect();
    pages.retain(|page, lines| unread.contains(page) || named.contains(&line::page_hash(page, lines)));
    let logged = state.classes.values().flat_map(|class| {
        class.entries.iter().filter(|entry| class.history.marks.get(&entry.mark) == Some(&Source::Log))
    });
    let newest = logged.map(|entry| entry.release.clone()).collect();
    let mut trail = Trail::new(trust.fleet().to_string(), state.roots, newest, lines);
    trail.header.pages = pages;
    let audit = trail.audit_stored(&TrustFile { revocations: state.revocations, ..trust.into() });
    let has_store_failed = failure.is_some() && machine.stores.shared().is_some();
    let has_pages_out_of_reach = has_store_failed || (lost_pages > 0 && machine.stores.is_cut_off);
    Ok(OwnLog { audit, lost_pages, failure, has_pages_out_of_reach, is_unbegun, trail })
}

/// Signs that the operator has looked at the log's faults, and returns how many there were.
pub(crate) fn acknowledge(machine: &Machine, now: Timestamp) -> Result<usize> {
    let faults: Vec<_> = read(machine)?.alarms().map(|fault| fault.id).collect();
    for faults in faults.chunks(MAX_ACKNOWLEDGED) {
        let mut attester = Attester::new(machine, false);
        machine.transact(|state| {
            if state.log.recent_lines().iter().flat_map(|line| &line.attestation).any(|it| it.acknowledged == faults) {
                return Ok(());
            }
            let trust = machine.trust_of(state)?;
            let key = signing::attesting_key(machine, trust.root())?;
            attester.add_acknowledgement(state, &trust, faults, &key, now);
            attester.sign(state, &trust, &key, 1)
        })?;
    }
    Ok(faults.len())
}
