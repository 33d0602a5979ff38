//! `issuer status`, and the warnings that other commands share with it.

use std::io::{Write, stdout};

use anyhow::{Result, ensure};
use clap::Args;
use driftcast_core::ClassName;
use driftcast_core::secret::KEY_CLASS;
use driftcast_core::statement::RootBody;
use driftcast_issuer::{
    ClassReport, Conflict, Contender, Issuer, IssuerError, Losses, Proposal, Standing, Status, UnmetRevocation,
};
use driftcast_store::RealDisk;

use super::approvers::describe_panel;
use super::troubles::Troubles;
use super::{Reach, can_publish, date, held_keys, list, log, rollout, standby};

/// No other command publishes a list.
pub(super) const KEYS_REMEDY: &str = "`driftcast issuer evict` signs it again, even with no serial";
pub(super) const LIST_REMEDY: &str =
    "`driftcast issuer run` signs a list again by itself, and otherwise `driftcast list resume` does";

#[derive(Debug, Args)]
pub struct StatusArgs {
    #[command(flatten)]
    reach: Reach,

    /// Print JSON, for programs
    #[arg(long)]
    json: bool,
}

impl StatusArgs {
    pub fn run(self) -> Result<()> {
        self.reach.with_reader(|issuer| self.print(issuer))
    }

    fn print(&self, issuer: &Issuer) -> Result<()> {
        let may_write = !super::lacks_spare(issuer);
        // It is asked first, so that whatever it records meanwhile shows in one or the other.
        let daemon = Troubles::ask(issuer);
        let unrecorded = daemon.issuer.filter(|daemon| daemon.unrecorded_alarm);
        // It may sign a list, so it comes before the status. A store that fails is reported below.
        let unsigned = if may_write { super::list::examine(issuer) } else { Vec::new() };
        let (status, outage) = match examine(issuer, may_write) {
            // The store's trouble is reported below, as a failure.
            Err(error @ (IssuerError::Unavailable { .. } | IssuerError::NoState(_))) => {
                (issuer.without_store().status()?, Some(error))
            }
            status => (status?, None),
        };
        // A store that fails is reported below.
        let own_log = outage.is_none().then(|| issuer.log().ok()).flatten();
        let own_log = own_log.map_or_else(|| issuer.without_store().log(), Ok)?;
        let tampering = log::describe_tampering(&own_log);
        let unread = own_log
            .failure
            .map(|error| format!("a page of the log cannot be read, so the log is not checked: {error}"));
        daemon.warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
        let failure = outage.or_else(|| if may_write { store_failure(issuer) } else { issuer.check_store().err() });
        let is_out = failure.is_some() || issuer.is_without_store();
        let daemon = daemon.confirmed(issuer, is_out);
        let has_daemon = daemon.issuer.is_some();
        let would_confirm = may_write && !is_out && (has_daemon || standby::has_heartbeat_key(issuer));
        let (silent, failure) = match would_confirm.then(|| issuer.silent_standbys()).transpose() {
            Ok(silent) => (silent.unwrap_or_default(), failure),
            Err(error) => (Vec::new(), Some(error)),
        };
        let (down_mirrors, troubles) = (daemon.mirrors.clone(), daemon.all());
        let (Status { trust, classes, .. }, mut out) = (&status, stdout().lock());
        for warning in key_warnings(issuer, &status).chain(describe_restore(&status)).chain(describe_leftovers(&status))
        {
            eprintln!("warning: {warning}");
        }
        if self.json {
            let json = serde_json::json!({
                "fleet": trust.fleet().to_string(),
                "epoch": trust.epoch(),
                "state": issuer.shared_address(),
                "store_failure": failure.as_ref().map(IssuerError::to_string),
                "doubt": if status.is_unheard || status.is_apart { "open" } else { "none" },
                "restored": status.is_restored,
                "twin_roots": status.has_twin_roots,
                "suspected_theft": classes.iter().any(is_suspect) || unrecorded.is_some_and(|it| it.suspected_theft),
                "tampered_log": tampering.is_some(),
                "classes": classes,
                "leftover_classes": status.leftovers,
                "mirror_failures": down_mirrors,
                "daemon_troubles": troubles,
                "silent_machines": silent,
            });
            writeln!(out, "{json}")?;
        } else {
            let kept = issuer.shared_address().map(|address| format!(", with its state in {address}"));
            writeln!(out, "fleet {}{}\n{}", trust.fleet(), kept.unwrap_or_default(), describe_root(trust.root()))?;
            with_lists_joined(classes).try_for_each(|class| writeln!(out, "{}", describe_class(&class)))?;
        }
        let mut alarms = alarms(&status);
        alarms.extend(troubles.into_iter().chain(tampering).chain(unread).chain(unsigned));
        let silence = (!silent.is_empty()).then(|| IssuerError::Silent(silent).to_string());
        match silence {
            // Without a daemon, only an export would have confirmed anything.
            Some(silence) if !has_daemon => eprintln!("warning: {silence}"),
            silence => alarms.extend(silence),
        }
        if let Some(failure) = failure {
            alarms.iter().for_each(|alarm| eprintln!("warning: {alarm}"));
            return Err(failure.into());
        }
        ensure!(alarms.is_empty(), "{}", alarms.join("\n"));
        Ok(())
    }
}

