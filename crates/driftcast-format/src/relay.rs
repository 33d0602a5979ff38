//! A relay as the issuer and the store see it. `Node`, in `driftcast-core`, is the one relay.

use std::collections::BTreeSet;
use std::ops::{Deref, DerefMut};

use crate::payload::fountain::Edition;
use crate::statement::{Draw, GroupName, Heartbeat, Release, Statement, Trust};
use crate::storage::Storage;
use crate::{ClassName, Now, Version};

/// What the issuer and the store need of a relay.
pub trait Relay {
    /// The statements that it has accepted. This is cheap enough for the relay's own thread.
    fn knowledge(&self) -> Knowledge;

    /// Runs its jobs on this thread, and those that they lead to, until it asks for no more.
    fn run_jobs(&mut self, storage: &dyn Storage, now: Now);
}

/// What a relay knows that the issuer may not.
#[derive(Clone, Debug)]
pub struct Knowledge {
    /// The chain of roots, as far as it has heard it.
    pub trust: Trust,
    /// The highest release of each class, and then the rivals of those.
    pub releases: Vec<Release>,
    /// The newest heartbeat of the current epoch.
    pub heartbeat: Option<Heartbeat>,
    /// A valid root whose holders cannot follow its own chain.
    pub twin_root: Option<Statement>,
    /// A number that changes whenever it gives a payload up.
    pub payload_losses: u64,
    /// The edition of its beam's fountain that waits to be signed.
    pub unsigned_edition: Option<Edition>,
}

/// What an operator chooses for a node.
#[derive(Clone, Debug)]
pub struct Config {
    /// The classes to activate, or `None` for all. Others are relayed if they fit. A node that takes no class is an
    /// issuer's: on a one-way link it sends only the releases that were imported into it, and those of delegates.
    pub classes: Option<BTreeSet<ClassName>>,
    /// The most that the node may have on disk.
    pub storage_cap_bytes: u64,
    /// The memory that the program may use. Work that would need more is reported and left out.
    pub memory_bytes: u64,
}

impl Default for Config {
    /// Takes every class, with no limit on storage or memory.
    fn default() -> Self {
        Self { classes: None, storage_cap_bytes: u64::MAX, memory_bytes: u64::MAX }
    }
}

/// A node's [`Config`], and what decides whether it is in a rollout's audience. It dereferences to the former.
#[derive(Clone, Debug)]
pub struct Profile {
    /// What it takes, and the room that it has.
    pub config: Config,
    /// The number that says which shares of the fleet the device is in. It must be the same at every start.
    pub draw: Draw,
    /// The groups that the device is in, by which a rollout can name it.
    pub groups: BTreeSet<GroupName>,
}

impl From<Config> for Profile {
    /// It is in no rollout's audience until everyone is.
    fn from(config: Config) -> Self {
        Self { config, draw: Draw::LAST, groups: BTreeSet::new() }
    }
}

impl Default for Profile {
    fn default() -> Self {
        Config::default().into()
    }
}

impl Deref for Profile {
    type Target = Config;

    fn deref(&self) -> &Config {
        &self.config
    }
}

impl DerefMut for Profile {
    fn deref_mut(&mut self) -> &mut Config {
        &mut self.config
    }
}

/// Something that a driver may want to log or act on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// The bundle is active, and will be after a power cut.
    Activated {
        /// Its class.
        class: ClassName,
        /// Its version.
        version: Version,
    },
    /// The node has heard a rival release or a twin root, which its [`Knowledge`] lists.
    Contradicted,
    /// The node's beam has a new edition of its fountain for the issuer to sign, which its [`Knowledge`] gives.
    EditionMinted,
    /// The active bundle was damaged or has long been unreadable, and is out of use until it has been rebuilt.
    Withdrawn {
        /// Its class.
        class: ClassName,
    },
    /// The issuer has ended the class, or the device no longer takes it, and its bundle is gone.
    Retired {
        /// The class that has ended.
        class: ClassName,
    },
    /// A release has been accepted. Its bundle may not be here yet.
    Learned {
        /// The verified release.
        release: Release,
    },
    /// A new root has been accepted.
    Rotated {
        /// The epoch that it begins.
        epoch: u32,
    },
    /// Something that an operator should know. It is not repeated while the trouble lasts.
    Trouble {
        /// A sentence for the operator.
        message: String,
    },
}
