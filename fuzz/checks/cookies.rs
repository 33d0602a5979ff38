//! The control frames of a UDP link, and the cookies in them. No socket is involved.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use arbitrary::Arbitrary;
use driftcast::link::control::{Control, FRAME_BYTES, PUSH_BYTES, REPLY_BYTES, split_gaps};
use driftcast::link::cookie::{Cookie, Cookies, LIFETIME_MS};
use driftcast_core::Uptime;

use super::{Edit, edited, input, pick};

/// Few enough that the same one often comes up again.
#[derive(Arbitrary, Debug)]
struct Address {
    family: u8,
    host: u8,
    port: u8,
}

impl Address {
    fn socket(&self) -> SocketAddr {
        let v4 = Ipv4Addr::new(127, 0, 0, *pick(&[1, 11], self.host));
        let ips = [v4.into(), v4.to_ipv6_mapped().into(), Ipv6Addr::LOCALHOST.into()];
        SocketAddr::new(*pick(&ips, self.family), *pick(&[1, 11, u16::MAX], self.port))
    }
}

#[derive(Arbitrary, Debug)]
enum Step {
    Wait {
        micros: u32,
        shift: u8,
    },
    Challenge(Address),
    /// Echoes one of the challenges so far, from its own address unless another is given.
    Echo {
        challenge: u8,
        from: Option<Address>,
        edits: Vec<Edit>,
    },
    Datagram(Address, Vec<u8>),
}

pub fn cookies(data: &[u8]) {
    parse(data);
    let (cookies, mut now) = (Cookies::new(&[7; 64]), Uptime(0));
    let mut sent: Vec<(Uptime, SocketAddr, Cookie)> = Vec::new();
    for step in input::<Vec<Step>>(data) {
        let (from, frame) = match step {
            Step::Wait { micros, shift } => {
                now = now + u64::from(micros >> (shift % 32));
                continue;
            }
            Step::Challenge(to) => {
                sent.push((now, to.socket(), cookies.make(now, to.socket())));
                continue;
            }
            Step::Echo { .. } if sent.is_empty() => continue,
            Step::Echo { challenge, from, edits } => {
                let &(_, to, cookie) = pick(&sent, challenge);
                (from.map_or(to, |from| from.socket()), edited(&Control::Echo(cookie).to_frame(), &edits))
            }
            Step::Datagram(from, frame) => (from.socket(), frame),
        };
        let Some(Control::Echo(echoed)) = parse(&frame) else { continue };
        let given = sent.iter().rfind(|(_, to, cookie)| (*to, *cookie) == (from, echoed));
        let age_ms = given.map(|(at, ..)| now.0 / 1_000 - at.0 / 1_000).filter(|&age_ms| age_ms <= LIFETIME_MS);
        assert_eq!(cookies.age_us(now, from, &echoed), age_ms.map(|age_ms| age_ms * 1_000), "{from}");
    }
}

/// Also checks that no frame of the core's is taken for a control frame, and that none is misread.
fn parse(frame: &[u8]) -> Option<Control> {
    let control = Control::parse(frame)?;
    assert!(frame[0] >= 0xF0);
    // Gaps, and what follows a reply or a push, are the core's.
    let frame = match control {
        Control::Poll { .. } | Control::Keepalive { .. } | Control::Ack { .. } => {
            split_gaps(frame).map_or(frame, |(_, rest)| rest)
        }
        Control::Reply { .. } => &frame[..REPLY_BYTES],
        Control::Push { .. } => &frame[..PUSH_BYTES],
        Control::Picks => &frame[..1],
        _ => frame,
    };
    assert!(frame.len() >= FRAME_BYTES || matches!(control, Control::Picks | Control::Wait { .. }));
    assert!(control.to_frame().len() == frame.len());
    let compared = if matches!(control, Control::Poll { .. }) { 5 } else { frame.len() };
    // Without its word, either kind of echo is a plain one.
    let start = usize::from(matches!(control, Control::Echo(_)) && frame[0] == 0xF8);
    assert_eq!(control.to_frame()[start..compared], frame[start..compared]);
    Some(control)
}
