//! Mosquitto and NATS, which send one message to every subscriber on the gateway's cores, with the same loss and no TLS.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, TcpStream};
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use driftcast_core::sha256;
use socket2::{Domain, Socket, Type};

use super::site::{self, Cores};
use crate::support::crowd::{Board, Crew, Goal, Watch, most_open_files};
use crate::support::{DEADLINE, Process, noise, wait_until};
use crate::usage;

const AT: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 1883));
/// About a signed release and its patch.
const MESSAGE_BYTES: usize = 600;
const ROUNDS: usize = 5;
/// The open files that a broker or this process needs beside its connections.
const OTHER_FILES: usize = 200;
const THREADS: usize = 4;
/// Long enough for TCP to repeat the lost acknowledgements.
const AFTERMATH: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq)]
pub enum Broker {
    /// With QoS 1, so that each subscriber acknowledges.
    Mosquitto,
    Nats,
}

#[derive(Default)]
pub struct Figures {
    pub clients: usize,
    pub most_s: Vec<f64>,
    pub cpu_us: Vec<f64>,
    /// Without the kernel's memory for the connection.
    pub bytes_a_client: f64,
}

impl Broker {
    pub fn program(self) -> &'static str {
        if self == Self::Nats { "nats-server" } else { "mosquitto" }
    }

    fn start(self, folder: &Path) -> Process {
        let (mut command, config, (host, port)) =
            (Command::new(self.program()), folder.join("config"), (AT.ip(), AT.port()));
        let text = match self {
            Self::Mosquitto => format!("listener {port} {host}\nallow_anonymous true\nlog_dest none\nsys_interval 0\n"),
            Self::Nats => format!("listen: \"{AT}\"\nmax_connections: 2000000\n"),
        };
        std::fs::write(&config, text).unwrap();
        let broker = Process::spawn(command.arg("-c").arg(config), folder.join("log"));
        wait_until("the broker listens", || TcpStream::connect(AT).is_ok());
        broker
    }

    fn connect(self, number: usize, subscribes: bool) -> TcpStream {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.bind(&SocketAddrV4::new(Ipv4Addr::from_bits(0x7F01_0001 + number as u32), 0).into()).unwrap();
        socket.connect(&AT.into()).unwrap();
        let only_if = |bytes: &'static [u8]| if subscribes { bytes } else { &[] };
        let (hello, last): (_, &[u8]) = match self {
            Self::Mosquitto => (
                [
                    b"\x10\x14\0\x04MQTT\x04\x02\x0e\x10\0\x08",
                    format!("{number:08}").as_bytes(),
                    only_if(b"\x82\x06\0\x01\0\x01r\x01"),
                ]
                .concat(),
                if subscribes { b"\x90\x03\0\x01\x01" } else { b"\x20\x02\0\0" },
            ),
            Self::Nats => {
                ([b"CONNECT {\"verbose\":false}\r\n", only_if(b"SUB r 1\r\n"), b"PING\r\n"].concat(), b"PONG\r\n")
            }
        };
        let (mut stream, mut heard, mut chunk) = (TcpStream::from(socket), Vec::<u8>::new(), [0; 1_024]);
        stream.set_read_timeout(Some(DEADLINE)).unwrap();
        stream.write_all(&hello).unwrap();
        while !heard.windows(last.len()).any(|window| window == last) {
            let len = stream.read(&mut chunk).unwrap();
            assert!(len > 0, "{} closed connection {number}", self.program());
            heard.extend(&chunk[..len]);
        }
        stream.set_nonblocking(true).unwrap();
        stream
    }

    fn publication(self, message: &[u8]) -> Vec<u8> {
        let len = message.len() + 5;
        match self {
            Self::Mosquitto => [&[0x32, len as u8 | 0x80, (len >> 7) as u8][..], b"\0\x01r\0\x01", message].concat(),
            Self::Nats => [format!("PUB r {}\r\n", message.len()).as_bytes(), message, b"\r\n"].concat(),
        }
    }

    /// Reads and answers what has come, and returns whether `message` has. It fits one segment, so it comes whole.
    fn take(self, mut stream: &TcpStream, message: &[u8]) -> bool {
        let mut room = [0; 2_048];
        let heard = stream.read(&mut room).map_or(&[][..], |len| &room[..len]);
        match (self, heard) {
            (Self::Mosquitto, &[0x32, _, _, _, _, _, high, low, ..]) => {
                stream.write_all(&[0x40, 2, high, low]).unwrap()
            }
            (Self::Nats, _) if heard.starts_with(b"PING\r\n") => stream.write_all(b"PONG\r\n").unwrap(),
            _ => {}
        }
        heard.windows(message.len()).any(|window| window == message)
    }

    /// With as many of `trucks` clients as one process may have connections.
    pub fn measure(self, cores: &Cores, trucks: usize) -> Figures {
        let (folder, clients) = (tempfile::tempdir().unwrap(), trucks.min(most_open_files() - OTHER_FILES));
        let broker = site::on(cores.of_server(0), || self.start(folder.path()));
        let (empty_mb, message) = (usage::resident_mb(&broker), noise(MESSAGE_BYTES, 1));
        let (mut crew, board, goal) = (Crew::default(), Arc::new(Board::default()), Goal::Holds(sha256(&message)));
        for first in 0..THREADS {
            let streams: Vec<_> = (first..clients).step_by(THREADS).map(|number| self.connect(number, true)).collect();
            let (watch, board, message) = (Watch::new(), board.clone(), message.clone());
            streams.iter().enumerate().for_each(|(number, stream)| watch.add(stream, number));
            let turn = move || {
                let readable = watch.readable();
                let served = readable.iter().filter(|&&number| self.take(&streams[number], &message)).count();
                board.note(std::iter::repeat_n(goal, served));
                readable.len() < Watch::MOST_READABLE
            };
            site::on(cores.beside_servers(1), || crew.hire("subscribers", turn));
        }
        let mut publisher = self.connect(clients, false);
        // NATS pings each new client after about two seconds.
        std::thread::sleep(Duration::from_secs(3));
        site::start_losing();
        let mut figures = Figures { clients, ..Figures::default() };
        for round in 0..ROUNDS {
            let (before_s, started) = (usage::cpu_s(&broker), Instant::now());
            publisher.write_all(&self.publication(&message)).unwrap();
            wait_until("every subscriber has the message", || board.count(goal) == (round + 1) * clients);
            std::thread::sleep(AFTERMATH);
            figures.most_s.push(super::until_most_s(started, board.times(goal).split_off(round * clients), clients));
            figures.cpu_us.push((usage::cpu_s(&broker) - before_s) * 1e6 / clients as f64);
        }
        Figures { bytes_a_client: (usage::resident_mb(&broker) - empty_mb) * 1e6 / clients as f64, ..figures }
    }
}
