//! How much of a payload to ask one wire for, while other links bring it too.
//!
//! Each is asked for about the share that it has lately delivered. Otherwise each would send all that is needed, and
//! whatever was on its way when a block was finished would be wasted.

use crate::node::partial::PartialPayload;
use crate::wire::Request;

/// A wire is asked for this many times its share, so that the share can grow.
const HEADROOM: f64 = 1.1;
/// No wire is asked for less, since it may be able to do better.
const LEAST_SHARE: f64 = 0.1;
/// The request is renewed when others have brought this share of what it asked for.
const STALE_SHARE: f64 = 0.125;
/// Fewer symbols than this say little about shares, and waste little.
const FEW_SYMBOLS: u64 = 128;

pub struct Portion {
    share: f64,
    /// The payload's count of arrivals when the share was last judged, and how many since then came by this wire.
    counted_from: u64,
    own_symbols: u64,
    /// What the last request was for, before it was cut down.
    needed_symbols: u64,
}

impl Portion {
    pub fn new(partial: &PartialPayload) -> Self {
        Self { share: 1.0, counted_from: partial.arrivals.count(), own_symbols: 0, needed_symbols: 0 }
    }

    /// Counts useful symbols from this wire. Returns whether its request is out of date.
    pub fn count(&mut self, partial: &PartialPayload, symbols: u64) -> bool {
        self.own_symbols += symbols;
        let others = self.all_symbols(partial).saturating_sub(self.own_symbols);
        others > FEW_SYMBOLS.max((STALE_SHARE * self.needed_symbols as f64) as u64)
    }

    /// Cuts a request down to this wire's share. `is_flowing` says whether its symbols are still coming.
    pub fn apply(&mut self, partial: &PartialPayload, is_flowing: bool, request: &mut Request) {
        let all_symbols = self.all_symbols(partial);
        if !is_flowing {
            // It has sent what it was asked for, or the others have stopped.
            self.share = (2.0 * self.share).min(1.0);
        } else if all_symbols >= FEW_SYMBOLS {
            self.share = (self.own_symbols as f64 / all_symbols as f64).max(LEAST_SHARE);
        }
        if !is_flowing || all_symbols >= FEW_SYMBOLS {
            (self.counted_from, self.own_symbols) = (partial.arrivals.count(), 0);
        }
        self.needed_symbols = request.needs.iter().map(|need| u64::from(*need)).sum();
        if self.needed_symbols > FEW_SYMBOLS {
            let share = (HEADROOM * self.share).min(1.0);
            request.needs.iter_mut().for_each(|need| *need = (f64::from(*need) * share).ceil() as u16);
        }
    }

    fn all_symbols(&self, partial: &PartialPayload) -> u64 {
        partial.arrivals.count().saturating_sub(self.counted_from)
    }
}
