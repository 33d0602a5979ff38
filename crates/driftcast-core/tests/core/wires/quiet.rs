//! A wire whose driver carries its heartbeats and watches its peer.

use driftcast_core::node::Quiet;

use super::line::*;
use super::{MINUTE, publish, stock};
use crate::rig::*;

#[test]
fn a_quiet_wire_sends_nothing_until_there_is_a_release() {
    let mut signer = Signer::new(1_400, 0);
    let mut line = Line::new(&signer, 1, wire(1_000_000, 1_400), 100_000);
    stock(&mut line, &mut signer, 8);
    line.meet();
    line.run(MINUTE);
    for end in &mut line.ends {
        end.node.quieten(end.link, Quiet { heartbeats: true, reports: true, ..Quiet::default() });
    }
    for _ in 0..15 {
        let gateway = &mut line.ends[GATEWAY];
        let heartbeat = signer.heartbeat(gateway.now.wall_ms);
        gateway
            .node
            .import(gateway.now, driftcast_core::parcel::Parcel { statements: vec![heartbeat], payloads: vec![] });
        assert_eq!(line.run(MINUTE), 0);
    }
    assert!(line.ends[GATEWAY].node.heartbeat().is_some());
    assert!(line.ends.iter().all(|end| end.node.status(end.now).links.iter().all(|link| link.neighbours == 1)));
    let revocation = publish(&mut line, &mut signer, 3, 100, true);
    assert!(line.deliver(&[revocation], SECOND));
    line.run(MINUTE);
    assert_eq!(line.run(15 * MINUTE), 0);
}
