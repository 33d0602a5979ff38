//! Secret classes: the master key, the keys of devices, and evictions. `docs/secret-format.md` has the rules.

mod refusal;
mod survey;

use std::collections::BTreeSet;
use std::path::PathBuf;

use driftcast_format::secret::{DeviceKey, Evictions, GenerationId, MasterKey, Secrets, Serial, key_class};
use driftcast_format::statement::{Program, Release, RootBody};
use driftcast_format::{Bytes, ClassName, Timestamp, Version};
use driftcast_store::{Access, Wait};

pub use self::refusal::SecretRefusal;
use self::survey::{Survey, remember};
use crate::error::At;
use crate::history::Mark;
use crate::publish::guard::edits;
use crate::replica::ledger::{Ledger, is_delegated};
use crate::replica::machine::Machine;
use crate::replica::state::State;
use crate::replica::stores::Stores;
use crate::store::Store;
use crate::{
    Consent, Content, Decision, EditRefusal, Entropy, Issuer, IssuerError, Moment, Origin, Paths, Publication, Result,
    files, publish,
};

/// Where the master key is in the issuer's directory.
const MASTER_KEY: &str = "keys/master.key";
/// Each lost race is another machine's eviction.
pub(crate) const MOST_RACES: usize = 20;

/// What a machine's next decision has to do with secrets.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Secrecy {
    /// It is secret if its class is.
    #[default]
    AsBefore,
    /// It makes its class secret.
    Secret,
    /// The operator says that its class is public.
    Public,
    /// It is this module's own, for the key class.
    Keys,
}

/// Devices to cut off, and what the operator knows of earlier evictions that the issuer has lost.
#[derive(Clone, Debug, Default)]
pub struct Eviction {
    /// If there are none, the keys are only signed again.
    pub serials: BTreeSet<Serial>,
    /// The bundle of the key class from some device, whose evictions are kept too.
    pub keys: Option<Bytes>,
    /// The operator's word that no other serial has been evicted, whatever the fleet may have that cannot be read here.
    pub is_complete: bool,
}

/// A release of the key class.
#[derive(Clone, Debug)]
pub struct Keys {
    /// Every serial that it evicts.
    pub evicted: BTreeSet<Serial>,
    /// The release.
    pub publication: Publication,
}

impl Paths {
    /// The key from which every key of secret classes is derived.
    pub fn master_key(&self) -> PathBuf {
        self.dir.join(MASTER_KEY)
    }
}

impl Issuer {
    /// The same issuer, whose publications and new lists are secret. A class stays so without this. The fleet must have
    /// [begun](Self::begin_secrets).
    pub fn secretly(self) -> Self {
        Self(Machine { secrecy: Secrecy::Secret, ..self.0 })
    }

    /// The same issuer, with the operator's word that the class is public. A machine that is restored or cut off needs that,
    /// or [`Self::secretly`], for a class that it does not know.
    pub fn publicly(self) -> Self {
        Self(Machine { secrecy: Secrecy::Public, ..self.0 })
    }

    /// Makes the master key and publishes the key class, unless the fleet has that already. Returns whether it did.
    pub fn begin_secrets(&self, now: Timestamp, entropy: Entropy<'_>) -> Result<bool> {
        let (machine, ledger) = (&self.0, self.0.read()?);
        if !ledger.is_ended(&key_class()) {
            return Ok(false);
        }
        check_fleet(&ledger, &key_class())?;
        if machine.stores.is_cut_off || survey::is_deaf(machine, &ledger) {
            return Err(SecretRefusal::MayHaveBegun.into());
        }
        let dir = machine.paths.keys();
        let lock = machine.disk.lock(&dir, Wait::UntilFree).at(&dir)?;
        if !files::exists(&*machine.disk, &machine.paths.master_key())? {
            write_master(machine, &MasterKey::from_bytes(entropy()))?;
        }
        drop(lock);
        sign_keys(machine, &Eviction::default(), now).map(|_| true)
    }

    /// Whether the class is secret, by what this machine last saw.
    pub fn is_secret(&self, class: &ClassName) -> Result<bool> {
        Ok(generation_so_far(&self.0.verify(self.0.cached()?)?, class).is_some())
    }

    /// The key of the device with this serial. Nothing is recorded, and the same serial always gets the same key.
    pub fn device_key(&self, serial: Serial) -> Result<DeviceKey> {
        let master = master(&self.0)?;
        if self.evicted()?.contains(&serial) {
            return Err(SecretRefusal::Evicted(serial).into());
        }
        Ok(master.device_key(serial))
    }

    /// The serials that are evicted.
    pub fn evicted(&self) -> Result<BTreeSet<Serial>> {
        let survey = Survey::of(&self.0, &self.0.read()?, &master(&self.0)?, &Eviction::default())?;
        Ok(survey.evictions.serials().clone())
    }

