//! The C interface of [`driftcast::embedded`]. `include/driftcast.h` is generated from this file, comments included.

#![deny(missing_docs)]
#![expect(clippy::missing_safety_doc, reason = "the comments are for C, where each says what its pointers must be")]

mod boundary;
mod log;
mod open;
#[cfg(test)]
mod tests;

use std::ffi::{CString, c_char, c_int, c_void};
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::ptr::null_mut;
use std::time::Duration;

use anyhow::{Context, bail};
use driftcast::embedded::{self, Embedded};
use driftcast_core::lists;

use self::boundary::{fill, guard, on_own_thread, path, text};

/// A running device.
pub struct Driftcast(Embedded);

/// What has become of a class's bundle.
#[repr(C)]
#[derive(Debug, PartialEq)]
pub enum ChangeKind {
    /// It is checked, active and saved. Load it.
    DriftcastActive = 1,
    /// The issuer has retired the class, or the config no longer names it. Stop using its bundle.
    DriftcastRetired = 2,
    /// Its file was damaged or is in doubt, and has been removed. The device fetches it again.
    DriftcastWithdrawn = 3,
}

/// How a class stands now.
#[repr(C)]
pub struct Change {
    /// The version of the bundle, or of the retirement.
    pub version: u64,
    /// What has become of the bundle.
    pub kind: ChangeKind,
    /// Whether the class is a list. Use driftcast_look_up() for that, and not its file.
    pub is_list: bool,
    /// The name of the class.
    pub name: [c_char; 64],
    /// The bundle's file. It is replaced whole, so by the time that you open it, it may hold a later version.
    pub path: [c_char; 4096],
}

/// Whether an id is in a list. The values are the exit codes of `driftcast list check`, so only "clear" is zero.
#[repr(C)]
#[derive(Debug, PartialEq)]
pub enum Verdict {
    /// It is not, and nothing is known to be wrong with the device's copy.
    DriftcastClear = 0,
    /// It is in the device's copy, however old that is.
    DriftcastListed = 1,
    /// The device may lack it, or the call has failed. driftcast_error() says why.
    DriftcastCannotTell = 3,
}

/// What a verdict rests on.
#[repr(C)]
pub struct Answer {
    /// The version of the device's copy of the list, or 0 if it has none.
    pub version: u64,
    /// The seconds since the issuer last confirmed that copy, or infinity if that is not known.
    pub confirmed_age_s: f64,
    /// Whether the device knows of routine changes, or of a mass revocation, that it does not have yet.
    pub is_behind: bool,
}

/// How grave a line of the log is. Each has the value that syslog gives it.
#[repr(C)]
pub enum Level {
    /// Something has failed.
    DriftcastLogError = 3,
    /// Something may need an operator.
    DriftcastLogWarning = 4,
    /// Such as an activation.
    DriftcastLogInfo = 6,
    /// For Driftcast's developers.
    DriftcastLogDebug = 7,
}

/// Takes one line of the log, which lasts only for the call. Several threads may call it at once. It must return
/// promptly, since the device waits for it, and it must not throw or call this library.
pub type Logger = Option<unsafe extern "C" fn(context: *mut c_void, level: Level, line: *const c_char)>;

/// The library's version, such as "0.3.0".
#[unsafe(no_mangle)]
pub extern "C" fn driftcast_version() -> *const c_char {
    concat!(env!("CARGO_PKG_VERSION"), "\0").as_ptr().cast()
}

/// Why this thread's last failed call failed. The text lasts until the thread's next call that fails.
#[unsafe(no_mangle)]
pub extern "C" fn driftcast_error() -> *const c_char {
    boundary::last_error()
}

/// Sends the log of every device in the process to `logger`, up to `max_level`, such as DRIFTCAST_LOG_INFO.
/// Nothing is logged before this call, or after one with NULL. Once it returns, the former logger is not called again.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn driftcast_log_to(logger: Logger, context: *mut c_void, max_level: c_int) {
    guard((), || {
        log::send_to(logger, context, max_level);
        Ok(())
    });
}

/// Enrols a new device in its fleet, as `driftcast device init --config FILE` does. Returns 0, or -1 if it fails.
///
/// Call it once, when the device is set up, and not at each start: a device that has lost all its files would pass
/// for new, and could then be given an old bundle.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn driftcast_enrol(config_file: *const c_char) -> c_int {
    guard(-1, || {
        let config = unsafe { path(config_file, "config_file") }?;
        on_own_thread(|| Embedded::enrol(config)).map(|()| 0)
    })
}

/// Starts an enrolled device on threads of its own, from the file that `driftcast device run --config` takes.
/// Returns NULL if it fails. The file must not have `api`, `check`, `hook`, `mirror` or `serve`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn driftcast_open(config_file: *const c_char) -> *mut Driftcast {
    guard(null_mut(), || {
        let config = unsafe { path(config_file, "config_file") }?;
        open::keep(|| on_own_thread(|| Embedded::open(config)))
    })
}

