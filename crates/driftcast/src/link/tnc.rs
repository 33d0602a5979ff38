//! A modem that speaks KISS (a terminal node controller, or TNC). It may be unplugged and plugged in again.
//!
//! KISS has no flow control, and a modem's line is often faster than its radio, so frames are paced by a [`Backlog`].

use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};

use driftcast_core::Uptime;
use driftcast_core::node::{LinkConfig, LinkId, LinkKind, Traffic};

use super::backlog::Backlog;
use super::kiss::{self, Decoded, Decoder};
use super::line::Dialler;
use super::options::MAX_MTU;
use super::{Direction, Inbox, Line, Transport, Wiring, at_start};
use crate::host::Waker;

/// The shortest AX.25 frame. A modem that is built for AX.25, such as Dire Wolf, drops anything shorter.
const MIN_FRAME_BYTES: usize = 15;
/// An AX.25 unnumbered information frame from `DRIFT` to `DRIFT`, of a layer 3 that no other station takes for its own.
/// Dire Wolf leaves any frame that is not AX.25 out of its count, so a modem that answers queries is sent this first.
const AX25_HEADER: [u8; 16] =
    [0x88, 0xA4, 0x92, 0x8C, 0xA8, 0x40, 0xE0, 0x88, 0xA4, 0x92, 0x8C, 0xA8, 0x40, 0x61, 0x03, 0xDC];

pub struct Tnc {
    dialler: Dialler,
    first_rate_bps: Option<u64>,
    /// Opened at the start, to find out at once whether the user may.
    first_stream: Option<File>,
    modem: Option<Modem>,
}

struct Modem {
    stream: File,
    link: LinkId,
    decoder: Decoder,
    /// What the line has not taken yet.
    unsent: Vec<u8>,
    backlog: Backlog,
}

impl Tnc {
    pub fn new(line: &Line, first_rate_bps: Option<u64>, waker: &Waker) -> anyhow::Result<Self> {
        let mut dialler = Dialler::new(line, waker);
        let first_stream = at_start(dialler.dial(Uptime(0)))?;
        Ok(Self { dialler, first_rate_bps, first_stream, modem: None })
    }

    /// Hangs up if `act` fails.
    fn with_modem(&mut self, wiring: &mut Wiring, act: impl FnOnce(&mut Modem, &mut Wiring) -> io::Result<()>) {
        let is_fatal = |error: io::Error| !matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted);
        if let Some(modem) = self.modem.take_if(|modem| act(modem, wiring).is_err_and(is_fatal)) {
            wiring.close(modem.link);
        }
    }
}

impl Modem {
    fn read(&mut self, wiring: &mut Wiring) -> io::Result<()> {
        let (mut line, mut queued_bytes) = ([0; 4_096], None);
        let len @ 1.. = self.stream.read(&mut line)? else { return Err(ErrorKind::UnexpectedEof.into()) };
        self.decoder.feed(&line[..len], |decoded| match decoded {
            Decoded::Frame(frame) => {
                wiring.count_received(frame.len() + kiss::OVERHEAD_BYTES);
                wiring.deliver(self.link, frame.strip_prefix(&AX25_HEADER).unwrap_or(frame));
            }
            Decoded::Queued(bytes) => queued_bytes = Some(bytes),
            Decoded::Dropped => wiring.counts().dropped_frames += 1,
        });
        if let Some(bytes) = queued_bytes {
            self.backlog.take_answer(wiring.now.uptime, bytes);
            wiring.measure(self.link, self.backlog.path().unwrap_or_default());
        }
        Ok(())
    }

    fn write(&mut self) -> io::Result<()> {
        if !self.unsent.is_empty() {
            let len = self.stream.write(&self.unsent)?;
            self.unsent.drain(..len);
        }
        Ok(())
    }
}

impl Transport for Tnc {
    fn maintain(&mut self, wiring: &mut Wiring, _network_changed: bool) -> io::Result<()> {
        if self.modem.is_none() {
            let stream = self.first_stream.take().map_or_else(|| self.dialler.dial(wiring.now.uptime), Ok)?;
            // A packet radio is heard by whoever passes, and what suits that also works on a cable.
            let (kind, frame_overhead) = (LinkKind::Shared, kiss::OVERHEAD_BYTES);
            let first_rate_bps = self.first_rate_bps.filter(|_| wiring.spec().direction != Direction::Receive);
            let is_two_way = wiring.spec().direction == Direction::Both;
            self.modem = Some(Modem {
                stream,
                link: wiring.open(LinkConfig { kind, rate_bps: u64::MAX, mtu: MAX_MTU, frame_overhead }),
                decoder: Decoder::new(MAX_MTU),
                unsent: Vec::new(),
                backlog: Backlog::new(wiring.now.uptime, first_rate_bps, wiring.spec().rate_bps, is_two_way),
            });
        }
        Ok(())
    }

    fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        self.modem.as_ref().map(|modem| modem.stream.as_fd())
    }

    fn receive(&mut self, wiring: &mut Wiring, _inbox: &mut Inbox) {
        self.with_modem(wiring, Modem::read);
    }

    fn blocker(&self) -> Option<BorrowedFd<'_>> {
        self.modem.as_ref().filter(|modem| !modem.unsent.is_empty()).map(|modem| modem.stream.as_fd())
    }

    fn ready_at(&self, _link: LinkId) -> Option<Uptime> {
        self.modem.as_ref()?.backlog.ready_at()
    }

    fn urgent_at(&self, _link: LinkId) -> Option<Uptime> {
        self.modem.as_ref()?.backlog.urgent_at()
    }

    fn send(&mut self, wiring: &mut Wiring, _to: LinkId, frame: &[u8], traffic: Traffic) {
        self.with_modem(wiring, |modem, wiring| {
            let frame = if modem.backlog.path().is_some() {
                [&AX25_HEADER, frame].concat()
            } else {
                let mut padded = Vec::new();
                super::append_padded(&mut padded, frame, MIN_FRAME_BYTES);
                padded
            };
            let mut encoded = Vec::new();
            kiss::encode(&frame, &mut encoded);
            if wiring.charge(encoded.len(), traffic) {
                // On the air, a checksum and a flag take the place of KISS's framing.
                modem.backlog.count_frame(wiring.now.uptime, frame.len() + kiss::OVERHEAD_BYTES);
                modem.unsent.extend(encoded);
            }
            modem.write()
        });
    }

    fn wake_at(&self) -> Option<Uptime> {
        self.modem.as_ref()?.backlog.ask_at()
    }

    fn wake(&mut self, wiring: &mut Wiring) {
        self.with_modem(wiring, |modem, wiring| {
            if modem.backlog.ask_at().is_some_and(|at| at <= wiring.now.uptime) {
                if modem.backlog.take_query(wiring.now.uptime) {
                    kiss::encode_queue_query(&mut modem.unsent);
                }
                wiring.stir(modem.link);
            }
            modem.write()
        });
    }
}
