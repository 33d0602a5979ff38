//! What signed releases show of a log, beyond its chain: the lines that it must have, and those that it cannot have had.

use std::collections::{BTreeMap, BTreeSet};

use driftcast_format::statement::{HeartbeatBody, Listing, Release, Trust};
use driftcast_format::{ClassId, ClassName, Version};

use super::chain::Chain;
use super::fault::{Fault, FaultKind};
use crate::replica::attestation::{Attestation, LineKind};
use crate::replica::line::Line;

const REVOKED: &str = "its key was revoked";

/// A line whose attestation a key has signed, by itself or with a later line.
pub(super) struct Attested<'a> {
    pub at: usize,
    pub attestation: &'a Attestation,
    pub release: Option<&'a Release>,
}

/// Where a release was found, outside the lines.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Witness {
    History,
    TrustFile,
    Parcel,
}

pub(super) struct Evidence<'a> {
    lines: &'a [Line],
    chain: &'a Chain<'a>,
    trust: &'a Trust,
    /// The places of the releases' lines.
    places: BTreeSet<(ClassId, Version, usize)>,
    /// The keys whose releases the log has, in hexadecimal.
    keys: BTreeSet<&'a str>,
    /// The log says, under a signature, that it may lack releases below this: it was begun afresh or restored.
    whole_from: Version,
    /// The last revocation of keys. It excuses only what a thief can have signed, since a panel's release keeps the
    /// version with which it was proposed, and may be logged afterwards.
    revoked_at: Version,
    /// The highest version from before the upgrade. Nothing says whether an earlier program had lost lines.
    upgraded_at: Version,
    /// The releases of which a line says that they were made elsewhere.
    heard: BTreeSet<(ClassId, Version)>,
    /// The lines that a signature shows to be of real releases.
    borne_out: BTreeSet<usize>,
    pub faults: Vec<Fault>,
    pub remarks: Vec<String>,
}

impl<'a> Evidence<'a> {
    pub fn new(lines: &'a [Line], chain: &'a Chain<'a>, trust: &'a Trust, upgraded_at: Version) -> Self {
        let records = || (0..).zip(lines).filter_map(|(at, line)| Some((at, line.release_record()?)));
        Self {
            lines,
            chain,
            trust,
            places: records().map(|(at, record)| (record.class.id(), record.version, at)).collect(),
            keys: lines.iter().filter_map(|line| line.record.key.as_deref()).collect(),
            whole_from: Version::NONE,
            revoked_at: Version::NONE,
            upgraded_at,
            heard: BTreeSet::new(),
            borne_out: BTreeSet::new(),
            faults: Vec::new(),
            remarks: Vec::new(),
        }
    }

