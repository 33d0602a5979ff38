//! What a driver tells the node about a link, and what the node tells it about a frame.

use serde::{Deserialize, Serialize};

use super::tuning::SHORT_FRAMES;
use crate::{MIN_MTU, Version};

/// Timers scale with the longest frame, so a frame over the usual size may take no longer than this.
const JUMBO_US: u64 = 5000;
const ETHERNET_UDP_BYTES: u64 = 1472;

/// Names one of a node's links.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LinkId(pub u32);

/// Who can hear a link's frames, and who can send them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum LinkKind {
    /// A broadcast medium, on which anyone may come and go and anyone may claim to be anyone.
    Shared,
    /// One peer, in both directions.
    Wire,
    /// A beam, seen from its sender.
    SendOnly,
    /// A beam, seen from a listener.
    ReceiveOnly,
}

/// A link's ceilings. What it really does is measured.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkConfig {
    /// Who is at the other end.
    pub kind: LinkKind,
    /// The most to send, in bits a second.
    pub rate_bps: u64,
    /// The largest frame to send. Anything below [`MIN_MTU`] is raised to it.
    pub mtu: usize,
    /// Bytes of airtime that each frame costs on top of its length.
    pub frame_overhead: usize,
}

/// What a driver has measured of a link. The rate and the round trip set timers only: the driver does the pacing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Path {
    /// The rate at which frames arrive, in bits a second. On a shared link it may be above [`LinkConfig::rate_bps`].
    pub rate_bps: Option<u64>,
    /// From sending a frame to hearing an answer.
    pub round_trip_us: Option<u64>,
    /// The largest frame that gets through. It replaces [`LinkConfig::mtu`].
    pub mtu: Option<usize>,
}

/// What a wire leaves unsent, since its driver has a cheaper way to do the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Quiet {
    /// New heartbeats, unless the peer asks for one or has lost its minimum share.
    pub heartbeats: bool,
    /// The reports of an end that has no news and waits for nothing. The driver must know that the peer is still there.
    pub reports: bool,
    /// What another wire's peer has pushed. The driver must find out whether this wire's peer has it too.
    pub pushed_news: bool,
    /// The repeats that a wire with a budget leaves out. The driver knows that the peer pays for them.
    pub repeats: bool,
}

/// What an operator knows of a beam's listeners. By default it serves them all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Listeners {
    /// They got their first bundles elsewhere, so a checkpoint goes out only while no patch leads to its class's newest
    /// version. Revocations then have the newcomers' minimum shares, which can be over half of a slow beam. It is off
    /// because a device that is new or wiped would never get a bundle from the beam. See `journal/beam-priorities.md`.
    pub are_enrolled: bool,
    /// They are sent only plain statements and symbols, which is the least that a receiver of another make must read. It is
    /// off because revocations take a quarter longer without capsules, and a beam of many classes can miss the ten minutes
    /// without a fountain. See `journal/beam-priorities.md` and `journal/beam-fountain.md`.
    pub are_plain: bool,
}

/// The bytes that a link's budget has left, to send and to ask for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Allowance {
    /// For any traffic.
    pub ordinary_bytes: u64,
    /// For [`Traffic::Urgent`]. It includes the other.
    pub urgent_bytes: u64,
    /// While the budget holds ordinary data back: what is left for the short reports that find urgent releases.
    pub upkeep_bytes: Option<u64>,
    /// Whether the rest of that should be kept for answering a neighbour.
    pub is_upkeep_scarce: bool,
    /// Whether a restart would forget what is spent now.
    pub is_unsaved: bool,
    /// The part of `urgent_bytes` that old urgent versions may not have.
    pub share: Share,
    /// The part of `urgent_bytes` that is kept for payloads which they can finish. It includes the share.
    pub kept_bytes: u64,
    /// The part of `ordinary_bytes` that an ordinary payload may have if they cannot finish it.
    pub long_bytes: u64,
    /// What the revocations of classes that the device does not take may have in all.
    pub spare_bytes: u64,
    /// The pause after each byte of a [probe](Traffic::Probe), or `None` while none can be paid for.
    pub probe_us_per_byte: Option<u64>,
}

/// Urgent bytes that are kept from old versions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    /// The lowest urgent version that may spend them.
    pub from: Version,
    /// What is left.
    pub bytes: u64,
}

impl Share {
    /// Nothing is kept.
    pub const NONE: Self = Self { from: Version::NONE, bytes: 0 };
}

/// What an asker lacks of one payload.
#[derive(Clone, Copy)]
pub(super) struct Need {
    /// The urgent version that it leads to.
    pub urgent: Version,
    /// Without headers, proofs or losses.
    pub bytes: u64,
}

/// What a frame is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Traffic {
    /// A try to reach a silent peer, or one that has often been made in vain. These have a share of their own.
    Probe,
    /// The rest of a try, such as an echo. It may overdraw that share by a frame, or the try would have been in vain.
    Sequel,
    /// Anything else.
    Ordinary,
    /// A root, a release with an urgent version, that release's symbols, or a report that leads to them.
    /// A frame that was received counts only if it was new and passed its check.
    Urgent,
}

