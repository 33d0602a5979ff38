//! A flash with one worn block, wherever that lies.

use driftcast_receiver::{NorFlash, Receiver, Taken};
use embedded_storage::nor_flash::{ErrorType, NorFlashErrorKind, ReadNorFlash};

use crate::chip::{BLOCK_BYTES, Chip};
use crate::support::noise;
use crate::yard::{CLASS, Yard};

/// A chip with one worn block, which keeps wrong bits of whatever is written to it.
#[derive(Clone)]
struct Worn(Chip, usize);

impl ErrorType for Worn {
    type Error = NorFlashErrorKind;
}

impl ReadNorFlash for Worn {
    const READ_SIZE: usize = 4;
    fn read(&mut self, offset: u32, bytes: &mut [u8]) -> Result<(), Self::Error> {
        self.0.read(offset, bytes)
    }
    fn capacity(&self) -> usize {
        self.0.capacity()
    }
}

impl NorFlash for Worn {
    const WRITE_SIZE: usize = 4;
    const ERASE_SIZE: usize = BLOCK_BYTES;
    fn erase(&mut self, from: u32, to: u32) -> Result<(), Self::Error> {
        self.0.erase(from, to)
    }
    fn write(&mut self, offset: u32, bytes: &[u8]) -> Result<(), Self::Error> {
        let mut bytes = bytes.to_vec();
        bytes[0] ^= u8::from(self.1 == offset as usize / BLOCK_BYTES);
        self.0.write(offset, &bytes)
    }
}

/// The blocks which, if worn, keep a bundle of 9 kB out for twenty minutes of beam, with the erasures in that time.
fn fatal_blocks(restarts_at_error: bool) -> Vec<(usize, String)> {
    let (mut yard, bundle) = (Yard::new(1), noise(1, 9000));
    let enrolled = yard.gate_with(Chip::<4>::new(192), &[Taken::File(CLASS)]).chip;
    let version = yard.publish(&bundle, true).version;
    let air = yard.air(1200);
    let fault = |block| {
        let flash = Worn(enrolled.twin(), block);
        let mut receiver = Receiver::open(flash.clone()).unwrap();
        for (now, frame) in &air {
            if receiver.receive(now.uptime, frame).is_err() && restarts_at_error {
                match (0..5).map(|_| Receiver::open(flash.clone())).reduce(Result::or).unwrap() {
                    Ok(opened) => receiver = opened,
                    Err(error) => return Some((block, format!("never opens again: {error}"))),
                }
            }
        }
        let erasures: u32 = flash.0.cells().erasures.iter().sum();
        (receiver.status(CLASS, air[0].0).unwrap().version != Some(version))
            .then(|| (block, format!("{erasures} erasures")))
    };
    (0..48).filter_map(fault).collect()
}

#[test]
fn one_worn_block_keeps_no_release_out() {
    assert_eq!(fatal_blocks(false), []);
}

#[test]
fn one_worn_block_and_a_restart_stop_no_device() {
    assert_eq!(fatal_blocks(true), []);
}

#[test]
fn one_worn_block_stops_no_enrolment() {
    let trust = Yard::new(1).rig.trust().to_json();
    for block in 0..3 {
        let flash = Worn(Chip::new(128), block);
        Receiver::open_or_enrol(flash.clone(), &trust, &[Taken::File(CLASS)]).unwrap();
        Receiver::open(flash).unwrap();
    }
}
