//! What a gateway says to a peer that has no link in its node. It is the same for all of them, so any thread may use it.

use std::collections::BTreeSet;

use super::view::needy;
use super::{LinkConfig, OnAir, Traffic, View, advert};
use crate::node::catalog::Class;
use crate::node::coverage::Digests;
use crate::statement::{Head, Statement, Trust};
use crate::wire::{Advert, ClassFilter, Inventory, MAX_PARTS, Part, PeerState, Priority, Request, Synopsis, nonces};
use crate::{Bytes, ClassId, Version};

/// A copy of what a node's reports say, from [`Node::template`](crate::node::Node::template).
#[derive(Clone, Default)]
pub struct Template {
    advert: Advert,
    synopsis: Synopsis,
    /// The classes whose shortcuts a link could give.
    shortcuts: ClassFilter,
    /// The pieces of the statements that a peer with two gateways passes from one to the other.
    pieces: BTreeSet<Bytes>,
    /// The issuer's newest heartbeat, if there is one, and then each delegate's.
    pub heartbeats: Vec<Statement>,
    /// The classes that each of them is a delegate's word on. The issuer's has none.
    pub delegated: Vec<Vec<ClassId>>,
    /// Whether the node may learn something from a peer that knows the same releases, which only a link can ask for.
    pub is_curious: bool,
    /// The classes that this is about, unless a peer that takes none of them might help too.
    pub curious_about: Option<Vec<ClassId>>,
    /// See [`Node::digests`](crate::node::Node::digests).
    pub digests: Option<Digests>,
    fountain: Option<OnAir>,
}

/// What a peer's frame turns out to be. Nothing in it has been checked.
pub enum PeerFrame {
    /// Only statements that the node has.
    Repeat,
    /// A wire's report.
    Report(PeerReport),
    /// A report without an advert, which a wire with a budget sends after a silence, and what the two ends differ in.
    /// A nonce needs a link likewise.
    Probe(Traffic),
    /// Anything else, which only the node can judge.
    Other,
}

/// A wire's report, compared with the template.
pub struct PeerReport {
    /// What the peer says of the wire.
    pub state: PeerState,
    /// The peer's [`Node::digest`](crate::node::Node::digest).
    pub digest: u32,
    /// The epoch of its newest root.
    pub epoch: u32,
    /// The page of its inventory, if it has sent one.
    pub inventory: Option<Inventory>,
    /// The symbols that it asks for.
    pub requests: Vec<Request>,
    /// Whether it knows the same as the node, and asks for nothing.
    pub knows_all: bool,
    /// Whether it also has every urgent version that it knows of, so that a link would give it nothing.
    pub is_level: bool,
    /// Whether the node has a later heartbeat.
    pub lacks_heartbeat: bool,
    /// Whether it shows that one of the ends lacks something urgent.
    pub traffic: Traffic,
}

impl Template {
    pub(in crate::node) fn new(view: View<'_>, is_curious: bool, digests: Option<Digests>) -> Self {
        let catalog = view.catalog;
        let releases = catalog.classes.values().filter_map(|class| Some(class.newest.as_ref()?.statement()));
        let statements = releases.chain(catalog.trust.roots().last()).chain(catalog.heartbeats());
        let is_unvouched = |class: &Class| class.targets().any(|target| !catalog.vouches_for(class, target));
        let is_about_all = is_curious || catalog.classes.values().any(is_unvouched) || catalog.twin_root.is_some();
        let is_lacked = |class: &&Class| {
            let mut payloads = class.known_releases().flat_map(|release| release.payloads());
            class.targets().any(|target| class.lacks_urgent(target.urgent))
                || payloads.any(|spec| needy(view).any(|(wanted, _)| wanted.id == spec.id))
        };
        let lacked = Vec::from_iter(catalog.classes.values().filter(is_lacked).map(|class| class.name.id()));
        Self {
            advert: advert::compose(catalog, [0; 2], 0),
            synopsis: advert::synopsis(catalog),
            shortcuts: ClassFilter::of(advert::revocations(catalog, ClassFilter::ALL).map(|it| it.class.id())),
            pieces: statements.flat_map(Statement::pieces).cloned().collect(),
            heartbeats: catalog.heartbeats().cloned().collect(),
            delegated: catalog.heartbeats().map(|it| delegated_to(&catalog.trust, &it.head())).collect(),
            is_curious: is_about_all || !lacked.is_empty() || needy(view).next().is_some(),
            curious_about: (!is_about_all).then_some(lacked),
            digests,
            fountain: view.fountain.cloned(),
        }
    }

