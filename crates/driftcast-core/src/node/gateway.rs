//! What a node gives a driver that serves idle peers without a link for each: a template of its answers, what is new
//! since they were last told, and the symbols that they then lack.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::agenda::News;
use super::class::Class;
use super::ending::Reading;
use super::holding::Holding;
use super::link::{Link, Stock, Template};
use super::{LinkId, Node, Traffic};
use crate::payload::{PayloadId, PayloadSpec, Subtree};
use crate::statement::{Release, Statement};
use crate::{ClassId, Now, Version, hash};

/// The link in whose name stocks are minted. No real link has this id.
const STOCKIST: LinkId = LinkId(u32::MAX);
/// The most minted subtrees that wait to be taken.
const MAX_MINTED: usize = 16;

/// What the node keeps for such a driver.
#[derive(Default)]
pub struct Noted {
    changes: u64,
    /// How often the node has sent objections, and the last of them.
    pub(super) objections: (u64, Vec<Statement>),
    minted: VecDeque<(PayloadId, Arc<Subtree>)>,
}

impl Noted {
    pub fn note_news(&mut self, news: &News) {
        self.changes += 1;
        if news.has_objections {
            self.objections = (self.objections.0 + 1, news.statements.clone());
        }
    }

    pub fn note_minted(&mut self, links: &BTreeSet<LinkId>, id: PayloadId, subtree: &Arc<Subtree>) {
        if links.contains(&STOCKIST) {
            self.changes += 1;
            self.minted.truncate(MAX_MINTED - 1);
            self.minted.push_front((id, subtree.clone()));
        }
    }
}

/// What a gateway knew when it last told its idle peers. It is the same for all of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Told {
    /// The node's [`Node::digest`] at that time.
    pub digest: u32,
    pub(super) epoch: u32,
    pub(super) releases: BTreeMap<ClassId, Mark>,
    #[serde(skip)]
    pub(super) objections: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Mark {
    head_hash: [u8; 8],
    pub urgent: Version,
    /// How far every peer has the log. Some never fetch a staged step.
    pub position: u64,
}

impl Mark {
    pub fn of(release: &Release) -> Self {
        let head = release.statement().pieces().first().map_or(&[][..], |head| head);
        let position = if release.rollout.is_some() { release.tip() } else { release.position() };
        Self { head_hash: hash::cut(&[head]), urgent: release.urgent, position }
    }
}

/// A release that idle peers have yet to be told.
pub struct Untold {
    /// Its class.
    pub class: ClassId,
    /// Whether it brings a new urgent version.
    pub traffic: Traffic,
    /// Whether the node has the release's newest payload, or does not want it.
    pub is_whole: bool,
    /// What a peer with the release before then lacks, if a [`Stock`] has enough: a payload, and how many symbols.
    /// That is none if most peers have the payload, and the others are about to ask for it.
    pub lack: Option<(PayloadId, u32)>,
}

impl Node {
    /// A number that changes whenever the template, what is untold or a stock may have.
    pub fn changes(&self) -> u64 {
        self.noted.changes
    }

    /// What the node's reports would say just now.
    pub fn template(&mut self) -> Template {
        // An issuer learns from its neighbours' reports that they exist, and that a release has left it.
        let is_curious = self.is_issuers() || self.receipts.is_some();
        let digests = self.digests().cloned();
        Template::new(self.state.for_links().0, is_curious, digests)
    }

    /// Whether the node takes no class, as an issuer's does.
    pub fn is_issuers(&self) -> bool {
        self.state.config.classes.as_ref().is_some_and(BTreeSet::is_empty)
    }

    /// The memory limit, which a driver's tables of guests must fit too.
    pub fn memory_limit_bytes(&self) -> u64 {
        self.state.config.memory_bytes
    }

    /// Whether the node needs a statement that only its reports ask for: an older release with a revocation that it
    /// lacks, or a heartbeat that vouches for a class.
    pub fn awaits_offer(&self) -> bool {
        let catalog = &self.state.catalog;
        let awaits = |class: &Class| {
            class.targets().any(|target| class.lacks_urgent(target.urgent) || !catalog.vouches_for(class, target))
        };
        catalog.classes.values().any(awaits)
    }

    /// Whether a class that the device takes has a revocation which is known, and which a link could still make active.
    pub(crate) fn lacks_own_revocation(&self) -> bool {
        self.state.catalog.classes.values().any(|class| self.state.seeks_revocation(class))
    }

    /// What idle peers know once they have been told everything.
    pub fn told(&self) -> Told {
        let releases = self.newest_releases().map(|release| (release.class.id(), Mark::of(release))).collect();
        Told { digest: self.digest(), epoch: self.trust().epoch(), releases, objections: self.noted.objections.0 }
    }

