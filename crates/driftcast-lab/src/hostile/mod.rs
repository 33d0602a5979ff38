//! Hostile devices. They know the protocol and all that has been published, but no private key.
//!
//! A day of the full fleet draws billions of their frames, so each is a prepared frame with a few bytes changed.
//! What they send depends only on their seed, the [`Arsenal`] and what they have overheard.

mod arsenal;
mod choice;
mod floods;
mod forgery;
mod fountain;
mod frames;
mod liars;
mod lies;
mod mimic;
mod script;
mod shards;
#[cfg(test)]
mod tests;

pub use arsenal::Arsenal;
use fastrand::Rng;

use self::liars::Liar;
pub use self::liars::known_scripts;
pub use self::lies::{Edit, Source};
pub use self::script::{Cue, Lie, Rule};
use self::shards::ShardForger;
use crate::scenario::{Behaviour, HostileSpec, STAMPED_STOCK};

pub trait Hostile: Send {
    /// A genuine frame that the device could hear.
    fn overhear(&mut self, now_us: u64, frame: &[u8]);

    /// Begins a volley. A behaviour that does not aim at its victim may take its choices from `seed`. Then all
    /// who hear one genuine frame get the same broadcast after it, and a simulator can hash that once.
    fn begin_volley(&mut self, _seed: u64) {}

    /// Whether its frames do more harm spread over time than all at once. One that has a ratio then saves some up.
    fn picks_its_moments(&self) -> bool {
        false
    }

    /// When it next has a frame, if it competes for airtime.
    fn send_at_us(&self) -> u64 {
        0
    }

    /// The next frame, of at most the link's MTU: a prepared one as it is, or one written into the empty `out`.
    fn frame<'a>(&'a mut self, now_us: u64, arsenal: &Arsenal, out: &'a mut Vec<u8>) -> &'a [u8];
}

/// [`spawn_for`] a table that says nothing but its behaviour.
pub fn spawn(behaviour: Behaviour, mtu: usize, seed: u64) -> Box<dyn Hostile> {
    spawn_for(&HostileSpec { behaviour, ..HostileSpec::default() }, mtu, seed)
}

/// A hostile sender on a link of `mtu` bytes. It does no work until it is asked for a frame.
pub fn spawn_for(table: &HostileSpec, mtu: usize, seed: u64) -> Box<dyn Hostile> {
    let rng = Rng::with_seed(seed);
    let shards = |tactics| ShardForger::new(if table.ignores_shards { &[] } else { tactics });
    match table.behaviour {
        Behaviour::Junk => Box::new(floods::Junk::new(shards(shards::JUNK), mtu, rng)),
        Behaviour::ForgeRelease => Box::new(forgery::Forger::new(0, shards(shards::FORGERY), mtu, rng)),
        Behaviour::ForgeStamped => Box::new(forgery::Forger::new(STAMPED_STOCK, shards(shards::FORGERY), mtu, rng)),
        Behaviour::Replay => Box::new(floods::Replayer::new(shards(shards::REPLAY), mtu, rng)),
        Behaviour::Repeat => Box::new(floods::Stuffer::new(choice::Choice::Few, mtu, rng)),
        Behaviour::Dependent => Box::new(floods::Stuffer::new(choice::Choice::Dependent, mtu, rng)),
        Behaviour::BlackHole => Box::new(Liar::new(liars::BLACK_HOLE, false, mtu, rng)),
        Behaviour::Impersonate => Box::new(Liar::new(liars::IMPERSONATE, false, mtu, rng)),
        Behaviour::Greedy => Box::new(Liar::new(liars::GREEDY, false, mtu, rng)),
        Behaviour::Echo => Box::new(Liar::new(liars::ECHO, true, mtu, rng)),
        Behaviour::Silencer => Box::new(Liar::new(liars::SILENCER, true, mtu, rng)),
        Behaviour::HalfServer => Box::new(Liar::new(liars::HALF_SERVER, true, mtu, rng)),
        Behaviour::Distractor => Box::new(Liar::new(liars::DISTRACTOR, true, mtu, rng)),
        Behaviour::Scripted => Box::new(script::Scripted::new(&table.script, mtu, rng)),
    }
}
