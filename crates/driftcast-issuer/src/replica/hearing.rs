//! How statements that were signed elsewhere join the state: from the fleet, or from a trust file.

use driftcast_format::statement::{
    DecisionId, HeartbeatBody, Release, ReleaseBody, ReleaseKey, Statement, Trust, TrustFile,
};
use driftcast_format::{ClassName, Version};

use super::ledger::Ledger;
use super::line::{Line, Record};
use super::machine::Machine;
use super::state::{Class, Entry, Files, Signed, State, signed_roots};
use super::{strays, suspicion, void};
use crate::history::{Mark, Source};
use crate::keys::Keyring;
use crate::{IssuerError, Paths, Result};

/// Loads the machine's keys, which few reads of the state need.
type Keys<'a> = &'a dyn Fn() -> Result<Keyring>;

/// Takes in what a node of this fleet has verified.
pub(crate) fn learn_from_fleet(
    machine: &Machine,
    state: &mut State,
    trust: &Trust,
    releases: &[Release],
    heartbeat: Option<&HeartbeatBody>,
) -> Result<()> {
    state.heartbeat = heartbeat.map_or(state.heartbeat, |heartbeat| heartbeat.counter.max(state.heartbeat));
    state.suspicions.overheard_roots.extend(state.roots.len() as u32 + 1..=trust.epoch());
    state.extend_roots(&signed_roots(trust)).ok_or(IssuerError::OtherFleet(machine.paths.relay().data))?;
    // The node may not have been given the latest roots yet, and the decisions under them count all the same.
    let later = (state.roots.len() > trust.roots().len()).then(|| machine.trust_of(state)).transpose()?;
    let latest = later.as_ref().filter(|later| later.continues(trust)).unwrap_or(trust);
    let mut has_raised = false;
    for release in releases.iter().filter(|release| release.version.epoch() <= trust.epoch()) {
        state.classes.get_mut(&release.class).into_iter().for_each(|class| strays::note_late(class, latest, release));
        let (history, mark) = (state.history(&release.class), Mark::from(&**release));
        let (is_upheld, is_revoked) = (trust.upholds(release), void::is_revoked(state, trust, release));
        let is_spent = || {
            void::is_retired_invention(history)
                && !Ledger::new(state.clone(), trust.clone()).classes.contains_key(&release.class)
        };
        let is_delegates = trust.signer_of(release).is_some_and(|key| key.is_delegated());
        // A root does not say whether it revoked the keys before it, so a rebuilt issuer must allow for that.
        let mut overheard = state.suspicions.overheard_roots.difference(&state.rotations);
        let may_be_revoked =
            !is_delegates && state.restores.may_lack_anything() && overheard.any(|at| *at > release.version.epoch());
        if !is_upheld && (is_revoked || may_be_revoked) && (history.is_empty_or_ended_by_stranger() || is_spent()) {
            let may_be_own = !is_revoked && history.marks.is_empty();
            if !release.retires || release.rollout.is_some() {
                state.suspicions.note_leftover(&release.class);
            }
            if may_be_own {
                state.suspicions.put_aside(release.class.clone(), Signed(release.statement().clone()));
            }
            continue;
        }
        // Only a delegate or a restore explains a class that the issuer never knew, and a replaced key must not make one up.
        // But a copy of the issuer may have revoked something in it, which the class's first routine release would undo.
        if history.marks.is_empty()
            && !is_upheld
            && !is_delegates
            && !state.restores.may_lack_anything()
            && (mark.urgent() == Version::NONE || is_delegates_log(state, trust, &machine.keyring()?))
        {
            continue;
        }
        let known = history.marks.get(&mark).copied();
        if matches!(known, Some(Source::Log | Source::Forgotten)) {
            if known == Some(Source::Log) && is_upheld && may_have_other_rollout(state, release, &mark) {
                has_raised |= trust.signer_of(release).is_some_and(|key| state.suspicions.raise(release, key.key));
            }
            continue;
        }
        let is_news = !history.knows(&mark);
        if !is_news && state.shortcuts.has(release) {
            continue;
        }
        let is_above_all = history.marks.last_key_value().is_some_and(|(it, _)| it.rank.version < release.version);
        // A spare of format 1 records only the version of what it has signed.
        let is_in_spare = history
            .marks
            .iter()
            .any(|(it, source)| it.is_hashless() && it.rank.version == release.version && *source == Source::Forgotten);
        let keyring = machine.keyring()?;
        let source = match own_key(state, trust, release, &keyring) {
            // A delegate cannot tell a revocation from a rotation, and a replaced key must not take its class from it.
            None if !is_upheld && is_above_all && is_delegates_log(state, trust, &keyring) => continue,
            None => Source::Colleague,
            Some(_) if is_in_spare => Source::Forgotten,
            Some(key) if known != Some(Source::Stranger) && may_be_forgotten(machine, state, release, key) => {
                Source::Forgotten
            }
            Some(key) => {
                // Also if later decisions hide it, since the key is stolen all the same.
                has_raised |= is_upheld && state.suspicions.raise(release, key.key);
                Source::Stranger
            }
        };
        if !is_news || void::is_moot(state, latest, release, source) {
            continue;
        }
        if source == Source::Forgotten && is_upheld && is_late(state, release) {
            state.suspicions.late_classes.insert(release.class.clone());
        }
        let hidden = hidden_since_restore(state, release).filter(|_| source == Source::Forgotten);
        add(state, latest, release, source);
        state.classes.entry(release.class.clone()).or_default().history.note_strays(hidden.as_ref().map(Mark::id));
    }
    if has_raised {
        suspicion::review(state, &machine.trust_of(state)?, &machine.stores);
    }
    Ok(())
}

