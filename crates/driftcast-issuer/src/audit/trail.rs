//! A whole log as an auditor gets it: a file with a line of JSON for a header, and one for each line of the log.

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::replica::attestation::{Attestation, LineHash};
use crate::replica::line::{Line, Record};
use crate::replica::state::Signed;

const FORMAT: u32 = 1;
/// The limit on the file, which has room for about 700,000 lines.
pub const MAX_TRAIL_BYTES: u64 = 1_000_000_000;
/// A parsed line takes many times its length in memory. Only the header may be longer.
const MAX_LINE_BYTES: usize = 1_000_000;
/// This has room for the hashes of a million lines of an earlier program.
const MAX_HEADER_BYTES: usize = 100_000_000;
/// What an audit keeps for each value of the file, besides copies of its text. A page with no lines takes the most.
const VALUE_BYTES: u64 = 250;
/// The standard library's default for a thread.
const STACK_BYTES: u64 = 2 << 20;

/// A log, with all that it takes to check it. Nothing in it has been verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Trail {
    pub(super) header: Header,
    pub(super) lines: Vec<Line>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Header {
    driftcast_log: u32,
    pub fleet: String,
    /// Only an accident is found by this number, since anyone can correct it.
    pub lines: usize,
    /// The issuer's roots, which may go on from those that the auditor has.
    pub roots: Vec<Signed>,
    /// The last releases that the issuer's history has of each class.
    pub newest: Vec<Signed>,
    /// The lines of each page that an attestation names as a whole.
    pub pages: BTreeMap<String, Vec<LineHash>>,
}

#[derive(Serialize, Deserialize)]
struct Exported {
    #[serde(flatten)]
    record: Record,
    attestation: Option<Attestation>,
    statement: Option<Signed>,
}

impl From<Line> for Exported {
    fn from(Line { record, statement, attestation }: Line) -> Self {
        Self { record, attestation, statement: statement.map(Signed) }
    }
}

/// Why a file cannot be audited at all.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum TrailError {
    #[error("it does not start with the header that `driftcast issuer log --export` writes")]
    NoHeader,
    #[error("it has format {0}, and this program reads only format {FORMAT}; upgrade it")]
    UnknownFormat(u32),
    #[error("line {line} of the file is altered or damaged: {cause}")]
    Damaged { line: usize, cause: String },
    #[error("the {0} is of another fleet than the trust file")]
    OtherFleet(&'static str),
}

impl Trail {
    /// How the file starts.
    pub const MAGIC: &[u8] = b"{\"driftcast_log\":";

    pub(super) fn new(fleet: String, roots: Vec<Signed>, newest: Vec<Signed>, lines: Vec<Line>) -> Self {
        let (count, pages) = (lines.len(), BTreeMap::new());
        Self { header: Header { driftcast_log: FORMAT, fleet, lines: count, roots, newest, pages }, lines }
    }

    /// The file's text.
    pub fn to_text(&self) -> String {
        let export = |line| json(&Exported::from(line));
        [json(&self.header)].into_iter().chain(self.lines.iter().cloned().map(export)).collect()
    }

    /// The most memory that reading and auditing the file's text can take, with that text.
    pub fn memory_to_audit(text: &str) -> u64 {
        let values = text.bytes().filter(|byte| *byte == b',').count();
        3 * text.len() as u64 + values as u64 * VALUE_BYTES
    }

    /// What an audit's threads set aside for their stacks, and hardly use.
    pub fn stacks_to_audit() -> u64 {
        rayon::current_num_threads() as u64 * STACK_BYTES
    }

    /// Reads the file's text. Signatures cover what it says, so it may have other spaces and line ends than it was given.
    pub fn from_text(text: &str) -> Result<Self, TrailError> {
        #[derive(Deserialize)]
        struct Format {
            driftcast_log: u32,
        }
        let mut rows = (1..).zip(text.lines()).filter(|(_, row)| !row.trim().is_empty());
        let first = rows.next().ok_or(TrailError::NoHeader)?;
        let header = match parse(first, MAX_HEADER_BYTES).map_err(|_| TrailError::NoHeader)? {
            Format { driftcast_log: FORMAT } => parse(first, MAX_HEADER_BYTES)?,
            Format { driftcast_log: other } => return Err(TrailError::UnknownFormat(other)),
        };
        Ok(Self { header, lines: rows.map(parse_line).collect::<Result<_, _>>()? })
    }
}

/// A line of JSON in ASCII alone, so that a tool which takes the file for another encoding cannot alter a note.
fn json(value: &impl Serialize) -> String {
    let mut line = String::new();
    for unit in serde_json::to_string(value).expect("our types always serialise").encode_utf16() {
        match u8::try_from(unit).ok().filter(u8::is_ascii) {
            Some(byte) => line.push(byte.into()),
            None => line += &format!("\\u{unit:04x}"),
        }
    }
    line + "\n"
}

fn parse_line(row @ (line, _): (usize, &str)) -> Result<Line, TrailError> {
    let Exported { record, attestation, statement } = parse(row, MAX_LINE_BYTES)?;
    let parsed = Line { record, attestation, statement: statement.map(|signed| signed.0) }.with_stated_rollout();
    // Whoever reads the file would take a field that the audit had skipped to be signed.
    if serde_json::to_value(Exported::from(parsed.clone())).ok() != Some(parse::<Value>(row, MAX_LINE_BYTES)?) {
        return Err(TrailError::Damaged { line, cause: "a field was added or removed".into() });
    }
    Ok(parsed)
}

fn parse<T: DeserializeOwned>((line, row): (usize, &str), max_bytes: usize) -> Result<T, TrailError> {
    if row.len() > max_bytes {
        return Err(TrailError::Damaged { line, cause: format!("it has more than the limit of {max_bytes} bytes") });
    }
    // The parser quotes the file, which must not add a line of its own to the message.
    let cause = |error: serde_json::Error| error.to_string().replace(" line 1 column", " column").replace('\n', " ");
    serde_json::from_str(row).map_err(|error| TrailError::Damaged { line, cause: cause(error) })
}
