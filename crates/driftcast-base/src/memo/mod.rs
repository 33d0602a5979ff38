//! Marks the pure work and the immutable bytes that a simulator may share between devices.
//!
//! Without the `lab` feature each function here just does the work.

#[cfg(feature = "lab")]
pub mod lab;

use alloc::sync::Arc;
use core::any::Any;

use bytes::Bytes;

/// Work whose time depends on the form of a patch or a checkpoint, and not only on its bundle's length.
#[derive(Clone, Copy, Debug)]
pub enum Effort {
    /// PPMd either way, or compressing with LZMA, in their own unit of work.
    SlowCodec,
    /// Bytes that come out of LZMA or xz.
    Expand,
    /// Bytes that a patch's model of literals studies or decodes.
    Literals,
    /// Bytes of a text file that a patch goes through line by line.
    Lines,
    /// Bytes whose deflate stream is predicted, to undo it or to redo it.
    Deflate,
    /// Bytes that are compressed with an optimal parser: by zstd or xz at their high levels.
    OptimalParse,
    /// Bytes that they compress at their other levels, to wrap them again.
    QuickParse,
}

/// Counts work, so that a simulator can charge time for it.
#[cfg_attr(not(feature = "lab"), expect(unused_variables))]
pub fn spend(effort: Effort, amount: usize) {
    #[cfg(feature = "lab")]
    lab::SPENT.with_borrow_mut(|spent| spent[effort as usize] += amount as u64);
}

/// The result of `compute`, which must depend only on `name` and the contents of `inputs`.
#[cfg_attr(not(feature = "lab"), expect(unused_variables))]
pub fn recall<T: Any + Send + Sync>(name: &[u8], inputs: &[&Bytes], mut compute: impl FnMut() -> T) -> Arc<T> {
    #[cfg(feature = "lab")]
    if let Some(result) = lab::ask(|memo| lab::recall(memo, name, inputs, &mut compute)) {
        return result;
    }
    Arc::new(compute())
}

/// The SHA-256 of `bytes`.
pub fn sha256(bytes: &Bytes) -> [u8; 32] {
    *recall(b"sha256", &[bytes], || crate::sha256(bytes))
}

/// Equal bytes, perhaps in a buffer that other devices hold too.
pub fn share(bytes: Bytes) -> Bytes {
    #[cfg(feature = "lab")]
    if let Some(shared) = lab::ask(|memo| memo.share(bytes.clone())) {
        return shared;
    }
    bytes
}

/// A copy of a verified symbol that other devices may hold too, or `None` if the caller should make its own.
#[cfg_attr(not(feature = "lab"), expect(unused_variables))]
pub fn share_symbol(symbol: &[u8]) -> Option<Bytes> {
    #[cfg(feature = "lab")]
    if let Some(shared) = lab::ask(|memo| memo.share_symbol(symbol)) {
        return shared;
    }
    None
}

/// A hash of part of a frame, which all who hear that frame need. `compute` must depend only on `name` and `part`.
#[cfg_attr(not(feature = "lab"), expect(unused_variables))]
pub fn hash_heard(name: &[u8], part: &[u8], compute: impl Fn() -> [u8; 32]) -> [u8; 32] {
    #[cfg(feature = "lab")]
    if let Some(hash) = lab::ask(|memo| memo.hash_heard(name, part, &compute)) {
        return hash;
    }
    compute()
}

/// [`hash_heard`] of the first `N` bytes of the SHA-256 of `prefix` and `part`, joined.
pub fn cut_heard<const N: usize>(prefix: &[u8], part: &[u8]) -> [u8; N] {
    let hash = hash_heard(prefix, part, || crate::hash::cut(&[prefix, part]));
    core::array::from_fn(|i| hash[i])
}

/// The result of a signature's `check`, which must depend only on `inputs`.
#[cfg_attr(not(feature = "lab"), expect(unused_variables))]
pub fn passes(inputs: &[&[u8]], check: impl Fn() -> bool) -> bool {
    #[cfg(feature = "lab")]
    if let Some(passes) = lab::ask(|memo| memo.passes(inputs, &check)) {
        return passes;
    }
    check()
}
