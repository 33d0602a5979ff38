//! The text of a `--link`, parsed and checked.

use std::collections::BTreeSet;
use std::fmt;
use std::net::{Ipv6Addr, SocketAddr};
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use driftcast_core::MIN_MTU;
use driftcast_core::node::Listeners;

use super::Source;
use super::options::{MAX_MTU, MAX_RATE_BPS, Options};

const USUAL_PACKET_RADIO_BPS: u64 = 1_200;
const MAX_PEERS: usize = 1_024;
const USUAL_NAT: Duration = Duration::from_secs(60);
/// A heartbeat each minute costs from 0.2 to 1.7 MB a day, so a budget of up to this size confirms less often by default.
const TIGHT_BUDGET_BYTES: u64 = 5_000_000;
const MINUTE: Duration = Duration::from_secs(60);
const DAY: Duration = Duration::from_secs(86_400);

/// The `--link` flag of every command that runs a node.
#[derive(Clone, Debug, clap::Args)]
pub struct LinkArgs {
    /// udp://ADDRESS:PORT?peer=HOST:PORT, multicast://GROUP:PORT?interface=NAME, serial://PATH?baud=N,
    /// kiss://HOST:PORT, unix://PATH or https://HOST/PATH; repeat for more links. Any link takes &rate=4kbit, &mtu=BYTES, &direction=send|receive and
    /// &budget=20MB (a day), with &relay=all to spend it on other classes too. With &relay=none on every link, a device fetches only its own
    /// classes. On cellular, udp takes &nat=10m and &confirm=15m.
    /// With direction=send, a link takes &newcomers=off and &capsules=off
    #[arg(long, value_name = "LINK")]
    link: Vec<LinkSpec>,
}

impl LinkArgs {
    /// The links, once they have been checked against each other.
    pub fn specs(&self, has_mirror: bool) -> Result<Vec<LinkSpec>> {
        if self.link.is_empty() && !has_mirror {
            tracing::warn!("no link is given, so nothing is sent or received; add --link, or `link` in the config");
        }
        let mut budgeted = BTreeSet::new();
        for link in self.link.iter().filter(|link| link.budget_bytes_per_day.is_some()) {
            ensure!(budgeted.insert(&link.name), "two links with a budget are both {link}; give each its own port");
        }
        let is_listening = |link: &LinkSpec| {
            matches!(link.medium, Medium::Udp { .. })
                && link.direction == Direction::Both
                && !link.fetches()
                && !link.is_uplink()
        };
        let serves_others = has_mirror || self.link.iter().any(is_listening);
        let numbered = |(index, link): (usize, &LinkSpec)| {
            let namesakes = self.link[..index].iter().filter(|earlier| earlier.name == link.name).count();
            let mut link = LinkSpec { namesakes, ..link.clone() };
            if let (Medium::Mirror(source), true, None) = (&mut link.medium, serves_others, link.budget_bytes_per_day) {
                source.serve_others();
            }
            link
        };
        Ok(self.link.iter().enumerate().map(numbered).collect())
    }
}

/// One link, as the operator described it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LinkSpec {
    /// What carries its frames.
    pub medium: Medium,
    /// Whether it sends, receives or both.
    pub direction: Direction,
    /// The most that this device sends on the link, over all peers, headers included.
    pub rate_bps: u64,
    /// The largest frame: a UDP payload, or a KISS frame's data.
    pub mtu: usize,
    /// Its budget, if it has one.
    pub budget_bytes_per_day: Option<u64>,
    /// How long the NAT keeps an entry. Ten minutes cut an idle month from 4.8 to 1.3 MB. The default is short, since a
    /// time that is too long delays revocations, so raise it only to what the carrier states. See `journal/idle-trucks.md`.
    pub nat_us: u64,
    /// How often to ask for a heartbeat, if not every one is wanted. 15 minutes cut an idle month from 17 to 4.8 MB. It is off
    /// without a tight budget, since a unit that relays must pass fresh heartbeats on. Set it on trucks that pay by the byte.
    /// See `journal/idle-trucks.md`.
    pub confirm_us: Option<u64>,
    /// Whether the budget also pays for the classes that the device does not take.
    pub relays_all: bool,
    /// Whether it passes those classes on, if that has been said or settled. With `relay=none`, a revocation beside 300 kB of
    /// other classes costs a truck 945 bytes. That is off unless the link plainly has nobody to give them to, since a hub
    /// would silently stop relaying revocations. Set it on trucks that name two gateways and have no other link. See
    /// `journal/only-the-classes-taken.md`.
    passes_on: Option<bool>,
    /// Whom it serves, if it is a beam.
    pub listeners: Listeners,
    /// The text before the options, under which its budget is saved.
    name: String,
    /// How many earlier links have the same name, as two that bind port 0 may.
    namesakes: usize,
}

