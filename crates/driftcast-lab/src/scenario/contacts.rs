//! `contacts.csv`, read one row at a time so that nobody needs the whole file in memory.

use std::collections::HashMap;
use std::io::{BufReader, Read};

use anyhow::{Context, Result, ensure};

use super::{DeviceId, Scenario, decoded, micros, share};

/// The columns. They may come in any order, and others are ignored.
pub const CONTACTS_HEADER: [&str; 6] = ["start_s", "end_s", "link", "channel", "devices", "loss"];

/// One row, to be written.
#[derive(Clone, Debug, Default, serde::Serialize)]
pub struct Row {
    pub start_s: f64,
    pub end_s: f64,
    pub link: String,
    pub channel: String,
    pub devices: String,
    pub loss: Option<f64>,
}

impl Row {
    /// A whole contact file, in order of start.
    pub fn file(mut rows: Vec<Self>) -> Result<Vec<u8>> {
        rows.sort_by(|a, b| a.start_s.total_cmp(&b.start_s));
        let mut csv = csv::WriterBuilder::new().has_headers(false).from_writer(Vec::new());
        csv.write_record(CONTACTS_HEADER)?;
        rows.iter().try_for_each(|row| csv.serialize(row))?;
        Ok(csv.into_inner()?)
    }
}

/// A channel's number: that of the first row that uses it, so every reader of one file agrees.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ChannelId(pub u32);

/// One checked row. Its times are cut off at the end of the run, so it may be empty.
#[derive(Clone, Debug, PartialEq)]
pub struct Contact {
    pub start_us: u64,
    pub end_us: u64,
    /// An index into [`Scenario::links`].
    pub link: usize,
    pub channel: ChannelId,
    /// The channel's name, if the row may share it with others.
    pub channel_name: Option<String>,
    pub devices: Vec<DeviceId>,
    /// Replaces the link's loss for what these devices receive.
    pub loss: Option<f64>,
}

/// The rows in file order. An error names its line.
pub struct Contacts<'a> {
    scenario: &'a Scenario,
    reader: csv::Reader<Box<dyn Read + Send + 'a>>,
    record: csv::ByteRecord,
    /// Where each column of [`CONTACTS_HEADER`] is.
    columns: [usize; 6],
    /// How many cells the header has, not counting empty ones at its end.
    width: usize,
    named: HashMap<(usize, String), ChannelId>,
    rows: u32,
}

impl<'a> Contacts<'a> {
    pub(super) fn new(scenario: &'a Scenario, source: Box<dyn Read + Send + 'a>) -> Result<Self> {
        let mut reader = csv::ReaderBuilder::new().flexible(true).from_reader(source);
        let file = &scenario.spec.contacts;
        let header = reader.byte_headers().with_context(|| format!("cannot read {file}"))?;
        for (separator, name) in [(b';', "semicolons"), (b'\t', "tabs")] {
            ensure!(
                header.len() > 1 || !header.as_slice().contains(&separator),
                "{file}, line 1: its columns are separated by {name}; save it with commas between the columns"
            );
        }
        let mut columns = [0; 6];
        for (column, name) in columns.iter_mut().zip(CONTACTS_HEADER) {
            let mut found = (0..header.len()).filter(|&i| header[i].trim_ascii().eq_ignore_ascii_case(name.as_bytes()));
            *column = found.next().with_context(|| {
                format!(
                    "{file}, line 1: no column is named {name}. The first line must name the columns {}",
                    CONTACTS_HEADER.join(",")
                )
            })?;
            ensure!(found.next().is_none(), "{file}, line 1: two columns are named {name}");
        }
        let width = filled_cells(header);
        Ok(Self { scenario, reader, record: csv::ByteRecord::new(), columns, width, named: HashMap::new(), rows: 0 })
    }

    /// The line on which the last row ended. The reader's own count is short after CR LF or a blank line.
    fn line(&self) -> Result<usize> {
        let before = decoded(self.scenario.open(&self.scenario.spec.contacts)?).take(self.reader.position().byte() - 1);
        let (mut line, mut previous) = (1, 0);
        for byte in BufReader::new(before).bytes() {
            let byte = byte?;
            line += usize::from(byte == b'\r' || (byte == b'\n' && previous != b'\r'));
            previous = byte;
        }
        Ok(line)
    }

    fn check_row(&mut self) -> Result<Contact> {
        let scenario = self.scenario;
        ensure!(
            filled_cells(&self.record) <= self.width,
            "it has more cells than the header; are there decimal commas?"
        );
        let mut record = [""; 6];
        for ((cell, column), name) in record.iter_mut().zip(self.columns).zip(CONTACTS_HEADER) {
            let bytes = self.record.get(column).with_context(|| format!("the row ends before its {name} cell"))?;
            *cell = str::from_utf8(bytes)
                .ok()
                .with_context(|| format!("{name} is not UTF-8; save the file as UTF-8"))?
                .trim();
        }
        let number = |column: usize| -> Result<f64> {
            let text = record[column];
            text.parse().ok().with_context(|| format!("{} is {text:?}, not a number", CONTACTS_HEADER[column]))
        };
        let (start_us, end_us) = (micros(number(0)?)?, micros(number(1)?)?);
        ensure!(start_us <= end_us, "the contact ends before it starts");
        let link = scenario.link_named(record[2])?;
        let mut devices = scenario.roster.select(record[4])?;
        devices.sort_unstable();
        devices.dedup();
        let shared = scenario.links[link].shared;
        ensure!(shared || devices.len() == 2, "a row on the wired link {:?} must join two devices", record[2]);
        let loss = if record[5].is_empty() { None } else { Some(share(number(5)?)?) };

        let own = ChannelId(self.rows);
        self.rows = self.rows.checked_add(1).context("there are more than 2^32 rows")?;
        let channel_name = (shared && !record[3].is_empty()).then(|| record[3].to_owned());
        let channel = channel_name.clone().map_or(own, |name| *self.named.entry((link, name)).or_insert(own));
        let (start_us, end_us) = (start_us.min(scenario.duration_us), end_us.min(scenario.duration_us));
        Ok(Contact { start_us, end_us, link, channel, channel_name, devices, loss })
    }
}

impl Iterator for Contacts<'_> {
    type Item = Result<Contact>;

    fn next(&mut self) -> Option<Self::Item> {
        let file = &self.scenario.spec.contacts;
        loop {
            match self.reader.read_byte_record(&mut self.record) {
                Ok(false) => return None,
                Ok(true) if filled_cells(&self.record) == 0 => {}
                Ok(true) => {
                    let row = self.check_row();
                    return Some(
                        row.with_context(|| self.line().map_or(file.clone(), |line| format!("{file}, line {line}"))),
                    );
                }
                Err(error) => return Some(Err(anyhow::Error::new(error).context(file.clone()))),
            }
        }
    }
}

/// Spreadsheets pad rows with empty cells, and files with empty rows.
fn filled_cells(record: &csv::ByteRecord) -> usize {
    (0..record.len()).rfind(|&i| !record[i].trim_ascii().is_empty()).map_or(0, |last| last + 1)
}
