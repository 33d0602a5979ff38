//! Keys as files: PEM text, whose contents end in a checksum.

use driftcast_base::sha256;
use pem::{EncodeConfig, LineEnding, Pem};
use zeroize::Zeroizing;

use crate::{
    DeviceKey, MasterKey, Serial,
    keys::{LABELS, Secret},
};

// Scanners for leaked keys look for the last two words.
const MASTER: &str = "DRIFTCAST MASTER PRIVATE KEY";
const DEVICE: &str = "DRIFTCAST DEVICE PRIVATE KEY";
const CHECKSUM_BYTES: usize = 8;

/// Why a file is not the key that was wanted. No error quotes the file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadKeyFile {
    /// It has neither kind of key.
    #[error("it is not a key for secret classes")]
    NoKey,
    /// A device's key was wanted.
    #[error("it is the issuer's master key, which must never be on a device; `issuer device-key` makes a device's key")]
    MasterKey,
    /// The master key was wanted.
    #[error("it is a device's key, not the master key")]
    DeviceKey,
    /// It begins as a key does.
    #[error("the key in it is damaged or cut short")]
    Damaged,
}

impl MasterKey {
    /// The key as a file.
    pub fn to_text(&self) -> Zeroizing<String> {
        write(MASTER, self.as_bytes())
    }

    /// Reads what [`Self::to_text`] wrote, however an editor or a shell has saved it since.
    pub fn parse(file: &[u8]) -> Result<Self, BadKeyFile> {
        read(file, MASTER)?.as_slice().try_into().map(Self::from_bytes).map_err(|_| BadKeyFile::Damaged)
    }
}

impl DeviceKey {
    /// The key as a file, of about 13 kB.
    pub fn to_text(&self) -> Zeroizing<String> {
        let serial = u32::from(self.serial).to_be_bytes();
        let parts: Vec<&[u8]> =
            [&serial[..], &self.everyone[..]].into_iter().chain(self.labels.iter().map(|label| &label[..])).collect();
        write(DEVICE, &Zeroizing::new(parts.concat()))
    }

    /// Reads what [`Self::to_text`] wrote, however an editor or a shell has saved it since.
    pub fn parse(file: &[u8]) -> Result<Self, BadKeyFile> {
        let contents = read(file, DEVICE)?;
        let (serial, secrets) = contents.split_first_chunk().ok_or(BadKeyFile::Damaged)?;
        let serial = Serial::try_from(u32::from_be_bytes(*serial)).map_err(|_| BadKeyFile::Damaged)?;
        match secrets.as_chunks() {
            ([everyone, labels @ ..], []) if labels.len() == LABELS => Ok(Self {
                serial,
                everyone: Secret::new(*everyone),
                labels: labels.iter().copied().map(Secret::new).collect(),
            }),
            _ => Err(BadKeyFile::Damaged),
        }
    }
}

fn write(kind: &str, contents: &[u8]) -> Zeroizing<String> {
    let block = Pem::new(kind, [contents, &sha256(contents)[..CHECKSUM_BYTES]].concat());
    pem::encode_config(&block, EncodeConfig::new().set_line_ending(LineEnding::LF)).into()
}

fn read(file: &[u8], kind: &str) -> Result<Zeroizing<Vec<u8>>, BadKeyFile> {
    // This also reads UTF-16, if the file begins with its byte order mark.
    let (text, ..) = encoding_rs::UTF_8.decode(file);
    let has = |kind: &str| text.contains(kind);
    match kind {
        DEVICE if has(MASTER) => return Err(BadKeyFile::MasterKey),
        MASTER if has(DEVICE) => return Err(BadKeyFile::DeviceKey),
        _ if !has(kind) => return Err(BadKeyFile::NoKey),
        _ => {}
    }
    let block = Zeroizing::new(pem::parse(text.as_bytes()).map_err(|_| BadKeyFile::Damaged)?.into_contents());
    match block.split_last_chunk::<CHECKSUM_BYTES>() {
        Some((contents, checksum)) if sha256(contents).starts_with(checksum) => Ok(contents.to_vec().into()),
        _ => Err(BadKeyFile::Damaged),
    }
}