impl LinkSpec {
    /// Whether the device fetches by it from a peer or a mirror that it names.
    pub(super) fn fetches(&self) -> bool {
        match &self.medium {
            Medium::Udp { peers, .. } => self.direction == Direction::Both && !peers.is_empty(),
            medium => matches!(medium, Medium::Mirror(_)),
        }
    }

    /// Whether the device fetches by it from a peer that it names, and nobody can name this end.
    pub(super) fn is_uplink(&self) -> bool {
        match &self.medium {
            Medium::Udp { bind, .. } => self.direction == Direction::Both && bind.ends_with(":0"),
            medium => matches!(medium, Medium::Mirror(_)),
        }
    }

    /// Settles which of a device's links pass on the classes that it does not take. A lone link to one peer, which nobody
    /// can name, has nobody to give them to, and nor has a device with only uplinks anybody worth a budget's bytes. One
    /// that `has_mirror` always has, since a mirror that lacks a payload is down.
    pub(crate) fn settle_relaying(links: &mut [Self], has_mirror: bool) -> Result<()> {
        let has_one_peer = |link: &Self| matches!(&link.medium, Medium::Udp { peers, .. } if peers.len() == 1);
        match links {
            _ if has_mirror => {
                if let Some(link) = links.iter().find(|link| !link.passes_on()) {
                    bail!(
                        "{link} has relay=none, but a device with --mirror or --serve must hold every class; drop one"
                    );
                }
            }
            [link] if link.is_uplink() && has_one_peer(link) => _ = link.passes_on.get_or_insert(false),
            _ if links.iter().all(Self::is_uplink) => {
                let metered = links.iter_mut().filter(|link| link.budget_bytes_per_day.is_some());
                metered.for_each(|link| _ = link.passes_on.get_or_insert(false));
            }
            _ => {}
        }
        Ok(())
    }

    /// Whether the device should hold the classes that it does not take, for this link.
    pub(crate) fn passes_on(&self) -> bool {
        self.passes_on.unwrap_or(true)
    }

    /// What logs, status and metrics call the link. No two of a daemon's links have the same.
    pub fn label(&self) -> String {
        if self.namesakes == 0 { self.name.clone() } else { format!("{}#{}", self.name, self.namesakes + 1) }
    }
}

/// What carries the frames of a link.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the fields are the parts of `--link` that have those names")]
pub enum Medium {
    /// `bind` and each peer are `HOST:PORT`; names are looked up while the daemon runs.
    Udp { bind: String, peers: Vec<String> },
    /// Without an interface, the routing table picks one.
    Multicast { group: SocketAddr, interface: Option<String> },
    /// A modem that speaks KISS, and the air rate to start from if it can be asked what it has queued.
    Kiss { line: Line, first_rate_bps: Option<u64> },
    /// Outside programs connect to the socket, and each describes its own medium.
    Program { socket: PathBuf },
    /// A mirror on a web server.
    Mirror(Source),
}

/// The byte stream to a KISS modem.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the fields are the parts of `--link` that have those names")]
pub enum Line {
    /// A serial port.
    Serial { port: PathBuf, baud: u32 },
    /// The address is `HOST:PORT`.
    Tcp { address: String },
}

/// Which way frames go on a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// It sends and receives.
    Both,
    /// It only sends.
    Send,
    /// It only receives.
    Receive,
}

impl fmt::Display for LinkSpec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.name)
    }
}

impl FromStr for LinkSpec {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        parse(text).map_err(|error| format!("{error:#}"))
    }
}

