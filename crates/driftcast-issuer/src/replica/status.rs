//! What the issuer reports of itself.

use driftcast_format::statement::Trust;
use driftcast_format::{ClassName, Version};
use serde::Serialize;

use crate::history::{Mark, Source};
use crate::replica::ledger::{Ledger, Standing};
use crate::replica::machine::Machine;
use crate::replica::rollout_report::RolloutReport;
use crate::replica::shelf::{self, Shelf};
use crate::replica::{hearing, suspicion, void};
use crate::roots::waiting::{self, UnmetRevocation};
use crate::{Result, files};

/// Everything that `issuer status` shows, read at one moment.
#[derive(Clone, Debug)]
pub struct Status {
    /// The chain of roots.
    pub trust: Trust,
    /// Whether the issuer was restored, rebuilt or copied, and some class has not been published since.
    pub is_restored: bool,
    /// Whether its relay has had no neighbour since. Until it has, it may not know the newest root.
    pub is_unheard: bool,
    /// Whether it was restored without a shared store, and has heard that the fleet's issuer has one.
    pub is_apart: bool,
    /// Whether it goes by this machine's copy of a shared store, which lacks what other machines have published since.
    pub is_cut_off: bool,
    /// Whether some devices hold another root than this chain has, and cannot follow it.
    pub has_twin_roots: bool,
    /// The epochs of such roots that are not the newest, so that no rotation can reach their devices any more.
    pub stranded_epochs: Vec<u32>,
    /// A revocation of keys that was asked for, and is not in force.
    pub unmet_revocation: Option<UnmetRevocation>,
    /// Every class of which a release is known to exist.
    pub classes: Vec<ClassReport>,
    /// Other classes, which a revoked key has signed. A device may hold one, or a thief may have made it up since.
    pub leftovers: Vec<ClassName>,
}

/// What the issuer knows of one class.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ClassReport {
    /// The class's name.
    pub class: ClassName,
    /// The version that the class holds, wherever it was signed.
    pub version: Version,
    /// Whether that version ends the class.
    #[serde(skip)]
    pub retires: bool,
    /// Whether it is one of a list's two classes.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_list: bool,
    /// Whether only devices with a key can read it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_secret: bool,
    /// Whether it is marked for small devices.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_small: bool,
    /// Whether it has that mark, and has grown too long for them.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_outgrown_small: bool,
    /// The newest version that this issuer has, if any.
    pub own_version: Option<Version>,
    /// The size of that version's bundle, unless it ended the class.
    pub bundle_bytes: Option<u64>,
    /// The size of the general bundle, wherever that was signed. A suspected thief's does not count.
    #[serde(skip)]
    general_bytes: Option<u64>,
    /// The same for the staged bundle.
    #[serde(skip)]
    staged_bytes: Option<u64>,
    /// Whether [`Self::own_version`] is urgent.
    pub urgent: bool,
    /// How far that version can be relied on.
    pub standing: Standing,
    /// Whether heartbeats vouch for it.
    pub vouched: bool,
    /// Whether a rotation has left the class with no release that a new device would take.
    pub lapsed: bool,
    /// A version that this issuer's key signed elsewhere. Only a root that drops the key clears it, or its arrival in the log.
    pub suspected_theft: Option<Version>,
    /// Decisions that wait for the operator to publish the class again, or to accept the outcome.
    pub conflict: Option<Conflict>,
    /// What [`Self::version`] stages or schedules, wherever it was signed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rollout: Option<RolloutReport>,
}

impl ClassReport {
    /// The size by which a new bundle is judged to be truncated. One for everyone is based on the general bundle, if
    /// there is one. One that `is_staged` may replace either.
    pub fn replaced_bytes(&self, is_staged: bool) -> Option<u64> {
        if is_staged { self.general_bytes.max(self.staged_bytes) } else { self.general_bytes.or(self.staged_bytes) }
    }
}

