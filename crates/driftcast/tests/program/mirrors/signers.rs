//! One mirror that several signers write to, while their keys change.

use std::fs;
use std::process::Command;

use super::rig::Rig;
use crate::support::{Process, driftcast, succeeds, wait_until};

/// Another machine that signs for the fleet.
struct Office<'a>(&'a Rig);

impl Office<'_> {
    fn command(&self, verb: &str) -> Command {
        let mut command = driftcast();
        command.args(["issuer", verb]).arg(self.0.fleet.path("office"));
        command
    }

    fn publish(&self, class: &str, bundle: &[u8]) {
        let file = self.0.fleet.path("office.bundle");
        fs::write(&file, bundle).unwrap();
        succeeds(self.command("publish").arg(class).arg(file).arg("--urgent"));
    }

    /// Its only link is the mirror.
    fn start(&self) -> Process {
        Process::spawn(self.command("run").arg("--mirror").arg(&self.0.dir), self.0.fleet.path("office.log"))
    }
}

#[test]
fn a_thief_who_goes_on_writing_to_the_mirror_is_undone_by_a_revocation_of_his_keys() {
    let rig = Rig::new();
    rig.publish("list", b"deny 17", &["--urgent"]);
    let (thief, truck) = (Office(&rig), rig.truck("truck", &[&rig.web.link()]));
    let mut join = thief.command("join");
    for key in fs::read_dir(rig.fleet.path("issuer/keys")).unwrap().map(Result::unwrap) {
        if !key.file_name().to_string_lossy().starts_with("root") {
            join.arg("--key").arg(key.path());
        }
    }
    succeeds(join.arg("--trust").arg(rig.fleet.trust()));
    thief.publish("list", b"allow 17");
    let mut daemon = thief.start();
    truck.device.wait_for("list", b"allow 17");

    succeeds(&mut rig.fleet.issuer("revoke"));
    truck.device.wait_for("list", b"deny 17");
    thief.publish("list", b"allow all");
    rig.publish("list", b"deny 17, 18", &["--urgent"]);
    truck.device.wait_for("list", b"deny 17, 18");
    rig.truck("newcomer", &[&rig.web.link()]).device.wait_for("list", b"deny 17, 18");
    assert!(daemon.is_alive());
}

#[test]
fn a_delegate_that_never_hears_of_a_rotation_still_delivers_through_the_issuers_mirror() {
    let rig = Rig::new();
    let (office, key_file) = (Office(&rig), rig.fleet.path("maps.key"));
    let key = succeeds(driftcast().args(["issuer", "keygen"]).arg(&key_file));
    succeeds(rig.fleet.issuer("rotate").arg("--delegate").arg(format!("{}=maps", key.trim())));
    succeeds(office.command("join").arg("--trust").arg(rig.fleet.trust()).arg("--key").arg(&key_file));
    office.publish("maps", b"road 1 is closed");
    let (_daemon, truck) = (office.start(), rig.truck("truck", &[&rig.web.link()]));
    truck.device.wait_for("maps", b"road 1 is closed");

    succeeds(&mut rig.fleet.issuer("rotate"));
    wait_until("the truck has the new root", || truck.device.status()["epoch"] == 3);
    office.publish("maps", b"road 2 is closed");
    rig.publish("list", b"deny 17", &["--urgent"]);
    for truck in [truck, rig.truck("newcomer", &[&rig.web.link()])] {
        truck.device.wait_for("maps", b"road 2 is closed");
        truck.device.wait_for("list", b"deny 17");
    }
}
