//! Signing with the online keys: releases, winners that must be signed again, and heartbeats.

use driftcast_format::statement::{
    HeartbeatBody, Lineage, Listing, Nonce, Release, ReleaseBody, RootBody, Statement, Trust, Unstamped,
};
use driftcast_format::{ClassName, MAX_CLASSES, Timestamp, Version};

use super::attestation::LineKind;
use super::attester::Attester;
use super::ledger::Ledger;
use super::line::Record;
use super::machine::Machine;
use super::roll_call::{self, Call, Caller};
use super::state::{Entry, Files, State};
use super::{authorship, proof, shortcuts};
use crate::history::{Mark, Source};
use crate::keys::Key;
use crate::publish::permit::{self, Intent, Permit, authorise};
use crate::stamp::stamp;
use crate::{IssuerError, Result};

pub(crate) fn release_key(machine: &Machine, trust: &Trust, class: &ClassName) -> Result<Key> {
    let root = trust.root();
    if let Some((.., panel)) = root.panel_of(class) {
        return Err(IssuerError::NeedsApproval { class: class.clone(), threshold: panel.threshold });
    }
    if !root.release_keys.iter().any(|listed| listed.allows(class)) {
        return Err(IssuerError::UnlistedClass(class.clone()));
    }
    let keyring = machine.keyring()?;
    let mut allowed = root.release_keys.iter().filter(|listed| listed.allows(class));
    allowed.find_map(|listed| keyring.get(listed.key).cloned()).ok_or_else(|| IssuerError::NoKey {
        dir: machine.paths.keys(),
        what: format!("the class {class}"),
        epoch: root.epoch,
    })
}

/// The key for a line of the log that has no release: the issuer's own, or else a delegate's.
pub(crate) fn attesting_key(machine: &Machine, root: &RootBody) -> Result<Key> {
    let keyring = machine.keyring()?;
    let no_key = || IssuerError::NoKey { dir: machine.paths.keys(), what: "releases".into(), epoch: root.epoch };
    root.release_keys.iter().find_map(|listed| keyring.get(listed.key).cloned()).ok_or_else(no_key)
}

pub(crate) fn sign(machine: &Machine, permit: &Permit<'_>, trust: &Trust, key: &Key) -> Result<Release> {
    let statement = stamp(Unstamped::release(permit.body(), trust, key, machine.mtu)?, trust.root().stamp_bits)?;
    Ok(trust.verify_release(&statement)?)
}

/// Signs bundles again that the log has already. It keeps its releases for a transaction that has to start again.
pub(crate) struct Repeater<'a> {
    machine: &'a Machine,
    signed: Vec<Release>,
    attester: Attester<'a>,
    /// During a rotation, how many lines wait for its one signature.
    unsigned_lines: Option<usize>,
}

impl<'a> Repeater<'a> {
    pub fn new(machine: &'a Machine) -> Self {
        Self { machine, signed: Vec::new(), attester: Attester::new(machine, true), unsigned_lines: None }
    }

    /// Logs the newest root of `trust`. [`Self::end_rotation`] must follow its repeats.
    pub fn begin_rotation(&mut self, state: &mut State, trust: &Trust, kind: LineKind) {
        self.attester.add_root(state, trust, kind);
        self.unsigned_lines = Some(1);
    }

    /// A root needs no online key by itself, so one that cannot sign now costs the root only its line.
    pub fn end_rotation(&mut self, state: &mut State, trust: &Trust) -> Result<()> {
        let Some(count) = self.unsigned_lines.take() else { return Ok(()) };
        let key = attesting_key(self.machine, trust.root());
        match key.and_then(|key| self.attester.sign(state, trust, &key, count)) {
            Err(error) if count == 1 => {
                tracing::warn!("the log gets no line for the new root: {error}");
                state.log.remove_last();
                Ok(())
            }
            signed => signed,
        }
    }

