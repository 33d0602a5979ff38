//! A delegate's heartbeats on a wire.

use driftcast_core::parcel::Parcel;
use driftcast_core::statement::{HeartbeatBody, Listing, ReleaseKey, SigningKey, Statement, Unstamped};

use super::line::*;
use crate::rig::*;

fn heartbeat_of(delegate: &Signer, newest: &Published) -> Statement {
    let (counter, time) = (newest.release.version, delegate.time);
    let body = HeartbeatBody { counter, time, newest: vec![Listing::of(&newest.release)] };
    stamped(Unstamped::delegates_heartbeat(&body, &delegate.trust, &delegate.key, delegate.mtu).unwrap(), 0)
}

#[test]
fn a_new_peer_is_given_a_delegates_last_heartbeat() {
    let (mut signer, mut delegate, key) =
        (Signer::new(1_400, 0), Signer::new(1_400, 0), SigningKey::from_bytes(&[42; 32]));
    signer.rotate(&[ReleaseKey::new((&key).into(), vec![name("maps")])]);
    (delegate.trust, delegate.key) = (signer.trust.clone(), key);
    let mut line = Line::new(&signer, 1, wire(1_000_000, 1_400), 100_000);
    let maps = delegate.whole("maps", b"open", false);
    line.give(GATEWAY, &maps);
    let (gateway, heartbeat) = (&mut line.ends[GATEWAY], heartbeat_of(&delegate, &maps));
    gateway.node.import(gateway.now, Parcel { statements: vec![heartbeat.clone()], payloads: vec![] });
    line.run(10 * SECOND);
    line.meet();
    line.run(2 * SECOND);
    assert_eq!(line.ends[TRUCK].node.offer().heartbeats, [heartbeat]);
}