    /// Publishes keys that the evicted devices cannot open. Whatever is published afterwards needs those keys.
    pub fn evict(&self, eviction: &Eviction, now: Timestamp) -> Result<Keys> {
        sign_keys(&self.0, eviction, now)
    }

    /// Starts again with a new master key and no eviction. No device can read what is published from then on, until it has
    /// a new key. The old master key is kept beside the new one.
    pub fn replace_master_key(&self, now: Timestamp, entropy: Entropy<'_>) -> Result<Keys> {
        let (machine, master) = (&self.0, MasterKey::from_bytes(entropy()));
        if machine.read()?.is_ended(&key_class()) {
            return Err(SecretRefusal::NotBegun.into());
        }
        if let Some(old) = machine.stores.local.get(MASTER_KEY)? {
            let path = machine.paths.master_key().with_added_extension(format!("replaced-{}", now.0));
            machine.disk.replace(&path, old, Access::Private).at(path)?;
        }
        write_master(machine, &master)?;
        let sign = |ledger: &Ledger| publish_keys(machine, ledger, &master, &Evictions::default(), true, now);
        until_not_overtaken(machine, sign)
    }
}

fn write_master(machine: &Machine, master: &MasterKey) -> Result<()> {
    let path = machine.paths.master_key();
    machine.disk.replace(&path, Bytes::copy_from_slice(master.to_text().as_bytes()), Access::Private).at(path)
}

fn master(machine: &Machine) -> Result<MasterKey> {
    let path = machine.paths.master_key();
    let Some(text) = machine.stores.local.get(MASTER_KEY)? else {
        let has_begun = !machine.verify(machine.cached()?)?.is_ended(&key_class());
        return Err(if has_begun { SecretRefusal::NoMasterKey(path) } else { SecretRefusal::NotBegun }.into());
    };
    Ok(MasterKey::parse(&text).map_err(|cause| SecretRefusal::BadMasterKey(path, cause))?)
}

/// What a machine can read. Without the master key, that is only public classes.
pub(crate) fn secrets(stores: &Stores) -> Secrets {
    let master = stores.local.get(MASTER_KEY).ok().flatten().and_then(|text| MasterKey::parse(&text).ok());
    master.map(Secrets::of_master).unwrap_or_default()
}

/// Fails if `release` is secret, and this machine has no master key to read it with.
pub(crate) fn check_readable(machine: &Machine, release: &Release) -> Result<()> {
    release.generation().map_or(Ok(()), |_| master(machine).map(drop))
}

/// Signs the keys again if two machines have evicted apart. Until then a device can read what only one of them has published.
pub(crate) fn join_rival_keys(machine: &Machine, now: Timestamp) -> Result<()> {
    let has_rivals = |state: &State| state.history(&key_class()).heads().len() > 1;
    if has_rivals(&machine.cached()?) && has_rivals(&machine.read()?.state) {
        sign_keys(machine, &Eviction::default(), now)?;
    }
    Ok(())
}

pub(crate) fn sign_keys(machine: &Machine, eviction: &Eviction, now: Timestamp) -> Result<Keys> {
    let master = master(machine)?;
    until_not_overtaken(machine, |ledger| {
        let mut evictions = Survey::of(machine, ledger, &master, eviction)?.evictions;
        evictions.evict(&eviction.serials, &master);
        publish_keys(machine, ledger, &master, &evictions, eviction.is_complete || eviction.keys.is_some(), now)
    })
}

fn until_not_overtaken(machine: &Machine, sign: impl Fn(&Ledger) -> Result<Keys>) -> Result<Keys> {
    let is_overtaken = |outcome: &Result<Keys>| {
        matches!(outcome, Err(IssuerError::Edit(EditRefusal::Changed { .. } | EditRefusal::Conflict { .. })))
    };
    let mut tries = std::iter::repeat_with(|| sign(&machine.read()?)).take(MOST_RACES);
    tries.find(|outcome| !is_overtaken(outcome)).unwrap_or(Err(SecretRefusal::KeysOutdated.into()))
}

/// It commits only if the key class is still as in `ledger`. With `overrule` it also replaces what was only overheard.
fn publish_keys(
    machine: &Machine,
    ledger: &Ledger,
    master: &MasterKey,
    evictions: &Evictions,
    overrule: bool,
    now: Timestamp,
) -> Result<Keys> {
    let (class, bundle) = (key_class(), Bytes::from(evictions.to_bundle(master)));
    remember(machine, &bundle);
    let mut sides = Vec::from_iter(edits::sides(ledger, &class).iter().map(|side| side.rank.version));
    sides.extend(sides.is_empty().then_some(Version::NONE));
    let consent = Consent { origin: Origin::Versions(sides), unheard: true, overrule, ..Consent::default() };
    let machine = &Machine { secrecy: Secrecy::Keys, consent, ..machine.clone() };
    let decision = Decision { content: Content::Bundle(bundle), urgent: true, now };
    let publication = publish::decide(machine, &publish::begin(machine, &class, Moment::now())?, &decision, &|_| ())?;
    Ok(Keys { evicted: evictions.serials().clone(), publication })
}