/// The status, once the stores have been mended and every payload has been read.
fn examine(issuer: &Issuer, may_write: bool) -> Result<Status, IssuerError> {
    // It may sign a winner again, so it comes first.
    match if may_write { issuer.finish() } else { Ok(()) } {
        Err(error @ (IssuerError::Unavailable { .. } | IssuerError::NoState(_) | IssuerError::Locked(..))) => {
            return Err(error);
        }
        Err(error) => {
            eprintln!("warning: the issuer's files cannot be brought up to date, so signing may fail: {error}")
        }
        Ok(()) => {}
    }
    let (losses, mut status) = (issuer.examine()?, issuer.status()?);
    describe_losses(issuer, &losses).for_each(|warning| eprintln!("warning: {warning}"));
    note_lost(&mut status, &[losses.classes, losses.staged].concat());
    Ok(status)
}

/// Why nothing can be published. A disk that is only full gets a warning, since the issuer goes on working in part.
fn store_failure(issuer: &Issuer) -> Option<IssuerError> {
    match issuer.check_store().and_then(|()| issuer.check_disk()) {
        Err(ref error @ IssuerError::Io { ref path, .. }) if error.is_full_disk() => {
            eprintln!("warning: {} has no room, so publications may be refused", path.display());
            None
        }
        checked => checked.err(),
    }
}

pub(super) fn note_lost(status: &mut Status, classes: &[ClassName]) {
    let lost = status.classes.iter_mut().filter(|report| classes.contains(&report.class));
    lost.filter(|report| report.standing != Standing::Unsent).for_each(|report| report.standing = Standing::Behind);
}

/// Whether the issuer cannot send the release that it last published of the class, or the bundle which that stages. A
/// machine that is cut off cannot tell whether the shared store has a release which its own copy lacks.
pub(super) fn is_lost(status: &Status, report: &ClassReport) -> bool {
    report.standing == Standing::Behind && (!status.is_cut_off || report.own_version == Some(report.version))
}

fn key_warnings(issuer: &Issuer, status: &Status) -> impl Iterator<Item = String> {
    let (root, dir, proposal) = (status.trust.root(), issuer.paths().keys(), issuer.paths().proposal());
    let keyless = (!can_publish(root, &held_keys(issuer))).then(|| {
        format!(
            "{} has no release key of epoch {}, so nothing can be published; restore it, or run `driftcast issuer rotate`. \
             A delegate with a new key must `driftcast issuer join` in a new directory",
            dir.display(),
            root.epoch
        )
    });
    let is_waiting = Proposal::read(&RealDisk, &proposal).is_ok_and(|next| next.body().epoch > root.epoch);
    let waiting = is_waiting.then(|| {
        format!("a rotation is unfinished: {} waits for `driftcast issuer sign` and `accept`", proposal.display())
    });
    let unrevoked = (status.unmet_revocation == Some(UnmetRevocation::Waiting))
        .then(|| "a revocation of keys is proposed, and the old keys work until its machine has accepted it".into());
    keyless.into_iter().chain(waiting).chain(unrevoked)
}

