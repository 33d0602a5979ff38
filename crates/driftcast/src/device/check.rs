//! `device check`: whether `run` would start, and could start its checks and hooks.
//!
//! It keeps no port, takes no lock and writes nothing, so it can be run beside the daemon before a restart.

use std::collections::BTreeSet;
use std::fs::{File, Metadata};
use std::io::ErrorKind;
use std::net::{SocketAddr, ToSocketAddrs};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use driftcast_core::statement::Trust;
use driftcast_store::disk::parent;
use driftcast_store::sealed::{self, Sealed};
use driftcast_store::{RealDisk, StoreError, inspect};
use rustix::fs::{Access, access, major, minor};
use rustix::io::Errno;
use rustix::process::geteuid;

use super::RunArgs;
use super::owner::{MakesFloor, as_owner, is_roots_daemon};
use super::ports::{Ports, Protocol, check_is_local, check_privilege, clash, reaches};
use crate::daemon::Setup;
use crate::link::{self, Line, LinkSpec, Medium};
use crate::services::hooks;

pub fn check(args: &RunArgs) -> Result<()> {
    let (setup, _) = super::run::setup(args)?;
    let ports = Ports::new(&setup.paths.data);
    let check = || {
        for file in args.place.config.iter().chain([&args.trust]).filter(|file| file.is_file() || !file.exists()) {
            File::open(file).with_context(|| format!("the device's owner cannot read {}", file.display()))?;
        }
        check_store(&setup)?;
        check_reloadable(args, &setup, &ports)?;
        if let Some(api) = args.api.api {
            let checked = check_is_local(api).and_then(|()| ports.check(Protocol::Tcp, api));
            checked.with_context(|| format!("the API cannot listen on {api}"))?;
        }
        if let Some(address) = args.mirrors.serve {
            let checked = check_is_local(address).and_then(|()| ports.check(Protocol::Tcp, address));
            checked.with_context(|| format!("cannot serve a mirror on {address}"))?;
        }
        args.mirrors.check(&setup, None)?;
        hooks::check_formats(&setup.paths.data)
    };
    if is_roots_daemon(&setup.paths) { check() } else { as_owner(&setup.paths, MakesFloor(false), |_| check()) }?;
    println!("the settings are valid: fleet {}, {} link(s)", setup.trust.fleet(), setup.links.len());
    Ok(())
}

/// Checks the settings that a reload can change.
pub fn check_reloadable(args: &RunArgs, setup: &Setup, ports: &Ports) -> Result<()> {
    args.hooks.check(&args.keep.class, &args.place.data)?;
    check_links(&setup.links, ports)?;
    args.checks.find_programs()?;
    args.hooks.find_programs()?;
    link::check_formats(&setup.links, &setup.paths.data)
}

fn check_store(Setup { paths, trust, .. }: &Setup) -> Result<()> {
    let is_owner = paths.data.metadata().map_or(true, |data| geteuid().is_root() || geteuid().as_raw() == data.uid());
    if is_owner {
        [&paths.data, &paths.floor].into_iter().try_for_each(|dir| check_directory(dir))?;
    } else {
        eprintln!("note: only root and the owner of {} can check that its files are usable", paths.data.display());
    }
    let check_fleet = |path: &Path, saved: Trust| {
        let (path, found, given) = (path.into(), saved.fleet(), trust.fleet());
        if found == given { Ok(()) } else { Err(StoreError::OtherFleet { path, found, given }) }
    };
    let marker = paths.marker();
    if let Sealed::Intact(first_root) = sealed::read(&RealDisk, &marker)? {
        check_fleet(&paths.data, Trust::genesis(sealed::decode(&first_root, &marker)?)?)?;
    }
    match inspect(&RealDisk, paths) {
        Err(unenrolled @ StoreError::NoDevice { .. }) => eprintln!("note: {unenrolled} before the first `run`"),
        Err(StoreError::Io { cause, .. }) if !is_owner && cause.kind() == ErrorKind::PermissionDenied => {}
        inspected => check_fleet(&paths.floor, inspected?.state.trust)?,
    }
    Ok(())
}

/// Fails unless `dir` can be written in, or made. A daemon starts on a disk that is read-only for now.
fn check_directory(dir: &Path) -> Result<()> {
    let mut nearest = dir;
    while nearest.symlink_metadata().is_err() && parent(nearest) != nearest {
        nearest = parent(nearest);
    }
    let unusable = || format!("cannot use {} as a directory", dir.display());
    ensure!(nearest.is_dir(), "{}: {} is not one", unusable(), nearest.display());
    match access(nearest, Access::READ_OK | Access::WRITE_OK | Access::EXEC_OK) {
        Err(Errno::ROFS) if nearest == dir => Ok(()),
        allowed => allowed.with_context(|| nearest.display().to_string()).with_context(unusable),
    }
}

/// What can be told without opening them. A medium that is not there yet is opened when it comes.
fn check_links(links: &[LinkSpec], ports: &Ports) -> Result<()> {
    let (mut bound, mut files) = (Vec::<SocketAddr>::new(), BTreeSet::new());
    let mut claim = |file: &Path| {
        let by_its_directory = || Some(parent(file).canonicalize().ok()?.join(file.file_name()?));
        let file = file.canonicalize().ok().or_else(by_its_directory).unwrap_or(file.into());
        ensure!(files.insert(file), "another link has its file");
        Ok(())
    };
    let mut check = |link: &LinkSpec| {
        match &link.medium {
            Medium::Udp { bind, peers } => {
                let addresses = bind.to_socket_addrs().into_iter().flatten();
                let Some(local) = addresses.min_by_key(SocketAddr::is_ipv6) else { return Ok(()) };
                ensure!(!bound.iter().any(|other| clash(other, &local)), "another link has its port");
                bound.push(local);
                ports.check(Protocol::Udp, local)?;
                let mut peers = peers.iter().filter_map(|peer| peer.parse().ok());
                ensure!(peers.all(|peer| reaches(&local, &peer)), "it and a peer are of different IP versions");
            }
            // Its port is shared.
            Medium::Multicast { group, .. } => check_privilege(group.port())?,
            Medium::Kiss { line: Line::Serial { port, .. }, .. } => {
                ensure!(port.metadata().map_or(true, |it| may_be_terminal(&it)), "it is not a serial port");
                claim(port)?;
            }
            Medium::Mirror(source) => source.check()?,
            Medium::Program { socket } => {
                std::os::unix::net::SocketAddr::from_pathname(socket)?;
                let is_free = socket.symlink_metadata().map_or(true, |it| it.file_type().is_socket());
                ensure!(is_free, "another file has its name");
                claim(socket)?;
                ports.check_socket(socket)?;
                parent(socket).exists().then(|| check_directory(parent(socket))).transpose()?;
            }
            _ => {}
        }
        Ok(())
    };
    links.iter().try_for_each(|link| check(link).with_context(|| format!("cannot open link {link}")))
}

/// To open a port could reset its modem, so the kernel is asked what kind of device it is. It lists no pseudo-terminal.
fn may_be_terminal(file: &Metadata) -> bool {
    let kind = std::fs::read_link(format!("/sys/dev/char/{}:{}/subsystem", major(file.rdev()), minor(file.rdev())));
    file.file_type().is_char_device() && kind.map_or(true, |kind| kind.ends_with("tty"))
}
