//! With the real things: nginx for TLS and as a cache, and a CONNECT proxy.

use std::fs;
use std::net::{SocketAddr, TcpStream};
use std::path::PathBuf;
use std::process::Command;

use super::rig::{Rig, Truck, list};
use crate::support::{Fleet, Process, address, succeeds, wait_until};

const TOKEN: &str = "only-for-tests";
const YEAR_S: i64 = 365 * 86_400;

struct Nginx {
    at: SocketAddr,
    ca: PathBuf,
    _process: Process,
}

/// Sets a command's wall clock off by `offset`. The program `faketime` would fail if a killed process with its id had left a semaphore.
fn fake_time<'a>(command: &'a mut Command, offset: &str) -> &'a mut Command {
    let library = format!("/usr/lib/{}-linux-gnu/faketime/libfaketimeMT.so.1", std::env::consts::ARCH);
    command.env("LD_PRELOAD", library).env("FAKETIME", offset).env("FAKETIME_DONT_FAKE_MONOTONIC", "1")
}

impl Nginx {
    /// Its certificate was made `age` ago, for 90 days. `location` is what it does with a request.
    fn start(fleet: &Fleet, age: &str, location: &str) -> Self {
        let at = address();
        let dir = fleet.path(format!("nginx-{}", at.port()));
        fs::create_dir(&dir).unwrap();
        let new = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes";
        let names = format!("-addext basicConstraints=CA:FALSE -addext subjectAltName=IP:{}", at.ip());
        for words in [
            format!("{new} -days 9000 -subj /CN=root -keyout ca.key -out ca.pem"),
            format!("{new} -days 90 -subj /CN=mirror {names} -CA ca.pem -CAkey ca.key -keyout key.pem -out own.pem"),
        ] {
            succeeds(fake_time(Command::new("openssl").args(words.split(' ')).current_dir(&dir), age));
        }
        let temporary =
            ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(|kind| format!("{kind}_temp_path tmp;"));
        let config = format!(
            "daemon off; master_process off; pid pid; error_log stderr; events {{}}
            http {{
                access_log off; {} proxy_cache_path cache keys_zone=fleet:1m;
                server {{ listen {at} ssl; ssl_certificate own.pem; ssl_certificate_key key.pem; {location} }}
            }}",
            temporary.join(" ")
        );
        fs::write(dir.join("nginx.conf"), config).unwrap();
        let mut command = Command::new("nginx");
        let _process =
            Process::spawn(command.args(["-e", "stderr", "-c", "nginx.conf", "-p"]).arg(&dir), dir.join("log"));
        wait_until("nginx listens", || TcpStream::connect(at).is_ok());
        Self { at, ca: dir.join("ca.pem"), _process }
    }

    fn of_files(rig: &Rig, age: &str) -> Self {
        Self::start(&rig.fleet, age, &format!("location /fleet/ {{ alias {}/; }}", rig.dir.display()))
    }

    fn link(&self, poll: &str) -> String {
        format!("https://{}/fleet?poll={poll}&ca={}", self.at, self.ca.display())
    }
}

/// A proxy that asks for the password `TOKEN`.
fn proxy(fleet: &Fleet) -> (SocketAddr, Process) {
    let (at, config) = (address(), fleet.path("proxy.conf"));
    fs::write(&config, format!("Listen {}\nPort {}\nBasicAuth truck {TOKEN}\n", at.ip(), at.port())).unwrap();
    let process = Process::spawn(Command::new("tinyproxy").arg("-dc").arg(config), fleet.path("proxy.log"));
    wait_until("the proxy listens", || TcpStream::connect(at).is_ok());
    (at, process)
}

