//! From a decision and its basis to a signed release, with its files saved.

use driftcast_format::statement::{Audience, Lineage, PublicKey, Release, ReleaseBody, Rollout};
use driftcast_format::{Bytes, ClassName, sha256};

use super::guard::edits;
use super::permit::{Intent, authorise};
use super::rollout::RolloutRefusal;
use super::small::{self, Size};
use super::{Basis, Content, Publication, check_size, earlier_bundle, refused};
use crate::build::stage::Stage;
use crate::build::{self, Built, Shelf as _, Site};
use crate::keys::Key;
use crate::replica::ledger::Ledger;
use crate::replica::line::Record;
use crate::replica::machine::Machine;
use crate::replica::shelf::Shelf;
use crate::replica::signing;
use crate::replica::state::Files;
use crate::{IssuerError, Result, SecretRefusal};

/// A release that waits for its commit, with its files saved.
pub(super) struct Draft {
    pub basis: Basis,
    pub publication: Publication,
    pub files: Files,
}

pub(super) fn sign_draft(
    machine: &Machine,
    ledger: &Ledger,
    class: &ClassName,
    basis: Basis,
    (content, intent): (&Content, Intent<'_>),
    key: &Key,
    progress: &dyn Fn(Stage),
) -> Result<Draft> {
    edits::refuse_reversal(machine, ledger, class, content)?;
    let shelf = Shelf::open(&machine.stores, &basis.trust, class, basis.entry.as_ref())?;
    let (body, bundles, built) = build(machine, &basis, &shelf, content, progress)?;
    let permit = authorise(machine, ledger, intent, &body)?;
    progress(Stage::Signing);
    let release = signing::sign(machine, &permit, &basis.trust, key)?;
    let shelf = shelf.with_all_of(&basis.trust, &basis.rivals)?;
    let (files, record) = (shelf.add(&body, &bundles, &built.added)?, record(machine, &body, &built, key.public()));
    let publication = Publication {
        release,
        record,
        follows: basis.follows.clone(),
        is_new: true,
        ends: basis.ends.clone(),
        trouble: None,
    };
    Ok(Draft { publication, basis, files })
}

pub(super) fn record(machine: &Machine, body: &ReleaseBody, built: &Built, key: PublicKey) -> Record {
    Record { memory: Some(built.memory), ..Record::new(body, built.patch_bytes, key, machine.name.as_deref()) }
}

/// The release, and its bundles as they are saved. With a rollout, the costs are the staged bundle's, and the added payloads are of both.
pub(super) fn build(
    machine: &Machine,
    basis: &Basis,
    shelf: &Shelf<'_>,
    content: &Content,
    progress: &dyn Fn(Stage),
) -> Result<(ReleaseBody, Vec<Bytes>, Built)> {
    let class = shelf.class;
    let has_class = match content {
        Content::Bundle(_) | Content::Staged(..) | Content::List(_) => true,
        Content::Earlier(_) | Content::Named(_) | Content::Promotion(_) | Content::General => basis.entry.is_some(),
        Content::Nothing | Content::EmptyForOpa(_) => basis.may_exist,
    };
    if !has_class {
        return Err(IssuerError::NoClass(class.clone()));
    }
    let (bundle, retires) = resolve(machine, shelf, content)?;
    let is_none_yet = !matches!(content, Content::Nothing | Content::EmptyForOpa(_))
        && shelf.releases.first().is_none_or(|present| present.lineage.is_none_yet);
    let first_staged = shelf.releases.first().map(|present| present.lineage.rollout_began(present.issued));
    let lineage = |retires: bool| match retires && is_none_yet {
        true => Lineage { is_none_yet, first_staged, ..basis.lineage.clone() },
        false => Lineage { is_none_yet: false, first_staged: None, ..basis.lineage.clone() },
    };
    let local = machine.stores.without_shared();
    let local = Shelf::open(&local, &basis.trust, class, basis.entry.as_ref());
    let content = if retires && matches!(content, Content::General) { &Content::Nothing } else { content };
    let mut opa = basis.opa.check([shelf, local.as_ref().unwrap_or(shelf)], content, &bundle)?;
    // The shelf also keeps an older revocation, whose checkpoint devices may have dropped.
    let recent = &shelf.releases[..shelf.releases.len().min(crate::KEPT_VERSIONS)];
    let recent = if basis.continues_log && !retires { recent } else { &[] };
    let size = small::size(machine, basis, shelf, content, &bundle)?;
    let is_small = size == Size::Small;
    let recent = &recent[..recent.iter().take_while(|it| !is_small || it.has_small_forms()).count()];
    let generation = basis.generation.filter(|_| !retires);
    if basis.generation.is_none() && shelf.releases.iter().any(|release| release.secret.is_some()) {
        return Err(SecretRefusal::WasSecret(class.clone()).into());
    }
    let cipher =
        shelf.cipher(class, generation).ok_or_else(|| SecretRefusal::NoMasterKey(machine.paths.master_key()))?;
    // A patch would save a fifth of the keys, and a device that has missed several would fetch one for each.
    let has_new_keys = recent.first().is_some_and(|last| last.is_keys() && last.sha256 != sha256(&bundle));
    let recent = if has_new_keys { &[] } else { recent };
    // A log is all secret or all public.
    let recent = &recent[..recent.iter().take_while(|it| it.secret.is_some() == generation.is_some()).count()];
    let Basis { restart_position, leaves_gap, .. } = *basis;
    let site = Site {
        recent,
        restart_position,
        leaves_gap,
        shelf,
        mtu: machine.mtu,
        now: basis.issued,
        is_list: matches!(content, Content::List(_)),
        is_small,
        oldest_program: basis.trust.root().oldest_program,
        cipher: &cipher,
    };
    let does_not_rebuild = || IssuerError::DoesNotRebuild(class.clone());
    let Some(terms) = basis.terms.clone() else {
        let built = build::build(&site, &bundle, progress);
        let mut built = shelf.check().and(built.ok_or_else(does_not_rebuild))?;
        built.delivery.is_small = size != Size::Any;
        let mut body = ReleaseBody { opa, ..body(basis, class, &bundle, retires, lineage(retires), &built) };
        (body.sha256, body.delivery.secret) = (cipher.hash(body.sha256), basis.generation);
        return Ok((body, vec![cipher.encrypt_checkpoint(bundle)], built));
    };
    let general = if basis.promotes { Content::Promotion(Audience::EVERYONE) } else { Content::General };
    let (general, retires) = resolve(machine, shelf, &general)?;
    let both = build::build_rollout(&site, &general, &bundle, progress);
    let [own, mut built] = shelf.check().and(both.ok_or_else(does_not_rebuild))?;
    let kept = shelf.releases.first().filter(|_| !basis.promotes);
    if let Some((opa, present)) = opa.as_mut().zip(kept.and_then(|it| it.opa.as_ref())) {
        opa.empty_bundle.clone_from(&present.empty_bundle);
    }
    let rollout =
        Rollout { terms, len: bundle.len() as u64, sha256: sha256(&bundle), delivery: built.delivery.clone() };
    let body = ReleaseBody {
        opa,
        rollout: Some(rollout.into()),
        ..body(basis, class, &general, retires, lineage(retires), &own)
    };
    built.added.extend(own.added);
    Ok((body, vec![general, bundle], built))
}

fn body(
    basis: &Basis,
    class: &ClassName,
    bundle: &Bytes,
    retires: bool,
    lineage: Lineage,
    built: &Built,
) -> ReleaseBody {
    ReleaseBody {
        class: class.clone(),
        version: basis.version,
        urgent: basis.urgent,
        issued: basis.issued,
        len: bundle.len() as u64,
        sha256: sha256(bundle),
        repeats: None,
        retires,
        lineage,
        opa: None,
        rollout: None,
        delivery: built.delivery.clone(),
    }
}

/// The bundle that a release of `content` has, and whether it retires the class.
pub(super) fn resolve(machine: &Machine, shelf: &Shelf<'_>, content: &Content) -> Result<(Bytes, bool)> {
    let present = shelf.releases.first();
    let kept = |release: Option<&Release>, which| {
        let bundle = release.and_then(|release| build::bundle_of(release, shelf));
        shelf.check().and(bundle.ok_or(RolloutRefusal::Lost(which)).map_err(refused(shelf.class)))
    };
    Ok(match content {
        Content::Promotion(_) => (kept(present.and_then(Release::staged), "staged")?, false),
        Content::General if present.is_some_and(|present| !present.retires) => (kept(present, "general")?, false),
        Content::Bundle(bundle) | Content::Staged(bundle, _) => (check_size(bundle).map(|()| bundle.clone())?, false),
        Content::List(part) => (check_size(&part.file).map(|()| part.file.clone())?, false),
        Content::Earlier(version) => (earlier_bundle(machine, shelf, &(*version).into())?, false),
        Content::Named(name) => (earlier_bundle(machine, shelf, name)?, false),
        Content::Nothing | Content::EmptyForOpa(_) | Content::General => (Bytes::new(), true),
    })
}
