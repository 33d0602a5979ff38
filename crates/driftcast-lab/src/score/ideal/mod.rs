//! An ideal relay, as a fluid model of the whole scenario. Its contact is the limit for C50 and C99.
//!
//! It knows who has what, so it sends no beacons, requests or proofs, nothing collides, and one frame serves all who
//! hear it. It pays for what no relay can avoid: the patches and one statement, framing, runs of loss, latency,
//! backoff, duty cycles, the airtime that liars take, and processor and sync times. Each radio takes in one class at a
//! time: urgent first, and then the shortest remaining work first. Devices pass on only what they have active.
//! A [beam] is the exception, since its sender cannot know who listens. A staged bundle travels as any other does, since
//! every device carries it, so a stage has no limit of its own.

mod beam;
mod sizes;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use anyhow::Result;
use driftcast_core::lab::Spent;
use driftcast_core::node::JobKind;

use self::beam::Audience;
use self::sizes::Sizes;
use super::audit::{Conduct, Sighting};
use super::stays::{Company, Stay};
use super::world::World;
use super::{NEVER, Time};
use crate::harness::TaskKind;
use crate::link::{AIFS_US, Access, CONTENTION_SLOTS, Link, Receiver, SLOT_US};
use crate::scenario::{Action, DeviceId, Fault};
use crate::sim::{Costs, is_beam};

/// A durable activation syncs the bundle, its directory and the floor.
const ACTIVATION_SYNCS: u64 = 3;
/// Over more frames than this, runs of loss even out.
const MOST_DRAWN_FRAMES: u64 = 512;

/// What happens to a device, in the order that it does at one instant.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    /// It starts again after the fault at this place in its list.
    Restart(usize),
    Activate(usize),
    /// Its next stay begins.
    Enter,
    /// A stay ends, or a transfer may have.
    Review,
}

/// One class on one device. Versions are bundles' numbers.
#[derive(Clone, Default)]
struct Holding {
    active: Option<usize>,
    /// The newest version that has wholly arrived.
    received: Option<usize>,
    /// The one before it, from which a later version may start if that undoes a mistake.
    former: Option<usize>,
    /// The bytes that have arrived since: of patches under `None`, and of each whole bundle under its number.
    partial: BTreeMap<Option<usize>, f64>,
}

/// A version on its way to a device.
struct Transfer {
    target: usize,
    /// Its key in [`Holding::partial`].
    part: Option<usize>,
    is_urgent: bool,
    bytes: u64,
    spent: Spent,
    bytes_left: f64,
    bytes_per_us: f64,
    latency_us: u64,
}

#[derive(Default)]
struct Device<'a> {
    /// By class.
    holdings: Vec<Holding>,
    /// The classes that it takes.
    classes: Vec<usize>,
    /// The most of the air that it takes, if it is a liar.
    airtime: Option<f64>,
    stays: Vec<&'a Stay>,
    ahead: &'a [Stay],
    transfers: Vec<Transfer>,
    reviewed_at: Time,
    /// When the first of the transfers will end.
    alarm: Time,
}

/// Who can send in a channel.
#[derive(Default)]
struct Senders {
    /// How many have each version active.
    holders: BTreeMap<usize, u32>,
    /// The most of the air that each liar takes.
    liars: Vec<f64>,
}

struct Ideal<'a> {
    world: &'a World<'a>,
    /// By class: its bundles, oldest first.
    histories: Vec<Vec<usize>>,
    /// By bundle.
    class_of: Vec<usize>,
    sizes: Sizes<'a>,
    audience: Audience,
    devices: Vec<Device<'a>>,
    /// By crowd.
    members: Vec<BTreeSet<DeviceId>>,
    /// For the crowds that have not changed since they were counted.
    counted: Vec<Option<Senders>>,
    agenda: BinaryHeap<Reverse<(Time, DeviceId, Step)>>,
    /// The devices, and the crowds, whose transfers must be worked out again before time moves on.
    stirred: (Vec<DeviceId>, Vec<usize>),
    conducts: Vec<Conduct>,
}

