//! Reads a mirror's files back, a little at a time, to find those that something else has damaged or put out of reach.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use driftcast_core::mirror::{BlockFile, BlockReader, HEARTBEATS, MAX_FILE_BYTES, RESTART_RECORDS};
use driftcast_core::payload::{MAX_LINEAR_BYTES, Tree};
use driftcast_core::statement::{Release, Statement};
use driftcast_core::{Bytes, Version};
use driftcast_store::disk::Stamp;
use tracing::warn;

use super::site::{Block, Listing, Site, path_of};

pub const PERIOD: Duration = Duration::from_secs(60);
/// All reading together takes this much in each [`PERIOD`]. What a round takes beyond it, the next ones go without.
const PERIOD_BYTES: f64 = 256_000.0;
/// The revocations' files leave this much of that to the others.
const ROUTINE_BYTES: f64 = 32_000.0;
/// The newest revocations' files, up to both of these, are read in five rounds. That leaves devices half of their ten minutes.
const WATCHED_FILES: usize = 40;
const WATCHED_BYTES: u64 = 1_000_000;
/// A file that writing did not mend is written again after this long.
const REWRITE: Duration = Duration::from_secs(600);

/// What a file should hold.
pub enum Content {
    Statement(Bytes),
    /// With the means to write it, if the node has its payload.
    Block(BlockFile, Option<Block>),
}

/// The files that a head names, the most urgent first, and whether a revocation needs each.
#[derive(Default)]
pub struct Contents(Vec<(String, Content, bool)>);

/// The passes of a round, in their order.
#[derive(Clone, Copy, PartialEq)]
enum Pass {
    /// The files that have changed since they were first listed, or are known to be wrong.
    Suspects,
    /// A file's start shows that it has been archived, locked or replaced.
    UrgentStarts,
    Starts,
    Watched,
    Rest,
}

/// What is known of one file.
#[derive(Default)]
struct Record {
    /// The rounds in which its start, and its end, were last read.
    probed_in: u64,
    read_in: u64,
    /// The first of a block's records that the present reading has yet to reach.
    next: u32,
    is_suspect: bool,
    fault: Option<Fault>,
}

struct Fault {
    words: String,
    /// The records that showed it.
    records: Range<u32>,
    written_at: Option<Instant>,
    /// Why writing it again has failed.
    unwritten: Option<String>,
}

pub struct Scrub {
    stamps: BTreeMap<String, Stamp>,
    records: BTreeMap<String, Record>,
    round: u64,
    credit_bytes: f64,
    /// What reads have taken beyond the credit. A server that ignores ranges sends all of a long block.
    debt_bytes: f64,
    credited_at: Instant,
}

impl Contents {
    /// `block` gives a file that the mirror should have. Long payloads and older ones come after all the others, so that one
    /// large class cannot take every turn.
    pub fn new(roots: &[Statement], releases: &[Release], block: impl Fn(BlockFile) -> Option<Content>) -> Self {
        let statement = |it: &Statement| (path_of(it), Content::Statement(it.to_bytes().into()));
        let mut ranked = Vec::new();
        for release in releases {
            let rank = |is_late| (release.urgent == Version::NONE, is_late, Reverse(release.urgent));
            ranked.push((rank(false), statement(release.statement())));
            for (place, spec) in release.all_payloads().enumerate() {
                let files = BlockFile::all(spec).filter_map(|file| Some((file.path(), block(file)?)));
                ranked.extend(files.map(|file| (rank(place > 0 || spec.len > MAX_LINEAR_BYTES), file)));
            }
        }
        ranked.extend(roots.iter().rev().map(|root| ((false, false, Reverse(Version::NONE)), statement(root))));
        ranked.sort_by_key(|(rank, _)| *rank);
        // Releases can share a payload.
        let mut seen = BTreeSet::new();
        ranked.retain(|(_, (path, _))| seen.insert(path.clone()));
        Self(ranked.into_iter().map(|((is_routine, ..), (path, content))| (path, content, !is_routine)).collect())
    }
}

impl Scrub {
    pub fn new() -> Self {
        let (stamps, records) = Default::default();
        Self { stamps, records, round: 0, credit_bytes: PERIOD_BYTES, debt_bytes: 0.0, credited_at: Instant::now() }
    }

