//! A heartbeat: at this time, these were the newest versions. It supersedes nothing.

use alloc::format;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::ops::Deref;

use super::fields::Fields;
use super::{
    Checked, Head, Kind, ReleaseBody, ReleaseKey, RootBody, SecretKey, Statement, StatementError, Trust, Unstamped,
    require,
};
use crate::{ClassId, ClassName, MAX_CLASSES, Timestamp, Version, encoding};

/// The ids of a heartbeat's fields, which are optional.
const SHARED: u32 = 2;
const URGENT: u32 = 4;
const OWN: u32 = 6;
const NONCE: u32 = 8;

/// Bytes that devices have asked a heartbeat to sign, so that they can tell it from a replay.
pub type Nonce = [u8; 20];

/// What a heartbeat says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HeartbeatBody {
    /// Rises with every heartbeat, and has the epoch in it as a version does.
    pub counter: Version,
    /// The issuer's clock, which may go back from one heartbeat to the next.
    pub time: Timestamp,
    /// Only the classes that the issuer knows to be current.
    pub newest: Vec<Listing>,
}

/// What a heartbeat says of one class.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Listing {
    /// The class that is meant.
    pub class: ClassId,
    /// Its newest version.
    pub version: Version,
    /// That release's urgent version. It is [`Version::NONE`] if there is none, or the signer does not say.
    pub urgent: Version,
    /// The start of the bundle's SHA-256. Only format 1 has none.
    content: Option<[u8; 8]>,
    /// In a bound, the same for a release that the issuer has signed itself, and knows to be its last.
    own: Option<[u8; 8]>,
}

const NO_CONTENT: [u8; 8] = [0; 8];

/// The class, the heartbeat's counter less the version, and the content.
type Signed = (ClassId, i64, [u8; 8]);

impl Listing {
    /// Calls this release its class's newest.
    pub fn of(release: &ReleaseBody) -> Self {
        Self {
            class: release.class.id(),
            version: release.version,
            urgent: release.urgent,
            content: release.sha256.first_chunk().copied(),
            own: None,
        }
    }

    /// Says that a version exists, when the issuer no longer has its release. It confirms no bundle.
    pub fn announcing(class: ClassId, version: Version) -> Self {
        Self { class, version, urgent: Version::NONE, content: Some(NO_CONTENT), own: None }
    }

    /// Says that a delegated class has reached this release, and may be further on. It has an id that is no class's, so
    /// that no program takes it for the newest version.
    pub fn at_least(release: &ReleaseBody) -> Self {
        Self { urgent: release.urgent, ..Self::reaching(&release.class, release.version) }
    }

    /// As [`Self::at_least`], for the last release that the issuer has signed. Its delegates may have signed later ones.
    pub fn at_least_own(release: &ReleaseBody) -> Self {
        Self { own: release.sha256.first_chunk().copied(), ..Self::at_least(release) }
    }

    /// Whether it is [`Self::at_least_own`] of this release.
    pub fn owns(&self, release: &ReleaseBody) -> bool {
        self.version == release.version && self.own.is_some_and(|start| release.sha256.starts_with(&start))
    }

    /// As [`Self::at_least`], for a bare version. A delegate says by this that it has itself signed nothing higher.
    pub fn reaching(class: &ClassName, version: Version) -> Self {
        Self::announcing(bound_id(class), version)
    }

    /// Whether it calls some bundle the newest, and does not only say that a version exists.
    pub fn confirms(&self) -> bool {
        self.content != Some(NO_CONTENT)
    }

    /// Whether it names this release's version and its bundle.
    pub fn names(&self, release: &ReleaseBody) -> bool {
        self.version == release.version && self.content.is_none_or(|start| release.sha256.starts_with(&start))
    }

    /// Whether it gives this release's version to another bundle.
    pub fn disputes(&self, release: &ReleaseBody) -> bool {
        self.version == release.version && self.confirms() && !self.names(release)
    }
}

fn bound_id(class: &ClassName) -> ClassId {
    ClassId::of(&format!("@{class}"))
}

impl HeartbeatBody {
    /// The version that [`Listing::at_least`] gives a class, or [`Version::NONE`].
    pub fn least_of(&self, class: &ClassName) -> Version {
        self.least_listing(class).map_or(Version::NONE, |listing| listing.version)
    }

    /// What [`Listing::at_least`] says of a class, if anything.
    pub fn least_listing(&self, class: &ClassName) -> Option<&Listing> {
        self.listing(bound_id(class))
    }

    /// What it says of a class, if anything.
    pub fn listing(&self, class: ClassId) -> Option<&Listing> {
        self.newest.iter().find(|listing| listing.class == class)
    }

    /// The version that it gives a class, if any.
    pub fn version_of(&self, class: ClassId) -> Option<Version> {
        self.listing(class).map(|listing| listing.version)
    }

    /// The body in the newest format.
    pub fn to_bytes(&self) -> Vec<u8> {
        self.with_fields(Fields::default())
    }

    fn with_fields(&self, mut fields: Fields) -> Vec<u8> {
        let signed = |listing: &Listing| -> Signed {
            (listing.class, self.counter.0.wrapping_sub(listing.version.0) as i64, listing.content.unwrap_or_default())
        };
        let mut bytes =
            encoding::encode(&(self.counter, self.time, self.newest.iter().map(signed).collect::<Vec<_>>()));
        let distance = |listing: &Listing| match listing.urgent {
            Version::NONE => 0,
            urgent => listing.version.0.saturating_sub(urgent.0) + 1,
        };
        let told = self.newest.iter().rposition(|listing| listing.urgent != Version::NONE);
        fields.put(URGENT, told.map(|last| self.newest[..=last].iter().map(distance).collect::<Vec<_>>()));
        let own = Vec::from_iter((0..=u8::MAX).zip(&self.newest).filter_map(|(place, it)| Some((place, it.own?))));
        fields.put(OWN, Some(own).filter(|own| !own.is_empty()));
        fields.write(&mut bytes);
        bytes
    }

