//! Starts one host: installs its devices, or finds those of its earlier life, and joins the run.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use driftcast_store::{Access, Disk, RealDisk, Wait};
use rayon::prelude::*;

use super::air::Air;
use super::daemon::operator::Operator;
use super::health::Health;
use super::host::{Host, Parts, write_events};
use super::install::{Contents, Installer, in_parallel};
use super::linked_disk::LinkedDisk;
use super::local::Roll;
use super::log::{self, Life, Line, Log, Run};
use super::network::{Network, Partners, Sockets};
use super::placement::{HostId, Placement};
use super::slot::{Honest, Occupant, Slot};
use super::workers::Workers;
use super::{Args, fingerprint, keys};
use crate::harness::{ORIGIN_UNIX_MS, Setup};
use crate::memo::SharedMemo;
use crate::scenario::{DeviceId, Scenario, seconds};
use crate::schedule::Schedule;

/// A host that joins in mid-run opens its stores in this time, so that it does not begin behind.
const JOIN_LEAD: Duration = Duration::from_secs(2);

/// The budget of the cache of pure work, which pays only as far as there are devices to share it. The cache may hold
/// three or four times its budget.
fn memo_bytes(devices: usize) -> usize {
    (devices << 19).clamp(32 << 20, 512 << 20)
}

/// Which host this is. A child of a local run learns its [`Roll`] only after it has installed its devices.
pub struct Seat {
    pub me: HostId,
    pub host_count: usize,
    pub sockets: Sockets,
    pub roll: Option<Roll>,
}

pub fn run(args: &Args, scenario: Arc<Scenario>, Seat { me, host_count, sockets, roll }: Seat) -> Result<Health> {
    let (folder, data) = (log::host_folder(&args.out, me), log::host_folder(&args.data_dir(), me));
    let describe = |roll: &Roll| -> Result<Run> {
        Ok(Run {
            scenario: fingerprint(&scenario)?,
            hosts: host_count,
            start_unix_ms: roll.start_unix_ms,
            speed: args.speed,
        })
    };
    RealDisk.create_dir_all(&data, Access::Public).with_context(|| format!("cannot create {}", data.display()))?;
    let _lock =
        RealDisk.lock(&data, Wait::No).with_context(|| format!("another process is using {}", data.display()))?;
    let (lives, marker) = (log::read_lives(&folder)?, data.join("run.json"));
    let contents = match &roll {
        Some(roll) => inspect(&describe(roll)?, &folder, &lives, &marker)?,
        None => Contents::Preinstalled,
    };

    let placement = Placement::new(&scenario, host_count)?;
    let schedule = Schedule::load_around(&scenario, |device| placement.runs(me, device))?;
    let memo = SharedMemo::new(memo_bytes(placement.devices(me).count()));
    let daemons = keys::daemons(&scenario)?;
    let origin_unix_ms =
        args.start_at.filter(|_| !daemons.is_empty()).map_or(ORIGIN_UNIX_MS, |at| i64::from(at) * 1000);
    let mut setup = Setup::starting_at(scenario.clone(), Arc::new(memo), origin_unix_ms)?;
    setup.driver_teaches = true;
    let setup = Arc::new(setup);
    let tutor = super::tutor::start(setup.clone());
    let disk = LinkedDisk::new(&data.join("shared"), setup.memo.clone())?;
    let mut slots = Installer {
        args,
        setup: &setup,
        schedule: &schedule,
        placement: &placement,
        me,
        daemons,
        disk: &disk,
        data,
        contents,
    }
    .run()?;
    let issuer_machines = placement.issuer_machines();
    let air = Air::new(&scenario.links, &schedule, placement, me);
    drop(schedule);
    let log = Log::create(&folder)?;
    slots.iter_mut().for_each(|slot| write_events(&log, slot.take_news().0));

    let roll = roll.map_or_else(|| super::local::report_and_wait(sockets.address()?), Ok)?;
    let run = describe(&roll)?;
    RealDisk.replace(&marker, serde_json::to_vec(&run)?.into(), Access::Public)?;
    let clock = run.clock();
    let now_us =
        Some(clock.now_us()).filter(|&now_us| now_us > 0).map_or(0, |now_us| now_us + clock.span_us(JOIN_LEAD));
    ensure!(now_us < scenario.duration_us, "the run is over");
    match (args.child, now_us) {
        (Some(_), _) => {}
        (None, 0) => eprintln!("host {me}: ready {:.1} s before the start", clock.until(0).as_secs_f64()),
        (None, _) => eprintln!("host {me}: joins at {:.1} s", seconds(now_us)),
    }
    let published = published(&lives);
    let start = |Honest { device, .. }: &mut Honest| match now_us {
        // Opening the stores now keeps the first moments of the run free.
        0 => device.run_due(0),
        _ => device.rejoin(now_us, &published),
    };
    in_parallel(|| slots.par_iter_mut().filter_map(Slot::honest).try_for_each(start))?;
    let (sender, inbox) = mpsc::channel();
    let workers = Workers::new(slots.len(), sender.clone())?;
    let partners =
        Partners { hosts: roll.hosts, me, neighbours: air.neighbours(), issuer_machines, mtu: args.mtu.into() };
    if now_us > 0 {
        // An issuer machine that is heard is left to publish, so it must not be heard before it can.
        thread::sleep(clock.until(now_us));
    }
    let network = Network::start(sockets, partners, &run, clock, sender.clone(), tutor);
    thread::sleep(clock.until(now_us));
    log.add(Line::Began { run, at_us: now_us, wiped: contents == Contents::Wiped });

    for (slot, Slot { id, occupant, .. }) in slots.iter_mut().enumerate() {
        let Occupant::Daemon(daemon) = occupant else { continue };
        let reporter = daemon.launch(now_us, clock, slot, sender.clone());
        if *id == DeviceId::ISSUER {
            let (setup, program, peers) = (setup.clone(), daemon.program.clone(), network.peers().clone());
            Operator { setup, program, peers, clock, reporter, began_us: clock.now_us() }.start(&published);
        }
    }
    Host::new(Parts { setup, slots, air, disk, network, workers, inbox, log, clock }, now_us).run()
}

/// Refuses what another run has left.
fn inspect(run: &Run, folder: &Path, lives: &[Life], marker: &Path) -> Result<Contents> {
    let advice = "is left from another run; remove it or choose another folder";
    ensure!(lives.iter().filter_map(Life::run).all(|earlier| earlier == *run), "{} {advice}", folder.display());
    let Some(json) = RealDisk.read_if_present(marker)? else {
        return Ok(if run.clock().now_us() == 0 { Contents::Preinstalled } else { Contents::Wiped });
    };
    let is_ours = serde_json::from_slice::<Run>(&json).is_ok_and(|earlier| earlier == *run);
    ensure!(is_ours, "{} {advice}", marker.with_file_name("").display());
    Ok(Contents::Kept)
}

/// The publications and promotions of the host's earlier lives.
fn published(lives: &[Life]) -> BTreeSet<(usize, usize)> {
    (lives.iter().flat_map(|life| &life.lines))
        .filter_map(|line| match line {
            Line::Device(event) => event.kind.deed(),
            _ => None,
        })
        .collect()
}
