//! Checks that stop a publication which is probably a mistake.
//!
//! A bundle goes to everyone in range and cannot be called back, so each check refuses, and has a flag that
//! says that the operator means it. Those in [`opa`] are part of every decision, and have none.

mod blank;
mod containers;
pub(crate) mod edits;
mod encodings;
mod lines;
pub mod opa;
mod private_keys;
mod streams;
#[cfg(test)]
mod tests;
mod words;

use driftcast_archive::MAX_UNPACKED_BYTES;
pub use driftcast_archive::tarball;
use driftcast_format::ClassName;

use containers::{MAX_DEPTH, MAX_NESTED_BYTES};

/// A bundle that is about to be published, and what the issuer has published before.
#[derive(Clone, Copy, Debug)]
pub struct Candidate<'a> {
    /// The class under which it would be published.
    pub class: &'a ClassName,
    /// The bytes that would be signed.
    pub bundle: &'a [u8],
    /// The length of the class's newest bundle, if the issuer knows one.
    pub previous_len: Option<u64>,
    /// Every class that the issuer knows.
    pub classes: &'a [ClassName],
}

/// The refusals that the operator has waived.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Allow {
    /// This also spares the search for keys.
    pub private_key: bool,
    /// This also allows an empty bundle.
    pub shrink: bool,
    /// Allows a new class whose name is nearly that of another.
    pub similar_class: bool,
}

impl Allow {
    /// Waives every refusal.
    pub const ALL: Self = Self { private_key: true, shrink: true, similar_class: true };
}

/// Why a publication looks like a mistake.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum Refusal {
    #[error(
        "the bundle holds a private key ({form}{}), and anyone in range can read a bundle; \
         pass --allow-private-key if that is meant",
        inside.iter().map(|container| format!(", inside {container}")).collect::<String>()
    )]
    PrivateKey {
        form: &'static str,
        /// The containers around the key, innermost first.
        inside: Vec<String>,
    },
    #[error(
        "the bundle unpacks to over {MAX_UNPACKED_BYTES} bytes or over {MAX_DEPTH} layers, or has a packed member of over \
         {MAX_NESTED_BYTES} bytes, so it cannot be searched for private keys; pass --allow-private-key to publish \
         it unsearched"
    )]
    Unsearchable,
    #[error(
        "the bundle cannot be searched for private keys, since part of it ({0}) is damaged or packed in a way that \
         this program does not open; pass --allow-private-key to publish it unsearched"
    )]
    Unopened(String),
    #[error("the bundle is empty, which would clear {0} on every device; pass --allow-shrink if that is meant")]
    Empty(ClassName),
    #[error("{class} would shrink by over 90%, from {from} bytes to {to}; pass --allow-shrink if that is meant")]
    Shrink { class: ClassName, from: u64, to: u64 },
    #[error("there is no class {new}, but there is {existing}; pass --allow-similar-class to make a new class")]
    SimilarClass { new: ClassName, existing: ClassName },
}

/// Refuses a publication that is probably a mistake, unless `allow` says that it is meant.
pub fn check(candidate: &Candidate<'_>, allow: Allow) -> Result<(), Refusal> {
    if !allow.similar_class {
        check_name(candidate)?;
    }
    if !allow.shrink {
        check_size(candidate)?;
    }
    if !allow.private_key {
        containers::search(candidate.bundle, private_keys::find)?;
    }
    Ok(())
}

fn check_name(&Candidate { class, classes, .. }: &Candidate<'_>) -> Result<(), Refusal> {
    let plain = |name: &ClassName| name.as_str().to_ascii_lowercase().replace(['.', '-', '_'], "");
    let is_like = |other: &&ClassName| {
        let (new, other) = (plain(class), plain(other));
        new == other || new.strip_suffix('s') == Some(&other) || other.strip_suffix('s') == Some(&new)
    };
    match classes.iter().find(is_like) {
        Some(existing) if !classes.contains(class) => {
            Err(Refusal::SimilarClass { new: class.clone(), existing: existing.clone() })
        }
        _ => Ok(()),
    }
}

fn check_size(&Candidate { class, bundle, previous_len, .. }: &Candidate<'_>) -> Result<(), Refusal> {
    let to = bundle.len() as u64;
    match previous_len {
        _ if blank::is_blank(bundle) => Err(Refusal::Empty(class.clone())),
        Some(from) if 10 * to < from => Err(Refusal::Shrink { class: class.clone(), from, to }),
        _ => Ok(()),
    }
}
