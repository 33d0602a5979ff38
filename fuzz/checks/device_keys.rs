//! Key files, and the headers that carry a key to devices.

use std::sync::LazyLock;

use driftcast_secret::{DeviceKey, MasterKey, Serial};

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
    if let Ok(read) = DeviceKey::parse(&edited(kept.to_text().as_bytes(), &edits)) {
        assert_eq!(read.to_text(), kept.to_text());
    }
    if let Ok(read) = MasterKey::parse(&edited(master.to_text().as_bytes(), &edits)) {
        assert_eq!(read.as_bytes(), master.as_bytes());
    }
}
