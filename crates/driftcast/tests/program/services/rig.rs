//! An issuer, a relay, and a device with an API that hears only the relay.

use std::io::Read;
use std::net::SocketAddr;
use std::process::Command;

use serde_json::Value;
use ureq::http::Response;

use crate::support::{DEADLINE, Device, Fleet, Process, address, udp, wait_until};

pub struct Rig {
    _daemons: [Process; 2],
    pub fleet: Fleet,
    pub device: Device,
    pub api: SocketAddr,
    link: String,
}

impl Rig {
    /// The device is enrolled, but not started.
    pub fn new() -> Self {
        let (fleet, [issuer_at, relay_in, relay_out, device_at]) = (Fleet::new(), [(); 4].map(|()| address()));
        let issuer = fleet.start_issuer(&[udp(issuer_at, &[relay_in])]);
        let relay = fleet.device("relay").start(&[udp(relay_in, &[issuer_at]), udp(relay_out, &[device_at])]);
        let (device, link) = (fleet.device("device"), udp(device_at, &[relay_out]));
        Self { _daemons: [issuer, relay], fleet, device, api: address(), link }
    }

    pub fn command(&self, flags: &[&str]) -> Command {
        let mut command = self.device.run_command(&[&self.link]);
        command.arg("--api").arg(self.api.to_string()).args(flags).current_dir(self.fleet.path(""));
        command
    }

    pub fn start(&self, flags: &[&str]) -> Process {
        self.device.start_as(&mut self.command(flags))
    }

    /// Publishes, and returns the version once the device reports it active.
    pub fn deliver(&self, class: &str, bundle: &[u8]) -> u64 {
        let version = self.fleet.publish(class, bundle);
        wait_until("the device reports the version", || self.device.status()["classes"][class]["version"] == version);
        version
    }

    pub fn get(&self, path: &str, headers: &[(&str, &str)]) -> Response<Vec<u8>> {
        let request = client().get(format!("http://{}{path}", self.api));
        let request = headers.iter().fold(request, |request, (name, value)| request.header(*name, *value));
        request.call().unwrap().map(|body| read_all(body.into_reader()))
    }

    pub fn text(&self, path: &str) -> String {
        let reply = self.get(path, &[]);
        assert_eq!(reply.status(), 200, "{path}");
        String::from_utf8(reply.into_body()).unwrap()
    }

    pub fn status(&self) -> Value {
        serde_json::from_str(&self.text("/status")).unwrap()
    }

    /// The value of one series, named with its labels.
    pub fn metric(&self, series: &str) -> Option<f64> {
        self.text("/metrics").lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok())
    }
}

pub fn client() -> ureq::Agent {
    ureq::Agent::config_builder().proxy(None).http_status_as_error(false).timeout_global(Some(DEADLINE)).build().into()
}

pub fn read_all(mut source: impl Read) -> Vec<u8> {
    let mut bytes = Vec::new();
    source.read_to_end(&mut bytes).unwrap();
    bytes
}
