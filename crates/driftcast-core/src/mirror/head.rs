//! The two files of a mirror that change, and the names of the statements that they lead to.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::STATEMENTS;
use crate::payload::PayloadSpec;
use crate::statement::{FleetId, Heartbeat, Release, Statement, Trust};
use crate::{ClassId, Version, encoding, hash};

/// The most that a head, the heartbeats or a statement's file may have. It is room for three releases of each of 256
/// classes, and 10,000 roots.
pub const MAX_FILE_BYTES: usize = 65_536;
/// How both the head and the heartbeats begin.
pub const MAGIC_START: &[u8] = b"driftcast ";
const HEAD_MAGIC: &[u8] = b"driftcast head\n";
const HEARTBEATS_MAGIC: &[u8] = b"driftcast beat\n";
const FORMAT: u8 = 1;
/// A longer statement would cost those who have it already more than the request that it saves the others.
const MAX_INLINE_BYTES: usize = 1_200;

/// The start of a statement's hash. It only tells apart files whose class and version are the same.
type Mark = [u8; 4];

/// Why a file is not one that this program can read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum FormatError {
    #[error("it is not a file of a Driftcast mirror")]
    Foreign,
    #[error("it has format {0}, and this program reads only format {FORMAT}; upgrade it")]
    UnknownFormat(u8),
    #[error("it is cut short or damaged")]
    Damaged,
    #[error("it has more than the limit of {MAX_FILE_BYTES} bytes")]
    TooLong,
}

/// Names the roots and releases that a mirror has. A heartbeat does not change it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    fleet: [u8; 8],
    /// From epoch 2 on.
    roots: Vec<Mark>,
    /// By class, and then the newest first.
    pub releases: Vec<Entry>,
    /// The release with the highest version, which is most often the news.
    inline: Option<Statement>,
}

/// What a head says of one release.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Its class.
    pub class: ClassId,
    /// Its version.
    pub version: Version,
    /// The version less its urgent version, if it has one.
    urgent_back: Option<u64>,
    mark: Mark,
    /// Bit `i` is set if the mirror has payload `i`, in the order of [`crate::statement::ReleaseBody::all_payloads`].
    pub given: u32,
}

/// The file of a root or a release.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StatementFile {
    mark: Mark,
    version: Version,
}

/// The issuer's newest heartbeat, and each delegate's.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Heartbeats(pub Vec<Statement>);

impl Head {
    /// Names `releases`, with those of their payloads that `is_given`.
    pub fn new(trust: &Trust, releases: &[Release], is_given: impl Fn(&PayloadSpec) -> bool) -> Self {
        let entry = |release: &Release| Entry {
            class: release.class.id(),
            version: release.version,
            urgent_back: (release.urgent != Version::NONE).then(|| release.version.0 - release.urgent.0),
            mark: mark(release.statement()),
            given: release
                .all_payloads()
                .zip(0..)
                .filter(|(spec, _)| (!release.retires || release.rollout.is_some()) && is_given(spec))
                .map(|(_, bit)| 1 << bit)
                .sum(),
        };
        let newest = releases.iter().max_by_key(|release| release.version).map(Release::statement);
        Self {
            fleet: short(trust.fleet()),
            roots: trust.roots()[1..].iter().map(mark).collect(),
            releases: releases.iter().map(entry).collect(),
            inline: newest.filter(|newest| encoding::size(newest) <= MAX_INLINE_BYTES).cloned(),
        }
    }

    /// Gives a class the entries that it has in `old`.
    pub fn keep_class(&mut self, class: ClassId, old: &Self) {
        self.releases.retain(|entry| entry.class != class);
        self.releases.extend(old.releases.iter().filter(|entry| entry.class == class));
        self.releases.sort_by_key(|entry| entry.class);
    }

