//! What all devices of a run have in common. It follows from the scenario alone, so every host derives the same.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use driftcast_core::lab::Memo;
use driftcast_core::node::{Config, LinkConfig, LinkKind, Profile};
use driftcast_core::parcel::Parcel;
use driftcast_core::statement::Trust;
use driftcast_core::{ClassName, MIN_MTU, Timestamp};
use driftcast_issuer::Issuer;
use driftcast_issuer::lists::Seen;
use driftcast_store::FakeDisk;

use super::clerk::Clerk;
use super::decisions::Operator;
use super::home::{Tree, issuer_paths, read_tree};
use super::{FakeDrive, Goal, Knowledge};
use crate::hostile::Arsenal;
use crate::record::EventKind;
use crate::scenario::{DeviceId, Scenario};
use crate::schedule::Port;

/// What a correct wall clock reads at the start of a run without real daemons: the first moment of 2030.
pub const ORIGIN_UNIX_MS: i64 = 1_893_456_000_000;

pub struct Setup {
    pub scenario: Arc<Scenario>,
    pub memo: Arc<dyn Memo>,
    /// What a correct wall clock reads at the start.
    pub origin_unix_ms: i64,
    pub trust: Trust,
    pub knowledge: Knowledge,
    pub goal: Goal,
    /// Whether the driver takes the issuer's parcels and adds them to `knowledge` itself.
    pub driver_teaches: bool,
    /// The device whose frames and tasks are printed to standard error.
    pub trace: Option<DeviceId>,
    /// The releases that are on every device before the run starts.
    pub(crate) preinstall: Parcel,
    /// Their `published` events, and the lists' rounds before the run.
    pub(super) preinstalled: Vec<EventKind>,
    /// The issuer's files at the start.
    pub(crate) issuer_files: Tree,
    /// As [`Clerk::states`], at the start.
    pub(super) list_states: Vec<Vec<Seen>>,
    /// Each class that has a bundle.
    pub(super) classes: Vec<ClassName>,
}

impl Setup {
    /// Makes the fleet's keys and publishes the preinstalled bundles. The keys come from the seed and are no secret.
    pub fn new(scenario: Arc<Scenario>, memo: Arc<dyn Memo>) -> Result<Self> {
        Self::starting_at(scenario, memo, ORIGIN_UNIX_MS)
    }

    /// [`Self::new`], for a run that shares its wall clock with real daemons.
    pub fn starting_at(scenario: Arc<Scenario>, memo: Arc<dyn Memo>, origin_unix_ms: i64) -> Result<Self> {
        let classes = scenario.classes().into_iter().map(str::parse).collect::<Result<_, _>>()?;
        let (disk, root) = (FakeDisk::new(0), Path::new(FakeDrive::ROOT));
        let mut rng = fastrand::Rng::with_seed(scenario.seed_for(DeviceId::ISSUER, "keys", 0));
        let (mtu, stamp_bits) = (scenario.smallest_mtu().unwrap_or(MIN_MTU), scenario.stamp_bits);
        let choices = driftcast_issuer::Setup { mtu, stamp_bits, ..Default::default() };
        let origin = Timestamp::from_unix_ms(origin_unix_ms);
        let first = Timestamp::from_unix_ms(origin_unix_ms + Clerk::first_us(&scenario) / 1000);
        let mut entropy = || std::array::from_fn(|_| rng.u8(..));
        let begun = super::secrets::begun_at(&scenario, first);
        let issuer = Issuer::init(Arc::new(disk.clone()), &issuer_paths(root), &choices, begun, &mut entropy)?;

        super::secrets::begin(&scenario, &issuer, begun)?;
        let trust = issuer.trust()?;
        let mut arsenal = Arsenal::with_stamped_forgeries(&trust, scenario.spec.stamped_forgeries.unwrap_or(0));
        let (mut preinstall, mut preinstalled) = (Parcel::default(), Vec::new());
        for (index, bundle) in scenario.bundles.iter().enumerate() {
            if bundle.at_us.is_some() {
                // Better to hear of a missing file now than an hour into the run.
                scenario.check_bundle(index)?;
                continue;
            }
            let operator = Operator { scenario: &scenario, issuer: &issuer, origin_unix_ms, now: origin };
            preinstalled.extend(operator.publish(index, 0).with_context(|| format!("bundle {index}"))?);
            preinstall = issuer.export()?;
            arsenal = arsenal.with(&preinstall);
        }
        let mut clerk = Clerk::make_lists(&scenario, &issuer, first, &mut preinstalled)?;
        if !scenario.lists.is_empty() {
            preinstall = issuer.export()?;
            clerk.catch_up(&scenario, &issuer, origin_unix_ms, &mut preinstalled)?;
            arsenal = arsenal.with(&preinstall).with(&issuer.export()?);
        }
        for payload in &mut preinstall.payloads {
            payload.bytes = memo.share(payload.bytes.clone());
        }
        let (issuer_files, knowledge) = (read_tree(&disk, root, |_| true)?, Knowledge::new(arsenal));
        Ok(Self {
            goal: Goal::new(&scenario),
            scenario,
            memo,
            origin_unix_ms,
            trust,
            knowledge,
            driver_teaches: false,
            trace: None,
            preinstall,
            preinstalled,
            issuer_files,
            list_states: clerk.states,
            classes,
        })
    }

    pub(super) fn node_config(&self, device: DeviceId) -> Profile {
        let Some(group) = self.scenario.group(device) else { return driftcast_issuer::relay_config().into() };
        let lists = self.scenario.lists.iter().map(|list| &list.class);
        let taken = self.classes.iter().chain(lists).filter(|class| self.scenario.takes(device, class.as_str()));
        let classes = group.classes.as_ref().map(|_| taken.cloned().collect());
        let (draw, groups) = (self.scenario.draw(device), group.member_of.clone());
        Profile {
            config: Config { classes, storage_cap_bytes: group.cap_bytes.unwrap_or(u64::MAX), ..Config::default() },
            draw,
            groups,
        }
    }

    pub(crate) fn link_config(&self, device: DeviceId, port: Port) -> LinkConfig {
        let link = &self.scenario.links[port.link];
        let others_send = match port.peer {
            Some(peer) => link.may_send(peer),
            None => link.senders.as_ref().is_none_or(|senders| senders.iter().any(|&sender| sender != device)),
        };
        let kind = match (link.may_send(device), others_send) {
            (false, _) => LinkKind::ReceiveOnly,
            (true, false) => LinkKind::SendOnly,
            (true, true) if link.shared => LinkKind::Shared,
            (true, true) => LinkKind::Wire,
        };
        LinkConfig { kind, rate_bps: link.told_rate_bps, mtu: link.mtu, frame_overhead: link.frame_overhead }
    }
}
