//! What one thread's light trucks judge their frames by. It verifies each statement and capsule once, and compares every
//! later copy with that, byte for byte. Each symbol is checked against its signed root.

use std::cmp::Ordering;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use driftcast_core::capsule::{Shape, Shard, Solver};
use driftcast_core::parcel::Parcel;
use driftcast_core::payload::{Branch, PayloadSpec, ProofError, Tree};
use driftcast_core::statement::{Assembly, Head, Kind, Release, Statement, Trust};
use driftcast_core::wire::{Advert, Inventory, Synopsis};
use driftcast_core::{ClassId, Version, sha256};

use super::archive::Archive;
use super::tally::{Bundle, Tally};

/// A place among the witness's releases, states, capsules or payloads.
pub type Number = u32;

/// What a statement turns out to be.
#[derive(Clone, Copy)]
pub enum News {
    Release(Number),
    Heartbeat(Version),
    /// A root, or only some pieces of a statement. Those of one that is not known yet cannot be checked.
    Nothing,
}

/// One release for each class. Many trucks know the same, or hold the same.
pub struct State {
    pub releases: BTreeMap<ClassId, Number>,
    /// What a node that knows them says, apart from its heartbeat.
    pub advert: Advert,
    pub synopsis: Synopsis,
}

/// The shards of one shape, and what they give once they are enough: a release, and so many bytes of its payload.
#[derive(Default)]
struct Capsule {
    shards: BTreeMap<u8, Vec<u8>>,
    content: Option<(Number, u64)>,
}

pub struct Witness {
    trust: Trust,
    archive: Arc<Archive>,
    pub tally: Arc<Tally>,
    pub releases: Vec<(Release, Bundle)>,
    pub states: Vec<State>,
    pub payloads: Vec<(PayloadSpec, Tree)>,
    by_head: HashMap<Vec<u8>, (Statement, News)>,
    by_tag: HashMap<[u8; 2], Vec<Number>>,
    by_releases: BTreeMap<BTreeMap<ClassId, Number>, Number>,
    /// The state that a state and a release lead to.
    steps: HashMap<(Number, Number), Number>,
    capsules: BTreeMap<Shape, Capsule>,
}

impl State {
    pub fn digest(&self) -> u32 {
        u32::from_be_bytes(self.advert.digest) ^ self.advert.epoch
    }
}

impl Witness {
    /// Returns it with the state of a truck that has the parcel.
    pub fn new(trust: &Trust, archive: Arc<Archive>, tally: Arc<Tally>, parcel: &Parcel) -> (Self, Number) {
        let (releases, states, payloads, by_head, by_tag, by_releases, steps, capsules) = Default::default();
        let trust = trust.clone();
        let mut witness =
            Self { trust, archive, tally, releases, states, payloads, by_head, by_tag, by_releases, steps, capsules };
        let mut state = witness.state_of(BTreeMap::new());
        for statement in parcel.statements.iter().cloned() {
            if let Some(News::Release(release)) = witness.judge(statement) {
                state = witness.after(state, release);
            }
        }
        (witness, state)
    }

    pub fn release(&self, number: Number) -> &Release {
        &self.releases[number as usize].0
    }

    pub fn state(&self, number: Number) -> &State {
        &self.states[number as usize]
    }

    /// The state with this release too, unless it has a later one.
    pub fn after(&mut self, state: Number, release: Number) -> Number {
        if let Some(&next) = self.steps.get(&(state, release)) {
            return next;
        }
        let mut releases = self.state(state).releases.clone();
        let held = releases.entry(self.release(release).class.id()).or_insert(release);
        *held = if self.release(*held).version < self.release(release).version { release } else { *held };
        let next = self.state_of(releases);
        *self.steps.entry((state, release)).or_insert(next)
    }

    /// `None` if the issuer did not sign the statement that has these pieces.
    pub fn judge_pieces(&mut self, pieces: &[&[u8]]) -> Option<News> {
        if let Some((known, news)) = self.by_head.get(pieces[0]) {
            let is_genuine = known.pieces().iter().zip(pieces).all(|(own, piece)| own == piece);
            return match pieces.len().cmp(&known.pieces().len()) {
                Ordering::Less if is_genuine => Some(News::Nothing),
                Ordering::Equal if is_genuine => Some(*news),
                _ => None,
            };
        }
        let mut assembly = [Assembly::new(&Head::parse(pieces[0]).ok()?)];
        pieces[1..].iter().try_for_each(|piece| Assembly::offer(&mut assembly, piece).map(drop))?;
        let [assembly] = assembly;
        assembly.finish().map_or(Some(News::Nothing), |statement| self.judge(statement))
    }

    /// Returns whether the shard is genuine, as far as those of its capsule have come.
    pub fn judge_shard(&mut self, shard: &Shard<'_>) -> bool {
        let capsule = self.capsules.entry(shard.shape).or_default();
        if let Some(known) = capsule.shards.get(&shard.point) {
            if known != shard.bytes {
                eprintln!("two capsules are of {:?}", shard.shape);
            }
            return known == shard.bytes;
        }
        let (others, count) = (Vec::from_iter(capsule.shards.values().cloned()), shard.shape.symbols(0));
        capsule.shards.insert(shard.point, shard.bytes.to_vec());
        let others = others.iter().filter_map(|bytes| Shard::parse(bytes));
        let shards = Vec::from_iter(std::iter::once(*shard).chain(others).take(count));
        if shards.len() < count {
            return true;
        }
        let content = self.open(&shards).inspect_err(|why| eprintln!("a capsule of {:?} {why}", shard.shape)).ok();
        self.capsules.get_mut(&shard.shape).unwrap().content = content;
        content.is_some()
    }

