//! The issuer, with default stamps, and the list of revoked keys that it publishes.

use driftcast_core::sha256;
use driftcast_core::statement::Trust;

use super::load::SHIFTS;
use crate::support::crowd::Goal;
use crate::support::{Fleet, Process, noise, succeeds};

pub const CLASS: &str = "revoked";
pub const ISSUER_AT: &str = "127.0.0.1:7401";
/// A truck takes longer to patch a longer list, and here a thousand real nodes share each core.
const FIRST_LIST_BYTES: usize = 1_000;
/// Too much to travel inside the release, so each truck needs symbols too.
const CHANGE_BYTES: usize = 400;

pub struct Office {
    _daemon: Option<Process>,
    pub fleet: Fleet,
    pub trust: Trust,
    pub list: Vec<u8>,
    pub published: Vec<Goal>,
    /// The release that was the newest when the daemon started, and one from several releases before.
    pub parcel: Vec<u8>,
    pub old_parcel: Vec<u8>,
}

impl Office {
    pub fn open() -> Self {
        let fleet = Fleet::with(&[]);
        let (trust, list) =
            (driftcast::files::read_trust_file(&fleet.trust()).unwrap().trust, noise(FIRST_LIST_BYTES, 1));
        let (published, parcel, old_parcel) = Default::default();
        let mut office = Self { _daemon: None, fleet, trust, list, published, parcel, old_parcel };
        office.old_parcel = office.export_after(1);
        office.parcel = office.export_after(SHIFTS - 1);
        office._daemon = Some(office.fleet.start_issuer(&[format!("udp://{ISSUER_AT}")]));
        office
    }

    /// Adds to the list, and returns once `publish` has.
    pub fn publish(&mut self, flags: &[&str]) -> Goal {
        self.list.extend(noise(CHANGE_BYTES, self.list.len() as u64));
        self.fleet.publish_with(CLASS, &self.list, flags);
        self.published.push(Goal::Holds(sha256(&self.list)));
        self.newest()
    }

    pub fn newest(&self) -> Goal {
        *self.published.last().unwrap()
    }

    fn export_after(&mut self, revocations: usize) -> Vec<u8> {
        (0..revocations).for_each(|_| _ = self.publish(&["--urgent"]));
        let file = self.fleet.path(format!("{}.parcel", self.published.len()));
        succeeds(self.fleet.issuer("export").arg(&file));
        std::fs::read(file).unwrap()
    }
}
