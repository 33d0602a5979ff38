//! What an operator can run in place of an urgent rollback or halt that was refused.

use anyhow::{Error, anyhow};
use driftcast_issuer::IssuerError;

/// If the rollback was refused for a revocation that may be unheard, adds the commands that would be accepted.
pub(super) fn explain(error: Error) -> Error {
    let Some(&IssuerError::MayUndo { allows_routine, .. }) = error.downcast_ref() else { return error };
    let mut words: Vec<_> = std::env::args_os().map(|word| word.to_string_lossy().into_owned()).collect();
    let mut lines = vec![format!("{error}.")];
    // A config may have asked for the urgency, and `--undo` is accepted only beside `--urgent`.
    let can_drop_urgent = words.iter().any(|it| it == "--urgent") && !words.iter().any(|it| it.starts_with("--undo"));
    if allows_routine && can_drop_urgent {
        lines.push("To go back as routine traffic, while devices that have such a revocation keep it:".into());
        lines.push(for_shell(words.iter().filter(|word| *word != "--urgent")));
    }
    let end_of_flags = words.iter().position(|word| word == "--").unwrap_or(words.len());
    words.insert(end_of_flags, "--unheard".into());
    lines.push("To go back urgently on every device, even if that undoes a revocation:".into());
    lines.push(for_shell(words.iter()));
    lines.push("Or publish a file that has every revocation, with --urgent".into());
    anyhow!(lines.join("\n"))
}

fn for_shell<'a>(words: impl Iterator<Item = &'a String>) -> String {
    format!("  {}", shlex::try_join(words.map(String::as_str)).expect("no argument of a program has a zero byte"))
}
