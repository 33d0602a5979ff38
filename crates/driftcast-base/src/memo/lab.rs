//! What a simulator implements to share pure work and immutable bytes, and each thread's way to it.
//!
//! It exists only with the `lab` feature.

use std::any::Any;
use std::cell::RefCell;
use std::sync::Arc;

use bytes::Bytes;

pub use super::Effort;

scoped_tls::scoped_thread_local!(static CURRENT: Arc<dyn Memo>);

thread_local! {
    pub(super) static SPENT: RefCell<Spent> = RefCell::default();
}

/// The amount of each [`Effort`], by its number.
pub type Spent = [u64; Effort::QuickParse as usize + 1];

/// Runs `work`, and says what it spent. A result that is recalled counts as if it had been worked out again.
pub fn metered<T>(work: impl FnOnce() -> T) -> (T, Spent) {
    let outer = SPENT.take();
    (work(), SPENT.replace(outer))
}

/// Runs `work`, in which this thread's nodes, jobs and stores consult `memo`. Outside it they do their own work.
pub fn with<T>(memo: &Arc<dyn Memo>, work: impl FnOnce() -> T) -> T {
    CURRENT.set(memo, work)
}

/// Asks this thread's memo, if it has one.
pub(super) fn ask<T>(question: impl FnOnce(&dyn Memo) -> T) -> Option<T> {
    CURRENT.is_set().then(|| CURRENT.with(|memo| question(&**memo)))
}

/// A result whose type is hidden.
pub type Remembered = Arc<dyn Any + Send + Sync>;

/// Memoisation of pure functions, and interning of immutable bytes. No answer may depend on what it remembers.
pub trait Memo: Send + Sync {
    /// The result of `compute`, which depends only on `name` and the contents of `inputs`.
    /// `compute` may itself use the memo.
    fn recall(&self, _name: &[u8], _inputs: &[&Bytes], compute: &mut dyn FnMut() -> Remembered) -> Remembered {
        compute()
    }

    /// Equal bytes, perhaps in a buffer that others hold too.
    fn share(&self, bytes: Bytes) -> Bytes {
        bytes
    }

    /// A copy of a verified symbol that others may hold too, or `None` if the caller should make its own.
    /// It is cheap enough for the receive path.
    fn share_symbol(&self, _symbol: &[u8]) -> Option<Bytes> {
        None
    }

    /// A hash of a frame's `part`, which `compute` works out from that and `name` alone. It is asked for each head and
    /// each symbol that is checked, forged or not.
    fn hash_heard(&self, _name: &[u8], _part: &[u8], compute: &dyn Fn() -> [u8; 32]) -> [u8; 32] {
        compute()
    }

    /// The result of a signature's `check`. It may be skipped if it has been made before on the same `inputs`.
    fn passes(&self, _inputs: &[&[u8]], check: &dyn Fn() -> bool) -> bool {
        check()
    }
}

/// Remembers nothing, so that each device does all of its own work as in a shipped build.
pub struct NoMemo;

impl Memo for NoMemo {}

/// [`Memo::recall`] with its type put back.
pub fn recall<T: Any + Send + Sync>(
    memo: &dyn Memo,
    name: &[u8],
    inputs: &[&Bytes],
    mut compute: impl FnMut() -> T,
) -> Arc<T> {
    let remembered = memo.recall(name, inputs, &mut || Arc::new(metered(|| Arc::new(compute()))));
    let (result, spent): &(Arc<T>, Spent) = remembered.downcast_ref().expect("each name has one result type");
    SPENT.with_borrow_mut(|sums| sums.iter_mut().zip(spent).for_each(|(sum, more)| *sum += more));
    result.clone()
}

/// The SHA-256 of `bytes`, by way of `memo`.
pub fn sha256(memo: &dyn Memo, bytes: &Bytes) -> [u8; 32] {
    *recall(memo, b"sha256", &[bytes], || crate::sha256(bytes))
}
