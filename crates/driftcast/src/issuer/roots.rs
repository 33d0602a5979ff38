//! `issuer rotate`, `revoke`, `sign` and `accept`: the way from one root to the next.

use std::io::{Write, stdout};
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use clap::Args;
use driftcast_core::ClassName;
use driftcast_core::secret::KEY_CLASS;
use driftcast_core::statement::{Program, PublicKey, ReleaseKey, RootBody};
use driftcast_issuer::approval::lock_file;
use driftcast_issuer::{
    Candidate, Change, DecisionName, EpochNote, Fate, Issuer, IssuerError, Proposal, Revocation, Rotation, keys,
};
use driftcast_store::RealDisk;

use super::approvers::panel_key;
use super::status::{KEYS_REMEDY, LIST_REMEDY, describe_decision, describe_root, describe_stranded};
use super::{
    CustodyArgs, IssuerDir, LOST_OUTPUT, NoteArgs, Reach, class_list, entropy, list, now, public_key, read_keys,
};

#[derive(Debug, Args)]
pub struct RotateArgs {
    #[command(flatten)]
    place: IssuerDir,

    /// A secret root key to sign with, besides any in ISSUER/keys; may be repeated
    #[arg(long, value_name = "FILE")]
    key: Vec<PathBuf>,

    /// Add a root key; may be repeated
    #[arg(long, value_name = "PUBLIC_KEY", value_parser = public_key)]
    add_root_key: Vec<PublicKey>,

    /// Let another key sign some classes and no others; may be repeated
    #[arg(long, value_name = "PUBLIC_KEY=CLASS,...", value_parser = delegation)]
    delegate: Vec<ReleaseKey>,

    /// Let only the approvers in a panel's file sign some classes; may be repeated
    #[arg(long, value_name = "FILE=CLASS,...", value_parser = panel_key)]
    panel: Vec<ReleaseKey>,

    /// In a fleet that has had a panel, let the release key sign these classes too
    #[arg(long, value_name = "CLASS,...", value_delimiter = ',')]
    allow_class: Vec<ClassName>,

    /// Let the release key sign every class again, once no panel is left
    #[arg(long)]
    allow_all_classes: bool,

    /// Drop a root key, a delegated key or a panel's key; may be repeated
    #[arg(long, value_name = "PUBLIC_KEY", value_parser = public_key)]
    remove: Vec<PublicKey>,

    /// Change how many root keys must sign each root
    #[arg(long, value_name = "COUNT")]
    new_threshold: Option<u8>,

    /// Change the proof of work on each statement
    #[arg(long, value_name = "BITS")]
    new_stamp_bits: Option<u8>,

    /// State the oldest Driftcast that any device or issuer machine runs, which allows the features that it can read
    #[arg(long, value_name = "VERSION")]
    oldest_program: Option<Program>,

    /// Go on although this issuer was restored, and no root key's note shows the last epoch; no device may show a later one
    #[arg(long)]
    unheard: bool,

    /// Give up the devices that hold a twin root, and do without the signatures that theirs asks for
    #[arg(long)]
    abandon_twin: bool,

    #[command(flatten)]
    custody: CustodyArgs,

    #[command(flatten)]
    note: NoteArgs,
}

impl RotateArgs {
    pub fn run(self) -> Result<()> {
        let issuer = self.note.on(&self.place.open()?);
        self.conclude(&issuer, &self.propose(&issuer, None, &self.remove)?, "the keys have not changed")
    }

