//! What must hold for any input to each parser. The fuzz targets call these, and so do the property tests in
//! `crates/driftcast/tests/program/parsers.rs`, which need no nightly compiler.
//!
//! Random bytes seldom get past a hash, so most inputs are read as edits to something genuine.

mod approvals;
mod capsules;
mod cookies;
mod coverage;
mod device_keys;
mod files;
mod formats;
mod fountains;
mod frames;
pub mod gateway;
mod list_logs;
mod lists;
mod mirrors;
mod opa_bundles;
mod receiver;
mod rollouts;
mod scene;
#[path = "../../crates/driftcast-issuer/tests/support/mod.rs"]
pub mod support;
mod trails;
mod wrappers;
mod write_api;

pub use approvals::approvals;
use arbitrary::{Arbitrary, Unstructured};
pub use capsules::capsules;
pub use cookies::cookies;
pub use coverage::coverage;
pub use device_keys::device_keys;
pub use files::{device_files, issuer_files};
pub use formats::{links, parcels, patches, statements};
pub use fountains::fountains;
pub use frames::frames;
pub use gateway::gateway;
pub use list_logs::list_logs;
pub use lists::lists;
pub use mirrors::mirrors;
pub use opa_bundles::opa_bundles;
pub use receiver::receiver;
pub use rollouts::rollouts;
pub use trails::trails;
pub use wrappers::wrappers;
pub use write_api::write_api;

#[derive(Arbitrary, Debug)]
enum Edit {
    Set {
        at: u16,
        to: u8,
    },
    Add {
        at: u16,
        amount: i8,
    },
    Insert {
        at: u16,
        bytes: Vec<u8>,
    },
    /// Puts a number, as the formats write it, in place of some bytes.
    Number {
        at: u16,
        len: u8,
        value: u64,
        shift: u8,
    },
    Remove {
        at: u16,
        len: u8,
    },
    Repeat {
        at: u16,
        len: u8,
    },
    Cut {
        at: u16,
    },
}

fn edited(genuine: &[u8], edits: &[Edit]) -> Vec<u8> {
    let mut bytes = genuine.to_vec();
    for edit in edits {
        let end = bytes.len();
        let range = |at: u16, len: u8| {
            let start = usize::from(at) % (end + 1);
            start..end.min(start + usize::from(len))
        };
        match *edit {
            Edit::Set { at, to } => bytes[range(at, 1)].fill(to),
            Edit::Add { at, amount } => bytes[range(at, 1)].iter_mut().for_each(|b| *b = b.wrapping_add_signed(amount)),
            Edit::Insert { at, bytes: ref more } => drop(bytes.splice(range(at, 0), more.iter().copied())),
            Edit::Number { at, len, value, shift } => {
                drop(bytes.splice(range(at, len % 8), postcard::to_stdvec(&(value >> (shift % 64))).unwrap()));
            }
            Edit::Remove { at, len } => drop(bytes.drain(range(at, len))),
            Edit::Repeat { at, len } => bytes.extend_from_within(range(at, len)),
            Edit::Cut { at } => bytes.truncate(range(at, 0).start),
        }
    }
    bytes
}

fn input<'a, T: Arbitrary<'a>>(data: &'a [u8]) -> T {
    T::arbitrary_take_rest(Unstructured::new(data)).expect("these types can be made from any bytes")
}

fn pick<T>(items: &[T], index: impl Into<usize>) -> &T {
    &items[index.into() % items.len()]
}
