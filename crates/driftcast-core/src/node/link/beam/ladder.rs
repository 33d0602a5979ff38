//! How far behind a release its listeners may be. Each *rung* of the ladder is one group of them, from those who lack only
//! the last step to those who have nothing.

use super::checkpoints;
use super::demand::{recent_bytes, typical_bytes};
use super::unit::{BACKLOG, Group, Lack, Rank};
use crate::node::link::{Listeners, View};
use crate::payload::PayloadSpec;
use crate::statement::Release;

/// The [last few changes](Lack::Changes) are this many typical ones. However small the latest were, they have this size.
const FEW_CHANGES: u64 = 8;
const LEAST_CHANGE_BYTES: u64 = 400;

pub struct Rung {
    pub group: Group,
    /// How many of the release's last bytes they lack, or `None` if they need the whole bundle.
    last_bytes: Option<u64>,
}

impl Rung {
    /// Listeners who need the whole bundle.
    pub fn whole(group: Group) -> Self {
        Self { group, last_bytes: None }
    }

    /// What they lack of one of the release's [`payloads`].
    pub fn lacked(&self, release: &Release, spec: &PayloadSpec, newer_bytes: u64) -> u64 {
        match self.last_bytes {
            Some(bytes) => bytes.saturating_sub(newer_bytes).min(spec.len),
            None if release.whole().any(|it| it == spec) => spec.len.max(1),
            None => 0,
        }
    }
}

/// The payloads that a beam sends of a release, newest first, each with the bytes of those before it.
pub fn payloads(release: &Release) -> impl Iterator<Item = (&PayloadSpec, u64)> {
    let sent = release.payloads().take(release.segments.len() + usize::from(!release.opens_with_checkpoint));
    sent.scan(0, |bytes, spec| Some((spec, std::mem::replace(bytes, *bytes + spec.len))))
}

/// The ladder of a release whose `typical` listeners are given.
pub fn rungs(release: &Release, typical: Group, view: View<'_>, listeners: Listeners) -> Vec<Rung> {
    let (typical_bytes, log_bytes) = (typical_bytes(release), release.log_len());
    let own = |group: Group| Group { rank: if typical.has_claim() { Rank::Own } else { group.rank }, ..group };
    let fewer = Group { is_typical: false, ..typical };
    // All of a list's urgent file is revocations, and it is kept short so that a listener who is a week behind can have it.
    let is_urgent_file = release.is_list && release.class.list_of().is_some();
    let far = if is_urgent_file { Rank::OnTheWay } else { Rank::Distant };
    let behind = Group { rank: typical.rank.max(far), is_pressing: typical.is_pressing, ..BACKLOG };
    // Few need a whole bundle beside the steps that many lack, so they slow those only for a revocation's first ten minutes.
    let with_bundle = if typical_bytes == 0 || typical.is_young { fewer } else { Group { rank: behind.rank, ..fewer } };
    let recent = Group { least_wait_s: BACKLOG.least_wait_s, ..with_bundle };
    // Most devices have a bundle that is only made urgent, and the others may lack any of it.
    let is_made_urgent = typical.has_claim() && checkpoints::makes_old_bundle_urgent(release);
    let is_stranding = is_made_urgent || checkpoints::may_strand(release, view);
    let few_bytes = log_bytes.min(FEW_CHANGES * typical_bytes.max(LEAST_CHANGE_BYTES));

    let last = [
        (own(typical), revocation_bytes(release, view).filter(|_| typical.has_claim()).unwrap_or(0)),
        (typical, typical_bytes),
        (if release.has_urgent_checkpoint() { own(recent) } else { recent }, recent_bytes(release)),
        (Group { lack: Lack::Changes, least_wait_s: typical.least_wait_s, ..behind }, few_bytes),
    ];
    let in_log = payloads(release).take(release.segments.len()).map(|(spec, newer_bytes)| newer_bytes + spec.len);
    let in_log = in_log.map(|bytes| (if is_made_urgent { fewer } else { behind }, bytes.min(log_bytes)));
    let last = last.into_iter().chain(in_log).map(|(group, bytes)| Rung { group, last_bytes: Some(bytes) });
    let whole = is_stranding.then_some(with_bundle).or((!listeners.are_enrolled).then_some(behind));
    last.chain(whole.map(Rung::whole)).collect()
}

/// What a listener needs of `release` that lacks only its revocation. `None` if that is mostly routine steps, or unknown.
fn revocation_bytes(release: &Release, view: View<'_>) -> Option<u64> {
    if release.decision() == release.urgent {
        return Some(last_step_bytes(release, view));
    }
    let shortcut = view.catalog.classes.get(&release.class.id())?.shortcut()?;
    let (own_bytes, sequel_bytes) =
        (last_step_bytes(shortcut, view), release.log_len() - release.offset_of(shortcut.tip())?);
    (sequel_bytes <= own_bytes).then_some(own_bytes + sequel_bytes)
}

/// The bytes of a release's last step, or of its checkpoint if it has none. It is too high until the payload has been read.
fn last_step_bytes(release: &Release, view: View<'_>) -> u64 {
    let newest = release.payloads().next();
    let read = newest
        .filter(|spec| view.is_whole(spec.id))
        .and_then(|spec| view.holdings[&spec.id].ending.done()?.last_step_bytes);
    // A tail holds the whole of the last step.
    let tail = (!release.tail.is_empty()).then_some(release.tail.len() as u64);
    [read, tail, newest.map(|spec| spec.len)].into_iter().flatten().fold(typical_bytes(release), u64::min)
}