/// A mark says nothing of a rollout, so unless the state has the very statement, only the log can vouch for one.
fn may_have_other_rollout(state: &State, release: &Release, mark: &Mark) -> bool {
    let entry = state.classes.get(&release.class).and_then(|class| class.entry(mark));
    release.rollout.is_some() && entry.is_none_or(|entry| entry.release.0 != *release.statement())
}

/// Takes in that the heartbeats of an `epoch` come from a shared store. Only a restore explains why an issuer does not
/// know of that, so a stolen heartbeat key cannot stop any other. A delegate need not share the issuer's store.
pub(crate) fn learn_of_store(machine: &Machine, state: &mut State, epoch: u32) -> Result<()> {
    let (trust, keyring) = (machine.trust_of(state)?, machine.keyring()?);
    let held = || trust.root().release_keys.iter().filter(|listed| keyring.get(listed.key).is_some());
    let is_delegate = held().next().is_some() && held().all(|listed| listed.is_delegated());
    if state.restores.may_lack_anything() && !is_delegate {
        state.restores.shared_in = state.restores.shared_in.max(epoch);
    }
    Ok(())
}

/// Takes in a root that some devices hold in place of one of this issuer's.
pub(crate) fn learn_of_twin(state: &mut State, root: &Statement) {
    state.twins.insert(root.head().version.epoch());
    state.twin_roots.note(Signed(root.clone()));
}

/// Whether the operator has already gone back to publishing since the restore that could explain a release.
fn is_late(state: &State, release: &Release) -> bool {
    let restores = &state.restores;
    restores.may_lack_release(&release.class) && restores.published.keys().any(|it| !restores.may_lack_release(it))
}

/// Whether this issuer may have signed a release that its log lacks.
fn may_be_forgotten(machine: &Machine, state: &State, release: &Release, key: &ReleaseKey) -> bool {
    let (restores, history, epoch) = (&state.restores, state.history(&release.class), release.version.epoch());
    let is_delegated = key.is_delegated();
    // Each rotation makes the issuer a new key.
    let is_key_from_after_restores = !is_delegated
        && epoch as usize == state.roots.len()
        && state.rotations.contains(&epoch)
        && !restores.may_lack_root();
    let is_from_before_joining = is_delegated && state.suspicions.joined.is_some_and(|at| release.issued <= at);
    // What the issuer has forgotten cannot know of anything that it has signed since.
    let knows_own = history.last_logged().is_some()
        && history.is_replaced_by(&Mark::from(&**release))
        && hidden_since_restore(state, release).is_none();
    !is_key_from_after_restores
        && (restores.may_lack_release(&release.class)
            || ((restores.may_lack_anything() || is_from_before_joining)
                && !knows_own
                && !follows_restores(machine, state, release)))
}

