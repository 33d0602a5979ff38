//! A release's statement as a [capsule](crate::capsule) carries it, without what the receiver can put back.
//!
//! The tag and the links between pieces are always left out. An *abridged* statement also lacks its class's name and its
//! [setting](super::Delivery::setting), which a receiver copies from an earlier release. Unpacking gives the signed
//! bytes again, or else a statement that fails its stamp.

use alloc::vec::Vec;

use super::envelope::{PART_OVERHEAD_BYTES, Pieces};
use super::release::Bundle;
use super::{Kind, Release, ReleaseBody, Statement};
use crate::{Version, encoding};

/// What a body has before its class: the version, and how far back the urgent one is.
type Versions = (Version, Option<u64>);

/// Moves past a `T` at the front of `bytes`, and returns its encoding.
fn skip<'a, T: serde::Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let all = *bytes;
    encoding::take::<T>(bytes).map(|_| &all[..all.len() - bytes.len()])
}

impl Release {
    /// `None` if unpacking would not give the same statement, as with one of format 1.
    pub fn pack(&self, is_abridged: bool) -> Option<Vec<u8>> {
        let packed = packed(self.general_body(), self.statement(), is_abridged)?;
        (Statement::unpack(&packed, Some(self.general_body()))? == *self.statement()).then_some(packed)
    }
}

/// What [`Release::pack`] gives, before it is checked.
pub(super) fn packed(release: &ReleaseBody, statement: &Statement, is_abridged: bool) -> Option<Vec<u8>> {
    let (head, mut body) = (statement.head(), statement.body());
    if is_abridged {
        let rest = &mut &body[..];
        let (versions, _, bundle) = (skip::<Versions>(rest)?, skip::<&str>(rest)?, skip::<Bundle>(rest)?);
        body = [versions, bundle, rest.strip_prefix(&release.setting()[..])?].concat();
    }
    let piece_bytes = if head.has_more() { head.bytes.len() } else { 0 };
    let form = 2 * piece_bytes + usize::from(is_abridged);
    Some([&encoding::encode(&(form, head.nonce(), head.signer)), head.signature(), &body].concat())
}

impl Statement {
    /// Undoes [`Release::pack`]. An abridged statement needs `earlier`, a release of its class with the same setting.
    pub fn unpack(mut packed: &[u8], earlier: Option<&ReleaseBody>) -> Option<Self> {
        let (form, nonce, signer): (u16, [u8; 4], u8) = encoding::take(&mut packed)?;
        let (signature, mut rest) = packed.split_first_chunk()?;
        let body = if form % 2 == 1 {
            let (earlier, versions, bundle) = (earlier?, skip::<Versions>(&mut rest)?, skip::<Bundle>(&mut rest)?);
            [versions, &encoding::encode(&earlier.class.as_str()), bundle, &earlier.setting(), rest].concat()
        } else {
            rest.to_vec()
        };
        let mtu = if form < 2 { usize::MAX } else { usize::from(form / 2) + PART_OVERHEAD_BYTES };
        let pieces = Pieces::cut(Kind::Release, &body, signer, mtu).ok()?;
        Some(pieces.with_signature(signature).ok()?.stamp(u32::from_le_bytes(nonce)))
    }
}
