//! A release of Driftcast itself, as a root names the oldest one in its fleet.

use alloc::vec::Vec;
use core::fmt;
use core::str::FromStr;

use serde::{Deserialize, Serialize};

/// A major and a minor version. Programs that share both read the same forms.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Program(u8, u8);

impl Program {
    /// The oldest that can share a fleet with this one, and the oldest in a fleet whose root names none.
    pub const V0_2: Self = Self(0, 2);
    /// The first that reads lists.
    pub const V0_3: Self = Self(0, 3);
    /// The one whose forms this program reads.
    pub const NEWEST: Self = Self::V0_3;
}

impl Default for Program {
    fn default() -> Self {
        Self::V0_2
    }
}

impl fmt::Display for Program {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}.{}", self.0, self.1)
    }
}

/// The text is not a version that this program can share a fleet with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the oldest program must be a version of Driftcast from {} to {}", Program::V0_2, Program::NEWEST)]
pub struct UnknownProgram;

impl FromStr for Program {
    type Err = UnknownProgram;

    /// Takes `0.2`, or a whole version such as `0.2.0`.
    fn from_str(text: &str) -> Result<Self, UnknownProgram> {
        let numbers: Option<Vec<u8>> = text.split('.').map(|part| part.parse().ok()).collect();
        let Some(&[major, minor] | &[major, minor, _]) = numbers.as_deref() else { return Err(UnknownProgram) };
        Some(Self(major, minor)).filter(|it| (Self::V0_2..=Self::NEWEST).contains(it)).ok_or(UnknownProgram)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_versions_that_can_share_a_fleet_with_this_one_are_read() {
        assert_eq!("0.2.0".parse(), Ok(Program::V0_2));
        assert_eq!(Program::NEWEST.to_string().parse(), Ok(Program::NEWEST));
        for text in ["", "2", "0.1", "0.2.0.0", "0.200", "9.9", "0.x", "0.3."] {
            assert_eq!(text.parse::<Program>(), Err(UnknownProgram), "{text}");
        }
    }
}
