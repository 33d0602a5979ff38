//! An address that is tried beside the one in use, and what each of the two has delivered meanwhile.

use std::net::SocketAddr;

use driftcast_core::node::Traffic;
use driftcast_core::{Uptime, Version};

use crate::link::Wiring;

const TRIAL_US: u64 = 20_000_000;

/// How far the node has got. Only what is genuine and new changes it.
#[derive(Clone, Copy)]
pub struct Standing {
    heartbeat: Version,
    digest: u32,
    symbols: u64,
}

impl Standing {
    pub fn of(wiring: &Wiring) -> Self {
        let node = wiring.node();
        Self { heartbeat: wiring.heartbeat_counter(), digest: node.digest(), symbols: node.counters().symbols_accepted }
    }
}

pub struct Trial {
    pub address: SocketAddr,
    pub ends_at: Uptime,
    /// Whether a heartbeat was overdue at its start. If not, any gateway may have a newer one than the node has asked for.
    pub seeks_heartbeat: bool,
    pub has_brought_heartbeat: bool,
    /// Of the address in use and of this one: urgent symbols, releases and routine symbols, which count in that order.
    delivered: [[u64; 3]; 2],
}

impl Trial {
    pub fn new(address: SocketAddr, now: Uptime, seeks_heartbeat: bool) -> Self {
        Self {
            address,
            ends_at: now + TRIAL_US,
            seeks_heartbeat,
            has_brought_heartbeat: false,
            delivered: Default::default(),
        }
    }

    /// Credits a frame, which took the node from `old` to `new`, to this address or else to the one in use.
    pub fn credit(&mut self, is_own: bool, [old, new]: [Standing; 2], traffic: Traffic) {
        let [urgent, releases, routine] = &mut self.delivered[usize::from(is_own)];
        *(if traffic == Traffic::Urgent { urgent } else { routine }) += new.symbols - old.symbols;
        *releases += u64::from(new.digest != old.digest);
        self.has_brought_heartbeat |= is_own && new.heartbeat > old.heartbeat;
    }

    /// Whether it has delivered over twice as much of what matters most. `None` if neither has delivered anything.
    pub fn delivers_more(&self) -> Option<bool> {
        let [used, own] = self.delivered;
        used.into_iter().zip(own).find(|both| *both != (0, 0)).map(|(used, own)| own > 2 * used)
    }
}