    fn propose(&self, issuer: &Issuer, revocation: Option<&Revocation>, remove: &[PublicKey]) -> Result<Proposal> {
        let (keys, trust) = (read_keys(&self.key)?, issuer.trust()?);
        let roots: Vec<_> = issuer.stranded()?.into_iter().chain([trust.clone()]).collect();
        for (path, key) in self.key.iter().zip(keys.iter().map(PublicKey::from)) {
            let is_root = roots.iter().any(|it| it.root().root_keys.contains(&key)) || self.add_root_key.contains(&key);
            let path = keys::shown(path);
            ensure!(is_root, "{path} is not one of the old or new root keys; `issuer status` lists them");
        }
        let mut notes = read_notes(&self.key, Some(&issuer.paths().dir))?;
        let change = Change {
            revocation: revocation.cloned(),
            notes: notes.clone(),
            unheard: self.unheard,
            abandon_twins: self.abandon_twin,
            custody: self.custody.clone().chosen(),
            remove: remove.into(),
            delegate: [&self.delegate[..], &self.panel].concat(),
            allow_classes: self.allow_class.clone(),
            allow_all_classes: self.allow_all_classes,
            add_root_keys: self.add_root_key.clone(),
            threshold: self.new_threshold,
            stamp_bits: self.new_stamp_bits,
            oldest_program: self.oldest_program,
        };
        let is_unprotected = change.custody.is_none() && !issuer.has_online_key(&change)?;
        let proposal = issuer.propose(&change, &keys, now(), &mut entropy)?;
        if is_unprotected {
            eprintln!(
                "note: no earlier online key is here, so the new keys are plain files. To protect them, rotate with \
                 --passphrase or --token"
            );
        }
        if issuer.status().is_ok_and(|status| status.is_restored) {
            let epoch = proposal.body().epoch;
            eprintln!("warning: this issuer was restored. If a device has epoch {epoch} already, rotate once more");
        }
        write_notes(&mut notes, &proposal);
        Ok(proposal)
    }

    fn conclude(&self, issuer: &Issuer, proposal: &Proposal, otherwise: &str) -> Result<()> {
        if proposal.is_sealed() {
            return accept(issuer, proposal, self.unheard);
        }
        ask_for_signatures(proposal, &issuer.paths().proposal())?;
        if self.key.is_empty() && proposal.old()?.is_some_and(|old| old.root().threshold == 1) {
            eprintln!("note: if the root key is at hand, run this again with --key FILE instead");
        }
        if self.note.note.is_some() {
            eprintln!("note: the log gets its line when the root is accepted, so give --note to `issuer accept` too");
        }
        bail!("signatures are missing, so {otherwise}")
    }

    /// The sealed revocation that a killed command has left, if the keys' notes show it to be the last root they signed.
    fn unfinished_revocation(&self, issuer: &Issuer) -> Option<Proposal> {
        let waiting = Proposal::read(&RealDisk, &issuer.paths().proposal()).ok()?;
        let is_last = read_notes(&self.key, None).ok()?.iter().all(|note| note.check(&waiting).is_ok());
        (is_last && waiting.revokes() && waiting.is_sealed()).then_some(waiting)
    }
}

#[derive(Debug, Args)]
pub struct RevokeArgs {
    #[command(flatten)]
    rotation: RotateArgs,

    /// Put every class back to its last trusted line in `issuer log`, even if a release from elsewhere may be your own
    #[arg(long)]
    overrule: bool,

    /// Trust a class's last decision although another machine made it, as --dry-run names it; may be repeated
    #[arg(long, value_name = "[CLASS=]VERSION[:SHA256]")]
    trust: Vec<DecisionName>,

    /// List what would be signed again, and change nothing
    #[arg(long)]
    dry_run: bool,

    /// Go on although the bucket does not answer; no other machine may have rotated since this one last saw it
    #[arg(long = "without-bucket", alias = "without-store")]
    without_store: bool,
}

impl RevokeArgs {
    pub fn run(self) -> Result<()> {
        let reach = Reach {
            place: IssuerDir { issuer: self.rotation.place.issuer.clone() },
            without_store: self.without_store,
        };
        reach.with_issuer(|issuer| self.revoke(despite_store(&self.rotation.note.on(issuer))))
    }

