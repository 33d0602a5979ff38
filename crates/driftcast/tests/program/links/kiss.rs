//! KISS modems on serial ports and over TCP.

use std::fs::File;
use std::io::{Read, Write};
use std::net::TcpListener;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Instant;

use driftcast::link::kiss::{Decoded, Decoder};

use super::rigs::Host;
use super::{pair, plug_in, wait_for_problem};
use crate::support::{Fleet, address, parts, wait_until};

#[test]
fn a_bundle_crosses_modems_on_tcp_that_start_late_and_hang_up() {
    let ((_fleet, holder, truck, bundle), modem_at) = (pair(30_000), address());
    let _daemons = [&holder, &truck].map(|device| device.start(&[format!("kiss://{modem_at}?rate=1Mbit")]));
    wait_for_problem(&truck, "refused");
    let modem = TcpListener::bind(modem_at).unwrap();
    drop([modem.accept(), modem.accept()]);
    let [a, b] = [(); 2].map(|()| modem.accept().unwrap().0);
    for (mut from, mut to) in [(a.try_clone().unwrap(), b.try_clone().unwrap()), (b, a)] {
        std::thread::spawn(move || std::io::copy(&mut from, &mut to));
    }
    truck.wait_for("maps", &bundle);
    assert_eq!(truck.link_count("dropped_frames"), 0);
}

#[test]
#[ignore = "needs root, iproute2 and direwolf"]
fn frames_do_not_pile_up_in_a_dire_wolf_whose_radio_is_eight_times_slower_than_the_links_rate() {
    let ((fleet, holder, ..), host) = (pair(30_000), Host::new());
    host.ip("link set lo up");
    // With no sound card it still takes each frame's time on the air. Its silent input is a pipe that we hold.
    std::fs::write(fleet.path("tnc.conf"), "ADEVICE stdin null\nMYCALL N0CALL\nMODEM 1200\nAGWPORT 0\nKISSPORT 8001\n")
        .unwrap();
    let mut command = host.inside(Command::new("direwolf").args(["-t", "0", "-c"]).arg(fleet.path("tnc.conf")));
    let mut tnc = command.stdin(Stdio::piped()).stdout(File::create(fleet.path("tnc.log")).unwrap()).spawn().unwrap();
    let (started, _daemon) =
        (Instant::now(), host.start(&holder, "kiss://127.0.0.1:8001?direction=send&rate=9600&txbuf=on"));
    wait_until("twenty frames are written", || holder.link_count("sent_frames") >= 20);
    let (sent_bytes, aired_bytes) = (holder.link_count("sent_bytes"), started.elapsed().as_secs_f64() * 1_200.0 / 8.0);
    tnc.kill().and_then(|()| tnc.wait()).unwrap();
    assert!(sent_bytes as f64 <= aired_bytes + 10.0 * 256.0, "{sent_bytes} bytes written, {aired_bytes} on the air");
    assert!(String::from_utf8_lossy(&std::fs::read(fleet.path("tnc.log")).unwrap()).contains("DRIFT>DRIFT"));
}

/// Copies bytes until the line closes, and changes, drops or adds about one in 2,000.
fn noisy_line(from: &File, to: &File, seed: u64) {
    let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
    std::thread::spawn(move || {
        let (mut bytes, mut dice) = ([0; 512], fastrand::Rng::with_seed(seed));
        while let Ok(len @ 1..) = from.read(&mut bytes) {
            let garble = |&byte: &u8| match dice.u32(..8_000) {
                0 => vec![],
                1 => vec![byte ^ 1 << dice.u8(..8)],
                2 => vec![byte, 0xC0],
                3 => vec![0xDB, dice.u8(..), byte],
                _ => vec![byte],
            };
            let _ = to.write_all(&bytes[..len].iter().flat_map(garble).collect::<Vec<_>>());
        }
    });
}

#[test]
fn a_bundle_crosses_a_noisy_serial_line_whose_modems_are_plugged_in_late_and_twice() {
    let (fleet, holder, truck, bundle) = pair(100_000);
    let ports = [fleet.path("tty-a"), fleet.path("tty-b")];
    let link = |port: &Path| [format!("serial://{}?baud=921600", port.display())];
    let _daemons = [holder.start(&link(&ports[0])), truck.start(&link(&ports[1]))];
    let both_are = |up: bool| [&holder, &truck].iter().all(|device| device.status()["transports"][0]["up"] == up);
    assert!(both_are(false));

    let first = ports.each_ref().map(|port| plug_in(port));
    wait_until("the ports are open", || both_are(true));
    // The kernel may give a terminal's number to another test, so the names go first.
    ports.iter().for_each(|port| std::fs::remove_file(port).unwrap());
    drop(first);
    wait_until("the ports are closed", || both_are(false));

    let [a, b] = ports.each_ref().map(|port| plug_in(port));
    wait_until("the ports are open again", || both_are(true));
    noisy_line(&a, &b, 1);
    noisy_line(&b, &a, 2);
    truck.wait_for("maps", &bundle);
    assert!(truck.link_count("dropped_frames") > 0);
}

#[test]
fn no_frame_is_too_short_for_a_modem_that_expects_ax25() {
    let fleet = Fleet::new();
    let (mut modem, truck) = (plug_in(&fleet.path("tty")), fleet.device("truck"));
    let _daemon = truck.start(&[format!("serial://{}?baud=921600", fleet.path("tty").display())]);
    let (mut decoder, mut frames, mut line) = (Decoder::new(256), Vec::new(), [0; 512]);
    while frames.len() < 3 {
        let len = modem.read(&mut line).unwrap();
        decoder.feed(&line[..len], |decoded| match decoded {
            Decoded::Frame(frame) => frames.push(frame.to_vec()),
            other => panic!("{other:?}"),
        });
    }
    for frame in frames {
        assert!(frame.len() >= 15 && parts(&frame).next().is_some(), "{frame:?}");
    }
}
