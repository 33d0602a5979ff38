//! The real node by which one thread's light trucks judge what they hear, and from which they copy their reports.
//!
//! It verifies each statement and symbol once. Every later copy is compared with that, byte for byte.

use driftcast_core::node::{LinkConfig, LinkId, LinkKind};
use driftcast_core::payload::{Branch, Tree};
use driftcast_core::statement::{Release, Trust};
use driftcast_core::wire::{self, Advert, Part, PeerState, Request};
use driftcast_core::{Bytes, Now, Version};

use crate::support::crowd::{Activation, Cab};

const WIRE: LinkConfig = LinkConfig { kind: LinkKind::Wire, rate_bps: 10_000_000_000, mtu: 1_400, frame_overhead: 28 };
/// So many parts with symbols are remembered. A push has the same for everyone, and any others are verified.
const KNOWN_BRANCHES: usize = 16;

/// What the real node said in a report.
#[derive(Default)]
pub struct Report {
    pub state: PeerState,
    pub advert: Advert,
    pub requests: Vec<Request>,
}

/// One release of the fleet's only class.
pub struct Step {
    pub release: Release,
    pub digest: u32,
    /// The report of a node that has the release before, and has just heard of this one.
    pub asking: Report,
    /// The report of one that has activated it. `None` until the witness has.
    pub level: Option<Report>,
    /// The trees of the payloads that `asking` asks for, by their tags.
    trees: Vec<([u8; 2], Tree)>,
    branches: Vec<Vec<u8>>,
}

/// What a piece of a statement completes.
#[derive(Clone, Copy)]
pub enum News {
    None,
    Step(usize),
    Heartbeat(Version),
}

pub struct Witness {
    cab: Cab,
    ear: LinkId,
    trust: Trust,
    /// What `cab` started with.
    parcel: Vec<u8>,
    /// Each frame that it has heard since, with the step that it then knew.
    heard: Vec<(usize, Vec<u8>)>,
    /// The parts that claim to bring a whole release, each with its step if it does.
    capsules: Vec<(Vec<u8>, Option<usize>)>,
    pub steps: Vec<Step>,
    pieces: Vec<(Bytes, News)>,
}

impl Step {
    pub fn symbols_needed(&self) -> usize {
        self.asking.requests.iter().flat_map(|request| &request.needs).map(|&need| usize::from(need)).sum()
    }
}

impl Witness {
    pub fn new(trust: &Trust, parcel: &[u8], now: Now) -> Self {
        let ((cab, ear), trust, parcel) = (listener(trust, parcel, now), trust.clone(), parcel.to_vec());
        let mut witness = Self {
            cab,
            ear,
            trust,
            parcel,
            heard: Vec::new(),
            capsules: Vec::new(),
            steps: Vec::new(),
            pieces: Vec::new(),
        };
        witness.take_stock(now);
        witness.steps[0].level = Some(witness.report(now));
        witness
    }

    /// `None` if the issuer did not sign this piece of `frame`.
    pub fn judge_piece(&mut self, now: Now, frame: &[u8], piece: &[u8]) -> Option<News> {
        let find = |pieces: &[(Bytes, News)]| pieces.iter().rev().find(|(known, _)| known == piece).map(|it| it.1);
        find(&self.pieces).or_else(|| {
            // Symbols are left out, so that the next report shows what a node lacks without them.
            self.hear(now, &statements_in(frame));
            find(&self.pieces)
        })
    }

    /// Whether a branch, whose bytes are `part`, is genuine. `None` if a truck at that step does not ask for its payload.
    pub fn judge_branch(&mut self, now: Now, step: usize, part: &[u8], tag: [u8; 2], branch: &Branch) -> Option<bool> {
        let step = &mut self.steps[step];
        if step.branches.iter().any(|known| known == part) {
            return Some(true);
        }
        let (_, tree) = step.trees.iter_mut().find(|(known, _)| *known == tag)?;
        let is_genuine = tree.verify(branch).is_ok();
        step.branches.extend((is_genuine && step.branches.len() < KNOWN_BRANCHES).then(|| part.to_vec()));
        if step.level.is_none() {
            self.hear(now, part);
        }
        Some(is_genuine)
    }

