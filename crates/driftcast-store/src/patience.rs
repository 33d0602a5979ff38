//! Reads at a start that wait for a passing fault, so that the node begins with all that the store has.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use bytes::Bytes;
use driftcast_format::{Blob, ReadAt};

use crate::disk::Disk;
use crate::sealed::patiently;

const PAUSE: Duration = Duration::from_millis(250);
/// For all the reads of a start together, so that bad sectors put it off by ten seconds at most.
const PAUSES: u32 = 40;

/// How much longer reads may be waited for. The default waits for none.
#[derive(Clone, Default)]
pub(crate) struct Patience(Option<(Arc<dyn Disk>, Arc<AtomicU32>)>);

impl Patience {
    pub fn with(disk: Arc<dyn Disk>) -> Self {
        Self(Some((disk, Arc::new(PAUSES.into()))))
    }

    pub fn read<T>(&self, read: impl Fn() -> io::Result<T>) -> io::Result<T> {
        loop {
            match patiently(&read) {
                Err(_) if self.pause() => {}
                outcome => return outcome,
            }
        }
    }

    /// The same bytes, each of whose reads is waited for.
    pub fn blob(&self, blob: Blob) -> Blob {
        let len = blob.len();
        Blob::in_file(PatientBlob(blob, self.clone()), len)
    }

    fn pause(&self) -> bool {
        let Some((disk, left)) = &self.0 else { return false };
        let taken = left.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |left| left.checked_sub(1));
        taken.inspect(|_| disk.pause(PAUSE)).is_ok()
    }
}

struct PatientBlob(Blob, Patience);

impl ReadAt for PatientBlob {
    fn read_at(&self, range: Range<u64>) -> io::Result<Bytes> {
        self.1.read(|| self.0.slice(range.clone()).to_bytes())
    }
}
