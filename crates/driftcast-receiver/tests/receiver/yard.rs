//! An issuer whose relay has a beam of 4 kbit/s, and a gate that listens to it.

use driftcast_core::node::{LinkConfig, LinkId};
use driftcast_core::statement::Release;
use driftcast_core::{Bytes, Now, Timestamp};
use driftcast_issuer::{Consent, Feed, Issuer};
use driftcast_receiver::{Error, Receiver, Status, Taken};

use super::chip::Chip;
use super::support::station::{BEAM, Station};
use super::support::{Rig, class};

pub const CLASS: &str = "gate";

/// A frame, and when it was sent.
pub type Sent = (Now, Vec<u8>);

pub struct Yard {
    pub rig: Rig,
    pub relay: Station,
    feed: Feed,
    link: LinkId,
}

impl Yard {
    pub fn new(seed: u64) -> Self {
        Self::of(Rig::new(seed))
    }

    pub fn of(rig: Rig) -> Self {
        Self::with_mtu(rig, BEAM.mtu)
    }

    pub fn with_mtu(rig: Rig, mtu: usize) -> Self {
        let (mut relay, feed) = Station::relay(&rig);
        relay.now.wall_trusted = true;
        let link = relay.node.add_link(relay.now, LinkConfig { mtu, ..BEAM.link(0) });
        Self { rig, relay, feed, link }
    }

    /// The issuer, for marking a class.
    pub fn marking(&self, is_small: bool) -> Issuer {
        self.rig.issuer.clone().with_consent(Consent { small: Some(is_small), ..Consent::default() })
    }

    /// The issuer's clock, which is the relay's.
    pub fn time(&self) -> Timestamp {
        Timestamp::from_unix_ms(self.relay.now.wall_ms)
    }

    pub fn publish(&mut self, bundle: &Bytes, urgent: bool) -> Release {
        self.relay.pass(1_000_000);
        self.marking(true).publish(&class(CLASS), bundle.clone(), urgent, self.time()).unwrap().release
    }

    /// All that the beam sends in the next so many seconds.
    pub fn air(&mut self, seconds: u64) -> Vec<Sent> {
        let (mut sent, mut frame) = (Vec::new(), Vec::new());
        for tick in 0..20 * seconds {
            if tick % 200 == 0 {
                self.relay.tend(&self.feed);
            }
            self.relay.pass(50_000);
            self.relay.run_jobs();
            let Station { node, now, .. } = &mut self.relay;
            if node.send_at(self.link).is_some_and(|at| at <= now.uptime)
                && node.poll_frame(*now, self.link, &mut frame).is_some()
            {
                sent.push((*now, frame.clone()));
            }
        }
        self.rig.clock.set(self.time());
        sent
    }

    /// A gate that takes the file, with 1 MiB of flash.
    pub fn gate(&self) -> Gate {
        self.gate_with(Chip::new(1024), &[Taken::File(CLASS)])
    }

    pub fn gate_with<const WORD: usize>(&self, chip: Chip<WORD>, taken: &[Taken<'_>]) -> Gate<WORD> {
        Receiver::open_or_enrol(chip.clone(), &self.rig.trust().to_json(), taken).unwrap();
        Gate::open(chip, self.relay.now)
    }
}

pub struct Gate<const WORD: usize = 4> {
    pub chip: Chip<WORD>,
    pub receiver: Receiver<Chip<WORD>>,
    pub now: Now,
}

impl<const WORD: usize> Gate<WORD> {
    pub fn open(chip: Chip<WORD>, now: Now) -> Self {
        Self { receiver: Receiver::open(chip.clone()).unwrap(), chip, now }
    }

    pub fn restart(&mut self) {
        *self = Self::open(self.chip.clone(), self.now);
    }

    pub fn try_hear(&mut self, (now, frame): &Sent) -> Result<bool, Error> {
        if now.uptime > self.now.uptime {
            self.now = *now;
        }
        self.receiver.receive(self.now.uptime, frame)
    }

    pub fn hear<'a>(&mut self, frames: impl IntoIterator<Item = &'a Sent>) {
        frames.into_iter().for_each(|sent| _ = self.try_hear(sent).unwrap());
    }

    pub fn status(&self) -> Status {
        self.receiver.status(CLASS, self.now).unwrap()
    }

    pub fn active(&mut self) -> Option<Bytes> {
        let mut bundle = vec![0; 70_000];
        let len = self.receiver.read(CLASS, 0, &mut bundle).ok()?;
        Some(Bytes::from(bundle).slice(..len))
    }
}
