//! An edit script on the wire: arithmetic-coded steps, then the bytes that no copy supplies.

use std::ops::Range;

use rustc_hash::FxHashMap;

use super::coder::{Coder, Decoder, Encoder, Numbers, Odds, code_symbol};
use super::literals::LiteralModel;
use super::matcher::{Edit, LONG_COPY_BYTES};
use super::{FORM_BULK_SCRIPT, FORM_SCRIPT, PatchError, whole, within};

/// The model is slow, so it takes at most this many literals, and studies at most as many bytes.
pub(super) const MAX_MODELLED_BYTES: usize = 1 << 16;
pub(super) const MAX_MODEL_BYTES: usize = LiteralModel::MAX_BYTES;

/// How the literals of a script are sent.
#[derive(Clone, Copy)]
pub(super) enum Literals {
    /// Predicted after studying up to this many bytes of the old version: 0 or a power of two.
    Modelled { sample_bytes: usize },
    /// Joined, and compressed by this function.
    Bulk(fn(&[u8]) -> Vec<u8>),
}

/// What the source of a copy is counted from.
#[derive(Clone, Copy, PartialEq)]
enum Anchor {
    /// The end of the last copy plus the literals since, so that equal records jump equally far.
    InStep,
    LastCopy,
    /// The end of the last long copy: the way back after borrowing a phrase from elsewhere.
    LastLongCopy,
    /// There is no copy: the script ends with these literals.
    End,
}

const ANCHORS: [Anchor; 4] = [Anchor::InStep, Anchor::LastCopy, Anchor::LastLongCopy, Anchor::End];

/// Some literals, then a copy.
#[derive(Clone, Copy)]
struct Step {
    anchor: Anchor,
    jump: i64,
    literal_len: usize,
    /// 0: up to the end of the old version.
    copy_len: usize,
}

impl Step {
    const END: Self = Self { anchor: Anchor::End, jump: 0, literal_len: 0, copy_len: 0 };
}

/// The state that encoder and decoder keep alike from step to step.
struct StepModel {
    anchors: [Odds; 4],
    distances: [Numbers; 3],
    backwards: [Odds; 3],
    /// By anchor, and whether the jump is backwards.
    literal_lens: [[Numbers; 2]; 4],
    copy_lens: [Numbers; 3],
    last: Edit,
    last_long: Edit,
}

impl StepModel {
    fn new() -> Self {
        Self {
            anchors: [Odds::EVEN; 4],
            distances: [Numbers::NEW; 3],
            backwards: [Odds::EVEN; 3],
            literal_lens: [const { [Numbers::NEW; 2] }; 4],
            copy_lens: [Numbers::NEW; 3],
            last: Edit::default(),
            last_long: Edit::default(),
        }
    }

    fn code(&mut self, coder: &mut impl Coder, step: Step) -> Step {
        let kind = code_symbol(coder, &mut self.anchors, 2, step.anchor as usize);
        let mut coded = Step { anchor: ANCHORS[kind], ..Step::END };
        if coded.anchor != Anchor::End {
            coded.jump = self.distances[kind].code(coder, step.jump.unsigned_abs() as usize) as i64;
            if coded.jump != 0 && self.backwards[kind].code(coder, step.jump < 0) {
                coded.jump = -coded.jump;
            }
            coded.copy_len = self.copy_lens[kind].code(coder, step.copy_len);
        }
        coded.literal_len = self.literal_lens[kind][usize::from(coded.jump < 0)].code(coder, step.literal_len);
        coded
    }

    fn offset_of(&self, anchor: Anchor, literal_len: usize) -> i64 {
        match anchor {
            Anchor::InStep => self.last.old_end() as i64 + literal_len as i64,
            Anchor::LastCopy | Anchor::End => self.last.old_end() as i64,
            Anchor::LastLongCopy => self.last_long.old_end() as i64,
        }
    }

    fn advance(&mut self, edit: Edit) {
        self.last = edit;
        if edit.len >= LONG_COPY_BYTES {
            self.last_long = edit;
        }
    }
}

/// Writes a patch. `edits` ends with an empty copy at the end of `new`.
pub(super) fn encode(old: &[u8], new: &[u8], edits: &[Edit], literals: Literals) -> Vec<u8> {
    match literals {
        Literals::Modelled { sample_bytes } => {
            let mut encoder = Encoder::new(vec![FORM_SCRIPT]);
            encode_steps(&mut encoder, old.len(), edits);
            let mut model = Samples::code(&mut encoder, old.len(), edits, sample_bytes).study(old);
            for (run, _) in runs(edits) {
                model.code(&mut encoder, &new[..run.start], &mut new[run].to_vec());
            }
            encoder.finish()
        }
        Literals::Bulk(compress) => {
            let mut encoder = Encoder::new(Vec::new());
            encode_steps(&mut encoder, old.len(), edits);
            let steps = encoder.finish();
            let joined = runs(edits).map(|(run, _)| &new[run]).collect::<Vec<_>>().concat();
            [&[FORM_BULK_SCRIPT], &(steps.len() as u32).to_le_bytes()[..], &steps, &compress(&joined)].concat()
        }
    }
}

