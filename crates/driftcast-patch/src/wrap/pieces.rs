//! The unwrapped form of a bundle: its bytes, with each wrapped stretch replaced by its content and a recipe.
//!
//! Wrapped stretches are known by their signatures wherever they start, so an archive needs no parser. A zip's
//! headers, checksums and directory simply stay among the plain bytes.

use std::borrow::Cow;

use super::{base64, deflate};
use crate::{PatchError, take, within};
use driftcast_base::encoding;

const END: u8 = 0;
const BASE64: u8 = 1;
const DEFLATE: u8 = 2;

/// Wrappers are taken off to this depth. It is enough for a compressed list in a signed token in a compressed archive.
const MAX_DEPTH: usize = 4;
/// Starting on a stretch takes about as long as this much content, so a file of false starts is bounded too.
const BYTES_PER_ATTEMPT: usize = 512;

/// The result of [`unwrap`].
#[derive(Default)]
pub(super) struct Found {
    pub pieces: Vec<u8>,
    /// How much of the outermost layer was wrapped.
    pub wrapped_bytes: usize,
    pub recipe_bytes: usize,
    pub is_nested: bool,
    /// Whether something stayed wrapped for lack of room.
    pub ran_out: bool,
}

/// A wrapped stretch, undone.
pub(super) struct Undone {
    /// The length of the stretch.
    pub len: usize,
    pub recipe: Vec<u8>,
    pub content: Vec<u8>,
}

/// Whether [`unwrap`] might find anything. It costs one pass and no memory.
pub(super) fn has_wrapper(bytes: &[u8]) -> bool {
    deflate::find(bytes, 0).is_some() || base64::find(bytes, 0).is_some()
}

/// Undoes wrappers, in order, while their content over all layers stays within `room` bytes.
pub(super) fn unwrap(bytes: &[u8], room: usize) -> Found {
    let mut unwrapper = Unwrapper { found: Found::default(), room };
    unwrapper.layer(bytes, 0);
    unwrapper.found.pieces.shrink_to_fit();
    unwrapper.found
}

struct Unwrapper {
    found: Found,
    room: usize,
}

impl Unwrapper {
    fn layer(&mut self, bytes: &[u8], depth: usize) {
        let mut plain_start = 0;
        let find = |finder: fn(&[u8], usize) -> Option<usize>, from| finder(bytes, from).filter(|_| depth < MAX_DEPTH);
        let mut next = [(DEFLATE, find(deflate::find, 0)), (BASE64, find(base64::find, 0))];
        while let Some((start, kind)) = next.iter().filter_map(|(kind, start)| Some(((*start)?, *kind))).min() {
            let Some(room) = self.room.checked_sub(BYTES_PER_ATTEMPT) else {
                self.found.ran_out = true;
                break;
            };
            self.room = room;
            let undo = if kind == DEFLATE { deflate::undo } else { base64::undo };
            let mut from = start + 1;
            if let Some(undone) = undo(&bytes[start..], &mut self.room) {
                self.found.wrapped_bytes += if depth == 0 { undone.len } else { 0 };
                self.found.is_nested |= depth > 0;
                self.found.recipe_bytes += undone.recipe.len();
                encoding::append(&mut self.found.pieces, &(Plain(&bytes[plain_start..start]), kind));
                encoding::append(&mut self.found.pieces, &Plain(&undone.recipe));
                self.layer(&undone.content, depth + 1);
                (plain_start, from) = (start + undone.len, start + undone.len);
            }
            for (kind, start) in next.iter_mut().filter(|(_, start)| start.is_some_and(|start| start < from)) {
                *start = find(if *kind == DEFLATE { deflate::find } else { base64::find }, from);
            }
        }
        self.found.ran_out |= self.room == 0;
        self.found.pieces.reserve(bytes.len() - plain_start + 64);
        encoding::append(&mut self.found.pieces, &(Plain(&bytes[plain_start..]), END));
    }
}

/// Bytes that serialise in one copy, where a slice goes byte by byte.
struct Plain<'a>(&'a [u8]);

impl serde::Serialize for Plain<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

/// Reverses [`unwrap`], producing at most `max_len` bytes. The content of all layers may be `room` long.
pub(super) fn wrap(mut pieces: &[u8], max_len: usize, mut room: usize) -> Result<Vec<u8>, PatchError> {
    let out = wrap_layer(&mut pieces, max_len, &mut room, 0)?.into_owned();
    if pieces.is_empty() { Ok(out) } else { Err(PatchError::Malformed) }
}

fn wrap_layer<'a>(
    pieces: &mut &'a [u8],
    max_len: usize,
    room: &mut usize,
    depth: usize,
) -> Result<Cow<'a, [u8]>, PatchError> {
    let mut out = Vec::new();
    loop {
        let (plain, kind): (&[u8], u8) = take(pieces)?;
        within(out.len() + plain.len(), max_len)?;
        let redo = match kind {
            END if out.is_empty() => return Ok(plain.into()),
            END => {
                out.extend_from_slice(plain);
                return Ok(out.into());
            }
            _ if depth == MAX_DEPTH => return Err(PatchError::Malformed),
            BASE64 => base64::redo,
            DEFLATE => deflate::redo,
            _ => return Err(PatchError::UnknownWrapper(kind)),
        };
        out.extend_from_slice(plain);
        let recipe = take(pieces)?;
        let content = wrap_layer(pieces, *room, room, depth + 1)?;
        *room = room.checked_sub(content.len() + BYTES_PER_ATTEMPT).ok_or(PatchError::Malformed)?;
        redo(recipe, &content, &mut out, max_len)?;
    }
}
