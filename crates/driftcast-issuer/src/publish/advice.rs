//! Tells an operator why a patch is large, and what would make the next one small.

use std::collections::{HashMap, HashSet};

use driftcast_patch::{self as patch, Obstacle};

/// A patch up to this size crosses a 4 kbps beam in under half a minute, and needs no excuse.
const SMALL_PATCH_BYTES: u64 = 10_000;
/// Only this much of each version is examined for its cause.
const SAMPLE_BYTES: usize = 4 << 20;

const PUBLISH_PLAIN: &str = "publish the content uncompressed, since Driftcast compresses it on the air";

/// Formats whose compression is not undone, by their first bytes.
const OPAQUE_FORMATS: [(&[u8], &str); 5] = [
    (b"BZh", "bzip2"),
    (b"\x04\x22\x4d\x18", "lz4"),
    (b"7z\xbc\xaf\x27\x1c", "7z"),
    (b"hsqs", "SquashFS"),
    (b"PAR1", "Parquet"),
];

/// Whether a change that costs a device this many bytes is worth explaining.
pub fn is_large(cost_bytes: u64) -> bool {
    cost_bytes > SMALL_PATCH_BYTES
}

/// Why the patch from `old` to `new` is large, and what to do. The words follow "because".
pub fn why_large(old: &[u8], new: &[u8]) -> String {
    match patch::obstacle(new) {
        Some(Obstacle::NotReproducible(format)) => {
            return format!("a device cannot repeat the {format} compression that made this file; {PUBLISH_PLAIN}");
        }
        Some(Obstacle::TooLarge(format, limit)) => {
            return format!("its {format} compression holds over {limit} bytes, too many to undo; {PUBLISH_PLAIN}");
        }
        Some(Obstacle::UnknownDeflater) => {
            return format!("its compressor's choices are hard to predict; use gzip or zip, or {PUBLISH_PLAIN}");
        }
        None => {}
    }
    if let Some((_, format)) = OPAQUE_FORMATS.iter().find(|(magic, _)| new.starts_with(magic)) {
        return format!("{format} hides what changed; {PUBLISH_PLAIN}");
    }
    let (old, new) = (patch::content(old), patch::content(new));
    let known: HashSet<_> = hidden_base64(&old).collect();
    if is_large(hidden_base64(&new).filter(|run| !known.contains(run)).map(|run| run.len() as u64).sum()) {
        return "its base64 is escaped or in UTF-16, so a device cannot undo it; write it plainly in UTF-8, or publish \
                what it encodes"
            .into();
    }
    cause_in_content(&old[..old.len().min(SAMPLE_BYTES)], &new[..new.len().min(SAMPLE_BYTES)]).into()
}

/// The long runs of base64 that are broken up by escapes such as `\/` or `%2B`, or by the zero bytes of UTF-16.
fn hidden_base64(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    let is_escape = |byte: &u8| b"\\%&\0".contains(byte);
    let is_between =
        move |byte: &u8| !(byte.is_ascii_alphanumeric() || b"+/-_=#;\r\n".contains(byte) || is_escape(byte));
    bytes.split(is_between).filter(move |run| {
        // Unlike a list of names or numbers, base64 has long lines with many letters of each case.
        let count = |is_it: fn(&u8) -> bool| run.iter().filter(|byte| is_it(byte)).count();
        let (digits, lines) = (count(u8::is_ascii_alphanumeric), 1 + count(|byte| *byte == b'\n'));
        let rarer_case = count(u8::is_ascii_uppercase).min(count(u8::is_ascii_lowercase));
        run.len() > 4096 && run.iter().any(is_escape) && digits > 56 * lines && 6 * rarer_case > digits
    })
}

fn cause_in_content(old: &[u8], new: &[u8]) -> &'static str {
    if new.starts_with(b"SQLite format 3\0") {
        return "many of the database's pages changed; update one file in place rather than exporting it afresh";
    }
    let order = compare_records(old, new, |record| record.to_vec());
    if order.are_mostly_moved() {
        return "most records are the same but in another order; sort them, and the keys of objects";
    }
    let without_digits = |record: &[u8]| record.iter().filter(|byte| !byte.is_ascii_digit()).copied().collect();
    if !order.are_mostly_kept() && compare_records(old, new, without_digits).are_mostly_in_place() {
        return "a number changed in most records; keep export times and row numbers out of them";
    }
    if !order.are_mostly_kept() && is_noise(new) {
        return "its bytes look encrypted or compressed, which hides what changed; publish the plain content";
    }
    "much of the content changed; put what is urgent in a class of its own, so that it does not wait for the rest"
}

/// How the records of a new version stand to those of the old one.
#[derive(Default)]
struct Records {
    count: usize,
    /// Those that the old version has too.
    kept: usize,
    /// Those that follow the same record in both.
    in_place: usize,
}

impl Records {
    fn are_mostly_kept(&self) -> bool {
        4 * self.kept > 3 * self.count
    }