/// Whether a release names a decision that was logged after the last restore, or hands on that one's blind spot.
fn follows_restores(machine: &Machine, state: &State, release: &Release) -> bool {
    let mark = Mark::from(&**release);
    let is_followed = |line: &Line| {
        let Record { class, version, sha256, resigned, .. } = &line.record;
        let id = DecisionId { version: *version, content: [sha256[0], sha256[1]] };
        (*class == release.class && !resigned)
            && line.attestation.as_ref().is_some_and(|it| it.restores as usize == state.restores.found.len())
            && (mark.parents().any(|parent| *parent == id)
                || release
                    .lineage
                    .blind_spots
                    .iter()
                    .any(|spot| spot.before == *version && *version < mark.id().version))
    };
    state.log.recent_lines().iter().any(is_followed)
        || state.log.read_pages(&machine.stores).iter().flatten().flatten().flatten().any(is_followed)
}

/// The log's decision since a restore, if a release passes for its heir only by a gap, as one does that a fast clock
/// signed before the restore. A true heir would hand on the restore's blind spot.
fn hidden_since_restore(state: &State, release: &Release) -> Option<Mark> {
    let class = state.classes.get(&release.class).filter(|_| !state.restores.may_lack_release(&release.class))?;
    let (own, mark) = (class.history.last_logged()?, Mark::from(&**release));
    let latest_spot = |body: &ReleaseBody| body.lineage.blind_spots.iter().map(|spot| spot.before).max();
    let restored = latest_spot(&ReleaseBody::unverified(&class.entry(&own)?.release.0).ok()?)?;
    let is_apart = restored.epoch() == release.version.epoch()
        && latest_spot(release) < Some(restored)
        && !mark.place().includes(&own.place());
    let is_head = class.history.heads().iter().any(|head| head.id() == own.id());
    (is_apart && is_head && class.history.is_replaced_by(&mark)).then_some(own)
}

/// An issuer wrote the file, so no thief is suspected of what it lists.
pub(crate) fn learn_from_file(state: &mut State, file: &TrustFile, keys: Keys<'_>, paths: &Paths) -> Result<()> {
    state.extend_roots(&signed_roots(&file.trust)).ok_or(IssuerError::OtherFleet(paths.trust()))?;
    // The file does not say whether the operator overruled.
    state.plain_revocations.extend(file.revocations.iter().filter(|epoch| !state.revocations.contains(epoch)));
    state.revocations.extend(&file.revocations);
    for release in &file.newest {
        if !state.history(&release.class).knows(&Mark::from(&**release)) {
            let is_own = own_key(state, &file.trust, release, &keys()?).is_some();
            add(state, &file.trust, release, if is_own { Source::Forgotten } else { Source::Colleague });
        }
    }
    Ok(())
}

/// The release that was [set aside](suspicion::Suspicions::put_aside), while its class has no history.
pub(crate) fn set_aside(Ledger { state, trust, .. }: &Ledger, class: &ClassName) -> Option<Release> {
    let signed = state.suspicions.set_aside.get(class).filter(|_| state.history(class).marks.is_empty())?;
    trust.verify_release(&signed.0).ok().filter(|release| release.class == *class && !trust.upholds(release))
}

pub(crate) fn add(state: &mut State, trust: &Trust, release: &Release, source: Source) {
    let class = state.classes.entry(release.class.clone()).or_default();
    let (entry, mut heard) = (Entry::new(release, Files::new()), Class::default());
    heard.add(entry.clone(), source);
    strays::note_hidden(class, &heard, || Some(trust.clone()));
    class.add(entry, source);
}

/// The key that signed a release, if all that it signs belongs in this state's log.
fn own_key<'a>(state: &State, trust: &'a Trust, release: &Release, keyring: &Keyring) -> Option<&'a ReleaseKey> {
    let is_own = |key: &&ReleaseKey| {
        keyring.get(key.key).is_some() || (!key.is_delegated() && !is_delegates_log(state, trust, keyring))
    };
    trust.signer_of(release).filter(is_own)
}

/// A delegate that has joined the issuer's store keeps the issuer's log, and not one of its own.
pub(crate) fn is_delegates_log(state: &State, trust: &Trust, keyring: &Keyring) -> bool {
    let listed = || (1..=trust.epoch()).filter_map(|epoch| trust.root_at(epoch).ok()).flat_map(|it| &it.release_keys);
    let is_held = |listed: &ReleaseKey| keyring.get(listed.key).is_some();
    let is_logged = |listed: &ReleaseKey| {
        let key = Some(hex::encode(listed.key.0));
        state.log.recent().any(|record| record.key == key)
    };
    listed().any(is_held)
        && state.rotations.is_empty()
        && !listed().any(|listed| !listed.is_delegated() && (is_held(listed) || is_logged(listed)))
}