fn encode_steps(encoder: &mut Encoder, old_len: usize, edits: &[Edit]) {
    let mut shifts = FxHashMap::default();
    for pair in edits.windows(2) {
        *shifts.entry((pair[1].drift() - pair[0].drift()).abs()).or_insert(0) += 1;
    }
    let mut model = StepModel::new();
    for (run, &edit) in runs(edits) {
        let copy_len = if edit.old_end() == old_len { 0 } else { edit.len };
        let literal_len = run.len();
        let from = |anchor| Step {
            anchor,
            jump: edit.from as i64 - model.offset_of(anchor, literal_len),
            literal_len,
            copy_len,
        };
        let in_step = from(Anchor::InStep);
        // A shift that keeps coming back is the size of a record, which the model soon learns.
        let step = if edit.len == 0 {
            Step { literal_len, ..Step::END }
        } else if shifts.get(&in_step.jump.abs()).is_some_and(|count| *count >= 3.max(edits.len() / 16)) {
            in_step
        } else {
            [from(Anchor::LastCopy), from(Anchor::LastLongCopy)]
                .into_iter()
                .fold(in_step, |a, b| std::cmp::min_by_key(a, b, |step| step.jump.abs()))
        };
        model.code(encoder, step);
        model.advance(edit);
    }
}

/// A script whose literals are modelled, decoded as far as those.
pub(super) struct Modelled<'a> {
    pub edits: Vec<Edit>,
    pub samples: Samples,
    pub decoder: Decoder<'a>,
}

impl<'a> Modelled<'a> {
    pub fn decode(old_len: usize, body: &'a [u8], max_len: usize) -> Result<Self, PatchError> {
        let mut decoder = Decoder::new(body);
        let edits = decode_steps(&mut decoder, old_len, max_len)?;
        if literal_count(&edits) > MAX_MODELLED_BYTES {
            return Err(PatchError::Malformed);
        }
        Ok(Self { samples: Samples::code(&mut decoder, old_len, &edits, 0), edits, decoder })
    }
}

/// Applies the body of a script whose literals are modelled.
pub(super) fn apply(old: &[u8], body: &[u8], max_len: usize) -> Result<Vec<u8>, PatchError> {
    let Modelled { edits, samples, mut decoder } = Modelled::decode(old.len(), body, max_len)?;
    let mut model = samples.study(old);
    let new = rebuild(old, &edits, |before, run| model.code(&mut decoder, before, run));
    if decoder.is_at_end() { Ok(new) } else { Err(PatchError::Malformed) }
}

/// The edits and the literals of a script whose literals are compressed in bulk.
pub(super) fn decode_bulk(old_len: usize, body: &[u8], max_len: usize) -> Result<(Vec<Edit>, Vec<u8>), PatchError> {
    let (steps, joined) = split_bulk(body)?;
    let mut decoder = Decoder::new(steps);
    let edits = decode_steps(&mut decoder, old_len, max_len)?;
    let count = literal_count(&edits);
    let joined = whole::decompress(joined, count).ok().filter(|joined| joined.len() == count && decoder.is_at_end());
    Ok((edits, joined.ok_or(PatchError::Malformed)?))
}

/// Applies the body of a script whose literals are compressed in bulk.
pub(super) fn apply_bulk(old: &[u8], body: &[u8], max_len: usize) -> Result<Vec<u8>, PatchError> {
    let ((edits, joined), mut used) = (decode_bulk(old.len(), body, max_len)?, 0);
    Ok(rebuild(old, &edits, |_, run| {
        run.copy_from_slice(&joined[used..][..run.len()]);
        used += run.len();
    }))
}

/// The steps of a bulk script, and its literals.
fn split_bulk(body: &[u8]) -> Result<(&[u8], &[u8]), PatchError> {
    let parts = body.split_first_chunk().and_then(|(len, rest)| rest.split_at_checked(u32::from_le_bytes(*len) as _));
    parts.ok_or(PatchError::Malformed)
}

/// How large the parts of a script are once it is decoded.
pub(super) struct Size {
    /// The length of the version that it makes.
    pub len: usize,
    pub edits: usize,
    pub literals: usize,
    /// The memory that decoding the literals takes.
    pub work_bytes: usize,
}

pub(super) fn size(old_len: usize, body: &[u8], max_len: usize) -> Result<Size, PatchError> {
    let Modelled { edits, samples, .. } = Modelled::decode(old_len, body, max_len)?;
    let (len, work_bytes) = (edits.last().map_or(0, Edit::new_end), LiteralModel::memory(samples.modelled_bytes));
    Ok(Size { len, edits: edits.len(), literals: literal_count(&edits), work_bytes })
}

