//! Gets a passphrase or a PIN from a file, the environment or the terminal.

use std::env;
use std::fs::File;
use std::io::{IsTerminal, Read};
use std::path::Path;

use zeroize::Zeroizing;

use super::{KeyError, MAX_FILE_BYTES};
use crate::files::too_long;

pub(super) type Phrase = Zeroizing<String>;

/// The secret in the file that `VARIABLE_FILE` names, or else in `VARIABLE`.
pub(super) fn from_environment(variable: &str) -> Result<Option<Phrase>, KeyError> {
    match env::var_os(format!("{variable}_FILE")) {
        Some(path) => from_file(path.as_ref()).map(Some),
        None => Ok(env::var(variable).ok().map(Phrase::new)),
    }
}

/// The first line of a file.
pub(super) fn from_file(path: &Path) -> Result<Phrase, KeyError> {
    // With room for all of it from the start, no copy of the secret is left behind in the heap.
    let mut text = String::with_capacity(MAX_FILE_BYTES as usize + 1);
    let read = File::open(path).and_then(|file| file.take(MAX_FILE_BYTES + 1).read_to_string(&mut text));
    let read = read.and_then(|len| if len as u64 > MAX_FILE_BYTES { Err(too_long(MAX_FILE_BYTES)) } else { Ok(()) });
    read.map(|()| first_line(text)).map_err(|cause| KeyError::SecretFile { path: path.into(), cause })
}

pub(super) fn first_line(text: String) -> Phrase {
    Phrase::new(Phrase::new(text).trim_start_matches('\u{feff}').lines().next().unwrap_or_default().into())
}

/// Asks for `what` without echo. Where nobody can answer, the error says that `variable` would do.
pub(super) fn from_terminal(what: &str, variable: &'static str) -> Result<Phrase, KeyError> {
    let answer = std::io::stderr().is_terminal().then(|| rpassword::prompt_password(format!("{what}: ")).ok());
    answer.flatten().map(Phrase::new).ok_or_else(|| KeyError::NoSecret { what: what.into(), variable })
}