    /// The releases that are new since `told`, the urgent ones first.
    pub fn untold(&self, told: &Told) -> Vec<Untold> {
        let is_awaited = |spec: &PayloadSpec| {
            self.state.payloads.holdings.get(&spec.id).is_some_and(|holding| holding.partial().is_some())
        };
        let untold = self.newest_releases().filter_map(|release| {
            let before = told.releases.get(&release.class.id());
            (before != Some(&Mark::of(release))).then(|| Untold {
                class: release.class.id(),
                traffic: Traffic::of(release.urgent > before.map_or(Version::NONE, |before| before.urgent)),
                is_whole: ![release]
                    .into_iter()
                    .chain(release.staged())
                    .filter_map(|it| it.payloads().next())
                    .any(is_awaited),
                lack: lack_after(before, release),
            })
        });
        let mut untold = Vec::from_iter(untold);
        untold.sort_by_key(|untold| untold.traffic != Traffic::Urgent);
        untold
    }

    /// A whole payload's stock. If it has not been minted, that is ordered, and [`Self::changes`] says when to ask again.
    pub fn stock(&mut self, id: PayloadId) -> Option<Stock> {
        let (view, effects) = self.state.for_links();
        // It waits for the payload's ending to be read, so that the release's capsule is ready too.
        let is_ready = |holding: &&Holding| holding.partial().is_none() && !matches!(holding.ending, Reading::Running);
        let holding = view.holdings.get(&id).filter(is_ready)?;
        let place = self.noted.minted.iter().position(|(minted, _)| *minted == id);
        let minted = place.and_then(|place| self.noted.minted.remove(place)).map(|(_, subtree)| subtree);
        let stock = minted.or_else(|| effects.mints.get(holding, 0, STOCKIST)).map(|it| Stock::new(holding, it));
        self.state.queue_mints();
        stock
    }

    /// Says that a peer without a link has subscribed. The editions that it is then owed are in the template.
    pub fn hear_subscription(&mut self, now: Now, symbol_size: u16) {
        self.state.hear_subscription(now.uptime, symbol_size);
        self.settle(now);
    }

    /// Asks for part of the storage cap, for a file that `owner` keeps. Only former releases give way to it.
    pub fn ask_for_room(&mut self, now: Now, owner: &str, bytes: u64) {
        self.state.asked_room.insert(owner.into(), bytes);
        self.state.agenda.plan_is_stale = true;
        self.settle(now);
    }

    /// The bytes that `owner` may use just now.
    pub fn room_of(&self, owner: &str) -> u64 {
        self.state.lent_room.get(owner).copied().unwrap_or(0)
    }

    /// Whether a wire has nothing to give its peer, so that a template would serve it as well.
    pub fn is_idle(&self, now: Now, link: LinkId) -> bool {
        self.link(link).and_then(|link| link.wire()).is_some_and(|wire| wire.is_idle(now.uptime))
    }

    /// [`Self::receive`] for a frame that the driver acknowledges. If the wire was level with its peer, it reports
    /// only to ask for more.
    pub fn receive_pushed(&mut self, now: Now, link: LinkId, frame: &[u8]) -> Traffic {
        let knows_it = |other: &&Link| {
            other.wire().is_some_and(|wire| (other.id() == link || wire.quiet.pushed_news) && wire.is_level())
        };
        let level = Vec::from_iter(self.links.iter().flatten().filter(knows_it).map(Link::id));
        let traffic = self.receive(now, link, frame);
        for id in level {
            self.links[id.0 as usize].iter_mut().for_each(|link| link.stay_level(now.uptime));
        }
        traffic
    }
}

/// What a peer lacks of the general release, or else of the staged one.
pub(super) fn lack_after(before: Option<&Mark>, release: &Release) -> Option<(PayloadId, u32)> {
    lack_from(before.map(|before| before.position), release).or_else(|| {
        let staged = release.staged()?;
        let (id, symbols) = lack_from(Some(release.tip()), staged)?;
        // The general log has passed the staged steps only if an earlier statement had them.
        Some((id, if staged.tip() <= release.position() { 0 } else { symbols }))
    })
}

fn lack_from(position: Option<u64>, release: &Release) -> Option<(PayloadId, u32)> {
    let (spec, lacked_bytes) = (release.payloads().next()?, lacked_bytes(position, release));
    let symbols = lacked_bytes.div_ceil(spec.symbol_size.into());
    let is_stocked = release.len > 0 && spec.geometry().blocks == 1 && symbols <= Stock::LEAVES.into();
    (is_stocked && lacked_bytes > release.tail.len() as u64).then_some((spec.id, symbols as u32))
}

/// How many of the last bytes of a release's newest payload a peer lacks that has the log up to `position`.
pub(super) fn lacked_bytes(position: Option<u64>, release: &Release) -> u64 {
    let step_bytes = |from| {
        release.offset_of(from).map(|offset| release.log_len() - offset).or(release.position().checked_sub(from))
    };
    let whole_bytes = release.payloads().next().map_or(0, |spec| spec.len);
    position.and_then(step_bytes).filter(|bytes| *bytes <= release.log_len()).unwrap_or(u64::MAX).min(whole_bytes)
}
