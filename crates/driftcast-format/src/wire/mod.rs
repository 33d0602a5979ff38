//! Frames. A frame is one or more parts end to end, and a part's first byte says what it is.

pub mod draw;
pub mod fountain;
mod hints;
pub mod nonces;
pub mod slice;

use serde::Serialize;

pub use self::hints::{
    Advert, Awaited, ClassFilter, Inventory, Lacking, LeafMap, PeerState, Priority, Request, Search, Stages, Synopsis,
    Uptake,
};
use crate::capsule::{self, Shard};
use crate::encoding;
use crate::framing::{Framed, HEAD, LABEL, NODES, PIECE, SYMBOL, SYMBOLS};
pub use crate::framing::{LABELS, MAX_PARTS};
use crate::payload::{Branch, NODE_BYTES, Nodes, PayloadId, Span};
use crate::statement::{Nonce, Statement};

/// The kinds of part that have a [body](Framed::Other).
const ADVERT: u8 = 0x01;
const REQUEST: u8 = 0x02;
const PEER_STATE: u8 = 0x05;
const SHARD: u8 = capsule::PART_KIND;

/// A wire's report leaves this much of its frame free, so that the transport can show who sent it.
pub const SEAL_BYTES: usize = 4;
/// The most symbols in one part.
pub const MAX_RUN: u32 = 255;

