//! A gateway's table of rows, the desk that answers from it, and the file that it is saved in. No socket is involved.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;

use arbitrary::Arbitrary;
use driftcast::link::control::{self, Control, Terms};
use driftcast::link::cookie::Cookies;
use driftcast::link::gateway::stock::Storekeeper;
use driftcast::link::gateway::{Bulletin, Desk, Editions, Editor, Pass, Shared, Target, saved};
use driftcast::link::seal::Seal;
use driftcast_core::node::{LinkConfig, LinkKind};
use driftcast_core::wire::draw::{Ask, Draw, Run};

use super::scene::SCENE;
use super::support::station::Station;
use super::{Edit, edited, input, pick};

pub const WIRE: LinkConfig = LinkConfig { kind: LinkKind::Wire, rate_bps: 100_000_000, mtu: 1_400, frame_overhead: 28 };
/// The word of all guests.
pub const SEAL: Seal = Seal::Agreed([0xA1, 2, 3, 4]);

/// A gateway whose datagrams go into a list.
pub struct Office {
    pub station: Station,
    pub shared: Arc<Shared>,
    pub sent: Vec<(Target, Vec<u8>)>,
    /// Whether answers count against the link's rate, as pushes always do.
    pub is_paced: bool,
    editor: Editor,
    editions: Editions,
    storekeeper: Storekeeper,
    desk: Desk,
}

impl Office {
    pub fn open(station: Station, file: &[u8]) -> Self {
        Self::open_on(WIRE, station, file)
    }

    pub fn open_on(link: LinkConfig, station: Station, file: &[u8]) -> Self {
        let shared = Arc::new(Shared::new(link, Bulletin::new(Cookies::new(&[file.len() as u8; 64])), u64::MAX));
        let told = saved::read(file, &shared.rows, station.now.uptime).unwrap_or_else(|| station.node.told());
        let (editor, desk) = (Editor::new(&told, &shared), Desk::new(shared.clone(), 1));
        let (sent, is_paced, editions, storekeeper) = Default::default();
        let mut office = Self { station, shared, sent, is_paced, editor, editions, storekeeper, desk };
        office.pass(0);
        office
    }

    pub fn file(&self) -> Vec<u8> {
        saved::write(&self.shared.rows, Some(&self.shared.settled()), true).flatten().collect()
    }

    /// Takes a frame with its trailer. A keepalive must have the word in its id.
    pub fn take(&mut self, from: Target, frame: &[u8]) -> Option<Pass> {
        self.take_datagram(from, &SEAL.sealed(frame))
    }

    pub fn take_datagram(&mut self, from: Target, frame: &[u8]) -> Option<Pass> {
        self.desk.begin(self.station.now.uptime);
        let pass = self.desk.take(from, frame);
        if self.is_paced {
            self.desk.end();
        }
        self.collect();
        self.desk.end();
        pass
    }

    /// Lets time pass, and then does what is due.
    pub fn pass(&mut self, micros: u64) {
        self.station.pass(micros);
        let now = self.station.now.uptime;
        // The first edit may order a stock.
        for _ in 0..2 {
            self.storekeeper.keep(&mut self.station.node, self.station.now, &self.shared.stockroom);
            self.editor.edit(&mut self.station.node, now, &self.shared);
            self.station.run_jobs();
        }
        self.shared.rows.shards().for_each(|mut shard| shard.remove_lapsed(now));
        self.editions.follow(&mut self.station.node, self.station.now, &self.shared);
        while self.editions.due_at(&self.shared).is_some_and(|at| at <= now) {
            self.editions.fill(now, &self.shared, &mut self.desk.outbox);
            self.collect();
        }
        loop {
            let batch = self.desk.counter.fill(now);
            let frames =
                Vec::from_iter(batch.iter().flat_map(|(to, it)| it.frames().map(|frame| (*to, frame.to_vec()))));
            let has_sent = self.desk.fill(now) || !frames.is_empty();
            self.sent.extend(frames);
            self.collect();
            if !has_sent {
                break;
            }
        }
    }

    pub fn admit(&mut self, guest: Target) {
        self.take(guest, &self.echo(guest));
    }

    /// The echo of a good cookie, without a word.
    pub fn echo(&self, guest: Target) -> Vec<u8> {
        Control::Echo(self.shared.bulletin().cookies.make(self.station.now.uptime, guest.0)).to_frame()
    }

    pub fn guests(&self) -> BTreeSet<Target> {
        let rows = &self.shared.rows;
        let keys = rows.shards().flat_map(|mut shard| Vec::from_iter(shard.rows().iter().map(|row| row.key)));
        let keys: Vec<_> = keys.collect();
        assert!(keys.iter().all(|&key| rows.shard_of(key).get(key).is_some_and(|row| row.key == key)));
        keys.into_iter().map(|key| rows.places.target(key)).collect()
    }

    fn collect(&mut self) {
        for outbox in [std::mem::take(&mut self.desk.outbox), self.desk.counter.take_said(self.station.now.uptime)] {
            self.sent.extend(outbox.datagrams().map(|(to, frame)| (to, frame.to_vec())));
        }
    }
}

/// Guests of both IP versions, at two addresses of the gateway's.
pub fn guest(number: u16) -> Target {
    let v4 = Ipv4Addr::new(192, 0, 2, 1);
    let ip = *pick(&[v4.into(), v4.to_ipv6_mapped().into(), Ipv6Addr::LOCALHOST.into()], number);
    (SocketAddr::new(ip, number / 6), Some(Ipv4Addr::new(198, 51, 100, number as u8 % 2).into()))
}

