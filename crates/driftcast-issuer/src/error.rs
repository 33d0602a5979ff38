//! What can go wrong for an issuer, in words for its operator.

use std::io;
use std::io::ErrorKind::{QuotaExceeded, StorageFull};
use std::path::PathBuf;
use std::time::Duration;

use driftcast_format::statement::{Program, StatementError};
use driftcast_format::{ClassName, MAX_BUNDLE_BYTES, MAX_CLASSES, MAX_SMALL_BUNDLE_BYTES, MIN_MTU, Version};
use driftcast_store::StoreError;

use crate::MAX_NAMES;
use crate::naming::DecisionName;
use crate::replica::roll::Standby;

/// The lock is held for a few writes, so only a stopped process or a stalled disk keeps it for this long.
pub(crate) const LOCK_LIMIT: Duration = Duration::from_secs(40);

/// Why a store is unavailable to a writer that loses every race.
pub(crate) const OUTRUN: &str = "other writers keep coming first";

/// Why the issuer refused or failed. Each message names the cause, and the remedy if there is one.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum IssuerError {
    #[error(transparent)]
    Secret(#[from] crate::SecretRefusal),
    #[error(transparent)]
    Opa(#[from] crate::guard::opa::Refusal),
    #[error(transparent)]
    Edit(#[from] crate::EditRefusal),
    #[error("{0}: {1}")]
    List(ClassName, crate::lists::ListRefusal),
    #[error("{}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    #[error(
        "{} has kept {} locked for {} s. If it is paused or stuck, resume or end it, which loses nothing, and run this \
         again",
        .1.map_or("another `driftcast issuer` command or daemon".into(), |id| format!("process {id}")),
        .0.display(), LOCK_LIMIT.as_secs()
    )]
    Locked(PathBuf, Option<u32>),
    #[error("{} is not an issuer's directory; `driftcast issuer init` makes one", .0.display())]
    NotAnIssuer(PathBuf),
    #[error("{} belongs to an existing issuer, and is left as it is", .0.display())]
    Exists(PathBuf),
    #[error("{} is missing; restore it from any device, or have the first root signed and accepted", .0.display())]
    NoRoot(PathBuf),
    #[error("{} is damaged, or is not {expected}", path.display())]
    Damaged { path: PathBuf, expected: &'static str },
    #[error("{} has format {format}, which this program does not read; upgrade it", path.display())]
    UnknownFormat { path: PathBuf, format: u32 },
    #[error("the roots in {} are not this issuer's; it belongs to another fleet", .0.display())]
    OtherFleet(PathBuf),
    #[error(
        "{} has no intact key that may sign {what} in epoch {epoch}; restore the key or rotate. A delegate with a new key \
         must `driftcast issuer join` in a new directory", dir.display()
    )]
    NoKey { dir: PathBuf, what: String, epoch: u32 },
    #[error(
        "{class} needs {threshold} approvers. Run this again with --propose FILE, have them run `driftcast approve FILE`, \
         and then run `driftcast issuer submit`"
    )]
    NeedsApproval { class: ClassName, threshold: u8 },
    #[error(
        "{0} has no panel of approvers, so there is nobody to propose it to; `driftcast issuer rotate --panel` gives it one"
    )]
    NoPanel(ClassName),
    #[error(
        "the root lets no key sign {0}, since a fleet with approvers lists its classes. Add it with `driftcast issuer \
         rotate` and --allow-class {0}, or --panel FILE={0}"
    )]
    UnlistedClass(ClassName),
    #[error("{0} would have a panel, and also a key that signs it alone; drop one of them with --remove")]
    BesidePanel(ClassName),
    #[error(
        "{0} is a panel's key, so no delegate or root holder can sign with it. To give the panel a class, use --panel"
    )]
    PanelsKey(String),
    #[error("{class} was not published: {cause}")]
    StaleRelease { class: ClassName, cause: &'static str },
    #[error("nothing was signed for {0}: {1}")]
    Rollout(ClassName, crate::RolloutRefusal),
    #[error("the root lists no key {0}")]
    UnlistedKey(String),
    #[error("key {0} was made for another fleet than the trust file's")]
    ForeignKey(String),
    #[error("a delegated key needs at least one class")]
    NoClasses,
    #[error("the smallest MTU must be at least {MIN_MTU} bytes, not {0}")]
    SmallMtu(usize),
    #[error("the bundle has {0} bytes, and the limit is {MAX_BUNDLE_BYTES}")]
    TooLarge(u64),
    #[error(
        "{0} is for small devices, which take at most {MAX_SMALL_BUNDLE_BYTES} bytes, and the bundle has {1}. Shorten it, or \
         publish it with --small=false, which leaves those devices on the bundle that they have"
    )]
    TooLargeForSmall(ClassName, u64),
    #[error(
        "the new root could have {bytes} bytes, and lists {names} class names. The small devices that take {class} can follow \
         at most {} bytes and {} names. Give it fewer keys, approvers or delegated classes, or first end that class's mark",
        driftcast_format::statement::RecentTrust::KEPT_BYTES,
        driftcast_format::statement::RecentTrust::KEPT_NAMES
    )]
    RootTooLongForSmall { class: ClassName, bytes: usize, names: usize },
    #[error("a fleet has at most {MAX_CLASSES} classes, so {0} cannot be added")]
    TooManyClasses(ClassName),
    #[error(
        "a fleet has at most {MAX_NAMES} names for live and retired classes, so {0} cannot be added. Use a retired name \
         again, or run `issuer rotate` if a thief made some up"
    )]
    TooManyNames(ClassName),
    #[error("the classes {0} and {1} would have the same id on the air; choose another name")]
    ClassCollision(ClassName, ClassName),
    #[error("{0} has the highest version of this epoch, so a key was probably stolen; run `driftcast issuer revoke`")]
    VersionsUsedUp(ClassName),
    #[error(
        "this issuer was rebuilt, restored or copied, so the fleet may have a later root than it knows of, and no note \
         beside a root key says otherwise. Let `driftcast issuer run` hear a gateway first, check that no device shows \
         an epoch after {0}, and pass --unheard"
    )]
    Unheard(u32),
    #[error(
        "{feature} needs Driftcast {needs} on every device and issuer machine. Once they all have it, run `driftcast \
         issuer rotate ISSUER --oldest-program {needs}`"
    )]
    NeedsNewerFleet { feature: &'static str, needs: Program },
    #[error(
        "{} says that this key has signed a root for epoch {epoch} already, and a second one would split the fleet. Let \
         `driftcast issuer run` hear a device that has it, or put a newer trust.json in the issuer's directory. If that \
         root never reached a device, delete the note", note.display()
    )]
    EpochTaken { note: PathBuf, epoch: u32 },
    #[error(
        "version {1} is not the winner in {0}, or some devices would refuse it. See `driftcast issuer status`, or \
         publish the class again"
    )]
    NotInForce(ClassName, Version),
    #[error(
        "nothing was settled: in {0}, version {1} would lose too, and no --over names it. Run `driftcast issuer status` \
         again, which shows it and gives the whole command"
    )]
    UnnamedLoser(ClassName, Version),
    #[error(
        "{name} fits more than one decision, and one of them may be a thief's. Name one exactly, with the hash from your \
         own records: {}", meanings.iter().map(DecisionName::to_string).collect::<Vec<_>>().join(", ")
    )]
    Ambiguous { name: DecisionName, meanings: Vec<DecisionName> },
    #[error("for the devices that hold a twin root, {0}. To give those devices up, start again with --abandon-twin")]
    TwinUnsigned(StatementError),
    #[error("no heartbeat is signed, since this issuer cannot know that any release is the newest")]
    NothingToConfirm,
    #[error(
        "this machine confirms nothing, since it has no answer from {}, which may have published without the bucket. \
         Start `driftcast issuer run` there. If it is dead, or never signs alone, run `driftcast issuer dismiss ISSUER ID`",
        standbys(.0)
    )]
    Silent(Vec<Standby>),
    #[error("no machine that may sign without the bucket has the id or name {name}; those are: {}", standbys(.known))]
    NoStandby { name: String, known: Vec<Standby> },
    #[error(
        "{0} was not published: the bucket's other machines do not wait for this one, so they would go on confirming the \
         old version. Use a machine that runs `driftcast issuer run`, or if it cannot wait, pass --urgent"
    )]
    Unawaited(ClassName),
    #[error(
        "{class} was not published: one that may have overlapped it or began later committed first, as version {by}, \
         and this one would have undone it. Check that the bundle includes that change, and publish it again"
    )]
    Superseded { class: ClassName, by: Version },
    #[error(
        "{class} was not published: it could undo the urgent version {version}, which is in a conflict or was only \
         overheard, as after a handover or a rebuild. `driftcast issuer status` shows any conflict. Publish a bundle \
         that includes that change with --urgent{}",
        winner.map(|won| format!(", or accept the winner, version {won}, with the `settle` command that the status gives")).unwrap_or_default()
    )]
    Unreviewed { class: ClassName, version: Version, winner: Option<Version> },
    #[error(
        "{0} was not published: a delegate of it was dropped, and this could undo a revocation of theirs that was never \
         heard here. Publish a bundle that includes their changes with --urgent, once"
    )]
    TakenBack(ClassName),
    #[error(
        "{0} was not published: keys were revoked since it was last decided, so the fleet may have a revocation of {0} \
         from a delegate or another machine, which this would overrule. Publish a bundle that includes every \
         revocation with --urgent, once"
    )]
    NotOverruled(ClassName),
    #[error(
        "{0} was not published: this issuer was rebuilt, restored or copied, so the fleet may have a revocation of {0} \
         that it has forgotten. Publish a bundle that includes every revocation with --urgent, once. If it was only \
         moved, and lacks nothing, run `driftcast issuer resume`"
    )]
    Restored(ClassName),
    #[error(
        "{0} was not published: this issuer's directory has lost its latest releases, as to a backup, so the fleet may have \
         a revocation of {0} that this bundle lacks. Publish a bundle that includes every revocation with --urgent, once"
    )]
    SetBack(ClassName),
    #[error(
        "{class} was not published: this log has no record of how epoch {epoch} began or ended, as in a delegate's new \
         directory, so the fleet may have a revocation of {class} that it lacks. Publish a bundle that includes every \
         revocation with --urgent, once"
    )]
    MissedEpoch { class: ClassName, epoch: u32 },
    #[error(
        "the fleet's issuer keeps its state in a bucket, and this directory was restored without knowing of it, so \
         the other machines take its releases for a thief's. Stop its daemon, and run `driftcast issuer move ISSUER \
         --state s3://BUCKET/PREFIX` with that bucket. If no machine uses it any more, run `driftcast issuer rotate`"
    )]
    Apart,
    #[error(
        "{class} was not rolled back: that would undo what was published urgently as version {versions}. Publish a \
         corrected file that keeps every revocation, or give that up with --urgent --undo {versions}",
        versions = revocations.iter().map(Version::to_string).collect::<Vec<_>>().join(",")
    )]
    Undoes { class: ClassName, revocations: Vec<Version> },
    #[error(
        "{class} was not rolled back: {cause}, so the fleet may have a revocation that is unknown here. An urgent \
         rollback or halt would undo it"
    )]
    MayUndo {
        class: ClassName,
        cause: &'static str,
        /// Whether the same decision would be signed if it were not urgent.
        allows_routine: bool,
    },
    #[error(
        "the release built for {0} would change more than was asked, so it was not signed. Publish the class with \
         --urgent, and please report this bug"
    )]
    Overreaches(ClassName),
    #[error("this issuer has published no class {0}")]
    NoClass(ClassName),
    #[error(
        "the issuer has no bundle of {class} with version {version}; it keeps {}",
        if kept.is_empty() { "no other".into() } else { kept.iter().map(Version::to_string).collect::<Vec<_>>().join(", ") }
    )]
    NoVersion { class: ClassName, version: Version, kept: Vec<Version> },
    #[error(
        "this machine cannot get version {version} of {class} without the bucket. Run the command on a machine whose \
         `driftcast issuer run` sent that version, or publish its file"
    )]
    NoCopy { class: ClassName, version: Version },
    #[error("{address} cannot hold the issuer's state: {cause}")]
    BadAddress { address: String, cause: String },
    #[error("the state in {address} is unavailable: {cause}")]
    Unavailable { address: String, cause: String },
    #[error("the bucket {0} ignores conditional writes, so it could lose a publication, and is refused")]
    NoConditionalWrites(String),
    #[error(
        "the bucket {0} holds no intact state of an issuer; check the address and the AWS_* variables. If the state is \
         lost, `driftcast issuer move` fills the bucket again from a machine that used it"
    )]
    NoState(String),
    #[error("the issuer's state has moved to {0}; start this command again")]
    Moved(String),
    #[error("{0} still holds this issuer's state, and other machines may be using it; nothing was moved")]
    StillShared(String),
    #[error(
        "{0}; nothing was moved, since other machines may still reach that bucket. If it is gone for good, take away \
         every machine's access to it, and pass --without-bucket"
    )]
    MaybeShared(Box<IssuerError>),
    #[error("the new root is signed, but one of the old root keys must sign it once more to complete it")]
    Unsealed,
    #[error(
        "a revocation of keys waits in {}, and this root would cancel it. Have that one signed and accepted, or run \
         `driftcast issuer revoke` again. Only if no key was stolen, run `driftcast issuer abandon`", all_of(.0)
    )]
    RevocationWaits(Vec<PathBuf>),
    #[error(
        "a revocation of keys waits in {}, and this one would replace it and do less. Run `driftcast issuer revoke` with \
         {flags} too. Only if that was a mistake, run `driftcast issuer abandon`",
        all_of(paths)
    )]
    RevokesLess { paths: Vec<PathBuf>, flags: String },
    #[error(
        "a machine of this bucket has proposed a revocation of keys, and this root would cancel it. Have that one signed \
         and accepted there, or run `driftcast issuer revoke`, which takes every option of `rotate`"
    )]
    RevocationAnnounced,
    #[error(
        "another machine of this bucket has proposed a revocation of keys. Abandon it on that machine, or run \
         `driftcast issuer revoke` if that machine is lost"
    )]
    OthersRevocation,
    #[error("no revocation of keys is waiting")]
    NoRevocationWaits,
    #[error(
        "an earlier program left a root in {}, which does not say whether it is a revocation of keys. If a key was \
         stolen, run `driftcast issuer revoke`. Otherwise have that root signed and accepted, or delete the file", .0.display()
    )]
    MayRevoke(PathBuf),
    #[error("the new root follows epoch {proposed}, but this issuer is at epoch {current}; start the rotation again")]
    StaleProposal { proposed: u32, current: u32 },
    #[error("the release built for {0} does not rebuild its bundle, so it was not signed; please report this bug")]
    DoesNotRebuild(ClassName),
    #[error("no proof of work exists for this statement; try again")]
    NoStamp,
    #[error("a note has at most {limit} bytes, and this one has {bytes}")]
    LongNote { bytes: usize, limit: usize },
    #[error("{0}; the change may have been saved all the same, and `driftcast issuer log` will show whether")]
    Unfinished(Box<IssuerError>),
    #[error(
        "{cause}; {} may be an issuer all the same, so its keys were kept. Once the fault is mended, run \
         `driftcast issuer status` on it, and `driftcast issuer accept` with its next-root if that finds no root",
        dir.display()
    )]
    InitUnfinished { cause: Box<IssuerError>, dir: PathBuf },
    #[error(transparent)]
    Statement(#[from] StatementError),
    #[error(transparent)]
    Key(#[from] KeyError),
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl IssuerError {
    /// Whether a disk, or the user's share of it, has no room.
    pub fn is_full_disk(&self) -> bool {
        matches!(self, Self::Io { cause, .. } if matches!(cause.kind(), StorageFull | QuotaExceeded))
    }

    /// Whether the change was given up, and not made, because other writers won every race for the store's head.
    pub fn is_outrun(&self) -> bool {
        matches!(self, Self::Unavailable { cause, .. } if cause == OUTRUN)
    }

    /// What went wrong, whether or not the change was saved.
    pub(crate) fn reason(&self) -> &Self {
        if let Self::Unfinished(cause) = self { cause } else { self }
    }

    /// For a change of which nobody needs to know whether it was saved.
    pub(crate) fn into_cause(self) -> Self {
        match self {
            Self::Unfinished(cause) => *cause,
            other => other,
        }
    }
}

/// Why a key could not be made, opened or used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum KeyError {
    #[error("a {what} is needed, and there is no terminal to ask at; set {variable}_FILE or {variable}")]
    NoSecret { what: String, variable: &'static str },
    #[error("{}: {cause}", path.display())]
    SecretFile { path: PathBuf, cause: std::io::Error },
    #[error("the passphrase is wrong, or the key is not the Ed25519 key that its file names")]
    WrongPassphrase,
    #[error(
        "the passphrase is wrong for the online keys, and the new ones keep theirs; nothing has changed. If the root \
         key has its own, run this without --key, and then `issuer sign` and `issuer accept`. To set a new one, pass \
         --passphrase"
    )]
    OtherPassphrase,
    #[error("the passphrase is empty, or was not typed the same twice")]
    BadNewPassphrase,
    #[error("an approver's key cannot be in a token, since it must open their share; use a file with a passphrase")]
    CannotUnseal,
    #[error("the PKCS#11 URI is malformed: {0}")]
    BadUri(String),
    #[error("{uri}: {cause}")]
    Token { uri: String, cause: TokenError },
}

