//! Machines that are together one issuer.

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Command;

use driftcast_core::parcel::Parcel;
use driftcast_core::statement::{Heartbeat, Trust};
use serde_json::Value;

use super::server::{Proxy, Server, client};
use crate::support::{Fleet, Process, succeeds, udp};

pub const STATE: &str = "s3://fleet/issuer";

pub struct Machine {
    pub dir: PathBuf,
    pub proxy: Proxy,
}

impl Machine {
    /// One that has no directory yet, unless `name` is that of the fleet's own issuer.
    pub fn new(fleet: &Fleet, server: &Server, name: &str) -> Self {
        Self { dir: fleet.path(name), proxy: Proxy::to(server) }
    }

    /// The fleet's issuer, with its state moved to the bucket.
    pub fn first(fleet: &Fleet, server: &Server) -> Self {
        let machine = Self::new(fleet, server, "issuer");
        succeeds(machine.command("move").args(["--state", STATE]));
        machine
    }

    /// Another machine, with this one's release and heartbeat keys. Others wait for it only once it runs a daemon.
    pub fn add(&self, fleet: &Fleet, server: &Server, name: &str) -> Self {
        let other = Self::new(fleet, server, name);
        let mut join = other.command("join");
        join.args(["--never-alone", "--state", STATE, "--trust"]).arg(self.dir.join("trust.json"));
        succeeds(self.online_keys().iter().fold(&mut join, |join, key| join.arg("--key").arg(key)));
        other
    }

    /// Stops the others from waiting for this machine, which has no daemon.
    pub fn dismiss(&self) {
        let name = format!("{}:{}", rustix::system::uname().nodename().to_string_lossy(), self.dir.display());
        succeeds(self.command("dismiss").arg(name));
    }

    pub fn online_keys(&self) -> Vec<PathBuf> {
        let keys = fs::read_dir(self.dir.join("keys")).unwrap().map(|entry| entry.unwrap());
        keys.filter(|key| !key.file_name().to_string_lossy().starts_with("root-")).map(|key| key.path()).collect()
    }

    /// `driftcast issuer VERB DIR`.
    pub fn command(&self, verb: &str) -> Command {
        let mut command = client(self.proxy.at);
        command.args(["issuer", verb]).arg(&self.dir);
        command
    }

    pub fn publishing(&self, class: &str, bundle: &[u8]) -> Command {
        let (mut command, file) = (self.command("publish"), self.dir.with_added_extension("bundle"));
        fs::write(&file, bundle).unwrap();
        command.arg(class).arg(file).args(["--json", "--urgent"]);
        command
    }

    /// Returns the record.
    pub fn publish(&self, class: &str, bundle: &[u8]) -> Value {
        serde_json::from_str(&succeeds(&mut self.publishing(class, bundle))).unwrap()
    }

    pub fn log(&self) -> Vec<Value> {
        succeeds(self.command("log").arg("--json")).lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    pub fn run(&self, at: SocketAddr, peers: &[SocketAddr]) -> Process {
        Process::spawn(self.command("run").arg("--link").arg(udp(at, peers)), self.dir.with_added_extension("log"))
    }

    /// The heartbeat that it signs now, if any.
    pub fn heartbeat(&self, flags: &[&str]) -> Option<Heartbeat> {
        let path = self.dir.with_added_extension("parcel");
        succeeds(self.command("export").arg(&path).args(flags));
        let trust = Trust::from_json(&fs::read_to_string(self.dir.join("trust.json")).unwrap()).unwrap();
        let statements = Parcel::from_bytes(&fs::read(path).unwrap()).unwrap().statements;
        statements.iter().find_map(|statement| trust.verify_heartbeat(statement).ok())
    }
}
