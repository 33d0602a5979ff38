//! Brings one mirror up to date with the node: files first, then the head, and much later the removals.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc::RecvTimeoutError;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use driftcast_core::mirror::{
    self, BlockFile, HEARTBEATS, Head, Heartbeats, MAX_FILE_BYTES, Offer, StatementFile, merge_heartbeats,
    merge_releases,
};
use driftcast_core::node::Node;
use driftcast_core::payload::{MAX_LINEAR_BYTES, PayloadSpec};
use driftcast_core::statement::{Release, Statement, Trust};
use driftcast_core::{Now, Timestamp};
use tracing::{info, warn};

use super::leftovers::Leftovers;
use super::reserve;
use super::scrub::{Content, Scrub};
use super::site::{self, Block, Site};
use super::stored::Stored;
use crate::daemon::Handle;
use crate::link::TransportReport;

/// The node tells of releases, but not of heartbeats or finished payloads. It is looked at this often after a change,
/// and then ever less often.
const FIRST_LOOK: Duration = Duration::from_millis(10);
const LAST_LOOK: Duration = Duration::from_millis(500);
/// How often the mirror is checked for what it has lost, and for what can be removed.
const MEND_PERIOD: Duration = Duration::from_secs(60);
const RETRY: Duration = Duration::from_secs(2);
/// A new release waits this long for its newest payload, since each change of the head wakes every device.
const RIPENING: Duration = Duration::from_secs(2);
/// Another writer may hear of a new root, or of the end of a conflict, this long before this one does.
const CATCHING_UP: Duration = Duration::from_secs(5);
/// A writer that has lost the race for the head this often in a row reports it.
const MOST_RACES: u32 = 100;

struct Writer {
    site: Box<dyn Site>,
    handle: Handle,
    /// The site's files, while blocks remain to be written. Otherwise each step lists them.
    files: Option<BTreeSet<String>>,
    /// The verified releases of the last head.
    verified: BTreeMap<StatementFile, Release>,
    /// When each of the node's releases was first seen.
    seen_at: BTreeMap<StatementFile, Instant>,
    leftovers: Leftovers,
    scrub: Scrub,
    started_at: Instant,
    races: u32,
    /// The blocks that could not be written, with the cause and when to try again.
    unwritten: BTreeMap<String, (String, Instant)>,
    /// Whether the present step has something urgent to write.
    needs_reserve: bool,
    /// Whether the reserve has just been freed. The next step then writes only urgent blocks.
    has_spent_reserve: bool,
    left_out_at: Option<Instant>,
    /// What the last whole step could not put right.
    shortfall: Option<String>,
}

pub fn start(name: String, site: Box<dyn Site>, handle: Handle) -> Result<()> {
    let (files, verified, seen_at, leftovers, races, unwritten) = Default::default();
    let scrub = Scrub::new();
    let writer = Writer {
        site,
        handle,
        files,
        verified,
        seen_at,
        leftovers,
        scrub,
        started_at: Instant::now(),
        races,
        unwritten,
        needs_reserve: false,
        has_spent_reserve: false,
        left_out_at: None,
        shortfall: None,
    };
    // Its first step may be the one that stalls.
    writer.handle.tell_of_mirror(TransportReport { name: name.clone(), up: true, ..TransportReport::default() });
    std::thread::Builder::new().name("mirror".into()).spawn(move || writer.run(&name))?;
    Ok(())
}

fn offer(node: &mut Node, now: Now) -> Offer {
    node.call_unasked(now);
    node.offer()
}

impl Writer {
    fn run(mut self, name: &str) {
        let (events, mut look) = (self.handle.subscribe(), FIRST_LOOK);
        let (mut written, mut due_at, mut problem) = (None::<Offer>, Instant::now(), None);
        loop {
            if let Ok(offer) = self.handle.with_node(offer) {
                let has_changed = written.as_ref().is_none_or(|written| !is_alike(written, &offer));
                if has_changed || due_at <= Instant::now() {
                    let outcome = self.update(&offer).inspect_err(|error| self.make_room(error));
                    let trouble = outcome.as_ref().err().map(|error| format!("{error:#}"));
                    let trouble = trouble.or_else(|| self.unwritten.values().next().map(|(cause, _)| cause.clone()));
                    let trouble = trouble.or(self.shortfall.clone());
                    let pause = outcome.unwrap_or(RETRY).min(if trouble.is_some() { RETRY } else { MEND_PERIOD });
                    match (&problem, &trouble) {
                        (None, Some(trouble)) => warn!("{name} is not up to date: {trouble}"),
                        (Some(_), None) => info!("{name} is up to date"),
                        _ => {}
                    }
                    (written, problem, look, due_at) = (Some(offer), trouble, FIRST_LOOK, Instant::now() + pause);
                }
                let report = self.site.report();
                let (name, up, problem) = (name.into(), problem.is_none(), problem.clone().or(report.problem));
                self.handle.tell_of_mirror(TransportReport { name, up, problem, ..report });
            }
            look = match events.recv_timeout(look) {
                Err(RecvTimeoutError::Disconnected) => return,
                Err(RecvTimeoutError::Timeout) => LAST_LOOK.min(look * 5 / 4),
                Ok(_) => FIRST_LOOK,
            };
            events.try_iter().for_each(drop);
        }
    }

