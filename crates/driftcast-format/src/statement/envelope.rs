//! What every statement shares: a stamped, signed head, and further pieces chained to it by hash.

use alloc::vec;
use alloc::vec::Vec;
use core::marker::PhantomData;
use core::ops::Deref;

use bytes::Bytes;
use ed25519_dalek::Signature;
use serde::de::{self, Deserializer, SeqAccess, Visitor};
use serde::{Deserialize, Serialize};

use super::{FleetId, PublicKey, SecretKey, StatementError, key, require};
use crate::{MIN_MTU, Version, encoding, hash};

/// The format that is signed. Earlier ones verify for good, since floors and trust files hold them.
pub(super) const FORMAT: u8 = 2;
const NONCE_BYTES: usize = 4;
const LINK_BYTES: usize = 16;
/// Nonce, tag, signer and signature.
const HEAD_FIXED_BYTES: usize = NONCE_BYTES + 2 + 64;
/// A frame part's kind and length.
pub(super) const PART_OVERHEAD_BYTES: usize = 3;
const MAX_PIECE_BYTES: usize = 1200;
const MAX_STATEMENT_BYTES: usize = 16 * 1024;
const HAS_MORE: u8 = 0b1000;

type Link = [u8; LINK_BYTES];

/// What a statement says, and so which key signs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// One edition of a beam's fountain.
    Description = 0,
    /// The keys of an epoch.
    Root = 1,
    /// One version of a class.
    Release = 2,
    /// The time, and the newest versions.
    Heartbeat = 3,
    /// Any kind from 4 to 7. Its head can be checked, so that a forgery cannot raise the call for an upgrade.
    Unknown = 4,
}

/// The first piece of a statement, taken apart but not checked.
#[derive(Clone, Copy, Debug)]
pub struct Head<'a> {
    /// The whole head, as it is sent.
    pub bytes: &'a [u8],
    /// 1 or 2. It decides how the body is read.
    pub format: u8,
    /// What the body holds.
    pub kind: Kind,
    /// The key's place in the root's list for this kind of statement.
    pub signer: u8,
    /// A release's version, a heartbeat's counter, or a root's epoch with a zero counter.
    pub version: Version,
    /// The start of the body.
    pub(super) chunk: &'a [u8],
    next: Option<Link>,
}

impl<'a> Head<'a> {
    /// Takes a head apart. That costs no hash, so junk is cheap to refuse.
    pub fn parse(bytes: &'a [u8]) -> Result<Self, StatementError> {
        let (fixed, rest) = bytes.split_at_checked(HEAD_FIXED_BYTES).ok_or(StatementError::Malformed)?;
        let (tag, signer) = (fixed[NONCE_BYTES], fixed[NONCE_BYTES + 1]);
        let format = tag >> 4;
        if !(1..=FORMAT).contains(&format) {
            return Err(StatementError::UnknownFormat(format));
        }
        let (next, chunk) = split_link(tag & HAS_MORE != 0, rest).ok_or(StatementError::Malformed)?;
        let number: u64 = encoding::take(&mut &*chunk).ok_or(StatementError::Malformed)?;
        let (kind, version) = match tag & 0b111 {
            0 if format > 1 => (Kind::Description, Version(number)),
            1 if number < 1 << 24 => (Kind::Root, Version::new(number as u32, 0)),
            2 => (Kind::Release, Version(number)),
            3 => (Kind::Heartbeat, Version(number)),
            4.. if format > 1 => (Kind::Unknown, Version(number)),
            _ => return Err(StatementError::Malformed),
        };
        Ok(Self { bytes, format, kind, signer, version, chunk, next })
    }

    /// Whether other pieces follow.
    pub fn has_more(&self) -> bool {
        self.next.is_some()
    }

    /// Whether the two differ at most in their stamps.
    pub fn is_like(&self, other: &Head<'_>) -> bool {
        unstamped(self.bytes) == unstamped(other.bytes)
    }

    /// If the stamp has the difficulty asked for, a hash that tells this head from every other.
    pub fn stamp(&self, bits: u8) -> Option<[u8; 32]> {
        Some(self.work()).filter(|work| meets(work, bits))
    }

