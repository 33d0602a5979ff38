//! What tells this machine from every other, and outlasts the loss of a device's directories.

use std::fs;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use driftcast_core::sha256;
use driftcast_core::statement::{Draw, FleetId};
use tracing::warn;

/// The draw of the device in `data`, which is the same after a wipe. `None` if clones of this machine might share it, since
/// a stage of 5% would then reach all of them or none.
pub fn lasting_draw(fleet: FleetId, data: &Path) -> Option<Draw> {
    // One machine may hold several devices.
    let place = data.canonicalize().ok()?.into_os_string().into_vec();
    let hash = sha256(&[&fleet.0[..], &sha256(identity(Path::new("/"))?.as_bytes()), &place].concat());
    hash.first_chunk().map(|bytes| u64::from_le_bytes(*bytes).into())
}

/// The operator's serial number, or else the hardware's. The machine id alone is not enough, because disk images often
/// have one. It is added in case a maker has given all its boards the same numbers.
fn identity(root: &Path) -> Option<String> {
    let serial = root.join("etc/driftcast/serial");
    if let Some(Err(error)) = serial.exists().then(|| fs::read(&serial)) {
        warn!("cannot read {}, so a wipe may move this device out of a stage: {error}", serial.display());
    }
    read(serial).or_else(|| {
        let board = read(root.join("sys/firmware/devicetree/base/serial-number"));
        let cards = entries(root, "sys/bus/mmc/devices").filter_map(|card| read(card.join("cid")));
        let addresses = entries(root, "sys/class/net").filter_map(|interface| burnt_in_address(&interface));
        let mut ids = Vec::from_iter(board.into_iter().chain(cards).chain(addresses));
        ids.sort();
        (!ids.is_empty()).then(|| ids.join(" ") + " " + &read(root.join("etc/machine-id")).unwrap_or_default())
    })
}

/// Virtual machines share local addresses, which have the second bit set. USB modems come and go, and many have one address.
fn burnt_in_address(interface: &Path) -> Option<String> {
    let address = read(interface.join("address"))?;
    let is_universal = u8::from_str_radix(address.get(..2)?, 16).ok()? & 2 == 0;
    let is_built_in = !interface.join("device").canonicalize().ok()?.to_string_lossy().contains("/usb");
    let is_permanent = fs::read_to_string(interface.join("addr_assign_type")).ok()?.trim() == "0";
    (is_universal && is_built_in && is_permanent).then_some(address)
}

/// `None` if the file is missing, blank or all zeros.
fn read(file: PathBuf) -> Option<String> {
    let text = String::from_utf8_lossy(&fs::read(file).ok()?).into_owned();
    let text = text.trim_matches(|it: char| it.is_whitespace() || ['\0', '\u{feff}'].contains(&it));
    text.contains(|it| !['0', ':'].contains(&it)).then(|| text.into())
}

fn entries(root: &Path, dir: &str) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(root.join(dir)).into_iter().flatten().flatten().map(|entry| entry.path())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn identity_with(files: &[(&str, &str)]) -> Option<String> {
        let root = tempfile::tempdir().unwrap();
        for (name, text) in files {
            fs::create_dir_all(root.path().join(name).parent().unwrap()).unwrap();
            fs::write(root.path().join(name), text).unwrap();
        }
        identity(root.path())
    }

    fn with_interface(address: &str, assign_type: &str) -> Option<String> {
        identity_with(&[
            ("etc/machine-id", "cloned\n"),
            ("sys/class/net/eth0/address", address),
            ("sys/class/net/eth0/addr_assign_type", assign_type),
            ("sys/class/net/eth0/device/vendor", ""),
        ])
    }

    #[test]
    fn what_clones_may_share_is_no_identity() {
        assert_eq!(with_interface("52:54:00:12:34:56\n", "0\n"), None);
        assert_eq!(with_interface("00:1b:21:00:00:01\n", "3\n"), None);
        assert_eq!(with_interface("00:00:00:00:00:00\n", "0\n"), None);
        assert_eq!(identity_with(&[("sys/firmware/devicetree/base/serial-number", "0000000000000000\0")]), None);
        assert_eq!(identity_with(&[("etc/driftcast/serial", "\r\n")]), None);
    }

    #[test]
    fn clones_on_other_hardware_differ() {
        let [one, other] = ["00:1b:21:00:00:01\n", "00:1b:21:00:00:02\n"].map(|address| with_interface(address, "0\n"));
        assert_ne!(one.unwrap(), other.unwrap());
    }

    #[test]
    fn a_serial_number_stands_alone_however_it_was_saved() {
        let card = ("sys/bus/mmc/devices/mmc0:0001/cid", "1501004a");
        assert_eq!(identity_with(&[("etc/driftcast/serial", "\u{feff}VIN17\r\n"), card]).unwrap(), "VIN17");
    }
}
