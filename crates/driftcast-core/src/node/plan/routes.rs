//! The ways from what a device has to the bundle of a release.

use bytes::Bytes;

use crate::node::catalog::Class;
use crate::node::holding::Holdings;
use crate::node::job::{Origin, Recipe, Start};
use crate::node::library::{self, Library, Source};
use crate::node::prefix::{Piece, Pieces};
use crate::payload::PayloadSpec;
use crate::statement::Release;

/// One way to a release: a version to start from, and the payloads that lead on from it.
#[derive(Clone)]
pub struct Route {
    pub release: Release,
    pub origin: Origin,
    pub recipe: Recipe,
    pub payloads: Vec<PayloadSpec>,
    /// What has still to cross a link.
    pub transfer_bytes: u64,
    /// Whether it needs nothing that is not here or in a parcel.
    pub is_in_hand: bool,
}

impl Route {
    /// Whether it waits for a payload, and the release has steps. Those could lead on from an earlier checkpoint, or
    /// back to an earlier bundle.
    pub fn could_use_donor(&self) -> bool {
        !self.is_in_hand && self.release.log_len() > 0
    }
}

/// The cheapest way to `release`.
pub fn cheapest(class: &Class, release: &Release, holdings: &Holdings) -> Route {
    routes(&Library::of(class, holdings), class, release).swap_remove(0)
}

/// The ways to `release`, cheapest first. There is always one.
pub fn routes(library: &Library<'_>, class: &Class, release: &Release) -> Vec<Route> {
    let route = |(origin, mut recipe, from): (Origin, Recipe, u64)| {
        add_steps(&mut recipe, release, from);
        let mut payloads: Vec<_> = Vec::new();
        recipe.sources().for_each(|spec| payloads.extend((!payloads.contains(spec)).then_some(*spec)));
        let transfer_bytes = payloads.iter().map(|spec| library.lacked_bytes(spec)).sum();
        let is_in_hand = payloads.iter().all(|spec| library.is_in_hand(spec));
        Route { release: release.clone(), origin, recipe, payloads, transfer_bytes, is_in_hand }
    };
    let mut routes: Vec<_> = starts(library, class, release).map(route).collect();
    routes.sort_by_key(|route| (!route.is_in_hand, route.transfer_bytes, route.recipe.steps.len(), route.origin));
    routes
}

/// Adds the steps of `release` after the offset `from`.
fn add_steps(recipe: &mut Recipe, release: &Release, from: u64) {
    for (offsets, spec) in release.stretches().filter(|(offsets, _)| offsets.end > from) {
        recipe.steps.push(Piece::Stored(*spec, spec.len - (offsets.end - offsets.start.max(from))..spec.len));
    }
}

/// How to make the version of `release`'s checkpoint from what is here, if that can be done.
pub fn to_checkpoint(library: &Library<'_>, class: &Class, release: &Release) -> Option<Recipe> {
    let to = release.checkpoint_offset();
    if release.is_list {
        // A list's checkpoint is the start of each later version.
        let active = class.active.as_ref().filter(|active| release.offset_of(active.tip()) >= Some(to))?;
        return Some(Recipe::new(Start::Active(active.clone()), Pieces::default()));
    }
    let complete = |(origin, mut recipe, from): (Origin, Recipe, u64)| {
        let steps = library.index.find_all(&library::steps(release, from..to).collect::<Vec<_>>())?;
        recipe.steps.extend(steps);
        let is_here = from <= to && recipe.sources().all(|spec| library.is_whole(spec));
        (is_here && origin != Origin::Checkpoint).then_some((origin, recipe))
    };
    // The active bundle may be replaced before the job runs.
    let ways = starts(library, class, release).filter_map(complete);
    ways.min_by_key(|(origin, recipe)| (*origin == Origin::Active, recipe.steps.len())).map(|(_, recipe)| recipe)
}

/// Each version that is at hand and that `release` descends from, with its offset in the release's log.
fn starts(library: &Library<'_>, class: &Class, release: &Release) -> impl Iterator<Item = (Origin, Recipe, u64)> {
    let bare = |start| Recipe::new(start, Pieces::default());
    let own = (Origin::Checkpoint, bare(checkpoint(library, release)), release.checkpoint_offset());
    let waypoint = class.work.waypoint.iter().filter_map(|waypoint| {
        Some((Origin::Waypoint, bare(Start::Bytes(waypoint.bytes.clone())), release.offset_of(waypoint.position)?))
    });
    let active = class.active.iter().filter_map(|active| {
        let from = if active.sha256 == release.sha256 { release.log_len() } else { release.offset_of(active.tip())? };
        (from < release.log_len() || active.sha256 == release.sha256)
            .then(|| (Origin::Active, bare(Start::Active(active.clone())), from))
    });
    let empty = (release.len == 0).then(|| (Origin::Waypoint, bare(Start::Bytes(Bytes::new())), release.log_len()));
    let has_begun = |spec: &PayloadSpec| {
        library
            .holdings
            .get(&spec.id)
            .is_some_and(|holding| holding.partial().is_none_or(|partial| partial.touched != 0))
    };
    let others = library.releases.iter().filter(|other| other.checkpoint.payload != release.checkpoint.payload);
    let former = others.filter_map(|other| {
        let (steps, from) = match release.offset_of(other.checkpoint.position) {
            Some(from) => (Pieces::default(), from),
            // The other release's own steps must lead to where this one's begin.
            None => {
                let to = other.offset_of(release.log_start).filter(|to| *to > other.checkpoint_offset())?;
                (
                    library
                        .index
                        .find_all(&library::steps(other, other.checkpoint_offset()..to).collect::<Vec<_>>())?,
                    0,
                )
            }
        };
        let recipe = Recipe::new(checkpoint(library, other), steps);
        let is_at_hand = class.history.is_donor(other) || recipe.sources().all(has_begun);
        is_at_hand.then_some((Origin::FormerCheckpoint, recipe, from))
    });
    let is_original = |other: &&&Release| other.sha256 == release.sha256 && other.tip() != release.tip();
    let originals = library.releases.iter().filter(is_original).filter_map(|other| {
        let mut recipe = Recipe { is_along_log: false, ..bare(checkpoint(library, other)) };
        let steps: Vec<_> = library::steps(other, other.checkpoint_offset()..other.log_len()).collect();
        match library.index.find_all(&steps) {
            Some(held) => recipe.steps = held,
            None => add_steps(&mut recipe, other, other.checkpoint_offset()),
        }
        let is_at_hand = class.history.is_donor(other) || recipe.sources().all(|spec| library.is_in_hand(spec));
        is_at_hand.then_some((Origin::FormerCheckpoint, recipe, release.log_len()))
    });
    let is_patchable = !class.work.unpatchable.contains(&release.version);
    let patched: Vec<_> =
        waypoint.chain(empty).chain(active).chain(former).chain(originals).filter(|_| is_patchable).collect();
    patched.into_iter().chain([own])
}

/// A release's checkpoint, from wherever it is held, or else from the payload that a new device fetches.
fn checkpoint(library: &Library<'_>, release: &Release) -> Start {
    let spec = release.checkpoint.payload;
    let fetched = release.segments.first().filter(|_| release.opens_with_checkpoint).unwrap_or(&spec);
    let held = library.index.find_all(&[(Source::Checkpoint(spec.id), 0..spec.len)]).filter(|held| held.len() > 0);
    Start::Compressed(held.unwrap_or_else(|| Piece::Stored(*fetched, 0..spec.len).into()))
}
