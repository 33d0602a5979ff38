//! A class's patch log: one patch after another, each behind its length.
//!
//! A version's *position* is where the step that made it ends.

use bytes::Bytes;

use crate::PatchError;
use driftcast_base::encoding;

/// How many earlier checkpoints of a class a device keeps if it has room: enough for any version that the issuer can roll
/// back to.
pub const FORMER_CHECKPOINTS: usize = 15;

/// Why steps could not be applied.
#[derive(Debug, thiserror::Error)]
pub enum ReplayError {
    /// The last step is incomplete.
    #[error("the patch log is cut in the middle of a step")]
    Torn,
    /// A step's patch does not apply.
    #[error(transparent)]
    Patch(#[from] PatchError),
}

/// Frames a patch as a step of the log.
pub fn encode_step(patch: &[u8]) -> Vec<u8> {
    encoding::encode(&patch)
}

/// The patches in a stretch of the log that starts and ends at step boundaries.
pub fn patches(mut steps: &[u8]) -> impl Iterator<Item = Result<&[u8], ReplayError>> {
    std::iter::from_fn(move || {
        (!steps.is_empty()).then(|| {
            let patch = encoding::take(&mut steps);
            if patch.is_none() {
                steps = &[];
            }
            patch.ok_or(ReplayError::Torn)
        })
    })
}

/// Where each step starts, up to the first that is cut short.
#[doc(hidden)]
pub fn boundaries(steps: &[u8]) -> impl Iterator<Item = usize> {
    let mut rest = steps;
    std::iter::from_fn(move || {
        let start = steps.len() - rest.len();
        encoding::take::<&[u8]>(&mut rest).map(|_| start)
    })
}

/// Applies `steps` to `base`. The result may be `max_len` long at most; versions passed through, which no
/// release here describes, are held to the limit for any bundle.
pub fn replay(base: Bytes, steps: &[u8], max_len: u64) -> Result<Bytes, ReplayError> {
    Ok(crate::apply_all(base, &patches(steps).collect::<Result<Vec<_>, _>>()?, max_len as usize)?)
}
