//! SeaweedFS's S3 server on loopback, which makes a bucket when it is first written to. The lab's tests use it too.

use std::fs::{self, File};
use std::net::{IpAddr, SocketAddr, TcpListener};
use std::process::{Child, Command};

use serde_json::json;
use tempfile::TempDir;

const SERVICES: [&str; 4] = ["master", "volume", "filer", "s3"];
pub const KEYS: [(&str, &str); 2] = [("AWS_ACCESS_KEY_ID", "driftcast"), ("AWS_SECRET_ACCESS_KEY", "only-for-tests")];

pub struct Weed {
    pub at: SocketAddr,
    /// Keeps its port numbers from being given to another server.
    held: [TcpListener; 8],
    process: Child,
    dir: TempDir,
}

impl Weed {
    /// `host` is a loopback address of this process's own, and not 127.0.0.1. The server takes seconds to be ready.
    pub fn start(host: IpAddr) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let identity = json!({
            "name": "issuer",
            "credentials": [{"accessKey": KEYS[0].1, "secretKey": KEYS[1].1}],
            "actions": ["Admin", "Read", "Write", "List"],
        });
        fs::write(dir.path().join("s3.json"), json!({"identities": [identity]}).to_string()).unwrap();
        let mut command = Command::new("weed");
        command.current_dir(&dir).args(["-logtostderr", "server", "-dir=.", "-s3", "-s3.config=s3.json"]);
        command.args(["-master.telemetry=false", "-s3.port.iceberg=0", "-volume.minFreeSpace=0", "-volume.max=100"]);
        command.args(["-master.volumeSizeLimitMB=64", "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]);
        command.arg(format!("-ip={host}"));
        // The server names sockets in `/tmp` after its ports, so they must differ from any other test's.
        let held = [(); 8].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let ports = held.each_ref().map(|listener| listener.local_addr().unwrap().port());
        for (service, pair) in SERVICES.iter().zip(ports.chunks(2)) {
            command.args([format!("-{service}.port={}", pair[0]), format!("-{service}.port.grpc={}", pair[1])]);
        }
        let log = File::create(dir.path().join("log")).unwrap();
        let process = command.stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap();
        Self { at: (host, ports[6]).into(), held, process, dir }
    }

    pub fn assert_alive(&mut self) {
        let log = || fs::read_to_string(self.dir.path().join("log")).unwrap();
        assert!(self.process.try_wait().unwrap().is_none(), "the S3 server has exited: {}", log());
    }
}

impl Drop for Weed {
    fn drop(&mut self) {
        let _ = (self.process.kill(), self.process.wait());
        for (service, pair) in SERVICES.iter().zip(self.held.chunks(2)) {
            let port = pair[1].local_addr().unwrap().port();
            let _ = fs::remove_file(format!("/tmp/seaweedfs-{service}-grpc-{port}.sock"));
        }
    }
}
