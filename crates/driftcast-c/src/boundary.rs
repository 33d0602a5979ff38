//! What each call from C needs: its text checked, its panics caught, its error kept, and the host's signals left alone.

use std::any::Any;
use std::cell::RefCell;
use std::ffi::{CStr, CString, OsStr, c_char};
use std::mem::MaybeUninit;
use std::os::unix::ffi::OsStrExt;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::path::Path;
use std::ptr::null_mut;
use std::thread;

use anyhow::{Context, Result, anyhow, ensure};
use driftcast::cli::{printable, without_secrets};

/// A thread brings these on itself. If they were blocked, the kernel would end the process without the host's handler.
const FAULTS: [libc::c_int; 7] =
    [libc::SIGABRT, libc::SIGBUS, libc::SIGFPE, libc::SIGILL, libc::SIGSEGV, libc::SIGSYS, libc::SIGTRAP];

thread_local! {
    static LAST_ERROR: RefCell<CString> = RefCell::default();
}

/// Runs `call`. If that fails or panics, this keeps the reason for [`last_error`], and returns `failed`.
pub fn guard<T>(failed: T, call: impl FnOnce() -> Result<T>) -> T {
    let outcome = catch_unwind(AssertUnwindSafe(call)).unwrap_or_else(|panic| Err(describe(&*panic)));
    outcome.unwrap_or_else(|error| {
        // A thread that is ending may have lost its variables already.
        let _ = LAST_ERROR.try_with(|last| last.replace(for_c(&format!("{error:#}"))));
        failed
    })
}

fn describe(panic: &(dyn Any + Send)) -> anyhow::Error {
    let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
    anyhow!("a bug in Driftcast: {}", message.unwrap_or("it has panicked"))
}

pub fn last_error() -> *const c_char {
    LAST_ERROR.try_with(|last| last.borrow().as_ptr()).unwrap_or(c"".as_ptr())
}

/// Messages quote files and peers, so this spells out control codes, NUL among them, and hides passwords.
pub fn for_c(message: &str) -> CString {
    CString::new(printable(&without_secrets(message))).unwrap_or_default()
}

/// Runs `call` on a thread that blocks signals, as do all the threads that it starts.
///
/// So the host's handlers run only on its own threads, and SIGPIPE and SIGXFSZ become failed writes. The caller's
/// stack may also be too small for the work.
pub fn on_own_thread<T: Send>(call: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    thread::scope(|scope| {
        let (mut blocked, mut callers) = (MaybeUninit::uninit(), MaybeUninit::uninit());
        // A thread that blocked them itself could be given one before that.
        // SAFETY: each set is filled in before it is read.
        unsafe {
            libc::sigfillset(blocked.as_mut_ptr());
            FAULTS.iter().for_each(|&fault| _ = libc::sigdelset(blocked.as_mut_ptr(), fault));
            libc::pthread_sigmask(libc::SIG_SETMASK, blocked.as_ptr(), callers.as_mut_ptr());
        }
        let thread = thread::Builder::new().name("driftcast".into()).spawn_scoped(scope, call);
        // SAFETY: the call above has filled it in.
        unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, callers.as_ptr(), null_mut()) };
        thread.context("cannot start a thread")?.join().unwrap_or_else(|panic| resume_unwind(panic))
    })
}

/// # Safety
///
/// `pointer` is null, or points to a C string that outlasts the result.
pub unsafe fn path<'a>(pointer: *const c_char, name: &str) -> Result<&'a Path> {
    ensure!(!pointer.is_null(), "{name} is NULL");
    let bytes = unsafe { CStr::from_ptr(pointer) }.to_bytes();
    ensure!(!bytes.is_empty(), "{name} is empty");
    Ok(OsStr::from_bytes(bytes).as_ref())
}

/// # Safety
///
/// As for [`path`].
pub unsafe fn text<'a>(pointer: *const c_char, name: &str) -> Result<&'a str> {
    unsafe { path(pointer, name) }?.to_str().with_context(|| format!("{name} is not UTF-8"))
}

/// An array that holds `bytes` as a C string.
pub fn fill<const N: usize>(bytes: &[u8]) -> Result<[c_char; N]> {
    ensure!(bytes.len() < N, "{} is too long", String::from_utf8_lossy(bytes));
    Ok(std::array::from_fn(|at| bytes.get(at).map_or(0, |&byte| c_char::from_ne_bytes([byte]))))
}