/// Decisions of which none knew of the others, or which a revoked key signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Conflict {
    /// The one that the class holds. `None` if a revocation has left no decision trusted.
    pub winner: Option<Contender>,
    /// The others. There are none if the winner turned up late, and replaces all that the log has.
    pub losers: Vec<Contender>,
    /// Whether every device takes the winner. Otherwise only a publication settles the conflict.
    pub is_in_force: bool,
}

/// One decision in a conflict.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Contender {
    /// The version with which it was first signed.
    pub version: Version,
    /// When it was asked for, by the clock of the machine that signed it.
    pub issued_unix_ms: i64,
    /// Whether it was urgent.
    pub urgent: bool,
    /// The start of its bundle's hash.
    #[serde(with = "hex")]
    pub sha256_start: [u8; 8],
}

impl From<&Mark> for Contender {
    fn from(mark: &Mark) -> Self {
        let (issued_unix_ms, sha256_start) = (mark.issued.unix_ms(), mark.rank.content.0);
        Self { version: mark.id().version, issued_unix_ms, urgent: mark.is_urgent(), sha256_start }
    }
}

pub(crate) fn conflict(ledger: &Ledger, class: &ClassName) -> Option<Conflict> {
    let outcome = &ledger.classes.get(class)?.outcome;
    let losers: Vec<_> = outcome.rivals().into_iter().map(Contender::from).collect();
    let winner = outcome.winner.as_ref().map(|(mark, _)| mark.into());
    let is_in_force = winner.is_some() && outcome.obstacles.is_empty();
    (!losers.is_empty()).then_some(Conflict { winner, losers, is_in_force })
}

/// A rollout ends with the key that signed it.
pub(crate) fn rollout(ledger: &Ledger, class: &ClassName) -> Option<RolloutReport> {
    RolloutReport::of(ledger.winner(class).filter(|winner| ledger.trust.upholds(winner))?)
}

/// The conflict between a release that turned up late and a log that knows nothing of it.
fn unlogged(ledger: &Ledger, class: &ClassName) -> Option<Conflict> {
    let (state, (winner, source)) = (&ledger.state, ledger.classes.get(class)?.outcome.winner.as_ref()?);
    let is_open = *source == Source::Forgotten
        && state.suspicions.late_classes.contains(class)
        && (state.history(class).last_logged().is_none() || state.restores.may_lack_release(class));
    is_open.then(|| Conflict { winner: Some(winner.into()), losers: Vec::new(), is_in_force: false })
}

/// Whether this is a delegate that has no part in a class. It may have missed some of the class's decisions, and could end
/// no conflict among the others, so they are left to the class's signers to judge.
fn is_only_overheard(machine: &Machine, Ledger { state, trust, .. }: &Ledger, class: &ClassName) -> bool {
    machine.keyring().is_ok_and(|keyring| {
        let mut held = trust.root().release_keys.iter().filter(|listed| keyring.get(listed.key).is_some());
        hearing::is_delegates_log(state, trust, &keyring)
            && !held.any(|listed| listed.allows(class))
            && state.history(class).last_logged().is_none()
    })
}

/// Whether this is a delegate of the class that may have forgotten a release of its own. Its heartbeats then leave the
/// class out, whoever signed the last release that it knows.
fn is_forgetful_delegate(machine: &Machine, Ledger { state, trust, .. }: &Ledger, class: &ClassName) -> bool {
    let mut delegates = trust.root().release_keys.iter().filter(|listed| listed.delegates(class));
    state.restores.may_lack_release(class)
        && machine.keyring().is_ok_and(|keyring| delegates.any(|listed| keyring.get(listed.key).is_some()))
}

pub(crate) fn is_apart(machine: &Machine, Ledger { state, trust, .. }: &Ledger) -> bool {
    machine.stores.remote.is_none() && state.restores.may_lack_anything() && state.restores.shared_in == trust.epoch()
}