    /// Takes one step, which is short enough for an urgent release to wait for. Returns how soon the next is due.
    fn update(&mut self, offer: &Offer) -> Result<Duration> {
        let fleet = offer.trust.fleet();
        // The head is read first, so that the listing has every file which it names.
        let mut old = site::read_head(&mut *self.site, fleet)?;
        let mut files = match self.files.take() {
            Some(files) if old.as_ref().is_some_and(|old| self.knows(old)) => files,
            _ => {
                self.unwritten.retain(|_, (_, retry_at)| Instant::now() < *retry_at);
                let files = site::survey(&mut *self.site, fleet)?;
                old = site::read_head(&mut *self.site, fleet)?;
                files
            }
        };
        let mut stored = Stored::read(&mut *self.site, old.as_ref(), &offer.trust, &self.verified, &mut files)?;
        // If they cannot be read they are written again, and every other writer then adds its own.
        let old_heartbeats = self.site.get(HEARTBEATS, MAX_FILE_BYTES).ok().flatten();
        let old_heartbeats = old_heartbeats.and_then(|bytes| Heartbeats::from_bytes(&bytes).ok());
        let known = offer.heartbeats.iter().chain(old_heartbeats.iter().flat_map(|old| &old.0));
        let heartbeats = merge_heartbeats(&stored.trust, known.cloned());
        let issuers_ms = self.handle.with_node(|node, now| node.is_issuers().then_some(now.wall_ms))?;
        stored.keep_lost(&heartbeats, &files, issuers_ms.map(Timestamp::from_unix_ms));
        let trust = &stored.trust;

        let will_give = |spec: &PayloadSpec| offer.payloads.contains_key(&spec.id) || has(&files, spec);
        let intended = merge_releases(trust, &heartbeats, &stored.releases, &offer.releases, will_give);
        // Before any write, since a full disk fails them all.
        let swept = self.sweep(&stored, &intended, &mut files);
        self.needs_reserve =
            old.as_ref().is_none_or(|old| reserve::is_needed(old, trust, offer, &intended, |spec| has(&files, spec)));
        let is_written = self.write_blocks(offer, &intended, &mut files);

        let ripe = self.ripe(offer, &files);
        let releases = merge_releases(trust, &heartbeats, &stored.releases, &ripe, |spec| has(&files, spec));
        let statements = trust.roots()[1..].iter().chain(releases.iter().map(Release::statement));
        self.write_statements(statements.clone(), &mut files)?;
        self.verified = releases.iter().map(|it| (StatementFile::of(it.statement()), it.clone())).collect();
        if old_heartbeats.is_none() {
            self.site.put(HEARTBEATS, heartbeats.to_bytes().into())?;
        }
        let mut head = Head::new(trust, &releases, |spec| has(&files, spec));
        for unread in stored.unsurpassed(&releases) {
            old.iter().for_each(|old| head.keep_class(unread.entry.class, old));
        }
        // A server that has just started would otherwise wake its devices with one partial head after another.
        let is_whole = !heartbeats.0.is_empty()
            && intended.iter().flat_map(|release| release.all_payloads()).all(|spec| has(&files, spec));
        let is_early = old.is_none() && !is_whole && self.started_at.elapsed() < RIPENING;
        if is_early || (old.as_ref() != Some(&head) && !self.swap(&head)?) {
            return Ok(Duration::ZERO);
        }
        // After the head, or a device could hear of a version that it cannot find.
        if old_heartbeats.is_some_and(|old| old != heartbeats) {
            self.site.put(HEARTBEATS, heartbeats.to_bytes().into())?;
        }

        if is_written && self.unwritten.is_empty() {
            self.site.keep_reserve();
        }
        if is_written && self.scrub.due_in().is_zero() {
            self.mend_damage(offer, statements, &releases)?;
        }
        self.files = (!is_written).then_some(files);
        let unread = stored.unsurpassed(&releases).next().map(|unread| unread.cause.clone());
        let unswept = swept.err().map(|error| format!("{error:#}"));
        self.shortfall = unread.or(self.left_out(offer, trust, &intended)).or(unswept);
        Ok(match (is_written, ripe.len() == offer.releases.len() && self.left_out_at.is_none()) {
            (false, _) => Duration::ZERO,
            (true, false) if self.shortfall.is_none() => RIPENING / 4,
            (true, _) => self.scrub.due_in(),
        })
    }

