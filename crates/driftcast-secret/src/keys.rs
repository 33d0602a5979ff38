//! The master key, the keys of devices, and the header that carries a key to every device that is not evicted.
//!
//! Each inner node of the tree has a label, from which one-way steps give a label for each of its descendants. The label
//! for a descendant gives the key of the subset that has that descendant as its hole. For each of its ancestors, a device
//! has the labels just off its own path. So it can work out the key of every subset that it is in, and of no other.

use std::{collections::BTreeSet, fmt};

use aes_kw::{KeyInit, KwAes256};
use hkdf::Hkdf;
use sha2::Sha256;
use zeroize::Zeroizing;

use crate::tree::{HEIGHT, Node, Serial, Subset, cover};

pub(crate) type Secret = Zeroizing<[u8; 32]>;

/// A header has one entry of this size while nobody is evicted, and then fewer than two for each evicted device.
pub const HEADER_ENTRY_BYTES: usize = SUBSET_BYTES + WRAPPED_BYTES;
const SUBSET_BYTES: usize = 4;
const WRAPPED_BYTES: usize = 24;

/// One for each pair of depths on a device's path.
pub(crate) const LABELS: usize = (HEIGHT * (HEIGHT + 1) / 2) as usize;

/// The issuer's secret, from which every device's key follows.
#[derive(Clone)]
pub struct MasterKey(pub(crate) Secret);

/// What one device needs to read secret classes.
#[derive(Clone)]
pub struct DeviceKey {
    pub(crate) serial: Serial,
    /// The label of the subset that holds every device.
    pub(crate) everyone: Secret,
    /// In the order of [`off_path`].
    pub(crate) labels: Vec<Secret>,
}

/// Why a device cannot get the key from a header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnwrapError {
    /// The header has no entry for this device.
    #[error("this device's serial has been evicted")]
    Evicted,
    /// The entry does not open. If the header is genuine, the two come from different master keys.
    #[error("this device's key comes from another master key")]
    OtherMaster,
    /// The bytes are no header.
    #[error("the header that carries the key is damaged")]
    Damaged,
}

impl MasterKey {
    /// `random` must come from the system's source of randomness.
    pub fn from_bytes(random: [u8; 32]) -> Self {
        Self(random.into())
    }

    /// The bytes that [`Self::from_bytes`] took.
    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    /// A secret for another purpose. No device's key tells anything about it, and it tells nothing about any other key.
    pub fn derive(&self, purpose: &str, context: &[u8]) -> [u8; 32] {
        *expand(&self.0, &[b"purpose", &(purpose.len() as u64).to_be_bytes(), purpose.as_bytes(), context])
    }

    /// The same serial always gets the same key.
    pub fn device_key(&self, serial: Serial) -> DeviceKey {
        let labels = off_path(serial).map(|(top, hole)| self.label(Subset::Difference { top, hole })).collect();
        DeviceKey { serial, everyone: self.label(Subset::Everyone), labels }
    }

    /// A header from which every device that is not evicted can unwrap `key`. The same arguments give the same bytes.
    ///
    /// Anyone can tell from the header which serials are evicted. It is not signed.
    pub fn wrap(&self, evicted: &BTreeSet<Serial>, key: &[u8; 16]) -> Vec<u8> {
        let mut header = Vec::new();
        for subset in cover(evicted) {
            let mut wrapped = [0; WRAPPED_BYTES];
            wrapper(&self.label(subset)).wrap_key(key, &mut wrapped).expect("the sizes are fixed");
            header.extend(subset.to_bytes());
            header.extend(wrapped);
        }
        header
    }

    fn label(&self, subset: Subset) -> Secret {
        match subset {
            Subset::Everyone => expand(&self.0, &[b"everyone"]),
            Subset::Difference { top, hole } => {
                descend(expand(&self.0, &[b"node", &top.number().to_be_bytes()]), top, hole)
            }
        }
    }
}

impl DeviceKey {
    /// The serial that this key was made for.
    pub fn serial(&self) -> Serial {
        self.serial
    }