    /// Takes in what the attested lines say of others. This comes before any witness is heard.
    pub fn read(&mut self, attested: &[Attested<'_>]) {
        for &Attested { at, attestation, release } in attested {
            let parents = self.chain.parents(at).filter_map(|parent| self.lines.get(parent)?.attestation.as_ref());
            let is_restored = attestation.restores > parents.map(|it| it.restores).max().unwrap_or(0);
            if is_restored {
                let text = "the issuer was restored or rebuilt, and may have forgotten lines";
                self.remarks.push(format!("before line {}, {text}", at + 1));
            }
            if is_restored || attestation.after.is_empty() {
                self.whole_from = self.whole_from.max(self.lines[at].record.version);
            }
            if attestation.kind == LineKind::Revocation {
                self.revoked_at = self.revoked_at.max(self.lines[at].record.version);
            }
            self.borne_out.extend(attestation.verified.iter().filter_map(|hash| self.chain.places.get(hash)));
            let stripped = attestation.stripped.iter().filter_map(|hash| self.chain.places.get(hash));
            stripped.for_each(|at| self.refuse_stripped(*at));
            // A repeat names what its decision replaced, long ago.
            if let Some(release) = release.filter(|_| attestation.kind != LineKind::Repeat) {
                self.require_replaced(at, attestation, release);
            }
        }
    }

    /// Whoever removes the log's last line leaves a whole chain, but the class's next release still names that line's.
    fn require_replaced(&mut self, at: usize, attestation: &Attestation, release: &Release) {
        let class = release.class.id();
        for id in release.lineage.replaces.iter().flatten() {
            let later = self.places.range((class, id.version, 0)..).take_while(|it| it.0 == class).map(|it| it.2);
            let mut fitting = later.filter(|at| self.lines[*at].record.sha256.starts_with(&id.content));
            let replaces = format!("line {} replaces {} version {}", at + 1, release.class, id.version);
            match fitting.find(|at| self.lines[*at].record.version == id.version || self.is_earlier_repeat(*at)) {
                Some(found) => drop(self.borne_out.insert(found)),
                None if attestation.heard.contains(&id.version) => {
                    self.heard.insert((class, id.version));
                    self.remarks.push(format!("{replaces}, which was signed elsewhere or forgotten"));
                }
                None => {
                    self.faults.push(Fault::of_release(class, id.version, format!("{replaces}, whose line is missing")))
                }
            }
        }
    }

    /// Format 1 kept its log in a file of its own. If that was lost, only a decision's last repeat has a line.
    fn is_earlier_repeat(&self, at: usize) -> bool {
        self.lines[at].attestation.is_none() && self.lines[at].record.resigned
    }

    fn lines_of(&self, class: ClassId, version: Version) -> impl Iterator<Item = usize> {
        self.places.range((class, version, 0)..=(class, version, usize::MAX)).map(|(_, _, at)| *at)
    }

    /// Compares a release that the roots bear out with the log.
    pub fn hear(&mut self, witness: Witness, release: &Release) {
        let (class, version) = (release.class.id(), release.version);
        let found =
            Vec::from_iter(self.lines_of(class, version).filter(|at| self.lines[*at].record.describes(release)));
        found.iter().for_each(|at| self.bear_out(*at, release));
        if !found.is_empty() {
            return;
        }
        let has = match witness {
            Witness::History => format!("the issuer's history has {} version {version}", release.class),
            Witness::TrustFile => format!("the trust file has {} version {version}", release.class),
            Witness::Parcel => format!("the parcel has {} version {version}", release.class),
        };
        let is_later = self.places.range((class, version, 0)..).next().is_none_or(|it| it.0 != class);
        let excuse = match witness {
            Witness::History => None,
            _ if !self.belongs_here(release) => Some("its key keeps a log of its own"),
            Witness::TrustFile if is_later => Some("it is later than this log's end"),
            _ if version < self.revoked_at && !self.trust.upholds(release) => Some(REVOKED),
            _ => self.excuse(class, version, release.lineage.is_attested),
        };
        self.lack(class, version, &has, excuse);
    }

    /// Notes that a line is of `release`, which the roots bear out.
    pub fn bear_out(&mut self, at: usize, release: &Release) {
        self.borne_out.insert(at);
        if release.lineage.is_attested && self.lines[at].attestation.is_none() {
            self.refuse_stripped(at);
        }
    }

    fn refuse_stripped(&mut self, at: usize) {
        let text = "passes for an earlier program's, but its release says that it had an attestation";
        self.faults.push(Fault::of_line(FaultKind::Altered, at, self.chain.hashes[at], text));
    }

    /// A heartbeat lists the classes that its device does not carry too.
    pub fn hear_heartbeat(&mut self, heartbeat: &HeartbeatBody) {
        let confirmed = heartbeat.newest.iter().filter(|it| it.confirms());
        let revoked = (heartbeat.counter.epoch() < self.revoked_at.epoch()).then_some(REVOKED);
        for &Listing { class, version, .. } in confirmed {
            if self.is_issuers() && self.lines_of(class, version).next().is_none() {
                let has = format!("the parcel's heartbeat confirms a version {version}");
                self.lack(class, version, &has, revoked.or(self.excuse(class, version, false)));
            }
        }
    }

    fn lack(&mut self, class: ClassId, version: Version, has: &str, excuse: Option<&str>) {
        let cause = "a line was removed, or the log's end was cut off or is out of date";
        match excuse {
            Some(excuse) => self.remarks.push(format!("{has}, which this log does not cover: {excuse}")),
            None => self.faults.push(Fault::of_release(class, version, format!("{has}, which the log lacks: {cause}"))),
        }
    }

    fn excuse(&self, class: ClassId, version: Version, was_attested: bool) -> Option<&'static str> {
        if version < self.whole_from {
            Some("it is from before the log was begun, or the issuer was restored")
        } else if version < self.upgraded_at && !was_attested {
            Some("it is from before the upgrade")
        } else {
            self.heard.contains(&(class, version)).then_some("it was signed elsewhere or forgotten")
        }
    }

    /// A delegate that does not share the issuer's bucket has a log of its own.
    fn belongs_here(&self, release: &Release) -> bool {
        self.trust.signer_of(release).is_none_or(|signer| {
            self.keys.contains(&*hex::encode(signer.key.0)) || (!signer.is_delegated() && self.is_issuers())
        })
    }

    /// Whether the log is not that of a delegate alone.
    pub fn is_issuers(&self) -> bool {
        let roots = (1..=self.trust.epoch()).filter_map(|epoch| self.trust.root_at(epoch).ok());
        let delegated = roots.flat_map(|root| &root.release_keys).filter(|listed| listed.is_delegated());
        let delegated: BTreeSet<_> = delegated.map(|listed| hex::encode(listed.key.0)).collect();
        self.keys.is_empty() || self.keys.iter().any(|key| !delegated.contains(*key))
    }

    /// Judges the lines that have no attestation, and came after the upgrade. An earlier program keeps no statements, but
    /// its last release of a class is in the history until a line vouches for it or replaces it. So where no such
    /// release is known, no earlier program has published, and the line is made up.
    pub fn refuse_unfounded(&mut self, unattested: &[usize]) {
        let mut reached = BTreeMap::<&ClassName, Version>::new();
        for record in unattested.iter().filter(|at| self.borne_out.contains(at)).map(|at| &self.lines[*at].record) {
            let highest = reached.entry(&record.class).or_default();
            *highest = record.version.max(*highest);
        }
        let bundle = |at: &usize| (&self.lines[*at].record.class, self.lines[*at].record.sha256);
        let real_bundles: BTreeSet<_> = self.borne_out.iter().map(bundle).collect();
        for at in unattested {
            let record = &self.lines[*at].record;
            // A release names the decision that it replaces, and not the repeats of that.
            let is_repeat = record.resigned && real_bundles.contains(&bundle(at));
            if !is_repeat && reached.get(&record.class).is_none_or(|highest| *highest < record.version) {
                let text = "has no attestation, and no signed release bears it out";
                self.faults.push(Fault::of_line(FaultKind::Altered, *at, self.chain.hashes[*at], text));
            }
        }
    }
}
