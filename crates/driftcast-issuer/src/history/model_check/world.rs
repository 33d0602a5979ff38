//! Two machines, a bucket, a gateway and two trucks, with the real [`History`] in each replica and the real order of
//! releases on each device. Files, keys and signatures are left out. The world also knows the truth about each decision.

use std::collections::BTreeSet;

use driftcast_format::statement::{BlindSpot, Lineage, Place, Rank, STAGED_STEP};
use driftcast_format::{Timestamp, Version};

use super::rollouts::{Act, Offer, Terms, record};
use crate::history::{Arrivals, Digest, History, Mark, Sight, Source, Stripe};

/// Shorter than [`SKEW_CS`].
const TICK_CS: u64 = 200;
const SKEW_CS: u64 = 500;
const CENTURY_CS: u64 = 100 * 365 * 86_400 * 100;
pub const GATEWAY: usize = 0;

/// The rules of format 2's first issuer by which a revocation was undone. The check must fail with each of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum OldRule {
    /// A publication starts when the bucket first answers.
    StartsAtFirstAnswer,
    /// A release that was only heard does not stop a publication that began before it.
    IgnoresWhatWasHeard,
    /// The highest version wins, at the issuer and on devices.
    HighestVersionWins,
    /// So too at the issuer, and the first restored machine to publish signs urgently, a century ahead.
    LeapsACentury,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Order {
    pub machine: usize,
    pub is_urgent: bool,
    /// Whether the machine's clock is five seconds behind.
    pub is_skewed: bool,
}