/// When each device would have had each bundle active.
pub(super) fn conducts<'a>(world: &'a World<'a>) -> Result<Vec<Conduct>> {
    let mut ideal = Ideal::new(world)?;
    while let Some(&Reverse((now, ..))) = ideal.agenda.peek()
        && now < world.duration
    {
        while ideal.agenda.peek().is_some_and(|Reverse((at, ..))| *at == now)
            && let Some(Reverse((_, device, step))) = ideal.agenda.pop()
        {
            ideal.take_step(now, device, step);
        }
        let (mut devices, mut crowds) = std::mem::take(&mut ideal.stirred);
        crowds.sort_unstable();
        crowds.dedup();
        for crowd in crowds {
            ideal.counted[crowd] = None;
            devices.extend(&ideal.members[crowd]);
        }
        devices.sort_unstable();
        devices.dedup();
        devices.into_iter().try_for_each(|device| ideal.review(now, device))?;
    }
    Ok(ideal.conducts)
}

impl<'a> Ideal<'a> {
    fn new(world: &'a World<'a>) -> Result<Self> {
        let (scenario, crowds) = (world.scenario, world.stays.crowds.len());
        let names = Vec::from_iter(scenario.classes());
        let class_of: Vec<_> =
            scenario.bundles.iter().map(|bundle| names.partition_point(|name| **name < *bundle.class)).collect();
        let history = |class| (0..class_of.len()).filter(|bundle| class_of[*bundle] == class).collect();
        let histories: Vec<_> = (0..names.len()).map(history).collect();
        let airtime = |id| {
            let tables = scenario.hostile_tables(id).iter().map(|table| &scenario.spec.hostile[*table]);
            tables.filter(|table| table.ratio.is_none()).map(|table| table.airtime.unwrap_or(1.0)).reduce(|a, b| a + b)
        };
        let device = |id| Device {
            holdings: vec![Holding::default(); names.len()],
            classes: (0..names.len()).filter(|it| world.is_scored(id) && scenario.takes(id, names[*it])).collect(),
            airtime: airtime(id),
            ahead: world.stays.of(id),
            ..Device::default()
        };
        let mut ideal = Self {
            world,
            sizes: Sizes::new(world, &histories)?,
            audience: Audience::new(world),
            histories,
            class_of,
            devices: scenario.roster.ids().map(device).collect(),
            members: vec![BTreeSet::new(); crowds],
            counted: (0..crowds).map(|_| None).collect(),
            agenda: BinaryHeap::new(),
            stirred: Default::default(),
            conducts: scenario.roster.ids().map(|_| Conduct::default()).collect(),
        };
        for id in scenario.roster.ids() {
            ideal.plan_entry(id);
            let stops = scenario.faults(id).iter().enumerate().filter(|(_, fault)| fault.action.stops());
            ideal
                .agenda
                .extend(stops.map(|(place, fault)| Reverse((fault.until_us as Time, id, Step::Restart(place)))));
        }
        ideal.plan_publications();
        Ok(ideal)
    }

    /// The issuer signs one bundle at a time. Preinstalled ones are active everywhere from the start.
    fn plan_publications(&mut self) {
        let (world, mut free_at) = (self.world, 0);
        let mut in_order: Vec<_> = world.bundles.iter().enumerate().filter(|(_, facts)| facts.due < NEVER).collect();
        in_order.sort_by_key(|(_, facts)| facts.due);
        for (bundle, facts) in in_order {
            if world.scenario.bundles[bundle].at_us.is_some() {
                let work_us = Costs::of(world.scenario, DeviceId::ISSUER).work_us(TaskKind::Publish, facts.len as u64);
                free_at = facts.due.max(free_at) + work_us as Time;
                self.agenda.push(Reverse((free_at, DeviceId::ISSUER, Step::Activate(bundle))));
                continue;
            }
            for id in world.scenario.roster.ids() {
                if id == DeviceId::ISSUER || self.devices[id.index()].classes.contains(&self.class_of[bundle]) {
                    self.activate(0, id, bundle);
                }
            }
        }
    }

