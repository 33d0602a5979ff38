//! An honest device in virtual time: its tasks really run, and their results wait for the time that they are charged.

use std::collections::VecDeque;

use anyhow::Result;
use driftcast_core::node::Lane;
use driftcast_store::FakeDisk;

use super::costs::Costs;
use super::station::{NEVER, Station};
use crate::harness::{Device, Finished, Task, TaskKind, WORKERS};
use crate::record::Event;
use crate::scenario::Action;

pub struct Honest {
    device: Device,
    disk: FakeDisk,
    costs: Costs,
    queued: VecDeque<Task>,
    /// In order of end.
    running: VecDeque<Running>,
}

struct Running {
    lane: Lane,
    end_us: u64,
    finished: Finished,
}

impl Honest {
    /// `disk` is the one in the device's drive.
    pub fn new(device: Device, disk: FakeDisk, costs: Costs) -> Self {
        Self { device, disk, costs, queued: VecDeque::new(), running: VecDeque::new() }
    }

    fn start_tasks(&mut self, now_us: u64) {
        self.queued.extend(std::iter::from_fn(|| self.device.poll_task(now_us)));
        if self.queued.is_empty() || !self.device.is_running() {
            return;
        }
        for (lane, workers) in WORKERS {
            while self.running.iter().filter(|running| running.lane == lane).count() < workers
                && let Some(place) = self.queued.iter().position(|task| task.lane() == lane)
                && let Some(task) = self.queued.remove(place)
            {
                let running = self.run(now_us, task);
                self.running.insert(self.running.partition_point(|other| other.end_us <= running.end_us), running);
            }
        }
    }

    /// A disk task gets only as far as it could before the device next dies.
    fn run(&self, now_us: u64, task: Task) -> Running {
        let (lane, work_us) = (task.lane(), self.costs.work_us(task.kind(), task.bytes()));
        let death_us = self.device.next_stop().filter(|(_, cause)| lane == Lane::Disk && *cause != Action::Pause);
        let (operations, syncs) = (self.disk.operations(), self.disk.syncs());
        let allowed = death_us.map(|(at_us, _)| self.costs.disk_operations_in(at_us.saturating_sub(now_us + work_us)));
        allowed.into_iter().for_each(|allowed| self.disk.stop_after(allowed));
        let finished = task.run();
        let work_us = work_us + self.costs.effort_us(finished.spent);
        self.disk.heal();
        let was_cut = allowed.is_some_and(|allowed| self.disk.operations() - operations > allowed);
        let end_us = if was_cut { NEVER } else { now_us + work_us + (self.disk.syncs() - syncs) * self.costs.sync_us };
        Running { lane, end_us, finished }
    }
}

impl Station for Honest {
    fn due_us(&self) -> u64 {
        let task_us = self.running.front().filter(|_| self.device.is_running()).map_or(NEVER, |task| task.end_us);
        task_us.min(self.device.due_us())
    }

    fn run_due(&mut self, now_us: u64) -> Result<()> {
        let life = self.device.life();
        if self.device.due_us() <= now_us {
            self.device.run_due(now_us)?;
        }
        let died = self.device.life() != life;
        if died {
            self.queued.clear();
        }
        let is_over = |task: &mut Running, device: &Device| died || (device.is_running() && task.end_us <= now_us);
        while let Some(task) = self.running.pop_front_if(|task| is_over(task, &self.device)) {
            self.device.finish(now_us, task.finished);
        }
        // A task changes the disk when it begins. The node must hear of that before it next says what is active.
        if !self.device.is_running()
            && let Some(place) = self.running.iter().position(|task| task.lane == Lane::Disk)
            && let Some(task) = self.running.remove(place)
        {
            self.device.finish(now_us, task.finished);
        }
        self.start_tasks(now_us);
        Ok(())
    }

    fn receive(&mut self, now_us: u64, port: usize, frame: &[u8], from_hostile: bool) {
        self.device.receive(now_us, port, frame, from_hostile);
        self.start_tasks(now_us);
    }

    fn send_at_us(&self, port: usize) -> u64 {
        self.device.send_at_us(port)
    }

    fn poll_frame(&mut self, now_us: u64, port: usize, out: &mut Vec<u8>) {
        if !self.device.poll_frame(now_us, port, out) {
            out.clear();
        }
        self.start_tasks(now_us);
    }

    fn sent(&mut self, now_us: u64, port: usize, frame: &[u8]) {
        self.device.sent(now_us, port, frame);
    }

    fn count_beacons(&mut self, now_us: u64, port: usize, frame: &[u8], heard_at_us: u64) -> Option<u64> {
        self.device.count_beacons(now_us, port, frame, heard_at_us)
    }

    fn end(&mut self, now_us: u64) -> Vec<Event> {
        // A publication that is under way was asked for, and so belongs in the record.
        while let Some(task) = self.running.pop_front() {
            if task.finished.kind() == TaskKind::Publish {
                self.device.finish(now_us, task.finished);
            }
        }
        self.device.end(now_us);
        self.device.take_events()
    }
}