    /// The hash that the stamp's difficulty is judged by. It depends on [`Self::bytes`] alone.
    pub fn work(&self) -> [u8; 32] {
        work(&hash::sha256(unstamped(self.bytes)), self.nonce())
    }

    /// Each kind has keys of its own, so a signature of one kind must not pass for another's.
    pub(super) fn expect_kind(&self, kind: Kind) -> Result<(), StatementError> {
        if self.kind == kind { Ok(()) } else { Err(StatementError::Malformed) }
    }

    pub(super) fn nonce(&self) -> [u8; NONCE_BYTES] {
        core::array::from_fn(|i| self.bytes[i])
    }

    /// Unlike the stamp, it is the same in every copy of a statement.
    pub fn signature(&self) -> &'a [u8] {
        &self.bytes[NONCE_BYTES + 2..HEAD_FIXED_BYTES]
    }

    pub(super) fn check_signature(&self, fleet: FleetId, key: &PublicKey) -> Result<(), StatementError> {
        let (fixed, rest) = self.bytes.split_at(HEAD_FIXED_BYTES);
        let (tag_and_signer, signature) = fixed[NONCE_BYTES..].split_at(2);
        let signature = Signature::from_slice(signature).map_err(|_| StatementError::Malformed)?;
        key.verify(&signed_message(fleet, tag_and_signer, rest), &signature)
    }
}

fn unstamped(head: &[u8]) -> &[u8] {
    &head[NONCE_BYTES..]
}

fn signed_message(fleet: FleetId, tag_and_signer: &[u8], rest: &[u8]) -> Vec<u8> {
    [b"driftcast statement\0", &fleet.0[..], tag_and_signer, rest].concat()
}

fn work(digest: &[u8; 32], nonce: [u8; NONCE_BYTES]) -> [u8; 32] {
    hash::cut(&[digest, &nonce])
}

#[doc(hidden)]
pub fn meets(work: &[u8; 32], bits: u8) -> bool {
    u32::from_be_bytes([work[0], work[1], work[2], work[3]]).leading_zeros() >= bits.into()
}

fn link_to(piece: &[u8]) -> Link {
    hash::cut(&[b"driftcast piece\0", piece])
}

fn split_link(has_more: bool, bytes: &[u8]) -> Option<(Option<Link>, &[u8])> {
    if has_more { bytes.split_first_chunk().map(|(link, rest)| (Some(*link), rest)) } else { Some((None, bytes)) }
}

fn split_piece(piece: &[u8]) -> Option<(Option<Link>, &[u8])> {
    let (&has_more, rest) = piece.split_first()?;
    split_link(has_more != 0, rest)
}

/// A statement whose pieces are still arriving. `S` is what it becomes, which is [`Checked`] if it was begun by
/// [`Trust::check_head`](super::Trust::check_head).
#[derive(Clone, Debug)]
pub struct Assembly<S = Statement> {
    pieces: Vec<Bytes>,
    next: Option<Link>,
    becomes: PhantomData<S>,
}

impl Assembly {
    /// Starts with a head that nobody has checked.
    pub fn new(head: &Head<'_>) -> Self {
        Self::begin(head)
    }

    /// The statement, if every piece is there.
    pub fn finish(self) -> Option<Statement> {
        self.is_whole().then_some(Statement { pieces: self.pieces })
    }
}

impl Assembly<Checked> {
    /// The statement, if every piece is there.
    pub fn finish(self) -> Option<Checked> {
        self.is_whole().then_some(Checked(Statement { pieces: self.pieces }))
    }
}

impl<S> Assembly<S> {
    pub(super) fn begin(head: &Head<'_>) -> Self {
        Self { pieces: vec![Bytes::copy_from_slice(head.bytes)], next: head.next, becomes: PhantomData }
    }

    /// The length of the pieces that have come.
    pub fn len_bytes(&self) -> usize {
        self.pieces.iter().map(Bytes::len).sum()
    }

    /// The head's bytes.
    pub fn head(&self) -> &[u8] {
        &self.pieces[0]
    }