    fn plan_entry(&mut self, id: DeviceId) {
        self.agenda.extend(self.devices[id.index()].ahead.first().map(|stay| Reverse((stay.start, id, Step::Enter))));
    }

    fn take_step(&mut self, now: Time, id: DeviceId, step: Step) {
        let device = &mut self.devices[id.index()];
        for stay in device.stays.extract_if(.., |stay| stay.end <= now) {
            if let Company::Crowd(crowd) = stay.company {
                self.members[crowd as usize].remove(&id);
                self.stirred.1.push(crowd as usize);
            }
        }
        self.stirred.0.push(id);
        match step {
            Step::Review => {}
            Step::Activate(bundle) => self.activate(now, id, bundle),
            Step::Restart(fault) => self.restart(now, id, fault),
            Step::Enter => {
                let Some(stay) = device.ahead.split_off_first() else { return };
                device.stays.push(stay);
                if let Company::Crowd(crowd) = stay.company {
                    self.members[crowd as usize].insert(id);
                    self.stirred.1.push(crowd as usize);
                }
                self.agenda.push(Reverse((stay.end, id, Step::Review)));
                self.plan_entry(id);
            }
        }
    }

    fn activate(&mut self, now: Time, id: DeviceId, bundle: usize) {
        let blocks = |fault: &&Fault| (fault.at_us as Time..fault.until_us as Time).contains(&now);
        if let Some(fault) = self.world.scenario.faults(id).iter().find(blocks).filter(|_| now > 0) {
            return self.agenda.push(Reverse((fault.until_us as Time, id, Step::Activate(bundle))));
        }
        let device = &mut self.devices[id.index()];
        let holding = &mut device.holdings[self.class_of[bundle]];
        holding.active = holding.active.max(Some(bundle));
        holding.received = holding.received.max(Some(bundle));
        self.conducts[id.index()].activations.push(Sighting::new(now, bundle));
        for stay in &device.stays {
            match stay.company {
                Company::Peer { device, .. } => self.stirred.0.push(device),
                Company::Crowd(crowd) => self.stirred.1.push(crowd as usize),
            }
        }
    }

    /// A device comes back with what the fault left it. The issuer is taken to lose nothing.
    fn restart(&mut self, now: Time, id: DeviceId, fault: usize) {
        let (fault, device) = (self.world.scenario.faults(id)[fault], &mut self.devices[id.index()]);
        let activations = &mut self.conducts[id.index()].activations;
        for &class in &device.classes {
            let was_kept = |seen: &&Sighting| {
                fault.action == Action::OldDisk
                    && seen.time <= fault.from_us as Time
                    && self.class_of[seen.bundle] == class
            };
            if matches!(fault.action, Action::Wipe | Action::OldDisk) {
                let active = activations.iter().rfind(was_kept).map(|seen| seen.bundle);
                device.holdings[class] = Holding { active, received: active, ..Holding::default() };
            }
            activations.extend(device.holdings[class].active.map(|bundle| Sighting::new(now, bundle)));
        }
    }