    /// A file's name stands for its content, so one that has been written twice is read back before all others.
    pub fn compare(&mut self, listing: &Listing) {
        for (path, old) in std::mem::replace(&mut self.stamps, listing.files.clone()) {
            if listing.files.get(&path).is_some_and(|new| *new != old) {
                let record = self.records.entry(path).or_default();
                (record.is_suspect, record.next) = (true, 0);
            }
        }
    }

    pub fn problem(&self) -> Option<String> {
        let Fault { words, unwritten, .. } = self.records.values().find_map(|record| record.fault.as_ref())?;
        Some(unwritten.as_ref().map_or(words.clone(), |cause| format!("{words}, and cannot be written again: {cause}")))
    }

    /// One round. It calls `give_way` before each request.
    pub fn read(&mut self, site: &dyn Site, contents: &Contents, give_way: impl Fn()) {
        let periods = std::mem::replace(&mut self.credited_at, Instant::now()).elapsed().div_duration_f64(PERIOD);
        self.credit_bytes = PERIOD_BYTES.min(self.credit_bytes + periods * PERIOD_BYTES);
        // Half is left for the short files, so that one long one does not stop all checks for minutes.
        self.repay(self.credit_bytes / 2.0);
        let mut known = std::mem::take(&mut self.records);
        for (path, ..) in &contents.0 {
            // One that has just been written goes behind those that have waited.
            let new = Record { probed_in: self.round, read_in: self.round, ..Record::default() };
            self.records.insert(path.clone(), known.remove(path).unwrap_or(new));
        }
        self.round += 1;
        for pass in [Pass::Suspects, Pass::UrgentStarts, Pass::Starts, Pass::Watched, Pass::Rest] {
            for (path, content) in self.turns(pass, contents, site.has_ranges() || self.debt_bytes == 0.0) {
                give_way();
                // The writer itself reports an outage.
                let Ok(()) = self.visit(site, pass, path, content) else { return };
            }
        }
        self.repay(self.credit_bytes);
    }

    fn repay(&mut self, most_bytes: f64) {
        let bytes = self.debt_bytes.min(most_bytes);
        (self.debt_bytes, self.credit_bytes) = (self.debt_bytes - bytes, self.credit_bytes - bytes);
    }

