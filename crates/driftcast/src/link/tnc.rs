//! A modem that speaks KISS (a terminal node controller, or TNC). It may be unplugged and plugged in again.
//!
//! KISS has no flow control, and a modem's line is often faster than its radio. So the modem is asked after each frame
//! what it has queued, and is given the next frame once it has started on the last.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};

use driftcast_core::Uptime;
use driftcast_core::node::{LinkConfig, LinkId, LinkKind, Traffic};
use driftcast_core::wire;

use super::drain::Drain;
use super::kiss::{self, Decoded, Decoder};
use super::line::Dialler;
use super::options::MAX_MTU;
use super::{Inbox, Line, Transport, Wiring, at_start};
use crate::daemon::Waker;

/// The shortest AX.25 frame. A modem that is built for AX.25, such as Dire Wolf, drops anything shorter.
const MIN_FRAME_BYTES: usize = 15;
/// A modem that has left this many queries in a row unanswered is paced by the link's rate alone.
const MAX_UNANSWERED: u32 = 3;
/// Beyond the time that a frame and a query take on the line.
const ANSWER_WITHIN_US: u64 = 2_000_000;
/// A modem that is still busy is asked again after the frame's time at the link's rate, but within these limits.
const ASK_AGAIN_US: (u64, u64) = (5_000, 250_000);

pub struct Tnc {
    dialler: Dialler,
    asks_queue: bool,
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
    /// Full while the modem has a frame that it has not started to send.
    drain: Drain,
    has_answered: bool,
    unanswered: u32,
    ask_at: Option<Uptime>,
    last_airtime_us: u64,
}

impl Tnc {
    pub fn new(line: &Line, asks_queue: bool, waker: &Waker) -> anyhow::Result<Self> {
        let mut dialler = Dialler::new(line, waker);
        let first_stream = at_start(dialler.dial(Uptime(0)))?;
        Ok(Self { dialler, asks_queue, first_stream, modem: None })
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
                wiring.deliver(self.link, frame);
            }
            Decoded::Queued(bytes) => queued_bytes = Some(bytes),
            Decoded::Dropped => wiring.counts().dropped_frames += 1,
        });
        if let Some(bytes) = queued_bytes {
            (self.has_answered, self.unanswered) = (true, 0);
            self.ask_at =
                (bytes > 0).then(|| wiring.now.uptime + self.last_airtime_us.clamp(ASK_AGAIN_US.0, ASK_AGAIN_US.1));
            self.note_queue(wiring, bytes > 0);
        }
        Ok(())
    }

    fn ask(&mut self, wiring: &mut Wiring) {
        self.has_answered &= self.unanswered < MAX_UNANSWERED;
        if self.unanswered < MAX_UNANSWERED {
            self.unanswered += 1;
            kiss::encode_queue_query(&mut self.unsent);
        }
        self.ask_at = self.has_answered.then(|| wiring.now.uptime + self.last_airtime_us + ANSWER_WITHIN_US);
        self.note_queue(wiring, self.has_answered);
    }

    fn note_queue(&mut self, wiring: &mut Wiring, is_full: bool) {
        if let Some(path) = self.drain.note(wiring.now.uptime, is_full, wiring.spec().rate_bps) {
            wiring.measure(self.link, path);
        }
        wiring.stir(self.link);
    }

    fn write(&mut self) -> io::Result<()> {
        if !self.unsent.is_empty() {
            let len = self.stream.write(&self.unsent)?;
            self.unsent.drain(..len);
        }
        Ok(())
    }
}

/// Pads with voice parts: every release reads those, and the lowest voice silences nobody who is sending.
fn padded(frame: &[u8]) -> Vec<u8> {
    let mut padded = Vec::new();
    (frame.len()..MIN_FRAME_BYTES).for_each(|_| wire::write_voice(&mut padded, 0));
    padded.extend(frame);
    padded
}

impl Transport for Tnc {
    fn maintain(&mut self, wiring: &mut Wiring, _network_changed: bool) -> io::Result<()> {
        if self.modem.is_none() {
            let stream = self.first_stream.take().map_or_else(|| self.dialler.dial(wiring.now.uptime), Ok)?;
            // A packet radio is heard by whoever passes, and what suits that also works on a cable.
            let (kind, frame_overhead) = (LinkKind::Shared, kiss::OVERHEAD_BYTES);
            self.modem = Some(Modem {
                stream,
                link: wiring.open(LinkConfig { kind, rate_bps: u64::MAX, mtu: MAX_MTU, frame_overhead }),
                decoder: Decoder::new(MAX_MTU),
                unsent: Vec::new(),
                drain: Drain::default(),
                has_answered: false,
                unanswered: if self.asks_queue { 0 } else { MAX_UNANSWERED },
                ask_at: None,
                last_airtime_us: 0,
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
        self.modem.as_ref().is_some_and(|modem| !modem.drain.is_full()).then_some(Uptime(0))
    }

    fn send(&mut self, wiring: &mut Wiring, _to: LinkId, frame: &[u8], traffic: Traffic) {
        self.with_modem(wiring, |modem, wiring| {
            let mut encoded = Vec::new();
            kiss::encode(&padded(frame), &mut encoded);
            if wiring.charge(encoded.len(), traffic) {
                modem.last_airtime_us = encoded.len() as u64 * 8_000_000 / wiring.spec().rate_bps;
                modem.drain.count(encoded.len());
                modem.unsent.extend(encoded);
                modem.ask(wiring);
            }
            modem.write()
        });
    }

    fn wake_at(&self) -> Option<Uptime> {
        self.modem.as_ref()?.ask_at
    }

    fn wake(&mut self, wiring: &mut Wiring) {
        self.with_modem(wiring, |modem, wiring| {
            if modem.ask_at.is_some_and(|at| at <= wiring.now.uptime) {
                modem.ask(wiring);
            }
            modem.write()
        });
    }
}
