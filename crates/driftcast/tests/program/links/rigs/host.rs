//! Network namespaces. They need root and iproute2.

use std::fs::File;
use std::os::fd::AsFd;
use std::process::Command;

use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

use crate::support::{Device, Fleet, Process, address, succeeds};

/// A machine with no interfaces, until a test gives it some.
pub struct Host(String);

impl Host {
    pub fn new() -> Self {
        let name = format!("driftcast-{}-{}", std::process::id(), address().port());
        succeeds(Command::new("ip").args(["netns", "add", &name]));
        Self(name)
    }

    pub fn ip(&self, commands: &str) {
        for command in commands.split(';') {
            succeeds(Command::new("ip").args(["-n", &self.0]).args(command.split_whitespace()));
        }
    }

    /// Both ends are called `name`, and are up.
    pub fn cable(&self, other: &Self, name: &str) {
        self.ip(&format!("link add name {name} type veth peer name {name} netns {}", other.0));
        [self, other].iter().for_each(|host| host.ip(&format!("link set dev {name} up")));
    }

    pub fn inside(&self, command: &Command) -> Command {
        let mut inside = Command::new("ip");
        inside.args(["netns", "exec", &self.0]).arg(command.get_program()).args(command.get_args());
        inside
    }

    pub fn start(&self, device: &Device, link: &str) -> Process {
        device.start_as(&mut self.inside(&device.run_command(&[link])))
    }

    pub fn start_issuer(&self, fleet: &Fleet, link: &str) -> Process {
        Process::spawn(&mut self.inside(fleet.issuer("run").args(["--link", link])), fleet.path("issuer.log"))
    }

    /// Makes `interface` drain at `rate` from a queue of `queue_bytes`.
    pub fn throttle(&self, interface: &str, rate: &str, queue_bytes: u64) {
        let words =
            format!("-n {} qdisc add dev {interface} root tbf rate {rate} burst 3000 limit {queue_bytes}", self.0);
        succeeds(Command::new("tc").args(words.split(' ')));
    }

    /// The frames that wait to leave `interface`.
    pub fn queued_frames(&self, interface: &str) -> u64 {
        let json = succeeds(Command::new("tc").args(["-n", &self.0, "-s", "-j", "qdisc", "show", "dev", interface]));
        serde_json::from_str::<serde_json::Value>(&json).unwrap()[0]["qlen"].as_u64().unwrap()
    }

    /// Runs `open` in the host's network, where the sockets that it makes then stay.
    pub fn with_network<T: Send>(&self, open: impl FnOnce() -> T + Send) -> T {
        let network = File::open(format!("/run/netns/{}", self.0)).unwrap();
        let enter = || move_into_link_name_space(network.as_fd(), Some(LinkNameSpaceType::Network)).unwrap();
        std::thread::scope(|scope| scope.spawn(|| (enter(), open()).1).join().unwrap())
    }

    /// The fragments that this host has made or received, over IPv4 and IPv6.
    pub fn fragments(&self) -> u64 {
        let names = ["IpFragCreates", "IpReasmReqds", "Ip6FragCreates", "Ip6ReasmReqds"];
        let json = succeeds(&mut self.inside(Command::new("nstat").args(["-asz", "--json"]).args(names)));
        let counters: serde_json::Value = serde_json::from_str(&json).unwrap();
        names.iter().map(|name| counters["kernel"][name].as_u64().unwrap()).sum()
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        let _ = Command::new("ip").args(["netns", "delete", &self.0]).status();
    }
}
