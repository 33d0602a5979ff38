//! How many bytes take a device from one version to another, with the product's own patches and compression.

use std::collections::HashMap;

use anyhow::Result;
use driftcast_core::lab::{Spent, metered};
use driftcast_core::patch;
use rayon::prelude::*;

use crate::score::world::World;

/// A signature, a bundle's hash, and a class, a version and a length.
const STATEMENT_BYTES: u64 = 128;
/// Patches that are this many times smaller than their bundle are taken to be the best way to it. Trying the other ways
/// for each of them would take most of the time of scoring.
const SMALL_PATCH_RATIO: u64 = 32;

/// The cheapest way to a version.
#[derive(Clone, Copy)]
pub struct Route {
    pub bytes: u64,
    /// Whether it is the whole bundle, of which a part is no use for another version.
    pub is_whole: bool,
    /// The work of expanding it, or of applying its last patch.
    pub spent: Spent,
}

pub struct Sizes<'a> {
    world: &'a World<'a>,
    /// By bundle: the earlier bundles that a patch to it may start from, each with the patch's length and its work.
    steps: Vec<Vec<(usize, u64, Spent)>>,
    routes: HashMap<(Option<usize>, usize), Route>,
}

impl<'a> Sizes<'a> {
    /// `histories` lists each class's bundles, oldest first.
    pub fn new(world: &'a World, histories: &[Vec<usize>]) -> Result<Self> {
        let steps_to = |to: usize| {
            let history = histories.iter().find(|history| history.contains(&to)).map_or(&[][..], Vec::as_slice);
            let (mut steps, new) = (Vec::new(), world.scenario.read_bundle(to)?);
            // A large step may only undo the one before it.
            for &from in history.iter().rev().filter(|from| **from < to).take(2) {
                let old = world.scenario.read_bundle(from)?;
                let step = patch::diff(&old, &new);
                let len = step.len() as u64;
                steps.push((from, len, metered(|| patch::apply(&old, &step, new.len())).1));
                if len * SMALL_PATCH_RATIO < new.len() as u64 {
                    break;
                }
            }
            Ok(steps)
        };
        let steps = (0..world.bundles.len()).into_par_iter().map(steps_to).collect::<Result<_>>()?;
        Ok(Self { world, steps, routes: HashMap::new() })
    }

    /// `from` is `None` for a device that has nothing.
    pub fn route(&mut self, from: Option<usize>, to: usize) -> Result<Route> {
        if let Some(route) = self.routes.get(&(from, to)) {
            return Ok(*route);
        }
        let route = match from {
            None => {
                let whole = patch::compress(&self.world.scenario.read_bundle(to)?);
                let spent = metered(|| patch::decompress(&whole, self.world.bundles[to].len)).1;
                Route { bytes: STATEMENT_BYTES + whole.len() as u64, is_whole: true, spent }
            }
            Some(from) => {
                let spent = self.steps[to].iter().min_by_key(|step| step.1).map_or_else(Spent::default, |step| step.2);
                let patched = Route { bytes: STATEMENT_BYTES + self.shortest_path(from, to), is_whole: false, spent };
                let is_small = patched.bytes * SMALL_PATCH_RATIO < self.world.bundles[to].len as u64;
                if is_small { patched } else { std::cmp::min_by_key(patched, self.route(None, to)?, |it| it.bytes) }
            }
        };
        self.routes.insert((from, to), route);
        Ok(route)
    }

    /// The least bytes of patches that lead from one bundle to a later one of its class.
    fn shortest_path(&self, from: usize, to: usize) -> u64 {
        let mut costs = HashMap::from([(from, 0)]);
        for bundle in from + 1..=to {
            let least = self.steps[bundle].iter().filter_map(|(base, len, _)| Some(costs.get(base)? + len)).min();
            costs.extend(least.map(|least| (bundle, least)));
        }
        costs[&to]
    }
}