impl Allowance {
    /// A link with no budget.
    pub const UNLIMITED: Self = Self {
        ordinary_bytes: u64::MAX,
        urgent_bytes: u64::MAX,
        upkeep_bytes: None,
        is_upkeep_scarce: false,
        is_unsaved: false,
        share: Share::NONE,
        kept_bytes: 0,
        long_bytes: u64::MAX,
        spare_bytes: u64::MAX,
        probe_us_per_byte: Some(0),
    };

    /// The pause to keep after a probe that cost so many bytes. It grows as their share is used, so that any number of
    /// peers share that evenly.
    pub fn probe_gap_us(&self, bytes: usize) -> Option<u64> {
        self.probe_us_per_byte.map(|each_us| each_us.saturating_mul(bytes as u64))
    }

    pub(super) fn is_metered(&self) -> bool {
        self.urgent_bytes < u64::MAX
    }

    /// The same, for a turn that only [`Traffic::Urgent`] may take.
    pub fn urgent_only(self) -> Self {
        Self { ordinary_bytes: 0, long_bytes: 0, urgent_bytes: self.bytes(Traffic::Urgent), ..self.without_upkeep() }
    }

    /// The same, for what leads to this urgent version.
    pub(super) fn for_version(self, urgent: Version) -> Self {
        let kept_bytes = if urgent < self.share.from { self.share.bytes } else { 0 };
        Self { urgent_bytes: self.urgent_bytes.saturating_sub(kept_bytes), ..self }
    }

    /// The same, for one payload. One that is too large would empty the reserve, and be finished no sooner for it.
    pub(super) fn for_need(self, need: Need) -> Self {
        let own = self.for_version(need.urgent);
        let kept_bytes = if self.can_finish(need) { 0 } else { self.kept_bytes };
        let unkept_bytes = self.urgent_bytes.saturating_sub(kept_bytes);
        let ordinary_bytes = if kept_bytes == 0 { own.ordinary_bytes } else { own.ordinary_bytes.min(unkept_bytes) };
        Self { urgent_bytes: own.urgent_bytes.min(unkept_bytes), ordinary_bytes, ..own }
    }

    /// What a longer payload may spend before a `shorter` is finished. That is left twice its bytes, since some are
    /// lost, and room to ask again for its last symbols.
    pub(super) fn spare_beside(self, shorter: Need, longer: Need, config: &LinkConfig) -> u64 {
        let left_bytes = 2 * shorter.bytes + config.brief_bytes().min(longer.bytes / 2);
        let own_bytes = self.for_version(shorter.urgent).bytes(Traffic::Urgent);
        if self.can_finish(shorter) { own_bytes.saturating_sub(left_bytes) } else { u64::MAX }
    }

    fn can_finish(self, need: Need) -> bool {
        need.bytes <= self.for_version(need.urgent).bytes(Traffic::Urgent)
    }

    pub(super) fn without_upkeep(self) -> Self {
        Self { upkeep_bytes: self.upkeep_bytes.map(|_| 0), ..self }
    }

    /// What this kind of traffic may have.
    pub fn bytes(&self, traffic: Traffic) -> u64 {
        match traffic {
            Traffic::Probe | Traffic::Sequel | Traffic::Ordinary => self.ordinary_bytes,
            Traffic::Urgent => self.urgent_bytes.max(self.ordinary_bytes),
        }
    }
}

impl Traffic {
    /// Urgent, or else ordinary.
    pub fn of(is_urgent: bool) -> Self {
        if is_urgent { Self::Urgent } else { Self::Ordinary }
    }
}

impl LinkConfig {
    pub(super) fn within_limits(self) -> Self {
        let mtu = self.mtu.min(self.bytes_in(JUMBO_US).max(ETHERNET_UDP_BYTES) as usize).max(MIN_MTU);
        Self { rate_bps: self.rate_bps.max(1), mtu, ..self }
    }

    pub(crate) fn airtime_us(&self, len: usize) -> u64 {
        ((len + self.frame_overhead) as u64 * 8_000_000).div_ceil(self.rate_bps)
    }

    pub(crate) fn bytes_in(&self, micros: u64) -> u64 {
        (u128::from(self.rate_bps) * u128::from(micros) / 8_000_000) as u64
    }

    /// The most that a few frames hold.
    pub(super) fn brief_bytes(&self) -> u64 {
        SHORT_FRAMES * self.mtu as u64
    }

    /// The least pressing traffic of which the allowance has room for a full frame.
    pub(super) fn least_permitted(&self, allowance: Allowance) -> Option<Traffic> {
        [Traffic::Ordinary, Traffic::Urgent].into_iter().find(|traffic| self.permits(allowance, *traffic))
    }

    /// Whether the allowance has room for a full frame of this traffic.
    pub(super) fn permits(&self, allowance: Allowance, traffic: Traffic) -> bool {
        allowance.bytes(traffic) >= (self.mtu + self.frame_overhead) as u64
    }
}
