//! Which devices a staged release is for. Each device decides for itself, so nobody needs a list of them.

use alloc::borrow::ToOwned;
use alloc::collections::BTreeSet;
use alloc::format;
use alloc::string::{String, ToString};
use alloc::vec::Vec;
use core::fmt;
use core::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::ClassName;

/// The most groups that an audience may name.
pub const MAX_GROUPS: usize = 16;
/// Shares and draws are counted in hundredths of a percent.
const WHOLE: u16 = 10_000;

/// The devices whose draw lies in the share, and the members of the groups.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Audience {
    /// The part of the fleet that is chosen by its draws.
    pub share: Share,
    /// At most [`MAX_GROUPS`].
    pub groups: BTreeSet<GroupName>,
}

impl Audience {
    /// The whole fleet.
    pub const EVERYONE: Self = Self { share: Share(WHOLE), groups: BTreeSet::new() };

    /// Whether no device is left out.
    pub fn is_everyone(&self) -> bool {
        self.share.0 == WHOLE
    }

    /// Whether a device with this draw and these groups belongs to it.
    pub fn includes(&self, draw: Draw, groups: &BTreeSet<GroupName>) -> bool {
        draw.0 < self.share.0 || !self.groups.is_disjoint(groups)
    }

    /// The devices of both audiences.
    pub fn union(&self, other: &Self) -> Self {
        let both = Self { share: self.share.max(other.share), groups: &self.groups | &other.groups };
        if both.is_everyone() { Self::EVERYONE } else { both }
    }

    /// Whether it has every device that `other` could have.
    pub fn covers(&self, other: &Self) -> bool {
        self.is_everyone() || (self.share >= other.share && self.groups.is_superset(&other.groups))
    }
}

/// Text that names no audience, share or group.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum BadAudience {
    #[error(
        "{0:?} is not a stage: give a share from 0% to 100% with at most two decimals, such as 5% or 0.25%, or \
         group:NAME"
    )]
    Share(String),
    #[error(
        "{0:?} is not a group name: use 1 to 32 letters, digits, dots, dashes or underscores, \
         starting with a letter or digit"
    )]
    Group(String),
}

/// Reads `5%`, `group:NAME`, or several of these with commas between them.
impl FromStr for Audience {
    type Err = BadAudience;

    fn from_str(text: &str) -> Result<Self, BadAudience> {
        text.split(',').map(str::trim).try_fold(Self::default(), |audience, part| {
            Ok(audience.union(&match part.strip_prefix("group:") {
                Some(name) => Self { groups: [name.parse()?].into(), ..Self::default() },
                None => Self { share: part.parse()?, ..Self::default() },
            }))
        })
    }
}

impl fmt::Display for Audience {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let share = (self.share.0 > 0 || self.groups.is_empty()).then(|| self.share.to_string());
        let parts: Vec<_> = share.into_iter().chain(self.groups.iter().map(|name| format!("group:{name}"))).collect();
        f.pad(&parts.join(", "))
    }
}

/// A part of the fleet, from 0% to 100%.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u16")]
pub struct Share(u16);

impl Share {
    /// From 0 to 1.
    pub fn fraction(self) -> f64 {
        f64::from(self.0) / f64::from(WHOLE)
    }
}

/// From hundredths of a percent.
impl TryFrom<u16> for Share {
    type Error = BadAudience;

    fn try_from(hundredths: u16) -> Result<Self, BadAudience> {
        let too_large = || BadAudience::Share(Self(hundredths).to_string());
        (hundredths <= WHOLE).then_some(Self(hundredths)).ok_or_else(too_large)
    }
}

impl FromStr for Share {
    type Err = BadAudience;

    fn from_str(text: &str) -> Result<Self, BadAudience> {
        let read = || {
            let number = text.strip_suffix('%')?.trim_end();
            let (whole, decimals) = number.split_once('.').unwrap_or((number, ""));
            let has_digits = !(whole.is_empty() && decimals.is_empty());
            let decimals = decimals.trim_end_matches('0');
            let hundredths = format!("{whole}{decimals:0<2}");
            let is_plain = has_digits && decimals.len() <= 2 && hundredths.bytes().all(|byte| byte.is_ascii_digit());
            Self::try_from(hundredths.parse::<u16>().ok().filter(|_| is_plain)?).ok()
        };
        read().ok_or_else(|| BadAudience::Share(text.into()))
    }
}

impl fmt::Display for Share {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}%", f64::from(self.0) / 100.0)
    }
}

/// The number that a device draws once and keeps. A share that includes it is included by every larger one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "u64", into = "u64")]
pub struct Draw(u16);

impl Draw {
    /// Only a share of 100% includes this one, so it stands in for a draw that is not known.
    pub const LAST: Self = Self(WHOLE - 1);

    /// The smallest share that includes it.
    pub fn first_share(self) -> Share {
        Share(self.0 + 1)
    }
}

/// From a random number.
impl From<u64> for Draw {
    fn from(random: u64) -> Self {
        Self((random % u64::from(WHOLE)) as u16)
    }
}

impl From<Draw> for u64 {
    fn from(draw: Draw) -> Self {
        draw.0.into()
    }
}

/// The name of a group of devices. It is spelt as a class's name is.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct GroupName(String);

impl GroupName {
    /// The name as text.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for GroupName {
    type Error = BadAudience;

    fn try_from(name: String) -> Result<Self, BadAudience> {
        if name.parse::<ClassName>().is_ok_and(|class| class.list_of().is_none()) {
            Ok(Self(name))
        } else {
            Err(BadAudience::Group(name))
        }
    }
}

impl FromStr for GroupName {
    type Err = BadAudience;

    fn from_str(name: &str) -> Result<Self, BadAudience> {
        name.to_owned().try_into()
    }
}

impl fmt::Display for GroupName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn members(audience: &Audience) -> usize {
        (0..u64::from(WHOLE)).filter(|draw| audience.includes((*draw).into(), &BTreeSet::new())).count()
    }

    #[test]
    fn a_share_has_exactly_its_part_of_the_draws() {
        let shares = [("0%", 0), ("0.01%", 1), (".5%", 50), ("5 %", 500), ("12.500%", 1250), ("100%", 10_000)];
        for (text, count) in shares {
            assert_eq!(members(&text.parse().unwrap()), count, "{text}");
        }
    }

    #[test]
    fn what_could_be_misread_is_refused() {
        for text in ["", "5", "0.05", "%", ".%", "-5%", "+5%", "100.01%", "0.001%", "1e1%", "0,5%", "group:", "canary"]
        {
            assert!(text.parse::<Audience>().is_err(), "{text}");
        }
    }

    fn audiences() -> impl Strategy<Value = Audience> {
        (0..=WHOLE, groups()).prop_map(|(share, groups)| Audience { share: Share(share), groups })
    }

    fn groups() -> impl Strategy<Value = BTreeSet<GroupName>> {
        prop::collection::btree_set("[abc]".prop_map(GroupName), 0..3)
    }

    proptest! {
        #[test]
        fn widening_drops_no_device_and_adds_no_other(a in audiences(), b in audiences(), draw: u64, own in groups()) {
            let (both, has) = (a.union(&b), |audience: &Audience| audience.includes(draw.into(), &own));
            prop_assert_eq!(has(&both), has(&a) || has(&b));
            prop_assert!(both.covers(&a) && both.covers(&b));
            prop_assert_eq!(both.to_string().parse::<Audience>().unwrap(), both);
        }
    }
}
