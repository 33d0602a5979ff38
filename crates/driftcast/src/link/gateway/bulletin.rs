//! All that the desks know of the node. It is never changed: the node's thread replaces it.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;

use driftcast_core::node::{Chronicle, Stock, Template};
use driftcast_core::payload::PayloadId;
use driftcast_core::{ClassId, Uptime};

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
    pub news: Arc<News>,
    /// It is raised, and wraps, with each new heartbeat.
    pub heartbeat_serial: u16,
    /// What that was when each of the template's heartbeats came.
    pub heartbeat_serials: Vec<u16>,
    /// The age of the issuer's heartbeat in microseconds, and when it had that age.
    pub heartbeat_age: (u64, Uptime),
}

/// All that pushes are made from.
#[derive(Clone, Default)]
pub struct News {
    /// Its newest state is behind the template's while the editor waits for a release's symbols.
    pub chronicle: Chronicle,
    /// What the latest releases' guests lack, newest last.
    pub stocks: Vec<(ClassId, PayloadId, Stock)>,
}

impl News {
    pub fn stock(&self, id: PayloadId) -> Option<&Stock> {
        self.stocks.iter().find(|(_, own, _)| *own == id).map(|(.., stock)| stock)
    }
}

impl Bulletin {
    pub fn new(cookies: Cookies) -> Self {
        let (named, is_crowded, template, news, heartbeat_serial, heartbeat_serials, heartbeat_age) =
            Default::default();
        Self { cookies, named, is_crowded, template, news, heartbeat_serial, heartbeat_serials, heartbeat_age }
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

    /// The serial of the state that a digest names. The template's counts as the newest.
    pub fn serial_of(&self, digest: Digest) -> Option<u32> {
        let ([a, b, c], chronicle) = (digest, &self.news.chronicle);
        match digest == Terms::digest_of(self.template.digest()) {
            true => Some(chronicle.serial()),
            false => chronicle.serial_of(u32::from_be_bytes([0, a, b, c])),
        }
    }

    /// Whether a guest with this digest lacks nothing that it could have been told.
    pub fn is_current(&self, digest: Digest) -> bool {
        self.serial_of(digest) == Some(self.news.chronicle.serial())
    }

    /// Whether the heartbeat at this place in the template came after the last that the row was sent.
    pub fn is_new_heartbeat(&self, place: usize, row: &Row) -> bool {
        let age = |serial: u16| self.heartbeat_serial.wrapping_sub(serial);
        age(self.heartbeat_serials[place]) < age(row.heartbeats)
    }
}