/// Stops the device, saves what it has fetched, and frees it. No other call may be using it. NULL is ignored.
/// Returns 0, or -1 if the device had failed or could not finish. It is freed in either case.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn driftcast_stop(device: *mut Driftcast) -> c_int {
    guard(-1, || if device.is_null() { Ok(0) } else { open::take(device)?.stop().map(|()| 0) })
}

/// A descriptor for poll(), select() or epoll, which is readable while driftcast_next_change() would not return 0.
/// Do not read it or close it. It lasts until driftcast_stop(). Returns -1 if `device` is NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn driftcast_fd(device: *const Driftcast) -> c_int {
    guard(-1, || Ok(unsafe { running(device) }?.descriptor().as_raw_fd()))
}

/// Fills in `change` and returns 1 if a class is no longer as you were last told, or returns 0. It never waits.
/// After driftcast_open(), you are told of each class that is active or retired. Versions may be skipped.
///
/// Returns -1 if the device has failed. Then stop it, and open it again.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn driftcast_next_change(device: *const Driftcast, change: *mut Change) -> c_int {
    guard(-1, || {
        let (device, change) = (unsafe { running(device) }?, std::ptr::NonNull::new(change).context("change is NULL")?);
        let Some(embedded::Change { class, kind, version, path, is_list }) = device.next_change()? else {
            return Ok(0);
        };
        let kind = match kind {
            embedded::ChangeKind::Active => ChangeKind::DriftcastActive,
            embedded::ChangeKind::Retired => ChangeKind::DriftcastRetired,
            embedded::ChangeKind::Withdrawn => ChangeKind::DriftcastWithdrawn,
        };
        let (name, path) = (fill(class.as_str().as_bytes())?, fill(path.as_os_str().as_bytes())?);
        unsafe { change.write(Change { version: version.0, kind, is_list, name, path }) };
        Ok(1)
    })
}

/// Says whether `id` is in `list`. Unless `max_age_s` is 0, no id is clear if the issuer has not confirmed the list
/// within that many seconds. It fills in `answer`, unless that is NULL.
///
/// It takes microseconds, except that the first call reads the list through, and that a call waits up to a quarter of
/// a second for an urgent change that is just arriving.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn driftcast_look_up(
    device: *const Driftcast,
    list: *const c_char,
    id: *const c_char,
    max_age_s: u32,
    answer: *mut Answer,
) -> Verdict {
    let mut told = Answer { version: 0, confirmed_age_s: f64::INFINITY, is_behind: false };
    let verdict = guard(Verdict::DriftcastCannotTell, || {
        let (device, list, id) = unsafe { (running(device)?, text(list, "list")?, text(id, "id")?) };
        let found = device.look_up(&list.parse()?, &id.parse()?, limit(max_age_s));
        told.version = found.version.unwrap_or_default().0;
        (told.confirmed_age_s, told.is_behind) = (found.confirmed_age_s.unwrap_or(f64::INFINITY), found.is_behind);
        match found.verdict {
            lists::Verdict::Clear => Ok(Verdict::DriftcastClear),
            lists::Verdict::Listed => Ok(Verdict::DriftcastListed),
            lists::Verdict::CannotTell(doubt) => bail!("{doubt}"),
        }
    });
    if !answer.is_null() {
        unsafe { answer.write(told) };
    }
    verdict
}

/// Returns 0 if every class is active, is not known to lack a revocation, and was confirmed within `max_age_s`
/// seconds. With 0, any known age will do. Otherwise it returns -1, and driftcast_error() has a line for each reason.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn driftcast_health(device: *const Driftcast, max_age_s: u32) -> c_int {
    guard(-1, || unsafe { running(device) }?.require_fresh(limit(max_age_s)).map(|()| 0))
}

/// Returns the JSON of `driftcast device status --json`, or NULL if it fails. Give it to driftcast_free() afterwards.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn driftcast_status(device: *const Driftcast) -> *mut c_char {
    guard(null_mut(), || Ok(CString::new(unsafe { running(device) }?.status_json()?)?.into_raw()))
}

/// Frees what driftcast_status() has returned. NULL is ignored.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn driftcast_free(status: *mut c_char) {
    if !status.is_null() {
        drop(unsafe { CString::from_raw(status) });
    }
}

/// Takes in a file from `driftcast issuer export` or `driftcast device export`, with the same checks as on any link.
/// It waits until that is saved. Returns 0 if all that the file brings has taken effect, and otherwise -1.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn driftcast_import(device: *const Driftcast, parcel_file: *const c_char) -> c_int {
    guard(-1, || {
        let (device, parcel) = unsafe { (running(device)?, path(parcel_file, "parcel_file")?) };
        on_own_thread(|| device.import(parcel)).map(|()| 0)
    })
}

/// # Safety
///
/// `device` is null, or came from [`driftcast_open`] and is not stopped while the result is in use.
unsafe fn running<'a>(device: *const Driftcast) -> anyhow::Result<&'a Embedded> {
    Ok(&unsafe { device.as_ref() }.context("device is NULL")?.0)
}

fn limit(max_age_s: u32) -> Option<Duration> {
    (max_age_s > 0).then(|| Duration::from_secs(max_age_s.into()))
}
