//! A hop in front of a gateway that gives each of its clients' ports a session, as a NAT or a load balancer does.

use std::collections::BTreeMap;
use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use driftcast::link::control::{Control, REPLY_BYTES};

use crate::support::address;

/// It stops when dropped.
pub struct Balancer(Arc<Mutex<State>>);

#[derive(Default)]
pub struct State {
    /// Each frame is passed on from a new port.
    pub forgets: bool,
    /// Nothing from these clients is passed on.
    pub stuck: Vec<SocketAddr>,
    /// The gateway's replies say that it has had no heartbeat for this long.
    pub heartbeat_age_us: Option<u64>,
    /// What the clients have sent, and what they have been sent.
    pub up: Vec<(SocketAddr, Vec<u8>)>,
    pub down: Vec<Vec<u8>>,
    /// Whether a keepalive has gone up since the last reply came down.
    pub awaits_reply: bool,
}

impl Balancer {
    pub fn new(at: SocketAddr, gateway: SocketAddr) -> Self {
        let (front, state) = (bind(at), Arc::default());
        let wanted = Arc::downgrade(&state);
        std::thread::spawn(move || carry(&front, gateway, &wanted));
        Self(state)
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }
}

fn bind(at: SocketAddr) -> UdpSocket {
    let socket = UdpSocket::bind(at).unwrap();
    socket.set_nonblocking(true).unwrap();
    socket
}

fn carry(front: &UdpSocket, gateway: SocketAddr, wanted: &Weak<Mutex<State>>) {
    let (mut sessions, mut buffer) = (BTreeMap::new(), [0; 2_000]);
    while let Some(state) = wanted.upgrade() {
        std::thread::sleep(Duration::from_millis(2));
        let mut state = state.lock().unwrap();
        while let Ok((len, client)) = front.recv_from(&mut buffer) {
            state.up.push((client, buffer[..len].to_vec()));
            state.awaits_reply |= matches!(Control::parse(&buffer[..len]), Some(Control::Keepalive { .. }));
            if state.forgets {
                sessions.clear();
            }
            if !state.stuck.contains(&client) {
                let _ = sessions.entry(client).or_insert_with(|| bind(address())).send_to(&buffer[..len], gateway);
            }
        }
        for (client, session) in &sessions {
            while let Ok(len) = session.recv(&mut buffer) {
                let mut frame = buffer[..len].to_vec();
                if let (Some(Control::Reply { id, received_bytes, is_crowded, .. }), Some(heartbeat_age_us)) =
                    (Control::parse(&frame), state.heartbeat_age_us)
                {
                    frame.splice(
                        ..REPLY_BYTES,
                        Control::Reply { id, received_bytes, heartbeat_age_us, is_crowded }.to_frame(),
                    );
                }
                if !state.stuck.contains(client) {
                    let _ = front.send_to(&frame, client);
                    state.awaits_reply &= !matches!(Control::parse(&frame), Some(Control::Reply { .. }));
                    state.down.push(frame);
                }
            }
        }
    }
}
