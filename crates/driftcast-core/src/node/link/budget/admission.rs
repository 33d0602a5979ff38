//! Which payloads a wire with a budget asks for at all. It goes by their urgency, their signed size and whom they are for.

use super::shortcuts;
use crate::node::link::view::{Needy, needy};
use crate::node::link::{Allowance, View};

/// What may be asked for of a payload.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    Symbols,
    /// It is too long, but a request for no symbols may draw a [shortcut](shortcuts) that is not.
    Shortcut,
    /// It is long, and the rest of the general bucket is kept for short ones.
    AfterRefill,
    Nothing,
}

#[derive(Clone, Copy)]
pub struct Admission<'a> {
    view: View<'a>,
    allowance: Allowance,
    relays_all: bool,
    /// The longest revocation of a class that the device does not take. Those that it lacks share what can be spared.
    most_relayed_bytes: u64,
}

impl<'a> Admission<'a> {
    pub fn new(view: View<'a>, allowance: Allowance, relays_all: bool) -> Self {
        let relayed = needy(view).filter(|(wanted, _)| wanted.urgent && !wanted.taken);
        let relayed = relayed.filter(|(_, partial)| partial.needed_bytes() <= allowance.spare_bytes);
        let most_relayed_bytes = match allowance.spare_bytes {
            u64::MAX => u64::MAX,
            spare_bytes => spare_bytes / relayed.count().max(1) as u64,
        };
        Self { view, allowance, relays_all: relays_all || most_relayed_bytes == u64::MAX, most_relayed_bytes }
    }

    pub fn judge(&self, (wanted, partial): Needy<'_>) -> Verdict {
        let Allowance { ordinary_bytes, long_bytes, urgent_bytes, kept_bytes, .. } = self.allowance;
        if !wanted.urgent {
            return match wanted.taken || self.relays_all {
                true if long_bytes == 0 && ordinary_bytes > 0 && partial.needed_bytes() > ordinary_bytes => {
                    Verdict::AfterRefill
                }
                true => Verdict::Symbols,
                false => Verdict::Nothing,
            };
        }
        // The device's own next revocation needs the reserve, whatever the link relays.
        if wanted.taken || (self.relays_all && ordinary_bytes > 0) || partial.needed_bytes() <= self.most_relayed_bytes
        {
            let is_paced = ordinary_bytes > 0 && kept_bytes == urgent_bytes && partial.needed_bytes() > urgent_bytes;
            match is_paced && !shortcuts::is_of_routine_release(self.view, wanted.id) {
                true => Verdict::AfterRefill,
                false => Verdict::Symbols,
            }
        } else if shortcuts::is_of_routine_release(self.view, wanted.id) {
            Verdict::Shortcut
        } else {
            Verdict::Nothing
        }
    }
}
