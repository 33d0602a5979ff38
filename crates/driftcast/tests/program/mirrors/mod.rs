//! Delivery through mirrors, on the real binary.

mod liars;
mod link;
mod outside;
mod rig;
mod signers;
pub mod web;
mod writers;