pub(super) fn bulk_size(old_len: usize, body: &[u8], max_len: usize) -> Result<Size, PatchError> {
    let ((steps, joined), mut edits, mut len) = (split_bulk(body)?, 0, 0);
    read_steps(&mut Decoder::new(steps), old_len, max_len, |edit| (edits, len) = (edits + 1, edit.new_end()))?;
    whole::sizes(joined).map(|(literals, work_bytes)| Size { len, edits, literals, work_bytes })
}

fn decode_steps(decoder: &mut Decoder, old_len: usize, max_len: usize) -> Result<Vec<Edit>, PatchError> {
    let mut edits = Vec::new();
    read_steps(decoder, old_len, max_len, |edit| edits.push(edit))?;
    Ok(edits)
}

/// Passes on the edits of a script, each within the old version and within `max_len`.
fn read_steps(
    decoder: &mut Decoder,
    old_len: usize,
    max_len: usize,
    mut each: impl FnMut(Edit),
) -> Result<(), PatchError> {
    let mut model = StepModel::new();
    for count in 0.. {
        let step = model.code(decoder, Step::END);
        // No copy under three bytes pays, and refusing them bounds the memory that this list takes.
        if decoder.has_overrun() || count > model.last.new_end() / 2 {
            return Err(PatchError::Malformed);
        }
        let from = usize::try_from(model.offset_of(step.anchor, step.literal_len) + step.jump).unwrap_or(old_len);
        let left = old_len.saturating_sub(from);
        let len = match (step.anchor, step.copy_len) {
            (Anchor::End, _) => 0,
            (_, len) if left == 0 || len > left => return Err(PatchError::WrongBase),
            (_, 0) => left,
            (_, len) => len,
        };
        let edit = Edit { at: model.last.new_end() + step.literal_len, from, len };
        within(edit.at.saturating_add(len), max_len.min(Numbers::MAX))?;
        each(edit);
        model.advance(edit);
        if step.anchor == Anchor::End {
            break;
        }
    }
    Ok(())
}

fn rebuild(old: &[u8], edits: &[Edit], mut fill: impl FnMut(&[u8], &mut [u8])) -> Vec<u8> {
    let mut new = Vec::with_capacity(edits.last().map_or(0, Edit::new_end));
    for (run, edit) in runs(edits) {
        new.resize(run.end, 0);
        let (before, run) = new.split_at_mut(run.start);
        fill(before, run);
        new.extend_from_slice(&old[edit.from..edit.old_end()]);
    }
    new
}

/// What the model studies of the old version: the bytes around each run of literals.
pub(super) struct Samples {
    pub stretches: Vec<Range<usize>>,
    /// About how many bytes the model studies and codes.
    modelled_bytes: usize,
}

impl Samples {
    /// Codes the size of the sample. A decoder ignores `sample_bytes`.
    fn code(coder: &mut impl Coder, old_len: usize, edits: &[Edit], sample_bytes: usize) -> Self {
        let size = sample_bytes.checked_ilog2().map_or(0, |log| log as usize - 9);
        let size = code_symbol(coder, &mut [Odds::EVEN; 8], 3, size);
        let sample_bytes = if size == 0 { 0 } else { 512 << size };
        let ends = std::iter::once(0).chain(edits.iter().map(Edit::old_end));
        let mut places: Vec<usize> =
            runs(edits).zip(ends).filter(|((run, _), _)| !run.is_empty()).map(|(_, end)| end).collect();
        places.sort_unstable();
        let (width, mut studied) = ((sample_bytes / places.len().max(1)).min(old_len), 0);
        let around = |place: &usize| {
            let start = place.saturating_sub(width / 2).min(old_len - width).max(studied);
            studied = old_len.min(start + width);
            start..studied
        };
        let stretches = places.iter().map(around).filter(|stretch| !stretch.is_empty()).collect();
        Self { stretches, modelled_bytes: width * places.len() + literal_count(edits) }
    }

    /// A model that has studied nothing yet.
    pub fn model(&self) -> LiteralModel {
        LiteralModel::new(self.modelled_bytes)
    }

    fn study(&self, old: &[u8]) -> LiteralModel {
        let mut model = self.model();
        self.stretches.iter().for_each(|stretch| model.study(&old[..stretch.end], stretch.start));
        model
    }
}

/// Each edit, with the run of literals before it as a range of the new version.
pub(super) fn runs(edits: &[Edit]) -> impl Iterator<Item = (Range<usize>, &Edit)> {
    std::iter::once(0).chain(edits.iter().map(Edit::new_end)).zip(edits).map(|(start, edit)| (start..edit.at, edit))
}

pub(super) fn literal_count(edits: &[Edit]) -> usize {
    runs(edits).map(|(run, _)| run.len()).sum()
}
