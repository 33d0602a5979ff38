//! What takes a retired class out of force in Open Policy Agent, which keeps its last bundle after a 404.
//!
//! An empty bundle that claims no roots is accepted beside any other, and has OPA drop the rules and all that lay under
//! the last bundle's roots. So it always comes first. The data of a bundle that claimed everything, as one without a
//! manifest does, goes only for another that claims it. So the next claims the keys that such bundles had, around the
//! roots of other classes. Then one claims everything, for keys that are not known, and the plain one is last. OPA's
//! `If-None-Match` says how far it has come, and OPA itself refuses a claim on what another bundle has.
//!
//! The claims would also remove what OPA was given by its own API, so they are left out for a class that is known always
//! to have named roots. An OPA that has just started gets them only until one has been through them, since until then it
//! may have loaded such a bundle from its disk.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use anyhow::Result;
use driftcast_core::ClassName;
use driftcast_store::locked;
use flate2::{Compression, write::GzEncoder};

use super::contents::{self, Keys};
use crate::files;

/// The ETags of the empty bundles, in their order.
const UNLOADED: &str = "unloaded";
const SWEPT: &str = "swept";
const CLEARED: &str = "cleared";
pub const RETIRED: &str = "retired";
/// How often each claim is offered for each OPA. One that goes on showing the ETag before it has refused it.
const OFFERS: u32 = 3;

/// What the bundles of a class that OPA may have loaded have claimed. It only ever rises.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Claimed {
    Unknown,
    Roots,
    Everything,
}

/// What `DATA/opa/CLASS` holds for [`Claimed::Roots`]. It is empty for everything, which needs no room on the disk.
const ROOTS: &[u8] = b"roots\n";
/// Ends the name of the file with the [`Keys`] of a class's bundles that claimed everything.
const KEYS: &str = "@keys";
/// Ends the name of an empty file that is there from when OPA is given such a bundle until it has been through the claims.
const UNSWEPT: &str = "@unswept";

#[derive(Clone)]
struct Class {
    claimed: Claimed,
    /// The hash of the bundle that was last noted.
    seen: Option<String>,
    /// Of the claim on its keys, and of that on everything.
    offers_left: [u32; 2],
    /// Its keys, until the disk has taken them.
    unsaved: Option<Keys>,
}

pub struct Claims {
    folder: PathBuf,
    known: Mutex<BTreeMap<ClassName, Class>>,
    saving: Mutex<()>,
}

impl Claims {
    pub fn new(data: &Path) -> Arc<Self> {
        Arc::new(Self { folder: folder(data), known: Mutex::default(), saving: Mutex::default() })
    }

    pub fn has_seen(&self, class: &ClassName, sha256: &str) -> bool {
        locked(&self.known).get(class).is_some_and(|known| known.seen.as_deref() == Some(sha256))
    }

    /// Reads the bundle in `path`. While OPA `holds_another`, this one's roots say nothing of what it has loaded.
    pub fn note(self: Arc<Self>, class: ClassName, sha256: String, path: &Path, holds_another: bool) -> Result<()> {
        let bundle = File::open(path)?;
        let claimed = match contents::roots(&bundle) {
            Ok(None) => Claimed::Everything,
            Ok(Some(_)) if !holds_another => Claimed::Roots,
            _ => Claimed::Unknown,
        };
        let has_risen = self.with(&class, |known| {
            let has_risen = claimed > known.claimed;
            if has_risen {
                known.claimed = claimed;
            }
            known.seen = (known.claimed != Claimed::Unknown).then_some(sha256);
            has_risen
        });
        let rootless = (claimed == Claimed::Everything).then_some(bundle);
        if has_risen || rootless.is_some() {
            // No reply waits for the keys, or for a write.
            std::thread::Builder::new().name("claims".into()).spawn(move || {
                if let Err(error) = self.save(&class, rootless) {
                    tracing::warn!("cannot note what the bundles of {class} claim in OPA: {error:#}");
                }
            })?;
        }
        Ok(())
    }

    /// The ETag and the roots of the next empty bundle, for an OPA that is `at` that step. It may read the disk.
    /// `others` are the other classes' active bundles.
    pub fn next(&self, class: &ClassName, at: Step, others: &[(ClassName, PathBuf)]) -> (&'static str, Vec<String>) {
        let offer = |left: &mut u32| left.checked_sub(1).map(|fewer| *left = fewer).is_some();
        let unswept = self.path(class, UNSWEPT);
        let may_have_data = at == Step::Loaded || at == Step::Unknown && unswept.exists();
        if may_have_data && self.with(class, |known| known.claimed != Claimed::Roots) {
            self.with(class, |known| known.offers_left = known.offers_left.map(|left| left.saturating_add(OFFERS)));
            return (UNLOADED, Vec::new());
        }
        if at == Step::Unloaded && self.with(class, |known| offer(&mut known.offers_left[0])) {
            let roots = self.leftovers(class, others);
            if !roots.is_empty() {
                return (SWEPT, roots);
            }
        }
        if matches!(at, Step::Unloaded | Step::Swept) && self.with(class, |known| offer(&mut known.offers_left[1])) {
            return (CLEARED, vec![String::new()]);
        }
        if !at.may_have_rules() && fs::remove_file(unswept).is_ok() {
            // A revival may bring the same bundle.
            self.with(class, |known| known.seen = None);
        }
        (RETIRED, Vec::new())
    }

