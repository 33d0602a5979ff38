//! Step 1: what a node would do with a statement, as far as its head shows. Later steps only carry that out.

use super::objections::Objections;
use super::{Context, Dropped};
use crate::node::catalog::Catalog;
use crate::node::class::{Class, STUCK_US};
use crate::statement::{Head, Kind, ReleaseLead, StatementError};
use crate::{ClassId, Uptime, Version};

/// Why a statement is worth a signature check.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    /// It would take effect.
    News,
    /// A release that its class's newest may contradict or overlook.
    Rival,
    /// A release of replaced keys, which the issuer's own node keeps as evidence.
    Orphan,
    /// A release of replaced keys, which a device passes on so that the issuer hears of it.
    Objection,
    /// A former release whose payloads may serve a class for which nothing has come for a while.
    Donor,
    /// A former release that brings a class's revocation sooner than the newest does.
    Shortcut,
    /// A second root for an epoch that has one.
    TwinRoot,
}

impl Context<'_> {
    pub(super) fn role_of(&mut self, now: Uptime, head: &Head<'_>, objections: &Objections) -> Result<Role, Dropped> {
        let (epoch, current) = (head.version.epoch(), self.catalog.trust.epoch());
        if epoch > current + u32::from(head.kind == Kind::Root) {
            self.agenda.counters.refused.unknown_epoch += 1;
            return Err(StatementError::UnknownEpoch(epoch).into());
        }
        let role = match head.kind {
            Kind::Release => self.role_of_release(now, head, objections)?,
            _ if has_passed(self.catalog, head) => None,
            Kind::Root if epoch <= current => Some(Role::TwinRoot),
            _ => Some(Role::News),
        };
        self.agenda.counters.refused.not_newer += u64::from(role.is_none());
        role.ok_or(Dropped::NotNewer)
    }

    fn role_of_release(
        &mut self,
        now: Uptime,
        head: &Head<'_>,
        objections: &Objections,
    ) -> Result<Option<Role>, Dropped> {
        let Some(lead) = ReleaseLead::peek(head) else {
            self.agenda.counters.refused.malformed += 1;
            return Err(StatementError::Malformed.into());
        };
        let catalog = &*self.catalog;
        let (class, is_upheld) = (class_of(catalog, lead), catalog.upholds(head, lead));
        if is_upheld && class.is_none_or(|class| class.newest.is_none()) && !catalog.has_room_for_name() {
            self.agenda.counters.refused.too_many_classes += 1;
            return Err(StatementError::Invalid("the device already knows 256 live and retired classes").into());
        }
        let is_news = is_upheld && class.is_none_or(|class| self.would_take(now, class, head.version, lead.urgent));
        // A parcel's or a mirror's donors are taken without this wait.
        let may_be_donor = is_upheld && !is_news && objections.source.is_some();
        Ok(match role_of_former(catalog, class, head, lead) {
            Some(role @ (Role::Rival | Role::Orphan)) => Some(role),
            _ if objections.would_pass_on(catalog, head) => Some(Role::Objection),
            _ if may_be_donor && class.is_some_and(|class| self.needs_donor(now, class, head, lead)) => {
                Some(Role::Donor)
            }
            role => role.or(is_news.then_some(Role::News)),
        })
    }

    fn would_take(&self, now: Uptime, class: &Class, version: Version, urgent: Version) -> bool {
        class.would_take(version, urgent, || {
            let payloads = class.fallback().into_iter().flat_map(|fallback| fallback.payloads());
            !class.work.busy
                && !class.work.is_fallback_in_hand
                && class.in_between.has_turn(version, now, self.payloads.last_progress(payloads, Uptime(0)))
        })
    }

    fn needs_donor(&self, now: Uptime, class: &Class, head: &Head<'_>, lead: ReleaseLead<'_>) -> bool {
        let payloads = class.targets().chain(class.history.donors()).flat_map(|it| it.payloads());
        let since = class.history.donor.map_or(Uptime(0), |(_, since)| since);
        class.may_take_donor(head.version)
            && class.name.as_str() == lead.class
            && now.since(self.payloads.last_progress(payloads, since)) > STUCK_US
    }
}

/// Whether a statement can have no role, however long the node waits for its pieces.
pub(super) fn has_passed(catalog: &Catalog, head: &Head<'_>) -> bool {
    let is_old_release = |lead: ReleaseLead<'_>| {
        let class = class_of(catalog, lead);
        let is_superseded = class.is_some_and(|class| {
            head.version <= class.active_head_version()
                || (head.version <= class.newest_version() && !class.lacks_urgent(lead.urgent))
        });
        (is_superseded || !catalog.upholds(head, lead))
            && role_of_former(catalog, class, head, lead).is_none()
            && !class.is_some_and(|class| class.may_take_donor(head.version))
    };
    match head.kind {
        Kind::Root => head.version.epoch() <= catalog.trust.epoch() && !catalog.may_be_twin_root(head),
        Kind::Release => ReleaseLead::peek(head).is_none_or(is_old_release),
        _ if head.version.epoch() < catalog.trust.epoch() => true,
        Kind::Heartbeat if head.signer != 0 => catalog.delegates.has_passed(head),
        Kind::Heartbeat => head.version <= catalog.heartbeat_counter(),
        Kind::Description => catalog.descriptions.has_passed(head),
        // One is enough to show that the program is too old.
        Kind::Unknown => catalog.unreadable.is_some(),
    }
}

/// The roles that follow from the catalog alone, for a release that would not take effect.
fn role_of_former(catalog: &Catalog, class: Option<&Class>, head: &Head<'_>, lead: ReleaseLead<'_>) -> Option<Role> {
    if class.is_some_and(|class| class.may_be_rival(head, lead)) {
        Some(Role::Rival)
    } else if catalog.is_issuers {
        let is_above = head.version > class.map_or(Version::NONE, Class::newest_version);
        (is_above && !catalog.upholds(head, lead) && catalog.orphans.would_keep(head, lead)).then_some(Role::Orphan)
    } else {
        class.is_some_and(|class| seeks_shortcut(catalog, class, head, lead)).then_some(Role::Shortcut)
    }
}

pub(super) fn seeks_shortcut(catalog: &Catalog, class: &Class, head: &Head<'_>, lead: ReleaseLead<'_>) -> bool {
    class.name.as_str() == lead.class
        && class.may_take_shortcut(head.version, lead.urgent, &catalog.trust)
        && catalog.upholds(head, lead)
}

/// Finding a known name costs less than the hash that gives its id.
pub(super) fn class_of<'a>(catalog: &'a Catalog, lead: ReleaseLead<'_>) -> Option<&'a Class> {
    let named = catalog.classes.values().find(|class| class.name.as_str() == lead.class);
    named.or_else(|| catalog.classes.get(&ClassId::of(lead.class)))
}
