//! An exported log, as `driftcast audit` reads it.

use std::sync::LazyLock;

use driftcast_core::statement::{Statement, TrustFile};
use driftcast_issuer::Trail;

use super::support::{Rig, revocation, versions};
use super::{Edit, edited, input};

static GENUINE: LazyLock<(String, TrustFile, Vec<Statement>)> = LazyLock::new(|| {
    let (mut rig, [one, two]) = (Rig::new(1), versions());
    rig.issuer = rig.issuer.with_note("für Ticket 17".parse().ok());
    rig.publish("list", &one);
    rig.rotate(&revocation());
    rig.publish_urgent("list", &two);
    (rig.issuer.log().unwrap().export().to_text(), rig.trust().into(), rig.issuer.export().unwrap().statements)
});

pub fn trails(data: &[u8]) {
    let (text, trust, parcel) = &*GENUINE;
    let lines_if_passed = |text: &str| {
        let audit = Trail::from_text(text).ok()?.audit(trust, parcel).ok()?;
        audit.faults.is_empty().then(|| format!("{:?}", audit.lines))
    };
    let forged = edited(text.as_bytes(), &input::<Vec<Edit>>(data));
    if let Some(lines) = lines_if_passed(&String::from_utf8_lossy(&forged)) {
        assert_eq!(Some(lines), lines_if_passed(text));
    }
}
