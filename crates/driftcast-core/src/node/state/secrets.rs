//! What a node does about the secret classes that it can and cannot read.
//!
//! A release whose keys are still to come is fetched as usual, and only its assembly waits. One that the device will never
//! read counts as rejected, so that it holds up nothing else. A class that a device without a key never had is only relayed.

use std::collections::BTreeSet;

use super::State;
use crate::ClassName;
use crate::secret::{Lack, Secrets, key_class};

/// The classes that a device takes if it was told to take these. One with a key needs the key class too.
pub(super) fn with_key_class(classes: Option<BTreeSet<ClassName>>, secrets: &Secrets) -> Option<BTreeSet<ClassName>> {
    let needs_keys = secrets.has_key() && classes.iter().any(|classes| !classes.is_empty());
    Some(classes?.into_iter().chain(needs_keys.then(key_class)).collect())
}

impl State {
    /// Takes the secrets that the store has after an activation of the key class.
    pub(super) fn learn_secrets(&mut self, secrets: Secrets) {
        if let Some(lack @ Lack::Refused(_)) = secrets.lack().filter(|lack| Some(*lack) != self.secrets.lack()) {
            self.agenda.report_trouble(format!("{lack}, so it cannot read new versions of secret classes"));
        }
        self.secrets = secrets;
        self.setbacks.unlock_all();
        // An earlier step may have been of a generation that only these keys give.
        for class in self.catalog.classes.values_mut().filter(|class| class.is_secret()) {
            class.work.broken.clear();
            class.work.unpatchable.clear();
        }
    }

    pub(super) fn review_secret_classes(&mut self) {
        let mut has_changed = false;
        for class in self.catalog.classes.values_mut().filter(|class| class.is_secret() || class.is_keyless) {
            let took = class.takes;
            class.secrets = self.secrets.clone();
            class.is_keyless = class.is_secret() && !self.secrets.has_key() && class.floor.is_none();
            class.follow(&self.config);
            has_changed |= class.takes != took;
            let Some(lack) = self.secrets.lack() else { continue };
            for release in class.targets().chain(class.candidates()).filter(|it| class.takes && !class.can_read(it)) {
                self.setbacks.lock(release, lack.to_string());
            }
        }
        if has_changed {
            self.catalog.refresh();
        }
    }
}
