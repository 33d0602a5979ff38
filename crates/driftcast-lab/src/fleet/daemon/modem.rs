//! One port of a daemon: a connection to its link for outside programs.
//!
//! The messages are written out here as `docs/transports.md` gives them, so the fleet also checks that page.

use std::io::{self, Read};
use std::net::Shutdown;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender, SyncSender};
use std::thread;

use anyhow::anyhow;
use driftcast_core::node::{LinkConfig, LinkKind};
use socket2::{Domain, SockAddr, Socket, Type};

use super::Reporter;
use crate::fleet::clock::Clock;
use crate::fleet::datagram::MAX_FRAME_BYTES;

/// A flood comes in volleys of hundreds of frames, and the daemon may share its core with the host. Beyond this many,
/// frames are dropped as by a full socket.
const MAX_UNREAD_FRAMES: usize = 16_384;

pub struct Modem {
    socket: Arc<Socket>,
    /// To the thread that waits for the daemon to read.
    heard: SyncSender<Vec<u8>>,
    made: Receiver<Vec<u8>>,
    /// The daemon has credit for one frame, which waits here while the one before it is on the air.
    next: Option<Vec<u8>>,
    owes_credit: bool,
}

impl Modem {
    pub fn connect(path: &Path, link: &LinkConfig, clock: Clock, reporter: Reporter) -> io::Result<Self> {
        let socket = Arc::new(Socket::new(Domain::UNIX, Type::SEQPACKET, None)?);
        socket.connect(&SockAddr::unix(path)?)?;
        let kind = match link.kind {
            LinkKind::Shared => "shared",
            LinkKind::Wire => "wire",
            LinkKind::SendOnly => "send",
            LinkKind::ReceiveOnly => "receive",
        };
        let (mtu, rate, overhead) = (link.mtu, link.rate_bps, link.frame_overhead);
        socket.send(format!("up kind={kind}&mtu={mtu}&rate={rate}&overhead={overhead}").as_bytes())?;

        let ((heard, unread), (frames, made)) = (mpsc::sync_channel::<Vec<u8>>(MAX_UNREAD_FRAMES), mpsc::channel());
        let (writer, reader) = (socket.clone(), socket.clone());
        thread::spawn(move || unread.iter().try_for_each(|message| writer.send(&message).map(drop)));
        thread::spawn(move || read(&reader, &frames, clock, &reporter));
        Ok(Self { socket, heard, made, next: None, owes_credit: true })
    }

    /// Hands the daemon a frame, and says whether there was room for it.
    pub fn hear(&self, frame: &[u8]) -> bool {
        !matches!(self.heard.try_send([b"frame ", frame].concat()), Err(mpsc::TrySendError::Full(_)))
    }

    pub fn tend(&mut self) {
        // The credit must not wait behind heard frames, so it goes straight to the socket if that has room.
        if self.owes_credit {
            let flags = rustix::net::SendFlags::DONTWAIT | rustix::net::SendFlags::NOSIGNAL;
            self.owes_credit = rustix::net::send(&*self.socket, b"credit 1", flags).is_err()
                && self.heard.try_send(b"credit 1".into()).is_err();
        }
        if self.next.is_none() {
            self.next = self.made.try_recv().ok();
        }
    }

    pub fn has_frame(&self) -> bool {
        self.next.is_some()
    }

    pub fn take_frame(&mut self) -> Option<Vec<u8>> {
        self.owes_credit |= self.next.is_some();
        self.next.take()
    }
}

impl Drop for Modem {
    fn drop(&mut self) {
        // This ends both threads.
        self.socket.shutdown(Shutdown::Both).ok();
    }
}

fn read(mut socket: &Socket, frames: &Sender<Vec<u8>>, clock: Clock, reporter: &Reporter) {
    let mut buffer = [0; "frame ".len() + MAX_FRAME_BYTES];
    while let Ok(len @ 1..) = socket.read(&mut buffer) {
        if let Some(frame) = buffer[..len].strip_prefix(b"frame ") {
            frames.send(frame.to_vec()).ok();
            reporter.nudge();
        } else {
            let words = String::from_utf8_lossy(&buffer[..len]);
            reporter.trouble(clock.now_us(), &anyhow!("the daemon told its modem: {words}"));
        }
    }
}
