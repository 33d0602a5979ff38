//! Capsules into a live listener. An edit to a shard spoils all that is solved from it, so most are made before coding.

use arbitrary::Arbitrary;
use driftcast_core::capsule::{Capsule, Name};
use driftcast_core::sha256;
use driftcast_core::statement::Release;

use super::frames::add_links;
use super::scene::{Referee, SCENE};
use super::{Edit, edited, input, pick};

#[derive(Arbitrary, Debug, Default)]
struct Sending {
    release: u8,
    link: u8,
    is_abridged: bool,
    start_shift: i8,
    /// How much shorter than the longest its symbols are.
    shortening: u8,
    payload_edits: Vec<Edit>,
    statement_edits: Vec<Edit>,
    /// Each shard's point, and the edits to its frame.
    shards: Vec<(u8, Option<Edit>)>,
    jobs: u8,
    /// The genuine frame on which each shard with an odd point rides.
    carrier: Option<u16>,
}

impl Sending {
    fn frames(&self, release: &Release) -> Option<Vec<Vec<u8>>> {
        let (spec, step_bytes) = release.capsule_payload()?;
        let mut payloads = SCENE.parcels.iter().flat_map(|parcel| &parcel.payloads);
        let payload = &payloads.find(|payload| spec.matches(&sha256(&payload.bytes)))?.bytes;
        let first = if step_bytes == 0 { 0 } else { payload.len() - step_bytes as usize };
        let capsule = Capsule::new(
            release.class.id(),
            (release.tip() - step_bytes).wrapping_add_signed(self.start_shift.into()),
            &edited(&payload[first..], &self.payload_edits),
            &edited(&release.pack(self.is_abridged)?, &self.statement_edits),
            1024 - 4 * usize::from(self.shortening),
        )?;
        let frames = self.shards.iter().scan(Name::default(), |last, (point, edit)| {
            let mut frame = Vec::new();
            match self.carrier.filter(|_| point % 2 == 1) {
                Some(carrier) => frame = capsule.ride(&pick(&SCENE.frames, carrier)[..], *point, *last),
                None => *last = capsule.write_shard(&mut frame, *point, &[*last]),
            }
            Some(edited(&frame, edit.as_slice()))
        });
        Some(frames.collect())
    }
}

pub fn capsules(data: &[u8]) {
    let (mut device, mut referee) = (SCENE.start_device(), Referee::default());
    let links = add_links(&mut device);
    let of_first_root = Vec::from_iter(SCENE.releases.iter().filter(|release| release.version.epoch() == 1));
    let mut send = |release: &Release, sending: &Sending| {
        for frame in sending.frames(release).into_iter().flatten() {
            device.pass(1_000_000);
            device.node.receive(device.now, *pick(&links, sending.link), &frame);
            _ = (0..sending.jobs).all(|_| device.run_job());
        }
    };
    input::<Vec<Sending>>(data)
        .iter()
        .for_each(|sending| send(pick::<&Release>(&of_first_root, sending.release), sending));

    // Nothing that was heard may keep a genuine capsule out.
    let (newest, shards) = (of_first_root.last().unwrap(), (0..6).map(|point| (point, None)).collect());
    send(newest, &Sending { shortening: 180, shards, jobs: u8::MAX, ..Sending::default() });
    device.run_jobs();
    referee.check(&device);
    let status = &device.node.status(device.now).classes[&newest.class];
    assert_eq!(status.version, Some(newest.version), "{status:?}");
}