/// A config file puts its directory and a NUL before a link with a relative path, which no command line can.
fn parse(text: &str) -> Result<LinkSpec> {
    let (dir, text) = text.split_once('\0').map_or((None, text), |(dir, text)| (Some(dir), text));
    let (name, query) = text.split_once('?').unwrap_or((text, ""));
    ensure!(!name.contains('&') && !query.contains('?'), "`?` goes before the first option, and `&` between options");
    let mut name = match (dir, name.split_once("://")) {
        (Some(dir), Some((scheme @ ("unix" | "serial"), path))) => {
            format!("{scheme}://{}/{path}", dir.trim_end_matches('/'))
        }
        _ => name.to_owned(),
    };
    let mut options = Options::parse(query.as_bytes());
    let direction = match options.one("direction")?.as_deref() {
        None | Some("both") => Direction::Both,
        Some("send") => Direction::Send,
        Some("receive") => Direction::Receive,
        Some(other) => bail!("direction is send, receive or both, not {other:?}"),
    };
    let given_rate_bps = options.rate_bps()?;
    let (medium, default_rate_bps, default_mtu) = match name.split_once("://") {
        // Nothing comes back from a beam, so nothing but its rate can slow it.
        Some(("udp", bind)) if direction == Direction::Send => (udp(bind, &mut options)?, 10_000_000, 1_400),
        Some(("udp", bind)) => (udp(bind, &mut options)?, super::control::USUAL_RATE_BPS, super::control::USUAL_MTU),
        Some(("multicast", group)) => (multicast(group, &mut options)?, 3_000_000, 1_400),
        Some(("serial", port)) if !port.is_empty() => {
            let baud = options.number("baud", 300..=12_000_000)?.unwrap_or(9_600);
            // Each byte takes a start bit and a stop bit too.
            (
                kiss(Line::Serial { port: port.into(), baud: baud as u32 }, given_rate_bps, &mut options)?,
                baud * 8 / 10,
                256,
            )
        }
        Some(("kiss", address)) => {
            ensure!(port_of(address)? != 0, "a kiss link needs a port other than 0");
            (kiss(Line::Tcp { address: address.to_owned() }, given_rate_bps, &mut options)?, 9_600, 256)
        }
        Some(("unix", path)) if !path.is_empty() => (Medium::Program { socket: path.into() }, MAX_RATE_BPS, MAX_MTU),
        Some(("http" | "https", _)) => {
            ensure!(direction == Direction::Both, "a mirror must be asked, so its link takes no direction");
            (Medium::Mirror(Source::parse(&name, dir, &mut options)?), MAX_RATE_BPS, 1_400)
        }
        _ => bail!(
            "a link is udp://ADDRESS:PORT, multicast://GROUP:PORT, serial://PATH, kiss://HOST:PORT, unix://PATH \
             or https://HOST/PATH"
        ),
    };
    let rate_bps = given_rate_bps.unwrap_or(default_rate_bps);
    let mtu = options.mtu()?.unwrap_or(default_mtu);
    let budget_bytes_per_day = options.size("budget", 2 * MIN_MTU as u64..=1 << 50)?;
    let nat = options.duration("nat", Duration::from_secs(6)..=DAY)?;
    let confirm = options.duration("confirm", MINUTE..=DAY)?;
    let has_keepalives =
        direction == Direction::Both && matches!(&medium, Medium::Udp { peers, .. } if !peers.is_empty());
    ensure!(has_keepalives || nat.or(confirm).is_none(), "nat and confirm are for a two-way udp link with a peer");
    let is_tight = budget_bytes_per_day.is_some_and(|bytes| bytes <= TIGHT_BUDGET_BYTES);
    let confirm = confirm.or((has_keepalives && is_tight).then_some(15 * MINUTE));
    let (nat_us, confirm_us) = (nat.unwrap_or(USUAL_NAT).as_micros() as u64, confirm.map(|it| it.as_micros() as u64));
    let relay = options.one("relay")?;
    let relays_all = match relay.as_deref() {
        None | Some("none") => budget_bytes_per_day.is_none(),
        Some("all") => true,
        Some("own") if budget_bytes_per_day.is_some() => false,
        Some("own") => bail!("relay=own needs a budget, which decides how long a relayed revocation may be"),
        Some(other) => bail!("relay is none, own or all, not {other:?}"),
    };
    let listeners =
        Listeners { are_enrolled: is_off("newcomers", &mut options)?, are_plain: is_off("capsules", &mut options)? };
    ensure!(
        direction == Direction::Send || listeners == Listeners::default(),
        "newcomers and capsules are for a link with direction=send"
    );
    options.finish(
        "every link takes rate, mtu, direction, budget and relay, udp takes peer, nat and confirm, multicast takes interface, \
         a beam takes newcomers and capsules, serial takes baud and txbuf, kiss takes txbuf, and https takes poll, wait, confirm, ca and token",
    )?;
    match &medium {
        Medium::Udp { peers, .. } if direction == Direction::Send => {
            ensure!(!peers.is_empty(), "direction=send needs at least one peer=ADDRESS:PORT");
        }
        Medium::Multicast { interface: Some(interface), .. } => name += &format!("?interface={interface}"),
        _ => {}
    }
    Ok(LinkSpec {
        medium,
        direction,
        rate_bps,
        mtu,
        budget_bytes_per_day,
        relays_all,
        passes_on: relay.map(|relay| relay != "none"),
        listeners,
        nat_us,
        confirm_us,
        name,
        namesakes: 0,
    })
}