/// What went wrong between this program and a token.
#[derive(Debug, thiserror::Error)]
pub enum TokenError {
    #[error("{0} tokens match, and exactly one must")]
    Tokens(usize),
    #[error("{0} Ed25519 keys match, and exactly one must")]
    Keys(usize),
    #[error("the PIN is wrong")]
    WrongPin,
    #[error("the key in the token is not the Ed25519 key that was expected")]
    OtherKey,
    #[error(transparent)]
    Pin(Box<KeyError>),
    #[error(transparent)]
    Module(#[from] cryptoki::error::Error),
}

/// Adds the path to an I/O error.
pub(crate) trait At<T> {
    fn at(self, path: impl Into<PathBuf>) -> crate::Result<T>;
}

impl<T> At<T> for io::Result<T> {
    fn at(self, path: impl Into<PathBuf>) -> crate::Result<T> {
        self.map_err(|cause| IssuerError::Io { path: path.into(), cause })
    }
}

fn standbys(all: &[Standby]) -> String {
    if all.is_empty() { "none".into() } else { Vec::from_iter(all.iter().map(Standby::to_string)).join(" and ") }
}

fn all_of(paths: &[PathBuf]) -> String {
    paths.iter().map(|path| path.display().to_string()).collect::<Vec<_>>().join(" and ")
}
