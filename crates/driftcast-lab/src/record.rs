//! The record of a run, `events.jsonl`: one JSON object a line, in any order.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::scenario::Action;

/// The record's name in a run's output folder.
pub const RECORD_FILE: &str = "events.jsonl";
/// The name in that folder of the scenario to score the record by, where the run departed from the one that was given.
pub const AS_RUN_FILE: &str = "as-run.toml";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    /// Scenario time in seconds.
    pub t: f64,
    pub device: String,
    #[serde(flatten)]
    pub kind: EventKind,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "kebab-case")]
pub enum EventKind {
    /// Timed from when publishing was asked for. `bundle` counts the scenario's bundles from 0.
    Published {
        bundle: usize,
        class: String,
        version: u64,
        sha256: Digest,
    },
    /// A staged or scheduled bundle got a new version, for a wider audience. It is timed as a publication is.
    Promoted {
        bundle: usize,
        /// Counts the bundle's promotions from 1. Without it, the issuer acted by itself because the date had come.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        promotion: Option<usize>,
        class: String,
        version: u64,
        sha256: Digest,
    },
    /// The general release of a statement that has a rollout. Another event has the staged one, whose version is next.
    General {
        class: String,
        version: u64,
        sha256: Digest,
    },
    /// The issuer would not stage, schedule or promote a bundle, and the operator gave that step up.
    Refused {
        bundle: usize,
        /// 0 is the publication.
        promotion: usize,
        message: String,
    },
    /// The device can pass this staged release on, whether or not it may activate it.
    Carried {
        class: String,
        version: u64,
    },
    /// The device's draw, at each start. Only a scenario that has a rollout records it.
    Drew {
        draw: u64,
    },
    /// A rotation gave the class's newest bundle a new version, or its last urgent one a version below that.
    Resigned {
        class: String,
        version: u64,
        sha256: Digest,
    },
    /// A thief signed this with the issuer's key.
    Stolen {
        class: String,
        version: u64,
        sha256: Digest,
    },
    Started {
        active: BTreeMap<String, Held>,
    },
    /// The device verified a release's statement.
    Learned {
        class: String,
        version: u64,
        /// The newest urgent version that the release includes, if there is one and the harness can see it.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        urgent: Option<u64>,
    },
    Activated {
        class: String,
        version: u64,
        sha256: Digest,
    },
    Stopped {
        cause: Action,
    },
    /// What the device itself reports.
    Status {
        class: String,
        version: Option<u64>,
        age_s: Option<f64>,
    },
    /// The issuer has signed one round of a list, after so many of its changes.
    Signed {
        class: String,
        changes: usize,
        is_routine: bool,
        /// Those of the base, and those of the urgent part.
        releases: [Vec<Held>; 2],
    },
    /// What the device says of a list's probes.
    Answered {
        class: String,
        /// Its base and its urgent part.
        parts: Box<[Option<Held>; 2]>,
        /// The highest urgent version that a release of the urgent part has named to it since it started, or 0.
        heard_urgent: u64,
        confirmed_age_s: Option<f64>,
        /// For each probe, `L` for listed, `C` for clear, or `?` if it cannot tell.
        answers: String,
    },
    Totals(Box<Totals>),
    /// The device took a damaged bundle out of service.
    Withdrawn {
        class: String,
    },
    /// What the device would have logged as a warning.
    Trouble {
        message: String,
    },
    /// An event that this version does not know.
    #[serde(other)]
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Held {
    pub version: u64,
    pub sha256: Digest,
}

/// The SHA-256 of the bytes that a program on the device would read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest(#[serde(with = "hex")] pub [u8; 32]);

/// Sums over all of a device's starts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Totals {
    /// By link: every frame sent, heard or not, with the link's overhead.
    pub sent_bytes: BTreeMap<String, u64>,
    /// By link: frames that got through, but not those of hostile tables that have a ratio.
    pub received_bytes: BTreeMap<String, u64>,
    pub hostile_frames: u64,
    pub signature_checks: u64,
    pub peak_stored_bytes: u64,
    /// Further figures, such as the node's counters. The referee ignores them.
    #[serde(flatten)]
    pub extra: BTreeMap<String, Value>,
}

