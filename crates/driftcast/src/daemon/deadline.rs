//! Ends the process if a stop takes too long, whichever thread the disk is holding up.

use std::io::{self, Read};
use std::os::unix::net::UnixStream;
use std::thread;
use std::time::Duration;

use super::wait::STOP_SIGNALS;

/// Nothing that was reported depends on a stop being finished. But a disk that is only slow should get to save the
/// symbols, so this is most of the 90 s that systemd allows.
const STOP_LIMIT: Duration = Duration::from_secs(80);

pub fn start() -> io::Result<()> {
    let (ringer, mut bell) = UnixStream::pair()?;
    for signal in STOP_SIGNALS {
        signal_hook::low_level::pipe::register(signal, ringer.try_clone()?)?;
    }
    let watch = move || {
        if bell.read_exact(&mut [0]).is_ok() {
            thread::sleep(STOP_LIMIT);
            tracing::error!("stopped before the disk had finished; no active bundle is affected");
            std::process::exit(1);
        }
    };
    thread::Builder::new().name("deadline".into()).spawn(watch).map(drop)
}
