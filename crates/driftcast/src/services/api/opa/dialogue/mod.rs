//! What OPA's requests for one class show. Its `If-None-Match` names the last bundle that it loaded, or nothing after a
//! start. Requests do not say which OPA sent them, and a device may have several.

use std::time::{Duration, Instant};

use super::record::{Record, RootlessData};
use super::retirement::{Empty, RETIRED};
use crate::daemon::OpaFault;
use crate::services::Active;

/// OPA asks again at once when it refuses a bundle. So this many requests with no acceptance between them show a
/// refusal, and not just a few OPAs that have yet to load it.
const TRIES: u32 = 3;
/// By default OPA asks every two minutes at the least.
const POLL_LIMIT: Duration = Duration::from_secs(150);
/// A long poll that follows a 304 within this time comes from the same OPA.
const RENEWAL_LIMIT: Duration = Duration::from_secs(5);

/// A request for a bundle.
pub struct Request<'a> {
    /// Whether it names an ETag. It is `None` if it names none at all.
    pub holds: Option<&'a (dyn Fn(&str) -> bool + Sync)>,
}

impl Request<'_> {
    fn holds(&self, tag: &str) -> bool {
        self.holds.is_some_and(|holds| holds(tag))
    }

    /// Whether there is nothing more to give this client.
    pub fn has(&self, active: &Active) -> bool {
        self.held_tag(active).is_some()
    }

    /// The ETag by which it shows that.
    pub fn held_tag(&self, active: &Active) -> Option<String> {
        let signed = Empty::signed(active).map(|signed| signed.tag());
        signed.into_iter().chain([wanted_tag(active).to_owned()]).find(|tag| self.holds(tag))
    }
}

/// A bundle that OPA was given.
#[derive(Clone)]
struct Offer {
    tag: String,
    /// `None` if that is not known.
    has_roots: Option<bool>,
}

pub struct Dialogue {
    pub record: Record,
    /// The last, until OPA shows that it has loaded it.
    offer: Option<Offer>,
    /// The requests and the empty bundles since OPA last loaded what it was given.
    misses: u32,
    empty_offers: u32,
    last_miss: Instant,
    /// When long polls were answered with 304, which are yet to be renewed.
    renewals: Vec<Instant>,
    behind_since: Option<Instant>,
    is_overdue: bool,
}

impl Dialogue {
    /// An OPA that was behind when the `record` was saved has had its time.
    pub fn new(record: Record, now: Instant) -> Self {
        Self {
            is_overdue: record.holds.is_some() || record.given.is_some(),
            record,
            offer: None,
            misses: 0,
            empty_offers: 0,
            last_miss: now,
            renewals: Vec::new(),
            behind_since: None,
        }
    }

    /// `has_roots` is that of the `active` bundle, if it is known.
    pub fn hear(&mut self, request: &Request<'_>, active: &Active, has_roots: Option<bool>, now: Instant) {
        let offer = self.offer.take_if(|offer| request.holds(&offer.tag));
        let is_cleared = active.sha256.is_none() && request.holds(&Empty::ClaimingAll.tag());
        let is_current = is_cleared || request.has(active);
        match (self.record.rootless_data, &offer) {
            (RootlessData::Unknown | RootlessData::LeftOver, _) if request.holds.is_none() => {
                self.record.rootless_data = RootlessData::Gone;
            }
            (RootlessData::Loaded, _) if is_cleared => self.record.rootless_data = RootlessData::Gone,
            _ if is_current && active.sha256.is_none() => self.see_removal(offer.is_some()),
            _ if is_current => self.see_bundle(wanted_tag(active), has_roots),
            (_, Some(offer)) => self.see_bundle(&offer.tag, offer.has_roots),
            _ => {}
        }
        if is_current && self.is_renewal(now) {
            return;
        }
        match is_current.then(|| wanted_tag(active).to_owned()).or(offer.map(|offer| offer.tag)) {
            Some(tag) => {
                (self.record.holds, self.misses, self.empty_offers) = (Some(tag), 0, 0);
                (self.record.given, self.behind_since, self.is_overdue) = (None, None, false);
            }
            None => {
                (self.misses, self.last_miss) = (self.misses.saturating_add(1), now);
                self.is_overdue |= self.misses >= TRIES;
                // An OPA that polls by the clock shows only at its next request that it has loaded the reply.
                self.behind_since.take_if(|_| self.misses == 1);
                if self.is_overdue || (self.record.holds.is_none() && request.holds.is_some()) {
                    self.record.holds = Some(String::new());
                }
            }
        }
    }

    /// Whether a request only goes on with a long poll, and so says nothing of another OPA that is refusing.
    fn is_renewal(&mut self, now: Instant) -> bool {
        self.renewals.retain(|answered| now - *answered < RENEWAL_LIMIT);
        self.renewals.pop().is_some() && self.misses > 0 && now - self.last_miss < POLL_LIMIT
    }

