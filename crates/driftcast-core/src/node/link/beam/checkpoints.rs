//! A beam may send a [donor](Class::donor)'s checkpoint in place of a release's own. The steps lead on from either.
//!
//! It goes on with one that has been replaced until those who began it are done. Otherwise a class that moves its
//! checkpoint faster than the beam sends it would never reach a newcomer.

use super::demand::typical_bytes;
use super::item::{Item, Sent};
use crate::node::catalog::Class;
use crate::node::link::View;
use crate::statement::{Gap, Release};

/// A replaced checkpoint has this many times its length of airtime, which allows for proofs, short frames and losses.
const PARTING_ROUNDS: u64 = 3;

/// The item to send for `own`, which has the checkpoint of `release`.
pub fn or_former(own: Item, release: &Release, view: View<'_>, sent: &[Sent<'_>]) -> Item {
    let Some(class) = view.catalog.classes.get(&release.class.id()) else { return own };
    let (statement, spec, until_bytes) = if let Some((item, sent_bytes)) = replaced(class, release, view, sent) {
        let until_bytes = item.payload.map(|spec| item.until_bytes.unwrap_or(sent_bytes + PARTING_ROUNDS * spec.len));
        (&item.statement, item.payload, until_bytes)
    } else if let Some(donor) = for_unmade(class, release, view) {
        (donor.statement(), Some(donor.checkpoint.payload), None)
    } else {
        return own;
    };
    Item { statement: statement.clone(), payload: spec, until_bytes, ..own }
}

/// Whether a release may lately have gone back past a version with another checkpoint. A device that began with that version
/// has nothing to go back to, so it needs the whole bundle although it was current.
pub fn may_strand(release: &Release, view: View<'_>) -> bool {
    let skips_own_stage = release.staged().is_some_and(|staged| staged.tip() == release.position());
    let undone =
        earlier(release, view).filter(|it| it.tip() > release.log_start && release.offset_of(it.tip()).is_none());
    // A device with a staged bundle also keeps the general one.
    let strands = match undone.max_by_key(|it| it.version).map(Release::general_body) {
        // A patch after a gap has most often only ended a rollout.
        None => typical_bytes(release) == 0,
        Some(undone) => undone.checkpoint.payload != release.checkpoint.payload,
    };
    strands && recent_gap(release).is_some() && !skips_own_stage
}

/// Whether a release only makes an old bundle urgent. Most devices have that, and the others may need all of it.
pub fn makes_old_bundle_urgent(release: &Release) -> bool {
    let is_repeat = release.recent_bytes == Some(0) && !release.is_carried && recent_gap(release).is_none();
    is_repeat && release.decision() == release.urgent
}

fn recent_gap(release: &Release) -> Option<&Gap> {
    release.gaps.last().filter(|gap| gap.offset.saturating_add(release.recent_bytes.unwrap_or(0)) >= release.log_len())
}

fn earlier<'a>(release: &Release, view: View<'a>) -> impl Iterator<Item = &'a Release> {
    let known = view.catalog.classes.get(&release.class.id()).into_iter().flat_map(Class::known_releases);
    known.filter(|it| it.version < release.version)
}

/// The former checkpoint that is on the beam, unless it has had its time.
fn replaced<'a>(class: &Class, release: &Release, view: View<'_>, sent: &[Sent<'a>]) -> Option<Sent<'a>> {
    let leads_on = |former: &&Release| {
        class.releases().all(|current| current.checkpoint.payload != former.checkpoint.payload)
            && release.offset_of(former.checkpoint.position).is_some()
            && view.is_whole(former.checkpoint.payload.id)
            && view.catalog.trust.upholds(former)
            && !former.is_staged()
    };
    class.known_releases().filter(leads_on).find_map(|former| {
        sent.iter().copied().find(|(item, sent_bytes)| {
            item.payload == Some(former.checkpoint.payload)
                && item.statement.head().version.epoch() == former.version.epoch()
                && item.until_bytes.is_none_or(|bytes| *sent_bytes < bytes)
        })
    })
}

fn for_unmade<'a>(
    class: &'a Class,
    release: &Release,
    View { catalog, holdings, .. }: View<'_>,
) -> Option<&'a Release> {
    let unmade = class.work.unmade.iter().find(|id| **id == release.checkpoint.payload.id)?;
    class.donor(*unmade, &catalog.trust, holdings).filter(|donor| catalog.may_beam_former(class, donor))
}
