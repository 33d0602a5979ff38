//! Which urgent releases a beam goes on sending after routine ones have followed them.

use super::demand::{Terms, releases, typical_bytes};
use super::shards::Offer;
use super::urgency::{URGENT_S, Urgency};
use crate::Version;
use crate::node::link::budget::shortcuts;
use crate::node::link::tuning::DEAR_US;
use crate::node::link::{LinkConfig, View};
use crate::statement::Release;

/// A shortcut past cheap releases is sent while its revocation has this weight.
const SHORTCUT_WEIGHT: f64 = 0.1;
/// A shortcut slows the routine releases after it several times over. So it is sent only if they have added this part
/// of what most listeners lack of the revocation.
const LEAST_SEQUEL_PART: f64 = 0.75;

/// What has followed a shortcut.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sequel {
    /// It takes so long that the shortcut serves every listener that can use it.
    Dear,
    /// It has added so many bytes to the same stream. Whoever lacks more of that also lacks the revocation, so the
    /// shortcut's stream serves them, and their minimum shares hasten the revocation.
    Appended(u64),
    /// It is dear, but has its minimum shares or has had hours on the beam. The shortcut only saves typical listeners
    /// some time.
    Bearable,
}

#[derive(Clone, Copy)]
pub struct Shortcuts<'a> {
    pub view: View<'a>,
    pub config: &'a LinkConfig,
    pub terms: Terms<'a>,
    pub urgency: &'a Urgency<'a>,
}

impl<'a> Shortcuts<'a> {
    /// Those that need minimum shares of their own, unless the beam has room for everything.
    pub fn past_dear(self) -> Vec<(&'a Release, Sequel)> {
        let cheap_bytes = if self.terms.holds_back { 0 } else { self.config.bytes_in(DEAR_US) };
        self.past(cheap_bytes, |age_s| age_s < URGENT_S).map(|shortcut| (shortcut, Sequel::Dear)).collect()
    }

    /// Those that are worth a track, but need no minimum shares of their own.
    pub fn others(self) -> Vec<(&'a Release, Sequel)> {
        let others = self.past(0, move |age_s| self.urgency.weight(age_s) >= Some(SHORTCUT_WEIGHT));
        others.filter_map(|shortcut| Some((shortcut, self.sequel(shortcut)?))).collect()
    }

    /// The urgent releases of a wanted age that something dearer than `cheap_bytes` has replaced.
    fn past(self, cheap_bytes: u64, is_wanted: impl Fn(f64) -> bool) -> impl Iterator<Item = &'a Release> {
        let catalog = self.view.catalog;
        let classes = catalog.classes.values().filter(move |class| catalog.may_beam(class));
        let offered = classes.filter_map(move |class| {
            let shortcut = class.shortcut().filter(|it| catalog.may_beam_former(class, it))?;
            // No listener can say that it lacks less of the shortcut than most do.
            let is_on_the_way = class.newest.as_ref()?.offset_of(shortcut.tip()).is_some();
            let own_bytes = if is_on_the_way { 0 } else { typical_bytes(shortcut) };
            shortcuts::worth_offering(catalog, class, cheap_bytes.max(own_bytes))
        });
        let can_give = move |release: &Release| {
            // The later release then stops altogether, so an old checkpoint is not enough.
            let may_go_alone = || self.view.deliverable_urgent(release.statement()) != Version::NONE;
            release.payloads().any(|spec| self.view.is_whole(spec.id)) && (!self.terms.holds_back || may_go_alone())
        };
        offered.filter(move |release| is_wanted(self.urgency.urgent_age_s(release)) && can_give(release))
    }

    fn sequel(self, shortcut: &Release) -> Option<Sequel> {
        let mut own_class = releases(self.view).filter(|later| later.class == shortcut.class);
        let later = own_class.next().filter(|_| own_class.next().is_none())?;
        if shortcut.is_shorter_than(later, self.config.bytes_in(DEAR_US)) {
            return Some(Sequel::Bearable);
        }
        let (own, longer) = (shortcut.segments.last()?, later.segments.last()?);
        let bytes = later.log_len() - later.offset_of(shortcut.tip())?;
        let is_same = own.len + bytes == longer.len && shortcut.checkpoint == later.checkpoint;
        // Listeners who left with the shortcut alone would lack those steps at the next revocation.
        // That costs them more than one capsule of all the steps does.
        let offer = Offer::of(self.view, later, self.config).filter(|_| !self.terms.listeners.are_plain);
        let fits_capsule = offer.is_some_and(|offer| offer.reach_bytes() >= longer.len);
        let gains = bytes as f64 > LEAST_SEQUEL_PART * typical_bytes(shortcut) as f64;
        (is_same && gains && !fits_capsule && self.view.is_whole(own.id)).then_some(Sequel::Appended(bytes))
    }
}
