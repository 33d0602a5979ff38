//! *Picks*: the classes that a truck takes, if it relays no others, and when it tells a gateway of them. It has no I/O.

use std::sync::Arc;

use driftcast_core::node::{Node, Template};
use driftcast_core::{ClassId, Uptime};

use super::control::Control;

/// A class is named by the start of its id. A truck pays for another class with the same start as for its own.
type Tag = [u8; 2];

/// A truck that needs more tags than this is served as if it took all.
const MAX_TAGS: usize = 64;
/// A gateway that goes on sending other classes is told again this seldom, since it may be too old to understand.
const REMINDER_GAP_US: u64 = 3_600_000_000;

/// The default has every class.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Picks(Option<Arc<[Tag]>>);

impl Picks {
    /// Every class.
    pub const ALL: Self = Self(None);

    /// Those that have only these classes, if they are not too many.
    pub fn of(classes: impl IntoIterator<Item = ClassId>) -> Self {
        let tags = Vec::from_iter(classes.into_iter().map(|ClassId([a, b, ..])| [a, b]));
        Self::read(tags.as_flattened())
    }

    /// Those of a node.
    pub fn of_node(node: &Node) -> Self {
        Self::of(node.only_classes().into_iter().flatten())
    }

    /// Reads what follows the first byte of [`Control::Picks`]. Whatever is malformed
    /// has every class.
    pub fn read(bytes: &[u8]) -> Self {
        let (tags, rest) = bytes.as_chunks();
        Self((rest.is_empty() && (1..=MAX_TAGS).contains(&tags.len())).then(|| tags.into()))
    }

    /// The frame that tells a gateway of them. A truck that wants every class needs none.
    pub fn to_frame(&self) -> Option<Vec<u8>> {
        Some([&Control::Picks.to_frame(), self.0.as_deref()?.as_flattened()].concat())
    }

    /// Whether the truck wants this class.
    pub fn has(&self, ClassId([a, b, ..]): ClassId) -> bool {
        self.0.as_ref().is_none_or(|tags| tags.contains(&[a, b]))
    }

    /// Whether the truck may have something that the gateway lacks. It keeps nothing of other classes.
    pub fn may_help(&self, gateway: &Template) -> bool {
        let has_any = |classes: &Vec<ClassId>| classes.iter().any(|class| self.has(*class));
        gateway.is_curious && (self.0.is_none() || gateway.curious_about.as_ref().is_none_or(has_any))
    }

    /// Whether it wants a heartbeat that speaks for these delegated classes. The issuer's speaks for none.
    pub fn wants_heartbeat_of(&self, classes: &[ClassId]) -> bool {
        classes.is_empty() || classes.iter().any(|class| self.has(*class))
    }
}

/// When a truck tells its picks again. A gateway forgets them with a new port or a restart, which costs an idle truck
/// nothing, so it is told only once it has sent something of another class.
#[derive(Default)]
pub(super) struct Reminder(Uptime);

impl Reminder {
    /// The frame to send, now that `frame` has come from the gateway.
    pub fn after(&mut self, now: Uptime, node: &Node, frame: &[u8]) -> Option<Vec<u8>> {
        (self.0 <= now && node.is_of_other_classes(frame)).then(|| self.0 = now + REMINDER_GAP_US)?;
        Picks::of_node(node).to_frame()
    }
}
