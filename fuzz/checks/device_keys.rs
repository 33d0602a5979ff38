//! Key files, the bundles and headers that carry a key to devices, and encrypted steps.

use std::sync::LazyLock;

use driftcast_secret::{DeviceKey, Evictions, MasterKey, Secrets, Serial};

use super::{Edit, edited, input};

const KEY: [u8; 16] = [5; 16];

struct Genuine {
    kept: DeviceKey,
    evicted: DeviceKey,
    master: MasterKey,
    header: Vec<u8>,
}

static GENUINE: LazyLock<Genuine> = LazyLock::new(|| {
    let master = MasterKey::from_bytes([1; 32]);
    let [kept, first, second] = [6, 7, 900_000].map(|number| Serial::try_from(number).unwrap());
    let header = master.wrap(&[first, second].into(), &KEY);
    Genuine { kept: master.device_key(kept), evicted: master.device_key(first), master, header }
});

/// No edit gives another key, or gives an evicted device any.
pub fn device_keys(data: &[u8]) {
    let (Genuine { kept, evicted, master, header }, edits) = (&*GENUINE, input::<Vec<Edit>>(data));
    for header in [&edited(header, &edits), data] {
        assert!(kept.unwrap(header).ok().is_none_or(|key| key == KEY));
        assert!(evicted.unwrap(header).is_err());
    }
    let mut evictions = Evictions::default();
    evictions.evict(&[evicted.serial()].into(), master);
    let generation = Some(evictions.generation(master));
    for bundle in [&edited(&evictions.to_bundle(master), &edits), data] {
        assert!(Evictions::read(bundle, master).is_none_or(|read| read.serials() == evictions.serials()));
        assert!(!Secrets::default().with_keys(evicted, bundle, &[]).can_read(generation));
        let secrets = Secrets::of_device(true, data).with_keys(kept, bundle, &[]);
        let cipher = secrets.cipher(&"a".parse().unwrap(), generation).unwrap_or_default();
        assert!(cipher.decrypt_steps(data.to_vec().into()).len() <= data.len());
    }
    if let Ok(read) = DeviceKey::parse(&edited(kept.to_text().as_bytes(), &edits)) {
        assert_eq!(read.to_text(), kept.to_text());
    }
    if let Ok(read) = MasterKey::parse(&edited(master.to_text().as_bytes(), &edits)) {
        assert_eq!(read.as_bytes(), master.as_bytes());
    }
}
