//! PKCS#11 URIs (RFC 7512): which module, token and key they name, and where their PIN is.

use std::env::{self, consts::ARCH};
use std::fmt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, percent_encode};

use super::KeyError;
use super::prompt::{self, Phrase};

pub(super) const SCHEME: &str = "pkcs11:";
/// The attributes that name a key. The others in a path name its token.
pub(super) const OF_KEY: [&str; 3] = ["id", "object", "type"];
/// The module that stands for all those that are registered with p11-kit.
const DEFAULT_MODULE: &str = "p11-kit-proxy.so";

/// A well-formed PKCS#11 URI. It is shown and stored without its `pin-value`.
#[derive(Clone)]
pub(super) struct Uri(Phrase);

impl fmt::Display for Uri {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.edited(&["pin-value"], &[]).0)
    }
}

impl Uri {
    /// For a URI that a key's file has kept, which must go on working.
    pub fn parse_stored(text: &str) -> Result<Self, KeyError> {
        // The parser's own message quotes the URI, which may hold a PIN, above its last line.
        let cause = |error: pk11_uri_parser::PK11URIError| error.to_string().lines().last().unwrap_or_default().into();
        pk11_uri_parser::parse(text).map_err(|error| KeyError::BadUri(cause(error)))?;
        Ok(Self(Phrase::new(text.into())))
    }

    /// Also refuses what is well-formed but unsafe or ambiguous.
    pub fn parse(text: &str) -> Result<Self, KeyError> {
        let uri = Self::parse_stored(text)?;
        // Inside another attribute, a PIN would be shown and stored with it.
        let flaw = if uri.to_string().to_ascii_lowercase().contains("pin-value") {
            "pin-value must be an attribute of its own, after the only `?` or an `&` that follows it"
        } else if uri.text("module-path").is_some_and(|path| !path.starts_with('/')) {
            "module-path must be absolute"
        } else if uri.text("pin-value").is_some() && uri.text("pin-source").is_some() {
            "it has both pin-value and pin-source"
        } else if uri.text("type").is_some_and(|kind| kind != "private" && kind != "public") {
            "its type must be private or public, since it names a key pair"
        } else {
            return Ok(uri);
        };
        Err(KeyError::BadUri(flaw.into()))
    }

    /// The attributes of the path and of the query, each as `name=value`.
    fn parts(&self) -> [impl Iterator<Item = &str>; 2] {
        let (path, query) = self.0[SCHEME.len()..].split_once('?').unwrap_or((&self.0[SCHEME.len()..], ""));
        [(path, ';'), (query, '&')]
            .map(|(all, between)| all.split(between).map(str::trim).filter(|one| one.contains('=')))
    }

    /// The decoded value of an attribute.
    pub fn bytes(&self, name: &str) -> Option<Vec<u8>> {
        let value = self.parts().into_iter().flatten().find_map(|part| part.strip_prefix(name)?.strip_prefix('='))?;
        Some(percent_decode_str(value).collect())
    }

    fn text(&self, name: &str) -> Option<String> {
        self.bytes(name).map(|value| String::from_utf8_lossy(&value).into())
    }

    /// Whether the path agrees with a token whose properties `actual` gives. An unknown attribute matches nothing.
    pub fn matches_token(&self, actual: impl Fn(&str) -> Option<String>) -> bool {
        let [path, _] = self.parts();
        let numbers =
            |text: &str| text.split('.').chain(["0"]).take(2).map(|n| n.parse::<u64>().ok()).collect::<Vec<_>>();
        let agrees = |name: &str| match (self.text(name), actual(name)) {
            (Some(wanted), Some(actual)) if ["slot-id", "library-version"].contains(&name) => {
                numbers(&wanted) == numbers(&actual)
            }
            (wanted, actual) => wanted == actual,
        };
        path.filter_map(|part| Some(part.split_once('=')?.0)).filter(|name| !OF_KEY.contains(name)).all(agrees)
    }

    /// The URI without the attributes that `removed` lists, and with those of `added` that its path then lacks.
    pub fn edited(&self, removed: &[&str], added: &[(&str, &[u8])]) -> Self {
        let is_kept = |part: &&str| part.split_once('=').is_some_and(|(name, _)| !removed.contains(&name));
        let [mut path, query] = self.parts().map(|parts| parts.filter(is_kept).map(String::from).collect::<Vec<_>>());
        for (name, value) in added.iter().filter(|(name, _)| removed.contains(name) || self.bytes(name).is_none()) {
            path.push(format!("{name}={}", percent_encode(value, NON_ALPHANUMERIC).to_string().replace("%2D", "-")));
        }
        let mark = if query.is_empty() { "" } else { "?" };
        Self(Phrase::new(format!("{SCHEME}{}{mark}{}", path.join(";"), query.join("&"))))
    }