    /// Removes the files that neither the present head nor the next has named for long enough.
    fn sweep(&mut self, stored: &Stored, intended: &[Release], files: &mut BTreeSet<String>) -> Result<()> {
        let releases = || stored.releases.iter().chain(intended);
        let statements = stored.trust.roots()[1..].iter().chain(releases().map(Release::statement));
        let blocks = releases().flat_map(|it| it.all_payloads()).flat_map(BlockFile::all).map(|file| file.path());
        let named = statements.map(|statement| StatementFile::of(statement).path()).chain(blocks).collect();
        // A statement that cannot be read may name any of them.
        let named = if stored.unsurpassed(intended).next().is_some() { &*files } else { &named };
        let expired = self.leftovers.expired(files, named, Instant::now());
        expired.iter().for_each(|path| _ = files.remove(path));
        self.site.remove(&expired)
    }

    /// Which of the node's releases the mirror does not take, in words, once that has lasted.
    fn left_out(&mut self, offer: &Offer, trust: &Trust, intended: &[Release]) -> Option<String> {
        let since = self.left_out_at.take().unwrap_or_else(Instant::now);
        let own = mirror::left_out(offer, intended)?;
        let cause = match intended.iter().find(|it| it.class == own.class).filter(|_| trust.upholds(own)) {
            Some(rival) => format!(
                "it has version {}, which conflicts with that; publish a bundle that includes both with --urgent",
                rival.version
            ),
            None if trust.upholds(own) => "its heartbeat gives that version to another bundle".into(),
            None => format!("it has the keys of epoch {}, which this machine lacks", trust.epoch()),
        };
        (self.left_out_at.insert(since).elapsed() > CATCHING_UP)
            .then(|| format!("it leaves out {} version {}, since {cause}", own.class, own.version))
    }

