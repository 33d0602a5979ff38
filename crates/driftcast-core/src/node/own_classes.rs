//! A device that has nobody to relay to takes in only its own classes, and a driver tells its gateway which those are.

use super::Node;
use super::link::delegated_to;
use crate::statement::{Head, Kind, ReleaseLead};
use crate::wire::{self, Part};
use crate::{ClassId, Now};

impl Node {
    /// Says whether any of the device's links passes on the classes that it does not take. If none does, it fetches and
    /// keeps no payload of theirs. See `journal/only-the-classes-taken.md`.
    pub fn relay_others(&mut self, now: Now, relays: bool) {
        if std::mem::replace(&mut self.state.catalog.has_no_outlet, !relays) == relays {
            self.state.agenda.plan_is_stale = true;
            self.settle(now);
        }
    }

    /// The only classes whose payloads the node fetches. `None` if it may fetch any.
    pub fn only_classes(&self) -> Option<impl Iterator<Item = ClassId>> {
        let classes = self.state.config.classes.as_ref().filter(|_| !self.state.relays())?;
        // It may be a list's, which is not known until its release has come.
        let with_urgent_parts = classes.iter().flat_map(|class| [Some(class.clone()), class.urgent_part()]).flatten();
        Some(with_urgent_parts.map(|class| class.id()))
    }

    /// Whether a frame seems to have a release, or a delegate's heartbeat, that is of none of [those](Self::only_classes).
    pub fn is_of_other_classes(&self, frame: &[u8]) -> bool {
        let Some(own) = self.only_classes().map(Vec::from_iter) else { return false };
        let classes_of = |head: Head<'_>| match head.kind {
            Kind::Release => Vec::from_iter(ReleaseLead::peek(&head).map(|lead| ClassId::of(lead.class))),
            Kind::Heartbeat => delegated_to(self.trust(), &head),
            _ => Vec::new(),
        };
        let are_others = |classes: Vec<ClassId>| !classes.is_empty() && !classes.iter().any(|it| own.contains(it));
        wire::parts(frame).any(|part| match part {
            Part::Head(head) => Head::parse(head).map(classes_of).is_ok_and(are_others),
            Part::Shard(shard) => !own.iter().any(|class| shard.shape.may_be_of(*class)),
            _ => false,
        })
    }
}
