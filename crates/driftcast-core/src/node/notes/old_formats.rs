//! Reads the notes of formats 1 to 3. The next save replaces them.

use super::{Dates, Notes};
use crate::node::clock::{Earliest, LoneStep, SavedClock, Signed};
use crate::node::witnesses::Record;
use crate::{Timestamp, encoding};

/// A clock's boot, uptime, wall time and kept time, whether it was timed, and its signed time.
type OldClock = (Option<u64>, i64, i64, i64, bool, Option<(i64, Timestamp)>);

pub fn read(format: u8, mut body: &[u8]) -> Option<Notes> {
    match format {
        1 => format_1(body),
        2 => format_2(body),
        3 => Some(Notes { rumours: encoding::take(&mut body)?, ..format_2(body)? }),
        _ => None,
    }
}

/// It saved how far the wall clock was behind, the time reached, and last a margin if it had one.
fn format_1(mut body: &[u8]) -> Option<Notes> {
    let (behind_ms, reached_ms, heartbeat, confirmed): (i64, i64, _, _) = encoding::take(&mut body)?;
    let margin_ms: u32 = encoding::take(&mut body).unwrap_or(0);
    let is_timed = margin_ms != u32::MAX;
    let kept_ms = reached_ms.checked_add(if is_timed { margin_ms.into() } else { 0 })?;
    let clock = Some(clock_of((None, 0, reached_ms.checked_sub(behind_ms)?, kept_ms, is_timed, None)));
    Some(Notes { clock, heartbeat, confirmed, ..Notes::default() })
}

/// It kept nine of the clock's numbers among the heartbeats' dates, under the highest dates that there are.
fn format_2(mut body: &[u8]) -> Option<Notes> {
    let (clock, heartbeat, confirmed, heard, heartbeats_heard): (Option<OldClock>, _, _, _, Dates) =
        encoding::take(&mut body)?;
    let lone_step = if body.is_empty() { LoneStep::None } else { encoding::take(&mut body)? };
    let twin_root = if body.is_empty() { None } else { Some(encoding::decode(body)?) };
    let entry = |place: usize| Some(heartbeats_heard.iter().find(|(date, _)| date.0 == u64::MAX - place as u64)?.1);
    let [epoch, hardware_lead_ms, on_hardware, served_ms, last_ms, believed_ms, highest_ms, issued_ms] =
        std::array::from_fn(|place| Some(entry(place + 1)?.0 as i64));
    let proven_ms = entry(0).map(|proof| proof.unix_ms());
    let clock = clock.map(|old| SavedClock { lone_step, proven_ms, hardware_lead_ms, ..clock_of(old) });
    let signed = || Some(Signed { last_ms: last_ms?, believed_ms: believed_ms?, highest_ms: highest_ms? });
    let saved = Earliest { served_ms, signed: signed(), issued_ms, rests_on_hardware: on_hardware.is_some() };
    let earliest = epoch.and_then(|epoch| Some(Record { epoch: epoch.try_into().ok()?, saved }));
    Some(Notes { clock, heartbeat, confirmed, heard, heartbeats_heard, earliest, twin_root, rumours: Vec::new() })
}

fn clock_of((boot, uptime_ms, wall_ms, kept_ms, is_timed, signed): OldClock) -> SavedClock {
    let (lone_step, is_set_back, proven_ms, hardware_lead_ms) = (LoneStep::None, false, None, None);
    SavedClock {
        boot,
        uptime_ms,
        wall_ms,
        kept_ms,
        is_timed,
        signed,
        lone_step,
        is_set_back,
        added_ms: 0,
        proven_ms,
        hardware_lead_ms,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What 0.2.0 saved when it imported a scheduled release, at about [`SAVED_MS`].
    const NOTES: &str = "a15d53aeccf9aae2020101cdeff6899ab6b1a17388f97afeb6b8dddf68fcb6b8dddf68010190b6b8dddf68f4b5bcb19e05\
        0101611e00000023001fbe77c99a8fbb00e37168841d0cbb6dfc50397265a43a1b6207fa5cb86c308a98d8a38948e35891e61d02de25148210bb\
        acb1c9daaec593564ed39bc46b5c0bf4b5bcb19e25f4b5bcb19e05011d6f9f62840187428fc522803d31011d6f9f62b2b5bcb19e25f4b5bcb19e\
        05011d6f9f6201b2b5bcb19e05f9b5bcb19e0507f4b5bcb19e05f9b5bcb19e05ffffffffffffffffff01f4b5bcb19e05feffffffffffffffff01\
        01faffffffffffffffff01889bdceeaf34f9ffffffffffffffff01889bdceeaf34f8ffffffffffffffff01889bdceeaf34f7ffffffffffffffff\
        01f495dceeaf34";
    const SAVED_MS: i64 = 1_799_555_059_150;

    #[test]
    fn the_times_that_format_2_kept_among_its_dates_survive_the_next_save() {
        let old = Notes::from_bytes(&hex::decode(NOTES).unwrap()).unwrap();
        let (Record { epoch, saved }, clock) = old.earliest().unwrap();
        let Signed { last_ms, believed_ms, highest_ms } = saved.signed.unwrap();
        for time_ms in [last_ms, believed_ms, highest_ms, saved.issued_ms.unwrap(), clock.proven_ms.unwrap()] {
            assert!((0..1000).contains(&(SAVED_MS - time_ms)), "{time_ms}");
        }
        assert_eq!((epoch, saved.served_ms, saved.rests_on_hardware, clock.hardware_lead_ms), (1, None, false, None));
        assert!(saved.issued_ms < Some(last_ms) && old.heartbeat.is_some() && old.confirmed.len() == 1);
        assert_eq!(Notes::from_bytes(&old.to_bytes()), Some(old));
    }
}
