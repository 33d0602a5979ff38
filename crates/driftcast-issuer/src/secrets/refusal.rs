//! Why something cannot be done with a secret class, and what to do instead.

use std::path::PathBuf;

use driftcast_format::secret::{BadKeyFile, KEY_CLASS, Serial};
use driftcast_format::{ClassName, Version};

const TELL_EVICTIONS: &str = "Run `driftcast issuer evict` with --keys and the file active/driftcast.keys of a device that \
                              is up to date, or with --all and every serial that was ever evicted";

/// Why the issuer will not sign a secret release, or give out a key.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum SecretRefusal {
    #[error("this fleet has no secret classes yet; `driftcast issuer device-key` makes its master key")]
    NotBegun,
    #[error(
        "this machine cannot tell whether the fleet has a master key already, since it is without the bucket or was \
         restored; wait until it has the bucket or `issuer run` has had a neighbour, or see `driftcast issuer resume`"
    )]
    MayHaveBegun,
    #[error(
        "this machine lacks the master key of the secret classes; copy {0} from the machine that has it, or from a \
         backup. If it is lost, see `driftcast issuer replace-master-key --help`"
    )]
    NoMasterKey(PathBuf),
    #[error("cannot use {0}: {1}")]
    BadMasterKey(PathBuf, BadKeyFile),
    #[error(
        "{0} is not the master key that the fleet's newest keys were made with; copy that from the machine that has it. \
         If it is lost, see `driftcast issuer replace-master-key --help`"
    )]
    OtherMaster(PathBuf),
    #[error("serial {0} is evicted for good; give the device a serial that has never been used")]
    Evicted(Serial),
    #[error("{KEY_CLASS} carries the keys of secret classes; `driftcast issuer evict` signs it, even with no serial")]
    Reserved,
    #[error(
        "version {0} of {KEY_CLASS} cannot be read here, and may evict a device that could then read this. \
         {TELL_EVICTIONS}"
    )]
    Unread(Version),
    #[error(
        "this issuer was restored, and may have forgotten an eviction; it can tell once `issuer run` has had a \
         neighbour. {TELL_EVICTIONS}"
    )]
    Restored,
    #[error("the file for --keys is not a bundle of {KEY_CLASS} that this master key has made")]
    NotKeys,
    #[error("the keys of the secret classes keep changing; try again")]
    KeysOutdated,
    #[error("{0} is secret, and a secret class has no rollout or schedule")]
    Rollout(ClassName),
    #[error("{0} cannot be both secret and for small devices, which have no key; pass --small=false to make it secret")]
    Small(ClassName),
    #[error("{0} cannot belong to {1} and have to do with secrets, since only the issuer has the master key")]
    OtherSigner(ClassName, &'static str),
    #[error(
        "{0} is secret, and without the bucket this machine cannot know of another's eviction; wait for the bucket, or \
         pass --urgent if the release matters more"
    )]
    CutOff(ClassName),
    #[error(
        "this machine is restored, new or without the bucket, and cannot tell whether {0} is secret; pass --secret or \
         --secret=false"
    )]
    Unknown(ClassName),
    #[error("{0} is secret, and stays so; publish under another name what everyone may read")]
    StaysSecret(ClassName),
    #[error("{0} has been secret, although its last release is not; pass --secret")]
    WasSecret(ClassName),
}