    /// The node's [`Node::digest`](crate::node::Node::digest).
    pub fn digest(&self) -> u32 {
        advert::digest_with_epoch(self.advert.digest, self.advert.epoch)
    }

    /// The counter of the issuer's newest heartbeat.
    pub fn heartbeat_counter(&self) -> Version {
        self.advert.heartbeat
    }

    /// The edition of a fountain that the node can pass on, or [`Version::NONE`].
    pub fn edition(&self) -> Version {
        self.fountain.as_ref().map_or(Version::NONE, |on_air| on_air.description.version)
    }

    /// The frames that give a subscriber that edition's description and table.
    pub fn edition_frames(&self) -> Vec<Vec<u8>> {
        let Some(on_air) = &self.fountain else { return Vec::new() };
        (0..on_air.table_frames()).filter_map(|number| on_air.table_frame(number)).collect()
    }

    /// Reads a frame, whatever its bytes. It costs no hash.
    pub fn read(&self, mut frame: &[u8]) -> PeerFrame {
        if nonces::is_nonce(frame) {
            return PeerFrame::Probe(Traffic::Ordinary);
        }
        let (mut state, mut advert, mut requests) = (None, None, Vec::new());
        for _ in 0..MAX_PARTS {
            match Part::take(&mut frame) {
                Some(Part::PeerState(heard)) => state = Some(heard),
                Some(Part::Advert(heard)) => advert = Some(heard),
                Some(Part::Request(request)) => requests.push(request),
                Some(Part::Head(piece) | Part::Piece(piece)) if self.pieces.contains(piece) => {}
                Some(Part::Skipped) => {}
                _ => break,
            }
            if frame.is_empty() {
                return match (state, advert) {
                    (Some(state), Some(advert)) => PeerFrame::Report(self.compare(state, advert, requests)),
                    (Some(state), None) => PeerFrame::Probe(Traffic::of(self.disagrees_with(&state))),
                    (None, None) if requests.is_empty() => PeerFrame::Repeat,
                    _ => PeerFrame::Other,
                };
            }
        }
        PeerFrame::Other
    }

    fn disagrees_with(&self, state: &PeerState) -> bool {
        state.synopsis.urgent_digest != self.synopsis.urgent_digest
    }

    fn compare(&self, state: PeerState, advert: Advert, requests: Vec<Request>) -> PeerReport {
        let (theirs, digest) = (state.synopsis, advert::digest_with_epoch(advert.digest, advert.epoch));
        let disagrees = self.disagrees_with(&state);
        let lacks_urgent = disagrees
            || !advert.lacking.is_empty()
            || requests.iter().any(|request| request.priority == Priority::Urgent);
        let asks = advert.awaited.is_some() || advert.sought.0 & self.shortcuts.0 != 0 || !requests.is_empty();
        let awaits = theirs.holds_back || theirs.awaits_heartbeat || asks;
        let knows_all = digest == self.digest() && advert.heartbeat <= self.advert.heartbeat && !disagrees && !awaits;
        PeerReport {
            state,
            digest,
            requests,
            knows_all,
            is_level: knows_all && advert.lacking.is_empty(),
            lacks_heartbeat: advert.heartbeat < self.advert.heartbeat,
            traffic: Traffic::of(lacks_urgent),
            epoch: advert.epoch,
            inventory: advert.inventory,
        }
    }

    /// Appends the answer to a report. An answer from another template gets none, or the two would never stop.
    pub fn write_answer(&self, config: &LinkConfig, theirs: &PeerState, out: &mut Vec<u8>) {
        if theirs.wants_reply || theirs.stamp != 0 {
            self.write_report(config, Some(theirs.stamp), out);
        }
    }

    /// Appends a *call*: a report that asks the peer for its own.
    pub fn write_call(&self, config: &LinkConfig, out: &mut Vec<u8>) {
        self.write_report(config, None, out);
    }

    fn write_report(&self, config: &LinkConfig, echo: Option<u64>, out: &mut Vec<u8>) {
        let (rate_bps, mtu) = (config.rate_bps, config.mtu as u32);
        PeerState { stamp: 0, echo, wants_reply: echo.is_none(), rate_bps, mtu, synopsis: self.synopsis }.write(out);
        self.advert.write(out);
    }
}

/// The classes of the delegate that has signed a heartbeat.
pub fn delegated_to(trust: &Trust, heartbeat: &Head<'_>) -> Vec<ClassId> {
    let key = usize::from(heartbeat.signer).checked_sub(1).and_then(|it| trust.root().release_keys.get(it));
    key.into_iter().flat_map(|key| &key.classes).map(|class| class.id()).collect()
}