    fn mend_damage<'a>(
        &mut self,
        offer: &Offer,
        statements: impl Iterator<Item = &'a Statement>,
        releases: &[Release],
    ) -> Result<()> {
        let statement = |it: &Statement| (StatementFile::of(it).path(), Content::Statement(it.to_bytes().into()));
        let mut contents: BTreeMap<_, _> = statements.map(statement).collect();
        for file in releases.iter().flat_map(|release| release.all_payloads()).flat_map(BlockFile::all) {
            if let Some(merkle_cap) = offer.payloads.get(&file.spec.id).cloned() {
                contents.insert(file.path(), Content::Block(Block { file, merkle_cap, handle: self.handle.clone() }));
            }
        }
        for (path, right) in self.scrub.damaged(&mut *self.site, &contents, releases) {
            warn!("the mirror's file {path} is damaged, and is written again");
            self.site.put(&path, right)?;
        }
        Ok(())
    }

    /// Whether no other writer has added to the head since this one's last step.
    fn knows(&self, head: &Head) -> bool {
        head.releases.iter().all(|entry| self.verified.contains_key(&entry.file()))
    }

    fn swap(&mut self, head: &Head) -> Result<bool> {
        let bytes = head.to_bytes();
        ensure!(bytes.len() <= MAX_FILE_BYTES, "its head would have more than the limit of {MAX_FILE_BYTES} bytes");
        let is_swapped = self.site.swap_head(bytes.into())?;
        self.races = if is_swapped { 0 } else { self.races + 1 };
        ensure!(self.races < MOST_RACES, "another writer keeps its head locked, or keeps changing it");
        Ok(is_swapped)
    }

    /// Writes some of the blocks that are lacking, short and urgent ones first. Returns whether none is left.
    fn write_blocks(&mut self, offer: &Offer, releases: &[Release], files: &mut BTreeSet<String>) -> bool {
        let (mut lacking, is_only_urgent) = (BTreeMap::new(), std::mem::take(&mut self.has_spent_reserve));
        for release in releases.iter().chain(releases.iter().filter_map(Release::staged)) {
            for (place, spec) in release.payloads().enumerate() {
                let Some(merkle_cap) = offer.payloads.get(&spec.id) else { continue };
                let is_urgent = release.decision() == release.urgent;
                if is_only_urgent && !is_urgent {
                    continue;
                }
                let rank = (spec.len > MAX_LINEAR_BYTES, release.is_staged(), place > 0, !is_urgent, spec.len, spec.id);
                let is_lacking = |path: String| !files.contains(&path) && !self.unwritten.contains_key(&path);
                let blocks = BlockFile::all(spec).filter(|file| is_lacking(file.path()));
                lacking.extend(blocks.map(|file| ((rank, file.block), (file, merkle_cap))));
            }
        }
        let mut step_bytes = 0;
        for (file, merkle_cap) in lacking.into_values() {
            if step_bytes > 0 && step_bytes + file.file_bytes() > MAX_LINEAR_BYTES {
                return false;
            }
            if files.contains(&file.path()) || self.unwritten.contains_key(&file.path()) {
                continue;
            }
            // A disk that is too full for one payload may still take a revocation.
            match self.site.put_block(Block { file, merkle_cap: merkle_cap.clone(), handle: self.handle.clone() }) {
                Ok(bytes) => (step_bytes, _) = (step_bytes + bytes, files.insert(file.path())),
                Err(error) => self.give_up(&file.spec, &error, files),
            }
            if self.has_spent_reserve {
                return false;
            }
        }
        !is_only_urgent
    }

    /// Frees the reserve if `error` shows that a full disk keeps something urgent out.
    fn make_room(&mut self, error: &anyhow::Error) {
        if self.needs_reserve && reserve::is_lack_of_room(error) && self.site.spend_reserve() {
            self.has_spent_reserve = true;
            self.unwritten.clear();
        }
    }

    /// Leaves a payload for later. On a full disk its blocks are removed, since they would keep out a revocation.
    fn give_up(&mut self, spec: &PayloadSpec, error: &anyhow::Error, files: &mut BTreeSet<String>) {
        let paths: Vec<_> = BlockFile::all(spec).map(|file| file.path()).collect();
        let is_full = reserve::is_lack_of_room(error);
        if is_full && self.site.remove(&paths).is_ok() {
            files.retain(|path| !paths.contains(path));
        }
        let retry_at = Instant::now() + if is_full && spec.len > MAX_LINEAR_BYTES { MEND_PERIOD } else { RETRY / 2 };
        self.unwritten.extend(paths.into_iter().map(|path| (path, (format!("{error:#}"), retry_at))));
        self.make_room(error);
    }

    /// Those of the node's releases that the head may name by now.
    fn ripe(&mut self, offer: &Offer, files: &BTreeSet<String>) -> Vec<Release> {
        let earlier = std::mem::take(&mut self.seen_at);
        let is_ripe = |release: &&Release| {
            let file = StatementFile::of(release.statement());
            let seen_at = *self.seen_at.entry(file).or_insert(earlier.get(&file).copied().unwrap_or_else(Instant::now));
            let is_given = |it: &Release| it.len == 0 || it.payloads().take(1).all(|spec| has(files, spec));
            let is_given = is_given(release) && release.staged().is_none_or(is_given);
            is_given || seen_at.elapsed() > RIPENING
        };
        offer.releases.iter().filter(is_ripe).cloned().collect()
    }

    fn write_statements<'a>(
        &mut self,
        statements: impl Iterator<Item = &'a Statement>,
        files: &mut BTreeSet<String>,
    ) -> Result<()> {
        for statement in statements {
            let path = StatementFile::of(statement).path();
            if !files.contains(&path) {
                self.site.put(&path, statement.to_bytes().into())?;
                files.insert(path);
            }
        }
        Ok(())
    }
}

fn has(files: &BTreeSet<String>, spec: &PayloadSpec) -> bool {
    BlockFile::all(spec).all(|file| files.contains(&file.path()))
}

fn is_alike(a: &Offer, b: &Offer) -> bool {
    (a.trust.epoch(), &a.releases, &a.heartbeats) == (b.trust.epoch(), &b.releases, &b.heartbeats)
        && a.payloads.keys().eq(b.payloads.keys())
}
