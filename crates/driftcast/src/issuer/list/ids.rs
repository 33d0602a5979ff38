//! Reading ids from a file that has one to a line.

use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use driftcast_issuer::lists::Id;

use crate::files;

/// Ten million ids of 32 digits, in UTF-16.
const MAX_FILE_BYTES: u64 = 700_000_000;
/// Old Windows programs end a text file with this.
const END_OF_FILE: char = '\u{1a}';

/// `-` stands for standard input. With `is_verbatim`, a line that looks like a spreadsheet's work is an id too.
pub(super) fn read(path: &Path, is_verbatim: bool) -> Result<Vec<Id>> {
    let (path, name): (_, String) = match path == Path::new("-") {
        true => (Path::new("/dev/stdin"), "standard input".into()),
        false => (path, path.display().to_string()),
    };
    let ids = files::read_text(path, MAX_FILE_BYTES).and_then(|text| parse(&text, is_verbatim));
    let ids = ids.with_context(|| name.clone())?;
    ensure!(!ids.is_empty(), "{name} has no ids, as if an export had failed, so nothing was changed");
    Ok(ids)
}

fn parse(text: &str, is_verbatim: bool) -> Result<Vec<Id>> {
    let lines = text.trim_end_matches(END_OF_FILE).lines().flat_map(|line| line.split('\r'));
    // Files that were joined have a byte order mark at the start of each part.
    let lines = (1..).zip(lines.map(|line| line.trim_start_matches('\u{feff}').trim()));
    let lines = lines.map(|(number, line)| (number, if is_verbatim { line } else { only_cell(line) }));
    let id = |(number, line): (usize, &str)| {
        if let Some(oddity) = oddity(line).filter(|_| !is_verbatim) {
            bail!(
                "line {number} {oddity}: {:?}. Give one bare id on each line, or pass --verbatim if that is the id",
                shortened(line)
            );
        }
        line.parse().map_err(|error| anyhow!("line {number}: {error}"))
    };
    lines.filter(|(_, line)| !line.is_empty()).map(id).collect()
}

/// A table of one column, as a spreadsheet or a database saves it: perhaps in quotes, and with empty cells after it.
fn only_cell(line: &str) -> &str {
    let cell = line.trim_end_matches([',', ';']).trim_end();
    let quoted = cell.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')).filter(|text| !text.contains('"'));
    if cell == "sep=" { line } else { quoted.map_or(cell, str::trim) }
}

/// Why a line may not be the id that was meant. Ids are compared exactly, so listing it as it is would revoke nothing.
fn oddity(line: &str) -> Option<&'static str> {
    let is_number = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    let is_rounded = line.split_once("E+").is_some_and(|(_, exponent)| is_number(exponent))
        || line.strip_suffix(".0").is_some_and(is_number);
    if line.starts_with(['"', '\'', '`', '“', '‘']) || line.starts_with("=\"") {
        Some("is in quotes")
    } else if is_rounded {
        Some("is a number that a spreadsheet has rewritten")
    } else if line.contains([',', ';', '\t']) {
        Some("has several columns")
    } else if line.starts_with('#') || line.contains(" #") {
        Some("has a comment")
    } else if line.contains(['\u{a0}', '\u{200b}', '\u{200e}', '\u{200f}', '\u{202a}', '\u{202c}', '\u{2060}']) {
        Some("has an invisible character")
    } else {
        None
    }
}

fn shortened(line: &str) -> String {
    line.chars().take(60).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn texts(file: &str) -> Vec<String> {
        parse(file, false).unwrap().iter().map(Id::to_string).collect()
    }

    #[test]
    fn the_ways_of_saving_a_file_give_the_same_ids() {
        for file in
            ["a1\nB 2\n", "a1\r\nB 2", "a1\rB 2\r", "\"a1\";\n;\nB 2,,", "\n a1\t\n\n\u{feff}B 2 \r\n\r\n\u{1a}"]
        {
            assert_eq!(texts(file), ["a1", "B 2"], "{file:?}");
        }
    }

    #[test]
    fn a_line_that_may_not_be_the_id_is_refused_by_its_number_unless_it_is_verbatim() {
        for line in ["'4000'", "4000,lost", "\"4000\";\"lost\"", "4.00012E+15", "4000.0", "# lost", "4000\u{200b}"] {
            let file = format!("a1\r\n\r\n{line}\r\n");
            assert!(parse(&file, false).unwrap_err().to_string().starts_with("line 3 "), "{line}");
            assert_eq!(parse(&file, true).unwrap()[1].as_str(), line);
        }
    }
}