    fn revoke(&self, mut issuer: Issuer) -> Result<()> {
        let revocation = Revocation { overrule: self.overrule, trusted: self.trust.clone() };
        for name in issuer.stale_names(&revocation)? {
            eprintln!("warning: --trust {name} is not the last decision of any class, so it trusts nothing");
        }
        if self.dry_run {
            return Self::rehearse(&issuer, &revocation, &self.rotation.remove);
        }
        let proposal = despite_refusal(&mut issuer, |issuer| self.propose(issuer, &revocation))?;
        if !proposal.is_sealed() {
            let (trust, mut remove) = (issuer.trust()?, self.rotation.remove.clone());
            remove.retain(|key| lists(trust.root(), key));
            Self::rehearse(&issuer, &revocation, &remove)?;
        }
        self.rotation.conclude(&issuer, &proposal, "nothing is revoked, and the stolen key still works")
    }

    fn rehearse(issuer: &Issuer, revocation: &Revocation, remove: &[PublicKey]) -> Result<()> {
        show(&mut stdout(), &issuer.candidates_without(revocation, remove)?)?;
        Ok(remove.iter().try_for_each(|key| writeln!(stdout(), "the revocation removes key {}", hex::encode(key.0)))?)
    }

    /// A restored issuer cannot know that a root which it has signed never went out, so it builds on that root.
    fn propose(&self, issuer: &Issuer, revocation: &Revocation) -> Result<Proposal> {
        let propose = |remove: &[PublicKey]| self.rotation.propose(issuer, Some(revocation), remove);
        propose(&self.rotation.remove).or_else(|error| {
            let is_taken = matches!(error.downcast_ref(), Some(IssuerError::EpochTaken { .. }));
            let Some(waiting) = self.rotation.unfinished_revocation(issuer).filter(|_| is_taken) else {
                return Err(error);
            };
            put_in_force(issuer, &waiting, self.rotation.unheard)?;
            eprintln!(
                "note: an earlier revocation was cut short, and is now in force as epoch {}",
                waiting.body().epoch
            );
            let (old, mut remove) = (waiting.old()?, self.rotation.remove.clone());
            remove.retain(|key| lists(waiting.body(), key) || !old.iter().any(|old| lists(old.root(), key)));
            propose(&remove)
        })
    }
}

fn lists(root: &RootBody, key: &PublicKey) -> bool {
    root.root_keys.contains(key) || root.release_keys.iter().any(|listed| listed.key == *key)
}

/// Does a step of a revocation again on this machine alone, if the store refuses it and shows no root that is unknown here.
fn despite_refusal<T>(issuer: &mut Issuer, step: impl Fn(&Issuer) -> Result<T>) -> Result<T> {
    let known = issuer.without_store().trust().ok();
    step(issuer).or_else(|error| {
        let cause = match error.downcast_ref() {
            Some(IssuerError::Unfinished(cause)) => Some(&**cause),
            cause => cause,
        };
        let Some(refusal @ IssuerError::Unavailable { .. }) = cause else { return Err(error) };
        if !issuer.only_looking().trust().is_ok_and(|stored| Some(stored) == known) {
            return Err(error);
        }
        eprintln!(
            "warning: {refusal}\nSo this goes on without it. Pass --without-bucket to later commands, until it works again"
        );
        *issuer = issuer.without_store();
        step(issuer)
    })
}

fn despite_store(issuer: &Issuer) -> Issuer {
    let (issuer, trouble) = issuer.despite_store();
    if let Some(trouble) = trouble {
        eprintln!(
            "warning: {trouble}\nA thief may have done that, so this goes by what this machine last saw. Pass \
             --without-bucket to later commands, until `driftcast issuer move` has filled a bucket again"
        );
    }
    issuer
}