    /// Credits a device with what it has taken in, and works out what it takes in from now on.
    fn review(&mut self, now: Time, id: DeviceId) -> Result<()> {
        let device = &mut self.devices[id.index()];
        let elapsed_us = (now - std::mem::replace(&mut device.reviewed_at, now)) as f64;
        for transfer in std::mem::take(&mut device.transfers) {
            let (holding, bytes) =
                (&mut device.holdings[self.class_of[transfer.target]], transfer.bytes_per_us * elapsed_us);
            *holding.partial.entry(transfer.part).or_default() += bytes;
            // Less than a byte is what rounding leaves.
            if transfer.bytes_left - bytes < 1.0 {
                (holding.former, holding.partial) = (holding.received.replace(transfer.target), BTreeMap::new());
                let (costs, len) = (Costs::of(self.world.scenario, id), self.world.bundles[transfer.target].len as u64);
                let work_us = [JobKind::Assemble, JobKind::Activate].map(|job| costs.work_us(TaskKind::Job(job), len));
                let delay_us = transfer.latency_us
                    + work_us.iter().sum::<u64>()
                    + costs.effort_us(transfer.spent)
                    + ACTIVATION_SYNCS * costs.sync_us;
                self.agenda.push(Reverse((now + delay_us as Time, id, Step::Activate(transfer.target))));
            }
        }
        let transfers = self.plan_transfers(id)?;
        let ends =
            transfers.iter().map(|it| now.saturating_add((it.bytes_left / it.bytes_per_us).ceil().max(1.0) as Time));
        let (alarm, device) = (ends.min().unwrap_or(NEVER), &mut self.devices[id.index()]);
        if alarm < self.world.duration && (alarm < device.alarm || device.alarm <= now) {
            device.alarm = alarm;
            self.agenda.push(Reverse((alarm, id, Step::Review)));
        }
        device.transfers = transfers;
        Ok(())
    }

    fn plan_transfers(&mut self, id: DeviceId) -> Result<Vec<Transfer>> {
        let (links, device) = (&self.world.scenario.links, &self.devices[id.index()]);
        let published = &self.devices[DeviceId::ISSUER.index()].holdings;
        let is_behind = |class: &&usize| device.holdings[**class].received < published[**class].active;
        let (mut transfers, mut offers, mut beams) = (Vec::new(), Vec::new(), Vec::new());
        for &class in device.classes.iter().filter(is_behind) {
            let (holding, mut newest) = (&device.holdings[class], None);
            for (place, stay) in device.stays.iter().enumerate() {
                let link = &links[stay.link as usize];
                let count = |members: &mut dyn Iterator<Item = DeviceId>| Senders::among(&self.devices, link, members);
                let senders = match stay.company {
                    Company::Peer { device, .. } => &count(&mut [device].into_iter()),
                    Company::Crowd(crowd) => self.counted[crowd as usize]
                        .get_or_insert_with(|| count(&mut self.members[crowd as usize].iter().copied())),
                };
                let helps = |(bundle, _): &(&usize, &u32)| {
                    self.class_of[**bundle] == class && Some(**bundle) > holding.received
                };
                if let Some((&bundle, _)) = senders.holders.iter().rfind(helps) {
                    newest = newest.max(Some(bundle));
                    let holders = senders.holders.iter().filter(helps).map(|(_, count)| count).sum();
                    let (goodput, loss) = (goodput(link, holders, &senders.liars), f64::from(stay.loss));
                    if is_beam(link) {
                        beams.push((link, transfers.len(), goodput, loss));
                        continue;
                    }
                    // A device has one radio on a shared link, and each wire to itself.
                    offers.push(((stay.link, if link.shared { 0 } else { place }), transfers.len(), goodput, loss));
                }
            }
            let Some(newest) = newest else { continue };
            let is_lacked_urgent = |it: &&usize| {
                Some(**it) > holding.received && **it <= newest && self.world.scenario.bundles[**it].urgent
            };
            let urgent = self.histories[class].iter().rfind(is_lacked_urgent).copied();
            let mut transfer = |target| -> Result<Transfer> {
                let mut route = self.sizes.route(holding.received, target)?;
                if holding.former.is_some() {
                    route = std::cmp::min_by_key(route, self.sizes.route(holding.former, target)?, |it| it.bytes);
                }
                if route.is_whole && offers.last().is_none_or(|(_, place, ..)| *place != transfers.len()) {
                    route.bytes += beam::log_bytes(&mut self.sizes, &self.histories[class], target)?;
                }
                let part = route.is_whole.then_some(target);
                let bytes_left = route.bytes as f64 - holding.partial.get(&part).unwrap_or(&0.0);
                let (is_urgent, bytes, spent) = (urgent.is_some(), route.bytes, route.spent);
                Ok(Transfer { target, part, is_urgent, bytes, spent, bytes_left, bytes_per_us: 0.0, latency_us: 0 })
            };
            let (direct, first) = (transfer(newest)?, transfer(urgent.unwrap_or(newest))?);
            transfers.push(if first.bytes_left < direct.bytes_left { first } else { direct });
        }

        let rank = |place: usize| (!transfers[place].is_urgent, transfers[place].bytes_left as u64);
        offers.retain(|(.., loss)| *loss < 1.0);
        offers.sort_by(|a, b| {
            (a.0, rank(a.1)).cmp(&(b.0, rank(b.1))).then((b.2 * (1.0 - b.3)).total_cmp(&(a.2 * (1.0 - a.3))))
        });
        offers.dedup_by_key(|(radio, ..)| *radio);
        let mut offers: Vec<_> = offers
            .iter()
            .map(|&((link, _), place, goodput, loss)| (&links[link as usize], place, goodput, loss))
            .collect();
        if !beams.is_empty() {
            let active = |id: DeviceId, class: usize| self.devices[id.index()].holdings[class].active;
            let demands =
                self.audience.demands(self.world, device.reviewed_at, &self.histories, &mut self.sizes, active)?;
            offers.extend(beams.into_iter().map(|(link, place, goodput, loss)| {
                let class = self.class_of[transfers[place].target];
                (link, place, goodput * beam::share(&demands, class, goodput * (1.0 - link.loss)), loss)
            }));
        }
        for (link, place, goodput, loss) in offers {
            let (transfer, latency_us) = (&mut transfers[place], link.latency_us);
            let seed = self.world.scenario.seed_for(id, "ideal", transfer.target as u64);
            let rate = goodput * arriving(link, loss, transfer.bytes, seed);
            let is_first = transfer.bytes_per_us == 0.0;
            transfer.latency_us = if is_first { latency_us } else { transfer.latency_us.min(latency_us) };
            transfer.bytes_per_us += rate;
        }
        transfers.retain(|transfer| transfer.bytes_per_us > 0.0);
        Ok(transfers)
    }
}

