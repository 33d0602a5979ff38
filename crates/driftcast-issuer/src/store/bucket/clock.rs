//! The server's clock, read from the `Date` header of its answers.

use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use driftcast_store::locked;

use crate::clock::{ClockReading, Moment};

/// A date is rounded down to this.
const RESOLUTION: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub struct Clock(Arc<Mutex<Option<ClockReading>>>);

impl Clock {
    /// `None` before the first dated answer.
    pub fn reading(&self) -> Option<ClockReading> {
        *locked(&self.0)
    }

    /// The server wrote `date` between `asked` and `answered`.
    pub fn hear(&self, date: SystemTime, asked: Moment, answered: Moment) {
        let mut known = locked(&self.0);
        *known = Some(ClockReading::of(date, RESOLUTION, asked, answered).within(*known));
    }
}
