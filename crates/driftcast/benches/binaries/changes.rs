//! The write API of a list of a million ids: how soon it acknowledges, how many changes it takes beside etcd, and how soon
//! a device answers for one. It needs `weed` and `etcd` on the path, and at least 24 cores.

use std::collections::HashSet;
use std::io::{BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::Command;
use std::time::{Duration, Instant};
use std::{fs, thread};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::machines::{Http, Machines, connect};
use crate::support::{Fleet, Process, address, noise, succeeds, udp, wait_until};
use crate::weed::Weed;
use crate::{Sheet, Target};

const IDS: usize = 1_000_000;
const CLIENTS: usize = 64;
const CHANGES_PER_S: f64 = 1_000.0;
const STREAM: Duration = Duration::from_secs(20);
const SPRINT: Duration = Duration::from_secs(4);
const REVOCATIONS: usize = 15;
/// Each server has so many cores to itself.
const CORES: usize = 8;

pub fn measure(sheet: &mut Sheet) {
    let site = Site::new(None, 1, CORES);
    site.stream(sheet, "a directory", 25.0);
    drop(site);
    let site = Site::new(None, 1, CORES);
    let etcd_at = address();
    let _etcd = on_cores(0, CORES, || start_etcd(&site.fleet, etcd_at));
    let rates = [CLIENTS, 4 * CLIENTS, 16 * CLIENTS].map(|clients| {
        let peer = sprint(clients, || Grpc::new(etcd_at)).len();
        let own = sprint(clients, || site.client(0));
        site.check(&own);
        let rate = |count: usize| [count as f64 / SPRINT.as_secs_f64()];
        let own =
            sheet.record(&format!("durable changes from {clients} clients"), &rate(own.len()), "/s", Target::None);
        [own, sheet.record("  etcd's, by gRPC", &rate(peer), "/s", Target::None)]
    });
    let [own, peer] = [0, 1].map(|whose| rates.iter().map(|both| both[whose]).fold(0.0, f64::max));
    sheet.record("the most, against etcd's most", &[own / peer], "times", Target::AtLeast(2.0));
    drop(site);

    for cores in [CORES, 2] {
        Site::new(None, 1, cores).revoke(sheet, &format!("a directory, {cores} cores"));
    }
    let weed = on_cores(2 * CORES, CORES / 2, || Weed::start(address().ip()));
    let site = Site::new(Some(weed.at), 2, CORES);
    site.revoke(sheet, "two machines");
    site.stream(sheet, "two machines", 250.0);
}

/// Runs `work`, and whatever it starts, on some of the allowed cores.
fn on_cores<T: Send>(first: usize, count: usize, work: impl FnOnce() -> T + Send) -> T {
    let (allowed, mut chosen) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).skip(first).take(count).for_each(|core| chosen.set(core));
    thread::scope(|scope| scope.spawn(|| sched_setaffinity(None, &chosen).map(|()| work()).unwrap()).join().unwrap())
}

/// Runs each client on a thread, apart from the servers' cores.
fn in_parallel<T: Send>(clients: usize, client: impl Fn(usize) -> Vec<T> + Sync) -> Vec<T> {
    let client = &client;
    on_cores(2 * CORES + CORES / 2, usize::MAX, || {
        thread::scope(|scope| {
            let threads = Vec::from_iter((0..clients).map(|number| scope.spawn(move || client(number))));
            threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
        })
    })
}

fn new_id() -> String {
    format!("{:032x}", u128::from_le_bytes(std::array::from_fn(|_| RANDOM.with_borrow_mut(|rng| rng.u8(..)))))
}

thread_local!(static RANDOM: std::cell::RefCell<fastrand::Rng> = fastrand::Rng::with_seed(getrandom::u64().unwrap()).into());

trait Client {
    /// Returns once the server says that the id is durable.
    fn put(&mut self, id: &str);
}

/// The ids that so many clients get acknowledged, each sending one at a time.
fn sprint<C: Client>(clients: usize, connect: impl Fn() -> C + Sync) -> Vec<String> {
    let all_connected = std::sync::Barrier::new(clients);
    in_parallel(clients, |_| {
        let mut client = connect();
        client.put(&new_id());
        all_connected.wait();
        let began = Instant::now();
        let ids = std::iter::repeat_with(new_id).inspect(|id| client.put(id));
        ids.take_while(|_| began.elapsed() < SPRINT).collect()
    })
}

