//! Adding lines to the log, each chained to all that came before. Nothing that is wrong with the log stops that.

use std::collections::BTreeSet;

use driftcast_base::{encoding, hash};
use driftcast_format::Timestamp;
use driftcast_format::statement::{self, Approval, Release, Statement, Trust};

use super::attestation::{Attestation, FaultId, Hex, LineHash, LineKind, PagesSeen};
use super::line::{self, Line, Record};
use super::log;
use super::machine::Machine;
use super::state::State;
use super::stores::Stores;
use crate::Result;
use crate::history::Source;
use crate::keys::Key;

/// The catalog has more lines only until its next write turns a page, which the next attestation names as a whole.
const MAX_NAMED_LINES: usize = 256;

pub(crate) struct Attester<'a> {
    machine: &'a Machine,
    /// Where it looks for the log's pages.
    stores: Stores,
    approvals: Vec<Approval>,
    /// The last message and its signature, for a transaction that has to start again.
    signed: Option<(Vec<u8>, Hex<64>)>,
}

impl<'a> Attester<'a> {
    /// Urgent work waits for no page that this machine lacks, and leaves it to the next line.
    pub fn new(machine: &'a Machine, is_urgent: bool) -> Self {
        let stores = if is_urgent { machine.stores.without_shared() } else { machine.stores.clone() };
        Self { machine, stores, approvals: Vec::new(), signed: None }
    }

    pub fn with_approvals(self, approvals: Vec<Approval>) -> Self {
        Self { approvals, ..self }
    }

    /// Adds the line of a release that `state` does not have yet. [`Self::sign`] must follow before the commit.
    pub fn add_release(&self, state: &mut State, trust: &Trust, kind: LineKind, record: Record, release: &Release) {
        let marks = &state.history(&release.class).marks;
        let is_logged = |id| marks.iter().any(|(mark, source)| *source == Source::Log && mark.id() == id);
        let heard = release.lineage.replaces.iter().flatten().filter(|id| !is_logged(**id)).map(|id| id.version);
        let said =
            Attestation { kind, heard: heard.collect(), approvals: self.approvals.clone(), ..Attestation::default() };
        self.add(state, trust, record, Some(release.statement()), said);
    }

    /// As [`Self::add_release`], for the newest root of `trust`.
    pub fn add_root(&self, state: &mut State, trust: &Trust, kind: LineKind) {
        let (issued, key) = (trust.root().issued, trust.root().release_keys.first().map(|listed| listed.key));
        let record = Record::of_epoch(trust.epoch(), issued, key, self.machine.name.as_deref());
        self.add(state, trust, record, trust.roots().last(), Attestation { kind, ..Attestation::default() });
    }

    /// As [`Self::add_release`], for the operator's word that `faults` have been looked at.
    pub fn add_acknowledgement(&self, state: &mut State, trust: &Trust, faults: &[FaultId], key: &Key, now: Timestamp) {
        let record = Record::of_epoch(trust.epoch(), now, Some(key.public()), self.machine.name.as_deref());
        let (kind, acknowledged) = (LineKind::Acknowledgement, faults.into());
        self.add(state, trust, record, None, Attestation { kind, acknowledged, ..Attestation::default() });
    }

    fn add(&self, state: &mut State, trust: &Trust, record: Record, statement: Option<&Statement>, said: Attestation) {
        let Ends { after, pages, unattested } = Ends::find(state, &self.stores);
        let (mut verified, mut stripped) = (Vec::new(), Vec::new());
        for (line, release) in unattested.iter().filter_map(|it| Some((it, release_of(state, trust, &it.record)?))) {
            if release.lineage.is_attested { &mut stripped } else { &mut verified }.push(line.hash());
        }
        let note = self.machine.log_note.clone().filter(|_| said.kind != LineKind::Repeat);
        let (restores, epoch) = (state.restores.found.len() as u32, trust.epoch());
        let attestation = Some(Attestation { note, after, pages, verified, stripped, restores, epoch, ..said });
        state.log.add(Line { record, statement: statement.cloned(), attestation });
    }

    /// Signs the `count` lines that were added last. `key` is a release key of the newest root.
    pub fn sign(&mut self, state: &mut State, trust: &Trust, key: &Key, count: usize) -> Result<()> {
        let shared_with = state.log.recent_lines().iter().rev().take(count).skip(1).map(Line::hash).collect();
        let signer = trust.root().release_keys.iter().position(|it| it.key == key.public()).map(|place| place as u8);
        let line = state.log.last_mut().expect("a line was added");
        line.attestation = line.attestation.take().map(|it| Attestation { shared_with, signer, ..it });
        let message = line.message(trust.fleet());
        let signature = match self.signed.take() {
            Some((signed, signature)) if signed == message => signature,
            _ => Hex(statement::sign(key, &message)?.to_bytes()),
        };
        line.attestation.get_or_insert_default().signature = Some(signature);
        self.signed = Some((message, signature));
        Ok(())
    }
}

/// What no attestation has named yet.
struct Ends {
    after: Vec<LineHash>,
    pages: PagesSeen,
    /// The lines among them that an earlier program wrote.
    unattested: Vec<Line>,
}

impl Ends {
    fn find(State { log, .. }: &State, stores: &Stores) -> Self {
        let names = |pages: &[String]| Hex(hash::cut(&[&encoding::encode(&pages)]));
        let rest_of = |seen: &PagesSeen| {
            let (searched, later) = log.pages().split_at_checked(seen.count as usize)?;
            let unread = searched.iter().filter(|page| seen.unread.contains(page));
            (names(searched) == seen.names).then(|| unread.chain(later).collect::<Vec<_>>())
        };
        let to_search = log.recent_lines().iter().rev().find_map(|line| rest_of(&line.attestation.as_ref()?.pages));
        let (mut read, mut unread) = (Vec::new(), Vec::new());
        for page in to_search.unwrap_or_else(|| log.pages().iter().collect()) {
            match log::unedited_lines_in(stores, page) {
                Some(lines) => read.push((page, lines)),
                None => unread.push(page.clone()),
            }
        }

        let all = || read.iter().flat_map(|(_, lines)| lines).chain(log.recent_lines());
        let named: BTreeSet<_> = all().flat_map(Line::after).collect();
        let is_end = |line: &&Line| !named.contains(&line.hash());
        let with_ends = read.iter().filter(|(_, lines)| lines.iter().any(|line| is_end(&line)));
        let paged = with_ends.map(|(page, lines)| line::page_hash(page, &Vec::from_iter(lines.iter().map(Line::hash))));
        let recent = log.recent_lines().iter().rev().filter(is_end).take(MAX_NAMED_LINES).map(Line::hash);
        Self {
            after: recent.chain(paged.filter(|page| !named.contains(page))).collect(),
            pages: PagesSeen { count: log.pages().len() as u32, names: names(log.pages()), unread },
            unattested: all().filter(|line| line.attestation.is_none()).filter(is_end).cloned().collect(),
        }
    }
}

/// The release of a record, if the state has it and the roots bear it out.
fn release_of(state: &State, trust: &Trust, record: &Record) -> Option<Release> {
    let entries = state.classes.get(&record.class).into_iter().flat_map(|class| &class.entries);
    let same = entries.filter(|entry| entry.mark.rank.version == record.version);
    same.filter_map(|entry| trust.verify_release(&entry.release.0).ok()).find(|release| record.describes(release))
}
