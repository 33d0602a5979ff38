//! Changing the links, the roots, the classes and the groups of a daemon that runs.

use std::time::Duration;

use anyhow::Result;
use driftcast_core::Now;
use driftcast_core::node::{Config, Node, Profile};
use driftcast_core::parcel::Parcel;
use driftcast_core::statement::{Release, TrustFile};
use driftcast_store::Paths;

use super::{Handle, retry, settings};
use crate::link::{LinkSpec, Resolved};

/// It also keeps the settings saved, for the `driftcast device` commands.
pub(crate) struct Tuner {
    handle: Handle,
    paths: Paths,
    config: Profile,
    saved: Option<retry::Kept>,
}

impl Tuner {
    pub(super) fn new(handle: Handle, paths: Paths, config: Profile) -> Result<Self> {
        let mut tuner = Self { handle, paths, config, saved: None };
        tuner.save().map(|()| tuner)
    }

    /// It waits for as long as the node takes, since a change that it gave up on would still be made.
    pub fn change_links(&self, links: Vec<LinkSpec>) -> Result<()> {
        let (data, mut new) = (self.paths.data.clone(), links.clone());
        let new = self.handle.caller.ask(Duration::MAX, move |relay, _| {
            new.retain(|spec| !relay.has_link(spec));
            new
        })?;
        let new = new.into_iter().map(Resolved::look_up).collect();
        self.handle.caller.ask(Duration::MAX, move |relay, now| relay.change_links(&links, new, &data, now))?
    }

    /// It waits as [`Self::change_links`] does.
    pub fn change_node(&self, change: impl FnOnce(&mut Node, Now) + Send + 'static) -> Result<()> {
        self.handle.caller.ask(Duration::MAX, |relay, now| change(&mut relay.node, now))
    }

    /// Gives the node the roots of `file` that it lacks, and the releases that go with them.
    pub fn take_trust(&self, file: TrustFile) -> Result<()> {
        self.change_node(move |node, now| {
            let classes = node.status(now).classes;
            let had = |release: &Release| {
                classes.get(&release.class).and_then(|it| it.version.or(it.removed_version).or(it.newest_version))
            };
            let roots = file.trust.roots().iter().skip(node.trust().roots().len());
            let statements = roots.chain(file.renewals(had).map(Release::statement)).cloned().collect();
            node.import(now, Parcel { statements, payloads: Vec::new() });
        })
    }

    /// Takes only the classes and the groups.
    pub fn change_bundles(&mut self, Profile { config: Config { classes, .. }, groups, .. }: Profile) -> Result<()> {
        self.config.groups.clone_from(&groups);
        self.config.classes.clone_from(&classes);
        self.change_node(|node, now| {
            node.join_groups(now, groups);
            node.take_classes(now, classes);
        })?;
        self.save()
    }

    fn save(&mut self) -> Result<()> {
        // The tries to save the old settings must end before the new ones are written.
        self.saved = None;
        let (handle, paths, config) = (self.handle.clone(), self.paths.clone(), self.config.clone());
        let remember =
            move || handle.lock_data().and_then(|()| settings::remember(&paths.data, &paths, &config, false));
        let meanwhile = "for now, other commands do not know this daemon's settings";
        self.saved = Some(retry::keep_made(meanwhile, vec![settings::path(&self.paths.data)], remember)?);
        Ok(())
    }
}