    /// The step that a real node activates from this part alone, if there is one.
    pub fn judge_capsule(&mut self, now: Now, part: &[u8]) -> Option<usize> {
        if let Some((_, step)) = self.capsules.iter().rev().find(|(known, _)| known == part) {
            return *step;
        }
        // The release may be new, or have come by a truck's link already.
        let release = (0..self.steps.len()).rev().take(2).find_map(|before| self.open_capsule(now, before, part));
        let step = release.and_then(|release| {
            self.hear(now, &wire::statement_frames(release.statement(), usize::MAX)?.concat());
            self.hear(now, part);
            self.steps.iter().position(|step| step.release.version == release.version)
        });
        self.capsules.push((part.to_vec(), step));
        step
    }

    fn open_capsule(&self, now: Now, before: usize, part: &[u8]) -> Option<Release> {
        let (mut twin, ear) = listener(&self.trust, &self.parcel, now);
        self.heard
            .iter()
            .filter(|(step, _)| *step <= before)
            .for_each(|(_, frame)| _ = take_in(&mut twin, now, ear, frame));
        take_in(&mut twin, now, ear, part).pop()?;
        twin.node.newest_releases().next().cloned()
    }

    fn hear(&mut self, now: Now, frame: &[u8]) {
        let mut activations = take_in(&mut self.cab, now, self.ear, frame);
        self.take_stock(now);
        self.heard.push((self.steps.len() - 1, frame.to_vec()));
        if let Some(activation) = activations.pop() {
            let (level, step) = (self.report(now), self.steps.last_mut().unwrap());
            assert!(activation.sha256 == step.release.sha256, "the wrong bytes became active");
            step.level = Some(level);
        }
    }

    fn take_stock(&mut self, now: Now) {
        let release = self.cab.node.newest_releases().next().unwrap().clone();
        let mut statements = vec![(release.statement().clone(), News::Step(self.steps.len()))];
        statements.extend(self.cab.node.heartbeat().map(|it| (it.statement().clone(), News::Heartbeat(it.counter))));
        for (statement, news) in statements {
            let (last, others) = statement.pieces().split_last().unwrap();
            if self.pieces.iter().all(|(known, _)| known != last) {
                self.pieces.extend(others.iter().map(|piece| (piece.clone(), News::None)));
                self.pieces.push((last.clone(), news));
            }
        }
        if self.steps.last().is_none_or(|step| step.release.version < release.version) {
            let (asking, digest) = (self.report(now), self.cab.node.digest());
            let payloads = release.segments.iter().chain([&release.checkpoint.payload]);
            let asked = payloads.filter(|spec| asking.requests.iter().any(|request| request.tag == spec.id.tag()));
            let trees = asked.map(|spec| (spec.id.tag(), Tree::new(spec))).collect();
            self.steps.push(Step { release, digest, asking, level: None, trees, branches: Vec::new() });
        }
    }

    /// How the node greets a new peer.
    fn report(&mut self, now: Now) -> Report {
        let (link, mut frame, mut report) = (self.cab.node.add_link(now, WIRE), Vec::new(), Report::default());
        let uptime = self.cab.node.send_at(link).unwrap().max(now.uptime);
        self.cab.node.poll_frame(Now { uptime, ..now }, link, &mut frame).expect("a new wire greets its peer");
        self.cab.node.remove_link(link);
        for part in wire::parts(&frame) {
            match part {
                Part::PeerState(state) => report.state = state,
                Part::Advert(advert) => report.advert = advert,
                Part::Request(request) => report.requests.push(request),
                _ => {}
            }
        }
        report
    }
}

fn listener(trust: &Trust, parcel: &[u8], now: Now) -> (Cab, LinkId) {
    let mut cab = Cab::holding(trust, parcel, now);
    let ear = cab.node.add_link(now, WIRE);
    (cab, ear)
}

fn take_in(cab: &mut Cab, now: Now, ear: LinkId, frame: &[u8]) -> Vec<Activation> {
    cab.node.receive(now, ear, frame);
    cab.settle(now)
}

/// A frame with only the statements of this one.
pub fn statements_in(frame: &[u8]) -> Vec<u8> {
    let mut statements = Vec::new();
    for part in wire::parts(frame) {
        if let Part::Head(piece) | Part::Piece(piece) = part {
            wire::write_piece(&mut statements, matches!(part, Part::Head(_)), piece);
        }
    }
    statements
}