/// An issuer's machines, each with a daemon.
struct Site {
    daemons: Vec<Process>,
    fleet: Fleet,
    machines: Machines,
    /// Each machine's write API and link.
    addresses: Vec<[SocketAddr; 2]>,
    token: String,
}

impl Site {
    fn new(bucket: Option<SocketAddr>, machines: usize, cores: usize) -> Self {
        let (fleet, addresses) = (Fleet::with(&[]), Vec::from_iter((0..machines).map(|_| [address(), address()])));
        let machines = Machines::new(&fleet, bucket);
        let mut site = Self { daemons: Vec::new(), fleet, machines, addresses, token: String::new() };
        let ids = String::from_iter(noise(16 * IDS, 1).chunks(16).map(|id| hex::encode(id) + "\n"));
        fs::write(site.fleet.path("ids"), ids).unwrap();
        succeeds(&mut site.machines.command("list init issuer cards ids"));
        site.token = succeeds(&mut site.machines.command("list token tokens fraud --add cards")).trim().into();
        if bucket.is_some() {
            site.machines.share();
        }
        for (place, [api, link]) in site.addresses.iter().enumerate() {
            let flags = format!("--link {}", udp(*link, &[]));
            site.daemons.push(on_cores(place * CORES, cores, || site.machines.start(place, *api, &flags)));
            site.client(place).ask("HEAD", "cards/warm", "").unwrap();
        }
        site
    }

    fn client(&self, number: usize) -> Http {
        Http::new(self.addresses[number % self.addresses.len()][0], &self.token).unwrap()
    }

    fn check(&self, acknowledged: &[String]) {
        let listed = succeeds(&mut self.machines.command("list export issuer cards"));
        let listed = HashSet::<&str>::from_iter(listed.lines());
        assert!(acknowledged.iter().all(|id| listed.contains(id.as_str())), "an acknowledged id is not listed");
    }

    /// Changes arrive at random. Each is timed from when it was due, so a slow reply counts against those behind it.
    fn stream(&self, sheet: &mut Sheet, place: &str, target_ms: f64) {
        let began = Instant::now() + Duration::from_secs(1);
        let (ids, mut waits_ms): (Vec<_>, Vec<_>) = in_parallel(CLIENTS, |number| {
            let (mut client, mut rng, mut due) = (self.client(number), fastrand::Rng::with_seed(number as u64), began);
            let change = || {
                due += Duration::from_secs_f64(-(1.0 - rng.f64()).ln() * CLIENTS as f64 / CHANGES_PER_S);
                thread::sleep(due.saturating_duration_since(Instant::now()));
                let id = Some(new_id()).filter(|_| due < began + STREAM).inspect(|id| client.put(id))?;
                Some((id, due.elapsed().as_secs_f64() * 1000.0))
            };
            std::iter::from_fn(change).collect()
        })
        .into_iter()
        .unzip();
        self.check(&ids);
        waits_ms.sort_by(f64::total_cmp);
        sheet.record(&format!("an acknowledgement at 1,000/s, {place}"), &waits_ms, "ms", Target::None);
        sheet.record("  99% of them", &[waits_ms[waits_ms.len() * 99 / 100]], "ms", Target::AtMost(target_ms));
    }

    fn revoke(&self, sheet: &mut Sheet, place: &str) {
        let (device, api) = (self.fleet.device("truck"), address());
        let links = Vec::from_iter(self.addresses.iter().map(|[_, link]| *link));
        let mut run = device.run_command(&[udp(address(), &links)]);
        let _daemon = on_cores(3 * CORES, 2, || device.start_as(run.arg(format!("--api={api}"))));
        let mut truck = Http::new(api, "").unwrap();
        wait_until("the truck has the list", || truck.ask("GET", "cards/none", "").unwrap().0 == 200);
        let revoke = |number: usize| {
            thread::sleep(Duration::from_millis(2_000 + 137 * number as u64 % 500));
            let id = new_id();
            self.client(number).put(&id);
            let acknowledged = Instant::now();
            while !truck.ask("GET", &format!("cards/{id}"), "").unwrap().1.contains(r#""listed":true"#) {
                assert!(acknowledged.elapsed() < crate::DEADLINE, "the truck never listed an id");
                thread::sleep(Duration::from_millis(1));
            }
            acknowledged.elapsed().as_secs_f64()
        };
        let waits_s = Vec::from_iter((0..REVOCATIONS).map(revoke));
        sheet.record(&format!("acknowledged to listed, {place}"), &waits_s, "s", Target::AtMost(0.5));
    }
}

