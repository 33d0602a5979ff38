//! `issuer publish`, `promote`, `rollback` and `retire`: the commands by which the operator decides what a class holds.

use std::cell::Cell;
use std::io::{IsTerminal, Read, Write, stderr, stdout};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Arg, Args};
use driftcast_core::{Bytes, ClassName, MAX_BUNDLE_BYTES, Timestamp, Version, sha256};
use driftcast_issuer::guard::{self, Allow, Candidate};
use driftcast_issuer::lists::ListRefusal;
use driftcast_issuer::{
    AuditedLine, Consent, Content, Decision, DecisionName, Follows, Issuer, LineKind, Memory, Proof, Proposal,
    Publication, Record, Stage, Start, advice,
};
use driftcast_store::RealDisk;

use super::approvers::ProposalFile;
use super::rollout::{self, StageArgs, TermsArgs};
use super::{NoteArgs, Reach, departure, list, now, print_done, status, ways_back};
use crate::files;
use crate::process::BEGAN;

/// The slowest link that Driftcast is built for.
const SLOW_LINK_BPS: u64 = 4000;
/// The memory that Driftcast is built to run in.
const USUAL_MEMORY_BYTES: u64 = 48_000_000;
/// A version further ahead than this comes from a clock that was set back, which waiting would not mend.
const LONGEST_LEAD_CS: u64 = 500;

/// What the four commands share.
#[derive(Debug, Args)]
struct DecisionArgs {
    #[command(flatten)]
    reach: Reach,

    /// The class: 1 to 32 letters, digits, dots, dashes or underscores
    class: ClassName,

    /// Send it ahead of everything that is not urgent
    #[arg(long)]
    urgent: bool,

    #[command(flatten)]
    note: NoteArgs,

    /// Show what it would cost devices, and sign nothing
    #[arg(long)]
    dry_run: bool,

    /// For a class that needs approvers: write the release to this file for `driftcast approve`, and publish nothing yet
    #[arg(long, value_name = "FILE", conflicts_with_all = ["dry_run", "json"])]
    propose: Option<PathBuf>,

    /// Propose it to the panel of this fully signed root, before `issuer accept` puts that in force
    #[arg(long, value_name = "FILE", requires = "propose")]
    next_root: Option<PathBuf>,

    /// Let an urgent rollback or halt replace a revocation that this machine has not heard of, as an urgent file does. If
    /// this issuer was restored, it also makes any release urgent
    #[arg(long)]
    unheard: bool,

    /// Print JSON, for programs
    #[arg(long)]
    json: bool,

    /// Whether the bundle was compared with the previous version, so that its content explains its cost.
    #[arg(skip)]
    was_compared: Cell<bool>,

    /// Whether the class already had what was asked for.
    #[arg(skip)]
    was_unchanged: Cell<bool>,

    /// Whether it had to be signed without the store.
    #[arg(skip)]
    was_outrun: Cell<bool>,

    /// Whether it has a condition that only the store can decide, since another machine may name the same version.
    #[arg(skip)]
    needs_store: bool,
}

