//! A *unit* is all that one group of listeners lacks of a release: its statement, and some bytes of each of its payloads.
//! The parts are of no use without each other, so a beam [ranks](super::ranking) whole units.
//!
//! The *bare airtime* of some bytes is the time that they would take on the whole beam, without proofs or losses.

/// The contact after which a device is promised the latest version.
pub const PROMISE_S: f64 = 600.0;
/// Minimum shares are granted to routine units that take at most this much bare airtime between them.
pub const ROOM_S: f64 = PROMISE_S / 2.0;
/// A minimum share is this many times the bare airtime, which allows for proofs, repeated statements and the mean loss.
const MARGIN: f64 = 1.7;
/// This much of that margin is for statements and anchors.
const OPENINGS_MARGIN: f64 = 0.3;
/// A minimum share also allows for chance in what is lost, by this many times the square root of the number of frames.
const DEVIATIONS: f64 = 7.0;
/// For that allowance, each frame is taken to last at least this long.
const LEAST_FRAME_S: f64 = 0.5;
/// Symbols are of no use without a statement and an anchor, and a listener may come for only a minute at a time. So a
/// minimum share pays for those two at least this often, however few symbols are needed.
pub const OPENING_GAP_S: f64 = 50.0;
/// This part of a large need's minimum share brings it in ten minutes to a listener who loses nothing.
const LOSSLESS_PART: f64 = 0.7;
/// A small need's minimum share is mostly an allowance for chance, so this many times the minimum share brings it in
/// about two minutes.
const SMALL_CHANGE_FACTOR: f64 = 4.0;
/// No item is raised above this share for the sake of a small change.
const MOST_FOR_CHANGE: f64 = 0.1;

/// What a unit has to do with a revocation. The first goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    /// It is the least that brings a revocation which is news, so nearly everyone who lacks that needs it.
    Own,
    /// It brings such a revocation to listeners who have also missed what came just before it.
    OnTheWay,
    /// It brings a revocation that is no longer news, or brings one to the few who are far behind.
    Distant,
    Routine,
}

/// How much a group of listeners lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lack {
    /// A release that is so new that most of a fleet may lack it.
    News,
    /// The last few changes of a class.
    Changes,
    /// Older steps, or a whole bundle.
    Backlog,
}

/// Listeners who lack the same bytes.
#[derive(Clone, Copy, Debug)]
pub struct Group {
    pub rank: Rank,
    pub lack: Lack,
    /// About how many of them there are. It is 1 for the newest revocation, and for a new routine release.
    pub weight: f64,
    /// A shorter wait would gain them nothing that matters.
    pub least_wait_s: f64,
    /// Whether the revocation of their class is within its promised time.
    pub is_young: bool,
    /// Whether that revocation is [pressing](super::urgency::Urgency::is_pressing).
    pub is_pressing: bool,
    /// Whether they lack what most listeners lack of their release.
    pub is_typical: bool,
    /// Whether they have their minimum shares even if other news does not fit.
    pub is_promised: bool,
}

/// The listeners who are far behind or new. No routine group weighs less, however old its release is.
pub const BACKLOG: Group = Group {
    rank: Rank::Routine,
    lack: Lack::Backlog,
    weight: 0.03,
    least_wait_s: 10.0,
    is_young: false,
    is_pressing: false,
    is_typical: false,
    is_promised: false,
};

/// What a group lacks of one item.
#[derive(Clone, Copy, Debug, Default)]
pub struct Need {
    /// The item's place among the shares.
    pub item: usize,
    pub bytes: u64,
    /// The bare airtime of those, with one statement.
    pub airtime_s: f64,
    /// The airtime of a statement or of one symbol, whichever is longer.
    pub frame_s: f64,
    /// The airtime of the statement and the anchor that symbols need. It is zero for a statement alone.
    pub opening_s: f64,
}

#[derive(Clone, Debug)]
pub struct Unit {
    pub group: Group,
    pub needs: Vec<Need>,
    /// The bare airtime of all that the group lacks, including what only another sender or the fountain brings.
    pub airtime_s: f64,
}

/// Listeners who wait for a revocation or a young root. They are given what minimum shares leave.
#[derive(Clone, Copy, Debug)]
pub struct Waiting {
    pub group: Group,
    pub need: Need,
    /// The most of the beam that they may have beyond their minimum share.
    pub most_share: f64,
}

impl Group {
    /// Whether they need their unit for a revocation that is news.
    pub fn has_claim(&self) -> bool {
        self.rank <= Rank::OnTheWay
    }
}

impl Need {
    /// The share that brings it within the promised time.
    pub fn min_share(&self) -> f64 {
        let deviation_s = (self.airtime_s * self.frame_s.max(LEAST_FRAME_S)).sqrt();
        let more_openings_s = self.opening_s * PROMISE_S / OPENING_GAP_S - OPENINGS_MARGIN * self.airtime_s;
        (MARGIN * self.airtime_s + DEVIATIONS * deviation_s + more_openings_s.max(0.0)) / PROMISE_S
    }

    /// The share that does so for a listener who loses nothing.
    pub fn lossless_share(&self) -> f64 {
        LOSSLESS_PART * self.min_share()
    }

    /// What brings a small need in about two minutes.
    pub fn quick_share(&self) -> f64 {
        (SMALL_CHANGE_FACTOR * self.min_share()).min(MOST_FOR_CHANGE)
    }

    /// The share beyond which no listener of `group` would notice a gain.
    pub fn ample_share(&self, group: &Group) -> f64 {
        self.airtime_s / group.least_wait_s
    }
}

impl Unit {
    pub fn of(group: Group, need: Need) -> Self {
        Self { group, needs: vec![need], airtime_s: need.airtime_s }
    }

    /// Whether it alone leaves the margins that ten minutes need.
    pub fn fits(&self) -> bool {
        self.airtime_s <= ROOM_S
    }

    pub fn is_news(&self) -> bool {
        self.group.lack == Lack::News
    }

    /// Its needs that are small changes.
    pub fn small_changes(&self) -> impl Iterator<Item = &Need> {
        self.needs.iter().filter(|need| self.group.lack != Lack::Backlog && need.min_share() < MOST_FOR_CHANGE)
    }
}
