//! A scenario's changes of keys: the operator's rotations, and the thefts that make revocations of them.

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use driftcast_core::parcel::Parcel;
use driftcast_core::statement::{Kind, Trust};
use driftcast_core::{Timestamp, Version, sha256};
use driftcast_issuer::{Change, Issuer, Record, Revocation};
use driftcast_store::disk::parent;
use driftcast_store::{Disk, FakeDisk};

use super::FakeDrive;
use super::decisions::{release_events, statement_events};
use super::home::{issuer_paths, read_tree, write_tree};
use crate::record::{Digest, EventKind};
use crate::scenario::{DeviceId, Scenario};

/// Far above any clock, yet the issuer can still publish above it.
const THIEF_COUNTER: u64 = Version::MAX_COUNTER / 2;

/// Moves to new online keys, and returns an event for each release that was signed again.
pub(super) fn rotate(
    scenario: &Scenario,
    issuer: &Issuer,
    after_theft: bool,
    now: Timestamp,
) -> Result<Vec<EventKind>> {
    let mut rng = fastrand::Rng::with_seed(scenario.seed_for(DeviceId::ISSUER, "keys", issuer.trust()?.epoch().into()));
    let revocation = after_theft.then(|| Revocation { overrule: true, ..Revocation::default() });
    let change = Change { revocation, unheard: true, ..Change::default() };
    let mut entropy = || std::array::from_fn(|_| rng.u8(..));
    let rotation = issuer.accept(&issuer.propose(&change, &[], now, &mut entropy)?)?;
    let events = |Record { class, version, sha256, rollout, .. }| {
        statement_events(&class, (version, sha256), rollout.map(|staged| (staged.version, staged.sha256)), resigned)
    };
    Ok(rotation.resigned.into_iter().flat_map(events).collect())
}

fn resigned(class: String, version: u64, sha256: Digest) -> EventKind {
    EventKind::Resigned { class, version, sha256 }
}

/// An event for each release in `parcel` that signs a conflict's winner again above its rival.
/// `trust` is the node's, since to read the issuer's would be charged as a sync.
pub(super) fn renewals(mut trust: Trust, parcel: &Parcel) -> Vec<EventKind> {
    let of_kind = |kind| parcel.statements.iter().filter(move |it| it.head().kind == kind);
    of_kind(Kind::Root).for_each(|root| _ = trust.extend(root.clone()));
    let verified = of_kind(Kind::Release).filter_map(|statement| trust.verify_release(statement).ok());
    verified.filter(|it| it.lineage.restates.is_some()).flat_map(|release| release_events(&release, resigned)).collect()
}

/// A thief copies the issuer's files, and continues each class's log with a huge version.
pub(super) fn steal(disk: &dyn Disk, issuer: &Issuer, now: Timestamp) -> Result<(Vec<EventKind>, Parcel)> {
    let (copy, root) = (FakeDisk::new(0), Path::new(FakeDrive::ROOT));
    // The relay's files come and go while they are being copied, and a thief needs none of them.
    let relay = issuer.paths().relay();
    let is_the_issuers = |path: &Path| !path.starts_with(&relay.data) && !path.starts_with(&relay.floor);
    write_tree(&copy, root, &read_tree(disk, parent(&issuer.paths().dir), is_the_issuers)?)?;
    let (thief, mut events) = (Issuer::open(Arc::new(copy), &issuer_paths(root).dir)?, Vec::new());
    let bundle = Bytes::from_static(b"let the thief in");
    for class in thief.classes()?.into_iter().map(|report| report.class) {
        // The first spends the version. The second has today's date, without which ages would be unknown.
        thief.publish(&class, Bytes::new(), true, Timestamp(THIEF_COUNTER))?;
        let version = thief.publish(&class, bundle.clone(), true, now)?.release.version.0;
        events.push(EventKind::Stolen { class: class.into(), version, sha256: Digest(sha256(&bundle)) });
    }
    Ok((events, thief.export()?))
}

#[cfg(test)]
mod tests {
    use driftcast_issuer::Setup;
    use driftcast_store::RealDisk;

    use super::*;

    #[test]
    fn a_theft_happens_although_a_file_of_the_relay_is_listed_and_cannot_be_read() {
        let (dir, now, mut rng) = (tempfile::tempdir().unwrap(), Timestamp(100), fastrand::Rng::with_seed(1));
        let (paths, setup) = (issuer_paths(dir.path()), Setup { stamp_bits: 1, ..Setup::default() });
        let mut entropy = || std::array::from_fn(|_| rng.u8(..));
        let issuer = Issuer::init(Arc::new(RealDisk), &paths, &setup, now, &mut entropy).unwrap();
        issuer.publish(&"list".parse().unwrap(), Bytes::new(), false, now).unwrap();
        std::fs::create_dir(paths.relay().data).unwrap();
        std::os::unix::net::UnixListener::bind(paths.relay().data.join("gone")).unwrap();
        assert!(matches!(steal(&RealDisk, &issuer, now).unwrap().0[..], [EventKind::Stolen { .. }]));
    }
}
