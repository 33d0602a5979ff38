//! Frames into a live node, between its other inputs.

use arbitrary::Arbitrary;
use driftcast_core::Version;
use driftcast_core::node::{LinkConfig, LinkId, LinkKind};
use driftcast_core::wire::fountain::Subscription;
use driftcast_core::wire::{LeafMap, Part, Priority, Request, slice};

use super::scene::{Referee, SCENE};
use super::support::station::{RADIO, Station};
use super::{Edit, edited, input, pick};

const LINKS: [(LinkKind, usize); 5] = [
    (LinkKind::Shared, 200),
    (LinkKind::Shared, 1400),
    (LinkKind::Wire, 9000),
    (LinkKind::SendOnly, 256),
    (LinkKind::ReceiveOnly, 1400),
];

#[derive(Arbitrary, Debug)]
enum Step {
    Raw {
        link: u8,
        frame: Vec<u8>,
    },
    Genuine {
        link: u8,
        first: u16,
        count: u8,
    },
    Edited {
        link: u8,
        frame: u16,
        edits: Vec<Edit>,
    },
    /// A genuine frame in slices, each with its edit.
    Sliced {
        link: u8,
        frame: u16,
        name: u8,
        needed: u8,
        edits: Vec<Option<Edit>>,
    },
    /// An edited frame as the carrier of a rider.
    Ridden {
        link: u8,
        frame: u16,
        rider: [u8; 13],
        edits: Vec<Edit>,
    },
    /// Chance would never find a payload's tag.
    Request {
        link: u8,
        payload: u8,
        urgent: bool,
        senders: Vec<u8>,
        block: u32,
        needs: Vec<u16>,
        window: u32,
        stretches: Vec<(u32, Vec<u8>)>,
    },
    Subscription {
        link: u8,
        held: u64,
        symbol_size: u16,
    },
    Send {
        milliseconds: u16,
        turns: u8,
    },
    Jobs(u8),
    Sleep {
        minutes: u8,
    },
    PowerCut,
}

pub fn frames(data: &[u8]) {
    let (mut device, mut referee) = (SCENE.start_device(), Referee::default());
    referee.check(&device);
    let mut links = add_links(&mut device);
    for step in input::<Vec<Step>>(data) {
        let mut receive = |link: u8, frame: &[u8]| _ = device.node.receive(device.now, *pick(&links, link), frame);
        match step {
            Step::Raw { link, frame } => receive(link, &frame),
            Step::Genuine { link, first, count } => {
                (0..count.into()).for_each(|next| receive(link, &pick(&SCENE.frames, first.wrapping_add(next))[..]));
            }
            Step::Edited { link, frame, edits } => receive(link, &edited(&pick(&SCENE.frames, frame)[..], &edits)),
            Step::Sliced { link, frame, name, needed, edits } => {
                let slices = slice::cut(&pick(&SCENE.frames, frame)[..], [name; 4], usize::from(needed % 20));
                for (slice, edit) in slices.into_iter().flatten().zip(edits) {
                    receive(link, &edited(&slice, edit.as_slice()));
                }
            }
            Step::Ridden { link, frame, rider, edits } => {
                let carrier = edited(&pick(&SCENE.frames, frame)[..], &edits);
                receive(link, &[&[0x1D, rider.len() as u8], &rider[..], &carrier].concat());
            }
            Step::Request { link, payload, urgent, senders, block, needs, window, stretches } => {
                let payloads: Vec<_> = SCENE.releases.iter().flat_map(|release| release.payloads()).collect();
                let (tag, mut frame) = (pick(&payloads, payload).id.tag(), Vec::new());
                let priority = if urgent { Priority::Urgent } else { Priority::Carried };
                let map = LeafMap { start: window, len: block.rotate_left(16), stretches };
                let (is_open, window_slots, touched) = (payload < 200, payload, [link; 8]);
                Request {
                    tag,
                    priority,
                    senders,
                    is_open,
                    window_slots,
                    first_block: block,
                    needs,
                    touched,
                    map,
                    is_jammed: window_slots % 2 == 1,
                }
                .write(&mut frame);
                receive(link, &frame);
            }
            Step::Subscription { link, held, symbol_size } => {
                let mut frame = Vec::new();
                Subscription { held: Version(held), symbol_size }.write(&mut frame);
                receive(link, &frame);
            }
            Step::Send { milliseconds, turns } => send(&mut device, &links, milliseconds.into(), turns % 16),
            Step::Jobs(count) => drop((0..count).all(|_| device.run_job())),
            Step::Sleep { minutes } => device.pass(u64::from(minutes) * 60_000_000),
            Step::PowerCut => {
                device = device.restart();
                referee.check(&device);
                links = add_links(&mut device);
            }
        }
    }
    device.run_jobs();
    referee.check(&device);
    send(&mut device, &links, 100, 3);

    // Nothing that was heard may keep the newest releases out.
    device.import(SCENE.parcels.last().unwrap().clone());
    referee.check(&device);
    let classes = device.node.status(device.now).classes;
    assert!(classes.values().all(|class| class.version.is_some_and(|version| version.epoch() == 2)), "{classes:?}");
}

pub fn add_links(device: &mut Station) -> [LinkId; LINKS.len()] {
    LINKS.map(|(kind, mtu)| device.node.add_link(device.now, LinkConfig { kind, mtu, ..RADIO.link(0) }))
}

/// Whatever the node has heard, what it sends is well formed and fits its link.
pub fn send(device: &mut Station, links: &[LinkId], milliseconds: u64, turns: u8) {
    let mut frame = Vec::new();
    for _ in 0..turns {
        device.pass(milliseconds * 1000);
        for (link, (kind, mtu)) in links.iter().zip(LINKS) {
            if device.node.poll_frame(device.now, *link, &mut frame).is_some() {
                assert!(kind != LinkKind::ReceiveOnly && (1..=mtu).contains(&frame.len()), "{kind:?}: {frame:?}");
                let mut rest = &frame[..];
                while !rest.is_empty() {
                    assert!(Part::take(&mut rest).is_some(), "{frame:?}");
                }
            }
        }
        device.run_jobs();
    }
}