fn show(out: &mut impl Write, candidates: &[Candidate]) -> Result<()> {
    for candidate in candidates {
        let remedy = || format!("If it is yours, pass --trust {}", candidate.name());
        let verdict = match candidate.fate {
            Fate::MadeHere => "trusted, since it was made here".into(),
            Fate::Named => "trusted, as you said".into(),
            Fate::Delegated => "a delegate's, which stands as long as its key does".into(),
            Fate::Approved => "a panel's, which stands as long as its key does".into(),
            Fate::Removed => "not kept, since its key is removed. The class must be published again".into(),
            Fate::NeedsApproval => "left disputed, since only approvers may sign it again".into(),
            Fate::Untrusted => format!("not trusted, since a thief could have put it in the log. {}", remedy()),
            Fate::Ambiguous => format!("not trusted, since your --trust fits another decision too. {}", remedy()),
            Fate::Overtaken => "left disputed without --overrule, since a release from elsewhere beats it".into(),
            Fate::MayBeSuperseded => "left disputed, since a later release of yours or a delegate's may exist".into(),
            Fate::Unsendable => "left disputed, since its files are lost or damaged".into(),
        };
        writeln!(out, "{} {}: {verdict}", candidate.class, describe_decision(&candidate.decision))?;
        if let Some(staged) = &candidate.ended_rollout {
            writeln!(out, "  the revocation cancels {}", super::rollout::describe(staged))?;
        }
    }
    Ok(())
}

#[derive(Debug, Args)]
pub struct SignArgs {
    /// The proposed root, a copy of ISSUER/next-root; it is changed in place
    proposal: PathBuf,

    /// A secret root key to sign with; without one, the proposal is only shown
    #[arg(long, value_name = "FILE")]
    key: Vec<PathBuf>,
}

impl SignArgs {
    pub fn run(self) -> Result<()> {
        let (mut proposal, keys) = (Proposal::read(&RealDisk, &self.proposal)?, read_keys(&self.key)?);
        match proposal.old()? {
            Some(old) => writeln!(stdout(), "fleet {}\nnow {}", old.fleet(), describe_root(old.root()))?,
            None => writeln!(stdout(), "a new fleet")?,
        }
        for twin in proposal.twins()? {
            writeln!(stdout(), "on some devices {}", describe_root(twin.root()))?;
        }
        writeln!(stdout(), "proposed {}", describe_root(proposal.body()))?;
        if proposal.revokes() {
            writeln!(stdout(), "it revokes the old online keys after a theft")?;
        }
        if proposal.overrules() {
            writeln!(stdout(), "it overrules whatever the old keys signed elsewhere")?;
        }
        for (path, key) in self.key.iter().zip(&keys) {
            ensure!(proposal.wants(key)?, "{} is not one of the old or new root keys", keys::shown(path));
        }
        if !keys.is_empty() {
            proposal = self.add_signatures(proposal, &keys)?;
        }
        ask_for_signatures(&proposal, &self.proposal)
    }

    /// The file's folder may be the issuer's, so it is not locked while a token signs or a stamp is sought. If another
    /// holder has signed by then, this starts again from their copy.
    fn add_signatures(&self, mut proposal: Proposal, keys: &[keys::Key]) -> Result<Proposal> {
        loop {
            let (mut notes, mut signed) = (read_notes(&self.key, None)?, proposal.clone());
            notes.iter().try_for_each(|note| note.check(&signed))?;
            signed.sign(keys)?;
            let _lock = lock_file(&self.proposal)?;
            let found = Proposal::read(&RealDisk, &self.proposal)?;
            if found == proposal {
                write_notes(&mut notes, &signed);
                signed.write(&RealDisk, &self.proposal)?;
                return Ok(signed);
            }
            ensure!(found.is_like(&proposal), "{} is now another proposal", self.proposal.display());
            proposal = found;
        }
    }
}

#[derive(Debug, Args)]
pub struct AcceptArgs {
    #[command(flatten)]
    reach: Reach,

    /// The proposed root, as the last holder signed it
    proposal: PathBuf,

    /// Go on although this issuer was restored since it proposed the root; no device may show that epoch yet
    #[arg(long)]
    unheard: bool,

    #[command(flatten)]
    note: NoteArgs,
}

impl AcceptArgs {
    pub fn run(self) -> Result<()> {
        self.reach.with_issuer(|issuer| {
            let (issuer, proposal) = (&self.note.on(issuer), Proposal::read(&RealDisk, &self.proposal)?);
            ensure!(proposal.revokes() || !self.reach.without_store, "only a revocation can do without the bucket");
            accept(&if proposal.revokes() { despite_store(issuer) } else { issuer.clone() }, &proposal, self.unheard)
        })
    }
}

