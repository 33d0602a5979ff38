//! Takes the keys that the S3 library cannot name out of a listing, since it would fail all of the listing for one.
//!
//! S3 allows any key, such as `a//b` or `a/../b`. Driftcast writes none of these, so they are another tool's.

use object_store::path::Path;
use quick_xml::Reader;
use quick_xml::events::Event;
use serde::Deserialize;

/// An object, or a folder below the one that is listed.
#[derive(Deserialize)]
struct Entry {
    #[serde(rename = "Key", alias = "Prefix")]
    key: String,
}

/// Whether a request with this query is answered by a listing.
pub fn is_asked_by(query: &str) -> bool {
    query.split('&').any(|pair| pair == "list-type=2")
}

/// `None` if it is not XML, which is for the library to report.
pub fn without_odd_keys(listing: &[u8]) -> Option<String> {
    let listing = str::from_utf8(listing).ok()?.trim_start_matches('\u{feff}');
    let (mut reader, mut kept) = (Reader::from_str(listing), String::new());
    loop {
        let start = reader.buffer_position() as usize;
        let is_entry = match reader.read_event().ok()? {
            Event::Start(tag) if matches!(tag.local_name().as_ref(), b"Contents" | b"CommonPrefixes") => {
                reader.read_to_end(tag.name()).ok()?;
                true
            }
            Event::Eof => return Some(kept),
            _ => false,
        };
        let text = listing.get(start..reader.buffer_position() as usize)?;
        if !is_entry || Path::parse(quick_xml::de::from_str::<Entry>(text).ok()?.key).is_ok() {
            kept.push_str(text);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_entries_that_the_library_would_refuse_are_taken_out() {
        let object = |key: &str| format!("<Contents><Key>{key}</Key><ETag>&quot;1&quot;</ETag></Contents>");
        let folder = |key: &str| format!("<CommonPrefixes><Prefix>{key}</Prefix></CommonPrefixes>");
        let listing = |odd: &str| {
            let (first, last, more) = (object("m/a&amp;é"), folder("m/b/"), "NextContinuationToken");
            format!("<?xml version=\"1.0\"?>\n<List>{odd}{first} {odd}{last}<{more}>m//&amp;</{more}></List>")
        };
        for odd in [String::new(), folder("m//"), folder("m/../"), object("m/."), object("m/a&#9;b")] {
            assert_eq!(without_odd_keys(listing(&odd).as_bytes()), Some(listing("")), "{odd}");
        }
        assert_eq!(without_odd_keys(b"<List><Contents><Key>m/a"), None);
    }
}
