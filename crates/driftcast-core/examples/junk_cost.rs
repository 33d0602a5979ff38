//! What each kind of junk costs a node, beside a signature check in the same run.

use std::hint::black_box;
use std::time::Instant;

use driftcast_core::capsule::{Capsule, MAX_STATEMENT_BYTES, MAX_SYMBOLS, TRAILER_BYTES};
use driftcast_core::node::{LinkConfig, LinkKind};
use driftcast_core::statement::{Kind, MAX_ENDING_BYTES, ReleaseBody, Signer as Key, SigningKey, Unstamped};
use driftcast_core::wire;

#[allow(dead_code, unused_imports)]
#[path = "../tests/core/rig/mod.rs"]
mod rig;

use rig::{Device, Signer, noise, radio};

/// The best of several passes, in nanoseconds for each call.
fn time(calls: usize, mut call: impl FnMut(usize)) -> f64 {
    let pass = |_| {
        let start = Instant::now();
        (0..calls).for_each(&mut call);
        start.elapsed().as_nanos() as f64 / calls as f64
    };
    (0..9).map(pass).fold(f64::INFINITY, f64::min)
}

/// What a false rider costs a listener that has its carrier of 128 KB, and one that wants it.
fn rider_ns() -> [f64; 2] {
    let mut signer = Signer::newest(340, 20);
    let (list, old) = (signer.whole("list", &noise(1, 9000), false), signer.whole("rules", &noise(2, 9000), false));
    let rules = signer.step("rules", &[&old.bundle[..], &noise(3, 128_000)].concat(), false);
    let stream = rig::Published { payloads: rules.payloads[1..].to_vec(), ..rules.clone() };
    let capsule =
        Capsule::new(list.release.class.id(), 0, &noise(4, MAX_ENDING_BYTES), &[0; 150], 266).expect("it is short");
    let ride = |(carrier, point): (&Vec<u8>, u8)| {
        let mut altered = capsule.ride(carrier, point, [0; 6]);
        altered.iter_mut().last().into_iter().for_each(|byte| *byte ^= 1);
        altered
    };
    let riders = Vec::from_iter(stream.frames(0..200).iter().zip(0..).map(ride));
    [&rules, &old].map(|held| {
        let link = LinkConfig { kind: LinkKind::ReceiveOnly, ..radio(1400) };
        let mut device = Device::new(&signer, 1, link).holding(&list).holding(held);
        device.hear_statement(rules.release.statement());
        rig::shards(capsule.clone()).take(MAX_SYMBOLS).for_each(|frame| device.hear(&frame));
        time(2000, |call| {
            // They come slowly enough to be within the ration of minting.
            device.now.uptime = device.now.uptime + 100_000;
            device.node.receive(device.now, device.link, &riders[call % riders.len()]);
        })
    })
}

fn main() {
    println!("The dearest false rider takes {:.0?} ns, if its carrier is held and if it is wanted", rider_ns());
    for (mtu, len) in [(1400, 1_000_000), (1400, 8_000_000), (200, 8_000_000)] {
        let mut signer = Signer::new(mtu, 20);
        let (old, new) = (signer.whole("policy", b"old", false), signer.whole("policy", &noise(1, len), false));
        let old_heartbeat = signer.heartbeat(rig::START_MS - 60_000);
        let mut device = Device::new(&signer, 1, radio(1400)).holding(&old);
        device.hear_statement(new.release.statement());
        device.hear_statement(&signer.heartbeat(rig::START_MS));

        let key = SigningKey::from_bytes(&[9; 32]);
        let message = noise(2, 128);
        let (public, signature) = (key.verifying_key(), ed25519_dalek::Signer::sign(&key, &message));
        let check_ns =
            time(500, |_| public.verify_strict(black_box(&message), &signature).expect("it was just signed"));

        let frame = |statement: &_| wire::statement_frames(statement, 1400).expect("it fits").remove(0);
        let forge = |number: u64| {
            let mut body = ReleaseBody::clone(&new.release);
            body.version.0 += 1 + number;
            let key = Key { fleet: signer.trust.fleet(), key: &key, index: 0 };
            frame(&Unstamped::sign(Kind::Release, &body.to_bytes(), key, mtu).expect("it is short").stamp(0))
        };
        // The node has verified nothing of this payload, so each proof is hashed all the way to the root.
        let mut symbols = new.frames(0..2000);
        symbols.iter_mut().filter_map(|frame| frame.last_mut()).for_each(|byte| *byte ^= 1);
        // Each of these completes a capsule, whose statement then fails its stamp.
        let shards = |symbols: usize, least_statement_bytes: usize| {
            let (mut statement, size) = (new.release.pack(false).expect("it is of format 2"), mtu.min(300) - 20);
            statement[20] ^= 1;
            statement.resize(statement.len().max(least_statement_bytes), 0);
            let bytes = noise(3, (symbols * size - statement.len() - TRAILER_BYTES).min(MAX_ENDING_BYTES));
            let capsule = Capsule::new(new.release.class.id(), 9, &bytes, &statement, size).expect("it is short");
            rig::shards(capsule).take(2000).collect()
        };
        let kinds = [
            ("symbol with a true proof and wrong bytes", symbols),
            ("random bytes", (0..2000).map(|seed| noise(seed, 1400)).collect()),
            ("forged release", (0..2000).map(forge).collect()),
            ("false shard of a capsule of 2 symbols", shards(2, 0)),
            ("false shard of the longest capsule", shards(MAX_SYMBOLS, MAX_STATEMENT_BYTES)),
            ("replayed release", vec![frame(old.release.statement())]),
            ("replayed heartbeat", vec![frame(&old_heartbeat)]),
            ("replayed symbol", old.frames(0..200)),
        ];
        println!("{len} bytes for MTU {mtu}; a signature check takes {check_ns:.0} ns");
        let checks = device.node.counters().signature_checks;
        for (kind, frames) in kinds {
            let ns =
                time(20_000, |call| _ = device.node.receive(device.now, device.link, &frames[call % frames.len()]));
            println!("  {kind:42} {ns:6.0} ns   1/{:.0}", check_ns / ns);
        }
        let counters = device.node.counters();
        assert_eq!((counters.signature_checks, counters.symbols_accepted), (checks, 0));
    }
}
