//! The daily budgets of one device's links, kept with the daemon's own meter.
//!
//! A budget is shared by all of a device's wires of one link. Wires are billed both ways, and radios for what they
//! send. The meters run on scenario time and outlive the program, so no fault changes them.

use std::collections::BTreeMap;

use driftcast_core::budget::{Meter, Overdraft, Saved};
use driftcast_core::node::Traffic;
use driftcast_core::{Now, Uptime};

use super::NEVER;
use super::device::Program;
use crate::scenario::{SECOND_US, Scenario};
use crate::schedule::Port;

pub(super) struct Budgets {
    /// By link.
    accounts: BTreeMap<usize, Account>,
    due_us: u64,
}

struct Account {
    meter: Meter,
    frame_overhead: usize,
}

impl Budgets {
    pub fn new(scenario: &Scenario, ports: &[Port]) -> Self {
        let account = |port: &Port| {
            let link = &scenario.links[port.link];
            let mut meter =
                Meter::new(link.budget_bytes_per_day?, link.mtu + link.frame_overhead, Saved::default(), at(0));
            meter.allow(match (&link.senders, port.peer) {
                (Some(senders), _) if senders.len() == 1 => Overdraft::Nothing,
                (_, Some(_)) => Overdraft::Short,
                (_, None) => Overdraft::News,
            });
            Some((port.link, Account { meter, frame_overhead: link.frame_overhead }))
        };
        let accounts: BTreeMap<_, _> = ports.iter().filter_map(account).collect();
        Self { due_us: if accounts.is_empty() { NEVER } else { 0 }, accounts }
    }

    /// When the node must next be told of the refill.
    pub fn due_us(&self) -> u64 {
        self.due_us
    }

    /// Refills the meters, and tells the node what each port may carry.
    pub fn update(&mut self, now_us: u64, ports: &[Port], program: &mut Program) {
        for (link, Account { meter, .. }) in &mut self.accounts {
            meter.advance(at(now_us));
            meter.follow(&program.node);
            for (_, id) in ports.iter().zip(&program.links).filter(|(port, _)| port.link == *link) {
                program.node.allow(*id, meter.allowance());
            }
            self.due_us = now_us + SECOND_US;
        }
    }

    /// Charges a frame that is about to leave, and says whether the budget covers it.
    pub fn send(&mut self, port: Port, len: usize, traffic: Traffic) -> bool {
        self.accounts.get_mut(&port.link).is_none_or(|it| it.meter.send(len + it.frame_overhead, traffic))
    }

    pub fn receive(&mut self, port: Port, len: usize, traffic: Traffic) {
        if let Some(account) = self.accounts.get_mut(&port.link).filter(|_| port.peer.is_some()) {
            account.meter.receive(len + account.frame_overhead, traffic);
        }
    }
}

fn at(now_us: u64) -> Now {
    Now { uptime: Uptime(now_us), ..Now::default() }
}
