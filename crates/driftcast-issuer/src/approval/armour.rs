//! The text form of the files that people pass to each other: one PEM block, with a format number and a checksum inside.

use driftcast_format::Bytes;
use driftcast_store::sealed;
use pem::{EncodeConfig, LineEnding, Pem};
use serde::{Deserialize, Serialize};

use super::{ApprovalError, Result};

const FORMAT: u32 = 1;

pub(super) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("our types always serialise")
}

pub(super) fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(|_| ApprovalError::Damaged)
}

/// A value, and what later programs have put after it.
pub(super) fn decode_extended<'a, T: Deserialize<'a>, U: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, Option<U>)> {
    let (value, rest) = postcard::take_from_bytes(bytes).map_err(|_| ApprovalError::Damaged)?;
    Ok((value, (!rest.is_empty()).then(|| decode(rest)).transpose()?))
}

/// The `advice` goes in front, for a person who opens the file.
pub(super) fn wrap(label: &str, advice: &str, body: &[u8]) -> String {
    let block = Pem::new(label, sealed::seal_as(FORMAT, body));
    format!("{advice}\n\n{}", pem::encode_config(&block, EncodeConfig::new().set_line_ending(LineEnding::LF)))
}

/// The body of the first block. Mail may have quoted, indented or wrapped its lines, and put any text around it.
pub(super) fn unwrap(label: &'static str, text: &str) -> Result<Bytes> {
    let start = text.find(&format!("-----BEGIN {label}-----")).ok_or(ApprovalError::OtherKind(label))?;
    let lines =
        text[start..].split(['\r', '\n']).map(|line| line.trim_matches(|c: char| c == '>' || c.is_whitespace()));
    let mut plain = String::with_capacity(text.len() - start + 1);
    plain.extend(lines.filter(|line| !line.is_empty()).flat_map(|line| [line, "\n"]));
    let block = pem::parse(plain).map_err(|_| ApprovalError::Damaged)?;
    match sealed::unseal(&block.into_contents().into()).ok_or(ApprovalError::Damaged)? {
        (FORMAT, body) => Ok(body),
        (format, _) => Err(ApprovalError::UnknownFormat(format)),
    }
}
