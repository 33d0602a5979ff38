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
use super::job::fountain::{Begun, Stock};
use super::partial::PartialPayload;
use super::payloads::Payloads;
use crate::payload::MAX_LINEAR_BYTES;
use crate::payload::fountain::UnitName;
use crate::statement::Release;

fn stock(catalog: &Catalog, payloads: &Payloads) -> Stock {
    Stock::of(catalog.classes.values().flat_map(Class::known_releases), |id| payloads.is_whole(id))
}

/// Each class's newest payload, if it is partial and small enough to have units.
fn partials<'a>(
    catalog: &'a Catalog,
    payloads: &'a Payloads,
) -> impl Iterator<Item = (&'a Release, &'a PartialPayload)> {
    catalog.classes.values().flat_map(|class| &class.newest).filter_map(|release| {
        let spec = release.payloads().next().filter(|spec| spec.len <= MAX_LINEAR_BYTES)?;
        Some((release, payloads.partial(spec.id)?))
    })
}

fn leaves(partial: &PartialPayload) -> impl Iterator<Item = u32> {
    partial.kept(0..partial.geometry.leaves())
}

fn begun((release, partial): (&Release, &PartialPayload)) -> Option<Begun> {
    let symbols =
        Vec::from_iter(leaves(partial).filter_map(|leaf| Some((leaf, partial.symbol(leaf)?.to_vec().into()))));
    let (statement, start) = (UnitName::of(&release.statement().to_bytes()), partial.prefix.known().clone());
    (!symbols.is_empty()).then_some(Begun { statement, spec: partial.spec, start, symbols })
}