/// A sentence for each reason why devices may not have what this issuer takes them to have.
pub(super) fn doubts(status: &Status) -> Vec<String> {
    let classes = status.classes.iter().filter(|report| is_in_doubt(report)).map(describe_class);
    describe_restore(status)
        .into_iter()
        .chain(describe_leftovers(status))
        .chain(classes)
        .chain(alarms(status))
        .collect()
}

/// A sentence for each reason why `issuer status` fails.
pub(super) fn alarms(status: &Status) -> Vec<String> {
    let twins = (status.has_twin_roots && status.stranded_epochs.is_empty()).then(|| {
        let epoch = status.trust.epoch();
        format!(
            "conflict: epoch {epoch} has two roots, so the fleet is split. Run `driftcast issuer rotate` to heal it"
        )
    });
    let classes = status.classes.iter().filter_map(|report| match (&report.class, &report.conflict) {
        (_, conflict) if report.is_list => (conflict.is_some() || report.lapsed || is_lost(status, report))
            .then(|| format!("devices may lack some changes of {}; {LIST_REMEDY}", report.class.shown())),
        (class, Some(conflict)) => Some(describe_conflict(class, conflict)),
        (class, None) if class.as_str() == KEY_CLASS => (report.lapsed || is_lost(status, report))
            .then(|| format!("devices may lack the newest release of {class}; {KEYS_REMEDY}")),
        (class, None) if report.lapsed => {
            Some(format!("new devices cannot get {class}, since its keys were replaced. {} it again", remedy(report).0))
        }
        (class, None) => is_lost(status, report).then(|| {
            let urgent = if report.urgent { "urgent " } else { "" };
            format!("the {urgent}release of {class} is lost, and may not have been sent. {} it again", remedy(report).0)
        }),
    });
    let outgrown = status.classes.iter().filter(|report| report.has_outgrown_small).map(|report| {
        format!("{} is too long for its small devices, so they lack its latest changes. Remove some ids", report.class)
    });
    let classes = classes.chain(outgrown);
    let stranded = status.stranded_epochs.iter().map(|epoch| describe_stranded(*epoch));
    let apart = status.is_apart.then(|| IssuerError::Apart.to_string());
    let passed = (status.unmet_revocation == Some(UnmetRevocation::Passed)).then(|| {
        "another root took the place of a revocation of keys that was waiting for signatures, so a thief's key or release \
         may stand. Check `driftcast issuer log`, and run `driftcast issuer revoke` again"
            .to_owned()
    });
    apart.into_iter().chain(passed).chain(twins).chain(stranded).chain(classes).chain(describe_theft(status)).collect()
}

pub(super) fn describe_stranded(epoch: u32) -> String {
    format!(
        "the fleet is split: some devices hold another root for epoch {epoch}, which does not endorse the next. Enrol \
         them afresh, and end this alarm with `driftcast issuer rotate --abandon-twin`"
    )
}

fn describe_conflict(class: &ClassName, conflict: &Conflict) -> String {
    let advice = match conflict.winner.as_ref().filter(|_| conflict.is_in_force) {
        Some(Contender { version, .. }) => {
            let over = conflict.losers.iter().map(|loser| loser.version.to_string()).collect::<Vec<_>>().join(",");
            format!(
                "Publish the class again with --urgent, or accept that with `driftcast issuer settle ISSUER {class} {version} \
                 --over {over}`"
            )
        }
        None => {
            "Devices may disagree until you publish the class again, roll it back or retire it, with --urgent".into()
        }
    };
    format!("conflict in {class}: {}. {advice}", contenders(conflict))
}

pub(super) fn contenders(Conflict { winner, losers, .. }: &Conflict) -> String {
    let losers = losers.iter().map(describe_decision).collect::<Vec<_>>().join(" and ");
    match winner {
        Some(winner) if losers.is_empty() => {
            format!("the log lacks {}, so a restore has lost it or a thief has the key", describe_decision(winner))
        }
        Some(winner) => format!("{} wins over {losers}, without having replaced it", describe_decision(winner)),
        None => format!("a key that was revoked or removed signed {losers}, which may be a thief's"),
    }
}