    /// The file of the module. A bare file name is left to the dynamic loader's search.
    pub fn module(&self) -> PathBuf {
        let path = self.text("module-path").map(PathBuf::from);
        let Some(name) = self.text("module-name").filter(|_| path.as_ref().is_none_or(|path| path.is_dir())) else {
            return path.map_or(DEFAULT_MODULE.into(), |path| only_module_in(&path).unwrap_or(path));
        };
        // A module's name has neither the system's affixes nor a fixed case.
        let names = [format!("lib{name}.so"), format!("{name}.so")];
        let is_named =
            |file: &PathBuf| names.iter().any(|name| file.file_name().unwrap_or_default().eq_ignore_ascii_case(name));
        let dirs = path.clone().map_or_else(module_dirs, |dir| vec![dir]);
        let mut files = dirs.iter().flat_map(std::fs::read_dir).flatten().flatten().map(|entry| entry.path());
        files.find(is_named).unwrap_or_else(|| path.unwrap_or_default().join(&names[1]))
    }

    /// The PIN that the URI has or points to.
    pub fn pin(&self) -> Result<Option<Phrase>, KeyError> {
        let Some(source) = self.text("pin-source").filter(|_| self.bytes("pin-value").is_none()) else {
            return Ok(self.text("pin-value").map(Phrase::new));
        };
        let Some(program) = source.strip_prefix('|').filter(|program| program.starts_with('/')) else {
            let path = ["file://localhost", "file://", "file:"].iter().find_map(|start| source.strip_prefix(start));
            return prompt::from_file(path.unwrap_or(&source).as_ref()).map(Some);
        };
        let run = Command::new(program).stdin(Stdio::null()).stderr(Stdio::inherit()).output();
        let printed = run.and_then(|run| match run.status.success() {
            true => String::from_utf8(run.stdout).map_err(std::io::Error::other),
            false => Err(std::io::Error::other(format!("it ended with {}", run.status))),
        });
        printed.map(prompt::first_line).map(Some).map_err(|cause| KeyError::SecretFile { path: program.into(), cause })
    }
}

/// RFC 7512 lets `module-path` name a directory of modules.
fn only_module_in(dir: &Path) -> Option<PathBuf> {
    let files = std::fs::read_dir(dir).ok()?.flatten().map(|entry| entry.path());
    let modules: Vec<_> = files.filter(|file| file.extension().is_some_and(|extension| extension == "so")).collect();
    <[_; 1]>::try_from(modules).ok().map(|[module]| module)
}

/// Where modules are installed, in the order in which they are searched.
fn module_dirs() -> Vec<PathBuf> {
    let libraries =
        [&format!("/usr/lib/{ARCH}-linux-gnu"), "/usr/lib64", "/usr/lib", "/usr/local/lib"].map(PathBuf::from);
    let installed = libraries.iter().flat_map(|dir| ["pkcs11", "softhsm", ""].map(|below| dir.join(below)));
    let chosen = env::var_os("LD_LIBRARY_PATH").unwrap_or_default();
    env::split_paths(&chosen).filter(|dir| Path::is_absolute(dir)).chain(installed).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_attribute_of_the_path_must_agree_with_the_token() {
        let token =
            [("token", "our fleet"), ("slot-description", "Reader"), ("slot-id", "7"), ("library-version", "3.0")];
        let actual = |name: &str| token.iter().find(|(known, _)| *known == name).map(|(_, value)| value.to_string());
        let matches = |rest: &str| Uri::parse(&format!("pkcs11:{rest}")).unwrap().matches_token(actual);
        for rest in ["", "token=our%20fleet;object=a", "slot-id=007;library-version=3", "slot-id=7?x-vendor=1"] {
            assert!(matches(rest), "{rest}");
        }
        for rest in ["token=", "slot-description=Other", "library-version=3.1", "slot-id=70", "slot-id=7;x-vendor=1"] {
            assert!(!matches(rest), "{rest}");
        }
    }

    #[test]
    fn a_module_is_found_by_its_name_without_affixes_or_case() {
        let dir = tempfile::tempdir().unwrap();
        for (name, file) in [("vendor", "libVendor.so"), ("OPENSC-pkcs11", "opensc-pkcs11.so")] {
            std::fs::write(dir.path().join(file), "").unwrap();
            let uri = Uri::parse(&format!("pkcs11:?module-name={name}&module-path={}", dir.path().display()));
            assert_eq!(uri.unwrap().module(), dir.path().join(file));
        }
    }

    #[test]
    fn a_directory_with_one_module_needs_no_name() {
        let dir = tempfile::tempdir().unwrap();
        std::fs::write(dir.path().join("libvendor.so"), "").unwrap();
        let uri = Uri::parse(&format!("pkcs11:?module-path={}", dir.path().display()));
        assert_eq!(uri.unwrap().module(), dir.path().join("libvendor.so"));
    }

    #[test]
    fn a_pin_after_a_wrong_separator_is_refused_and_not_shown() {
        for start in ["?module-path=/a.so;", "?module-path=/a.so?", "token=a&", "token=a,"] {
            let error = Uri::parse(&format!("pkcs11:{start}pin-value=987654")).err().unwrap();
            assert!(!error.to_string().contains("987654"), "{error}");
        }
    }

    #[test]
    fn an_unsafe_uri_is_refused_unless_a_key_file_already_has_it() {
        for text in ["pkcs11:?module-path=a.so", "pkcs11:?pin-value=1&pin-source=/pin", "pkcs11:type=cert"] {
            assert!(Uri::parse(text).is_err() && Uri::parse_stored(text).is_ok(), "{text}");
        }
    }
}
