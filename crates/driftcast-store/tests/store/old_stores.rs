//! Stores that earlier releases wrote must still open, with nothing lost.
//!
//! Never change a store on file. For a new format, add one beside it: run these tests with `KEEP_STORE_IN` set to a
//! new directory.

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use driftcast_core::node::{Config, LinkConfig, LinkKind, Node};
use driftcast_core::parcel::{Parcel, ParcelPayload};
use driftcast_core::payload::{Coder, Span, Subtree};
use driftcast_core::storage::{Recovered, Storage, VerifiedBundle};
use driftcast_core::{Now, patch, wire};
use driftcast_store::{Disk, Paths, RealDisk, Store, settle};

use crate::rig::*;

fn start(dir: &Path) -> (Store, Recovered, Node) {
    let paths = Paths::beside(dir.join("data"));
    let (store, recovered) = Store::open(Arc::new(RealDisk), &paths, &TRUST, NO_CAP).unwrap();
    let node = Node::restore(
        Config { classes: None, storage_cap_bytes: NO_CAP, ..Config::default() },
        recovered.clone(),
        1,
        Now::default(),
    );
    (store, recovered, node)
}

fn published(class: &str) -> (VerifiedBundle, Bytes, Coder) {
    let payload = Bytes::from(patch::compress(&content(class, 1)));
    let coder = Coder::with_symbol_size(payload.clone(), 4);
    (signed_with(&ROTATED, class, 1, content(class, 1), coder.run().0), payload, coder)
}

/// A node that has seen a key rotation, has `list` active, and holds one symbol of `maps`.
fn write_store(dir: &Path) {
    Store::enrol(&RealDisk, &Paths::beside(dir.join("data")), &TRUST).unwrap();
    let ((store, _, mut node), now) = (start(dir), Now::default());
    let ((list, list_payload, _), (maps, maps_payload, coder)) = (published("list"), published("maps"));
    let statements = [&ROTATED.roots()[1], list.release().statement(), maps.release().statement()];
    let payloads = vec![ParcelPayload { bytes: list_payload, merkle_cap: None }];
    node.import(now, Parcel { statements: statements.map(Clone::clone).into(), payloads });
    settle(&mut node, &store, now);

    let ((spec, merkle_cap), mut frame) = (coder.run(), Vec::new());
    let subtree = Subtree::mint(&spec, 0, &maps_payload).unwrap();
    wire::write_symbols(&mut frame, spec.id, &Span::leaves(0..1, spec.geometry().depth()), &(&subtree, &merkle_cap))
        .unwrap();
    frame.extend_from_slice(subtree.symbols(0..1));
    let beam = LinkConfig { kind: LinkKind::ReceiveOnly, rate_bps: 4000, mtu: 200, frame_overhead: 0 };
    let link = node.add_link(now, beam);
    node.receive(now, link, &frame);
    node.flush(now);
    settle(&mut node, &store, now);
}

fn check_store(dir: &Path) {
    let (store, recovered, mut node) = start(dir);
    assert_eq!(store.repairs(), [""; 0]);
    assert!(recovered.floor.enrolled && recovered.trust.root() == ROTATED.root() && recovered.notes.is_some());
    assert_eq!((active_counter(&recovered, "list"), recovered.journals.len()), (Some(1), 1));
    assert_eq!(std::fs::read(dir.join("data/active/list")).unwrap(), content("list", 1));

    settle(&mut node, &store, Now::default());
    assert_eq!((node.counters().damaged_files, node.newest_releases().count()), (0, 2));
    let progress = node.status(Now::default()).classes[&class("maps")].progress.unwrap();
    assert!(progress.have_bytes > 0, "the symbol in the journal was lost");
    let relayed = node.export().open(&store).load().unwrap().payloads;
    assert_eq!(patch::decompress(&relayed[0].bytes, 1 << 20).unwrap(), content("list", 1));
    assert!(store.activate(&bundle("list", 9)).is_err());
    store.activate(&signed(&ROTATED, "list", 2, content("list", 2))).unwrap();
}

fn copy(from: &Path, to: &Path) {
    for (path, _) in RealDisk.walk(from).unwrap().into_iter().filter(|(_, entry)| !entry.is_dir) {
        let target = to.join(path.strip_prefix(from).unwrap());
        std::fs::create_dir_all(target.parent().unwrap()).unwrap();
        std::fs::copy(path, target).unwrap();
    }
}

#[test]
fn a_store_of_the_first_release_opens_with_nothing_lost() {
    let dir = tempfile::tempdir().unwrap();
    copy(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/format-1"), dir.path());
    check_store(dir.path());
}

#[test]
fn a_store_written_today_opens_with_nothing_lost() {
    let dir = tempfile::tempdir().unwrap();
    write_store(dir.path());
    if let Some(keep) = std::env::var_os("KEEP_STORE_IN") {
        copy(dir.path(), keep.as_ref());
    }
    check_store(dir.path());
}
