//! Changing the links, the classes and the groups of a daemon that runs.

use std::time::Duration;

use anyhow::Result;
use driftcast_core::node::{Config, Profile};
use driftcast_store::Paths;

use super::{Handle, retry, settings};
use crate::link::LinkSpec;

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
        let data = self.paths.data.clone();
        self.handle.caller.ask(Duration::MAX, move |relay, now| relay.change_links(&links, &data, now))?
    }

    /// Takes only the classes and the groups.
    pub fn change_bundles(&mut self, Profile { config: Config { classes, .. }, groups, .. }: Profile) -> Result<()> {
        self.config.groups.clone_from(&groups);
        self.config.classes.clone_from(&classes);
        self.handle.caller.ask(Duration::MAX, |relay, now| {
            relay.node.join_groups(now, groups);
            relay.node.take_classes(now, classes);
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
