//! Keeps a spent budget's share for the urgent releases that it was opened for.
//!
//! The meter cannot tell whom a frame is for, so several releases draw on the share alike. On a wire each stops with its
//! request. A beam would repeat one until the others had nothing left.

use super::Programme;
use crate::Version;
use crate::node::link::{Allowance, LinkConfig, Share, Traffic, advert};

/// What one programme has had of the beam, and may still count on.
#[derive(Clone, Copy, Default)]
pub struct Reservation {
    sent_bytes: u64,
    kept_bytes: u64,
}

impl Reservation {
    pub fn spend(&mut self, bytes: u64) {
        (self.sent_bytes, self.kept_bytes) = (self.sent_bytes + bytes, self.kept_bytes.saturating_sub(bytes));
    }
}

/// Divides the share among the newest payloads of its versions, shortest first. Each that it can finish is kept
/// twice its bytes, since some are lost, and then a few frames more.
pub fn grant(programmes: &mut [Programme], allowance: Allowance, config: &LinkConfig) {
    if allowance.share.bytes == 0 {
        return;
    }
    let mut free_bytes = allowance.share.bytes.saturating_sub(kept_bytes(programmes));
    let is_owner =
        |it: &&mut Programme| it.urgent >= allowance.share.from && it.item.traffic == Traffic::Urgent && !it.is_root();
    let mut owners: Vec<_> = programmes.iter_mut().filter(is_owner).collect();
    owners.dedup_by(|older, newer| older.item.statement == newer.item.statement);
    owners.sort_by_key(|it| it.item.need_bytes);
    for spare_bytes in [0, config.brief_bytes()] {
        for Programme { item, reservation, .. } in &mut owners {
            if item.need_bytes <= reservation.sent_bytes + reservation.kept_bytes + free_bytes {
                let due_bytes = 2 * item.need_bytes + spare_bytes;
                let more_bytes =
                    due_bytes.saturating_sub(reservation.sent_bytes + reservation.kept_bytes).min(free_bytes);
                (reservation.kept_bytes, free_bytes) = (reservation.kept_bytes + more_bytes, free_bytes - more_bytes);
            }
        }
    }
}

/// Tells which of `programmes` the budget has room for. Nothing is of use without the roots, so no reservation holds
/// those up.
pub fn judge(
    programmes: &[Programme],
    allowance: Allowance,
    config: LinkConfig,
) -> impl Fn(&Programme) -> bool + use<> {
    let urgent_bytes = allowance.urgent_bytes.saturating_sub(kept_bytes(programmes));
    // A release whose payload has yet to come can make no reservation, so the earlier ones have only theirs.
    let awaited = programmes.iter().filter(|it| allowance.share.bytes > 0 && it.urgent == Version::NONE);
    let awaited = awaited.filter_map(|it| Some(advert::lead_of(&it.item.statement.head())?.1));
    let from = awaited.fold(allowance.share.from, Version::max);
    move |programme| {
        let share =
            if programme.reservation.sent_bytes > 0 { Share { from, ..allowance.share } } else { allowance.share };
        let left = if programme.is_root() { allowance } else { Allowance { urgent_bytes, share, ..allowance } };
        // Each start would spend an unsaved reserve again, so it pays only for what it can finish, and to announce the rest.
        let can_finish =
            programme.item.need_bytes.saturating_sub(programme.reservation.sent_bytes) <= left.urgent_bytes;
        let statement_bytes =
            programme.item.statement.pieces().iter().map(|piece| piece.len() + config.mtu).sum::<usize>();
        let is_news = programme.reservation.sent_bytes < statement_bytes as u64;
        let traffic = Traffic::of(can_finish || is_news || !allowance.is_unsaved);
        programme.reservation.kept_bytes > 0 || config.permits(left.for_version(programme.urgent), traffic)
    }
}

fn kept_bytes(programmes: &[Programme]) -> u64 {
    programmes.iter().map(|programme| programme.reservation.kept_bytes).sum()
}