impl DecisionArgs {
    /// Notes what the class holds before `content` is called, since reading and checking a bundle may take long.
    /// A proposal has no record yet.
    fn decide(&self, issuer: &Issuer, content: impl FnOnce() -> Result<Content>) -> Result<Option<Record>> {
        // A release that was dated after a slow store's answer would look younger than it is.
        // The time spent is read first, so that a pause between the two readings cannot date it before the command.
        let spent = BEGAN.elapsed();
        let now = Timestamp(now().0.saturating_sub(spent.as_millis() as u64 / 10));
        let start = (!self.dry_run || self.unheard).then(|| issuer.begin_at(&self.class, *BEGAN)).transpose()?;
        anyhow::ensure!(
            !self.unheard || !start.as_ref().is_some_and(Start::may_have_leapt),
            "this issuer was restored from a backup that an earlier program wrote. If that program was later given \
             --unheard, it signed a century ahead, and devices would ignore this release. Run `driftcast issuer \
             rotate` first, or if it never was, publish a file with --urgent in place of --unheard"
        );
        let content = content()?;
        let urgent = self.urgent || (self.unheard && start.as_ref().is_some_and(Start::is_blind));
        let decision = Decision { content, urgent, now };
        let progress = |stage| {
            if matches!(stage, Stage::Comparing | Stage::Restarting) {
                self.was_compared.set(stage == Stage::Comparing);
            }
            if stage == Stage::Restarting {
                eprintln!("warning: {}", doing(stage));
            } else if !self.json || stderr().is_terminal() {
                eprintln!("{}...", doing(stage));
            }
        };
        if let Some(path) = &self.propose {
            let next = self.next_root.as_ref().map(|root| Proposal::read(&RealDisk, root)?.trust()).transpose()?;
            let proposal = issuer.propose_release(&self.class, &decision, next.as_ref(), &progress)?;
            ProposalFile::at(path).create(&proposal)?;
            let (release, file) = (proposal.release(), path.display());
            let (version, threshold) = (release.version, release.panel().threshold);
            let proposed =
                format!("proposed {} version {version}\n  sha256  {}", self.class, hex::encode(release.sha256));
            let next = format!(
                "have {threshold} approvers run `driftcast approve {file} --key KEY`, then run `driftcast issuer submit`"
            );
            print_done(&format!("the proposal is in {file}"), &format!("{proposed}\n{next}"))?;
            return Ok(None);
        }
        let Some(start) = start.filter(|_| !self.dry_run) else {
            return Ok(Some(issuer.rehearse(&self.class, &decision, &progress)?));
        };
        let may_go_alone = urgent && !self.needs_store;
        let racer = if may_go_alone { departure::limit_races(issuer) } else { issuer.clone() };
        let publication = match racer.decide(start, &decision, &progress) {
            Err(error) if may_go_alone && error.is_outrun() => {
                eprintln!("warning: {error}, so this goes on without it");
                self.was_outrun.set(true);
                let alone = issuer.without_store();
                alone.decide(alone.begin_at(&self.class, *BEGAN)?, &decision, &progress)?
            }
            publication => publication?,
        };
        if publication.release.generation().is_some() && (issuer.is_without_store() || self.was_outrun.get()) {
            eprintln!("warning: a device can read this if only another machine of the bucket has evicted it");
        }
        self.was_unchanged.set(!publication.is_new);
        Ok(Some(announce(publication)))
    }

    fn report(&self, issuer: &Issuer, record: Option<Record>, kind: LineKind) -> Result<()> {
        let (Some(record), note) = (record, self.note.note.clone()) else { return Ok(()) };
        let issuer = &if self.was_outrun.get() { issuer.without_store() } else { issuer.clone() };
        if self.was_unchanged.get() {
            return report_unchanged(&record, self.json);
        }
        report(
            issuer,
            &AuditedLine { record, kind, note, approvers: Vec::new(), proof: Proof::Proven },
            self.json,
            self.dry_run,
        )
    }

    fn run(&self, content: Content) -> Result<()> {
        self.run_with(Consent::default(), content)
    }

    fn run_with(&self, consent: Consent, content: Content) -> Result<()> {
        let kind = content.kind();
        self.with_issuer(consent, |issuer| self.report(issuer, self.decide(issuer, || Ok(content))?, kind))
    }

    fn with_issuer(&self, consent: Consent, command: impl FnOnce(&Issuer) -> Result<()>) -> Result<()> {
        self.reach.with_issuer(|issuer| {
            command(&if self.dry_run { issuer.only_looking() } else { self.note.on(issuer) }.with_consent(consent))
        })
    }
}

// A promotion is never urgent or proposed. Those options stay, so that their refusal can say why.
#[derive(Debug, Args)]
#[command(mut_args = hide_unless_routine)]
pub struct PromoteArgs {
    #[command(flatten)]
    decision: DecisionArgs,

    #[command(flatten)]
    stage: StageArgs,
}

fn hide_unless_routine(arg: Arg) -> Arg {
    let is_hidden = ["urgent", "unheard", "propose", "next_root"].contains(&arg.get_id().as_str());
    arg.hide(is_hidden)
}