impl Senders {
    fn among(devices: &[Device], link: &Link, members: &mut dyn Iterator<Item = DeviceId>) -> Self {
        let mut senders = Self::default();
        for device in members.filter(|id| link.may_send(*id)).map(|id| &devices[id.index()]) {
            senders.liars.extend(device.airtime.filter(|_| link.shared));
            for bundle in device.holdings.iter().filter_map(|holding| holding.active) {
                *senders.holders.entry(bundle).or_default() += 1;
            }
        }
        senders
    }
}

/// The bytes a microsecond that holders can send in full frames. Each liar takes its airtime, or an equal turn if that is less.
fn goodput(link: &Link, holders: u32, liars: &[f64]) -> f64 {
    let backoff_us = if link.access == Access::Csma { AIFS_US + (CONTENTION_SLOTS - 1) * SLOT_US / 2 } else { 0 };
    let (holders, turn_us) = (f64::from(holders), (link.airtime_us(link.mtu) + backoff_us) as f64);
    let taken: f64 = liars.iter().map(|airtime| airtime.min(1.0 / (holders + liars.len() as f64))).sum();
    let round_us = (turn_us * holders / (1.0 - taken)).max(link.spacing_us(link.mtu) as f64);
    holders * link.mtu as f64 / round_us
}

/// The share of frames that arrive until a listener has `bytes`, with runs of loss drawn as the simulator draws them.
fn arriving(link: &Link, loss: f64, bytes: u64, seed: u64) -> f64 {
    let frames = bytes.div_ceil(link.mtu as u64);
    if frames > MOST_DRAWN_FRAMES || loss >= 1.0 {
        return 1.0 - loss;
    }
    let (mut receiver, mut sent, mut arrived) = (Receiver::new(seed), 0, 0);
    // The first frame may meet a run that has already begun.
    receiver.loses(loss, 1.0);
    while arrived < frames {
        (sent, arrived) = (sent + 1, arrived + u64::from(!receiver.loses(loss, link.loss_burst)));
    }
    arrived as f64 / f64::from(sent)
}
