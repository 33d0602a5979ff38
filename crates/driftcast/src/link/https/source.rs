//! The text of an `http://` or `https://` link.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hyper::Uri;

use crate::link::options::Options;

const LONGEST: Duration = Duration::from_secs(86_400);
const USUAL_CONFIRM: Duration = Duration::from_secs(900);
/// The issuer signs a heartbeat this often.
const EVERY_HEARTBEAT: Duration = Duration::from_secs(60);
const SHORTEST: Duration = Duration::from_secs(1);

/// A mirror, and how to watch it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Source {
    /// Its address, without a slash at the end.
    pub(super) url: String,
    /// The mean time between polls that bring nothing.
    pub(super) poll: Duration,
    /// How long a server is asked to hold a poll.
    pub(super) wait: Duration,
    /// The longest time without a heartbeat, if it is not left to the link.
    pub(super) confirm: Option<Duration>,
    /// The only roots to trust, in place of the system's.
    pub(super) ca: Option<PathBuf>,
    pub(super) token: Option<PathBuf>,
}

impl Source {
    /// A relative path in an option starts at `dir`.
    pub(in crate::link) fn parse(url: &str, dir: Option<&str>, options: &mut Options) -> Result<Self> {
        let shape = "a mirror's address is https://HOST[:PORT][/PATH]";
        let uri = url.parse::<Uri>().context(shape)?;
        let authority = uri.authority().filter(|it| !it.host().is_empty() && !url.contains('#')).context(shape)?;
        ensure!(!authority.as_str().contains('@'), "the address shows in status, so give a secret by token=FILE");
        let has_port = authority.as_str() != authority.host();
        ensure!(!has_port || uri.port_u16().is_some_and(|port| port != 0), "the port is not a number from 1 to 65535");
        ensure!(options.one("mtu")?.is_none(), "a mirror has no frames, so its link takes no mtu");
        let mut period = |key, usual_s| {
            anyhow::Ok(options.duration(key, SHORTEST..=LONGEST)?.unwrap_or(Duration::from_secs(usual_s)))
        };
        let (poll, wait) = (period("poll", 60)?, period("wait", 600)?);
        let confirm = options.duration("confirm", SHORTEST..=LONGEST)?;
        let mut file = |key| anyhow::Ok(options.one(key)?.map(|path| Path::new(dir.unwrap_or_default()).join(path)));
        let (ca, token) = (file("ca")?, file("token")?);
        ensure!(
            token.is_none() || uri.scheme_str() == Some("https"),
            "a token is never sent over http://; use https://"
        );
        Ok(Self { url: url.trim_end_matches('/').into(), poll, wait, confirm, ca, token })
    }

    /// Has the link fetch every heartbeat, unless it was told otherwise. Those whom a node serves judge it by their age.
    pub(in crate::link) fn serve_others(&mut self) {
        self.confirm.get_or_insert(EVERY_HEARTBEAT);
    }

    pub(super) fn usual_confirm(&self) -> Duration {
        self.confirm.unwrap_or(USUAL_CONFIRM)
    }

    /// The longest time without a heartbeat while one is needed.
    pub(super) fn hurried_confirm(&self) -> Duration {
        self.poll.min(self.usual_confirm())
    }
}
