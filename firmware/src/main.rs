//! A yard's gate on a Cortex-M4. It hears KISS frames on its first serial port, and keeps the list `badges` and the file
//! `gate`. The second port is a console, which stands in for the badge reader and for a clock that can be trusted.
//!
//! `docs/microcontrollers.md` says how to build it and run it under QEMU.

#![no_std]
#![no_main]

mod board;
mod kiss;
mod meter;

use core::fmt::Write;
use core::panic::PanicInfo;

use driftcast_receiver::{Error, Now, Receiver, Taken, Uptime, Verdict};

use crate::board::{CONSOLE, Flash, MODEM};
use crate::meter::Meter;

const TRUST_JSON: &str = include_str!(env!("DRIFTCAST_TRUST", "set DRIFTCAST_TRUST to the full path of trust.json"));
const LIST: &str = "badges";
const FILE: &str = "gate";

macro_rules! say {
    ($($text:tt)*) => {{ _ = writeln!({ $crate::board::CONSOLE }, $($text)*); }};
}

struct Gate {
    receiver: Receiver<Flash>,
    /// The wall clock at the start, once the console has been told the time.
    started_ms: Option<i64>,
    meter: Meter,
}

#[cortex_m_rt::entry]
fn main() -> ! {
    board::init();
    meter::init_heap();
    let mut gate = Gate::start().unwrap_or_else(|error| panic!("{error}"));
    let (mut frames, mut line, mut line_len) = (kiss::Decoder::default(), [0; 160], 0);
    say!("ready");
    loop {
        board::await_input();
        if let Some(frame) = MODEM.read().and_then(|byte| frames.push(byte)) {
            gate.hear(frame);
        }
        match CONSOLE.read() {
            Some(b'\r' | b'\n') => gate.obey(str::from_utf8(&line[..core::mem::take(&mut line_len)]).unwrap_or("?")),
            Some(byte) if line_len < line.len() => (line[line_len], line_len) = (byte, line_len + 1),
            _ => {}
        }
    }
}

impl Gate {
    fn start() -> Result<Self, Error> {
        let mut meter = Meter::default();
        let open = || Receiver::open_or_enrol(Flash, TRUST_JSON, &[Taken::List(LIST), Taken::File(FILE)]);
        Ok(Self { receiver: meter.start.time(open)?, started_ms: None, meter })
    }

    fn now(&self) -> Now {
        let uptime_ms = board::uptime_ms();
        let wall_ms = self.started_ms.unwrap_or(0).saturating_add_unsigned(uptime_ms);
        Now { uptime: Uptime(1000 * uptime_ms), wall_ms, wall_trusted: self.started_ms.is_some() }
    }

    fn hear(&mut self, frame: &[u8]) {
        let (now, before) = (self.now(), self.receiver.counters());
        let (outcome, instructions) = meter::count(|| self.receiver.receive(now.uptime, frame));
        self.meter.note_frame(before, self.receiver.counters(), instructions);
        match outcome {
            Ok(true) => say!("activated a release"),
            Ok(false) => {}
            Err(error) => say!("error: {error}"),
        }
    }

    fn obey(&mut self, line: &str) {
        let now = self.now();
        match line.split_once(' ').unwrap_or((line, "")) {
            ("badge", text) => match text.parse() {
                Err(error) => say!("error: {error}"),
                Ok(id) => match self.meter.lookup.time(|| self.receiver.look_up(LIST, &id, now, None)) {
                    Verdict::Listed => say!("badge {id}: listed"),
                    Verdict::Clear => say!("badge {id}: clear"),
                    Verdict::CannotTell(doubt) => say!("badge {id}: cannot tell, since {doubt}"),
                },
            },
            ("status", name) => match self.receiver.status(name, now) {
                Some(status) => say!("status {name}: epoch {}, {status:?}", self.receiver.epoch()),
                None => say!("error: give {LIST} or {FILE}"),
            },
            ("read", offset) => {
                let mut bytes = [0; 32];
                match self.receiver.read(FILE, offset.parse().unwrap_or(0), &mut bytes) {
                    Ok(len) => say!("read {offset}: {}", bytes[..len].escape_ascii()),
                    Err(error) => say!("error: {error}"),
                }
            }
            ("time", seconds) => {
                self.started_ms =
                    seconds.parse::<u32>().ok().map(|it| 1000 * i64::from(it) - board::uptime_ms() as i64);
                say!("time {}", if self.started_ms.is_some() { "set" } else { "unknown" });
            }
            ("costs", _) => say!("costs: {}", self.meter),
            ("", _) => {}
            _ => say!("commands: badge ID, status NAME, read OFFSET, time UNIX_SECONDS, costs"),
        }
    }
}

#[panic_handler]
fn panic(info: &PanicInfo<'_>) -> ! {
    say!("panic: {}", info.message());
    loop {
        cortex_m::asm::nop();
    }
}
