//! Gets a passphrase or a PIN from a file, the environment or the terminal.

use std::env;
use std::io::IsTerminal;
use std::path::Path;

use zeroize::Zeroizing;

use super::KeyError;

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
    let text = std::fs::read_to_string(path).map_err(|cause| KeyError::SecretFile { path: path.into(), cause })?;
    Ok(first_line(text))
}

pub(super) fn first_line(text: String) -> Phrase {
    Phrase::new(Phrase::new(text).trim_start_matches('\u{feff}').lines().next().unwrap_or_default().into())
}

/// Asks for `what` without echo. Where nobody can answer, the error says that `variable` would do.
pub(super) fn from_terminal(what: &str, variable: &'static str) -> Result<Phrase, KeyError> {
    let answer = std::io::stderr().is_terminal().then(|| rpassword::prompt_password(format!("{what}: ")).ok());
    answer.flatten().map(Phrase::new).ok_or_else(|| KeyError::NoSecret { what: what.into(), variable })
}