    /// Those that have waited longest go first. Among equals, as after a start, damage is likeliest in what was written last.
    fn turns<'a>(&self, pass: Pass, contents: &'a Contents, may_be_long: bool) -> Vec<(&'a String, &'a Content)> {
        let (mut bytes, mut turns) = (0, Vec::new());
        for (place, (path, content, is_urgent)) in contents.0.iter().enumerate() {
            let record = &self.records[path];
            let (is_in_pass, last_in) = match pass {
                Pass::Suspects => (record.is_suspect || record.fault.is_some(), record.probed_in),
                Pass::UrgentStarts | Pass::Starts => (*is_urgent == (pass == Pass::UrgentStarts), record.probed_in),
                Pass::Watched => (*is_urgent && place < WATCHED_FILES && bytes < WATCHED_BYTES, record.read_in),
                Pass::Rest => (true, record.read_in),
            };
            bytes += content.payload_bytes();
            let is_paid =
                may_be_long || record.fault.is_some() || (content.payload_bytes() as f64) < PERIOD_BYTES / 2.0;
            if is_in_pass && is_paid && last_in < self.round && (pass == Pass::Suspects || record.fault.is_none()) {
                let written = self.stamps.get(path).and_then(|stamp| stamp.modified);
                turns.push(((last_in, Reverse(written)), (path, content)));
            }
        }
        turns.sort_by_key(|(rank, _)| *rank);
        let most = if matches!(pass, Pass::Suspects | Pass::UrgentStarts) { 24 } else { 8 };
        turns.into_iter().take(most).map(|(_, turn)| turn).collect()
    }

    /// Reads as much of one file as the pass and the credit allow. It fails only if nothing in the mirror can be read.
    fn visit(&mut self, site: &dyn Site, pass: Pass, path: &str, content: &Content) -> Result<()> {
        let left_bytes = self.credit_bytes - if pass == Pass::Watched { ROUTINE_BYTES } else { 0.0 };
        let (Some(record), true) = (self.records.get_mut(path), left_bytes > 0.0) else { return Ok(()) };
        let (all, is_start) = (content.records(), matches!(pass, Pass::UrgentStarts | Pass::Starts));
        let records = match &record.fault {
            _ if !site.has_ranges() => 0..all,
            Some(fault) => fault.records.clone(),
            None if is_start => 0..1,
            None => {
                let paid = (left_bytes * f64::from(all) / content.bytes_of(0..all).end as f64) as u32;
                record.next..all.min(record.next + (paid - paid % RESTART_RECORDS).max(RESTART_RECORDS))
            }
        };
        let (read_bytes, verdict) = content.check(site, path, records.clone());
        self.debt_bytes += (read_bytes as f64 - self.credit_bytes).max(0.0);
        self.credit_bytes = (self.credit_bytes - read_bytes as f64).max(0.0);
        record.probed_in = self.round;
        match verdict {
            Ok(()) if record.fault.take().is_some() => {}
            Ok(()) if records.end == all => (record.next, record.read_in, record.is_suspect) = (0, self.round, false),
            Ok(()) => record.next = if is_start { record.next } else { records.end },
            Err(error) => {
                site.get(HEARTBEATS, MAX_FILE_BYTES)?;
                let written_at = record.fault.as_ref().and_then(|fault| fault.written_at);
                record.fault = Some(Fault { words: format!("{error:#}"), records, written_at, unwritten: None });
            }
        }
        Ok(())
    }

    /// Writes the faulty files again, for about a period, and says whether that has mended any.
    pub fn mend(&mut self, site: &dyn Site, contents: &Contents, give_way: impl Fn()) -> bool {
        let (began, mut has_mended) = (Instant::now(), false);
        for (path, content, _) in contents.0.iter().take_while(|_| began.elapsed() < PERIOD) {
            let Some(record) = self.records.get_mut(path) else { continue };
            let is_due = |fault: &&mut Fault| fault.written_at.is_none_or(|at| at.elapsed() > REWRITE);
            let Some(fault) = record.fault.as_mut().filter(is_due) else { continue };
            give_way();
            let written = match content {
                Content::Statement(bytes) => site.put(path, bytes.clone()),
                Content::Block(_, Some(block)) => site.put_block(block.clone()),
                Content::Block(_, None) => continue,
            };
            if let Err(error) = written {
                fault.unwritten = Some(format!("{error:#}"));
                continue;
            }
            warn!("the mirror's {}; it has been written again", fault.words.trim_start_matches("its "));
            fault.written_at = Some(Instant::now());
            has_mended |= record.fault.take_if(|it| content.check(site, path, it.records.clone()).1.is_ok()).is_some();
        }
        has_mended
    }
}

impl Content {
    fn payload_bytes(&self) -> u64 {
        match self {
            Self::Statement(_) => 0,
            Self::Block(file, _) => file.spec.len / u64::from(file.spec.geometry().blocks),
        }
    }

    /// A statement counts as one.
    fn records(&self) -> u32 {
        if let Self::Block(file, _) = self { file.records() } else { 1 }
    }

    fn bytes_of(&self, records: Range<u32>) -> Range<u64> {
        match self {
            Self::Statement(bytes) => 0..bytes.len() as u64,
            Self::Block(file, _) => file.bytes_of(records),
        }
    }

    /// Reads some records, of which the first is a restart. Returns how many bytes came, and what is wrong with them.
    fn check(&self, site: &dyn Site, path: &str, records: Range<u32>) -> (usize, Result<()>) {
        let range = self.bytes_of(records.clone());
        // One more byte shows a file that is too long.
        let found = site.get_range(path, range.start..range.end + u64::from(records.end == self.records()));
        let is_right = |mut found: &[u8]| match self {
            Self::Statement(bytes) => found == bytes,
            Self::Block(file, _) => {
                let mut reader = BlockReader::resuming(*file, records.start, &Tree::new(&file.spec));
                records.clone().all(|_| matches!(reader.take(&mut found), Some(Ok(_)))) && found.is_empty()
            }
        };
        let read_bytes = found.as_ref().map_or(0, |found| found.as_ref().map_or(0, Bytes::len));
        let verdict = || match found {
            Ok(Some(found)) if is_right(&found) => Ok(()),
            Ok(Some(_)) => bail!("its file {path} is damaged"),
            Ok(None) => bail!("its file {path} is gone"),
            Err(error) => bail!("its file {path} cannot be read: {error:#}"),
        };
        (read_bytes, verdict())
    }
}

#[cfg(test)]
mod tests;
