//! Reads a bundle as Open Policy Agent does, for the issuer's guard and for a device's API.

use std::collections::BTreeSet;
use std::fmt;
use std::io::{BufRead, BufReader, Read};

use driftcast_format::statement::OpaClass;
use flate2::bufread::MultiGzDecoder;
use serde::de::{DeserializeOwned, Deserializer, Error, IgnoredAny, MapAccess, Unexpected, Visitor};

use crate::{MAX_UNPACKED_BYTES, tarball};

/// The magic number, and the only compression method that gzip has.
pub const GZIP_START: [u8; 3] = [0x1f, 0x8b, 8];
/// A file of data that is longer than this is not empty, whatever it holds.
const MAX_EMPTY_DATA_BYTES: u64 = 64;

/// A device keeps the names of a class's data, which a thief could make up at will.
pub const MAX_DATA_NAMES: usize = 64;
const MAX_NAME_BYTES: usize = 128;

/// What OPA makes of a bundle.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Archive {
    /// The paths that it claims, or `None` if it claims all data.
    pub roots: Option<Vec<String>>,
    /// Whether it patches the data that OPA has, and does not replace that.
    pub is_delta: bool,
    /// Whether it has a signature for OPA to verify.
    pub is_signed: bool,
    /// Whether it has rules or data.
    pub has_policy: bool,
    /// Whether it has any file. OPA takes even a bundle of no bytes, as one that claims all data.
    pub has_files: bool,
}

impl Archive {
    /// `None` if OPA could not read it. It may be gzipped, since a device's API gzips what is not.
    pub fn read(bundle: impl BufRead) -> Option<Self> {
        unzipped(bundle, Self::read_tar)
    }

    /// The names directly under `data` at which a bundle has any data. `None` unless they are certain, plain and few.
    pub fn data_names(bundle: impl BufRead) -> Option<BTreeSet<String>> {
        let mut names = Names::default();
        let mut read = |path: &[u8], content: &mut dyn Read| {
            let path = String::from_utf8_lossy(path);
            let path = path.trim_start_matches(['.', '/']);
            match (path.split_once('/'), path.rsplit('/').next()?) {
                (_, "patch.json") => None,
                (_, name) if !["data.json", "data.yaml", "data.yml"].contains(&name) => Some(()),
                (Some((folder, rest)), _) if !rest.contains("..") => names.add(folder.into()),
                (None, "data.json") => {
                    serde_json::Deserializer::from_reader(BufReader::new(content)).deserialize_map(&mut names).ok()
                }
                _ => None,
            }
        };
        unzipped(bundle, |tar| tarball::walk(&mut tar.take(MAX_UNPACKED_BYTES), |it| read(&it.path, it.content)))?;
        Some(names.0)
    }

    /// The kinds of a class that has had only this bundle.
    pub fn kind(&self) -> OpaClass {
        OpaClass { has_roots: self.roots.is_some(), is_signed: self.is_signed, ..OpaClass::default() }
    }

    /// OPA knows a file by the end of its name, in any folder, and a later file overrides what an earlier one has set.
    fn read_tar(tar: &mut dyn Read) -> Option<Self> {
        let (mut found, mut roots) = (Self::default(), None::<Vec<Option<String>>>);
        let (mut patches, mut signatures) = (None::<Vec<IgnoredAny>>, None::<IgnoredAny>);
        tarball::walk(&mut tar.take(MAX_UNPACKED_BYTES), |member| {
            if !member.kind.is_file() {
                return Some(());
            }
            found.has_files = true;
            let (path, entry) = (String::from_utf8_lossy(&member.path), member.content);
            match path.rsplit('/').next()? {
                name if name.ends_with(".manifest") => read_member(entry, "roots", &mut roots)?,
                name if name.ends_with("signatures.json") => read_member(entry, "signatures", &mut signatures)?,
                "patch.json" => read_member(entry, "data", &mut patches)?,
                "data.json" => {
                    found.has_policy |= !path.trim_start_matches(['.', '/']).eq("data.json") || has_data(entry)
                }
                "data.yaml" | "data.yml" | "policy.wasm" | "plan.json" => found.has_policy = true,
                name => found.has_policy |= name.ends_with(".rego"),
            }
            Some(())
        })?;
        let trimmed = |root: Option<String>| root.unwrap_or_default().trim_matches('/').to_owned();
        let roots = roots.map(|roots| roots.into_iter().map(trimmed).collect::<Vec<_>>());
        Some(Self {
            roots: roots.filter(|roots| !roots.iter().any(String::is_empty)),
            is_delta: patches.is_some_and(|patches| !patches.is_empty()),
            is_signed: signatures.is_some(),
            ..found
        })
    }
}

fn unzipped<T>(mut bundle: impl BufRead, read: impl FnOnce(&mut dyn Read) -> Option<T>) -> Option<T> {
    match bundle.fill_buf().ok()?.starts_with(&GZIP_START) {
        true => read(&mut MultiGzDecoder::new(bundle)),
        false => read(&mut bundle),
    }
}

#[derive(Default)]
struct Names(BTreeSet<String>);

impl Names {
    /// A root cannot stand for every name, and `system` is OPA's own.
    fn add(&mut self, name: String) -> Option<()> {
        let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-".contains(&byte));
        let is_root = is_plain && (1..=MAX_NAME_BYTES).contains(&name.len()) && name != "system";
        self.0.insert(name);
        (is_root && self.0.len() <= MAX_DATA_NAMES).then_some(())
    }
}

impl<'de> Visitor<'de> for &mut Names {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object with a few plain names")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut object: A) -> Result<(), A::Error> {
        while let Some((name, IgnoredAny)) = object.next_entry()? {
            self.add(name).ok_or_else(|| A::Error::invalid_value(Unexpected::Map, &self))?;
        }
        Ok(())
    }
}

fn has_data(json: impl Read) -> bool {
    let object = serde_json::from_reader::<_, serde_json::Map<_, _>>(json.take(MAX_EMPTY_DATA_BYTES));
    !object.is_ok_and(|object| object.is_empty())
}

/// Sets `value` from the member `name` of a JSON object, as Go's decoder would: names match in any case, the last one
/// wins, and whatever follows the object is ignored. Other members are skipped unread, since they may not fit the memory.
fn read_member<T: DeserializeOwned>(json: impl Read, name: &str, value: &mut T) -> Option<()> {
    serde_json::Deserializer::from_reader(BufReader::new(json)).deserialize_any(Member { name, value }).ok()
}

struct Member<'a, T> {
    name: &'a str,
    value: &'a mut T,
}

impl<'de, T: DeserializeOwned> Visitor<'de> for Member<'_, T> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_unit<E>(self) -> Result<(), E> {
        Ok(())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut object: A) -> Result<(), A::Error> {
        while let Some(key) = object.next_key::<String>()? {
            match key.to_uppercase() == self.name.to_uppercase() {
                true => *self.value = object.next_value()?,
                false => _ = object.next_value::<IgnoredAny>()?,
            }
        }
        Ok(())
    }
}
