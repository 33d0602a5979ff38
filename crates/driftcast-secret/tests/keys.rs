use std::collections::BTreeSet;

use driftcast_secret::{BadKeyFile, DeviceKey, HEADER_ENTRY_BYTES, MasterKey, Serial, UnwrapError};
use proptest::prelude::*;

const KEY: [u8; 16] = [0x42; 16];

fn master() -> MasterKey {
    MasterKey::from_bytes(std::array::from_fn(|i| i as u8))
}

fn serial(number: u32) -> Serial {
    number.try_into().unwrap()
}

#[test]
fn every_set_of_eight_neighbours_is_evicted_exactly() {
    let master = master();
    for first in [0, (1 << 23) - 4, (1 << 24) - 8] {
        let keys: Vec<DeviceKey> = (first..first + 8).chain([77_777]).map(|n| master.device_key(serial(n))).collect();
        for mask in 0..256 {
            let evicted: BTreeSet<Serial> =
                (0..8).filter(|bit| mask >> bit & 1 == 1).map(|bit| serial(first + bit)).collect();
            let header = master.wrap(&evicted, &KEY);
            for key in &keys {
                assert_eq!(
                    key.unwrap(&header),
                    if evicted.contains(&key.serial()) { Err(UnwrapError::Evicted) } else { Ok(KEY) }
                );
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn only_the_evicted_are_left_out(numbers in prop::collection::btree_set(prop_oneof![0..64u32, 0..1u32 << 20, 0..1u32 << 24], 1..40), bit in 0..24u32) {
        let master = master();
        let evicted: BTreeSet<Serial> = numbers.iter().map(|&n| serial(n)).collect();
        let header = master.wrap(&evicted, &KEY);
        prop_assert!(header.len() < 2 * HEADER_ENTRY_BYTES * evicted.len());
        for device in numbers.iter().flat_map(|&n| [serial(n), serial(n ^ 1 << bit)]) {
            let expected = if evicted.contains(&device) { Err(UnwrapError::Evicted) } else { Ok(KEY) };
            prop_assert_eq!(master.device_key(device).unwrap(&header), expected);
        }
    }
}

#[test]
fn a_key_of_another_master_and_a_damaged_header_are_told_apart() {
    let header = master().wrap(&[serial(5)].into(), &KEY);
    assert_eq!(MasterKey::from_bytes([1; 32]).device_key(serial(6)).unwrap(&header), Err(UnwrapError::OtherMaster));
    let key = master().device_key(serial(6));
    assert_eq!(key.unwrap(&header[1..]), Err(UnwrapError::Damaged));
    assert_eq!(key.unwrap(&[0xff; HEADER_ENTRY_BYTES]), Err(UnwrapError::Damaged));
}

#[test]
fn serials_end_at_24_bits() {
    assert_eq!("16777215".parse(), Ok(Serial::MAX));
    for text in ["16777216", "-1", "", "0x10", "99999999999"] {
        assert!(text.parse::<Serial>().is_err(), "{text}");
    }
}

#[test]
fn a_key_file_reads_the_same_however_it_was_saved() {
    let text = master().device_key(serial(1234)).to_text().to_string();
    let utf16: Vec<u8> =
        format!("\u{feff}{}", text.replace('\n', "\r\n")).encode_utf16().flat_map(u16::to_le_bytes).collect();
    let saved = [
        text.replace('\n', "\r\n"),
        format!("\u{feff}{text}"),
        text.trim_end().into(),
        format!("Truck 1234\n\n{text}\n\n"),
        text.replace('\n', " \n"),
    ];
    for file in saved.into_iter().map(String::into_bytes).chain([utf16]) {
        assert_eq!(*DeviceKey::parse(&file).unwrap().to_text(), text);
    }
    assert_eq!(MasterKey::parse(master().to_text().as_bytes()).unwrap().as_bytes(), master().as_bytes());
}

#[test]
fn a_wrong_or_damaged_file_is_named_for_what_it_is() {
    let (ours, device) = (master().to_text(), master().device_key(serial(1)).to_text());
    assert_eq!(DeviceKey::parse(ours.as_bytes()).unwrap_err(), BadKeyFile::MasterKey);
    assert_eq!(MasterKey::parse(device.as_bytes()).unwrap_err(), BadKeyFile::DeviceKey);
    assert_eq!(DeviceKey::parse(b"{}").unwrap_err(), BadKeyFile::NoKey);
    assert_eq!(DeviceKey::parse(&device.as_bytes()[..5000]).unwrap_err(), BadKeyFile::Damaged);
    let mut changed = device.as_bytes().to_vec();
    changed[500] = if changed[500] == b'A' { b'B' } else { b'A' };
    assert_eq!(DeviceKey::parse(&changed).unwrap_err(), BadKeyFile::Damaged);
}

/// Python's `hmac` and OpenSSL worked these out from the description of the format.
#[test]
fn golden_headers() {
    assert_eq!(
        hex::encode(master().wrap(&BTreeSet::new(), &KEY)),
        "00000000d57fb9d92a3e633736e059d22d350187c697c94809bc10c6"
    );
    let header = master().wrap(&[serial(5), serial(9_000_000)].into(), &KEY);
    assert_eq!(hex::encode(&header[..HEADER_ENTRY_BYTES]), "03000005705c38a6214a1b6a7a2b6fe769849e4ed3eeabd82b6995b6");
    assert_eq!(hex::encode(&header[HEADER_ENTRY_BYTES..]), "03895440355b342e7014c69014b4e72b63a10641c16cd2f33602c221");
}