    /// Signs `body`, and enters it in `state` with the files of the release that it was made from.
    pub fn repeat(
        &mut self,
        state: &mut State,
        trust: &Trust,
        (ledger, intent): (&Ledger, Intent<'_>),
        body: &ReleaseBody,
        files: &Files,
    ) -> Result<Record> {
        let (release, record) = self.sign_and_log(state, trust, (ledger, intent), body)?;
        state.classes.entry(body.class.clone()).or_default().add(Entry::new(&release, files.clone()), Source::Log);
        Ok(record)
    }

    fn sign_and_log(
        &mut self,
        state: &mut State,
        trust: &Trust,
        (ledger, intent): (&Ledger, Intent<'_>),
        body: &ReleaseBody,
    ) -> Result<(Release, Record)> {
        let key = release_key(self.machine, trust, &body.class)?;
        let lineage = Lineage { is_attested: true, ..body.lineage.clone() };
        let body = &ReleaseBody { lineage, ..body.clone() };
        let permit = authorise(self.machine, ledger, intent, body)?;
        let release = match self.signed.iter().find(|release| ***release == *body) {
            Some(release) => release.clone(),
            None => sign(self.machine, &permit, trust, &key).inspect(|release| self.signed.push(release.clone()))?,
        };
        let record =
            Record { resigned: true, ..Record::new(body, Some(0), key.public(), self.machine.name.as_deref()) };
        self.attester.add_release(state, trust, LineKind::Repeat, record.clone(), &release);
        match &mut self.unsigned_lines {
            Some(count) => *count += 1,
            None => self.attester.sign(state, trust, &key, 1)?,
        }
        Ok((release, record))
    }

    /// Signs each winner again that devices would refuse as it is. One whose key is elsewhere is left to that machine.
    pub fn renew(&mut self, state: &mut State) -> Result<Vec<Record>> {
        let (ledger, mut records) = (self.machine.verify(state.clone())?, Vec::new());
        for class in ledger.classes.keys() {
            let renewal = proof::renewal(&self.machine.stores, &ledger, class);
            let Some((renewal, (entry, own))) = renewal.zip(ledger.own(class)) else { continue };
            // Neither side of a list's conflict is right. Its signer replaces both.
            if own.is_list && ledger.trust.upholds(own) {
                continue;
            }
            if !ledger.trust.upholds(own) && !authorship::may_carry(self.machine, &ledger.trust, own) {
                continue;
            }
            let Mark { rank, lineage, .. } = renewal;
            let mut lineage = Lineage { replaces: lineage.replaces, restates: lineage.restates, ..own.lineage.clone() };
            if rank.decision.epoch() > own.decision().epoch() {
                // Devices would otherwise take it for the operator's word against every revocation under an earlier root.
                lineage.revoked_before = lineage.revoked_before.or(permit::nothing_revoked(rank.urgent, rank.decision));
            }
            let stripe = self.machine.stripe(state);
            let Some(lowest) = stripe.from(rank.version) else { continue };
            // The shortcut takes the lower version, so that its holders go on to the winner.
            let next = stripe.from(Version(lowest.0 + 1)).filter(|next| next.epoch() == lowest.epoch());
            let shortcut = next
                .filter(|_| !ledger.trust.upholds(own))
                .and_then(|_| shortcuts::to_carry(&self.machine.stores, &ledger, entry, own));
            let version = next.filter(|_| shortcut.is_some()).unwrap_or(lowest);
            let repeats = Some(rank.decision).filter(|decision| *decision != version);
            let body = ReleaseBody { version, urgent: rank.urgent, repeats, lineage, ..(**own).clone() };
            let mut sign_both = || {
                if let Some(shortcut) = &shortcut {
                    records.push(self.repeat_shortcut(state, &ledger, shortcut, (lowest, version))?);
                }
                self.repeat(state, &ledger.trust, (&ledger, Intent::Renewal(own)), &body, &entry.files)
            };
            match sign_both() {
                Err(IssuerError::NoKey { .. } | IssuerError::NeedsApproval { .. } | IssuerError::UnlistedClass(_)) => {}
                record => records.push(record?),
            }
        }
        Ok(records)
    }

    /// It keeps its decision, so a device that has had any later one refuses it.
    fn repeat_shortcut(
        &mut self,
        state: &mut State,
        ledger: &Ledger,
        old: &Release,
        (version, successor): (Version, Version),
    ) -> Result<Record> {
        // They are neighbours in one stripe, whose period fits a byte.
        let versions_skipped = (successor.0 - version.0 - 1) as u8;
        let lineage = Lineage { is_superseded: true, versions_skipped, ..old.lineage.clone() };
        let body = ReleaseBody { version, repeats: Some(old.decision()), lineage, ..(**old).clone() };
        let (release, record) = self.sign_and_log(state, &ledger.trust, (ledger, Intent::Renewal(old)), &body)?;
        state.shortcuts.insert(&release);
        Ok(record)
    }
}

/// [`Machine::ledger`], with every winner in a form that devices take. A failure to sign one shows as a conflict.
pub(crate) fn renewed_ledger(machine: &Machine) -> Result<Ledger> {
    let (ledger, mut repeater) = (machine.ledger()?, Repeater::new(machine));
    let is_due = ledger.classes.keys().any(|class| ledger.claimed_renewal(class).is_some());
    if is_due && machine.transact(|state| repeater.renew(state)).is_ok() { machine.ledger() } else { Ok(ledger) }
}

pub(crate) fn heartbeat(machine: &Machine, caller: &mut Caller, now: Timestamp) -> Result<Statement> {
    answering_heartbeat(machine, caller, now, None)
}

/// The `nonce` must have been heard before the call, since the heartbeat says what was newest after that.
pub(crate) fn answering_heartbeat(
    machine: &Machine,
    caller: &mut Caller,
    now: Timestamp,
    nonce: Option<Nonce>,
) -> Result<Statement> {
    let mut last = None;
    let (ledger, body, key) = roll_call::vouch(machine, caller, now, |now| {
        machine.note(|state| {
            let now = machine.store_time().map_or(now, |latest| now.min(latest));
            let draft = draft_heartbeat(machine, state, now, last.take())?;
            last = Some(draft.1.clone());
            Ok((Call::of(machine, state, now), draft))
        })
    })?;
    let is_shared = machine.stores.remote.is_some();
    let signed = Unstamped::issuers_heartbeat(&body, is_shared, nonce, &ledger.trust, &key, machine.mtu)?;
    stamp(signed, ledger.trust.root().stamp_bits)
}

/// `last` is the draft of an attempt whose write may have been made.
fn draft_heartbeat(
    machine: &Machine,
    state: &mut State,
    now: Timestamp,
    last: Option<HeartbeatBody>,
) -> Result<(Ledger, HeartbeatBody, Key)> {
    let ledger = machine.verify(state.clone())?;
    let epoch = ledger.trust.epoch();
    let no_key = || IssuerError::NoKey { dir: machine.paths.keys(), what: "heartbeats".into(), epoch };
    let key = machine.keyring()?.get(ledger.trust.root().heartbeat_key).ok_or_else(no_key)?.clone();
    let vouched = ledger.classes.keys().filter_map(|class| ledger.vouched(class));
    let mut newest: Vec<_> = vouched.map(|release| Listing::of(release)).take(MAX_CLASSES).collect();
    if machine.stores.is_cut_off || (newest.is_empty() && state.restores.may_lack_anything()) {
        return Err(IssuerError::NothingToConfirm);
    }
    newest.extend(ledger.delegated_bounds().take(MAX_CLASSES - newest.len()));
    let used = if state.heartbeat.epoch() == epoch { state.heartbeat.counter() } else { 0 };
    let is_committed = |last: &HeartbeatBody| (last.counter, last.counter.epoch()) == (state.heartbeat, epoch);
    let counter = match last.filter(|last| is_committed(last) && last.newest == newest) {
        Some(last) => last.counter,
        None => Version::new(epoch, now.0.max(used + 1)),
    };
    state.heartbeat = counter;
    Ok((ledger, HeartbeatBody { counter, time: now, newest }, key))
}