fn udp(bind: &str, options: &mut Options) -> Result<Medium> {
    let bind = bind.strip_suffix('/').unwrap_or(bind);
    port_of(bind)?;
    let is_group = bind.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_multicast());
    ensure!(!is_group, "{bind} is a multicast group; write multicast://{bind}");
    let mut peers = options.all("peer");
    peers.sort();
    peers.dedup();
    ensure!(peers.len() <= MAX_PEERS, "a link takes at most {MAX_PEERS} peers");
    for peer in &peers {
        ensure!(!peer.contains(','), "give each peer its own option: peer=HOST:PORT&peer=HOST:PORT");
        ensure!(port_of(peer)? != 0, "peer {peer} needs a port other than 0");
    }
    Ok(Medium::Udp { bind: bind.to_owned(), peers })
}

/// Checks the shape of `HOST:PORT` without looking the host up, since no network may be up yet.
fn port_of(address: &str) -> Result<u16> {
    let shape = || format!("{address:?} is not HOST:PORT (an IPv6 address goes in brackets)");
    let (host, port) = address.rsplit_once(':').with_context(shape)?;
    // What follows a `%` names the interface of a link-local address.
    let bracketed = (host.strip_prefix('[').and_then(|host| host.strip_suffix(']')?.split('%').next()))
        .is_some_and(|host| host.parse::<Ipv6Addr>().is_ok());
    let plain = !host.is_empty() && host.chars().all(|c| c.is_ascii_alphanumeric() || "._-".contains(c));
    ensure!(bracketed || plain, shape());
    port.parse().with_context(|| format!("the port in {address:?} is not a number up to 65535"))
}

fn kiss(line: Line, rate_bps: Option<u64>, options: &mut Options) -> Result<Medium> {
    // Asking keeps a slow modem's queue short without a `rate`. It is off because on a line that passes KISS bytes as they
    // are, another station can answer and stall the link. Turn it on for Dire Wolf. See `journal/slow-queues.md`.
    let first_rate_bps = switch("txbuf", options)?.unwrap_or(false).then(|| rate_bps.unwrap_or(USUAL_PACKET_RADIO_BPS));
    Ok(Medium::Kiss { line, first_rate_bps })
}

/// Takes a switch that is on by default.
fn is_off(name: &str, options: &mut Options) -> Result<bool> {
    Ok(switch(name, options)? == Some(false))
}

fn switch(name: &str, options: &mut Options) -> Result<Option<bool>> {
    match options.one(name)?.as_deref() {
        None => Ok(None),
        Some("on") => Ok(Some(true)),
        Some("off") => Ok(Some(false)),
        Some(other) => bail!("{name} is on or off, not {other:?}"),
    }
}

fn multicast(group: &str, options: &mut Options) -> Result<Medium> {
    let group = group.strip_suffix('/').unwrap_or(group);
    let group: SocketAddr = group.parse().with_context(|| format!("{group:?} is not GROUP:PORT"))?;
    ensure!(group.ip().is_multicast(), "{} is not in 224.0.0.0/4 or ff00::/8", group.ip());
    ensure!(group.port() != 0, "a multicast link needs a port other than 0");
    let interface = options.one("interface")?;
    if let Some(name) = &interface {
        ensure!((1..16).contains(&name.len()), "an interface's name has 1 to 15 bytes");
    }
    ensure!(group.is_ipv4() || interface.is_some(), "an IPv6 group needs interface=NAME");
    Ok(Medium::Multicast { group, interface })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_device_that_others_can_reach_spends_a_budget_on_their_classes() {
        let (gateways, mirror) = ("udp://[::]:0?peer=a:1&peer=b:1&budget=5MB", "https://example.net/fleet?budget=5MB");
        for (texts, passes_on) in [
            (&[gateways][..], false),
            (&[mirror], false),
            (&[gateways, mirror], false),
            (&[&format!("{mirror}&relay=own")], true),
            (&[gateways, "multicast://239.0.0.1:7400"], true),
            (&["udp://[::]:7400?peer=a:1&budget=5MB"], true),
        ] {
            let mut links = Vec::from_iter(texts.iter().map(|text| parse(text).unwrap()));
            LinkSpec::settle_relaying(&mut links, false).unwrap();
            assert_eq!(links.iter().any(LinkSpec::passes_on), passes_on, "{texts:?}");
        }
    }
}
