//! Brings one mirror up to date with the node: files first, then the head, and much later the removals.
//!
//! A step takes a few small requests, so a revocation never waits long for one. All that can take longer has other threads:
//! [`Uploads`] writes the blocks, and the [`Inspector`] lists the mirror and reads it back.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::mpsc::RecvTimeoutError;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use driftcast_core::mirror::{
    self, BlockFile, Entry, HEARTBEATS, Head, Heartbeats, MAX_FILE_BYTES, Offer, StatementFile, merge_heartbeats,
    merge_releases,
};
use driftcast_core::node::Node;
use driftcast_core::payload::{MAX_LINEAR_BYTES, PayloadId, PayloadSpec};
use driftcast_core::statement::{Release, Statement, Trust};
use driftcast_core::{Now, Timestamp, Version};
use tracing::{info, warn};

use super::files::Files;
use super::gaps::Gaps;
use super::inspector::Inspector;
use super::leftovers::Leftovers;
use super::readings::Reading;
use super::reserve;
use super::scrub::{Content, Contents};
use super::site::{self, Block, Listing, Site, path_of};
use super::stored::Stored;
use super::uploads::{Lane, Rank, State, Uploads};
use crate::daemon::Handle;
use crate::link::TransportReport;

/// The node tells of releases, but not of heartbeats or finished payloads. It is looked at this often after a change,
/// and then ever less often.
const FIRST_LOOK: Duration = Duration::from_millis(10);
const LAST_LOOK: Duration = Duration::from_millis(500);
/// While blocks are being written, it is looked at this often. A step also waits this long for routine ones.
const BUSY_LOOK: Duration = Duration::from_millis(100);
/// The longest time between steps.
const MEND_PERIOD: Duration = Duration::from_secs(60);
const RETRY: Duration = Duration::from_secs(2);
/// A new release waits this long for its newest payload, since each change of the head wakes every device.
const RIPENING: Duration = Duration::from_secs(2);
/// Another writer may hear of a new root, or of the end of a conflict, this long before this one does.
const CATCHING_UP: Duration = Duration::from_secs(5);
/// A writer that has lost the race for the head this often in a row reports it.
const MOST_RACES: u32 = 100;
/// One step removes no more files than this.
const MOST_REMOVED: usize = 64;

struct Writer {
    site: Arc<dyn Site>,
    handle: Handle,
    uploads: Arc<Uploads>,
    /// A site in memory needs none.
    inspector: Option<Inspector>,
    started_at: Instant,
    seen: Seen,
}

/// What a writer carries from one step to the next.
#[derive(Default)]
struct Seen {
    files: Files,
    reading: Reading,
    /// The head, as it was last read or written.
    head: Option<Head>,
    /// Those of its entries that had no statement.
    lost: Vec<Entry>,
    /// The releases that need not be read from the mirror.
    verified: BTreeMap<StatementFile, Release>,
    /// When each of the node's releases was first seen.
    offered_at: BTreeMap<StatementFile, Instant>,
    leftovers: Leftovers,
    gaps: Gaps,
    races: u32,
    /// The payloads that could not be written, with the cause and when to try again.
    unwritten: BTreeMap<PayloadId, (String, Instant)>,
    /// Whether the present step has something urgent to write.
    needs_reserve: bool,
    /// Whether the reserve has been freed for urgent blocks that have yet to be written. No others are begun meanwhile.
    has_spent_reserve: bool,
    left_out_at: Option<Instant>,
    /// What the last step could not put right.
    trouble: Option<String>,
}

pub fn start(name: String, site: Arc<dyn Site>, handle: Handle) -> Result<Reading> {
    let uploads = Uploads::new(site.clone());
    let writer = Writer { site, handle, uploads, inspector: None, started_at: Instant::now(), seen: Seen::default() };
    let reading = writer.seen.reading.clone();
    // Its first step may be the one that stalls.
    writer.handle.tell_of_mirror(TransportReport { name: name.clone(), up: true, ..TransportReport::default() });
    std::thread::Builder::new().name("mirror".into()).spawn(move || writer.run(&name))?;
    Ok(reading)
}

fn offer(node: &mut Node, now: Now) -> Offer {
    node.call_unasked(now);
    node.offer()
}