impl PromoteArgs {
    pub fn run(self) -> Result<()> {
        self.decision.run(Content::Promotion(self.stage.audience()))
    }
}

#[derive(Debug, Args)]
pub struct RollbackArgs {
    #[command(flatten)]
    decision: DecisionArgs,

    /// One of the class's last 16 versions, from `issuer log`; the start of its hash tells it from a thief's. Without it,
    /// the staged or scheduled release is halted, and all devices run what those outside it do
    #[arg(value_name = "VERSION[:SHA256]")]
    version: Option<DecisionName>,

    /// The urgent versions to give up, as the refusal names them. Only the release straight after VERSION needs no naming
    #[arg(long, value_name = "VERSION,...", value_delimiter = ',', requires_all = ["urgent", "version"])]
    undo: Vec<u64>,
}

impl RollbackArgs {
    pub fn run(self) -> Result<()> {
        let undo = self.undo.into_iter().map(Version).collect();
        let consent = Consent { undo, unheard: self.decision.unheard, ..Consent::default() };
        self.decision
            .run_with(consent, self.version.map_or(Content::General, Content::Named))
            .map_err(ways_back::explain)
    }
}

#[derive(Debug, Args)]
pub struct RetireArgs {
    #[command(flatten)]
    decision: DecisionArgs,

    /// For a class of signed OPA bundles: an empty one with the same signer, which devices give OPA in their place
    #[arg(long, value_name = "FILE")]
    empty_bundle: Option<PathBuf>,
}

impl RetireArgs {
    pub fn run(self) -> Result<()> {
        let Some(file) = &self.empty_bundle else { return self.decision.run(Content::Nothing) };
        let empty = files::read(file, MAX_BUNDLE_BYTES).with_context(|| format!("empty bundle {}", file.display()))?;
        self.decision.run(Content::EmptyForOpa(empty.into()))
    }
}

#[derive(Debug, Args)]
pub struct SubmitArgs {
    #[command(flatten)]
    reach: Reach,

    /// The proposal, as its last approver left it
    proposal: PathBuf,

    /// Wait until the file has all of its approvals, as in a folder that the approvers share
    #[arg(long)]
    wait: bool,

    /// Print JSON, for programs
    #[arg(long)]
    json: bool,
}

impl SubmitArgs {
    pub fn run(self) -> Result<()> {
        self.reach.with_issuer(|issuer| {
            let mut file = ProposalFile::at(&self.proposal);
            let mut proposal = file.read()?;
            while self.wait && proposal.approved().is_err() {
                proposal = file.next_copy_of(&proposal);
            }
            let record = announce(issuer.submit(file.named(proposal.approved())?)?);
            eprintln!("approved by {}", proposal.approvers().join(", "));
            let note = Some(proposal.note()).filter(|note| !note.is_empty()).map(str::parse).transpose()?;
            let (kind, approvers) = (proposal.kind(), proposal.approvers());
            report(issuer, &AuditedLine { record, kind, note, approvers, proof: Proof::Proven }, self.json, false)
        })
    }
}

#[derive(Debug, Args)]
pub struct SettleArgs {
    #[command(flatten)]
    reach: Reach,

    /// The class
    class: ClassName,

    /// The winner's version, as `status` names it
    version: u64,

    /// The losers' versions, so that none is accepted unseen; needed if there are several, and one has an urgent change
    #[arg(long, value_name = "VERSION,...", value_delimiter = ',')]
    over: Vec<u64>,
}

impl SettleArgs {
    pub fn run(self) -> Result<()> {
        self.reach.with_issuer(|issuer| {
            let over: Vec<_> = self.over.iter().copied().map(Version).collect();
            let losers = issuer.settle_over(&self.class, Version(self.version), &over)?;
            let mut lines = vec![format!("{} keeps the decision of version {}", self.class, self.version)];
            lines.extend(losers.iter().map(|loser| format!("  over {}", status::describe_decision(loser))));
            print_done("the conflict is settled", &lines.join("\n"))
        })
    }
}

#[derive(Debug, Args)]
pub struct PublishArgs {
    #[command(flatten)]
    decision: DecisionArgs,

    /// The bundle, of 100 MB at most
    file: PathBuf,

