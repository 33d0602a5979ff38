//! What a mirror's head already names. Whoever can write to a mirror cannot make a writer believe in anything unsigned.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail};
use driftcast_core::Version;
use driftcast_core::mirror::{Entry, Head, Heartbeats, MAX_FILE_BYTES, StatementFile};
use driftcast_core::statement::{Heartbeat, Listing, Release, Statement, Trust};

use super::site::Site;

pub struct Stored {
    /// The node's roots, and any later ones that another writer has left.
    pub trust: Trust,
    pub releases: Vec<Release>,
    unread: Vec<Unread>,
    /// The entries whose statements are missing or damaged.
    lost: Vec<Entry>,
}

/// An entry that counts although its statement was not read.
pub struct Unread {
    pub entry: Entry,
    /// The least version that may take its place.
    least: Version,
    pub cause: String,
}

impl Stored {
    /// A statement that is missing or false leaves `files`, so that it is written again if the node has it.
    pub fn read(
        site: &mut dyn Site,
        head: Option<&Head>,
        own: &Trust,
        verified: &BTreeMap<StatementFile, Release>,
        files: &mut BTreeSet<String>,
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
                files.remove(&entry.file().path());
                head.inline(entry.file()).cloned()
            };
            let found = read(site, entry.file()).map(|found| found.or_else(fall_back));
            match found.map(|found| found.map(|it| stored.trust.verify_release(&it))) {
                Ok(Some(Err(error))) if error.needs_upgrade() => bail!("another writer has a later program: {error}"),
                Ok(Some(Ok(release))) => stored.releases.push(release),
                Ok(Some(Err(_))) => drop(files.remove(&entry.file().path())),
                Ok(None) => stored.lost.push(*entry),
                Err(error) => {
                    stored.unread.push(Unread { entry: *entry, least: entry.version, cause: format!("{error:#}") })
                }
            }
        }
        Ok(stored)
    }

    /// Makes each lost entry count for its revocation, if something signed bears it out. A head is unsigned, so its word
    /// alone could stop a class for good. `offered` gives the names under which delegated classes are listed.
    pub fn keep_lost_revocations(&mut self, heartbeats: &Heartbeats, offered: &[Release]) {
        let heartbeat = heartbeats.of_issuer(&self.trust);
        let known = || offered.iter().chain(&self.releases);
        for entry in self.lost.drain(..).filter(|entry| entry.urgent() != Version::NONE) {
            // A heartbeat's counter can stand still while its listings do.
            let is_later =
                |it: &&Heartbeat| it.counter.max(Version::new(it.counter.epoch(), it.time.0)) >= entry.version;
            let is_borne_out = match heartbeat.as_ref().filter(is_later) {
                Some(heartbeat) => {
                    let delegated = || heartbeat.least_listing(&known().find(|it| it.class.id() == entry.class)?.class);
                    // An earlier issuer lists no urgent versions.
                    let includes = |it: &Listing| it.urgent >= entry.urgent() || it.version == entry.version;
                    heartbeat.listing(entry.class).or_else(delegated).is_some_and(includes)
                }
                // Its version is past, so the next heartbeat settles it, and any new revocation takes its place.
                None => known().any(|it| it.version >= entry.version),
            };
            if is_borne_out {
                let path = entry.file().path();
                let cause = format!("it has lost {path}, which has a revocation that this machine lacks");
                self.unread.push(Unread { entry, least: entry.urgent(), cause });
            }
        }
    }

    /// The unread entries that none of `releases` is sure to include. Their classes must stay as they are.
    pub fn unsurpassed(&self, releases: &[Release]) -> impl Iterator<Item = &Unread> {
        let includes = |release: &Release, Unread { entry, least, .. }: &Unread| {
            release.class.id() == entry.class && release.version >= *least && release.urgent >= entry.urgent()
        };
        self.unread.iter().filter(move |unread| !releases.iter().any(|release| includes(release, unread)))
    }
}

fn read(site: &mut dyn Site, file: StatementFile) -> Result<Option<Statement>> {
    let bytes = site.get(&file.path(), MAX_FILE_BYTES).with_context(|| format!("its head names {}", file.path()))?;
    Ok(bytes.and_then(|bytes| file.open(&bytes)))
}

fn longest_chain(site: &mut dyn Site, own: &Trust, head: &Head) -> Result<Trust> {
    let mut trust = own.clone();
    for (epoch, file) in (2..).zip(head.roots_after(1)) {
        let Some(held) = trust.roots().get(epoch - 1).map(StatementFile::of) else {
            // A root that does not follow is left out, with all that it signed.
            _ = read(site, file)?.map(|root| trust.extend(root));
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