    fn see_bundle(&mut self, tag: &str, has_roots: Option<bool>) {
        let record = &mut self.record;
        if has_roots == Some(false) {
            record.rootless_tag = Some(tag.into());
        }
        record.rootless_data = match (has_roots, record.rootless_data) {
            (Some(false), _) => RootlessData::Loaded,
            (Some(true), RootlessData::Loaded) => RootlessData::LeftOver,
            (Some(true), RootlessData::Unknown) if record.had_no_roots => RootlessData::LeftOver,
            (_, same) => same,
        };
    }

    fn see_removal(&mut self, is_new: bool) {
        let record = &mut self.record;
        if record.never_had_roots() {
            record.rootless_data = RootlessData::Gone;
        } else if is_new && !record.had_roots && record.rootless_data == RootlessData::Unknown {
            // Nothing is known of the bundle that OPA had.
            record.rootless_data = RootlessData::LeftOver;
        } else {
            self.see_bundle(RETIRED, Some(true));
        }
    }

    pub fn end_long_poll(&mut self, now: Instant) {
        self.renewals.retain(|answered| now - *answered < RENEWAL_LIMIT);
        self.renewals.push(now);
    }

    pub fn offer_bundle(&mut self, sha256: &str, has_roots: Option<bool>) {
        self.record.given = Some(sha256.into());
        (self.offer, self.empty_offers) = (Some(Offer { tag: sha256.into(), has_roots }), 0);
    }

    /// The empty bundle for a class that is `removed`. If OPA goes on refusing one, it gets the next.
    pub fn offer_empty(&mut self, request: &Request<'_>, removed: &Active) -> Empty {
        // A bundle that was given before may still be loaded, so the removal stays in doubt.
        let earlier = self.record.given.replace(RETIRED.into()).filter(|tag| tag != RETIRED);
        if earlier.is_some() && !self.record.is_behind(RETIRED) {
            self.record.holds = earlier;
        }
        if request.holds(&Empty::ClaimingAll.tag()) || request.holds(&Empty::Probe.tag()) {
            return Empty::Plain;
        }
        let has_rootless = self.record.rootless_tag.as_ref().is_some_and(|tag| request.holds(tag));
        let claiming_all = (has_rootless || self.record.never_had_roots()).then(|| self.claim(request));
        // An OPA that has just started shows no bundle, whether it has loaded the old one from its disk or has data of its own.
        let probe = (claiming_all.is_some() && request.holds.is_none()).then_some(Empty::Probe);
        // One that shows a bundle without roots can always take the claim, so what looks like its refusals is other OPAs.
        let plain = (!has_rootless).then_some(Empty::Plain);
        let mut all: Vec<_> = [Empty::signed(removed), probe, claiming_all, plain].into_iter().flatten().collect();
        let empty = all.swap_remove((self.empty_offers / TRIES) as usize % all.len());
        self.empty_offers = self.empty_offers.wrapping_add(1);
        self.offer = Some(Offer { tag: empty.tag(), has_roots: None });
        empty
    }

    /// Once an OPA has unloaded the class, one that has just started is most likely the same, and may have data of its own.
    /// It may also be a second one with the old bundle on its disk, so the class's own names are still claimed.
    fn claim(&self, request: &Request<'_>) -> Empty {
        let Record { rootless_data, rootless_tag, data_names, .. } = &self.record;
        let is_unloaded = rootless_tag.is_some() && *rootless_data == RootlessData::Gone;
        let names = data_names.0.clone().filter(|_| is_unloaded && request.holds.is_none());
        names.map_or(Empty::ClaimingAll, |names| Empty::Claiming(Vec::from_iter(names)))
    }

    /// OPA has [`POLL_LIMIT`] to fetch a new bundle. A removal is in doubt at once, since it may be OPA's last news.
    ///
    /// Silence ends no fault: an OPA that no longer names the class looks like one that enforces it and cannot reach the API.
    pub fn review(&mut self, active: &Active, now: Instant) -> Option<OpaFault> {
        let is_removed = active.sha256.is_none();
        // The operator may have published the empty bundle before retiring the class with it.
        let signed = Empty::signed(active).map(|signed| signed.tag());
        let tags = self.record.holds.iter_mut().chain(&mut self.record.given);
        tags.filter(|tag| signed.as_ref() == Some(tag)).for_each(|tag| *tag = RETIRED.into());
        let is_behind = self.record.is_behind(wanted_tag(active));
        self.behind_since = is_behind.then(|| self.behind_since.unwrap_or(now));
        self.is_overdue =
            self.behind_since.is_some_and(|since| self.is_overdue || is_removed || now - since >= POLL_LIMIT);
        self.record.fault(self.is_overdue)
    }
}

/// A bundle's hash rather than its version, so that a key rotation makes no client reload.
pub fn wanted_tag(active: &Active) -> &str {
    active.sha256.as_deref().unwrap_or(RETIRED)
}

#[cfg(test)]
mod tests;