    #[command(flatten)]
    terms: TermsArgs,

    /// Publish only if the class has this version, from `issuer get`, or with 0 no bundle; otherwise exit with 4. The file
    /// may then reverse a revocation
    #[arg(long, value_name = "VERSION", value_delimiter = ',')]
    if_version: Vec<u64>,

    /// Vouch that the file replaces whatever was signed without the bucket and will never reach it, as on a machine that is
    /// lost. Devices that had such a revocation are then no longer disputed
    #[arg(long, requires = "urgent")]
    overrule: bool,

    /// Make this and the class's later releases fit for microcontrollers: 64 KiB at most, and not compressed. `--small=false`
    /// ends that
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    small: Option<bool>,

    /// Encrypt it, so that only devices with a key can read it. The class stays secret from then on. `--secret=false` says
    /// that it is public, where a machine cannot tell
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    #[arg(conflicts_with = "propose")]
    secret: Option<bool>,

    /// Sign the content of a gzip file, and not the file itself
    #[arg(long)]
    decompress: bool,

    /// Publish a bundle that holds a private key, although anyone in range can read it
    #[arg(long)]
    allow_private_key: bool,

    /// Publish a bundle that is empty, or over 90% smaller than the last
    #[arg(long)]
    allow_shrink: bool,

    /// Make a new class whose name differs from another's only in case, punctuation or a final "s"
    #[arg(long)]
    allow_similar_class: bool,
}

impl PublishArgs {
    pub fn run(mut self) -> Result<()> {
        self.decision.needs_store = !self.if_version.is_empty();
        let origin = super::get::origin(&self.if_version);
        let consent = Consent {
            origin,
            unheard: self.decision.unheard,
            overrule: self.overrule,
            small: self.small,
            ..Consent::default()
        };
        self.decision.with_issuer(consent, |issuer| match self.secret {
            Some(true) => self.publish(&issuer.clone().secretly()),
            Some(false) => self.publish(&issuer.clone().publicly()),
            None => self.publish(issuer),
        })
    }

    fn publish(&self, issuer: &Issuer) -> Result<()> {
        let class = &self.decision.class;
        anyhow::ensure!(
            self.file.exists() || !Path::new(class.as_str()).is_file(),
            "there is no file {}, but there is a file {class}; the class comes first, then the file",
            self.file.display(),
        );
        let named = || format!("bundle {}", self.file.display());
        files::check_len(&self.file, MAX_BUNDLE_BYTES).with_context(named)?;
        let (mut bundle, mut previous, mut classes) = (Bytes::new(), None, Vec::new());
        let record = self.decision.decide(issuer, || {
            bundle = self.read().with_context(named)?.into();
            let known = issuer.classes()?;
            let newest = known.iter().find(|known| known.class == *class);
            if newest.is_some_and(|newest| newest.is_list) {
                return Err(ListRefusal::NO_FILE.of(class).into());
            }
            previous = newest.map(|newest| newest.version);
            let staged = newest.and_then(|newest| newest.rollout.clone()).filter(|it| it.sha256 == sha256(&bundle));
            self.terms.refuse_past(|date| {
                staged.as_ref().is_some_and(|it| it.not_before_unix_ms == Some(date.unix_ms()))
                    || issuer.bundle(class, None).is_ok_and(|general| general == bundle)
            })?;
            let terms = self.terms.terms(staged.as_ref());
            let previous_len = newest.and_then(|newest| newest.replaced_bytes(terms.is_some()));
            classes = known.into_iter().map(|known| known.class).collect();
            let allow = Allow {
                private_key: self.allow_private_key,
                shrink: self.allow_shrink,
                similar_class: self.allow_similar_class,
            };
            let candidate = Candidate { class, bundle: &bundle, previous_len, classes: &classes };
            guard::check(&candidate, allow).with_context(named)?;
            if self.secret == Some(true) && terms.is_none() && !self.decision.dry_run {
                super::secrets::begin(&issuer.clone().with_note(None))?;
            }
            Ok(match terms {
                Some(terms) => Content::Staged(bundle.clone(), terms),
                None => Content::Bundle(bundle.clone()),
            })
        })?;
        if !classes.is_empty() && !classes.contains(class) {
            eprintln!("note: {class} is a new class here; the others are {}", list(&classes));
        }
        // The release is out by now, so an earlier bundle that cannot be read is no failure.
        if self.decision.was_compared.get()
            && record.iter().any(|record| advice::is_large(record.patch_bytes.unwrap_or(record.whole_bytes)))
            && let Some(Ok(old)) = previous.map(|version| issuer.bundle(class, Some(version)))
        {
            eprintln!("note: this change is large because {}", advice::why_large(&old, &bundle));
        }
        self.decision.report(issuer, record, LineKind::Publication)
    }