pub(super) fn describe_decision(Contender { version, issued_unix_ms, urgent, sha256_start }: &Contender) -> String {
    let urgent = if *urgent { "urgent, " } else { "" };
    format!("version {version} ({urgent}of {}, sha256 {})", date(*issued_unix_ms), hex::encode(&sha256_start[..6]))
}

/// The state of each class tells of the payloads that a directory has lost.
pub(super) fn describe_losses(issuer: &Issuer, losses: &Losses) -> impl Iterator<Item = String> {
    let classes = losses.classes.iter().filter(|_| issuer.shared_address().is_some()).map(|class| {
        format!(
            "the bucket has lost the files of {class}, perhaps to a lifecycle rule, or does not give them. Run `driftcast \
             issuer status` on a machine that has them, which puts them back, or publish or retire the class again"
        )
    });
    let staged = losses.staged.iter().map(|class| {
        format!("the files of the staged bundle of {class} are lost or damaged. Publish it again on the same terms, or halt it")
    });
    classes.chain(staged).chain(describe_lost_pages(losses.log_pages))
}

pub(super) fn describe_lost_pages(pages: usize) -> Option<String> {
    (pages > 0).then(|| {
        format!(
            "the log is not whole: this machine cannot read {pages} of its pages, each of at least 64 lines. Run `driftcast \
             issuer status` on a machine that has them, or copy ISSUER/log from a later backup"
        )
    })
}

pub(super) fn warn(issuer: &Issuer) -> Result<()> {
    doubts(&issuer.status()?).iter().for_each(|doubt| eprintln!("warning: {doubt}"));
    Ok(())
}

/// Whether the class needs the operator.
pub(super) fn is_in_doubt(report: &ClassReport) -> bool {
    !matches!(report.standing, Standing::Current | Standing::Ended | Standing::Delegated)
}

/// Whether the issuer's key signed a release of the class elsewhere, and the key still works or the release stands.
pub(super) fn is_suspect(report: &ClassReport) -> bool {
    report.suspected_theft.is_some() || report.standing == Standing::Overtaken
}

fn describe_theft(status: &Status) -> Option<String> {
    let suspects = || status.classes.iter().filter(|report| is_suspect(report));
    let classes: Vec<_> = suspects().map(|report| report.class.clone()).collect();
    let remedy = match suspects().any(|report| report.suspected_theft.is_some()) {
        true if status.is_cut_off => {
            "Another machine may have published them through the bucket, which this one has not read. Run `driftcast \
             issuer revoke` only if a machine that reaches the bucket reports them too, or none has published them"
        }
        true => "Run `driftcast issuer revoke`",
        false => {
            "The key is revoked, or was replaced by a rotation; now publish, roll back or retire each class, with --urgent"
        }
    };
    let sign = "this issuer's key signed releases that are not in its log";
    (!classes.is_empty()).then(|| format!("suspected theft: {sign}, of {}. {remedy}", list(&classes)))
}

fn describe_restore(status: &Status) -> Option<String> {
    let text = "this issuer was rebuilt, restored or copied, so it confirms a class only once that has been published \
                again with --urgent, and refuses routine publications until then. If it was only moved, run `driftcast issuer resume`";
    let unknown = status.classes.iter().filter(|report| report.standing == Standing::Unknown);
    let unknown = Vec::from_iter(unknown.map(|report| report.class.clone()));
    let named = (!unknown.is_empty()).then(|| format!(". It does not confirm {}", list(&unknown)));
    status.is_restored.then(|| text.to_owned() + &named.unwrap_or_default())
}

/// It is no alarm, since whoever has the revoked key could raise that at will.
fn describe_leftovers(status: &Status) -> Option<String> {
    (!status.leftovers.is_empty()).then(|| {
        format!(
            "devices may still hold these classes, which a replaced key signed: {}. If `driftcast device status` on any \
             device shows one, retire it or publish it, with --urgent",
            list(&status.leftovers)
        )
    })
}

/// The verb for making a class's last decision again, with and without a capital. Publishing would revive a retired one.
fn remedy(report: &ClassReport) -> (&'static str, &'static str) {
    if report.retires { ("Retire", "retire") } else { ("Publish", "publish") }
}

