//! The daemon among the rest of its machine: a stalled log, a container, and commands run by root.

use std::fs::{self, Permissions};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::process::{Child, Command};

use rustix::process::{Pid, Signal, kill_process};

use super::rig::Rig;
use crate::support::{Fleet, succeeds, wait_until};

const NO_LINKS: [&str; 0] = [];

/// `command`, run by way of `wrapper`.
fn under(wrapper: &[&str], command: &Command) -> Command {
    let mut wrapped = Command::new(wrapper[0]);
    wrapped.args(&wrapper[1..]).arg(command.get_program()).args(command.get_args());
    wrapped.current_dir(command.get_current_dir().unwrap_or("/".as_ref()));
    wrapped
}

fn children(pid: &str) -> Vec<String> {
    let listed = fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).unwrap();
    listed.split_whitespace().map(String::from).collect()
}

struct Killed(Child);

impl Drop for Killed {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn a_log_that_nobody_reads_holds_up_neither_updates_nor_a_stop() {
    let (rig, (_reader, mut writer)) = (Rig::new(), std::io::pipe().unwrap());
    let capacity = rustix::pipe::fcntl_getpipe_size(&writer).unwrap();
    writer.write_all(&vec![b'x'; capacity]).unwrap();
    let mut daemon = Killed(rig.command(&[]).stderr(writer).spawn().unwrap());
    rig.deliver("crl", b"one");
    rig.deliver("crl", b"two");
    assert_eq!(rig.device.status()["daemon"], "running");
    kill_process(Pid::from_child(&daemon.0), Signal::TERM).unwrap();
    wait_until("the daemon ends", || daemon.0.try_wait().unwrap().is_some());
    assert!(daemon.0.wait().unwrap().success());
}

#[test]
#[ignore = "needs root"]
fn as_pid_1_it_reaps_what_hooks_leave_and_stops_cleanly() {
    let rig = Rig::new();
    let command = rig.command(&["--hook=crl=sh -c '(sleep 0.1; touch left) &'"]);
    let mut container = rig.device.start_as(&mut under(&["unshare", "--pid", "--kill-child"], &command));
    let init = children(&container.id().to_string()).remove(0);
    rig.deliver("crl", b"one");
    wait_until("the hook's job has ended", || rig.fleet.path("left").exists());
    wait_until("only the daemon is left", || children(&init).len() == 1);
    wait_until("the hook has succeeded", || rig.device.status()["hooks"]["crl"]["state"] == "succeeded");
    kill_process(Pid::from_raw(init.parse().unwrap()).unwrap(), Signal::TERM).unwrap();
    assert_eq!(container.exit_code(), Some(0));
}

#[test]
#[ignore = "needs root"]
fn commands_reach_a_daemon_from_outside_its_container() {
    let fleet = Fleet::new();
    let (device, parcel) = (fleet.device("truck"), fleet.path("parcel"));
    fleet.publish("crl", b"one");
    succeeds(fleet.issuer("export").arg(&parcel));
    let container = ["unshare", "--pid", "--mount-proc", "--net", "--kill-child"];
    let _daemon = device.start_as(&mut under(&container, &device.run_command(&NO_LINKS)));
    succeeds(device.command("import").arg(&parcel));
    assert_eq!(device.active("crl").unwrap(), b"one");
    succeeds(device.command("export").arg(fleet.path("copy")));
}

#[test]
#[ignore = "needs root"]
fn what_root_does_to_a_stopped_device_leaves_its_files_to_the_daemons_user() {
    const USER: u32 = 4242;
    let fleet = Fleet::new();
    let (device, parcel) = (fleet.unenrolled("truck"), fleet.path("parcel"));
    fleet.publish("crl", b"one");
    succeeds(fleet.issuer("export").arg(&parcel));
    // As with a container's volume, only root may pass the directory above.
    fs::set_permissions(fleet.path(""), Permissions::from_mode(0o700)).unwrap();
    fs::create_dir(&device.data).unwrap();
    fs::set_permissions(&device.data, Permissions::from_mode(0o755)).unwrap();
    chown(&device.data, Some(USER), Some(USER)).unwrap();

    let strictly = |command: &mut Command| succeeds(&mut under(&["sh", "-c", "umask 077; exec \"$@\"", "-"], command));
    strictly(device.command("init").arg("--trust").arg(&device.trust));
    strictly(device.command("import").arg(&parcel));
    strictly(device.command("export").arg(fleet.path("copy")));

    assert_eq!(device.active("crl").unwrap(), b"one");
    let mut paths = vec![device.data.clone(), fleet.path("truck.floor")];
    while let Some(path) = paths.pop() {
        let found = path.metadata().unwrap();
        let readers = if path.ends_with("lock") { 0 } else { 0o044 };
        assert_eq!((found.uid(), found.gid(), found.mode() & 0o044), (USER, USER, readers), "{path:?}");
        paths.extend(path.read_dir().into_iter().flatten().map(|entry| entry.unwrap().path()));
    }
    assert_eq!(fleet.path("copy").metadata().unwrap().uid(), 0);
}

#[test]
#[ignore = "needs root"]
fn a_link_in_place_of_active_does_not_have_root_run_the_owners_checks() {
    const USER: u32 = 4242;
    let fleet = Fleet::new();
    let (device, parcel) = (fleet.unenrolled("truck"), fleet.path("parcel"));
    fleet.publish("crl", b"one");
    succeeds(fleet.issuer("export").arg(&parcel));
    fs::set_permissions(fleet.path(""), Permissions::from_mode(0o755)).unwrap();
    for dir in [&device.data, &fleet.path("roots-own")] {
        fs::create_dir(dir).and_then(|()| fs::set_permissions(dir, Permissions::from_mode(0o755))).unwrap();
    }
    chown(&device.data, Some(USER), Some(USER)).unwrap();
    succeeds(device.command("init").arg("--trust").arg(&device.trust).arg("--check=crl=sh -c 'id -u; exit 1'"));
    fs::remove_dir(device.data.join("active")).unwrap();
    std::os::unix::fs::symlink(fleet.path("roots-own"), device.data.join("active")).unwrap();
    crate::support::fails(device.command("import").arg(&parcel), "exit status: 1: 4242");
}