#[test]
#[ignore = "needs nginx, tinyproxy and faketime"]
fn long_polls_pass_a_proxy_and_a_cache_with_a_token_that_shows_nowhere() {
    let origin = address();
    let rig = Rig::with(&["--serve", &origin.to_string()]);
    rig.publish("list", &list(600_000, 0), &[]);
    let location = format!(
        "location /fleet/ {{
            if ($http_authorization != 'Bearer {TOKEN}') {{ return 401; }}
            proxy_pass http://{origin}/; proxy_cache fleet; proxy_cache_use_stale updating;
            proxy_cache_lock on; proxy_read_timeout 11m;
            proxy_cache_lock_timeout 11m; proxy_cache_lock_age 11m;
        }}"
    );
    let (nginx, (proxy_at, proxy), token) =
        (Nginx::start(&rig.fleet, "+0", &location), proxy(&rig.fleet), rig.fleet.path("token"));
    fs::write(&token, "expired\n").unwrap();
    let link = format!("{}&token={}", nginx.link("1h"), token.display());
    let trucks = ["first", "second"].map(|name| {
        Truck::start(rig.fleet.device(name), &[&link], |command| {
            command.env("HTTPS_PROXY", format!("http://truck:{TOKEN}@{proxy_at}")).args(["--log", "debug"]);
        })
    });
    trucks[0].wait_for_problem("401 Unauthorized");
    fs::write(&token, format!("\u{feff}{TOKEN}\r\n")).unwrap();
    for edit in 0..4 {
        if edit > 0 {
            rig.publish("list", &list(600_000, edit), &["--urgent"]);
        }
        trucks.iter().for_each(|truck| truck.device.wait_for("list", &list(600_000, edit)));
    }
    assert!(proxy.log().contains(&format!("CONNECT {}", nginx.at)));
    proxy.kill();
    trucks[0].wait_for_problem(&format!("cannot connect through the proxy {proxy_at}"));
    assert!(!(trucks[0].daemon.log() + &trucks[0].device.status().to_string()).contains(TOKEN));
}

#[test]
#[ignore = "needs tinyproxy"]
fn plain_http_passes_a_proxy_unless_the_host_is_exempt() {
    let rig = Rig::new();
    rig.publish("list", b"deny 17", &[]);
    let (at, proxy) = proxy(&rig.fleet);
    let through = |name, exempt: &str| {
        let truck = Truck::start(rig.fleet.device(name), &[&rig.web.link()], |command| {
            command.env("http_proxy", format!("http://truck:{TOKEN}@{at}")).env("no_proxy", exempt);
        });
        truck.device.wait_for("list", b"deny 17");
        proxy.log().contains("/head")
    };
    assert!(!through("direct", "127.0.0.0/8"));
    assert!(through("proxied", "example.net"));
}

#[test]
#[ignore = "needs nginx and faketime"]
fn a_truck_whose_clock_is_years_out_gets_its_revocation() {
    let rig = Rig::new();
    rig.publish("list", b"deny 17", &["--urgent"]);
    let nginx = Nginx::of_files(&rig, "+0");
    for error_s in [-40 * YEAR_S, 5 * YEAR_S] {
        let truck = Truck::start(rig.fleet.device(&format!("truck{error_s}")), &[&nginx.link("1s")], |command| {
            fake_time(command, &format!("{error_s:+}"));
        });
        truck.device.wait_for("list", b"deny 17");
        // To a clock that is ahead, the mirror looks as one does that has stopped.
        if error_s > 0 {
            truck.wait_for_problem("its heartbeat is over 5 minutes old");
        }
    }
}

#[test]
#[ignore = "needs nginx and faketime"]
fn a_certificate_that_has_expired_or_has_another_root_is_refused() {
    let rig = Rig::new();
    rig.publish("list", b"deny 17", &["--urgent"]);
    let (expired, current) = (Nginx::of_files(&rig, "-100d"), Nginx::of_files(&rig, "+0"));
    let of_another_root = format!("https://{}/fleet?ca={}", current.at, expired.ca.display());
    for (name, link, cause) in [
        ("first", expired.link("1s"), "Expired"),
        ("second", of_another_root, "invalid peer certificate"),
        ("third", format!("https://{}/fleet", current.at), "UnknownIssuer"),
    ] {
        let truck = rig.truck(name, &[&link]);
        truck.wait_for_problem(cause);
        assert_eq!(truck.device.active("list"), None);
    }
}
