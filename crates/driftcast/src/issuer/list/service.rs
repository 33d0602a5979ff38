//! What `issuer run` does for lists: it finds them, gives each a [`Keeper`], and may serve the write API.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use driftcast_core::ClassName;
use driftcast_core::node::Node;
use driftcast_issuer::lists::List;
use driftcast_issuer::{Feed, IssuerError};
use driftcast_store::locked;
use tracing::warn;

use super::api::Server;
use super::is_outage;
use super::keeper::{Keeper, Site};
use crate::daemon::Handle;
use crate::services::{api_address, duration};

/// A look for new lists asks only the relay, and costs a bucket nothing.
const LOOK_PERIOD: Duration = Duration::from_secs(1);

#[derive(Debug, Args, PartialEq)]
pub struct ListArgs {
    /// Take changes to lists over HTTP; on loopback unless an address is given, and then only with TLS
    // With it, a service revokes an id in a few milliseconds, with no key and no shell on this machine. It is off because
    // whoever has a token can then have changes signed, and so it needs a tokens file. Turn it on once programs, and not
    // people, change a list. `journal/list-log.md` has the figures.
    #[arg(long, value_name = "[ADDRESS:]PORT", value_parser = api_address)]
    pub(super) write_api: Option<SocketAddr>,

    /// The services that may use the write API, from `driftcast list token`; a change to the file counts at once
    #[arg(long, value_name = "FILE")]
    pub(super) write_tokens: Option<PathBuf>,

    /// The write API's certificate and its chain, in PEM; a renewed one counts at once
    #[arg(long, value_name = "FILE")]
    pub(super) write_cert: Option<PathBuf>,

    /// That certificate's private key, in PEM
    #[arg(long, value_name = "FILE")]
    pub(super) write_key: Option<PathBuf>,

    /// How long a routine change to a list waits for others to share its release
    #[arg(long, value_name = "TIME", default_value = "5m", value_parser = duration)]
    list_batch: Duration,
}

/// Lists that are ready to be kept.
pub struct Opened {
    server: Option<Server>,
    batch: Duration,
}

impl ListArgs {
    /// Checks the settings, and binds the write API's port.
    pub fn open(&self) -> Result<Opened> {
        Ok(Opened { server: Server::bind(self)?, batch: self.list_batch })
    }
}

impl Opened {
    pub fn start(self, feed: Arc<Feed>, relay: Handle) -> Result<()> {
        let keepers = Arc::new(Keepers {
            site: Site { feed, relay, batch: self.batch },
            all: <_>::default(),
            opening: <_>::default(),
        });
        let finder = keepers.clone();
        thread::Builder::new().name("lists".into()).spawn(move || finder.find_lists())?;
        self.server.map_or(Ok(()), |server| server.start(keepers))
    }
}

pub(super) struct Keepers {
    pub site: Site,
    all: Mutex<BTreeMap<ClassName, Arc<Keeper>>>,
    /// Held while a log is read, so that no list gets two keepers.
    opening: Mutex<()>,
}

impl Keepers {
    /// The keeper of a list that is known to be open. It does not block.
    pub fn get(&self, name: &ClassName) -> Option<Arc<Keeper>> {
        locked(&self.all).get(name).filter(|keeper| !keeper.is_closed.load(Ordering::Relaxed)).cloned()
    }

    /// The keeper of any list, even one that another machine has just made. It blocks.
    pub fn find(&self, name: &ClassName) -> Result<Arc<Keeper>> {
        let issuer = self.site.feed.issuer();
        self.keep(name, || issuer.known_list(name)).or_else(|unknown| {
            let known = issuer.list(name).map_err(|error| if is_outage(&error) { error.into() } else { unknown })?;
            self.keep(name, || Ok(known))
        })
    }

    fn keep(&self, name: &ClassName, open: impl FnOnce() -> Result<List, IssuerError>) -> Result<Arc<Keeper>> {
        let _alone = locked(&self.opening);
        if let Some(keeper) = self.get(name) {
            return Ok(keeper);
        }
        let (list, retired) = (open()?, locked(&self.all).get(name).cloned());
        let keeper = retired.map_or_else(|| Keeper::start(list, self.site.clone()), Ok)?;
        locked(&self.all).insert(name.clone(), keeper.clone());
        Ok(keeper)
    }

    fn find_lists(&self) {
        let issuer = self.site.feed.issuer();
        // The relay is not given a list whose files are lost, and that must be signed again.
        let (mut names, mut told) = (issuer.without_store().lists().unwrap_or_default(), Vec::new());
        loop {
            for name in names.iter().filter(|name| !locked(&self.all).contains_key(name)) {
                match self.keep(name, || issuer.known_list(name)) {
                    Err(error)
                        if !told.contains(name) && !matches!(error.downcast_ref(), Some(IssuerError::List(..))) =>
                    {
                        warn!("the list {name} cannot be kept for now: {error}");
                        told.push(name.clone());
                    }
                    _ => {}
                }
            }
            thread::sleep(LOOK_PERIOD);
            let Ok(relayed) = self.site.relay.with_node(|node, _| lists_in(node)) else { return };
            names = relayed;
        }
    }
}

fn lists_in(node: &Node) -> Vec<ClassName> {
    let bases = node.newest_releases().filter(|release| release.is_list && release.class.list_of().is_none());
    bases.map(|release| release.class.clone()).collect()
}
