//! What a mirror's head already names. Whoever can write to a mirror cannot make a writer believe in anything unsigned.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use driftcast_core::mirror::{Entry, Head, Heartbeats, MAX_FILE_BYTES, StatementFile};
use driftcast_core::statement::{Heartbeat, Release, Statement, Trust};
use driftcast_core::{Timestamp, Version};

use super::files::Files;
use super::site::Site;

/// How far another issuer machine's clock may be ahead of this one's, for an entry whose statement is lost to be believed.
const MOST_AHEAD_S: u64 = 300;
/// While there is a head, one step looks for lost statements for this long. The next goes on from there.
const SALVAGE_TIME: Duration = Duration::from_secs(2);

pub struct Stored {
    /// The node's roots, and any later ones that another writer has left.
    pub trust: Trust,
    pub releases: Vec<Release>,
    unread: Vec<Unread>,
    /// The entries whose statements are missing or damaged.
    pub lost: Vec<Entry>,
}

/// An entry that counts although its statement was not read.
pub struct Unread {
    pub entry: Entry,
    pub cause: String,
}

impl Stored {
    /// A statement that is missing or false leaves `files`, so that it is written again if the node has it.
    pub fn read(
        site: &dyn Site,
        head: Option<&Head>,
        own: &Trust,
        verified: &BTreeMap<StatementFile, Release>,
        files: &mut Files,
    ) -> Result<Self> {
        let mut stored = Self { trust: own.clone(), releases: Vec::new(), unread: Vec::new(), lost: Vec::new() };
        let Some(head) = head else { return Ok(stored) };
        stored.trust = longest_chain(site, own, head)?;
        for entry in &head.releases {
            if let Some(known) = verified.get(&entry.file()) {
                stored.releases.push(known.clone());
                continue;
            }
            let fall_back = || {
                files.remove(entry.file().path());
                head.inline(entry.file()).cloned()
            };
            let found = read(site, entry.file()).map(|found| found.or_else(fall_back));
            match found.map(|found| found.map(|it| stored.trust.verify_release(&it))) {
                Ok(Some(Err(error))) if error.needs_upgrade() => bail!("another writer has a later program: {error}"),
                Ok(Some(Ok(release))) => stored.releases.push(release),
                Ok(Some(Err(_))) => files.remove(entry.file().path()),
                Ok(None) => stored.lost.push(*entry),
                Err(error) => stored.unread.push(Unread { entry: *entry, cause: format!("{error:#}") }),
            }
        }
        Ok(stored)
    }

    /// Whether no request for a statement has failed. Ask before [`Self::keep_lost`].
    pub fn is_whole(&self) -> bool {
        self.unread.is_empty()
    }

    /// Takes all the statements that the mirror has, since its head is missing, or has a lost entry whose damage may be in the
    /// entry alone. Each was named by some head. If there `is_head`, that guards its own entries, and nothing here may fail.
    pub fn salvage(
        &mut self,
        site: &dyn Site,
        is_head: bool,
        verified: &BTreeMap<StatementFile, Release>,
        files: &mut Files,
    ) -> Result<()> {
        let (mut found, began) = (Vec::from_iter(statement_files(files)), Instant::now());
        // The roots in their order, and then the newest releases first.
        found.sort_by_key(|file| ((file.version().counter() > 0).then_some(Reverse(file.version())), file.version()));
        for file in found {
            if let Some(known) = verified.get(&file) {
                self.releases.push(known.clone());
                continue;
            }
            let is_held = self.trust.roots().iter().any(|root| StatementFile::of(root) == file);
            if is_held || (is_head && began.elapsed() > SALVAGE_TIME) {
                continue;
            }
            match read(site, file) {
                Ok(Some(statement)) => match self.trust.verify_release(&statement) {
                    Ok(release) => self.releases.push(release),
                    Err(_) => _ = self.trust.extend(statement),
                },
                Ok(None) => files.remove(file.path()),
                Err(_) if is_head => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Makes each lost entry count, unless it cannot be true. A head is unsigned, so its word alone must not stop a class
    /// for good. `issuers_time` is the present time if this writer is the issuer. No other writer's clock need be right.
    pub fn keep_lost(&mut self, heartbeats: &Heartbeats, files: &Files, issuers_time: Option<Timestamp>) {
        let heartbeat = heartbeats.of_issuer(&self.trust);
        for entry in self.lost.drain(..) {
            let is_ahead = issuers_time.is_some_and(|now| entry.version.counter() > now.0 + MOST_AHEAD_S);
            // A heartbeat's counter can stand still while its listings do.
            let would_know = |it: &&Heartbeat| {
                is_ahead || it.counter.max(Version::new(it.counter.epoch(), it.time.0)) >= entry.version
            };
            let listing = heartbeat.as_ref().filter(would_know).and_then(|it| it.listing(entry.class));
            let is_denied = listing.is_some_and(|it| it.version < entry.version || it.urgent < entry.urgent());
            let has_no_root = entry.version.epoch() > self.trust.epoch();
            if !(is_denied || has_no_root || statement_files(files).any(|file| entry.file().is_misnamed_as(file))) {
                let what = if entry.urgent() == entry.version { "revocation" } else { "release" };
                let cause = format!("it has lost {}, which has a {what} that this machine lacks", entry.file().path());
                self.unread.push(Unread { entry, cause });
            }
        }
    }

    /// The unread entries that none of `releases` follows, or outranks with a later revocation. Their classes must stay as they are.
    pub fn unsurpassed(&self, releases: &[Release]) -> impl Iterator<Item = &Unread> {
        let follows = |release: &Release, entry: &Entry| {
            let is_as_urgent = release.urgent >= entry.urgent() || release.decision().epoch() > entry.version.epoch();
            release.class.id() == entry.class
                && ((release.version >= entry.version && is_as_urgent) || release.urgent > entry.urgent())
        };
        self.unread.iter().filter(move |unread| !releases.iter().any(|release| follows(release, &unread.entry)))
    }
}

fn statement_files(files: &Files) -> impl Iterator<Item = StatementFile> {
    files.paths().iter().filter_map(|path| StatementFile::at(path))
}

fn read(site: &dyn Site, file: StatementFile) -> Result<Option<Statement>> {
    let bytes = site.get(&file.path(), MAX_FILE_BYTES).with_context(|| format!("it needs {}", file.path()))?;
    Ok(bytes.and_then(|bytes| file.open(&bytes)))
}

fn longest_chain(site: &dyn Site, own: &Trust, head: &Head) -> Result<Trust> {
    let mut trust = own.clone();
    for (epoch, file) in (2..).zip(head.roots_after(1)) {
        let Some(held) = trust.roots().get(epoch - 1).map(StatementFile::of) else {
            let lost = || format!("it has lost {}, which has keys that this machine lacks", file.path());
            // A root that does not follow is left out, with all that it signed.
            _ = trust.extend(read(site, file)?.with_context(lost)?);
            continue;
        };
        // The node has a root of this epoch, so the head does not go back if the other cannot be read.
        let Some(Ok(Some(root))) = (held != file).then(|| read(site, file)) else { continue };
        if trust.stranded_by(&root).is_ok_and(|other| other.is_some()) {
            bail!("another writer follows other keys than this one does, from epoch {epoch} on");
        } else if head.epoch() >= own.epoch() {
            // The same root may have been sealed or stamped twice, and two writers must not take turns at it.
            let roots = [&trust.roots()[..epoch - 1], &[root], &trust.roots()[epoch..]].concat();
            trust = Trust::from_roots(roots).unwrap_or(trust);
        }
    }
    Ok(trust)
}
