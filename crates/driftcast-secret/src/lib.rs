//! The keys and the cipher of secret classes.
//!
//! An issuer has one [`MasterKey`], from which it works out each [`DeviceKey`]. It can wrap a key so that every device
//! but the evicted ones can unwrap it, without knowing which devices exist. [`Evictions`] makes the bundle that carries
//! such keys, from which a device learns its [`Secrets`]. Those give each class's [`Cipher`].
//!
//! ```
//! use driftcast_secret::{MasterKey, Serial, UnwrapError};
//!
//! let master = MasterKey::from_bytes([7; 32]);
//! let (ours, stolen): (Serial, Serial) = ("17".parse()?, "18".parse()?);
//! let header = master.wrap(&[stolen].into(), &[1; 16]);
//! assert_eq!(master.device_key(ours).unwrap(&header), Ok([1; 16]));
//! assert_eq!(master.device_key(stolen).unwrap(&header), Err(UnwrapError::Evicted));
//! # Ok::<(), driftcast_secret::BadSerial>(())
//! ```

#![deny(missing_docs)]

mod cipher;
mod generation;
mod key_file;
mod keys;
mod secrets;
mod tree;

pub use cipher::Cipher;
pub use generation::{Evictions, GenerationId, KEY_CLASS, key_class};
pub use key_file::BadKeyFile;
pub use keys::{DeviceKey, HEADER_ENTRY_BYTES, MasterKey, UnwrapError};
pub use secrets::{Lack, Secrets};
pub use tree::{BadSerial, Serial};