impl Writer {
    fn run(mut self, name: &str) {
        let (events, mut look) = (self.handle.subscribe(), FIRST_LOOK);
        let (mut written, mut due_at, mut was_up) = (None::<Offer>, Instant::now(), true);
        loop {
            if let Ok(offer) = self.handle.with_node(offer) {
                let listing = self.inspector.as_ref().and_then(Inspector::take_listing);
                listing.iter().for_each(|listing| self.seen.files.take(listing));
                let has_changed = written.as_ref().is_none_or(|written| !is_alike(written, &offer));
                if has_changed || listing.is_some() || self.uploads.state().has_news() || due_at <= Instant::now() {
                    let pause = self.step(&offer);
                    (written, look, due_at) = (Some(offer), FIRST_LOOK, Instant::now() + pause);
                }
                was_up = self.report(name, was_up);
            }
            let last_look = if self.uploads.state().is_busy() { BUSY_LOOK } else { LAST_LOOK };
            look = match events.recv_timeout(look) {
                Err(RecvTimeoutError::Disconnected) => return self.uploads.assign(Vec::new()),
                Err(RecvTimeoutError::Timeout) => last_look.min(look * 5 / 4),
                Ok(_) => FIRST_LOOK,
            };
            events.try_iter().for_each(drop);
        }
    }

    /// Tells status of the mirror, and returns whether it is up to date.
    fn report(&self, name: &str, was_up: bool) -> bool {
        let found = || self.inspector.as_ref().and_then(Inspector::problem);
        let trouble = self.seen.trouble.clone().or_else(found).or_else(|| self.seen.gaps.problem());
        match (was_up, &trouble) {
            (true, Some(trouble)) => warn!("{name} is not up to date: {trouble}"),
            (false, None) => info!("{name} is up to date"),
            _ => {}
        }
        let (report, up) = (self.site.report(), trouble.is_none());
        self.handle.tell_of_mirror(TransportReport {
            name: name.into(),
            up,
            problem: trouble.or(report.problem),
            ..report
        });
        up
    }

    /// Takes one step, and returns how soon the next is due.
    fn step(&mut self, offer: &Offer) -> Duration {
        self.take_uploads();
        let mut outcome = self.update(offer).inspect_err(|error| self.make_room(error));
        // Only now, so that its first listing overrules what the first head has claimed.
        if self.inspector.is_none() && !self.site.is_in_memory() {
            match Inspector::start(self.site.clone(), self.uploads.clone()) {
                Ok(inspector) => {
                    (self.inspector, outcome) = (Some(inspector), outcome.map(|(_, it)| (Duration::ZERO, it)))
                }
                Err(error) => outcome = Err(error),
            }
        }
        let unwritten = self.seen.unwritten.values().next().map(|(cause, _)| cause.clone());
        let (pause, trouble) = match outcome {
            Ok((pause, shortfall)) => (pause, unwritten.or(shortfall)),
            Err(error) => (RETRY, Some(format!("{error:#}"))),
        };
        self.seen.trouble = trouble;
        if self.seen.trouble.is_some() { pause.min(RETRY) } else { pause }
    }