impl Totals {
    /// Adds the totals of another of the same device's starts.
    pub fn add(&mut self, other: &Self) {
        for (sums, more) in
            [(&mut self.sent_bytes, &other.sent_bytes), (&mut self.received_bytes, &other.received_bytes)]
        {
            more.iter().for_each(|(link, bytes)| *sums.entry(link.clone()).or_default() += bytes);
        }
        self.hostile_frames += other.hostile_frames;
        self.signature_checks += other.signature_checks;
        self.peak_stored_bytes = self.peak_stored_bytes.max(other.peak_stored_bytes);
        other.extra.iter().for_each(|(key, more)| add_counts(self.extra.entry(key.clone()).or_default(), more));
    }
}

/// Adds counts, however deeply they are nested. Anything else is replaced.
fn add_counts(sum: &mut Value, more: &Value) {
    if let (Value::Object(sums), Value::Object(more)) = (&mut *sum, more) {
        more.iter().for_each(|(key, more)| add_counts(sums.entry(key).or_insert(Value::Null), more));
    } else if let (Some(a), Some(b)) = (sum.as_u64(), more.as_u64()) {
        *sum = a.saturating_add(b).into();
    } else {
        *sum = more.clone();
    }
}

impl EventKind {
    /// The bundle and the promotion that the operator is done with, by this event. Promotion 0 is the publication.
    pub fn deed(&self) -> Option<(usize, usize)> {
        match *self {
            Self::Published { bundle, .. } => Some((bundle, 0)),
            Self::Promoted { bundle, promotion: Some(promotion), .. } | Self::Refused { bundle, promotion, .. } => {
                Some((bundle, promotion))
            }
            _ => None,
        }
    }
}

impl Event {
    /// Writes the event as one line, in one piece.
    pub fn write_line(&self, out: &mut impl Write) -> Result<()> {
        let mut line = serde_json::to_vec(self)?;
        line.push(b'\n');
        Ok(out.write_all(&line)?)
    }
}

/// Streams a record. An error names its line, and the lines after it can still be read.
pub fn read(path: &Path) -> Result<impl Iterator<Item = Result<Event>> + use<>> {
    let name = path.display().to_string();
    let file = File::open(path).with_context(|| format!("cannot read {name}"))?;
    let lines = BufReader::new(file).lines().zip(1u64..);
    Ok(lines.filter(|(line, _)| !line.as_ref().is_ok_and(|line| line.trim().is_empty())).map(move |(line, number)| {
        let parse = || anyhow::Ok(serde_json::from_str(&line?)?);
        parse().with_context(|| format!("{name}, line {number}"))
    }))
}

/// Writes a whole record. It appears complete or not at all.
pub fn write<'a>(path: &Path, events: impl IntoIterator<Item = &'a Event>) -> Result<()> {
    let partial = path.with_extension("partial");
    let attempt = || -> Result<()> {
        let mut out = std::io::BufWriter::new(File::create(&partial)?);
        events.into_iter().try_for_each(|event| event.write_line(&mut out))?;
        out.into_inner()?.sync_all()?;
        Ok(std::fs::rename(&partial, path)?)
    };
    attempt().with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_kind_of_line_is_written_as_it_was_read() {
        let sha256 = "ab".repeat(32);
        let text = format!(
            r#"{{"t":600.0,"device":"issuer","event":"published","bundle":1,"class":"c","version":42,"sha256":"{sha256}"}}
{{"t":0.0,"device":"t17","event":"started","active":{{"c":{{"version":41,"sha256":"{sha256}"}}}}}}
{{"t":900.0,"device":"t17","event":"stopped","cause":"power-loss"}}
{{"t":7200.0,"device":"t17","event":"status","class":"c","version":null,"age_s":null}}
{{"t":7200.0,"device":"t17","event":"totals","sent_bytes":{{"v2v":8}},"received_bytes":{{}},"hostile_frames":5,"signature_checks":3,"peak_stored_bytes":9,"more":1}}
"#
        );
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(RECORD_FILE);
        std::fs::write(&path, &text).unwrap();
        let events: Vec<Event> = read(&path).unwrap().map(Result::unwrap).collect();
        write(&path, &events).unwrap();
        assert_eq!(std::fs::read_to_string(&path).unwrap(), text);
    }
}