/// How a commit's request to the bucket goes. One that is repeated does no more, since merging is a union.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Request {
    Answered,
    /// The bucket has the release, and the machine's spare does not.
    ReplyLost,
    /// The bucket is out, and the operator publishes without it.
    Outage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    Publish(Order, Request),
    /// A decision about a rollout. If it is hurried, the next step comes before the clock has passed its staged version.
    Roll {
        act: Act,
        order: Order,
        request: Request,
        is_hurried: bool,
    },
    /// The date of every schedule comes.
    Dawn,
    /// Starts a slow job, whose first request is answered at once or only at its commit.
    Begin {
        order: Order,
        is_answered: bool,
    },
    Commit,
    Sync(usize),
    Rotate(usize),
    /// A machine's daemon and the gateway tell each other what they have.
    Confer(usize),
    /// A parcel from a machine is carried to a truck.
    Carry {
        machine: usize,
        truck: usize,
    },
    Meet(usize),
    BackUp,
    Restore {
        machine: bool,
        bucket: bool,
    },
    /// Every replica is lost, and the issuer starts again from its keys.
    Rebuild,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Replica {
    pub history: History,
    pub epoch: u32,
    /// The restores that it knows of, and those that a publication has followed. Each has one bit.
    restores: [u16; 2],
    /// By the true clock. They stay with the replica, and are not merged.
    arrivals: Arrivals,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Device {
    /// The general release of the statement that it runs.
    pub active: Mark,
    pub runs_staged: bool,
    /// What it passes on besides.
    pub newest: Mark,
    /// An urgent release that the active one displaced without knowing of it.
    displaced: Option<Mark>,
    pub epoch: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Job {
    order: Order,
    began: Timestamp,
    began_cs: u64,
    seen: Option<History>,
    /// How many decisions had been made when it began.
    earlier: usize,
}

/// The truth about one decision. Its marks have its place in the list as their position.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Truth {
    pub offer: Offer,
    pub is_urgent: bool,
    pub began_cs: u64,
    pub version: Version,
    /// Itself, and every decision that it replaced, directly or through others.
    pub includes: BTreeSet<usize>,
    /// Whether its signer knew that it had been restored.
    is_after_restore: bool,
    /// As its statement has them.
    blind_spots: Vec<BlindSpot>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    old_rule: Option<OldRule>,
    true_cs: u64,
    /// The time until the next command begins.
    pause_cs: u64,
    /// Whether the date of the schedules has come.
    pub is_due: bool,
    pub spares: [Replica; 2],
    pub bucket: Replica,
    /// Of the first machine and the bucket.
    backup: [Replica; 2],
    restore_count: u8,
    may_leap: Option<bool>,
    /// What the note beside the root key says.
    last_epoch: u32,
    pub devices: [Device; 3],
    job: Option<Job>,
    pub truths: Vec<Truth>,
    pub has_replaced_unseen: bool,
    /// Whether an urgent publication was refused again when it was run a second time.
    pub has_refused_twice: bool,
    pub has_replaced_unreviewed: bool,
    pub has_undone_urgent: bool,
    /// Whether a device has left a decision for one that it had replaced.
    pub has_returned: bool,
    /// The urgent decisions that devices gave up, each for one whose signer knew only lower versions, or had been
    /// restored. A release under a later root is not reported against.
    pub given_up: BTreeSet<(usize, usize)>,
    /// Whether a device has left an urgent decision for one that began before it.
    pub has_gone_back: bool,
    /// Whether a device has taken a rollout, or its promotion, after an urgent decision that cancelled it.
    pub has_revived: bool,
    /// Whether a device has left a staged bundle for the general one of a statement that still gives it the former.
    pub has_dropped: bool,
}

pub fn decision_of(mark: &Mark) -> usize {
    mark.position as usize
}

pub fn digest(bundle: usize) -> Digest {
    ([bundle as u8, 1, 1, 1, 1, 1, 1, 1], false)
}

impl Replica {
    fn merge(&mut self, other: &Self) {
        self.history.merge(&other.history);
        self.history.compact();
        self.epoch = self.epoch.max(other.epoch);
        self.restores = [0, 1].map(|at| self.restores[at] | other.restores[at]);
    }

    /// The relay is never taken to have had a neighbour, as that says nothing of the trucks.
    fn sight(&self) -> Sight {
        match self.restores {
            [0, _] => Sight::Clear,
            [found, followed] if found == followed => Sight::Unheard,
            _ => Sight::Blind,
        }
    }

    /// Who is thought to have signed a release that was heard. The second machine takes strangers for delegates.
    fn source_of(&self, mark: &Mark, machine: usize) -> Source {
        match self.sight() {
            Sight::Blind => Source::Forgotten,
            Sight::Unheard if !self.history.is_replaced_by(mark) => Source::Forgotten,
            _ => [Source::Stranger, Source::Colleague][machine],
        }
    }

    /// Writes `next` over it. A writer whose reply is lost dates nothing.
    fn write(&mut self, next: &Self, dated_cs: Option<u64>) {
        self.arrivals.announce(&self.history, &next.history);
        (self.history, self.epoch, self.restores) = (next.history.clone(), next.epoch, next.restores);
        dated_cs.into_iter().for_each(|now_cs| self.arrivals.date(&next.history, now_cs));
    }

    fn held_at(&self, then_cs: u64) -> History {
        self.arrivals.held_at(&self.history, then_cs)
    }
}

impl World {
    /// Every replica and device has one first decision.
    pub fn new(is_urgent: bool, old_rule: Option<OldRule>) -> Self {
        let (true_cs, mut replica) = (180_000_000_000, Replica { epoch: 1, ..Replica::default() });
        let first = next_mark(&replica, [0; 2], is_urgent, Timestamp(true_cs), Stripe::Only);
        replica.history.add(first.clone(), Source::Log);
        Self {
            old_rule,
            true_cs: true_cs + 100_000,
            pause_cs: TICK_CS,
            is_due: false,
            spares: [(); 2].map(|()| replica.clone()),
            backup: [(); 2].map(|()| replica.clone()),
            bucket: replica,
            restore_count: 0,
            may_leap: None,
            last_epoch: 1,
            devices: [(); 3].map(|()| Device {
                active: first.clone(),
                runs_staged: false,
                newest: first.clone(),
                displaced: None,
                epoch: 1,
            }),
            job: None,
            truths: vec![Truth {
                offer: Offer::default(),
                is_urgent,
                began_cs: true_cs,
                version: first.rank.version,
                includes: [0].into(),
                is_after_restore: false,
                blind_spots: Vec::new(),
            }],
            has_replaced_unseen: false,
            has_refused_twice: false,
            has_replaced_unreviewed: false,
            has_undone_urgent: false,
            has_returned: false,
            given_up: BTreeSet::new(),
            has_gone_back: false,
            has_revived: false,
            has_dropped: false,
        }
    }

    pub fn take(&mut self, step: Step) {
        match step {
            Step::Publish(order, request) => {
                let job = self.begin(order, request != Request::Outage);
                self.commit(job, Act::Publish, request);
            }
            Step::Roll { act, order, request, is_hurried } => {
                if self.offer(&self.read(order.machine, request), act).is_some() {
                    let job = self.begin(order, request != Request::Outage);
                    self.commit(job, act, request);
                    self.pause_cs = if is_hurried { STAGED_STEP / 2 } else { TICK_CS };
                }
            }
            Step::Dawn => {
                self.is_due = self.truths.iter().any(|truth| matches!(truth.offer.staged, Some((_, Terms::Date))));
                (0..self.devices.len()).for_each(|number| self.try_staged(number));
            }
            Step::Begin { order, is_answered } if self.job.is_none() => self.job = Some(self.begin(order, is_answered)),
            Step::Begin { .. } => {}
            Step::Commit => {
                self.job.take().into_iter().for_each(|job| self.commit(job, Act::Publish, Request::Answered))
            }
            Step::Sync(machine) => self.sync(machine),
            Step::Rotate(machine) => {
                self.sync(machine);
                if self.spares[machine].epoch == self.last_epoch {
                    self.last_epoch += 1;
                    self.spares[machine].epoch += 1;
                    self.sync(machine);
                }
            }
            Step::Confer(machine) => {
                self.hear(machine, GATEWAY);
                self.renew(machine);
                self.send(machine, GATEWAY);
            }
            Step::Carry { machine, truck } => self.send(machine, truck),
            Step::Meet(truck) => self.meet(truck),
            Step::BackUp => self.backup = [self.spares[0].clone(), self.bucket.clone()],
            Step::Restore { machine, bucket } => {
                if machine {
                    self.spares[0] = self.backup[0].clone();
                    self.notice_restore();
                }
                if bucket {
                    self.bucket = self.backup[1].clone();
                }
            }
            Step::Rebuild => {
                self.bucket = Replica { epoch: self.last_epoch, ..Replica::default() };
                (self.spares, self.job) = ([(); 2].map(|()| self.bucket.clone()), None);
                self.notice_restore();
            }
        }
    }

    fn notice_restore(&mut self) {
        self.spares[0].restores[0] |= 1 << self.restore_count;
        self.restore_count += 1;
        self.job.take_if(|job| job.order.machine == 0);
        self.may_leap.get_or_insert(true);
    }

    /// Lets the bucket and every link work until nothing changes. Returns whether that point came.
    pub fn calm(&mut self) -> bool {
        (0..8).any(|_| {
            let before = self.clone();
            for machine in 0..2 {
                (0..3).for_each(|device| self.hear(machine, device));
                self.sync(machine);
                self.send(machine, GATEWAY);
            }
            [1, 2, 1].into_iter().for_each(|truck| self.meet(truck));
            before == *self
        })
    }

    /// What the class holds by one replica, and whether `issuer status` fails there.
    pub fn verdict(&self, replica: &Replica) -> (Mark, Source, bool) {
        if matches!(self.old_rule, Some(OldRule::HighestVersionWins | OldRule::LeapsACentury)) {
            let highest = replica.history.marks.iter().max_by_key(|(mark, _)| mark.rank.decision).unwrap();
            return (highest.0.clone(), *highest.1, false);
        }
        let outcome = replica.history.outcome(&|_| true);
        let is_in_conflict = !outcome.rivals().is_empty();
        let (winner, source) = outcome.winner.unwrap();
        let is_lapsed = winner.rank.version.epoch() < replica.epoch;
        (winner, source, is_in_conflict || is_lapsed)
    }

    fn begin(&mut self, order: Order, is_answered: bool) -> Job {
        self.true_cs += std::mem::replace(&mut self.pause_cs, TICK_CS);
        let began = Timestamp(self.true_cs - u64::from(order.is_skewed) * SKEW_CS);
        let seen = is_answered.then(|| self.seen(order.machine, self.true_cs, true));
        Job { order, began, began_cs: self.true_cs, seen, earlier: self.truths.len() }
    }

    /// What a command takes to have been there before it began, if it reads the replicas now.
    fn seen(&self, machine: usize, began_cs: u64, has_bucket: bool) -> History {
        let mut seen = self.spares[machine].held_at(began_cs - 1);
        seen.merge(&if has_bucket { self.bucket.held_at(began_cs - 1) } else { History::default() });
        seen
    }

    fn read(&self, machine: usize, request: Request) -> Replica {
        let mut replica = self.spares[machine].clone();
        if request != Request::Outage {
            replica.merge(&self.bucket);
        }
        replica
    }

    fn commit(&mut self, job: Job, act: Act, request: Request) {
        let (Order { machine, mut is_urgent, .. }, mut replica) = (job.order, self.read(job.order.machine, request));
        let Some(offer) = self.offer(&replica, act) else { return };
        let mut seen = job.seen.unwrap_or_else(|| match self.old_rule {
            Some(OldRule::StartsAtFirstAnswer) => replica.history.clone(),
            _ => self.seen(machine, job.began_cs, request != Request::Outage),
        });
        if self.old_rule == Some(OldRule::IgnoresWhatWasHeard) {
            let heard = replica.history.marks.iter().filter(|(_, source)| **source != Source::Log);
            heard.for_each(|(mark, source)| seen.add(mark.clone(), *source));
        }
        let is_unreviewed = self.old_rule.is_none() && replica.history.unreviewed(&|_| true).is_some();
        if replica.history.unseen(&seen, is_urgent).is_some() || (is_unreviewed && !is_urgent) {
            self.has_refused_twice |= is_urgent && self.clone().refuses_again(job.order, request);
            return;
        }
        let mut now = job.began;
        if self.old_rule == Some(OldRule::LeapsACentury) && self.may_leap == Some(true) && machine == 0 {
            (self.may_leap, is_urgent, now.0) = (Some(false), true, now.0 + CENTURY_CS);
        }
        // Decisions with bundles of their own must be told apart even under one version. Those of a rollout need stripes.
        let stripe = match request {
            _ if act == Act::Publish && self.truths.iter().all(|truth| truth.offer.staged.is_none()) => Stripe::Only,
            Request::Outage => Stripe::Apart(machine as u8),
            _ => Stripe::Shared,
        };
        let mark = next_mark(&replica, [self.truths.len(), offer.general], is_urgent, now, stripe);
        let mark = Mark { issued: job.began, ..mark };
        // Two decisions with one version and one general bundle have one name, so no history can tell them apart.
        if self.truths.iter().any(|truth| (truth.version, truth.offer.general) == (mark.rank.version, offer.general)) {
            return;
        }

        let replaced = replica.history.marks.keys().flat_map(|mark| &self.truths[decision_of(mark)].includes);
        let mut includes: BTreeSet<_> = replaced.copied().collect();
        let mut unseen = includes.iter().filter(|place| **place >= job.earlier);
        self.has_replaced_unseen |= unseen.any(|place| !is_urgent || self.truths[*place].is_urgent);
        self.has_replaced_unreviewed |= !is_urgent && self.has_unreviewed(&replica.history);
        includes.insert(self.truths.len());
        let (version, sight) = (mark.rank.version, replica.sight());
        let spots_of = |head: &Mark| &self.truths[decision_of(head)].blind_spots[..];
        let blind_spots = replica.history.blind_spots(spots_of, version, is_urgent, sight);
        let is_after_restore = sight != Sight::Clear;
        self.truths.push(Truth {
            offer,
            is_urgent,
            began_cs: job.began_cs,
            version,
            includes,
            is_after_restore,
            blind_spots,
        });
        replica.restores[1] = replica.restores[0];
        record(&self.truths, &mut replica.history, mark, Source::Log);
        if request != Request::Outage {
            self.bucket.write(&replica, (request == Request::Answered).then_some(self.true_cs));
        }
        if request != Request::ReplyLost {
            self.spares[machine].write(&replica, Some(self.true_cs));
        }
    }

    /// A command that was refused dates what it found before it exits.
    fn refuses_again(mut self, order: Order, request: Request) -> bool {
        let has_bucket = request != Request::Outage;
        if has_bucket {
            self.sync(order.machine);
        }
        let seen = self.begin(order, has_bucket).seen.unwrap_or_else(|| self.seen(order.machine, self.true_cs, false));
        self.spares[order.machine].history.unseen(&seen, true).is_some()
    }

    /// Whether, in truth, it has an urgent decision that no logged one includes, or that one of its latest leaves out.
    fn has_unreviewed(&self, history: &History) -> bool {
        let includes = |mark: &Mark, place| self.truths[decision_of(mark)].includes.contains(&place);
        let is_latest =
            |mark: &&Mark| history.marks.keys().all(|it| it.id() == mark.id() || !includes(it, decision_of(mark)));
        history.marks.keys().filter(|mark| mark.is_urgent()).map(decision_of).any(|urgent| {
            !history.marks.iter().any(|(mark, source)| *source == Source::Log && includes(mark, urgent))
                || history.marks.keys().filter(is_latest).any(|latest| !includes(latest, urgent))
        })
    }

    fn sync(&mut self, machine: usize) {
        let mut merged = self.spares[machine].clone();
        merged.merge(&self.bucket);
        self.spares[machine].write(&merged, Some(self.true_cs));
        self.renew(machine);
        self.bucket.write(&self.spares[machine], Some(self.true_cs));
    }

    fn renew(&mut self, machine: usize) {
        let Replica { history, epoch, .. } = &mut self.spares[machine];
        let outcome = history.outcome(&|_| true);
        let is_lapsed = outcome.winner.is_some_and(|(winner, _)| winner.rank.version.epoch() < *epoch);
        let is_obstructed = !outcome.obstacles.is_empty()
            && !matches!(self.old_rule, Some(OldRule::HighestVersionWins | OldRule::LeapsACentury));
        if let Some(renewal) = history.renewal(&|_| true, Version::new(*epoch, 0), history)
            && (is_lapsed || is_obstructed)
        {
            record(&self.truths, history, renewal, Source::Log);
        }
    }

    fn hear(&mut self, machine: usize, device: usize) {
        let (mut spare, device) = (self.spares[machine].clone(), &self.devices[device]);
        spare.epoch = spare.epoch.max(device.epoch);
        for mark in [&device.active, &device.newest].into_iter().chain(&device.displaced) {
            if spare.history.hides_stray(mark, |head| overlooks(&self.truths, head, mark)) {
                spare.history.strays.insert(mark.id());
            }
            if !spare.history.knows(mark) {
                let source = spare.source_of(mark, machine);
                record(&self.truths, &mut spare.history, mark.clone(), source);
            }
        }
        self.spares[machine].write(&spare, Some(self.true_cs));
    }

    fn send(&mut self, machine: usize, device: usize) {
        if self.spares[machine].history.marks.is_empty() {
            return;
        }
        let (winner, source, _) = self.verdict(&self.spares[machine]);
        self.receive(device, self.spares[machine].epoch, (source == Source::Log).then_some(&winner));
    }

    fn meet(&mut self, truck: usize) {
        for (from, to) in [(truck, GATEWAY), (GATEWAY, truck)] {
            let Device { active, newest, epoch, .. } = self.devices[from].clone();
            self.receive(to, epoch, [&active, &newest]);
        }
    }

    fn receive<'a>(&mut self, number: usize, epoch: u32, marks: impl IntoIterator<Item = &'a Mark>) {
        let epoch = self.devices[number].epoch.max(epoch);
        self.devices[number].epoch = epoch;
        for mark in marks.into_iter().filter(|mark| mark.rank.version.epoch() == epoch) {
            if mark.rank.version > self.devices[number].newest.rank.version {
                self.devices[number].newest = mark.clone();
                self.try_staged(number);
            }
            let mut held = self.devices[number].floor(&self.truths);
            if self.old_rule == Some(OldRule::HighestVersionWins) {
                held.rank.urgent = Version::NONE;
            }
            if mark.rank.version > held.rank.version && mark.may_follow(&held) {
                self.activate(number, mark, false);
            }
        }
    }

    fn try_staged(&mut self, number: usize) {
        if self.takes_staged(number) {
            self.activate(number, &self.devices[number].newest.clone(), true);
        }
    }

    fn activate(&mut self, number: usize, mark: &Mark, is_staged: bool) {
        let (mut held, floor) = (self.devices[number].active.clone(), self.devices[number].floor(&self.truths).rank);
        if self.old_rule == Some(OldRule::HighestVersionWins) {
            held.rank.urgent = Version::NONE;
        }
        let overrules = mark.rank.decision.epoch() > floor.version.epoch();
        self.has_undone_urgent |= !overrules && !answers(&self.truths, mark, decision_of(&held));
        let [had, has] = [&held, mark].map(|mark| &self.truths[decision_of(mark)]);
        self.has_gone_back |= had.is_urgent && has.began_cs < had.began_cs;
        self.has_returned |= had != has && had.includes.contains(&decision_of(mark));
        let is_revoked = |by: &usize| self.truths[*by].is_urgent && self.revives(decision_of(mark), *by);
        self.has_revived |= !overrules && had.includes.iter().any(is_revoked);
        let is_still_given = floor.content == digest(self.bundle_for(number, mark));
        self.has_dropped |= is_still_given && !is_staged && mark.rank.content != floor.content;
        let earlier = || has.includes.iter().filter(|it| **it != decision_of(mark)).map(|it| &self.truths[*it]);
        let is_forgotten = !has.includes.contains(&decision_of(&held))
            && has
                .includes
                .iter()
                .map(|it| &self.truths[*it])
                .filter(|it| it.is_urgent && it.version > had.version)
                .min_by_key(|it| it.version)
                .is_some_and(|first| first.is_after_restore);
        if had.is_urgent
            && had.version != has.version
            && mark.rank.version.epoch() == floor.version.epoch()
            && mark.lineage.restates.is_none()
            && (is_forgotten || earlier().all(|it| it.version < had.version))
        {
            self.given_up.insert((decision_of(&held), decision_of(mark)));
        }
        if mark.rank.version.epoch() > floor.version.epoch() {
            self.given_up.retain(|(_, by)| *by != decision_of(mark));
        }
        let device = &mut self.devices[number];
        let displaced = [held].into_iter().chain(device.displaced.take());
        device.displaced = displaced.filter(|it| overlooks(&self.truths, mark, it)).max();
        (device.active, device.runs_staged) = (mark.clone(), is_staged);
    }
}

