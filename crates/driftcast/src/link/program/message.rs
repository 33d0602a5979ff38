//! What the daemon and an outside program say to each other. Each message is a word, a space and the rest.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use driftcast_core::node::LinkKind;

use crate::link::options::Options;

const KINDS: [(&str, LinkKind); 4] = [
    ("shared", LinkKind::Shared),
    ("wire", LinkKind::Wire),
    ("send", LinkKind::SendOnly),
    ("receive", LinkKind::ReceiveOnly),
];
const MAX_OVERHEAD_BYTES: u64 = 10_000;
const MAX_ROUND_TRIP: Duration = Duration::from_secs(3_600);

/// One message on the socket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Message<'a> {
    /// The medium can be used, or its description has changed.
    Up(Description),
    /// The medium cannot be used, for this reason, and unused credit is void.
    Down(&'a str),
    /// The daemon may send this many more frames.
    Credit(u32),
    /// From the program, a frame that it heard. From the daemon, a frame to send.
    Frame(&'a [u8]),
    /// Why the daemon is closing the connection.
    Error(&'a str),
}

/// What a program knows of its medium.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Description {
    /// Who can hear whom.
    pub kind: LinkKind,
    /// The largest frame, in bytes.
    pub mtu: usize,
    /// The rate, in bits a second.
    pub rate_bps: u64,
    /// What each frame costs in airtime and budget, on top of its length.
    pub overhead_bytes: usize,
    /// How long an answer takes, if the program knows.
    pub round_trip: Option<Duration>,
}

impl<'a> Message<'a> {
    /// Fails with a sentence for the program's author.
    pub fn parse(message: &'a [u8]) -> Result<Self> {
        let mut halves = message.splitn(2, |&byte| byte == b' ');
        let (word, rest) = (halves.next().unwrap_or_default(), halves.next().unwrap_or_default());
        let text = || str::from_utf8(rest).map(str::trim).context("only a frame may hold other bytes than UTF-8");
        Ok(match word.trim_ascii_end() {
            b"frame" => Self::Frame(rest),
            b"credit" => Self::Credit(text()?.parse().context("credit takes a number of frames")?),
            b"up" => Self::Up(Description::parse(text()?)?),
            b"down" => Self::Down(text()?),
            b"error" => Self::Error(text()?),
            _ => bail!("a message starts with up, down, credit or frame, and a space"),
        })
    }

    /// The message as it crosses the socket.
    pub fn to_bytes(self) -> Vec<u8> {
        match self {
            Self::Up(description) => format!("up {}", description.to_query()).into(),
            Self::Down(reason) => format!("down {reason}").into(),
            Self::Credit(frames) => format!("credit {frames}").into(),
            Self::Frame(frame) => [b"frame ", frame].concat(),
            Self::Error(cause) => format!("error {cause}").into(),
        }
    }
}

impl Description {
    fn parse(query: &str) -> Result<Self> {
        let mut options = Options::parse(query.as_bytes());
        let name = options.one("kind")?;
        let kind = KINDS.iter().find(|(known, _)| Some(*known) == name.as_deref());
        let description = Self {
            kind: kind.context("up needs kind=shared, wire, send or receive")?.1,
            mtu: options.mtu()?.context("up needs mtu=BYTES")?,
            rate_bps: options.rate_bps()?.context("up needs rate=BITS_PER_S")?,
            overhead_bytes: options.size("overhead", 0..=MAX_OVERHEAD_BYTES)?.unwrap_or(0) as usize,
            round_trip: options.duration("round-trip", Duration::ZERO..=MAX_ROUND_TRIP)?,
        };
        options.finish("up takes kind, mtu, rate, overhead and round-trip")?;
        Ok(description)
    }

    fn to_query(self) -> String {
        let Self { kind, mtu, rate_bps, overhead_bytes, round_trip } = self;
        let kind = KINDS.iter().find(|(_, known)| *known == kind).map_or("", |(name, _)| name);
        let round_trip = round_trip.map(|time| format!("&round-trip={}us", time.as_micros())).unwrap_or_default();
        format!("kind={kind}&mtu={mtu}&rate={rate_bps}&overhead={overhead_bytes}{round_trip}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_message_reads_back_as_it_was_written() {
        let round_trip = Some(Duration::from_millis(600));
        let up =
            Message::Up(Description { kind: LinkKind::Wire, mtu: 340, rate_bps: 4_000, overhead_bytes: 0, round_trip });
        assert_eq!(Message::parse(b"up kind=wire&mtu=340&rate=4kbit&round-trip=600ms\n").unwrap(), up);
        for message in [up, Message::Down("no sky"), Message::Credit(2), Message::Frame(b" down \xff\n")] {
            assert_eq!(Message::parse(&message.to_bytes()).unwrap(), message);
        }
        assert_eq!(Message::parse(b"down").unwrap(), Message::Down(""));
    }

    #[test]
    fn a_wrong_message_is_refused_with_its_cause() {
        for (message, cause) in [
            ("hello", "starts with"),
            ("credit -1", "number of frames"),
            ("up mtu=256&rate=4kbit", "kind="),
            ("up kind=wire&mtu=100&rate=4kbit", "from 200"),
            ("up kind=wire&mtu=256&rate=4kbit&baud=1", "unknown option"),
        ] {
            assert!(Message::parse(message.as_bytes()).unwrap_err().to_string().contains(cause), "{message}");
        }
    }
}