    /// Gives `piece` to whichever of the assemblies waits for it, for one hash. Returns that one's place.
    pub fn offer(assemblies: &mut [Self], piece: &[u8]) -> Option<usize> {
        let link = Some(link_to(piece));
        let place = assemblies.iter().position(|assembly| assembly.next == link)?;
        let assembly = &mut assemblies[place];
        if assembly.len_bytes() + piece.len() > MAX_STATEMENT_BYTES {
            return None;
        }
        assembly.next = split_piece(piece)?.0;
        assembly.pieces.push(Bytes::copy_from_slice(piece));
        Some(place)
    }

    /// Whether the last piece has come.
    pub fn is_whole(&self) -> bool {
        self.next.is_none()
    }
}

/// A statement whose stamp and signature a [`Trust`](super::Trust) has found right. Nothing else can make one.
///
/// ```compile_fail,E0308
/// use driftcast_format::statement::{Heartbeat, Statement};
///
/// fn believe(unchecked: &Statement) -> bool {
///     Heartbeat::open(unchecked).is_ok()
/// }
/// ```
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Checked(pub(super) Statement);

impl Deref for Checked {
    type Target = Statement;

    fn deref(&self) -> &Statement {
        &self.0
    }
}

impl From<Checked> for Statement {
    fn from(checked: Checked) -> Self {
        checked.0
    }
}

/// A head and all of its pieces. Neither stamp nor signature has been checked.
///
/// Two statements are equal if the same bytes were signed. The stamp does not count, since anyone can make another.
#[derive(Clone, Debug, Eq, Serialize)]
#[serde(into = "Vec<Bytes>")]
pub struct Statement {
    pieces: Vec<Bytes>,
}

impl PartialEq for Statement {
    /// The head has the hash of the other pieces.
    fn eq(&self, other: &Self) -> bool {
        unstamped(&self.pieces[0]) == unstamped(&other.pieces[0])
    }
}

impl Statement {
    /// The form that files hold.
    pub fn to_bytes(&self) -> Vec<u8> {
        encoding::encode(&self.pieces)
    }

    /// Checks that the pieces are chained to the head.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, StatementError> {
        encoding::decode::<Vec<Bytes>>(bytes).ok_or(StatementError::Malformed)?.try_into()
    }

    /// The head, then the other pieces.
    pub fn pieces(&self) -> &[Bytes] {
        &self.pieces
    }

    /// The length of its pieces.
    pub fn len_bytes(&self) -> usize {
        self.pieces.iter().map(Bytes::len).sum()
    }

    /// The first piece, taken apart.
    pub fn head(&self) -> Head<'_> {
        Head::parse(&self.pieces[0]).expect("the head was parsed when the statement was assembled")
    }

    /// What was cut into the pieces.
    pub fn body(&self) -> Vec<u8> {
        let later = self.pieces[1..].iter().filter_map(|piece| split_piece(piece)).map(|(_, chunk)| chunk);
        Vec::from_iter(core::iter::once(self.head().chunk).chain(later)).concat()
    }
}

impl TryFrom<Vec<Bytes>> for Statement {
    type Error = StatementError;

    fn try_from(pieces: Vec<Bytes>) -> Result<Self, StatementError> {
        let (head, rest) = pieces.split_first().ok_or(StatementError::Malformed)?;
        let mut assembly = Assembly::new(&Head::parse(head)?);
        for piece in rest {
            Assembly::offer(core::slice::from_mut(&mut assembly), piece).ok_or(StatementError::Malformed)?;
        }
        assembly.finish().ok_or(StatementError::Malformed)
    }
}

impl<'de> Deserialize<'de> for Statement {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(BoundedPieces)?.try_into().map_err(de::Error::custom)
    }
}

/// Reads no more pieces than a statement can have, since an empty one takes 32 times as much memory as file.
struct BoundedPieces;

impl<'de> Visitor<'de> for BoundedPieces {
    type Value = Vec<Bytes>;

    fn expecting(&self, formatter: &mut core::fmt::Formatter<'_>) -> core::fmt::Result {
        write!(formatter, "at most {MAX_STATEMENT_BYTES} pieces")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut unread: A) -> Result<Vec<Bytes>, A::Error> {
        let mut pieces = Vec::new();
        while let Some(piece) = unread.next_element()? {
            pieces.push(piece);
            if pieces.len() > MAX_STATEMENT_BYTES {
                return Err(de::Error::invalid_length(pieces.len(), &self));
            }
        }
        Ok(pieces)
    }
}