#[derive(Arbitrary, Debug)]
enum Step {
    Wait {
        micros: u32,
        shift: u8,
    },
    Admit(u8),
    /// A truck of 0.2.0 comes in so.
    AdmitUnsealed(u8),
    Unsealed(u8, Vec<u8>),
    Import(u8),
    Datagram(u8, Vec<u8>),
    Genuine(u8, u16, Vec<Edit>),
    Keepalive(u8, (u32, bool, [u8; 3], Option<u64>)),
    /// Tells the gaps that the gateway itself has.
    Gaps(u8, Vec<Edit>),
    /// Acknowledges the last push that went to one guest, perhaps as another.
    Ack {
        pushed: u8,
        from: Option<u8>,
        edits: Vec<Edit>,
    },
    Restart(Vec<Edit>),
    /// Asks twice for leaves of a genuine payload, since the first ask only has them minted.
    Draw {
        from: u8,
        release: u8,
        terms: (bool, u16, u32),
        runs: Vec<(u32, u8, u8, u8)>,
    },
}

/// No address that has not echoed a cookie becomes a row, or is sent more than it sent. Each row is counted once.
pub fn gateway(data: &[u8]) {
    let (mut office, mut admitted) = (Office::open(SCENE.start_device(), data), BTreeSet::new());
    let (few, mut tokens) = (|number: u8| guest((number % 8).into()), BTreeMap::new());
    for step in input::<Vec<Step>>(data).into_iter().take(24) {
        office.station.node.start_counting(office.station.now);
        office.pass(0);
        let (mut heard, id) = (None, SEAL.keepalive_id(1).unwrap());
        let seal = if matches!(step, Step::Unsealed(..)) { Seal::None } else { SEAL };
        match step {
            Step::Wait { micros, shift } => office.pass((micros >> (shift % 32)).into()),
            Step::Admit(number) => {
                admitted.insert(few(number));
                office.admit(few(number));
            }
            Step::AdmitUnsealed(number) => {
                admitted.insert(few(number));
                office.take_datagram(few(number), &office.echo(few(number)));
            }
            Step::Import(parcel) => {
                office.station.import(pick(&SCENE.parcels, parcel).clone());
                office.pass(0);
            }
            Step::Datagram(from, frame) | Step::Unsealed(from, frame) => heard = Some((from, frame)),
            Step::Genuine(from, frame, edits) => {
                heard = Some((from, edited(pick::<Vec<_>>(&SCENE.frames, frame), &edits)))
            }
            Step::Keepalive(from, (pause_us, is_quiet, digest, heartbeat_after)) => {
                let terms =
                    Terms { pause_us: pause_us.into(), is_quiet, is_metered: from > 127, digest, heartbeat_after };
                heard = Some((from, Control::Keepalive { id, terms }.to_frame()));
            }
            Step::Gaps(from, edits) => {
                let mut frame = Vec::new();
                control::write_gaps(&office.station.node.gaps(), &mut frame);
                let digest = Terms::digest_of(office.station.node.digest());
                let terms = Terms { pause_us: 1, is_quiet: false, is_metered: false, digest, heartbeat_after: None };
                Control::Keepalive { id, terms }.write(&mut frame);
                heard = Some((from, edited(&frame, &edits)));
            }
            Step::Ack { pushed, from, edits } => {
                let digest = Terms::digest_of(office.station.node.digest());
                let ack = Control::Ack { token: tokens.get(&few(pushed)).copied().unwrap_or_default(), digest };
                heard = Some((from.unwrap_or(pushed), edited(&ack.to_frame(), &edits)));
            }
            Step::Draw { from, release, terms: (is_urgent, mtu, left_kb), runs } => {
                let tag = pick(&SCENE.releases, release).payloads().next().map_or([0; 4], |spec| spec.id.tag());
                let runs =
                    runs.into_iter().map(|(first, shift, more, top)| Run { first: first >> (shift % 32), more, top });
                let mut frame = Vec::new();
                Draw::Ask(Ask { tag, is_urgent, mtu, left_kb, runs: runs.collect() }).write(&mut frame);
                for _ in 0..2 * usize::from(admitted.contains(&few(from))) {
                    office.take(few(from), &frame);
                    office.pass(100_000);
                }
                heard = Some((from, frame));
            }
            Step::Restart(edits) => {
                office.pass(0);
                let (guests, file) = (office.guests(), edited(&office.file(), &edits));
                office = Office::open(office.station, &file);
                assert!(!edits.is_empty() || office.guests() == guests);
            }
        }
        let heard = heard.map(|(from, frame)| (from, seal.sealed(&frame)));
        heard.iter().for_each(|(from, frame)| _ = office.take_datagram(few(*from), frame));
        let mut owed = heard.map(|(from, frame)| (few(from), frame.len()));
        for (to, frame) in std::mem::take(&mut office.sent) {
            assert!(admitted.contains(&to) || owed.take().is_some_and(|(from, len)| from == to && frame.len() <= len));
            assert!(frame.len() <= WIRE.mtu);
            if let Some(Control::Push { token, .. }) = Control::parse(&frame) {
                tokens.insert(to, token);
            }
        }
        assert!(office.guests().is_subset(&admitted));
        let mut claims = BTreeMap::new();
        office.shared.rows.add_claims(&mut claims);
        let coverage = office.station.node.coverage(office.station.now, &claims).unwrap();
        assert_eq!(coverage.guests as usize, office.guests().len());
    }
}