    /// Roots that cover what the class's bundles may have left, and that OPA accepts beside the `others`.
    fn leftovers(&self, class: &ClassName, others: &[(ClassName, PathBuf)]) -> Vec<String> {
        let keys = self.keys(class);
        let is_opas = |class: &ClassName| locked(&self.known).contains_key(class) || self.path(class, "").exists();
        let others = others.iter().filter(|(class, _)| !keys.is_empty() && is_opas(class));
        let taken = others.filter_map(|(_, path)| contents::roots(&File::open(path).ok()?).ok()?).flatten();
        keys.roots_beside(taken.collect())
    }

    fn keys(&self, class: &ClassName) -> Keys {
        let saved = || serde_json::from_slice(&fs::read(self.path(class, KEYS)).ok()?).ok();
        self.with(class, |known| known.unsaved.clone()).or_else(saved).unwrap_or_default()
    }

    fn path(&self, class: &ClassName, ending: &str) -> PathBuf {
        self.folder.join(format!("{class}{ending}"))
    }

    fn with<T>(&self, class: &ClassName, change: impl FnOnce(&mut Class) -> T) -> T {
        let known = locked(&self.known).get(class).cloned();
        let first = known.unwrap_or_else(|| {
            let saved = fs::read(self.path(class, ""));
            let claimed =
                saved.map_or(Claimed::Unknown, |it| if it == ROOTS { Claimed::Roots } else { Claimed::Everything });
            // An OPA may have been half way when the daemon stopped.
            Class { claimed, seen: None, offers_left: [OFFERS; 2], unsaved: None }
        });
        change(locked(&self.known).entry(class.clone()).or_insert(first))
    }

    /// Adds the keys of a `rootless` bundle to those of the class.
    fn save(&self, class: &ClassName, rootless: Option<File>) -> Result<()> {
        let _saving = locked(&self.saving);
        let mark = || fs::create_dir_all(&self.folder).and_then(|()| File::create(self.path(class, UNSWEPT)));
        let marked = rootless.is_some().then(mark).transpose();
        let earlier = self.keys(class);
        let keys = rootless.map(|bundle| Keys::of(&bundle).after(&earlier)).filter(|keys| *keys != earlier);
        self.with(class, |known| known.unsaved = keys.or(known.unsaved.take()));
        let text = if self.with(class, |known| known.claimed == Claimed::Roots) { ROOTS } else { &[] };
        if fs::read(self.path(class, "")).ok().as_deref() != Some(text) {
            fs::create_dir_all(&self.folder)?;
            files::write(&self.path(class, ""), text.to_vec())?;
        }
        if let Some(keys) = self.with(class, |known| known.unsaved.clone()) {
            files::write(&self.path(class, KEYS), serde_json::to_vec(&keys)?)?;
            self.with(class, |known| known.unsaved = None);
        }
        Ok(marked.map(drop)?)
    }
}

/// How far an OPA has come with a retirement.
#[derive(Clone, Copy, PartialEq)]
pub enum Step {
    /// It has just started, and may have loaded a bundle from its disk.
    Unknown,
    Loaded,
    Unloaded,
    Swept,
    Clear,
}

impl Step {
    pub fn may_have_rules(self) -> bool {
        matches!(self, Self::Unknown | Self::Loaded)
    }

    pub fn of(holds_any: bool, holds: impl Fn(&str) -> bool) -> Self {
        if !holds_any {
            Self::Unknown
        } else if holds(CLEARED) || holds(RETIRED) {
            Self::Clear
        } else if holds(SWEPT) {
            Self::Swept
        } else if holds(UNLOADED) {
            Self::Unloaded
        } else {
            Self::Loaded
        }
    }
}

pub(super) fn folder(data: &Path) -> PathBuf {
    data.join("opa")
}

/// The classes that OPA is known to have had a bundle of.
pub fn claimed_classes(data: &Path) -> impl Iterator<Item = ClassName> {
    files::classes_in(&folder(data))
}

pub fn empty_bundle(roots: &[String]) -> io::Result<Vec<u8>> {
    let (manifest, mut header) =
        (serde_json::json!({"revision": "retired", "roots": roots}).to_string(), tar::Header::new_ustar());
    header.set_size(manifest.len() as u64);
    let mut archive = tar::Builder::new(GzEncoder::new(Vec::new(), Compression::fast()));
    archive.append_data(&mut header, ".manifest", manifest.as_bytes())?;
    archive.into_inner()?.finish()
}
