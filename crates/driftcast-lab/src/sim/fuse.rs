//! Keeps one device's crash from ending the run. It falls silent, as a real one would, and the rest of the fleet goes on.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;

use anyhow::{Result, anyhow, bail};

use super::station::{NEVER, Station};
use crate::locked;
use crate::record::{Event, EventKind};
use crate::scenario::seconds;

/// Why devices crashed, by time and name.
#[derive(Default)]
pub struct Crashes(Mutex<BTreeMap<(u64, String), String>>);

impl Crashes {
    /// Fails with the earliest crash, if there was one.
    pub fn check(&self) -> Result<()> {
        let crashes = locked(&self.0);
        let Some(((at_us, name), cause)) = crashes.first_key_value() else { return Ok(()) };
        bail!("{name} crashed at {} s: {cause} (crashes in all: {})", seconds(*at_us), crashes.len())
    }
}

/// A station that is not called again once it has panicked or failed.
pub struct Fused<'a, S> {
    station: S,
    name: &'a str,
    crashes: &'a Crashes,
    /// What the record says of the crash.
    blown: Option<Box<Event>>,
}

impl<'a, S: Station> Fused<'a, S> {
    pub fn new(station: S, name: &'a str, crashes: &'a Crashes) -> Self {
        Self { station, name, crashes, blown: None }
    }

    fn live(&self) -> Option<&S> {
        self.blown.is_none().then_some(&self.station)
    }

    fn attempt(&mut self, now_us: u64, call: impl FnOnce(&mut S) -> Result<()>) {
        if self.blown.is_some() {
            return;
        }
        // The panic hook has already printed the message and the place.
        let outcome = catch_unwind(AssertUnwindSafe(|| call(&mut self.station)));
        if let Err(error) = outcome.unwrap_or_else(|_| Err(anyhow!("it panicked"))) {
            let kind = EventKind::Trouble { message: format!("crashed: {error:#}") };
            self.blown = Some(Event { t: seconds(now_us), device: self.name.to_owned(), kind }.into());
            locked(&self.crashes.0).insert((now_us, self.name.to_owned()), format!("{error:#}"));
        }
    }

    fn perform(&mut self, now_us: u64, call: impl FnOnce(&mut S)) {
        self.attempt(now_us, |station| {
            call(station);
            Ok(())
        });
    }
}

impl<S: Station> Station for Fused<'_, S> {
    fn due_us(&self) -> u64 {
        self.live().map_or(NEVER, S::due_us)
    }

    fn run_due(&mut self, now_us: u64) -> Result<()> {
        self.attempt(now_us, |station| station.run_due(now_us));
        Ok(())
    }

    fn receive(&mut self, now_us: u64, port: usize, frame: &[u8], from_hostile: bool) {
        self.perform(now_us, |station| station.receive(now_us, port, frame, from_hostile));
    }

    fn send_at_us(&self, port: usize) -> u64 {
        self.live().map_or(NEVER, |station| station.send_at_us(port))
    }

    fn poll_frame(&mut self, now_us: u64, port: usize, out: &mut Vec<u8>) {
        self.perform(now_us, |station| station.poll_frame(now_us, port, out));
        if self.blown.is_some() {
            out.clear();
        }
    }

    fn sent(&mut self, now_us: u64, port: usize, frame: &[u8]) {
        self.perform(now_us, |station| station.sent(now_us, port, frame));
    }

    fn count_beacons(&mut self, now_us: u64, port: usize, frame: &[u8], heard_at_us: u64) -> Option<u64> {
        let mut next_us = None;
        self.perform(now_us, |station| next_us = station.count_beacons(now_us, port, frame, heard_at_us));
        next_us
    }

    /// A crashed device's part is only its crash, so no referee can pass the record.
    fn end(&mut self, now_us: u64) -> Vec<Event> {
        let mut events = Vec::new();
        self.perform(now_us, |station| events = station.end(now_us));
        self.blown.as_deref().map_or(events, |crash| vec![crash.clone()])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Always has a frame, and panics on hearing one.
    struct Brittle;

    impl Station for Brittle {
        fn receive(&mut self, _: u64, _: usize, _: &[u8], _: bool) {
            panic!("a bug");
        }

        fn send_at_us(&self, _: usize) -> u64 {
            0
        }

        fn poll_frame(&mut self, _: u64, _: usize, out: &mut Vec<u8>) {
            out.push(1);
        }
    }

    #[test]
    fn a_device_that_panics_falls_silent_and_fails_the_run() {
        let (crashes, mut frame) = (Crashes::default(), Vec::new());
        let [mut late, mut early] = ["t1", "t2"].map(|name| Fused::new(Brittle, name, &crashes));
        assert!(early.send_at_us(0) == 0 && crashes.check().is_ok());

        late.receive(9_000_000, 0, b"frame", false);
        early.receive(2_000_000, 0, b"frame", false);
        early.poll_frame(3_000_000, 0, &mut frame);
        assert!(early.send_at_us(0) == NEVER && frame.is_empty());
        assert!(matches!(&early.end(10_000_000)[..], [Event { t: 2.0, kind: EventKind::Trouble { .. }, .. }]));
        assert_eq!(crashes.check().unwrap_err().to_string(), "t2 crashed at 2 s: it panicked (crashes in all: 2)");
    }
}