    /// Returns how soon to go on, and what the mirror is short of.
    fn update(&mut self, offer: &Offer) -> Result<(Duration, Option<String>)> {
        let (old, mut stored) = self.read(offer)?;
        self.seen.reading.add(&stored);
        // If they cannot be read they are written again, and every other writer then adds its own.
        let old_heartbeats = self.site.get(HEARTBEATS, MAX_FILE_BYTES).ok().flatten();
        let old_heartbeats = old_heartbeats.and_then(|bytes| Heartbeats::from_bytes(&bytes).ok());
        let known = offer.heartbeats.iter().chain(old_heartbeats.iter().flat_map(|old| &old.0));
        let heartbeats = merge_heartbeats(&stored.trust, known.cloned());
        let issuers_ms = self.handle.with_node(|node, now| node.is_issuers().then_some(now.wall_ms))?;
        stored.keep_lost(&heartbeats, &self.seen.files, issuers_ms.map(Timestamp::from_unix_ms));
        let (trust, files) = (&stored.trust, &self.seen.files);

        let will_give = |spec: &PayloadSpec| offer.payloads.contains_key(&spec.id) || files.has(spec);
        let intended = merge_releases(trust, &heartbeats, &stored.releases, &offer.releases, will_give);
        self.seen.needs_reserve =
            old.as_ref().is_none_or(|old| reserve::is_needed(old, trust, offer, &intended, |spec| files.has(spec)));
        // After a failure the removals go first, since a full disk fails every write.
        let swept = self.seen.trouble.is_some().then(|| self.sweep(&stored, &intended));
        self.write_blocks(offer, old.as_ref(), &intended);
        let is_urgent_written = !self.uploads.state().has_work_up_to(Lane::UrgentOlder);
        let is_written = !self.uploads.state().is_busy();
        let may_go_on = self.seen.has_spent_reserve && is_urgent_written;
        self.take_uploads();
        self.seen.gaps.note(offer, &intended, &self.seen.files);

        let ripe = self.ripe(offer);
        let releases = merge_releases(trust, &heartbeats, &stored.releases, &ripe, |spec| self.seen.files.has(spec));
        self.write_statements(trust.roots()[1..].iter().chain(releases.iter().map(Release::statement)))?;
        self.seen.verified.extend(releases.iter().map(by_file));
        if old_heartbeats.is_none() {
            self.site.put(HEARTBEATS, heartbeats.to_bytes().into())?;
        }
        let files = &self.seen.files;
        let mut head = Head::new(trust, &releases, |spec| files.has(spec));
        for unread in stored.unsurpassed(&releases) {
            old.iter().for_each(|old| head.keep_class(unread.entry.class, old));
        }
        // A server that has just started would otherwise wake its devices with one partial head after another.
        let is_whole =
            !heartbeats.0.is_empty() && intended.iter().flat_map(|it| it.all_payloads()).all(|it| files.has(it));
        let is_early = old.is_none() && !is_whole && self.started_at.elapsed() < RIPENING;
        if is_early || (old.as_ref() != Some(&head) && !self.swap(head)?) {
            return Ok((Duration::ZERO, None));
        }
        // After the head, or a device could hear of a version that it cannot find.
        if old_heartbeats.is_some_and(|old| old != heartbeats) {
            self.site.put(HEARTBEATS, heartbeats.to_bytes().into())?;
        }

        if let Some(inspector) = &self.inspector {
            let given = |file: BlockFile| {
                self.seen.files.paths().contains(&file.path()).then(|| Content::Block(file, self.block(offer, file)))
            };
            inspector.expect(Contents::new(&trust.roots()[1..], &releases, given));
        }
        if is_written && self.seen.unwritten.is_empty() && !self.seen.has_spent_reserve {
            self.site.keep_reserve();
        }
        self.seen.has_spent_reserve &= !may_go_on;
        let unswept = swept.unwrap_or_else(|| self.sweep(&stored, &intended)).err().map(|error| format!("{error:#}"));
        let unread = stored.unsurpassed(&releases).next().map(|unread| unread.cause.clone());
        let shortfall = unread.or(self.left_out(offer, trust, &intended)).or(unswept);
        let is_settled = ripe.len() == offer.releases.len() && self.seen.left_out_at.is_none();
        let pause = match may_go_on || (self.seen.has_spent_reserve && !self.uploads.state().is_busy()) {
            true => Duration::ZERO,
            false if !is_settled && shortfall.is_none() => RIPENING / 4,
            false => MEND_PERIOD,
        };
        Ok((pause, shortfall))
    }

    /// Reads the head, and what it names. It waits for a listing only if the head is missing or may be damaged.
    fn read(&mut self, offer: &Offer) -> Result<(Option<Head>, Stored)> {
        let (site, seen, fleet) = (&*self.site, &mut self.seen, offer.trust.fleet());
        let mut head = site::read_head(site, fleet)?;
        if head.is_none() || site.is_in_memory() {
            seen.files.take(&site::survey(site, fleet)?);
            head = site::read_head(site, fleet)?;
        }
        // What another writer has put into the head is taken to be there, until a listing shows otherwise.
        let last = seen.head.as_ref();
        let is_new = |entry: &&Entry| last.is_none_or(|last| !last.releases.contains(entry));
        let new: Vec<Entry> = head.iter().flat_map(|head| &head.releases).filter(is_new).copied().collect();
        let new_roots = head.iter().flat_map(|head| head.roots_after(last.map_or(1, Head::epoch)));
        new_roots.chain(new.iter().map(Entry::file)).for_each(|file| seen.files.add(file.path()));

        seen.verified.extend(offer.releases.iter().map(by_file));
        let mut stored = Stored::read(site, head.as_ref(), &offer.trust, &seen.verified, &mut seen.files)?;
        let mut unlisted = None;
        if stored.lost.iter().any(|entry| !seen.lost.contains(entry)) {
            unlisted = Listing::of(site).map(|listing| seen.files.take(&listing)).err();
        }
        if head.is_none() || !stored.lost.is_empty() {
            stored.salvage(site, head.is_some(), &seen.verified, &mut seen.files)?;
        }
        seen.verified = stored.releases.iter().map(by_file).collect();
        let given = new.iter().filter_map(|entry| Some(entry.given(seen.verified.get(&entry.file())?))).flatten();
        given.flat_map(BlockFile::all).for_each(|file| seen.files.add(file.path()));
        (seen.head, seen.lost) = (head.clone(), if unlisted.is_none() { stored.lost.clone() } else { Vec::new() });
        // An entry that could not be read is still new at the next step.
        seen.head.iter_mut().for_each(|head| head.releases.retain(|entry| seen.verified.contains_key(&entry.file())));
        Ok((head, stored))
    }