/// The generation of some release that has made `class` secret. A list's two classes are secret together.
pub(crate) fn generation_so_far(ledger: &Ledger, class: &ClassName) -> Option<GenerationId> {
    parts(class).find_map(|part| believed(ledger, &part).find_map(|release| release.secret))
}

fn parts(class: &ClassName) -> impl Iterator<Item = ClassName> {
    [Some(class.clone()), class.list_of()].into_iter().flatten()
}

/// The class's own release, and the others whose keys are not revoked.
fn believed<'a>(ledger: &'a Ledger, class: &'a ClassName) -> impl Iterator<Item = &'a Release> {
    let trusted = ledger.verified(class).filter(|release| ledger.trusts(class)(&Mark::from(&***release)));
    ledger.own(class).map(|(_, own)| own).into_iter().chain(trusted)
}

/// The generation that the release of `decision` names, or `None` if it is public.
pub(crate) fn generation_for(
    machine: &Machine,
    ledger: &Ledger,
    class: &ClassName,
    decision: &Decision,
) -> Result<Option<GenerationId>> {
    let so_far = generation_so_far(ledger, class);
    match decision.content {
        _ if machine.secrecy == Secrecy::Keys => return Ok(None),
        Content::Nothing | Content::EmptyForOpa(_) => return Ok(so_far),
        _ if machine.secrecy == Secrecy::Public => {
            return so_far.map_or(Ok(None), |_| Err(SecretRefusal::StaysSecret(class.clone()).into()));
        }
        _ if so_far.is_none() && machine.secrecy == Secrecy::AsBefore => {
            return refuse_unknown(machine, ledger, class).map(|()| None);
        }
        Content::Staged(..) | Content::Promotion(_) => return Err(SecretRefusal::Rollout(class.clone()).into()),
        Content::List(_) => {}
        _ if machine.stores.is_cut_off && !decision.urgent => return Err(SecretRefusal::CutOff(class.clone()).into()),
        _ => {}
    }
    so_far.map_or_else(|| check_fleet(ledger, class), |_| refuse_signers(ledger.trust.root(), class))?;
    let master = master(machine)?;
    let survey = Survey::of(machine, ledger, &master, &Eviction::default())?;
    if survey.is_published || machine.only_looks {
        Ok(Some(survey.evictions.generation(&master)))
    } else {
        Err(SecretRefusal::KeysOutdated.into())
    }
}

/// Fails if the fleet has secrets, and `class` may be one of them whose every release this machine lacks or cannot believe.
pub(crate) fn refuse_unknown(machine: &Machine, ledger: &Ledger, class: &ClassName) -> Result<()> {
    if machine.secrecy != Secrecy::AsBefore || generation_so_far(ledger, class).is_some() {
        return Ok(());
    }
    let seems_secret = parts(class).any(|part| ledger.verified(&part).any(|release| release.secret.is_some()));
    // A machine can retire a class without knowing that it is secret.
    if parts(class).any(|part| believed(ledger, &part).any(|release| !(release.retires && seems_secret))) {
        return Ok(());
    }
    let knows_keys = !ledger.is_ended(&key_class());
    let may_lack = machine.stores.is_cut_off || ledger.state.restores.may_lack_release(class);
    let is_unsure = if knows_keys { may_lack } else { machine.stores.local.get(MASTER_KEY)?.is_some() };
    if is_unsure || seems_secret { Err(SecretRefusal::Unknown(class.clone()).into()) } else { Ok(()) }
}

/// Fails if `class` is the key class, and the decision is not this module's.
pub(crate) fn refuse_key_class(machine: &Machine, class: &ClassName) -> Result<()> {
    if *class == key_class() && machine.secrecy != Secrecy::Keys { Err(SecretRefusal::Reserved.into()) } else { Ok(()) }
}

fn check_fleet(ledger: &Ledger, class: &ClassName) -> Result<()> {
    if ledger.trust.root().oldest_program < Program::V0_3 {
        return Err(IssuerError::NeedsNewerFleet { feature: "a secret class", needs: Program::V0_3 });
    }
    refuse_signers(ledger.trust.root(), class)
}

/// Fails if `root` gives the key class or a secret one to a delegate or a panel.
pub(crate) fn check_root(ledger: &Ledger, root: &RootBody) -> Result<()> {
    let secret = ledger.classes.keys().filter(|class| generation_so_far(ledger, class).is_some());
    secret.chain([&key_class()]).try_for_each(|class| refuse_signers(root, class))
}

fn refuse_signers(root: &RootBody, class: &ClassName) -> Result<()> {
    let signer = root.panel_of(class).map(|_| "approvers").or(is_delegated(root, class).then_some("a delegate"));
    signer.map_or(Ok(()), |signer| Err(SecretRefusal::OtherSigner(class.clone(), signer).into()))
}
