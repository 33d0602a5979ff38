//! Tells every host what the issuer has published, for the hostile devices that know it all.
//!
//! Honest devices never see any of this. Each pulse says how recent a host's news is, and a host
//! that is behind fetches the rest over TCP from one that is ahead. Each serves only a few at
//! once, so large news spreads as a tree does, and a host that restarts catches up from anyone.

use std::collections::BTreeMap;
use std::io::{self, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use driftcast_core::Bytes;

const PATIENCE: Duration = Duration::from_secs(10);
/// The issuer's host pulses every other before any has fetched a large parcel, so without a limit all would ask it.
const MAX_ASKERS: usize = 4;

/// Parcels from the issuer, by the scenario time at which they left it.
pub struct News {
    run: [u8; 4],
    items: Mutex<BTreeMap<u64, Bytes>>,
}

impl News {
    pub fn new(run: [u8; 4]) -> Self {
        Self { run, items: Mutex::default() }
    }

    fn items(&self) -> MutexGuard<'_, BTreeMap<u64, Bytes>> {
        crate::locked(&self.items)
    }

    pub fn latest_us(&self) -> u64 {
        self.items().last_key_value().map_or(0, |(&at_us, _)| at_us)
    }

    pub fn add(&self, at_us: u64, parcel: Bytes) {
        let at_us = at_us.max(self.latest_us() + 1);
        self.items().insert(at_us, parcel);
    }

    pub fn serve(self: Arc<Self>, listener: TcpListener) {
        let mut answering: Vec<JoinHandle<_>> = Vec::new();
        for stream in listener.incoming().flatten() {
            answering.retain(|answer| !answer.is_finished());
            // A refusal or a failure is the asker's to notice: it asks again at the next pulse.
            if answering.len() < MAX_ASKERS {
                let news = self.clone();
                answering.push(thread::spawn(move || news.answer(stream)));
            }
        }
    }

    fn answer(&self, mut stream: TcpStream) -> io::Result<()> {
        stream.set_read_timeout(Some(PATIENCE))?;
        stream.set_write_timeout(Some(PATIENCE))?;
        if read_array(&mut stream)? != self.run {
            return Ok(());
        }
        let after_us = u64::from_be_bytes(read_array(&mut stream)?);
        let newer: Vec<_> = self
            .items()
            .range((Excluded(after_us), Unbounded))
            .map(|(&at_us, parcel)| (at_us, parcel.clone()))
            .collect();
        for (at_us, parcel) in newer {
            stream.write_all(&[at_us.to_be_bytes(), (parcel.len() as u64).to_be_bytes()].concat())?;
            stream.write_all(&parcel)?;
        }
        Ok(())
    }

    /// Fetches what `peer` has up to `wanted_us`, and hands each parcel to `learn`.
    pub fn fetch(&self, peer: SocketAddr, wanted_us: u64, mut learn: impl FnMut(Bytes)) -> io::Result<()> {
        let mut stream = TcpStream::connect_timeout(&peer, PATIENCE)?;
        stream.set_read_timeout(Some(PATIENCE))?;
        stream.write_all(&[&self.run[..], &self.latest_us().to_be_bytes()].concat())?;
        let mut stream = BufReader::new(stream);
        while self.latest_us() < wanted_us {
            let at_us = u64::from_be_bytes(read_array(&mut stream)?);
            let length = u64::from_be_bytes(read_array(&mut stream)?);
            let mut parcel = Vec::new();
            if stream.by_ref().take(length).read_to_end(&mut parcel)? as u64 != length {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            parcel.shrink_to_fit();
            let parcel = Bytes::from(parcel);
            self.items().insert(at_us, parcel.clone());
            learn(parcel);
        }
        Ok(())
    }
}

fn read_array<const N: usize>(stream: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    stream.read_exact(&mut bytes).map(|()| bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_fetches_only_what_it_lacks_and_only_from_its_own_run() {
        let ahead = Arc::new(News::new([1; 4]));
        let behind = News::new([1; 4]);
        for (at_us, text) in [(5, "first"), (9, "second"), (9, "third")] {
            ahead.add(at_us, Bytes::from(text));
        }
        behind.add(5, Bytes::from("first"));
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, latest_us) = (listener.local_addr().unwrap(), ahead.latest_us());
        thread::spawn(move || ahead.serve(listener));

        let mut learned = Vec::new();
        behind.fetch(address, latest_us, |parcel| learned.push(parcel)).unwrap();
        assert_eq!(learned, ["second", "third"]);
        assert!(News::new([2; 4]).fetch(address, latest_us, |_| panic!("another run's news")).is_err());
    }

    #[test]
    fn a_busy_host_turns_askers_away_until_it_has_room() {
        let (ahead, behind) = (Arc::new(News::new([1; 4])), News::new([1; 4]));
        ahead.add(5, Bytes::from("first"));
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        thread::spawn(move || ahead.serve(listener));

        let slow = [(); MAX_ASKERS].map(|()| TcpStream::connect(address).unwrap());
        assert!(behind.fetch(address, 5, |_| panic!("one asker too many")).is_err());
        drop(slow);
        let fetches = |_| {
            thread::sleep(Duration::from_millis(10));
            behind.fetch(address, 5, drop).is_ok()
        };
        assert!((0..1000).any(fetches) && behind.latest_us() == 5);
    }
}
