//! A list's log, in an issuer's folders and in its bucket.

use driftcast_core::Bytes;
use driftcast_issuer::lists::{Change, Id, Order, Pace, Round, Seen};
use driftcast_store::{Access, Disk, FakeDisk};

use super::support::{Rig, class};
use super::{Edit, edited, input};

/// No damage panics the issuer or lists an id that nobody added, and one intact copy is enough.
pub fn list_logs(data: &[u8]) {
    let (cards, bucket) = (class("cards"), FakeDisk::new(0));
    let _ = Seen::from_tag(&cards, &String::from_utf8_lossy(data));
    let [first, second] = Rig::new(1).share(&bucket);
    let ids = ["a", "4000123412341234"].map(|id| id.parse::<Id>().unwrap());
    let (list, _) = first.issuer.create_list(&cards, "billing", ids[..1].into(), &|| first.tick()).unwrap();
    let order = Order { service: "fraud".into(), pace: Pace::Urgent, removes: None };
    list.record([&Change { order, ids: ids[1..].into() }], first.tick()).and_then(|_| list.upload()).unwrap();

    let edits = input::<Vec<Edit>>(data);
    for (disk, folder) in [(&bucket, "/bucket/lists"), (&first.disk, "/issuer/lists")] {
        for (path, _) in disk.files().into_iter().filter(|(path, _)| path.starts_with(folder)) {
            disk.write(&path, Bytes::from(edited(&disk.peek(&path).unwrap(), &edits)), Access::Public).unwrap();
        }
    }
    let opened = |rig: &Rig| rig.issuer.list(&cards).and_then(|list| list.tend().map(|()| list)).unwrap();
    assert!(opened(&second).ids().iter().all(|id| ids.contains(id)));
    opened(&first).sign(Round::Urgent, &|| first.tick()).unwrap();
    assert_eq!(opened(&second).ids().len(), ids.len());
}
