//! A bundle's file, read so that no byte comes out but the signed ones, even if the file changes meanwhile.
//!
//! It is read twice. The first pass checks the whole hash, and notes the hash so far after each piece. The second
//! gives out a piece only if it arrives at the same hash again.

use std::io::{self, BufRead, ErrorKind, Read, Seek};

use driftcast_core::secret::Cipher;
use sha2::{Digest, Sha256};

/// The notes take a thousandth of the file's size.
const PIECE_BYTES: u64 = 32_768;

pub struct Checked<R> {
    file: R,
    pub len: u64,
    hashes_so_far: std::vec::IntoIter<[u8; 32]>,
    hasher: Sha256,
    piece: Vec<u8>,
    /// How much of `piece` has been given out.
    taken: usize,
}

impl<R: Read + Seek> Checked<R> {
    /// `sha256` is in hexadecimal.
    pub fn new(mut file: R, sha256: &str, cipher: &Cipher) -> io::Result<Self> {
        let (mut hasher, mut piece, mut hashes) = (Sha256::new(), Vec::new(), Vec::new());
        loop {
            let hash = read_piece(&mut file, &mut hasher, &mut piece)?;
            if piece.is_empty() {
                require(
                    hex::encode(cipher.hash(hash)) == sha256,
                    "it is damaged, or is being replaced: its hash is not the signed one",
                )?;
                break;
            }
            hashes.push(hash);
        }
        let len = file.stream_position()?;
        file.rewind()?;
        Ok(Self { file, len, hashes_so_far: hashes.into_iter(), hasher: Sha256::new(), piece, taken: 0 })
    }
}

impl<R: Read> BufRead for Checked<R> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.taken == self.piece.len()
            && let Some(&expected) = self.hashes_so_far.as_slice().first()
        {
            // Set aside, so that a failure leaves nothing to give out.
            let mut piece = std::mem::take(&mut self.piece);
            self.taken = 0;
            let hash = read_piece(&mut self.file, &mut self.hasher, &mut piece)?;
            require(hash == expected, "the bundle was damaged while it was being sent")?;
            self.hashes_so_far.next();
            self.piece = piece;
        }
        Ok(&self.piece[self.taken..])
    }

    fn consume(&mut self, len: usize) {
        self.taken += len;
    }
}

impl<R: Read> Read for Checked<R> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        let len = self.fill_buf()?.read(out)?;
        self.consume(len);
        Ok(len)
    }
}

/// Returns the hash of all that has been read, this piece included.
fn read_piece(file: impl Read, hasher: &mut Sha256, piece: &mut Vec<u8>) -> io::Result<[u8; 32]> {
    piece.clear();
    file.take(PIECE_BYTES).read_to_end(piece)?;
    hasher.update(&piece);
    Ok(hasher.clone().finalize().into())
}

fn require(holds: bool, complaint: &str) -> io::Result<()> {
    if holds { Ok(()) } else { Err(io::Error::new(ErrorKind::InvalidData, complaint)) }
}

#[cfg(test)]
mod tests {
    use std::io::Cursor;

    use super::*;

    #[test]
    fn a_file_that_changes_after_its_check_gives_only_signed_bytes_and_never_ends_early_in_silence() {
        let signed: Vec<u8> = (0..100_000_u32).map(|at| (at % 251) as u8).collect();
        type Change = fn(&mut Vec<u8>);
        let changes: [(Change, bool); 5] = [
            (|_| {}, true),
            (|file| file[0] ^= 1, false),
            (|file| file[99_999] ^= 1, false),
            (|file| file.truncate(2 * PIECE_BYTES as usize), false),
            (|file| file.push(0), false),
        ];
        for (change, is_intact) in changes {
            let mut checked =
                Checked::new(Cursor::new(signed.clone()), &hex::encode(Sha256::digest(&signed)), &Cipher::default())
                    .unwrap();
            change(checked.file.get_mut());
            let mut read = Vec::new();
            for _ in 0..2 {
                assert_eq!(checked.read_to_end(&mut read).is_ok(), is_intact);
                assert!(signed.starts_with(&read) && (read == signed) == is_intact);
            }
        }
    }
}