impl Client for Http {
    fn put(&mut self, id: &str) {
        let (status, body) = self.ask("PUT", &format!("cards/{id}"), "").unwrap();
        assert_eq!(status, 200, "{body}");
    }
}

fn start_etcd(fleet: &Fleet, at: SocketAddr) -> Process {
    let (mut etcd, peers_at) = (Command::new("etcd"), format!("http://{}", address()));
    etcd.env_clear().env("PATH", std::env::var_os("PATH").unwrap()).arg("--data-dir").arg(fleet.path("etcd"));
    etcd.args(["listen-client-urls", "advertise-client-urls"].map(|flag| format!("--{flag}=http://{at}")));
    etcd.args(["listen-peer-urls", "initial-advertise-peer-urls"].map(|flag| format!("--{flag}={peers_at}")));
    let etcd = Process::spawn(etcd.arg(format!("--initial-cluster=default={peers_at}")), fleet.path("etcd.log"));
    wait_until("etcd serves", || etcd.log().contains("ready to serve client requests"));
    etcd
}

/// As much of HTTP/2 as one call at a time needs.
struct Grpc {
    stream: BufReader<TcpStream>,
    calls: u32,
}

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const WINDOW_UPDATE: u8 = 8;
const END_STREAM_OR_ACK: u8 = 1;
const END_HEADERS: u8 = 4;

fn frame(kind: u8, flags: u8, stream: u32, body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), body].concat()
}

impl Grpc {
    fn new(at: SocketAddr) -> Self {
        let (mut stream, window) = (connect(at).unwrap(), frame(WINDOW_UPDATE, 0, 0, &(1_u32 << 30).to_be_bytes()));
        let greeting = [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &frame(SETTINGS, 0, 0, &[]), &window].concat();
        stream.get_mut().write_all(&greeting).unwrap();
        Self { stream, calls: 0 }
    }
}

impl Client for Grpc {
    fn put(&mut self, id: &str) {
        let fields = [
            (":method", "POST"),
            (":scheme", "http"),
            (":path", "/etcdserverpb.KV/Put"),
            (":authority", "a"),
            ("content-type", "application/grpc"),
        ];
        let text = |text: &str| [&[text.len() as u8], text.as_bytes()].concat();
        // The first call enters the fields in the server's table, and later ones give their places there.
        let headers = match self.calls {
            0 => fields.map(|(name, value)| [vec![0x40], text(name), text(value)].concat()).concat(),
            _ => Vec::from_iter((0..fields.len() as u8).rev().map(|place| 0x80 | (62 + place))),
        };
        let (call, key) = (2 * self.calls + 1, [vec![0x0A], text(id)].concat());
        self.calls += 1;
        let message = [&[0][..], &(key.len() as u32).to_be_bytes(), &key].concat();
        let request = [frame(HEADERS, END_HEADERS, call, &headers), frame(DATA, END_STREAM_OR_ACK, call, &message)];
        self.stream.get_mut().write_all(&request.concat()).unwrap();
        let mut has_reply = false;
        loop {
            let mut head = [0; 9];
            self.stream.read_exact(&mut head).unwrap();
            let mut body = vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize];
            self.stream.read_exact(&mut body).unwrap();
            match (head[3], head[4] & END_STREAM_OR_ACK != 0) {
                (DATA, _) => has_reply = true,
                (HEADERS, true) => return assert!(has_reply, "etcd has refused a change"),
                (PING, false) => self.stream.get_mut().write_all(&frame(PING, END_STREAM_OR_ACK, 0, &body)).unwrap(),
                (SETTINGS, false) => {
                    self.stream.get_mut().write_all(&frame(SETTINGS, END_STREAM_OR_ACK, 0, &[])).unwrap()
                }
                _ => {}
            }
        }
    }
}
