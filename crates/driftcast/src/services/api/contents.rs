//! What a bundle takes up in Open Policy Agent's tree of data.

use std::collections::BTreeSet;
use std::fmt;
use std::fs::File;
use std::io::{BufRead, BufReader, Read, Seek};

use anyhow::Result;
use flate2::bufread::MultiGzDecoder;
use serde::de::{DeserializeSeed, Deserializer, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Serialize};

use super::clipped::Clipped;
use crate::files::GZIP_START;

const MAX_MANIFEST_BYTES: u64 = 1_000_000;
/// Where OPA keeps what it knows of its bundles.
const OPAS_OWN: &str = "system/bundles";
/// Keys below the top matter only where another class has a root beside them. Large objects are tables, which have none.
const MAX_KEYS_AT_DEPTH: [usize; 4] = [2_000, 500, 500, 500];
const MAX_KEYS_IN_INNER_OBJECT: usize = 50;
const MAX_PATH_BYTES: usize = 256;
/// JSON may write a byte as `\u0041`.
const MAX_WRITTEN_KEY_BYTES: usize = 6 * MAX_PATH_BYTES;
const MAX_KEYS_OF_CLASS: usize = 5_000;

fn archive(mut bundle: &File) -> Result<tar::Archive<Box<dyn Read + '_>>> {
    bundle.rewind()?;
    let mut bundle = BufReader::new(bundle);
    let is_gzip = bundle.fill_buf()?.starts_with(&GZIP_START);
    Ok(tar::Archive::new(if is_gzip { Box::new(MultiGzDecoder::new(bundle)) } else { Box::new(bundle) }))
}

/// `None` if the bundle claims everything.
pub fn roots(bundle: &File) -> Result<Option<Vec<String>>> {
    #[derive(Deserialize)]
    struct Manifest {
        roots: Option<Vec<String>>,
    }
    for entry in archive(bundle)?.entries()? {
        let entry = entry?;
        if entry.path()?.ends_with(".manifest") {
            let Manifest { roots } = serde_json::from_reader(BufReader::new(entry.take(MAX_MANIFEST_BYTES)))?;
            let roots = roots.map(|roots| roots.iter().map(|root| root.trim_matches('/').into()).collect::<Vec<_>>());
            return Ok(roots.filter(|roots| !roots.iter().any(String::is_empty)));
        }
    }
    Ok(None)
}

/// The paths of the first levels of some data, written as roots are.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Keys(BTreeSet<String>);

impl Keys {
    /// As far as the bundle can be read. Of a file in YAML, only the folder is known.
    pub fn of(bundle: &File) -> Self {
        let mut found = Found::default();
        let _ = found.read(bundle);
        Self(found.by_depth.into_iter().flatten().collect())
    }

    /// With as many of the `earlier` as there is room for, since OPA may refuse the later bundle.
    pub fn after(mut self, earlier: &Self) -> Self {
        let room = MAX_KEYS_OF_CLASS.saturating_sub(self.0.len());
        let kept: Vec<_> = earlier.0.difference(&self.0).take(room).cloned().collect();
        self.0.extend(kept);
        self
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The widest of these paths that overlap none of the `taken` roots.
    pub fn roots_beside(&self, mut taken: Vec<String>) -> Vec<String> {
        taken.push(OPAS_OWN.into());
        let holds = |outer: &str, inner: &str| {
            inner.strip_prefix(outer).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
        };
        let is_free = |path: &str| !taken.iter().any(|root| holds(root, path) || holds(path, root));
        let is_widest = |path: &str| path.rsplit_once('/').is_none_or(|(parent, _)| !is_free(parent));
        self.0.iter().filter(|path| is_free(path) && is_widest(path)).cloned().collect()
    }
}

#[derive(Default)]
struct Found {
    by_depth: [BTreeSet<String>; MAX_KEYS_AT_DEPTH.len()],
}

impl Found {
    fn read(&mut self, bundle: &File) -> Result<()> {
        for entry in archive(bundle)?.entries()? {
            let entry = entry?;
            let name = String::from_utf8_lossy(&entry.path_bytes()).into_owned();
            let (folders, file) = name.rsplit_once('/').unwrap_or(("", &name));
            if !["data.json", "data.yaml", "data.yml"].contains(&file) {
                continue;
            }
            let mut folders = folders.split('/').filter(|folder| !["", "."].contains(folder));
            let path = folders.try_fold(String::new(), |path, folder| self.add(&path, folder));
            if let Some(path) = path.filter(|_| file == "data.json") {
                let json = BufReader::new(Clipped::new(BufReader::new(entry), MAX_WRITTEN_KEY_BYTES));
                Value { found: self, path }.deserialize(&mut serde_json::Deserializer::from_reader(json))?;
            }
        }
        Ok(())
    }

    /// Returns the key's path, if it is kept.
    fn add(&mut self, parent: &str, key: &str) -> Option<String> {
        let key = key.replace('%', "%25").replace('/', "%2F");
        let path = if parent.is_empty() { key } else { format!("{parent}/{key}") };
        let depth = path.matches('/').count();
        let known = self.by_depth.get_mut(depth)?;
        let is_root = (1..=MAX_PATH_BYTES).contains(&path.len()) && !path.ends_with('/');
        if is_root && known.len() < MAX_KEYS_AT_DEPTH[depth] {
            known.insert(path.clone());
        }
        known.contains(&path).then_some(path)
    }
}

/// Notes the keys of the JSON value at `path` as it goes by, since the whole may not fit the memory.
struct Value<'a> {
    found: &'a mut Found,
    path: String,
}

impl<'de> DeserializeSeed<'de> for Value<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, json: D) -> Result<(), D::Error> {
        json.deserialize_any(self)
    }
}

macro_rules! has_no_keys {
    ($($visit:ident($($kind:ty)?)),*) => {$(
        fn $visit<E>(self $(, _: $kind)?) -> Result<(), E> {
            Ok(())
        }
    )*};
}

impl<'de> Visitor<'de> for Value<'_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("any value")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut object: A) -> Result<(), A::Error> {
        let mut count = 0;
        while let Some(key) = object.next_key::<String>()? {
            count += 1;
            let is_wanted = self.path.is_empty() || count <= MAX_KEYS_IN_INNER_OBJECT;
            match is_wanted.then(|| self.found.add(&self.path, &key)).flatten() {
                Some(path) => object.next_value_seed(Value { found: self.found, path })?,
                None => _ = object.next_value::<IgnoredAny>()?,
            }
        }
        Ok(())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, list: A) -> Result<(), A::Error> {
        IgnoredAny.visit_seq(list).map(drop)
    }

    has_no_keys!(visit_unit(), visit_bool(bool), visit_i64(i64), visit_u64(u64), visit_f64(f64), visit_str(&str));
}
