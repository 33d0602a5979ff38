//! Whether a link's budget is large enough to bring a small revocation within ten minutes.

use driftcast_core::budget::least_bytes_per_day;

use crate::link::control::{FRAME_BYTES, HEADER_BYTES, REPLY_BYTES};
use crate::link::{Direction, LinkSpec, Medium};

/// A NAT that keeps an entry for this long keeps it from one poll of a spent budget to the next.
const LASTING_NAT_US: u64 = 360_000_000;
/// A poll from a new port, with its challenge, echo, second poll and reply.
const HANDSHAKE_BYTES: usize = 265;
/// A request for a mirror's head and a `304`, on a connection that is still open.
const MIRROR_POLL_BYTES: usize = 360;
/// The size that is named is rounded up to this.
const STEP_BYTES: u64 = 10_000;

/// What to tell the operator, if it is not.
pub fn warning(spec: &LinkSpec, frame_bytes: usize) -> Option<String> {
    let poll_bytes = match &spec.medium {
        _ if spec.direction == Direction::Receive => return None,
        _ if !spec.fetches() => 0,
        Medium::Udp { peers, .. } if spec.nat_us < LASTING_NAT_US => peers.len() * HANDSHAKE_BYTES,
        Medium::Udp { peers, .. } => peers.len() * (FRAME_BYTES + REPLY_BYTES + 2 * HEADER_BYTES),
        _ => MIRROR_POLL_BYTES,
    };
    let least_bytes = least_bytes_per_day(poll_bytes, frame_bytes).next_multiple_of(STEP_BYTES);
    (spec.budget_bytes_per_day? < least_bytes).then(|| {
        let size = least_bytes / 1_000;
        format!("its budget is so small that a revocation can take over ten minutes; give it budget={size}kB or more")
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_budget_that_is_too_small_is_told_a_size_that_is_not() {
        for (link, least_kb) in [
            ("udp://[::]:0?peer=a:1", 350),
            ("udp://[::]:0?peer=a:1&peer=b:1", 680),
            ("udp://[::]:0?peer=a:1&nat=10m", 170),
            ("udp://[::]:0?peer=a:1&direction=send", 170),
            ("https://example.net/fleet?poll=60s", 470),
        ] {
            let warning = |kb| warning(&format!("{link}&budget={kb}kB").parse().unwrap(), 1_448);
            assert!(warning(least_kb - 1).is_some_and(|it| it.contains(&format!("budget={least_kb}kB"))), "{link}");
            assert_eq!(warning(least_kb), None, "{link}");
        }
    }
}