    fn read(&self) -> Result<Vec<u8>> {
        let bytes = files::read(&self.file, MAX_BUNDLE_BYTES)?;
        if !self.decompress {
            return Ok(bytes);
        }
        let mut content = Vec::new();
        let mut gzip = flate2::read::MultiGzDecoder::new(&bytes[..]).take(MAX_BUNDLE_BYTES + 1);
        gzip.read_to_end(&mut content).context("--decompress needs an intact gzip file")?;
        let fits = content.len() as u64 <= MAX_BUNDLE_BYTES;
        anyhow::ensure!(fits, "its content has more than the limit of {MAX_BUNDLE_BYTES} bytes");
        Ok(content)
    }
}

/// Tells the operator what a publication has replaced.
fn announce(publication: Publication) -> Record {
    wait_for_clock(publication.release.top_version());
    if let Some(change) = publication.ends.map(|old| rollout::describe_change(&old, &publication.record)) {
        eprintln!("note: {change}");
    }
    match publication.follows {
        Follows::Own => {}
        Follows::Heard(version) => eprintln!("note: this replaces version {version}, which was signed elsewhere"),
        Follows::Overheard(version) => eprintln!(
            "warning: this conflicts with version {version}, which was signed elsewhere and is not in the log. If another \
             machine published that, publish a file with both changes once the log has it, or with --overrule if it \
             never will"
        ),
        Follows::Conflict(conflict) => {
            eprintln!("note: this settles a conflict: {}", status::contenders(&conflict))
        }
        Follows::Unknown => eprintln!(
            "note: this issuer was restored, so check that the bundle includes whatever it has forgotten of {}",
            publication.release.class
        ),
    }
    if let Some(trouble) = publication.trouble {
        eprintln!("warning: the release stands, but the issuer's files could not be tidied: {trouble}");
    }
    publication.record
}

/// Prints the record even if the release then fails to leave this machine, since it is saved all the same.
fn report(
    issuer: &Issuer,
    line @ AuditedLine { record, .. }: &AuditedLine,
    is_json: bool,
    is_dry_run: bool,
) -> Result<()> {
    let text = match (is_json, is_dry_run) {
        (true, false) => serde_json::to_string(line)?,
        (true, true) => serde_json::to_string(record)?,
        (false, _) => summary(record, is_dry_run),
    };
    record.memory.and_then(memory_warning).inspect(|warning| eprintln!("warning: {warning}"));
    if is_dry_run {
        return Ok(writeln!(stdout(), "{text}")?);
    }
    let printed = print_done(&format!("version {} of {} is signed and saved", record.version, record.class), &text);
    if issuer.is_without_store() {
        departure::wait_for_neighbour(issuer, record)?;
    }
    printed
}

/// JSON has the record of the release that stands, so that a program which runs a command again gets the same versions.
fn report_unchanged(record @ Record { class, version, .. }: &Record, is_json: bool) -> Result<()> {
    let staged = record.rollout.as_ref().map(|staged| {
        format!(", and still stages {}. `driftcast issuer rollback` halts that", rollout::describe(staged))
    });
    let text = format!("nothing to sign: {class} stays at version {version}{}", staged.unwrap_or_default());
    if !is_json {
        return Ok(writeln!(stdout(), "{text}")?);
    }
    eprintln!("note: {text}");
    let mut json = serde_json::to_value(record)?;
    json["unchanged"] = true.into();
    Ok(writeln!(stdout(), "{json}")?)
}

