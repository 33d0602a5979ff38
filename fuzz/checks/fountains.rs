//! Fountains that a thief of the heartbeat key has made, so that the parsers and the solver see whatever was signed.

use arbitrary::Arbitrary;
use driftcast_core::payload::Span;
use driftcast_core::payload::fountain::{Edition, Entry, Known, Minted, Table, UnitName, Window};
use driftcast_core::statement::{Kind, Signer, Unstamped};
use driftcast_core::storage::Key;
use driftcast_core::{Bytes, Version, sha256, wire};
use driftcast_store::{Access, Disk};

use super::frames::{add_links, send};
use super::scene::{Referee, SCENE};
use super::{Edit, edited, input, pick};

#[derive(Arbitrary, Debug)]
struct Forgery {
    version: u8,
    cell_bytes: u8,
    leaves: [u8; 2],
    urgent_entries: u8,
    /// Each is a genuine statement and the last bytes of a genuine payload, with their stripe.
    entries: [(u8, u8, u16, u8); 3],
    heard: u8,
    damage: Option<(Damaged, Vec<Edit>)>,
}

#[derive(Arbitrary, Debug, PartialEq)]
enum Damaged {
    Statement,
    Table,
    Description,
    Frames,
    /// With its checksum put right, and then a restart.
    File,
}

impl Forgery {
    fn edit(&self, what: Damaged, bytes: &[u8]) -> Vec<u8> {
        edited(bytes, self.damage.as_ref().filter(|damage| damage.0 == what).map_or(&[], |damage| &damage.1))
    }

    fn mint(&self) -> Option<Minted> {
        let (parcel, mut known) = (&SCENE.parcels[usize::from(self.version) % 4], Known::new());
        let entry = |(statement, payload, len, stripe): (u8, u8, u16, u8)| {
            let statement = self.edit(Damaged::Statement, &pick(&parcel.statements, statement).to_bytes());
            let payload = &pick(&parcel.payloads, payload).bytes;
            let ending = payload.slice(payload.len().saturating_sub(usize::from(len % 2000) + 1)..);
            let [statement, ending] = [statement.into(), ending].map(|bytes: Bytes| {
                let name = UnitName::of(&bytes);
                known.insert(name, bytes);
                name.at(stripe.into())
            });
            Entry { statement, ending: vec![ending] }
        };
        let entries = self.entries.map(entry);
        let first = Table::default().revised(0, entries[..2].into());
        let table = first.revised(self.urgent_entries % 4, entries.into());
        let bytes = self.edit(Damaged::Table, table.revisions());
        let edition = Edition {
            version: Version::new(1, self.version.into()),
            series: [self.version % 2; 4],
            symbol_size: 16 * (10 + u16::from(self.cell_bytes % 2)),
            table_len: bytes.len() as u16,
            table_leaves: 1 + self.leaves[0] % 8,
            urgent_leaves: self.leaves[1] % 25,
            digest: [self.version; 12],
            root: [0; 12],
        };
        // A long one would only take long to mint.
        let is_short = |table: &Table| table.units(Window::All).all(|unit| unit.len < 5000);
        Table::from_revisions(&edition, &bytes).filter(is_short).map(|table| Minted::new(edition, table, &known))
    }

    fn frames(&self) -> Option<Vec<Vec<u8>>> {
        let (minted, signer) = (self.mint()?, Signer { fleet: SCENE.trust.fleet(), key: &SCENE.keys[2], index: 0 });
        let body = self.edit(Damaged::Description, &postcard::to_stdvec(&minted.edition).unwrap());
        let description = Unstamped::sign(Kind::Description, &body, signer, 1400).ok()?.stamp(0);
        let anchor = Span { height: 2, first: 0, count: 32, top: 12 };
        let spans = [anchor].into_iter().chain((0..u32::from(self.heard % 128)).map(|it| Span::leaves(it..it + 1, 2)));
        let genuine = spans.filter_map(|span| wire::fountain::branch_frame(&minted, &span));
        let both = genuine.flat_map(|frame| [self.edit(Damaged::Frames, &frame), frame]);
        Some(wire::statement_frames(&description, 1400)?.into_iter().chain(both).collect())
    }
}

pub fn fountains(data: &[u8]) {
    let (mut device, mut referee) = (SCENE.start_device(), Referee::default());
    for forgery in input::<Vec<Forgery>>(data).into_iter().take(4) {
        let links = add_links(&mut device);
        for frame in forgery.frames().unwrap_or_default() {
            device.node.receive(device.now, links[links.len() - 1], &frame);
            device.run_jobs();
        }
        send(&mut device, &links, 2000, 2);
        let path = device.paths.cached(&Key::Fountain);
        if let (Some((Damaged::File, edits)), Some(file)) = (&forgery.damage, device.disk.peek(&path)) {
            let batch = edited(postcard::from_bytes::<([u8; 8], &[u8])>(&file).unwrap().1, edits);
            let file = postcard::to_stdvec(&(sha256(&batch).first_chunk::<8>().unwrap(), &batch)).unwrap();
            device.disk.replace(&path, file.into(), Access::Public).unwrap();
            device = device.restart();
        }
        referee.check(&device);
    }
}
