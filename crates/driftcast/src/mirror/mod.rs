//! Keeps mirrors of the node: in a directory, in a bucket, or served from memory.
//!
//! Each has a writer on a thread of its own, which only reads the node. So no slow disk or bucket holds up a link.

#[cfg(feature = "issuer")]
mod bucket;
mod directory;
mod files;
mod gaps;
mod inspector;
mod leftovers;
mod readings;
mod reserve;
mod scrub;
mod server;
mod site;
mod stored;
mod uploads;
mod writer;

use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::channel;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use driftcast_core::statement::FleetId;

use self::directory::Directory;
pub use self::readings::Reading;
use self::site::{Occupied, Site};
use crate::daemon::{Handle, Setup};

/// How the name of each mirror begins, among the links of a report.
pub const NAME_START: &str = "mirror ";
const INSPECTION_LIMIT: Duration = Duration::from_secs(10);

#[derive(Debug, PartialEq, Args)]
pub struct MirrorArgs {
    /// Keep a mirror for https:// links in a directory or at s3://BUCKET/PREFIX; repeat for more
    #[arg(long, value_name = "PLACE")]
    mirror: Vec<String>,

    /// Serve a mirror over HTTP, with long polls, and nothing else
    #[arg(long, value_name = "ADDRESS:PORT")]
    pub(crate) serve: Option<SocketAddr>,
}

/// Mirrors whose places have been checked, and which wait for the daemon.
pub struct Mirrors {
    sites: Vec<(String, Arc<dyn Site>)>,
    listener: Option<TcpListener>,
    memory_bytes: u64,
}

impl MirrorArgs {
    /// Whether the daemon has something to do without a link.
    pub fn is_empty(&self) -> bool {
        self.mirror.is_empty() && self.serve.is_none()
    }

    /// Refuses a place that holds something else, or lies in the `issuers` bucket prefix. It changes nothing.
    pub fn check(&self, setup: &Setup, issuers: Option<&str>) -> Result<()> {
        self.sites(setup, issuers).map(drop)
    }

    /// As [`Self::check`], and takes the port.
    pub fn open(&self, setup: &Setup, issuers: Option<&str>) -> Result<Mirrors> {
        let listen = |address| server::listen(address).with_context(|| format!("cannot serve a mirror on {address}"));
        let (sites, memory_bytes) = (self.sites(setup, issuers)?, setup.config.memory_bytes);
        Ok(Mirrors { sites, listener: self.serve.map(listen).transpose()?, memory_bytes })
    }

    fn sites(&self, setup: &Setup, issuers: Option<&str>) -> Result<Vec<(String, Arc<dyn Site>)>> {
        let mut sites = Vec::<(String, _)>::new();
        for place in &self.mirror {
            let name = format!("{NAME_START}{}", place.trim_end_matches('/'));
            ensure!(sites.iter().all(|(other, _)| *other != name), "{name} is given twice");
            let others = self.mirror.iter().filter(|other| *other != place && !other.contains("://")).map(Path::new);
            let own: Vec<_> = others.chain([&*setup.paths.data, &*setup.paths.floor]).map(Path::to_owned).collect();
            let site = open_site(place, own, issuers, setup.trust.fleet());
            sites.push((
                name.clone(),
                site.with_context(|| format!("cannot keep a {}", name.replacen(' ', " in ", 1)))?,
            ));
        }
        Ok(sites)
    }
}

fn open_site(place: &str, own: Vec<PathBuf>, issuers: Option<&str>, fleet: FleetId) -> Result<Arc<dyn Site>> {
    if place.starts_with("s3://") {
        #[cfg(feature = "issuer")]
        return Ok(Arc::new(bucket::Bucket::new(place, issuers)?));
        #[cfg(not(feature = "issuer"))]
        anyhow::bail!("this program was built without the feature s3");
    }
    ensure!(!place.is_empty() && !place.contains("://"), "a mirror is kept in a directory or at s3://BUCKET/PREFIX");
    let (directory, (tell, verdict)) = (Directory::new(Path::new(place))?, channel());
    let inspect = move || {
        directory.check_place(&own)?;
        site::survey(&directory, fleet).err().filter(|error| error.is::<Occupied>()).map_or(Ok(()), Err)
    };
    std::thread::Builder::new().name("mirror".into()).spawn(move || tell.send(inspect()))?;
    // A disk that fails or stalls must not keep the other links from starting. The writer looks again, and reports it.
    verdict.recv_timeout(INSPECTION_LIMIT).unwrap_or(Ok(()))?;
    Ok(Arc::new(Directory::new(Path::new(place))?))
}

impl Mirrors {
    /// Their threads end when the daemon stops. Returns what each of them reads.
    pub fn start(mut self, handle: &Handle) -> Result<Vec<Reading>> {
        if let Some(listener) = self.listener {
            let name = format!("{NAME_START}at {}", listener.local_addr()?);
            self.sites.push((name, Arc::new(server::start(listener, self.memory_bytes)?)));
        }
        self.sites.into_iter().map(|(name, site)| writer::start(name, site, handle.clone())).collect()
    }
}