pub(crate) fn status(machine: &Machine, ledger: Ledger) -> Result<Status> {
    let mut classes = Vec::new();
    let mut versions: std::collections::BTreeMap<_, _> =
        ledger.classes.iter().map(|(class, verdict)| (class, verdict.newest.0.rank.version)).collect();
    versions.retain(|class, _| !void::is_made_up(&ledger, class));
    versions.extend(ledger.unsent.iter().map(|(class, version)| (class, *version)));
    let suspected = suspicion::suspected(&ledger, &machine.stores);
    for (class, version) in versions {
        let own = ledger.own(class).map(|(_, release)| release);
        let replaced = ledger.winner(class).filter(|_| ledger.standing(class) != Standing::Overtaken).or(own);
        classes.push(ClassReport {
            class: class.clone(),
            version,
            retires: ledger.classes.get(class).is_some_and(|verdict| verdict.newest.0.retires()),
            is_list: crate::lists::standing::is_list(&ledger, class),
            is_secret: crate::secrets::generation_so_far(&ledger, class).is_some(),
            is_small: own.is_some_and(|own| own.is_small),
            has_outgrown_small: own.is_some_and(|own| own.is_small && !own.has_small_forms()),
            own_version: own.map(|release| release.version),
            bundle_bytes: own.filter(|release| !release.retires).map(|release| release.len),
            general_bytes: replaced.filter(|release| !release.retires).map(|release| release.len),
            staged_bytes: replaced.and_then(|release| release.rollout.as_ref()).map(|staged| staged.len),
            urgent: ledger.own(class).is_some_and(|(entry, _)| entry.mark.is_urgent()),
            standing: match ledger.standing(class) {
                Standing::Current if lacks_payloads(machine, &ledger, class)? => Standing::Behind,
                Standing::Delegated if is_forgetful_delegate(machine, &ledger, class) => Standing::Unknown,
                standing => standing,
            },
            vouched: ledger.vouched(class).is_some(),
            lapsed: ledger.is_lapsed(class),
            suspected_theft: suspected.get(class).copied(),
            conflict: match conflict(&ledger, class).or_else(|| unlogged(&ledger, class)) {
                Some(_) if is_only_overheard(machine, &ledger, class) => None,
                conflict => conflict,
            },
            rollout: rollout(&ledger, class),
        });
    }
    let (restores, mut own) = (&ledger.state.restores, classes.iter().filter(|it| it.standing != Standing::Delegated));
    let is_restored =
        if classes.is_empty() { restores.may_lack_root() } else { own.any(|it| restores.may_lack_release(&it.class)) };
    let (epoch, stranded) = (ledger.trust.epoch(), ledger.state.twin_roots.stranded(&ledger.trust));
    let has_twin_roots = ledger.state.twins.contains(&epoch) || !stranded.is_empty();
    let stranded_epochs = stranded.iter().map(Trust::epoch).filter(|at| *at < epoch).collect();
    Ok(Status {
        is_restored,
        is_unheard: restores.is_unheard(),
        is_apart: is_apart(machine, &ledger),
        is_cut_off: machine.stores.is_cut_off,
        has_twin_roots,
        stranded_epochs,
        unmet_revocation: waiting::unmet(machine, &ledger),
        leftovers: void::leftovers(&ledger),
        trust: ledger.trust,
        classes,
    })
}

/// Only a directory is looked at, since each look at a shared store is billed. [`crate::Issuer::mend`] does that.
pub(crate) fn lacks_payloads(machine: &Machine, ledger: &Ledger, class: &ClassName) -> Result<bool> {
    let Some((entry, release)) = ledger.own(class).filter(|_| machine.stores.remote.is_none()) else {
        return Ok(false);
    };
    let shelf = Shelf::of_newest(&machine.stores, class, Some(entry));
    for spec in release.payloads() {
        let Some(name) = shelf.locate(&shelf::payload_names(spec)[0]) else { return Ok(true) };
        if !files::exists(&*machine.disk, &machine.paths.dir.join(name))? {
            return Ok(true);
        }
    }
    Ok(false)
}