    /// The key that [`MasterKey::wrap`] put in `header`.
    pub fn unwrap(&self, header: &[u8]) -> Result<[u8; 16], UnwrapError> {
        let (entries, []) = header.as_chunks::<HEADER_ENTRY_BYTES>() else { return Err(UnwrapError::Damaged) };
        for entry in entries {
            let (subset, wrapped) = entry.split_first_chunk().expect("the sizes are fixed");
            let subset = Subset::from_bytes(*subset).ok_or(UnwrapError::Damaged)?;
            if subset.contains(self.serial) {
                let mut key = [0; 16];
                wrapper(&self.label(subset)).unwrap_key(wrapped, &mut key).map_err(|_| UnwrapError::OtherMaster)?;
                return Ok(key);
            }
        }
        Err(UnwrapError::Evicted)
    }

    /// The subset must contain this device.
    fn label(&self, subset: Subset) -> Secret {
        let Subset::Difference { top, hole } = subset else { return self.everyone.clone() };
        let branch = hole.ancestor(hole.fork(self.serial.leaf()).depth() + 1);
        let at =
            off_path(self.serial).position(|pair| pair == (top, branch)).expect("the hole lies off the device's path");
        descend(self.labels[at].clone(), branch, hole)
    }
}

/// Each ancestor of a device, from the root down, with each node below it whose sibling is on the device's path.
fn off_path(serial: Serial) -> impl Iterator<Item = (Node, Node)> {
    let leaf = serial.leaf();
    (0..HEIGHT)
        .flat_map(move |top| (top + 1..=HEIGHT).map(move |depth| (leaf.ancestor(top), leaf.ancestor(depth).sibling())))
}

/// Turns the label for `from` into that for its descendant `to`.
fn descend(label: Secret, from: Node, to: Node) -> Secret {
    (from.depth() + 1..=to.depth()).fold(label, |label, depth| {
        expand(&label, &[if to.ancestor(depth).is_right_child() { b"right" } else { b"left" }])
    })
}

fn wrapper(label: &Secret) -> KwAes256 {
    KwAes256::new((&*expand(label, &[b"key"])).into())
}

fn expand(secret: &Secret, info: &[&[u8]]) -> Secret {
    let mut derived = Secret::default();
    let hkdf = Hkdf::<Sha256>::from_prk(&**secret).expect("a secret is as long as the hash");
    hkdf.expand_multi_info(info, &mut *derived).expect("a secret is as long as the hash");
    derived
}

impl fmt::Debug for MasterKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("MasterKey").finish_non_exhaustive()
    }
}

impl fmt::Debug for DeviceKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("DeviceKey").field("serial", &self.serial).finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The pool tries every label of every evicted device as the label of each node on the way to each entry's hole.
    #[test]
    fn evicted_devices_that_pool_their_labels_open_no_entry() {
        let master = MasterKey::from_bytes([3; 32]);
        let serials = |numbers: &[u32]| numbers.iter().map(|&n| Serial::try_from(n).unwrap()).collect::<BTreeSet<_>>();
        let evicted = serials(&[0, 1, 5, 4096, 9_000_000]);
        let header = master.wrap(&evicted, &[9; 16]);
        let opened_by = |pool: &BTreeSet<Serial>| {
            let labels: Vec<Secret> = pool
                .iter()
                .map(|&serial| master.device_key(serial))
                .flat_map(|key| key.labels.into_iter().chain([key.everyone]))
                .collect();
            let opens = |entry: &&[u8]| {
                let Some(Subset::Difference { top, hole }) = Subset::from_bytes(entry[..4].try_into().unwrap()) else {
                    panic!("a bad entry")
                };
                let tries = labels.iter().flat_map(|label| {
                    (top.depth()..=hole.depth()).map(|depth| descend(label.clone(), hole.ancestor(depth), hole))
                });
                tries.into_iter().any(|label| wrapper(&label).unwrap_key(&entry[4..], &mut [0; 16]).is_ok())
            };
            header.chunks(HEADER_ENTRY_BYTES).filter(opens).count()
        };
        assert_eq!(opened_by(&evicted), 0);
        assert_eq!(opened_by(&serials(&[2])), 1, "the same search finds the entry of a device that is not evicted");
    }
}