    fn are_mostly_in_place(&self) -> bool {
        4 * self.in_place > 3 * self.count
    }

    fn are_mostly_moved(&self) -> bool {
        self.are_mostly_kept() && !self.are_mostly_in_place()
    }
}

/// Compares by `key` the lines of two versions, or their comma-separated items if they have hardly any lines.
fn compare_records(old: &[u8], new: &[u8], key: impl Fn(&[u8]) -> Vec<u8>) -> Records {
    let has_lines = new.iter().filter(|byte| **byte == b'\n').count() > new.len() / 4096;
    let separator = if has_lines { b'\n' } else { b',' };
    let keys = |bytes: &[u8]| -> Vec<Vec<u8>> { bytes.split(|byte| *byte == separator).map(&key).collect() };
    let (old, new) = (keys(old), keys(new));
    let mut followers: HashMap<_, HashSet<_>> = HashMap::new();
    for pair in old.windows(2) {
        followers.entry(&pair[0]).or_default().insert(&pair[1]);
    }
    let mut records = Records::default();
    for pair in new.windows(2) {
        let known = followers.get(&pair[0]);
        records.count += 1;
        records.kept += usize::from(known.is_some());
        records.in_place += usize::from(known.is_some_and(|followers| followers.contains(&pair[1])));
    }
    records
}

fn is_noise(bytes: &[u8]) -> bool {
    zstd::bulk::compress(bytes, 1).is_ok_and(|packed| packed.len() > bytes.len() - bytes.len() / 50)
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    fn rows(seed: u64, suffix: impl Fn(usize) -> String) -> Vec<String> {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut name = || (0..12).map(|_| random.lowercase()).collect::<String>();
        (0..20_000).map(|row| format!("{},deny{}\n", name(), suffix(row))).collect()
    }

    fn advice(old: impl AsRef<[u8]>, new: impl AsRef<[u8]>) -> String {
        let (old, new) = (old.as_ref(), new.as_ref());
        if is_large(patch::diff(old, new).len() as u64) { why_large(old, new) } else { String::new() }
    }

    fn gzip(text: String) -> Vec<u8> {
        let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::none());
        encoder.write_all(text.as_bytes()).unwrap();
        encoder.finish().unwrap()
    }

    #[test]
    fn each_cause_of_a_large_patch_is_named() {
        let list = rows(1, |_| String::new());
        let mut sorted = list.clone();
        sorted.sort();
        assert_eq!(advice(list.concat(), list[1..].concat()), "");
        assert!(advice(list.concat(), sorted.concat()).contains("sort them"));
        assert!(advice(gzip(list.concat()), gzip(sorted.concat())).contains("sort them"));
        assert!(advice(list.concat(), rows(2, |_| String::new()).concat()).contains("much of the content"));

        let timed = |seed: u64| rows(1, |row| format!(",{}", fastrand::Rng::with_seed(seed + row as u64).u16(..)));
        assert!(advice(timed(0).concat(), timed(1 << 20).concat()).contains("export times"));

        let noise = |seed: u64| {
            let mut bytes = vec![0; 50_000];
            fastrand::Rng::with_seed(seed).fill(&mut bytes);
            bytes
        };
        assert!(advice(noise(1), noise(2)).contains("encrypted"));

        type Form = fn(String) -> Vec<u8>;
        let forms: [Form; 4] = [
            |text| format!(r#"{{"list": "{}"}}"#, text.replace('/', r"\/")).into(),
            |text| format!(r#"{{"list": "{}"}}"#, text.replace('+', r"\u002B")).into(),
            |text| format!("<list>{}</list>", text.replace('+', "&#43;")).into(),
            |text| text.encode_utf16().flat_map(u16::to_be_bytes).collect(),
        ];
        for form in forms {
            let hidden = |bytes: &[u8]| form(base64::Engine::encode(&base64::prelude::BASE64_STANDARD, bytes));
            assert!(advice(hidden(&noise(1)), hidden(&noise(1)[1..])).contains("base64 is escaped"));
        }
        let (wide, other) = (forms[3], rows(2, |_| String::new()).concat());
        let encoded = |text: &str| wide(base64::Engine::encode(&base64::prelude::BASE64_STANDARD, text));
        assert!(advice(encoded(&other), encoded(&other[1..])).contains("base64 is escaped"));
        assert!(advice(wide(list.concat().replace(',', "")), wide(other.replace(',', ""))).contains("much of the"));

        let bzip2 = |text: String| {
            let mut encoder = bzip2::write::BzEncoder::new(Vec::new(), bzip2::Compression::best());
            encoder.write_all(text.as_bytes()).unwrap();
            encoder.finish().unwrap()
        };
        assert!(advice(bzip2(list.concat()), bzip2(list[1..].concat())).contains("bzip2 hides"));

        let two_frames = |rows: &[String]| zstd::encode_all(rows.concat().as_bytes(), 1).unwrap().repeat(2);
        assert!(advice(two_frames(&list), two_frames(&sorted)).contains("cannot repeat the zstd"));
    }
}
