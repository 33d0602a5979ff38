//! The small value types that name things and tell the time.

use alloc::collections::BTreeSet;
use alloc::format;
use alloc::string::String;
use alloc::sync::Arc;
use core::fmt;
use core::ops::Add;
use core::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::hash;

/// What follows a list's name in the name of its second class. No other class has a plus sign, so none can be taken for it.
const URGENT_PART: &str = "+urgent";

/// The name of a class of bundles. It is always safe as a file name, a URL path segment and a metric label.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct ClassName(Arc<str>);

/// Text that may not name a class.
#[derive(Debug, thiserror::Error)]
#[error(
    "{0:?} is not a class name: use 1 to 32 letters, digits, dots, dashes or underscores, \
     starting with a letter or digit"
)]
pub struct BadClassName(String);

impl ClassName {
    /// The name as text.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// The short form that frames and heartbeats use.
    pub fn id(&self) -> ClassId {
        ClassId::of(self.as_str())
    }

    /// The class that carries the urgent changes of a list with this name. It is `None` if no list can have the name.
    pub fn urgent_part(&self) -> Option<Self> {
        format!("{self}{URGENT_PART}").parse().ok()
    }

    /// Whether a device that takes `names` takes this class. Taking a list is taking both of its classes.
    pub fn is_among(&self, names: &BTreeSet<Self>) -> bool {
        names.contains(self) || self.list_of().is_some_and(|list| names.contains(&list))
    }

    /// The name that people know it by. Both classes of a list have the list's.
    pub fn shown(&self) -> &str {
        self.0.strip_suffix(URGENT_PART).unwrap_or(&self.0)
    }

    /// The list whose urgent changes this class carries, if it is such a class.
    pub fn list_of(&self) -> Option<Self> {
        self.0.strip_suffix(URGENT_PART).map(|list| Self(list.into()))
    }
}

impl FromStr for ClassName {
    type Err = BadClassName;

    fn from_str(name: &str) -> Result<Self, BadClassName> {
        let starts_well = name.bytes().next().is_some_and(|first| first.is_ascii_alphanumeric());
        let stem = name.strip_suffix(URGENT_PART).unwrap_or(name);
        let safe = stem.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte));
        if starts_well && safe && name.len() <= 32 { Ok(Self(name.into())) } else { Err(BadClassName(name.into())) }
    }
}

impl TryFrom<String> for ClassName {
    type Error = BadClassName;

    fn try_from(name: String) -> Result<Self, BadClassName> {
        name.parse()
    }
}

impl From<ClassName> for String {
    fn from(name: ClassName) -> Self {
        name.as_str().into()
    }
}

impl fmt::Display for ClassName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

/// Stands for a class name in adverts and heartbeats. An issuer refuses a second name with the same id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClassId(pub [u8; 4]);

impl ClassId {
    #[doc(hidden)]
    pub fn of(name: &str) -> Self {
        Self(hash::cut(&[b"driftcast class\0", name.as_bytes()]))
    }
}

/// `epoch * 2^40 + counter`, so that a new epoch outranks whatever an older key signed. Zero means "none".
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version(pub u64);

impl Version {
    /// Lower than any release.
    pub const NONE: Self = Self(0);
    /// The highest counter of an epoch.
    pub const MAX_COUNTER: u64 = (1 << 40) - 1;

    /// A counter over [`Self::MAX_COUNTER`] is clamped, so it cannot spill into the epoch.
    pub fn new(epoch: u32, counter: u64) -> Self {
        Self(u64::from(epoch) << 40 | counter.min(Self::MAX_COUNTER))
    }

    /// The epoch of the root whose key signed it.
    pub fn epoch(self) -> u32 {
        (self.0 >> 40) as u32
    }

    /// Its place within the epoch. It is not a time.
    pub fn counter(self) -> u64 {
        self.0 & Self::MAX_COUNTER
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A signed time, in centiseconds since 1970.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Timestamp(pub u64);

impl Timestamp {
    /// A time before 1970 becomes 1970.
    pub fn from_unix_ms(ms: i64) -> Self {
        Self(ms.max(0) as u64 / 10)
    }

    /// Milliseconds since 1970, clamped so that sums cannot overflow.
    pub fn unix_ms(self) -> i64 {
        self.0.min(Version::MAX_COUNTER) as i64 * 10
    }
}

/// Microseconds on a clock that never steps. Its zero is the driver's choice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Uptime(pub u64);

impl Uptime {
    /// Microseconds since `earlier`, or zero if it is not earlier.
    pub fn since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }

    /// The time `micros` earlier, or the start if there was no such time.
    #[doc(hidden)]
    pub fn earlier_by(self, micros: u64) -> Self {
        Self(self.0.saturating_sub(micros))
    }
}

impl Add<u64> for Uptime {
    type Output = Self;

    fn add(self, micros: u64) -> Self {
        Self(self.0.saturating_add(micros))
    }
}

/// Both clocks, read at one moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// It includes time spent suspended.
    pub uptime: Uptime,
    /// Milliseconds since 1970. It may be wrong, and may step.
    pub wall_ms: i64,
    /// Whether the system says that the wall clock is synchronised to a time source.
    pub wall_trusted: bool,
}

/// What the system says about how its wall clock came through the last boot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Boot {
    /// Differs from one boot to the next. Without it, the wall clock is taken to have run while the node did not.
    pub id: Option<u64>,
    /// Whether a hardware clock keeps the time while the power is off.
    pub has_hardware_clock: bool,
    /// How far that clock is ahead of the wall clock. It falls if the wall clock alone is set forward.
    pub hardware_lead_ms: i64,
}
