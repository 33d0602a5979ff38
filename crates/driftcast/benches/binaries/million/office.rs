//! The issuer, and what it publishes: three lists of revoked keys, and bundles of random bytes.

use std::net::SocketAddr;
use std::sync::Arc;

use driftcast_core::statement::Trust;
use driftcast_core::{ClassName, sha256};

use super::archive::Archive;
use super::tally::{Bundle, Tally};
use crate::machines::DIRS;
use crate::support::{Fleet, Process, noise, succeeds};

const ISSUER_AT: &str = "127.0.0.1:7401";
/// The first classes are lists. Each later one gets one bundle.
pub const LISTS: u16 = 3;
/// A truck takes longer to patch a longer list, and here hundreds of real nodes share each core.
const FIRST_LIST_BYTES: usize = 1_000;
/// Too much to travel inside the release, so each truck needs more than the statement.
const CHANGE_BYTES: usize = 400;

pub struct Office {
    /// The address of each machine's link, and its daemon.
    pub issuers: Vec<(SocketAddr, Process)>,
    pub fleet: Fleet,
    pub trust: Trust,
    pub tally: Arc<Tally>,
    pub archive: Arc<Archive>,
    /// How often each list has been published.
    revocations: [u64; LISTS as usize],
    /// What the trucks start with.
    pub parcel: Vec<u8>,
}

pub fn class(number: u16) -> ClassName {
    format!("{}-{number}", if number < LISTS { "revoked" } else { "maps" }).parse().unwrap()
}

impl Office {
    /// One that has published nothing, and has no daemon yet.
    pub fn new(fleet: Fleet) -> Self {
        let trust = driftcast::files::read_trust_file(&fleet.trust()).unwrap().trust;
        let archive = Archive::new(DIRS.map(|dir| fleet.path(dir).join("payloads")).into()).into();
        let (issuers, tally, revocations, parcel) = Default::default();
        Self { issuers, fleet, trust, tally, archive, revocations, parcel }
    }

    /// One machine, whose lists are ordinary files. `flags` are those of `issuer init`.
    pub fn open(flags: &[&str]) -> Self {
        let mut office = Self::new(Fleet::with(flags));
        (0..2 * LISTS).for_each(|number| office.revoke(number % LISTS));
        office.export();
        office.issuers.push((ISSUER_AT.parse().unwrap(), office.fleet.start_issuer(&[format!("udp://{ISSUER_AT}")])));
        office
    }

    /// Makes the parcel.
    pub fn export(&mut self) {
        let file = self.fleet.path("first.parcel");
        succeeds(self.fleet.issuer("export").arg(&file));
        self.parcel = std::fs::read(file).unwrap();
    }

    /// The bundle of a list that the so-manyth revocation from now makes. With 0, it is the newest.
    pub fn list(&self, class: u16, later: u64) -> Bundle {
        Bundle { class, place: self.revocations[usize::from(class)] + later }
    }

    pub fn bytes_of_list(&self, Bundle { class, place }: Bundle) -> Vec<u8> {
        let seed = |place: u64| u64::from(class) << 16 | place;
        let changes = (1..=place).flat_map(|place| noise(CHANGE_BYTES, seed(place)));
        noise(FIRST_LIST_BYTES, seed(0)).into_iter().chain(changes).collect()
    }

    /// Adds to a list, and returns once `publish` has.
    pub fn revoke(&mut self, class: u16) {
        let bundle = self.list(class, 1);
        self.revocations[usize::from(class)] += 1;
        publish(&self.fleet, &self.tally, bundle, &self.bytes_of_list(bundle), &["--urgent"]);
        self.archive.refresh();
    }
}

/// Publishes the only bundle of a class that is no list.
pub fn publish_bulk(fleet: &Fleet, tally: &Tally, class: u16, bytes: usize) {
    publish(fleet, tally, Bundle { class, place: 0 }, &noise(bytes, u64::from(class) << 32), &[]);
}

fn publish(fleet: &Fleet, tally: &Tally, bundle: Bundle, bytes: &[u8], flags: &[&str]) {
    tally.announce(sha256(bytes), bundle);
    fleet.publish_with(class(bundle.class).as_str(), bytes, flags);
}
