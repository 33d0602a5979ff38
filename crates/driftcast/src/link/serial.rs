//! A serial line to a modem, which may be unplugged and plugged in again.

use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::path::{Path, PathBuf};

use driftcast_core::node::{LinkId, LinkKind};
use driftcast_core::wire;
use rustix::fs::{Mode, OFlags};
use rustix::termios::{self, ControlModes, InputModes, OptionalActions};

use super::kiss::{self, Decoded, Decoder};
use super::options::MAX_MTU;
use super::{Inbox, Transport, Wiring, at_start};

/// The shortest AX.25 frame. A modem that is built for AX.25, such as Dire Wolf, drops anything shorter.
const MIN_FRAME_BYTES: usize = 15;

pub struct Serial {
    path: PathBuf,
    baud: u32,
    port: Option<File>,
    link: Option<LinkId>,
    decoder: Decoder,
    /// The part of a frame that the line has not taken yet.
    unsent: Vec<u8>,
}

impl Serial {
    pub fn new(path: &Path, baud: u32) -> anyhow::Result<Self> {
        let port = at_start(open(path, baud))?;
        Ok(Self { path: path.into(), baud, port, link: None, decoder: Decoder::new(MAX_MTU), unsent: Vec::new() })
    }

    fn hang_up(&mut self, wiring: &mut Wiring) {
        self.port = None;
        self.unsent.clear();
        if let Some(link) = self.link.take() {
            wiring.close(link);
        }
    }
}

/// Opens the port as 8 bits, no parity, one stop bit and no flow control.
fn open(path: &Path, baud: u32) -> io::Result<File> {
    let flags = OFlags::RDWR | OFlags::NOCTTY | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let port = File::from(rustix::fs::open(path, flags, Mode::empty())?);
    if !termios::isatty(&port) {
        return Err(io::Error::new(ErrorKind::InvalidInput, "it is not a serial port"));
    }
    port.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => io::Error::new(ErrorKind::ResourceBusy, "another program has the port open"),
        TryLockError::Error(error) => error,
    })?;
    let mut settings = termios::tcgetattr(&port)?;
    settings.make_raw();
    settings.input_modes -= InputModes::IXOFF;
    settings.control_modes |= ControlModes::CLOCAL | ControlModes::CREAD;
    settings.control_modes -= ControlModes::CSTOPB | ControlModes::CRTSCTS;
    settings.set_speed(baud)?;
    termios::tcsetattr(&port, OptionalActions::Now, &settings)?;
    Ok(port)
}

/// Pads with voice parts: every release reads those, and the lowest voice silences nobody who is sending.
fn padded(frame: &[u8]) -> Vec<u8> {
    let mut padded = Vec::new();
    (frame.len()..MIN_FRAME_BYTES).for_each(|_| wire::write_voice(&mut padded, 0));
    padded.extend(frame);
    padded
}

fn is_transient(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted)
}

impl Transport for Serial {
    fn maintain(&mut self, wiring: &mut Wiring, _network_changed: bool) -> io::Result<()> {
        if self.port.is_none() {
            self.port = Some(open(&self.path, self.baud)?);
        }
        // A packet radio is heard by whoever passes, and what suits that also works on a cable.
        self.link.get_or_insert_with(|| wiring.open(LinkKind::Shared, MAX_MTU, kiss::OVERHEAD_BYTES, 1));
        Ok(())
    }

    fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        self.port.as_ref().map(File::as_fd)
    }

    fn receive(&mut self, wiring: &mut Wiring, _inbox: &mut Inbox) {
        let (Some(port), Some(link)) = (&mut self.port, self.link) else { return };
        let mut line = [0; 4_096];
        match port.read(&mut line) {
            Err(error) if is_transient(&error) => {}
            Ok(0) | Err(_) => self.hang_up(wiring),
            Ok(len) => self.decoder.feed(&line[..len], |decoded| match decoded {
                Decoded::Frame(frame) => {
                    wiring.count_received(frame.len() + kiss::OVERHEAD_BYTES);
                    wiring.deliver(link, frame);
                }
                Decoded::Dropped => wiring.counts().dropped_frames += 1,
            }),
        }
    }

    fn send(&mut self, wiring: &mut Wiring, _to: LinkId, frame: &[u8]) {
        kiss::encode(&padded(frame), &mut self.unsent);
        if !wiring.charge(self.unsent.len()) {
            self.unsent.clear();
        }
        self.flush(wiring);
    }

    fn flush(&mut self, wiring: &mut Wiring) {
        let Some(port) = self.port.as_mut().filter(|_| !self.unsent.is_empty()) else { return };
        match port.write(&self.unsent) {
            Ok(len) => drop(self.unsent.drain(..len)),
            Err(error) if is_transient(&error) => {}
            Err(error) => {
                wiring.count_send_error(&error);
                self.hang_up(wiring);
            }
        }
    }

    fn is_blocked(&self) -> bool {
        !self.unsent.is_empty()
    }
}