#[derive(Debug, Args)]
pub struct AbandonArgs {
    #[command(flatten)]
    place: super::IssuerDir,
}

impl AbandonArgs {
    pub fn run(self) -> Result<()> {
        self.place.open()?.abandon_revocation()?;
        super::print_done("the revocation is given up", "gave up the revocation; the keys in force stay as they are")
    }
}

fn put_in_force(issuer: &Issuer, proposal: &Proposal, unheard: bool) -> Result<Rotation> {
    Ok(if unheard { issuer.accept_unheard(proposal) } else { issuer.accept(proposal) }?)
}

/// `issuer publish` refuses a list and the key class, so each of those has its own command.
fn advise_signing_again(out: &mut impl Write, issuer: &Issuer, classes: Vec<ClassName>) -> Result<()> {
    let names = issuer.without_store().lists().unwrap_or_default();
    let (lists, rest): (Vec<_>, Vec<_>) =
        classes.into_iter().partition(|it| names.contains(it) || it.list_of().is_some());
    let (keys, files): (Vec<_>, Vec<_>) = rest.into_iter().partition(|it| it.as_str() == KEY_CLASS);
    if !files.is_empty() {
        writeln!(out, "publish these again, as their newest releases may not be held here: {}", list(&files))?;
    }
    for (classes, remedy) in [(lists, LIST_REMEDY), (keys, KEYS_REMEDY)].iter().filter(|(it, _)| !it.is_empty()) {
        writeln!(out, "the newest releases of {} may not be held here; {remedy}", list(classes))?;
    }
    Ok(())
}

fn accept(issuer: &Issuer, proposal: &Proposal, unheard: bool) -> Result<()> {
    let (mut issuer, step) = (issuer.clone(), |issuer: &Issuer| put_in_force(issuer, proposal, unheard));
    let rotation = if proposal.revokes() { despite_refusal(&mut issuer, step) } else { step(&issuer) }?;
    for branch in issuer.stranded().unwrap_or_default() {
        eprintln!("warning: {}", describe_stranded(branch.epoch()));
    }
    let mut out = Vec::new();
    show(&mut out, &rotation.candidates)?;
    writeln!(out, "fleet {}\n{}", rotation.trust.fleet(), describe_root(rotation.trust.root()))?;
    for record in rotation.resigned.iter().filter(|record| record.class.list_of().is_none()) {
        writeln!(out, "signed {} again, as version {}", record.class, record.version)?;
    }
    for (class, staged) in &rotation.ended_rollouts {
        eprintln!(
            "warning: a panel's class cannot have a rollout, so this ends that of {class}: {}. Devices that run the \
             staged bundle keep it until the panel's first release",
            super::rollout::describe(staged)
        );
    }
    let has_panel = |class: &ClassName| rotation.trust.root().panel_of(class).is_some();
    let (unapproved, left_behind): (Vec<_>, Vec<_>) = rotation.left_behind.iter().cloned().partition(has_panel);
    if !unapproved.is_empty() {
        let classes = list(&unapproved);
        writeln!(
            out,
            "publish these again with --propose, as no device can get them until their panel signs: {classes}"
        )?;
    }
    advise_signing_again(&mut out, &issuer, left_behind)?;
    writeln!(out, "give {} to new devices", issuer.paths().trust().display())?;
    if issuer.shared_address().is_some() {
        writeln!(
            out,
            "copy the release and heartbeat keys in {} to the other machines",
            issuer.paths().keys().display()
        )?;
    }
    let unprinted = stdout().write_all(&out).err().map(|cause| format!("{LOST_OUTPUT}: {cause}"));
    let has_failed = unprinted.is_some() || rotation.unrecorded.is_some();
    let disputed = (!rotation.disputed.is_empty()).then(|| {
        format!(
            "these classes are disputed: {}. Devices may hold releases of them that were not made on this machine, and \
             it cannot tell a thief's from one of your own. Say what each should hold, with `driftcast issuer publish \
             --urgent`, `rollback --urgent` or `retire`",
            list(&rotation.disputed)
        )
    });
    let delegated = (!rotation.not_overruled.is_empty()).then(|| {
        format!(
            "these delegated classes are not overruled: {}. The old key could sign them too. Have each published again \
             with --urgent, once the delegate's `driftcast issuer status` shows epoch {}",
            list(&rotation.not_overruled),
            rotation.trust.epoch()
        )
    });
    let ended = (!rotation.leftovers.is_empty()).then(|| {
        format!(
            "only the old key has signed these classes: {}. It retired them too, but that no longer counts, so a device \
             that missed it keeps the bundle. End each that a device may have with `driftcast issuer retire --urgent`. \
             That uses up one of the fleet's class names",
            list(&rotation.leftovers)
        )
    });
    let repeated = (!rotation.only_repeated.is_empty()).then(|| {
        format!(
            "a device keeps any later release that the old key has signed of these classes: {}. Another machine may have \
             published one with --without-bucket. Run `driftcast issuer status` on each, which brings that into the log, and \
             then publish each class again with --urgent, or run this again with --overrule",
            list(&rotation.only_repeated)
        )
    });
    let unrecorded = rotation.unrecorded.as_ref().map(|cause| {
        format!(
            "this machine's spare has no record of that, so a restore of the bucket would lose what was signed: {cause}. \
             Make room or mend the disk, and run `driftcast issuer status`"
        )
    });
    // Waiting for a neighbour here would only hold up the publications, which carry the root and do wait.
    let unshared = issuer.is_without_store().then(|| {
        "only this machine is known to have the new root. It goes out with each publication, and one with \
         --without-bucket waits until a neighbour has it"
            .to_owned()
    });
    let left: Vec<_> =
        [disputed, ended, delegated, repeated, unrecorded, unshared, unprinted].into_iter().flatten().collect();
    // A plain rotation has done all that it was asked to, and `issuer status` goes on failing for these classes.
    let is_done = left.is_empty() || (!proposal.revokes() && !has_failed);
    ensure!(is_done, "the keys have changed, but {}", left.join(".\nAlso, "));
    left.iter().for_each(|left| eprintln!("warning: {left}"));
    Ok(())
}

