//! Notices when a device could pass a staged release on. One outside the audience shows that by no activation.

use std::collections::BTreeMap;

use driftcast_core::node::Node;
use driftcast_core::payload::PayloadSpec;
use driftcast_core::statement::Release;
use driftcast_core::{ClassName, Version};

use crate::record::EventKind;

/// The last staged version of each class that this life of the device has been seen to carry.
#[derive(Default)]
pub(super) struct Carrying(BTreeMap<ClassName, Version>);

impl Carrying {
    pub fn news(&mut self, node: &Node) -> Vec<EventKind> {
        let mut events = Vec::new();
        for staged in node.newest_releases().filter_map(Release::staged) {
            if self.0.get(&staged.class) != Some(&staged.version) && can_give(node, staged) {
                self.0.insert(staged.class.clone(), staged.version);
                events.push(EventKind::Carried { class: staged.class.to_string(), version: staged.version.0 });
            }
        }
        events
    }
}

/// Whether the node has all that a neighbour on the general bundle needs.
fn can_give(node: &Node, staged: &Release) -> bool {
    let held = node.offer().payloads;
    let is_held = |spec: &PayloadSpec| held.contains_key(&spec.id);
    let step = staged.offset_of(staged.general().tip());
    staged.whole().all(is_held) || step.is_some_and(|offset| staged.segments_after(offset).all(is_held))
}
