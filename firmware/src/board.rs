//! Arm's MPS2 board with the image AN386, as QEMU emulates it. Replace this file for another board.
//!
//! QEMU holds a byte back until the last one has been read. A real modem does not, so a real board needs an interrupt that
//! queues its bytes while the receiver works.

use core::fmt;
use core::ptr::{read_volatile, write_volatile};

use embedded_storage::nor_flash::{self, ErrorType, NorFlash, NorFlashErrorKind, ReadNorFlash};

pub const MODEM: Uart = Uart(0x4000_4000);
pub const CONSOLE: Uart = Uart(0x4000_5000);
const TIMER: usize = 0x4000_0000;
const CENTISECONDS: usize = 0x4002_8014;
const ENABLE_INTERRUPTS: usize = 0xe000_e100;
const CLEAR_PENDING_INTERRUPTS: usize = 0xe000_e280;
/// The interrupts of the two ports' receivers.
const INPUT_INTERRUPTS: u32 = 0b101;

fn get(register: usize) -> u32 {
    // SAFETY: each address in this file is that of one of the board's registers.
    unsafe { read_volatile(register as *const u32) }
}

fn set(register: usize, value: u32) {
    // SAFETY: as above.
    unsafe { write_volatile(register as *mut u32, value) }
}

pub fn init() {
    // An interrupt only ends a sleep, and calls no handler.
    cortex_m::interrupt::disable();
    for Uart(base) in [MODEM, CONSOLE] {
        set(base + Uart::DIVIDER, 217);
        set(base + Uart::CONTROL, Uart::SENDS_RECEIVES_AND_INTERRUPTS);
        // This tells QEMU that the port can take a byte.
        get(base);
    }
    set(ENABLE_INTERRUPTS, INPUT_INTERRUPTS);
    set(TIMER + 8, u32::MAX);
    set(TIMER, 1);
}

/// Sleeps unless one of the ports has a byte.
pub fn await_input() {
    [MODEM, CONSOLE].iter().for_each(|Uart(base)| set(base + Uart::CLEAR_INTERRUPTS, u32::MAX));
    set(CLEAR_PENDING_INTERRUPTS, INPUT_INTERRUPTS);
    if !MODEM.has_byte() && !CONSOLE.has_byte() {
        cortex_m::asm::wfi();
    }
}

/// It wraps round after 497 days, which a real board must allow for.
pub fn uptime_ms() -> u64 {
    10 * u64::from(get(CENTISECONDS))
}

/// A count that rises 25 million times a second.
pub fn ticks() -> u32 {
    !get(TIMER + 4)
}

#[derive(Clone, Copy)]
pub struct Uart(usize);

impl Uart {
    const STATE: usize = 4;
    const CONTROL: usize = 8;
    const CLEAR_INTERRUPTS: usize = 12;
    const DIVIDER: usize = 16;
    const SENDS_RECEIVES_AND_INTERRUPTS: u32 = 0b1011;

    fn has_byte(self) -> bool {
        get(self.0 + Self::STATE) & 2 != 0
    }

    pub fn read(self) -> Option<u8> {
        self.has_byte().then(|| get(self.0) as u8)
    }
}

impl fmt::Write for Uart {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        for byte in text.bytes() {
            while get(self.0 + Self::STATE) & 1 != 0 {}
            set(self.0, byte.into());
        }
        Ok(())
    }
}

/// Stands in for a serial flash of 1 MiB, which the board lacks. It is the board's external memory, which QEMU keeps in a file.
pub struct Flash;

impl Flash {
    const BYTES: usize = 1 << 20;

    fn cells(&mut self) -> &mut [u8] {
        // SAFETY: the board has 16 MiB there, which nothing else uses, and only one `Flash` exists at a time.
        unsafe { core::slice::from_raw_parts_mut(0x2100_0000 as *mut u8, Self::BYTES) }
    }
}

impl ErrorType for Flash {
    type Error = NorFlashErrorKind;
}

impl ReadNorFlash for Flash {
    const READ_SIZE: usize = 1;

    fn read(&mut self, offset: u32, bytes: &mut [u8]) -> Result<(), Self::Error> {
        nor_flash::check_read(self, offset, bytes.len())?;
        bytes.copy_from_slice(&self.cells()[offset as usize..][..bytes.len()]);
        Ok(())
    }

    fn capacity(&self) -> usize {
        Self::BYTES
    }
}

impl NorFlash for Flash {
    const WRITE_SIZE: usize = 4;
    const ERASE_SIZE: usize = 4096;

    fn erase(&mut self, from: u32, to: u32) -> Result<(), Self::Error> {
        nor_flash::check_erase(self, from, to)?;
        self.cells()[from as usize..to as usize].fill(0xff);
        Ok(())
    }

    /// As in a real flash, a write can only clear bits.
    fn write(&mut self, offset: u32, bytes: &[u8]) -> Result<(), Self::Error> {
        nor_flash::check_write(self, offset, bytes.len())?;
        self.cells()[offset as usize..].iter_mut().zip(bytes).for_each(|(cell, byte)| *cell &= byte);
        Ok(())
    }
}