impl From<Statement> for Vec<Bytes> {
    fn from(statement: Statement) -> Self {
        statement.pieces
    }
}

/// A key, its place in the root's list, and the fleet for which it signs.
#[derive(Clone, Copy)]
pub struct Signer<'a> {
    /// Every signature covers it, so that no other fleet accepts the statement.
    pub fleet: FleetId,
    /// What signs.
    pub key: &'a dyn SecretKey,
    /// Its place in the root's list for the kind of statement.
    pub index: u8,
}

/// A body that has been cut up, and still needs its signature.
#[derive(Clone, Debug)]
pub(super) struct Pieces {
    tag_and_signer: [u8; 2],
    /// What the head has after the signature.
    signed: Vec<u8>,
    rest: Vec<Bytes>,
}

impl Pieces {
    pub fn cut(kind: Kind, body: &[u8], signer: u8, mtu: usize) -> Result<Self, StatementError> {
        let room = (mtu.max(MIN_MTU) - PART_OVERHEAD_BYTES).min(MAX_PIECE_BYTES);
        let (mut chunks, mut left, mut fixed) = (Vec::new(), body, HEAD_FIXED_BYTES);
        while fixed + left.len() > room {
            let (chunk, rest) = left.split_at(room - fixed - LINK_BYTES);
            chunks.push(chunk);
            (left, fixed) = (rest, 1);
        }
        chunks.push(left);

        let (mut rest, mut link) = (Vec::<Bytes>::new(), Vec::new());
        for chunk in chunks[1..].iter().rev() {
            let piece = [&[u8::from(!link.is_empty())], &link[..], chunk].concat();
            link = link_to(&piece).to_vec();
            rest.insert(0, piece.into());
        }
        require(room + rest.iter().map(Bytes::len).sum::<usize>() <= MAX_STATEMENT_BYTES, "the statement is too long")?;

        let tag_and_signer = [FORMAT << 4 | if link.is_empty() { 0 } else { HAS_MORE } | kind as u8, signer];
        let signed = [&link, chunks[0]].concat();
        Ok(Self { tag_and_signer, signed, rest })
    }

    pub fn message(&self, fleet: FleetId) -> Vec<u8> {
        signed_message(fleet, &self.tag_and_signer, &self.signed)
    }

    pub fn with_signature(self, signature: &[u8; 64]) -> Result<Unstamped, StatementError> {
        let head = [&self.tag_and_signer[..], signature, &self.signed].concat();
        Head::parse(&[&[0; NONCE_BYTES], &head[..]].concat())?;
        Ok(Unstamped { digest: hash::sha256(&head), head, rest: self.rest })
    }
}

/// A signed statement that still needs its proof of work.
#[derive(Clone, Debug)]
pub struct Unstamped {
    /// The head without its nonce.
    head: Vec<u8>,
    digest: [u8; 32],
    rest: Vec<Bytes>,
}

impl Unstamped {
    /// Cuts `body` into pieces that each fit a frame of `mtu` bytes, and signs the first. Nothing is checked
    /// but the size; [`Self::release`], [`Self::heartbeat`] and [`Self::root`] check the rest.
    pub fn sign(kind: Kind, body: &[u8], signer: Signer<'_>, mtu: usize) -> Result<Self, StatementError> {
        let pieces = Pieces::cut(kind, body, signer.index, mtu)?;
        let signature = key::sign(signer.key, &pieces.message(signer.fleet))?;
        pieces.with_signature(&signature.to_bytes())
    }

    /// The first of `nonces` that gives a stamp of `bits` bits. Callers may search several ranges at once.
    pub fn search(&self, bits: u8, nonces: impl IntoIterator<Item = u32>) -> Option<u32> {
        nonces.into_iter().find(|nonce| meets(&work(&self.digest, nonce.to_le_bytes()), bits))
    }

    /// Finishes the statement with a nonce from [`Self::search`].
    pub fn stamp(self, nonce: u32) -> Statement {
        let head = [&nonce.to_le_bytes(), &self.head[..]].concat();
        Statement { pieces: core::iter::once(head.into()).chain(self.rest).collect() }
    }
}