/// One part of a frame. Nothing in it has been checked.
#[derive(Clone, Debug)]
pub enum Part<'a> {
    /// What the sender knows.
    Advert(Advert),
    /// What the sender needs.
    Request(Request),
    /// What the two ends of a wire tell each other.
    PeerState(PeerState),
    /// The first piece of a statement.
    Head(&'a [u8]),
    /// A later piece of a statement.
    Piece(&'a [u8]),
    /// A coded piece of a small release.
    Shard(Shard<'a>),
    /// The name under which the symbols that follow are sent, so that a request can choose their sender.
    Label(u8),
    /// Symbols or tree nodes, with their proof.
    Branch {
        /// The first bytes of the payload's id.
        tag: [u8; 2],
        /// The content and its proof.
        branch: Branch<'a>,
    },
    /// The same for a beam's fountain.
    Fountain {
        /// The first bytes of the edition's root.
        tag: [u8; 2],
        /// The content and its proof.
        branch: Branch<'a>,
    },
    /// What a wire's peer needs for its own beam's fountain.
    Subscription(fountain::Subscription),
    /// A coded piece of a longer frame.
    Slice(slice::Slice<'a>),
    /// Only short frames may be reaching the sender, so it asks for slices.
    Chopped,
    /// What a guest and a gateway say about drawing symbols from a stock.
    Draw(draw::Draw),
    /// What a wire's peer wants the next heartbeats to sign.
    Nonce(Nonce),
    /// The siblings of a [`nonces::NoncePath`].
    NoncePath(&'a [Nonce]),
    /// Padding, or a part of a later format.
    Skipped,
}

impl<'a> Part<'a> {
    /// Reads the part at the front of `frame`, and moves past it. `None` means that it is malformed.
    #[inline(always)]
    pub fn take(frame: &mut &'a [u8]) -> Option<Self> {
        match Framed::take(frame)? {
            Framed::Padding => Some(Self::Skipped),
            Framed::Head(bytes) => Some(Self::Head(bytes)),
            Framed::Piece(bytes) => Some(Self::Piece(bytes)),
            Framed::Label(label) => Some(Self::Label(label)),
            Framed::Branch { tag, branch } => Some(Self::Branch { tag, branch }),
            Framed::Other { kind, mut body } => {
                // Whatever follows the fields that this format knows is skipped too.
                match kind {
                    ADVERT => encoding::take(&mut body).map(|advert| {
                        let crowd = encoding::take(&mut body).unwrap_or(0);
                        let awaited = encoding::take(&mut body).flatten();
                        Self::Advert(Advert {
                            crowd,
                            awaited,
                            rejected: encoding::take(&mut body).unwrap_or(0),
                            stages: encoding::take(&mut body).unwrap_or_default(),
                            sought: encoding::take(&mut body).unwrap_or_default(),
                            skipped: encoding::take(&mut body).unwrap_or(0),
                            ..advert
                        })
                    }),
                    REQUEST => encoding::take(&mut body).map(|request| {
                        Self::Request(Request { is_jammed: encoding::take(&mut body).unwrap_or(false), ..request })
                    }),
                    PEER_STATE => encoding::take(&mut body).map(|state| {
                        let synopsis = encoding::take(&mut body).unwrap_or_default();
                        let search = encoding::take(&mut body).unwrap_or_default();
                        Self::PeerState(PeerState { synopsis: Synopsis { search, ..synopsis }, ..state })
                    }),
                    fountain::DESCRIPTION => Some(Self::Head(body)),
                    fountain::BRANCH => fountain::take_branch(body),
                    fountain::SUBSCRIPTION => encoding::take(&mut body).map(Self::Subscription),
                    SHARD => Shard::parse(body).map(Self::Shard),
                    slice::SLICE => slice::Slice::parse(body).map(Self::Slice),
                    slice::CHOPPED => Some(Self::Chopped),
                    nonces::NONCE => encoding::take(&mut body).map(Self::Nonce),
                    nonces::PATH => nonces::take_path(body),
                    draw::DRAW => Some(draw::take(body)),
                    _ => Some(Self::Skipped),
                }
            }
        }
    }
}

/// Whether a frame seems to carry symbols or tree nodes, judged by its first byte alone.
#[doc(hidden)]
pub fn starts_with_symbols(frame: &[u8]) -> bool {
    frame.first().is_some_and(|kind| (NODES..LABEL + LABELS).contains(kind))
}

/// The parts of a frame, up to the first that is malformed.
pub fn parts(mut frame: &[u8]) -> impl Iterator<Item = Part<'_>> {
    std::iter::from_fn(move || Part::take(&mut frame)).fuse()
}

impl Advert {
    /// Appends the part to a frame.
    pub fn write(&self, out: &mut Vec<u8>) {
        match (self.crowd, self.awaited) {
            (crowd, awaited) if self.skipped != 0 => {
                write_part(out, ADVERT, &(self, crowd, awaited, self.rejected, self.stages, self.sought, self.skipped))
            }
            (crowd, awaited) if self.sought != ClassFilter::NONE => {
                write_part(out, ADVERT, &(self, crowd, awaited, self.rejected, self.stages, self.sought))
            }
            (crowd, awaited) if self.stages != Stages::default() => {
                write_part(out, ADVERT, &(self, crowd, awaited, self.rejected, self.stages))
            }
            (crowd, awaited) if self.rejected != 0 => write_part(out, ADVERT, &(self, crowd, awaited, self.rejected)),
            (0, None) => write_part(out, ADVERT, self),
            (crowd, None) => write_part(out, ADVERT, &(self, crowd)),
            (crowd, awaited) => write_part(out, ADVERT, &(self, crowd, awaited)),
        }
    }
}

impl Request {
    /// Appends the part to a frame.
    pub fn write(&self, out: &mut Vec<u8>) {
        match self.is_jammed {
            false => write_part(out, REQUEST, self),
            true => write_part(out, REQUEST, &(self, true)),
        }
    }

    /// The length of the part.
    pub fn size(&self) -> usize {
        let size = encoding::size(self) + usize::from(self.is_jammed);
        1 + encoding::size(&size) + size
    }
}

impl PeerState {
    /// Appends the part to a frame.
    pub fn write(&self, out: &mut Vec<u8>) {
        match self.synopsis.search == Search::default() {
            true => write_part(out, PEER_STATE, &(self, self.synopsis)),
            false => write_part(out, PEER_STATE, &(self, self.synopsis, self.synopsis.search)),
        }
    }
}

fn write_part(out: &mut Vec<u8>, kind: u8, value: &impl Serialize) {
    encoding::append(out, &(kind, encoding::size(value), value));
}

/// Names the sender of the symbols that follow.
pub fn write_label(out: &mut Vec<u8>, label: u8) {
    out.push(LABEL | (label % LABELS));
}

/// Writes a statement's head, or one of its later pieces.
pub fn write_piece(out: &mut Vec<u8>, is_head: bool, piece: &[u8]) {
    out.push(if is_head { HEAD } else { PIECE });
    encoding::append_bytes(out, piece);
}

/// Whether a link carries `frame`, and a reader takes all of it.
pub fn fits(frame: &[u8], mtu: usize) -> bool {
    can_join(frame, &[], mtu)
}

/// Whether `frame` still [fits] with the parts of `more` after its own.
pub fn can_join(frame: &[u8], more: &[u8], mtu: usize) -> bool {
    frame.len() + more.len() <= mtu && parts(frame).chain(parts(more)).count() <= MAX_PARTS
}

/// A statement in as few frames of at most `mtu` bytes as hold it. `None` if a piece is too large for any.
pub fn statement_frames(statement: &Statement, mtu: usize) -> Option<Vec<Vec<u8>>> {
    let mut frames: Vec<Vec<u8>> = Vec::new();
    for (place, piece) in statement.pieces().iter().enumerate() {
        let mut part = Vec::new();
        write_piece(&mut part, place == 0, piece);
        match frames.last_mut() {
            _ if part.len() > mtu => return None,
            Some(frame) if can_join(frame, &part, mtu) => frame.extend(part),
            _ => frames.push(part),
        }
    }
    Some(frames)
}

/// The size of the part that [`write_symbols`] makes, without the symbols themselves.
pub fn symbols_overhead(span: &Span) -> usize {
    3 + encoding::size(&span.first) + usize::from(span.count > 1) + span.proof_bytes()
}

/// Writes all of a symbols part but the symbols, which the caller appends to end the frame.
/// `None` if `tree` lacks a node of the proof.
pub fn write_symbols(out: &mut Vec<u8>, id: PayloadId, span: &Span, tree: &impl Nodes) -> Option<()> {
    let kind = if span.count == 1 { SYMBOL } else { SYMBOLS };
    encoding::append(out, &(kind | span.top, id.tag::<2>(), span.first));
    out.extend((kind == SYMBOLS).then_some(span.count as u8));
    copy_nodes(out, tree, span.siblings())
}

/// The size of the part that [`write_nodes`] makes.
pub fn nodes_size(span: &Span) -> usize {
    5 + encoding::size(&span.first) + span.proof_bytes() + span.count as usize * NODE_BYTES
}

/// Writes an anchor: nodes that later frames' proofs can end at. `None` if `tree` lacks one.
pub fn write_nodes(out: &mut Vec<u8>, id: PayloadId, span: &Span, tree: &impl Nodes) -> Option<()> {
    encoding::append(out, &(NODES | span.top, id.tag::<2>(), span.first, span.count as u8, span.height));
    copy_nodes(out, tree, span.siblings().chain(span.at(span.height).map(|index| (span.height, index))))
}

fn copy_nodes(out: &mut Vec<u8>, tree: &impl Nodes, mut places: impl Iterator<Item = (u8, u32)>) -> Option<()> {
    places.try_for_each(|(height, index)| tree.node(height, index).map(|node| out.extend_from_slice(&node)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_jam_follows_a_requests_other_fields() {
        let (plain, mut frame) = (Request { needs: vec![3], ..Request::default() }, Vec::new());
        let jammed = Request { is_jammed: true, ..plain.clone() };
        jammed.write(&mut frame);
        assert_eq!(frame.len(), jammed.size());
        assert!(matches!(parts(&frame).next(), Some(Part::Request(read)) if read == jammed));
        assert_eq!(encoding::take(&mut &frame[2..]), Some(plain));
    }

    #[test]
    fn parts_and_fields_of_a_later_format_are_skipped() {
        let (advert, mut frame) = (Advert { epoch: 7, crowd: 3, ..Advert::default() }, Vec::new());
        write_part(&mut frame, 0x1f, &"a part of a later format");
        write_part(&mut frame, 0xc0, &"and another");
        write_part(
            &mut frame,
            ADVERT,
            &(
                &advert,
                advert.crowd,
                advert.awaited,
                advert.rejected,
                advert.stages,
                advert.sought,
                advert.skipped,
                "a field of a later format",
            ),
        );
        frame.extend([crate::framing::PADDING; 9]);
        let found: Vec<_> = parts(&frame).collect();
        assert!(
            matches!(&found[..], [Part::Skipped, Part::Skipped, Part::Advert(read), Part::Skipped] if *read == advert)
        );
    }
}
