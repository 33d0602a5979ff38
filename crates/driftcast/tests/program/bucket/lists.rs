//! A list that two machines take changes for.

use std::fs;

use super::machine::Machine;
use super::server::{Fate, Server, client};
use crate::lists::office::{Office, token, wait_for_answer};
use crate::support::{Fleet, address, succeeds, udp, wait_until};

#[test]
#[ignore = "needs weed"]
fn no_change_is_lost_to_an_outage_or_with_a_machine() {
    let (fleet, server) = (Fleet::new(), Server::start());
    let first = Machine::first(&fleet, &server);
    let list = |machine: &Machine, verb: &str| {
        let mut command = client(machine.proxy.at);
        command.args(["list", verb]).arg(&machine.dir).arg("cards");
        command
    };
    succeeds(&mut list(&first, "init"));
    let (second, fraud) = (first.add(&fleet, &server, "second"), token(&fleet, "fraud", "--add cards --remove cards"));
    let (links, device) = ([address(), address()], fleet.device("truck"));
    let [here, there] = [(&first, links[0]), (&second, links[1])].map(|(machine, at)| {
        Office::start(&fleet, machine.command("run").args(["--list-batch=1s", "--link", &udp(at, &[])]))
    });
    let _truck = device.start(&[udp(address(), &links)]);
    // On a busy host the bucket may be too slow for a moment, which is then an outage.
    let add = |office: &Office, line: &str| {
        wait_until("it is in the bucket", || office.ask(&fraud, line, None).status == 200)
    };
    add(&here, "PUT cards/both");
    add(&there, "PUT cards/early");
    ["both", "early"].iter().for_each(|id| wait_for_answer(&device, id, true));

    second.proxy.set(|_| Fate::Cut);
    let alone = there.ask(&fraud, "PUT cards/alone", None);
    assert_eq!((alone.status, &alone.body["only_here"]), (202, &true.into()));
    wait_for_answer(&device, "alone", true);
    assert_eq!(list(&second, "add").arg("both").output().unwrap().status.code(), Some(3));
    let state = succeeds(list(&first, "export").arg("--state"));
    let remove = || here.ask(&fraud, r#"POST cards {"remove": ["both", "early"]}"#, Some(state.trim()));
    wait_until("the removal is in the bucket", || remove().status == 200);
    add(&here, "PUT cards/meanwhile");

    second.proxy.set(|_| Fate::Pass);
    wait_for_answer(&device, "early", false);
    add(&there, "PUT cards/last?pace=routine");
    there.daemon.kill();
    [&second.dir, &second.dir.with_added_extension("floor")].iter().for_each(|dir| fs::remove_dir_all(dir).unwrap());
    let name = format!("{}:{}", rustix::system::uname().nodename().to_string_lossy(), second.dir.display());
    succeeds(first.command("dismiss").arg(name));
    let expected = "alone\nboth\nlast\nmeanwhile\n";
    ["alone", "both", "last", "meanwhile"].iter().for_each(|id| wait_for_answer(&device, id, true));
    wait_for_answer(&device, "early", false);
    assert_eq!(succeeds(&mut list(&first, "export")), expected);
    wait_until("nothing is left to settle", || first.command("status").output().unwrap().status.success());
}
