//! The parts of a beam's [fountain](crate::payload::fountain).

use serde::{Deserialize, Serialize};

use super::{Part, write_nodes, write_part, write_symbols};
use crate::framing::{Framed, LABEL, NODES};
use crate::payload::fountain::Minted;
use crate::payload::{PayloadId, Span};
use crate::statement::Description;
use crate::{Version, encoding};

/// The head of a description.
pub(super) const DESCRIPTION: u8 = 0x08;
/// A part of symbols or of nodes, with the edition's tag.
pub(super) const BRANCH: u8 = 0x09;
pub(super) const SUBSCRIPTION: u8 = 0x0a;

/// Asks a wire's peer for the description and the table of each new edition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subscription {
    /// The highest edition whose table the sender has.
    pub held: Version,
    /// The largest symbol that fits the beam.
    pub symbol_size: u16,
}

impl Subscription {
    /// Appends the part to a frame.
    pub fn write(&self, out: &mut Vec<u8>) {
        write_part(out, SUBSCRIPTION, self);
    }
}

pub(super) fn take_branch(mut body: &[u8]) -> Option<Part<'_>> {
    let kind = *body.split_off_first().filter(|kind| (NODES..LABEL).contains(kind))?;
    let Framed::Branch { tag, branch } = Framed::take_branch(kind, &mut body)? else { return None };
    Some(Part::Fountain { tag, branch })
}

/// The frame of a description, which fits the smallest MTU in one piece.
pub fn description_frame(description: &Description) -> Vec<u8> {
    encoding::encode(&(DESCRIPTION, description.statement().head().bytes))
}

/// The frame of a span: its symbols if it is at height 0, and otherwise its nodes. `None` if it lies outside the tree.
pub fn branch_frame(minted: &Minted, span: &Span) -> Option<Vec<u8>> {
    let (mut body, id) = (Vec::new(), PayloadId(minted.edition.root));
    if span.height == 0 {
        write_symbols(&mut body, id, span, minted)?;
        span.at(0).for_each(|leaf| body.extend_from_slice(minted.symbol(leaf)));
    } else {
        write_nodes(&mut body, id, span, minted)?;
    }
    Some(encoding::encode(&(BRANCH, &body[..])))
}