    /// Reads a head's file.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, FormatError> {
        read(HEAD_MAGIC, bytes)
    }

    /// The head's file.
    pub fn to_bytes(&self) -> Vec<u8> {
        [HEAD_MAGIC, &encoding::encode(&(FORMAT, self))].concat()
    }

    /// What a long poll calls the head whose file has these bytes.
    pub fn tag(bytes: &[u8]) -> String {
        hex::encode(hash::cut::<6>(&[bytes]))
    }

    /// Whether it says that it is this fleet's.
    pub fn is_of(&self, fleet: FleetId) -> bool {
        self.fleet == short(fleet)
    }

    /// The epoch of its newest root.
    pub fn epoch(&self) -> u32 {
        self.roots.len() as u32 + 1
    }

    /// The roots that come after `epoch`, oldest first.
    pub fn roots_after(&self, epoch: u32) -> impl Iterator<Item = StatementFile> {
        let file = |(mark, epoch): (&Mark, u32)| StatementFile { mark: *mark, version: Version::new(epoch, 0) };
        self.roots.iter().zip(2..).filter(move |(_, own)| *own > epoch).map(file)
    }

    /// The statement of `file`, if the head holds it.
    pub fn inline(&self, file: StatementFile) -> Option<&Statement> {
        self.inline.as_ref().filter(|inline| StatementFile::of(inline) == file)
    }
}

impl Entry {
    /// The urgent version that the release is said to include.
    pub fn urgent(&self) -> Version {
        self.urgent_back.map_or(Version::NONE, |back| Version(self.version.0.saturating_sub(back)))
    }

    /// Where the release is.
    pub fn file(&self) -> StatementFile {
        StatementFile { mark: self.mark, version: self.version }
    }

    /// The payloads of `release`, which must be the entry's, that the mirror is said to have.
    pub fn given<'a>(&self, release: &'a Release) -> impl Iterator<Item = &'a PayloadSpec> + use<'a> {
        let given = self.given;
        release.all_payloads().zip(0..).filter(move |(_, bit)| given >> bit & 1 == 1).map(|(spec, _)| spec)
    }
}

impl StatementFile {
    /// The file that holds `statement`.
    pub fn of(statement: &Statement) -> Self {
        Self { mark: mark(statement), version: statement.head().version }
    }

    /// Its path within the mirror.
    pub fn path(&self) -> String {
        format!("{STATEMENTS}/{}-{}", hex::encode(self.mark), self.version.0)
    }

    /// The file that has exactly this path.
    pub fn at(path: &str) -> Option<Self> {
        let (mark, version) = path.strip_prefix(STATEMENTS)?.strip_prefix('/')?.split_once('-')?;
        let file = Self { mark: hex::FromHex::from_hex(mark).ok()?, version: Version(version.parse().ok()?) };
        (file.path() == path).then_some(file)
    }

    /// The version in its name.
    pub fn version(&self) -> Version {
        self.version
    }

    /// Whether `other` names the same statement with another version, which shows that one of the names is damaged.
    pub fn is_misnamed_as(&self, other: Self) -> bool {
        self.mark == other.mark && self.version != other.version
    }

    /// The statement in `bytes`, if it is the one that is named.
    pub fn open(&self, bytes: &[u8]) -> Option<Statement> {
        Statement::from_bytes(bytes).ok().filter(|statement| Self::of(statement) == *self)
    }
}

impl Heartbeats {
    /// The issuer, and a root's 16 release keys.
    const MOST: usize = 17;

    /// Reads the heartbeats' file.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, FormatError> {
        let statements: Vec<_> = read(HEARTBEATS_MAGIC, bytes)?;
        (statements.len() <= Self::MOST).then_some(Self(statements)).ok_or(FormatError::Damaged)
    }

    /// The issuer's, if it is genuine.
    pub fn of_issuer(&self, trust: &Trust) -> Option<Heartbeat> {
        self.0.iter().find_map(|statement| trust.verify_heartbeat(statement).ok())
    }

    /// The heartbeats' file.
    pub fn to_bytes(&self) -> Vec<u8> {
        [HEARTBEATS_MAGIC, &encoding::encode(&(FORMAT, &self.0))].concat()
    }
}

/// Whatever follows the fields that this format knows is skipped, so that a later one can add some.
fn read<T: DeserializeOwned>(magic: &[u8], bytes: &[u8]) -> Result<T, FormatError> {
    match bytes.strip_prefix(magic) {
        None if !magic.starts_with(bytes) => Err(FormatError::Foreign),
        _ if bytes.len() > MAX_FILE_BYTES => Err(FormatError::TooLong),
        Some([FORMAT, rest @ ..]) => encoding::take(&mut &*rest).ok_or(FormatError::Damaged),
        Some([format, ..]) => Err(FormatError::UnknownFormat(*format)),
        _ => Err(FormatError::Damaged),
    }
}

fn mark(statement: &Statement) -> Mark {
    hash::cut(&[&statement.to_bytes()])
}

fn short(fleet: FleetId) -> [u8; 8] {
    std::array::from_fn(|i| fleet.0[i])
}