    /// The release in a capsule, and how many of its payload's last bytes come with it.
    pub fn content(&self, shape: Shape) -> Option<(Number, u64)> {
        self.capsules.get(&shape)?.content
    }

    /// The payload that a branch is a genuine part of, if its release is known.
    pub fn judge_branch(&mut self, tag: [u8; 2], branch: &Branch<'_>) -> Option<Number> {
        self.by_tag.get(&tag)?.iter().copied().find(|it| self.payloads[*it as usize].1.verify(branch).is_ok())
    }

    /// Whether a branch fits none of the payloads that it may be of. One whose anchor was lost may be genuine.
    pub fn is_forged(&mut self, tag: [u8; 2], branch: &Branch<'_>) -> bool {
        let is_refuted =
            |it: &Number| self.payloads[*it as usize].1.verify(branch).is_err_and(|why| why != ProofError::Unanchored);
        self.by_tag.get(&tag).is_some_and(|numbers| numbers.iter().all(is_refuted))
    }

    pub fn payload_of(&self, spec: &PayloadSpec) -> Number {
        *self.by_tag[&spec.id.tag()].iter().find(|it| self.payloads[**it as usize].0 == *spec).unwrap()
    }

    fn judge(&mut self, statement: Statement) -> Option<News> {
        if let Some((_, news)) = self.by_head.get(&statement.pieces()[0][..]).filter(|(known, _)| *known == statement) {
            return Some(*news);
        }
        let news = match statement.head().kind {
            Kind::Heartbeat => News::Heartbeat(self.trust.verify_heartbeat(&statement).ok()?.counter),
            Kind::Root => self.trust.roots().contains(&statement).then_some(News::Nothing)?,
            _ => {
                let release = self.trust.verify_release(&statement).ok()?;
                for spec in release.payloads() {
                    let numbers = self.by_tag.entry(spec.id.tag()).or_default();
                    if numbers.iter().all(|it| self.payloads[*it as usize].0 != *spec) {
                        numbers.push(self.payloads.len() as Number);
                        self.payloads.push((*spec, Tree::new(spec)));
                    }
                }
                let bundle = self.tally.bundle_at(&release.class, release.version, &release.sha256)?;
                self.releases.push((release, bundle));
                News::Release(self.releases.len() as Number - 1)
            }
        };
        self.by_head.insert(statement.pieces()[0].to_vec(), (statement, news));
        Some(news)
    }

    /// Fails with what is wrong with the capsule.
    fn open(&mut self, shards: &[Shard<'_>]) -> Result<(Number, u64), &'static str> {
        let (shape, solver) = (shards[0].shape, Solver::new(&[], shards).ok_or("has no solution")?);
        let earlier =
            self.releases.iter().rev().map(|(release, _)| release).filter(|it| shape.may_be_of(it.class.id()));
        let unpacked = earlier.map(|it| Some(&**it)).chain([None]).map(|it| Statement::unpack(solver.statement(), it));
        let statement = unpacked.flatten().find(|statement| self.trust.verify_release(statement).is_ok());
        let news = self.judge(statement.ok_or("has no signed statement")?);
        let Some(News::Release(number)) = news else { return Err("is of a bundle that was not published") };
        let release = self.release(number);
        let spec = release.capsule_payload().ok_or("is of a release that can have none")?.0;
        let payload = self.archive.get(spec).ok_or("is of a payload that the issuer lacks")?;
        let ending = solver.with_tail(&release.tail).payload();
        payload.ends_with(&ending).then_some((number, ending.len() as u64)).ok_or("has wrong bytes")
    }

    fn state_of(&mut self, releases: BTreeMap<ClassId, Number>) -> Number {
        if let Some(&number) = self.by_releases.get(&releases) {
            return number;
        }
        let newest = Vec::from_iter(releases.iter().map(|(id, it)| (*id, self.release(*it).version)));
        let urgent = releases.iter().map(|(id, it)| (*id, self.release(*it).urgent));
        let (epoch, urgent) = (self.trust.epoch(), Vec::from_iter(urgent.filter(|it| it.1 != Version::NONE)));
        let synopsis = Synopsis {
            urgent_digest: digest_of(&(epoch, &urgent)),
            newest_urgent: urgent.iter().map(|it| it.1).fold(Version::new(epoch, 0), Version::max),
            ..Synopsis::default()
        };
        let (digest, gives) = (digest_of(&newest), (1 << newest.len()) - 1);
        let inventory = Some(Inventory { after: None, more: false, gives, newest });
        let advert = Advert { digest, epoch, inventory, ..Advert::default() };
        self.by_releases.insert(releases.clone(), self.states.len() as Number);
        self.states.push(State { releases, advert, synopsis });
        self.states.len() as Number - 1
    }
}

fn digest_of(value: &impl serde::Serialize) -> [u8; 4] {
    *sha256(&postcard::to_allocvec(value).unwrap()).first_chunk().unwrap()
}
