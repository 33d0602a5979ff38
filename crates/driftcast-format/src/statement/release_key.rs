//! A key that a root lets sign releases: for which classes, and who holds it.

use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::{PublicKey, StatementError, require};
use crate::ClassName;

/// The most approvers that a panel may have.
pub const MAX_APPROVERS: usize = 16;
const MAX_NAME_BYTES: usize = 32;

/// Whether any two items are alike. A set would do as well, and adds 5 kB to a microcontroller's code.
pub(super) fn has_twins<T>(items: &[T], are_alike: impl Fn(&T, &T) -> bool) -> bool {
    items.iter().enumerate().any(|(place, item)| items[..place].iter().any(|earlier| are_alike(earlier, item)))
}

/// A key that may sign releases.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "(PublicKey, Vec<ClassName>)")]
pub struct ReleaseKey {
    /// Its public half.
    pub key: PublicKey,
    /// The classes that it may sign; all of them if empty. This alone decides which releases a device accepts.
    pub classes: Vec<ClassName>,
    /// Who signs with it. A root gives this in a field, where it differs from what [`Self::new`] assumes.
    #[serde(skip)]
    pub holder: Holder,
}

/// Who signs with a release key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Holder {
    /// The issuer's machines.
    Issuer,
    /// Another office, which may keep a log of its own.
    Delegate,
    /// Several people together. The issuer proposes, logs and sends what they sign.
    Panel(Panel),
}

/// People who each have a share of one key, which nobody has whole.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Panel {
    /// How many of them it takes to sign.
    pub threshold: u8,
    /// An approval names its approver by a place here.
    pub approvers: Vec<Approver>,
}

/// One person of a panel.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Approver {
    /// What the log calls them.
    pub name: String,
    /// Their personal key, which signs nothing that a device accepts.
    pub key: PublicKey,
}

impl ReleaseKey {
    /// The issuer's own key if `classes` is empty, and otherwise a delegate's.
    pub fn new(key: PublicKey, classes: Vec<ClassName>) -> Self {
        let holder = if classes.is_empty() { Holder::Issuer } else { Holder::Delegate };
        Self { key, classes, holder }
    }

    /// Whether it may sign the class.
    pub fn allows(&self, class: &ClassName) -> bool {
        self.allows_name(class.as_str())
    }

    pub(super) fn allows_name(&self, class: &str) -> bool {
        // Whoever may sign a list may sign both of its classes.
        let is_named = |name: &ClassName| name.as_str() == class;
        self.classes.is_empty()
            || self.classes.iter().any(|it| is_named(it) || it.urgent_part().as_ref().is_some_and(is_named))
    }

    /// Whether its releases may be missing from the issuer's log.
    pub fn is_delegated(&self) -> bool {
        self.holder == Holder::Delegate
    }

    /// Whether it is a delegate's key for the class.
    pub fn delegates(&self, class: &ClassName) -> bool {
        self.is_delegated() && self.allows(class)
    }

    /// The people who share it, if it is a panel's.
    pub fn panel(&self) -> Option<&Panel> {
        if let Holder::Panel(panel) = &self.holder { Some(panel) } else { None }
    }
}

impl From<(PublicKey, Vec<ClassName>)> for ReleaseKey {
    fn from((key, classes): (PublicKey, Vec<ClassName>)) -> Self {
        Self::new(key, classes)
    }
}

impl Panel {
    /// Checks the threshold, and that nobody counts twice.
    pub fn validate(&self) -> Result<(), StatementError> {
        let count = self.approvers.len();
        require(count <= MAX_APPROVERS, "a panel has at most 16 approvers")?;
        let fits = (2..=count).contains(&self.threshold.into());
        require(fits, "a panel's threshold must be from 2 to the number of its approvers")?;
        let are_alike = |a: &Approver, b: &Approver| a.name == b.name || a.key == b.key;
        require(!has_twins(&self.approvers, are_alike), "two approvers have the same name or the same key")?;
        let is_plain = |Approver { name, .. }: &Approver| {
            (1..=MAX_NAME_BYTES).contains(&name.len())
                && name.chars().all(|c| c.is_alphanumeric() || "._-@".contains(c))
        };
        require(
            self.approvers.iter().all(is_plain),
            "an approver's name is 1 to 32 bytes of letters, digits and . _ - @",
        )
    }

    /// The place of the approver whose personal key this is.
    pub fn place_of(&self, key: PublicKey) -> Option<u8> {
        self.approvers.iter().position(|approver| approver.key == key).map(|place| place as u8)
    }

    /// The names of the approvers at these places.
    pub fn names(&self, places: impl IntoIterator<Item = u8>) -> Vec<String> {
        places.into_iter().filter_map(|place| Some(self.approvers.get(usize::from(place))?.name.clone())).collect()
    }
}