    fn take(format: u8, bytes: &mut &[u8]) -> Option<Self> {
        let (counter, time): (Version, Timestamp) = encoding::take(bytes)?;
        let newest = if format == 1 {
            let listing = |(class, version)| Listing { content: None, ..Listing::announcing(class, version) };
            encoding::take_sparingly::<Vec<_>>(bytes)?.into_iter().map(listing).collect()
        } else {
            let version = |back: i64| Version(counter.0.wrapping_sub(back as u64));
            let listing = |(class, back, content): Signed| Listing {
                content: Some(content),
                ..Listing::announcing(class, version(back))
            };
            encoding::take_sparingly::<Vec<_>>(bytes)?.into_iter().map(listing).collect()
        };
        Some(Self { counter, time, newest })
    }

    fn validate(&self) -> Result<(), StatementError> {
        require(self.newest.len() <= MAX_CLASSES, "the heartbeat lists too many classes")
    }
}

impl Unstamped {
    /// Signs a heartbeat under the newest root of `trust`.
    pub fn heartbeat(
        body: &HeartbeatBody,
        trust: &Trust,
        key: &dyn SecretKey,
        mtu: usize,
    ) -> Result<Self, StatementError> {
        Self::issuers_heartbeat(body, false, None, trust, key, mtu)
    }

    /// As [`Self::heartbeat`], with a [nonce](Heartbeat::nonce), or for a [shared](Heartbeat::is_shared) store.
    pub fn issuers_heartbeat(
        body: &HeartbeatBody,
        is_shared: bool,
        nonce: Option<Nonce>,
        trust: &Trust,
        key: &dyn SecretKey,
        mtu: usize,
    ) -> Result<Self, StatementError> {
        body.validate()?;
        let mut fields = Fields::default();
        fields.put(SHARED, is_shared.then_some(()));
        fields.put(NONCE, nonce);
        let bytes = body.with_fields(fields);
        let index = (trust.root().heartbeat_key == key.public()).then_some(0);
        Self::sign(Kind::Heartbeat, &bytes, trust.signer(key, index, body.counter)?, mtu)
    }

    /// As [`Self::heartbeat`], with a delegated key. It counts only for that key's classes.
    pub fn delegates_heartbeat(
        body: &HeartbeatBody,
        trust: &Trust,
        key: &dyn SecretKey,
        mtu: usize,
    ) -> Result<Self, StatementError> {
        body.validate()?;
        let mut keys = trust.root().release_keys.iter();
        let index = keys.position(|listed| listed.key == key.public() && listed.is_delegated()).map(|place| place + 1);
        Self::sign(Kind::Heartbeat, &body.to_bytes(), trust.signer(key, index, body.counter)?, mtu)
    }
}

/// A heartbeat that the heartbeat key, or a delegate, has signed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Heartbeat(Arc<(HeartbeatBody, Statement, bool, Option<Nonce>)>);

impl Heartbeat {
    /// Reads a heartbeat, and checks that it is valid.
    pub fn open(statement: &Checked) -> Result<Self, StatementError> {
        statement.head().expect_kind(Kind::Heartbeat)?;
        let (format, bytes) = (statement.head().format, statement.body());
        let mut rest = &bytes[..];
        let mut body = HeartbeatBody::take(format, &mut rest).ok_or(StatementError::Malformed)?;
        let mut fields = Fields::read(format, rest)?;
        let is_shared = fields.take::<()>(SHARED)?.is_some();
        let distances = fields.take::<Vec<u64>>(URGENT)?.unwrap_or_default();
        for (listing, distance) in body.newest.iter_mut().zip(distances).filter(|(_, distance)| *distance > 0) {
            listing.urgent = Version(listing.version.0.saturating_sub(distance - 1));
        }
        for (place, own) in fields.take::<Vec<(u8, [u8; 8])>>(OWN)?.unwrap_or_default() {
            body.newest.get_mut(usize::from(place)).ok_or(StatementError::Malformed)?.own = Some(own);
        }
        let nonce = fields.take(NONCE)?;
        fields.refuse_critical()?;
        body.validate()?;
        Ok(Self(Arc::new((body, Statement::clone(statement), is_shared, nonce))))
    }

    /// The delegated key that a heartbeat's head names. Signer 0 is the heartbeat key, and the release keys follow it.
    #[doc(hidden)]
    pub fn delegate<'a>(root: &'a RootBody, head: &Head<'_>) -> Option<&'a ReleaseKey> {
        root.release_keys.get(usize::from(head.signer).checked_sub(1)?).filter(|listed| listed.is_delegated())
    }

    /// Whether its signer keeps the issuer's state in a store that other machines may share.
    pub fn is_shared(&self) -> bool {
        self.0.2
    }

    /// The root of the nonces that had reached its signer.
    pub fn nonce(&self) -> Option<Nonce> {
        self.0.3
    }

    /// As it was signed, to be stored or passed on.
    pub fn statement(&self) -> &Statement {
        &self.0.1
    }
}

impl Deref for Heartbeat {
    type Target = HeartbeatBody;

    fn deref(&self) -> &HeartbeatBody {
        &self.0.0
    }
}
