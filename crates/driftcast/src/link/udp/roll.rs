//! Keeps the guests of a link that has no pool across a restart.

use std::io;

use super::PeerId;
use super::Udp;
use super::peer::{Past, Role};
use super::port::Port;
use crate::link::Wiring;
use crate::link::gateway::Register;

impl Udp {
    /// Has the guests saved. The first call gives a link to each of those that the last run saved, which greets it.
    pub(super) fn keep_roll(&mut self, wiring: &mut Wiring, port: &Port) -> io::Result<()> {
        // An issuer keeps nothing about recipients.
        if wiring.node().is_issuers() {
            return Ok(());
        }
        let register = self.register.get_or_insert_with(|| {
            let register = Register::load(wiring, self.cookies.clone(), &self.data);
            for ((address, reached_at), habits, silent_us) in register.guests(wiring.now.uptime) {
                if !self.owners.contains_key(&address) && !self.table.is_full(wiring) {
                    let past = Past { silent_us, ..Past::of_row(habits, u16::MAX) };
                    // With no route back just now, it comes back by itself.
                    let _ = self.table.add(wiring, port, Role::Guest { reached_at }, address, past);
                }
            }
            register
        });
        let guests = self.table.after(PeerId(0)).map(|(_, peer)| peer).filter(|peer| peer.role != Role::Configured);
        let now = wiring.now.uptime;
        guests.for_each(|peer| register.note(now, peer.target(), peer.habits(), peer.silent_us(now)));
        register.save(wiring, |(address, reached_at)| {
            self.table.at_address(address, reached_at).is_some() && self.table.configured(address).is_none()
        })
    }
}
