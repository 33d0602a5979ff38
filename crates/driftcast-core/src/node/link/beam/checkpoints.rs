//! A beam may send a [donor](Class::donor)'s checkpoint in place of a release's own. The steps lead on from either.
//!
//! It goes on with one that has been replaced until those who began it are done. Otherwise a class that moves its
//! checkpoint faster than the beam sends it would never reach a newcomer.

use super::item::{Item, Sent};
use crate::node::catalog::Class;
use crate::node::link::View;
use crate::statement::Release;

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
