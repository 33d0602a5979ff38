//! A scenario whose classes are all secret: the keys of its devices, and its evictions.

use anyhow::Result;
use driftcast_core::Timestamp;
use driftcast_core::secret::{MasterKey, Serial};
use driftcast_issuer::{Eviction, Issuer};
use driftcast_store::{Disk, Paths, Store};

use crate::scenario::{DeviceId, Scenario};

/// The evicted devices are not in the run, and have serials from here up.
const FIRST_EVICTED: u32 = 1 << 21;

fn master_bytes(scenario: &Scenario) -> [u8; 32] {
    let mut rng = fastrand::Rng::with_seed(scenario.seed_for(DeviceId::ISSUER, "master key", 0));
    std::array::from_fn(|_| rng.u8(..))
}

/// When the fleet is made, if all else begins at `first`. Keys are urgent news, so those from before the run are a day old.
pub(super) fn begun_at(scenario: &Scenario, first: Timestamp) -> Timestamp {
    Timestamp::from_unix_ms(first.unix_ms() - if scenario.spec.secret.is_some() { 86_400_000 } else { 0 })
}

/// Makes the master key, and the evictions from before the run.
pub(super) fn begin(scenario: &Scenario, issuer: &Issuer, now: Timestamp) -> Result<()> {
    let Some(secret) = &scenario.spec.secret else { return Ok(()) };
    issuer.begin_secrets(now, &mut || master_bytes(scenario))?;
    evict(scenario, issuer, secret.evicted, u64::MAX, now)
}

/// The issuer that is to publish a bundle, after the evictions that come just before that.
pub(super) fn before_bundle(scenario: &Scenario, issuer: &Issuer, bundle: usize, now: Timestamp) -> Result<Issuer> {
    let Some(secret) = &scenario.spec.secret else { return Ok(issuer.clone()) };
    if scenario.bundles[bundle].urgent {
        evict(scenario, issuer, secret.evicted_before_urgent, bundle as u64, now)?;
    }
    Ok(issuer.clone().secretly())
}

fn evict(scenario: &Scenario, issuer: &Issuer, count: u32, turn: u64, now: Timestamp) -> Result<()> {
    let mut rng = fastrand::Rng::with_seed(scenario.seed_for(DeviceId::ISSUER, "evictions", turn));
    let serials =
        (0..count).map(|_| rng.u32(FIRST_EVICTED..=Serial::MAX.into()).try_into()).collect::<Result<_, _>>()?;
    if count > 0 {
        issuer.evict(&Eviction { serials, ..Eviction::default() }, now)?;
    }
    Ok(())
}

/// Gives a device its key, unless it has that.
pub(super) fn give_key(scenario: &Scenario, device: DeviceId, disk: &dyn Disk, paths: &Paths) -> Result<()> {
    let has_key = || paths.key_copies().iter().any(|copy| disk.read_range(copy, 0..0).is_ok());
    if scenario.spec.secret.is_none() || device == DeviceId::ISSUER || has_key() {
        return Ok(());
    }
    let key = MasterKey::from_bytes(master_bytes(scenario)).device_key(u32::try_from(device.index())?.try_into()?);
    Ok(Store::give_key(disk, paths, &key)?)
}
