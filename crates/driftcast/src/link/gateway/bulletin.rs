//! All that the desks know of the node. It is never changed: the node's thread replaces it.

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;

use driftcast_core::Uptime;
use driftcast_core::node::{Stock, Template};

use super::push::{self, Push};
use super::row::Row;
use crate::link::control::{Digest, Terms};
use crate::link::cookie::Cookies;

#[derive(Clone)]
pub struct Bulletin {
    pub cookies: Cookies,
    /// The addresses of the peers that the operator named, which are never rows.
    pub named: BTreeSet<SocketAddr>,
    pub is_crowded: bool,
    pub template: Template,
    /// The digest of a guest that has had every push. It differs from the template's while the next is being made.
    pub told: Digest,
    /// The pushes in progress, oldest first.
    pub pushes: VecDeque<Arc<Push>>,
    /// The digest of a guest that lacks only the latest news, and the bits of the pushes that tell it.
    pub before: Option<(Digest, u16)>,
    /// What the latest releases' guests lack, newest last.
    pub stocks: VecDeque<Stock>,
    /// It is raised, and wraps, with each new heartbeat.
    pub heartbeat_serial: u16,
    /// What that was when each of the template's heartbeats came.
    pub heartbeat_serials: Vec<u16>,
    /// The age of the issuer's heartbeat in microseconds, and when it had that age.
    pub heartbeat_age: (u64, Uptime),
}

impl Bulletin {
    pub fn new(cookies: Cookies) -> Self {
        let (named, is_crowded, template, told, pushes, before, stocks) = Default::default();
        let (heartbeat_serial, heartbeat_serials, heartbeat_age) = Default::default();
        Self {
            cookies,
            named,
            is_crowded,
            template,
            told,
            pushes,
            before,
            stocks,
            heartbeat_serial,
            heartbeat_serials,
            heartbeat_age,
        }
    }

    pub fn heartbeat_age_us(&self, now: Uptime) -> u64 {
        self.heartbeat_age.0.saturating_add(now.since(self.heartbeat_age.1))
    }

    pub fn set_template(&mut self, template: Template) {
        if template.heartbeats != self.template.heartbeats {
            self.heartbeat_serial = self.heartbeat_serial.wrapping_add(1);
            let place_before = |heartbeat| self.template.heartbeats.iter().position(|old| old == heartbeat);
            let serial =
                |heartbeat| place_before(heartbeat).map_or(self.heartbeat_serial, |it| self.heartbeat_serials[it]);
            self.heartbeat_serials = template.heartbeats.iter().map(serial).collect();
        }
        self.template = template;
    }

    /// Whether a guest with this digest lacks nothing that it could have been told.
    pub fn is_current(&self, digest: Digest) -> bool {
        digest == self.told || digest == Terms::digest_of(self.template.digest())
    }

    /// The bits of all pushes in progress.
    pub fn bits(&self) -> u16 {
        push::bits(&self.pushes)
    }

    /// Whether the heartbeat at this place in the template came after the last that the row was sent.
    pub fn is_new_heartbeat(&self, place: usize, row: &Row) -> bool {
        let age = |serial: u16| self.heartbeat_serial.wrapping_sub(serial);
        age(self.heartbeat_serials[place]) < age(row.heartbeats)
    }
}
