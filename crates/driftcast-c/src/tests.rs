//! What C cannot test, since no input causes a panic. `tests/interface.c` tests the rest, on the installed libraries.

use std::ffi::CStr;
use std::mem::MaybeUninit;

use super::*;

fn error() -> String {
    unsafe { CStr::from_ptr(driftcast_error()) }.to_string_lossy().into()
}

/// It is one test, since a panic fails every device in the process.
#[test]
fn a_panic_on_any_thread_becomes_an_error_and_the_device_can_be_opened_again() {
    let dir = tempfile::tempdir().unwrap();
    let fixtures = std::path::absolute("../driftcast/tests/fixtures/format-1").unwrap();
    let config = dir.path().join("device.toml");
    std::fs::write(&config, format!("data = 'data'\ntrust = {:?}", fixtures.join("trust.json"))).unwrap();
    let [config, parcel] = [config, fixtures.join("parcel")].map(|it| CString::new(it.to_str().unwrap()).unwrap());
    let on_a_thread = || assert!(std::thread::spawn(|| panic!("lost a thread")).join().is_err());
    let in_a_call = || {
        assert_eq!(guard(-1, || on_own_thread(|| panic!("lost a call"))), -1);
        assert_eq!(error(), "a bug in Driftcast: lost a call");
    };
    // Returns what the descriptor has announced.
    let next = |device| unsafe {
        let mut watched = libc::pollfd { fd: driftcast_fd(device), events: libc::POLLIN, revents: 0 };
        assert_eq!(libc::poll(&mut watched, 1, 120_000), 1);
        driftcast_next_change(device, MaybeUninit::uninit().as_mut_ptr())
    };
    unsafe {
        assert_eq!(driftcast_enrol(config.as_ptr()), 0, "{}", error());
        for (bug, reason) in [(&on_a_thread as &dyn Fn(), "lost a thread"), (&in_a_call, "lost a call")] {
            let device = driftcast_open(config.as_ptr());
            assert_eq!(driftcast_import(device, parcel.as_ptr()), 0, "{}", error());
            assert_eq!(next(device), 1);
            bug();
            while next(device) != -1 {}
            assert!(error().contains(reason), "{}", error());
            assert!(driftcast_status(device).is_null() && driftcast_health(device, 0) == -1);
            assert_eq!(driftcast_stop(device), -1);
            assert!(error().contains(reason), "{}", error());
        }
    }
}
