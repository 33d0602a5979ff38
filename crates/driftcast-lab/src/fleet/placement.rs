//! Which host runs which device.

use anyhow::{Context, Result, ensure};

use crate::scenario::{DeviceId, Scenario};

/// A host's line in the hosts file, from 0.
pub type HostId = u16;

/// Every host gets an equal run of neighbouring numbers from each `[[devices]]` table. Each kind of device is then
/// spread evenly, and devices that are numbered by region stay together. The first hosts are also the issuer's machines.
#[derive(Clone, Debug)]
pub struct Placement {
    hosts: Vec<HostId>,
    /// By link, the machine that has the issuer's end of it.
    issuer_hosts: Vec<HostId>,
    issuer_machines: HostId,
}

impl Placement {
    pub fn new(scenario: &Scenario, host_count: usize) -> Result<Self> {
        let blocks = scenario.spec.devices.iter().flat_map(|group| {
            let count = group.count as usize;
            (0..count).map(move |n| (n * host_count / count) as HostId)
        });
        let machines = &scenario.spec.fleet.issuers;
        ensure!(machines.len() <= host_count, "{} issuer machines need as many hosts", machines.len());
        let mut issuer_hosts = vec![None; scenario.links.len()];
        for (host, links) in (0..).zip(machines) {
            for name in links {
                let link = scenario.link_named(name).context("fleet.issuers")?;
                ensure!(issuer_hosts[link].replace(host).is_none(), "fleet.issuers names the link {name} twice");
            }
        }
        Ok(Self {
            hosts: [0].into_iter().chain(blocks).collect(),
            issuer_hosts: issuer_hosts.into_iter().map(Option::unwrap_or_default).collect(),
            issuer_machines: machines.len().max(1) as HostId,
        })
    }

    /// For the issuer, its first machine.
    pub fn host(&self, device: DeviceId) -> HostId {
        self.hosts[device.index()]
    }

    /// The host that has the device's radio or wires of one link.
    pub fn host_on(&self, device: DeviceId, link: usize) -> HostId {
        if device == DeviceId::ISSUER { self.issuer_hosts[link] } else { self.host(device) }
    }

    pub fn issuer_machines(&self) -> std::ops::Range<HostId> {
        0..self.issuer_machines
    }

    pub fn runs(&self, host: HostId, device: DeviceId) -> bool {
        if device == DeviceId::ISSUER { host < self.issuer_machines } else { self.host(device) == host }
    }

    pub fn devices(&self, host: HostId) -> impl Iterator<Item = DeviceId> {
        (0..self.hosts.len() as u32).map(DeviceId).filter(move |&device| self.runs(host, device))
    }
}