/// As its statement does, which has the blind spots that a mark lacks.
fn overlooks(truths: &[Truth], mark: &Mark, lower: &Mark) -> bool {
    let lineage = Lineage { blind_spots: truths[decision_of(mark)].blind_spots.clone(), ..mark.lineage.clone() };
    lower.rank.version < mark.rank.version
        && lower.rank.version.epoch() == mark.rank.version.epoch()
        && Place { lineage: &lineage, ..mark.place() }.overlooks(lower.rank.urgent)
}

/// Whether `mark` includes every urgent decision that `earlier` does, or for each that it lacks an urgent one
/// which that had not replaced.
pub fn answers(truths: &[Truth], mark: &Mark, earlier: usize) -> bool {
    let (has, had) = (&truths[decision_of(mark)].includes, &truths[earlier].includes);
    let is_urgent = |place: &&usize| truths[**place].is_urgent;
    had.difference(has)
        .filter(is_urgent)
        .all(|lacked| has.difference(&truths[*lacked].includes).any(|it| is_urgent(&it)))
}

fn next_mark(
    Replica { history, epoch, .. }: &Replica,
    [decision, bundle]: [usize; 2],
    is_urgent: bool,
    now: Timestamp,
    stripe: Stripe,
) -> Mark {
    let (version, (lineage, included)) =
        (stripe.from(history.next_version(*epoch, now).unwrap()).unwrap(), history.succession());
    let (urgent, content) = (if is_urgent { version } else { included }, digest(bundle));
    Mark { rank: Rank { version, decision: version, urgent, content }, issued: now, position: decision as u64, lineage }
}
