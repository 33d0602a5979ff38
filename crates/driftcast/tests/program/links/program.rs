//! The link for outside programs, and the example that uses it.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Write};
use std::path::Path;
use std::process::Command;

use driftcast::link::program::Message;
use rustix::process::Signal;
use socket2::{Domain, SockAddr, Socket, Type};

use super::{pair, plug_in, wait_for_problem};
use crate::support::{DEADLINE, Fleet, Process, fails, wait_until};

fn link(socket: &Path) -> [String; 1] {
    [format!("unix://{}", socket.display())]
}

fn attach(path: &Path, messages: &[&str]) -> Socket {
    let socket = Socket::new(Domain::UNIX, Type::SEQPACKET, None).unwrap();
    socket.connect(&SockAddr::unix(path).unwrap()).unwrap();
    socket.set_read_timeout(Some(DEADLINE)).unwrap();
    say(&socket, messages);
    socket
}

fn say(socket: &Socket, messages: &[&str]) {
    for message in messages {
        socket.send(message.as_bytes()).unwrap();
    }
}

fn next_message(mut socket: &Socket) -> Option<Vec<u8>> {
    let mut message = vec![0; 65_536];
    let len = socket.read(&mut message).ok().filter(|&len| len > 0)?;
    Some(message[..len].to_vec())
}

/// Passes frames on one at a time, until either daemon stops.
fn carry(from: &Socket, to: &Socket) {
    let (from, to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
    std::thread::spawn(move || {
        while let Some(message) = from.send(b"credit 1").ok().and_then(|_| next_message(&from)) {
            assert!(matches!(Message::parse(&message), Ok(Message::Frame(frame)) if frame.len() <= 300));
            let _ = to.send(&message);
        }
    });
}

#[test]
fn a_bundle_crosses_each_kind_of_medium() {
    let (fleet, holder, _, bundle) = pair(40_000);
    for (sender, receiver) in [("shared", "shared"), ("wire", "wire"), ("send", "receive")] {
        let (truck, paths) = (fleet.device(sender), [fleet.path("a.sock"), fleet.path("b.sock")]);
        // Each round finds the sockets that the last one's crash left behind.
        let _daemons = [holder.start(&link(&paths[0])), truck.start(&link(&paths[1]))];
        let up = |path, kind| attach(path, &[&format!("up kind={kind}&mtu=300&rate=2Mbit")]);
        let (a, b) = (up(&paths[0], sender), up(&paths[1], receiver));
        carry(&a, &b);
        carry(&b, &a);
        truck.wait_for("maps", &bundle);
    }
}

#[test]
fn frames_are_made_only_against_credit_and_down_voids_it() {
    let ((fleet, holder, ..), up) = (pair(40_000), "up kind=send&mtu=300&rate=2Mbit");
    let (path, _daemon) = (fleet.path("modem.sock"), holder.start(&link(&fleet.path("modem.sock"))));
    wait_for_problem(&holder, "no program");
    let program = attach(&path, &["credit 50", "down no sky"]);
    wait_for_problem(&holder, "no sky");
    assert_eq!(holder.status()["transports"][0]["up"], false);

    say(&program, &[up, "credit 3"]);
    assert!((0..3).all(|_| next_message(&program).is_some()));
    wait_until("the problem is gone", || holder.status()["transports"][0]["problem"].is_null());
    assert_eq!(holder.link_count("sent_frames"), 3);
}

#[test]
fn a_program_that_gives_endless_credit_and_reads_late_loses_nothing_for_good() {
    let (fleet, holder, ..) = pair(40_000);
    let (path, _daemon) = (fleet.path("modem.sock"), holder.start(&link(&fleet.path("modem.sock"))));
    let program = attach(&path, &["up kind=send&mtu=1400&rate=100Mbit", "credit 4000000000"]);
    wait_until("the socket is full", || holder.link_count("send_errors") > 0);
    assert!((0..2_000).all(|_| next_message(&program).is_some()));
}

#[test]
fn a_wrong_message_is_answered_with_its_cause_and_shown_in_status() {
    let fleet = Fleet::new();
    let (truck, path) = (fleet.device("truck"), fleet.path("modem.sock"));
    let daemon = truck.start(&link(&path));
    daemon.signal(Signal::STOP);
    let program = attach(&path, &["up kind=wire&mtu=300", "credit 1"]);
    daemon.signal(Signal::CONT);
    assert_eq!(next_message(&program).unwrap(), b"error up needs rate=BITS_PER_S");
    assert_eq!(next_message(&program), None);
    wait_for_problem(&truck, "up needs rate");
}

#[test]
fn neither_a_file_nor_another_daemons_socket_is_replaced() {
    let fleet = Fleet::new();
    let (truck, van, path) = (fleet.device("truck"), fleet.device("van"), fleet.path("modem.sock"));
    fails(&mut truck.run_command(&link(&fleet.trust())), "in use");
    let _daemon = truck.start(&link(&path));
    fails(&mut van.run_command(&link(&path)), "in use");
    assert!(path.exists());
}

/// Plays the modem that the example expects, and delivers its messages to the other one.
fn play_modem(own: &File, other: &File) {
    let (mut own, mut other) = (own.try_clone().unwrap(), other.try_clone().unwrap());
    std::thread::spawn(move || {
        for command in BufReader::new(own.try_clone().unwrap()).split(b'\r').map_while(Result::ok) {
            let _ = match command.strip_prefix(b"AT+SEND=") {
                Some(hex) => other.write_all(&[b"+RECV: ", hex, b"\r\n"].concat()).and(own.write_all(b"OK\r\n")),
                None => own.write_all(b"+SKY: 1\r\n"),
            };
        }
    });
}

#[test]
#[ignore = "needs python3"]
fn the_example_adapter_carries_a_bundle_and_reports_a_lost_sky() {
    let (fleet, holder, truck, bundle) = pair(2_000);
    let [a, mut b] = [(&holder, "a"), (&truck, "b")].map(|(device, name)| {
        let (socket, port) = (fleet.path(format!("{name}.sock")), fleet.path(format!("tty-{name}")));
        let (modem, daemon) = (plug_in(&port), device.start(&link(&socket)));
        let mut command = Command::new("python3");
        command.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/examples/command_modem.py")).arg(socket).arg(port);
        (modem, daemon, Process::spawn(&mut command, fleet.path(format!("{name}.log"))))
    });
    play_modem(&a.0, &b.0);
    play_modem(&b.0, &a.0);
    truck.wait_for("maps", &bundle);
    b.0.write_all(b"+SKY: 0\r\n").unwrap();
    wait_for_problem(&truck, "no satellite");
}
