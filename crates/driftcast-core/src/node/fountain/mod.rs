//! A node's part in a beam's [fountain](crate::payload::fountain).
//!
//! The [`Collector`] checks and keeps symbols, and says when they are worth solving. The [`Spring`] has the edition that the
//! node's own beam sends. Statements and payloads that come out go through the same checks as any others.

mod collector;
mod journal;
mod reception;
mod spring;

pub use self::collector::Collector;
pub use self::spring::Spring;
use super::catalog::{Catalog, Class};
use super::job::fountain::Stock;
use super::payloads::Payloads;

fn stock(catalog: &Catalog, payloads: &Payloads) -> Stock {
    Stock::of(catalog.classes.values().flat_map(Class::known_releases), |id| payloads.is_whole(id))
}
