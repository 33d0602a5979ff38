//! The core's promises, on nodes joined by a plain lossy channel.

mod airtime;
mod beam_newcomers;
mod beams;
mod bulk;
mod capsules;
mod clocks;
mod coding;
mod coverage;
mod floods;
mod fountain_shares;
mod fountains;
mod gateways;
mod golden;
mod history;
mod jobs;
mod liars;
mod memory;
mod mere_relays;
mod radios;
mod relaying;
mod reserves;
mod rig;
mod stalls;
mod stand_ins;
mod superseding;
mod wires;
