//! What a mirror's head already names. Whoever can write to a mirror cannot make a writer believe in anything unsigned.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail};
use driftcast_core::mirror::{Entry, Head, MAX_FILE_BYTES, StatementFile};
use driftcast_core::statement::{Release, Statement, Trust};

use super::site::Site;

pub struct Stored {
    /// The node's roots, and any later ones that another writer has left.
    pub trust: Trust,
    pub releases: Vec<Release>,
    /// The entries whose statements may be there and sound, each with why it could not be read.
    unread: Vec<(Entry, String)>,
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
        let mut stored = Self { trust: own.clone(), releases: Vec::new(), unread: Vec::new() };
        let Some(head) = head else { return Ok(stored) };
        stored.trust = longest_chain(site, own, head)?;
        for entry in &head.releases {
            if let Some(known) = verified.get(&entry.file()) {
                stored.releases.push(known.clone());
                continue;
            }
            match read(site, entry.file()).map(|found| found.map(|it| stored.trust.verify_release(&it))) {
                Ok(Some(Err(error))) if error.needs_upgrade() => bail!("another writer has a later program: {error}"),
                Ok(Some(Ok(release))) => stored.releases.push(release),
                Ok(_) => drop(files.remove(&entry.file().path())),
                Err(error) => stored.unread.push((*entry, format!("{error:#}"))),
            }
        }
        Ok(stored)
    }

    /// The unread entries that none of `releases` is sure to include. Their classes must stay as they are.
    pub fn unsurpassed(&self, releases: &[Release]) -> impl Iterator<Item = &(Entry, String)> {
        let includes = |release: &Release, entry: &Entry| {
            release.class.id() == entry.class && release.version >= entry.version && release.urgent >= entry.urgent()
        };
        self.unread.iter().filter(move |(entry, _)| !releases.iter().any(|release| includes(release, entry)))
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