fn doing(stage: Stage) -> &'static str {
    match stage {
        Stage::Comparing => "comparing with the previous version",
        Stage::Restarting => {
            "this release goes out whole, because a file of the previous version is missing or damaged, or the bucket \
             goes on refusing to give it"
        }
        Stage::Compressing => "compressing",
        Stage::Coding => "coding and checking",
        Stage::Signing => "signing",
    }
}

fn summary(record: &Record, is_dry_run: bool) -> String {
    let Record { class, version, .. } = record;
    let urgent = if record.urgent { ", urgent" } else { "" };
    let staged = record.rollout.as_ref();
    let headline = match (is_dry_run, record.retires, staged) {
        (true, _, Some(staged)) => format!("would stage {class} {}", rollout::describe_terms(staged)),
        (false, _, Some(staged)) => {
            let others = if record.retires { "have no bundle" } else { "keep their bundle" };
            let terms = rollout::describe_terms(staged);
            format!("staged {class} version {} {terms}\n  others  {others}, as version {version}", staged.version)
        }
        (true, true, None) => return format!("would retire {class}{urgent}"),
        (false, true, None) => return format!("retired {class}, as version {version}{urgent}"),
        (true, false, None) => format!("would publish {class}{urgent}"),
        (false, false, None) => format!("published {class} version {version}{urgent}"),
    };
    let patch = match record.patch_bytes {
        None => "none; every device fetches the whole".into(),
        Some(0) => "none needed; devices have these bytes already".into(),
        Some(bytes) => airtime(bytes),
    };
    let (sha256, bundle_bytes, whole_bytes) = match staged {
        Some(staged) => (staged.sha256, staged.bundle_bytes, staged.whole_bytes),
        None => (record.sha256, record.bundle_bytes, record.whole_bytes),
    };
    let (sha256, whole) = (hex::encode(sha256), airtime(whole_bytes));
    let memory = record.memory.map_or_else(String::new, |Memory { whole_bytes, patch_bytes }| {
        let patching = patch_bytes.map_or_else(String::new, |bytes| format!(", {} MB to patch", bytes / 1_000_000));
        format!("\n  memory  {} MB for the whole{patching}", whole_bytes / 1_000_000)
    });
    format!(
        "{headline}\n  sha256  {sha256}\n  bundle  {bundle_bytes} bytes\n  whole   {whole}\n  patch   {patch}{memory}"
    )
}

fn memory_warning(memory: Memory) -> Option<String> {
    let mb = memory.patch_bytes.filter(|bytes| *bytes > USUAL_MEMORY_BYTES)? / 1_000_000;
    Some(format!(
        "the patch needs {mb} MB of memory, so devices with less will fetch the whole. Small changes to a file that \
         is neither compressed nor base64 need little"
    ))
}

/// Over 100 publications a second push the counter ahead of the clock. An issuer that then lost all of its state
/// would use those versions again, so the command does not return until the clock has passed its version.
fn wait_for_clock(version: Version) {
    if let Some(lead_cs) = version.counter().checked_sub(now().0).filter(|lead_cs| *lead_cs <= LONGEST_LEAD_CS) {
        std::thread::sleep(Duration::from_millis(10 * (lead_cs + 1)));
    }
}

/// A size, and the least time that it takes on the slowest link.
pub(super) fn airtime(bytes: u64) -> String {
    let time = match (bytes * 8) as f64 / SLOW_LINK_BPS as f64 {
        seconds @ ..120.0 => format!("{seconds:.1} s"),
        seconds @ ..7200.0 => format!("{:.1} min", seconds / 60.0),
        seconds => format!("{:.1} h", seconds / 3600.0),
    };
    format!("{bytes} bytes ({time} at {} kbps)", SLOW_LINK_BPS / 1000)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_version_is_in_the_past_by_the_time_it_is_reported_unless_the_clock_was_set_back() {
        let ahead = Version::new(1, now().0 + 30);
        wait_for_clock(ahead);
        assert!(now().0 > ahead.counter());

        let far_ahead = Version::new(1, now().0 + 60_000);
        wait_for_clock(far_ahead);
        assert!(now().0 < far_ahead.counter());
    }
}
