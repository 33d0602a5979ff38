//! What a device tells those who count about the stages that it is in. One that is in none tells nothing.

use std::collections::BTreeMap;

use crate::node::catalog::{Catalog, Class};
use crate::node::link::View;
use crate::node::plan::Setbacks;
use crate::wire::{Inventory, Stages, Uptake};
use crate::{ClassId, Version, encoding, hash};

/// A *map* has two bits for each of this many rollouts.
const MAP_ROLLOUTS: usize = 32;

/// Where a map has one rollout.
#[derive(Clone, Copy)]
pub struct Spot {
    /// A hash of the map's rollouts, so that a device which knows others is never misread.
    pub map: ClassId,
    place: u32,
}

impl Spot {
    pub fn read(self, bits: u64) -> Option<Uptake> {
        Uptake::from_code(bits >> (2 * self.place) & 3)
    }
}

/// The spot of each class's newest release, if that has a rollout.
pub fn spots(catalog: &Catalog) -> BTreeMap<(ClassId, Version), Spot> {
    let staged = catalog.classes.iter().filter(|(_, class)| class.staged().is_some());
    let rollouts = Vec::from_iter(staged.map(|(id, class)| (*id, class.newest_version())));
    let spots = rollouts.chunks(MAP_ROLLOUTS).flat_map(|rollouts| {
        let map = ClassId(hash::cut(&[b"driftcast stages\0", &encoding::encode(&rollouts)]));
        rollouts.iter().zip(0..).map(move |(rollout, place)| (*rollout, Spot { map, place }))
    });
    spots.collect()
}

/// The device's uptake of every rollout that it knows.
pub fn maps(catalog: &Catalog, setbacks: &Setbacks) -> BTreeMap<ClassId, u64> {
    let mut maps = BTreeMap::new();
    for ((id, _), Spot { map, place }) in spots(catalog) {
        let uptake = catalog.classes.get(&id).filter(|class| class.takes).and_then(|class| of(class, setbacks));
        *maps.entry(map).or_default() |= uptake.map_or(0, |uptake| uptake as u64) << (2 * place);
    }
    maps
}

pub fn of(class: &Class, setbacks: &Setbacks) -> Option<Uptake> {
    let staged = class.staged()?;
    match class.standing() {
        _ if class.active_version() == staged.version => Some(Uptake::Running),
        Some(_) if setbacks.rejection(staged).is_some() => Some(Uptake::Rejected),
        standing => standing.map(|_| Uptake::Waiting),
    }
}

impl View<'_> {
    pub fn stages_on(&self, page: &Inventory) -> Stages {
        Stages::of(page.newest.iter().map(|(id, _)| of(self.catalog.classes.get(id)?, self.setbacks)))
    }
}