    /// Removes some of the files that neither the present head nor the next has named for long enough.
    fn sweep(&mut self, stored: &Stored, intended: &[Release]) -> Result<()> {
        let (releases, files) = (|| stored.releases.iter().chain(intended), &mut self.seen.files);
        let statements = stored.trust.roots()[1..].iter().chain(releases().map(Release::statement));
        let blocks = releases().flat_map(|it| it.all_payloads()).flat_map(BlockFile::all).map(|file| file.path());
        let named = statements.map(path_of).chain(blocks).collect();
        // A statement that cannot be read may name any of them.
        let named = if stored.unsurpassed(intended).next().is_some() { files.paths() } else { &named };
        let expired = self.seen.leftovers.expired(files.paths(), named, Instant::now(), MOST_REMOVED);
        expired.iter().for_each(|path| files.remove(path.clone()));
        self.site.remove(&expired)
    }

    /// Which of the node's releases the mirror does not take, in words, once that has lasted.
    fn left_out(&mut self, offer: &Offer, trust: &Trust, intended: &[Release]) -> Option<String> {
        let since = self.seen.left_out_at.take().unwrap_or_else(Instant::now);
        let own = mirror::left_out(offer, intended)?;
        let cause = match intended.iter().find(|it| it.class == own.class).filter(|_| trust.upholds(own)) {
            Some(rival) => format!(
                "it has version {}, which conflicts with that; publish a bundle that includes both with --urgent",
                rival.version
            ),
            None if trust.upholds(own) => "its heartbeat gives that version to another bundle".into(),
            None => format!("it has the keys of epoch {}, which this machine lacks", trust.epoch()),
        };
        (self.seen.left_out_at.insert(since).elapsed() > CATCHING_UP)
            .then(|| format!("it leaves out {} version {}, since {cause}", own.class, own.version))
    }

    fn swap(&mut self, head: Head) -> Result<bool> {
        let bytes = head.to_bytes();
        ensure!(bytes.len() <= MAX_FILE_BYTES, "its head would have more than the limit of {MAX_FILE_BYTES} bytes");
        if !self.site.swap_head(bytes.into())? {
            self.seen.races += 1;
            ensure!(self.seen.races < MOST_RACES, "another writer keeps its head locked, or keeps changing it");
            return Ok(false);
        }
        (self.seen.races, self.seen.head) = (0, Some(head));
        Ok(true)
    }

    fn block(&self, offer: &Offer, file: BlockFile) -> Option<Block> {
        Some(Block { file, merkle_cap: offer.payloads.get(&file.spec.id)?.clone(), handle: self.handle.clone() })
    }

    /// Has the lacking blocks written, and waits a little for those that the next head should name.
    fn write_blocks(&mut self, offer: &Offer, old: Option<&Head>, releases: &[Release]) {
        let (mut lacking, mut unwritten) = (BTreeMap::new(), BTreeSet::new());
        for general in releases {
            let is_urgent = is_urgent(general, releases, old);
            for release in [general].into_iter().chain(general.staged()) {
                let is_urgent = is_urgent || release.decision() == release.urgent;
                for (place, spec) in release.payloads().enumerate().filter(|(_, spec)| !self.seen.files.has(spec)) {
                    let retry_at = self.seen.unwritten.get(&spec.id).map(|(_, at)| *at);
                    unwritten.extend(offer.payloads.contains_key(&spec.id).then_some(spec.id));
                    if retry_at <= Some(Instant::now()) && (is_urgent || !self.seen.has_spent_reserve) {
                        let rank = Rank::new(spec.len, is_urgent, place > 0 || release.is_staged(), retry_at.is_some());
                        // Releases can share a payload.
                        let (best, _) = lacking.entry(spec.id).or_insert((rank, spec));
                        *best = rank.min(*best);
                    }
                }
            }
        }
        self.seen.unwritten.retain(|id, _| unwritten.contains(id));
        let files = lacking.into_values().flat_map(|(rank, spec)| BlockFile::all(spec).map(move |file| (rank, file)));
        let files = files.filter(|(_, file)| !self.seen.files.paths().contains(&file.path()));
        let blocks: Vec<_> = files.filter_map(|(rank, file)| Some((rank, self.block(offer, file)?))).collect();
        let best = blocks.iter().map(|(rank, _)| rank.lane).min();
        self.uploads.assign(blocks);
        let (limit, lane) = match best {
            _ if self.site.is_in_memory() => (RIPENING, Lane::RoutineLong),
            Some(Lane::UrgentShort) => (RIPENING, Lane::UrgentShort),
            _ => (BUSY_LOOK, Lane::RoutineShort),
        };
        drop(self.uploads.wait_while(limit, |state| state.has_work_up_to(lane)));
    }

