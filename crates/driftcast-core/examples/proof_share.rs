//! The share of a transfer's symbol frames that proofs and headers take, between two real nodes.

#[allow(dead_code, unused_imports)]
#[path = "../tests/core/rig/mod.rs"]
mod rig;

use rig::{Device, Signer, fetch, noise, radio};

fn main() {
    println!("issuer's MTU  link's MTU      bytes  proofs and headers  symbols that could not be checked, at 20% loss");
    for (fleet_mtu, mtu) in [(1400, 1400), (256, 256), (240, 240), (240, 1400), (200, 200), (200, 1400)] {
        for len in [50_000, 1_000_000, 8_000_000] {
            let mut signer = Signer::new(fleet_mtu, 0);
            let published = signer.whole("policy", &noise(1, len), false);
            let mut holder = Device::new(&signer, 1, radio(mtu)).holding(&published);
            let mut device = Device::new(&signer, 2, radio(mtu));
            fetch(&mut holder, &mut device, &published, 0.2, 600.0);
            let (sent, heard) = (holder.node.counters(), device.node.counters());
            let proofs = percent(sent.sent_proof_bytes, sent.sent_symbol_bytes);
            let unanchored = percent(heard.refused.unanchored_symbols, heard.symbols_accepted);
            println!("{fleet_mtu:12} {mtu:11} {len:10} {proofs:18.1}% {unanchored:5.1}%");
        }
    }
}

fn percent(part: u64, rest: u64) -> f64 {
    part as f64 * 100.0 / (part + rest) as f64
}