/// A list is one class at the version of its newest release, as on a device. A part that is in doubt keeps its own line.
fn with_lists_joined(classes: &[ClassReport]) -> impl Iterator<Item = ClassReport> {
    let shown = classes.iter().filter(|report| report.class.list_of().is_none() || is_in_doubt(report));
    shown.cloned().map(|mut report| {
        let urgent = classes.iter().find(|part| part.class.list_of().as_ref() == Some(&report.class));
        if let Some(urgent) = urgent.filter(|part| !is_in_doubt(part) && !is_in_doubt(&report)) {
            report.version = report.version.max(urgent.version);
        }
        report
    })
}

fn describe_class(report: &ClassReport) -> String {
    let (_, repeat) = remedy(report);
    let standing = match (report.standing, report.own_version) {
        (Standing::Current, _) if report.vouched && report.is_list => "a current list".into(),
        (Standing::Current, _) if report.vouched => "current".into(),
        (Standing::Behind | Standing::Retired | Standing::Unknown, _) if report.class.as_str() == KEY_CLASS => {
            format!("not confirmed; {KEYS_REMEDY}")
        }
        (Standing::Current | Standing::Behind | Standing::Retired | Standing::Unknown, _) if report.is_list => {
            format!("not confirmed; {LIST_REMEDY}")
        }
        (Standing::Current, _) => "the last published here; another key for the class may have published since".into(),
        (Standing::Ended, _) => "retired".into(),
        (Standing::Delegated, _) => "published by another key that the root lists".into(),
        (Standing::Behind, _) => {
            format!("this issuer has lost that release, and cannot send it; {repeat} the class again")
        }
        // Publishing is no remedy while the thief's key still works, so the alarm gives the advice.
        (Standing::Overtaken, _) if report.suspected_theft.is_some() => {
            "signed elsewhere, with this issuer's key".into()
        }
        (Standing::Overtaken, Some(own)) => format!(
            "signed elsewhere, so devices refuse version {own}, the last published here; publish the class again or \
             roll it back"
        ),
        (Standing::Overtaken, None) => "signed elsewhere; publish the class or retire it".into(),
        (Standing::Retired, _) => format!(
            "signed with keys that a later root has replaced, so devices with that root refuse it; {repeat} the class \
             again, after a rotation if the new keys are not here"
        ),
        (Standing::Unsent, _) => "signed, but not sent until the spare can record it; make room".into(),
        (Standing::Unknown, _) => {
            format!("a later version may exist, so it is not confirmed; {repeat} the class again, with --urgent")
        }
    };
    let staged = report.rollout.as_ref().map(|staged| rollout::describe_standing(staged, report.retires));
    let secret = if report.is_secret { " (secret)" } else { "" };
    let small = if report.is_small { " (small)" } else { "" };
    format!(
        "{}{secret}{small} version {}: {standing}{}",
        report.class.shown(),
        report.version,
        staged.unwrap_or_default()
    )
}

pub(super) fn describe_root(root: &RootBody) -> String {
    let RootBody { epoch, threshold, stamp_bits, oldest_program, .. } = root;
    let (issued, holders) = (date(root.issued.unix_ms()), root.root_keys.len());
    let mut lines = vec![format!(
        "epoch {epoch} of {issued}: {threshold} of {holders} root keys must sign; stamps of {stamp_bits} bits; \
         oldest program {oldest_program}"
    )];
    lines.extend(root.root_keys.iter().map(|key| format!("  root       {}", hex::encode(key.0))));
    lines.extend(root.release_keys.iter().map(|listed| {
        let classes = if listed.classes.is_empty() { "all classes".into() } else { list(&listed.classes) };
        match listed.panel() {
            Some(panel) => format!("  panel      {}  {classes}: {}", hex::encode(listed.key.0), describe_panel(panel)),
            None if listed.is_delegated() => format!("  delegate   {}  {classes}", hex::encode(listed.key.0)),
            None => format!("  release    {}  {classes}", hex::encode(listed.key.0)),
        }
    }));
    lines.push(format!("  heartbeat  {}", hex::encode(root.heartbeat_key.0)));
    lines.join("\n")
}