    fn take_uploads(&mut self) {
        let ended = self.uploads.state().take_ended();
        for (file, outcome) in ended {
            match outcome {
                Ok(()) => self.seen.files.add(file.path()),
                // A disk that is too full for one payload may still take a revocation.
                Err(error) => self.give_up(&file.spec, &error),
            }
            if self.seen.unwritten.contains_key(&file.spec.id) && self.seen.files.has(&file.spec) {
                self.seen.unwritten.remove(&file.spec.id);
            }
        }
    }

    /// Frees the reserve if `error` shows that a full disk keeps something urgent out.
    fn make_room(&mut self, error: &anyhow::Error) {
        if self.seen.needs_reserve && !self.seen.has_spent_reserve && reserve::is_lack_of_room(error) {
            // A routine block would take the room.
            self.uploads.assign(Vec::new());
            drop(self.uploads.wait_while(RIPENING, State::is_busy));
            self.seen.has_spent_reserve = self.site.spend_reserve();
            self.seen.unwritten.retain(|_, _| !self.seen.has_spent_reserve);
        }
    }

    /// Leaves a payload for later. On a full disk its blocks are removed, since they would keep out a revocation.
    fn give_up(&mut self, spec: &PayloadSpec, error: &anyhow::Error) {
        let paths: Vec<_> = BlockFile::all(spec).map(|file| file.path()).collect();
        let is_full = reserve::is_lack_of_room(error);
        if is_full && self.site.remove(&paths).is_ok() {
            paths.into_iter().for_each(|path| self.seen.files.remove(path));
        }
        let retry_at = Instant::now() + if is_full && spec.len > MAX_LINEAR_BYTES { MEND_PERIOD } else { RETRY / 2 };
        self.seen.unwritten.insert(spec.id, (format!("{error:#}"), retry_at));
        self.make_room(error);
    }

    /// Those of the node's releases that the head may name by now.
    fn ripe(&mut self, offer: &Offer) -> Vec<Release> {
        let Seen { offered_at, files, .. } = &mut self.seen;
        let earlier = std::mem::take(offered_at);
        let is_ripe = |release: &&Release| {
            let file = StatementFile::of(release.statement());
            let since = *offered_at.entry(file).or_insert(earlier.get(&file).copied().unwrap_or_else(Instant::now));
            let is_given = |it: &Release| it.len == 0 || it.payloads().take(1).all(|spec| files.has(spec));
            let is_given = is_given(release) && release.staged().is_none_or(is_given);
            is_given || since.elapsed() > RIPENING
        };
        offer.releases.iter().filter(is_ripe).cloned().collect()
    }

    fn write_statements<'a>(&mut self, statements: impl Iterator<Item = &'a Statement>) -> Result<()> {
        let lacking = statements.filter(|it| !self.seen.files.paths().contains(&path_of(it)));
        let lacking: Vec<_> = lacking.map(|it| (path_of(it), it.to_bytes().into())).collect();
        self.site.put_all(&lacking)?;
        lacking.into_iter().for_each(|(path, _)| self.seen.files.add(path));
        Ok(())
    }
}

fn by_file(release: &Release) -> (StatementFile, Release) {
    (StatementFile::of(release.statement()), release.clone())
}

/// Whether a routine release is the first of `releases` to include a revocation that the `old` head gives no way to.
fn is_urgent(release: &Release, releases: &[Release], old: Option<&Head>) -> bool {
    let is_earlier =
        |it: &Release| it.class == release.class && it.urgent == release.urgent && it.version < release.version;
    let gives = |it: &Entry| it.class == release.class.id() && it.urgent() >= release.urgent && it.given & 1 == 1;
    release.urgent != Version::NONE
        && !releases.iter().any(is_earlier)
        && !old.iter().any(|old| old.releases.iter().any(gives))
}

fn is_alike(a: &Offer, b: &Offer) -> bool {
    (a.trust.epoch(), &a.releases, &a.heartbeats) == (b.trust.epoch(), &b.releases, &b.heartbeats)
        && a.payloads.keys().eq(b.payloads.keys())
}