/// A key in a token has no file to keep a note beside, and one in the issuer's directory is restored with that.
fn read_notes(keys: &[PathBuf], issuer: Option<&Path>) -> Result<Vec<EpochNote>> {
    let issuer = issuer.map(Path::canonicalize).transpose()?;
    let files = keys.iter().filter_map(|key| key.canonicalize().ok()).filter(|key| key.is_file());
    let outside = files.filter(|key| issuer.as_ref().is_none_or(|issuer| !key.starts_with(issuer)));
    outside.map(|key| Ok(EpochNote::beside(&RealDisk, &key)?)).collect()
}

/// A key on a read-only medium must still be able to revoke.
fn write_notes(notes: &mut [EpochNote], proposal: &Proposal) {
    for error in notes.iter_mut().filter_map(|note| note.record(&RealDisk, proposal).err()) {
        eprintln!("warning: this epoch is not noted beside the key, so a restored issuer could sign it again: {error}");
    }
}

/// Says what a proposal needs next.
pub(super) fn ask_for_signatures(proposal: &Proposal, path: &Path) -> Result<()> {
    let next = match proposal.trust() {
        Ok(_) => "it is fully signed; run `driftcast issuer accept ISSUER FILE` on the issuer".into(),
        Err(lack) => format!("{lack}; have each holder in turn run `driftcast issuer sign FILE --key KEY`"),
    };
    Ok(writeln!(stdout(), "{} is not in force yet: {next}", path.display())?)
}

fn delegation(text: &str) -> Result<ReleaseKey, String> {
    let (key, classes) = text.split_once('=').ok_or("give a public key, `=`, and classes separated by commas")?;
    Ok(ReleaseKey::new(public_key(key)?, class_list(classes)?))
}
