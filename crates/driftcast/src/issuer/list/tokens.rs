//! The file that says which services may use the write API, and `list token`. It has only the tokens' hashes.

use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use driftcast_core::{ClassName, sha256};
use driftcast_store::disk::parent;
use driftcast_store::{Disk, RealDisk, Wait};
use serde::{Deserialize, Serialize};

use crate::files;
use crate::issuer::{entropy, print_done};

/// A week of one service's urgent changes at this rate crosses a 4 kbit/s beam within ten minutes.
pub(super) const USUAL_QUOTA: usize = 1_000;
const MAX_FILE_BYTES: u64 = 1_000_000;
/// It lets a scanner for secrets know a token.
const TOKEN_START: &str = "dct_";

/// What one service may do.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Grant {
    #[serde(skip)]
    pub service: String,
    /// Of each of its tokens. It has two while one replaces the other.
    sha256: Vec<String>,
    #[serde(default)]
    pub add: Vec<ClassName>,
    #[serde(default)]
    pub remove: Vec<ClassName>,
    #[serde(default = "usual_quota")]
    pub urgent_per_day: usize,
}

fn usual_quota() -> usize {
    USUAL_QUOTA
}

/// The grants, by the hashes of their tokens. The time of a lookup thus says nothing of a token.
pub(super) struct Tokens(HashMap<[u8; 32], Arc<Grant>>);

impl Tokens {
    pub fn read(path: &Path) -> Result<Self> {
        read_text(path).and_then(|text| Self::parse(&text)).with_context(|| format!("tokens file {}", path.display()))
    }

    fn parse(text: &str) -> Result<Self> {
        let mut tokens = HashMap::new();
        // A service's name follows the rules of a class's, so it is safe in any log.
        for (name, grant) in toml::from_str::<BTreeMap<String, Grant>>(text)? {
            let grant = Arc::new(Grant { service: service_name(&name)?, ..grant });
            for hash in &grant.sha256 {
                let hash = hex::FromHex::from_hex(hash).ok();
                let hash = hash.with_context(|| format!("a sha256 of {name} is not 64 hexadecimal digits"))?;
                if let Some(other) = tokens.insert(hash, grant.clone()).filter(|other| other.service != name) {
                    bail!("{name} and {} have the same token, so the log could not tell them apart", other.service);
                }
            }
        }
        Ok(Self(tokens))
    }

    pub fn grant(&self, token: &[u8]) -> Option<Arc<Grant>> {
        self.0.get(&sha256(token)).cloned()
    }
}

fn read_text(path: &Path) -> Result<String> {
    files::read_text(path, MAX_FILE_BYTES)
}

fn service_name(text: &str) -> Result<String> {
    let is_fit = text.parse::<ClassName>().is_ok_and(|name| name.list_of().is_none());
    ensure!(is_fit, "{text:?} is not a service's name: use 1 to 32 letters, digits, dots, dashes or underscores");
    Ok(text.into())
}

#[derive(Debug, Args)]
#[command(group = clap::ArgGroup::new("rights").required(true).multiple(true))]
pub struct TokenArgs {
    /// The file for `issuer run --write-tokens`; it is made if need be
    tokens: PathBuf,

    /// The name by which the log knows the service
    #[arg(value_parser = service_name)]
    service: String,

    /// The lists to which it may add
    #[arg(long, value_name = "CLASS,...", value_delimiter = ',', group = "rights")]
    add: Vec<ClassName>,

    /// The lists from which it may remove
    #[arg(long, value_name = "CLASS,...", value_delimiter = ',', group = "rights")]
    remove: Vec<ClassName>,

    /// How many urgent changes it may make to each list in 24 hours; further ones travel as bulk
    #[arg(long, value_name = "COUNT", default_value_t = USUAL_QUOTA)]
    urgent_per_day: usize,
}

impl TokenArgs {
    pub fn run(self) -> Result<()> {
        let Self { tokens: path, service, add, remove, urgent_per_day } = self;
        let (token, named) = (format!("{TOKEN_START}{}", hex::encode(entropy())), path.display().to_string());
        // Two commands at once must not each write the file without the other's service.
        let _lock = RealDisk.lock(parent(&path), Wait::UntilFree).with_context(|| format!("cannot write {named}"))?;
        let old = if path.exists() { Tokens::read(&path).and_then(|_| read_text(&path))? } else { String::new() };
        ensure!(
            !toml::from_str::<toml::Table>(&old)?.contains_key(&service),
            "{named} has {service} already. To give it a new token, delete its section first"
        );
        let hashes = vec![hex::encode(sha256(token.as_bytes()))];
        let grant = Grant { service: String::new(), sha256: hashes, add, remove, urgent_per_day };
        let section = toml::to_string(&BTreeMap::from([(&service, grant)]))?;
        files::write(&path, format!("{}\n\n{section}", old.trim_end()).trim_start().into())?;
        print_done(&format!("{named} has {service}"), &token)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mistake_in_the_file_is_named() {
        let hash = hex::encode(sha256(b"secret"));
        let section = |name: &str, rest: &str| format!("[{name}]\r\nsha256 = [\"{hash}\"]\r\n{rest}\r\n");
        let grant = Tokens::parse(&section("fuel", "add = [\"cards\"]")).unwrap().grant(b"secret").unwrap();
        assert_eq!((&*grant.service, grant.add.len(), grant.remove.len(), grant.urgent_per_day), ("fuel", 1, 0, 1000));
        for (file, cause) in [
            (section("fuel", "") + &section("gate", ""), "the same token"),
            (section("fuel", "adds = []"), "adds"),
            (section("\"user:ann\"", ""), "not a service's name"),
            ("[fuel]\nsha256 = [\"secret\"]".into(), "64 hexadecimal digits"),
        ] {
            assert!(Tokens::parse(&file).err().unwrap().to_string().contains(cause), "{cause}");
        }
    }
}
