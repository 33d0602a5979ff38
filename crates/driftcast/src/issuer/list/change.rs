//! `list init`, `add`, `remove` and `resume`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use driftcast_core::{ClassName, Version};
use driftcast_issuer::IssuerError;
use driftcast_issuer::lists::{Change, Id, List, ListRefusal, Order, Pace, Round, Seen};

use super::api::Receipt;
use super::tokens::USUAL_QUOTA;
use super::{ids, is_outage};
use crate::issuer::departure::ONLY_HERE_STATUS;
use crate::issuer::get::CHANGED_STATUS;
use crate::issuer::{IssuerDir, Reach, now, print_done};

/// How long a command leaves the signing to the daemon, or to another command, which may be paused.
const SIGNER_PATIENCE: Duration = Duration::from_secs(5);
const LOOK_PERIOD: Duration = Duration::from_millis(20);
const MOST_NAMED_IDS: usize = 10;

/// What the log calls whoever runs a command. No service's name has a colon.
fn user() -> String {
    let name = std::env::var("SUDO_USER").or_else(|_| std::env::var("USER")).ok().filter(|name| name.len() <= 32);
    format!("user:{}", name.unwrap_or_else(|| rustix::process::getuid().as_raw().to_string()))
}

fn counted(count: usize) -> String {
    if count == 1 { "1 id".into() } else { format!("{count} ids") }
}

fn some_of(ids: &[&Id]) -> String {
    let rest = (ids.len() > MOST_NAMED_IDS).then(|| format!("and {} more", ids.len() - MOST_NAMED_IDS));
    Vec::from_iter(ids.iter().take(MOST_NAMED_IDS).map(|id| format!("{:?}", id.as_str())).chain(rest)).join(", ")
}

#[derive(Debug, Args)]
pub struct InitArgs {
    #[command(flatten)]
    place: IssuerDir,

    /// The list's name: 1 to 25 letters, digits, dots, dashes or underscores
    class: ClassName,

    /// Its first ids, one to a line; `-` is standard input
    file: Option<PathBuf>,

    /// Take each line as an id, even one with quotes, commas or a `#`
    #[arg(long)]
    verbatim: bool,

    /// Encrypt it, so that only devices with a key can read it. `--secret=false` says that it is public, where a machine
    /// cannot tell
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    secret: Option<bool>,

    /// Make it fit for microcontrollers, which have room for about 3,000 ids
    #[arg(long, conflicts_with = "secret")]
    small: bool,
}

impl InitArgs {
    pub fn run(self) -> Result<()> {
        let issuer = self.place.open()?;
        let mut ids = self.file.map_or(Ok(Vec::new()), |file| ids::read(&file, self.verbatim))?;
        ids.sort_unstable();
        ids.dedup();
        let given = ids.len();
        let issuer = match self.secret {
            Some(true) => crate::issuer::secrets::begin(&issuer).map(|()| issuer.secretly())?,
            Some(false) => issuer.publicly(),
            None => issuer,
        };
        let issuer = issuer.with_consent(driftcast_issuer::Consent { small: Some(self.small), ..Default::default() });
        let (list, _) = issuer.create_list(&self.class, &user(), ids, &now)?;
        let left = list.ids().len().saturating_sub(given);
        if left > 0 {
            eprintln!(
                "warning: the list also has {} from the fleet's releases, or from another `list init` that did not finish. \
                 After a theft they may be the thief's, so read `driftcast list log`",
                counted(left)
            );
        }
        print_done("the list is made", &format!("made the list {}, with {}", self.class, counted(given + left)))
    }
}

#[derive(Debug, Args)]
pub struct ResumeArgs {
    #[command(flatten)]
    place: IssuerDir,

    /// The list
    class: ClassName,

    /// The output of `list export` on a gateway or a device, so that the list keeps the ids which the issuer has forgotten
    file: Option<PathBuf>,

    /// Vouch that no id is lost, although the restored issuer has signed an addition before it had the forgotten ones back
    #[arg(long)]
    overrule: bool,
}

impl ResumeArgs {
    pub fn run(self) -> Result<()> {
        let ids = self.file.map_or(Ok(Vec::new()), |file| ids::read(&file, true))?;
        let issuer = self.place.open()?;
        let list = issuer.list(&self.class).ok();
        anyhow::ensure!(
            self.overrule || !list.as_ref().map_or(Ok(false), |list| list.may_have_displaced_ids())?,
            "{} was not resumed: this issuer has signed an addition before it had the forgotten ids back, so a device's export may \
             now lack the last urgent additions from before the loss. Give an export from before that, or have your services \
             add again what they added in the ten minutes before the loss. Then run this again with --overrule. Until you do, \
             devices call no id clear",
            self.class
        );
        let list = list.filter(|list| list.has_forgotten().unwrap_or(false));
        let recalled = list.map_or(Ok(0), |list| super::recall(&issuer, &list))?;
        let found = recalled + issuer.resume_list(&self.class, &user(), ids, &now)?;
        print_done(
            "the list is resumed",
            &format!("resumed {}, and its log has got back {}", self.class, counted(found)),
        )
    }
}

/// What `add` and `remove` share.
#[derive(Debug, Args)]
struct ChangeArgs {
    #[command(flatten)]
    reach: Reach,

    /// The list
    class: ClassName,

    /// The ids; `-` reads them from standard input, one to a line
    #[arg(required = true)]
    id: Vec<String>,

    /// Sign it at once, and send it ahead of other traffic
    #[arg(long, group = "pace")]
    urgent: bool,

    /// Leave it for the next batch
    #[arg(long, group = "pace")]
    routine: bool,

    /// Sign it soon, and send it behind urgent changes; an addition of over 1000 ids goes so unless told otherwise
    #[arg(long, group = "pace")]
    bulk: bool,

    /// Take each line of standard input as an id, even one with quotes, commas or a `#`
    #[arg(long)]
    verbatim: bool,

    /// Print JSON, as the write API does
    #[arg(long)]
    json: bool,
}

/// A list, and why it does without its shared store.
struct Opened {
    list: List,
    outage: Option<String>,
    /// That of a release which has the change, once there is one.
    version: Option<Version>,
}

impl ChangeArgs {
    fn pace(&self) -> Option<Pace> {
        let flags = [(self.urgent, Pace::Urgent), (self.routine, Pace::Routine), (self.bulk, Pace::Bulk)];
        flags.into_iter().find_map(|(is_given, pace)| is_given.then_some(pace))
    }

    fn ids(&self) -> Result<Vec<Id>> {
        let mut all = Vec::new();
        for text in &self.id {
            match text.as_str() {
                "-" => all.extend(ids::read(Path::new("-"), self.verbatim)?),
                id => all.push(id.parse().with_context(|| format!("{id:?} is not an id"))?),
            }
        }
        all.sort_unstable();
        all.dedup();
        Ok(all)
    }

    fn open(&self) -> Result<Opened> {
        let issuer = self.reach.place.open()?;
        let outage = match self.reach.without_store && issuer.shared_address().is_some() {
            true => "--without-bucket was given".to_owned(),
            false => match issuer.list(&self.class).and_then(|list| list.download().map(|()| list)) {
                Err(error) if is_outage(&error) => error.to_string(),
                list => return Ok(Opened { list: list?, outage: None, version: None }),
            },
        };
        let list = issuer.known_list(&self.class).map_err(|error| match error {
            IssuerError::List(_, ListRefusal::Missing) => {
                anyhow!("this machine knows no list {}: {outage}", self.class)
            }
            other => other.into(),
        })?;
        Ok(Opened { list, outage: Some(outage), version: None })
    }

    fn make(&self, mut opened: Opened, change: &Change) -> Result<ExitCode> {
        let (list, Change { order, ids }) = (&opened.list, change);
        let seen = list.record([change], now()).context("the change is not saved, or only in part; run this again")?;
        if opened.outage.is_none() {
            opened.outage = list.upload().err().map(|error| error.to_string());
        }
        let is_only_here = opened.outage.is_some();
        let outlook = opened.sign(change, &seen).context(
            "the change is saved, but it is not signed, so no device gets it yet. `driftcast issuer run` or `driftcast \
             issuer status` signs it once that can be done",
        )?;
        let kept = Vec::from_iter(ids.iter().filter(|id| order.removes.is_some() && opened.list.has(id)));
        let text = match (self.json, &order.removes) {
            (true, _) => serde_json::to_string(&Receipt {
                only_here: is_only_here,
                version: opened.version.map(|version| version.0),
                still_listed: kept.iter().copied().cloned().collect(),
                ..Receipt::new(&self.class, &seen, order.pace)
            })?,
            (false, None) => format!("added {} to {}; {outlook}", counted(ids.len()), self.class),
            (false, Some(_)) => format!("removed {} from {}; {outlook}", counted(ids.len() - kept.len()), self.class),
        };
        print_done("the change is saved", &text)?;
        if !kept.is_empty() {
            eprintln!(
                "error: these stay listed, since they were added again after the state was read: {}",
                some_of(&kept)
            );
        }
        if let Some(outage) = &opened.outage {
            eprintln!(
                "warning: only this machine has {}, since {outage}\nKeep its directory until the bucket is back, when \
                 `driftcast issuer run` or `driftcast issuer status` copies it there",
                if is_only_here { "the change" } else { "the release" }
            );
        }
        let status = [(!kept.is_empty(), CHANGED_STATUS), (opened.outage.is_some(), ONLY_HERE_STATUS)];
        Ok(status.into_iter().find(|(applies, _)| *applies).map_or(ExitCode::SUCCESS, |(_, status)| status.into()))
    }
}

impl Opened {
    /// Sees to it that a change is signed as its pace asks, and says how that stands.
    fn sign(&mut self, change @ Change { order, .. }: &Change, seen: &Seen) -> Result<String> {
        let (began, is_addition) = (Instant::now(), order.removes.is_none());
        let (round, mut lead) = match order.pace {
            Pace::Routine => {
                let usual = "`issuer run` signs it with the next batch, or `issuer export`";
                return Ok(self.holdup(change)?.unwrap_or(usual.into()));
            }
            Pace::Urgent => (Round::Urgent, self.list.try_lead()?),
            Pace::Bulk => (Round::Routine, self.list.try_lead()?),
        };
        while lead.is_none() && began.elapsed() < SIGNER_PATIENCE {
            if self.list.has_signed(round, seen, is_addition)? {
                return self.signed(round, order.pace);
            }
            thread::sleep(LOOK_PERIOD);
            lead = self.list.try_lead()?;
        }
        if self.outage.is_none() {
            match self.list.sign(round, &now) {
                Err(error) if is_outage(&error) => self.outage = Some(error.to_string()),
                signed => drop(signed?),
            }
        }
        if self.outage.is_some() {
            self.list.sign_alone(round, &now)?;
        }
        self.holdup(change)?.map_or_else(|| self.signed(round, order.pace), Ok)
    }

    fn signed(&mut self, round: Round, pace: Pace) -> Result<String> {
        // While the bucket is out, either part may have got an addition that is not urgent.
        self.version = self.list.version(round)?.filter(|_| round == Round::Urgent || self.outage.is_none());
        Ok(format!("signed as {pace}{}", self.version.map(|it| format!(", in version {it}")).unwrap_or_default()))
    }

    /// Says so if a doubt holds the change back.
    fn holdup(&self, change: &Change) -> Result<Option<String>> {
        if self.outage.is_none() {
            super::lasting_doubt(&self.list)?;
        }
        let doubt = self.list.backlog(Round::Routine, self.outage.is_some())?.holds_back(change);
        Ok(doubt.map(|doubt| format!("it waits, since {doubt}")))
    }
}

#[derive(Debug, Args)]
pub struct AddArgs {
    #[command(flatten)]
    change: ChangeArgs,
}

impl AddArgs {
    pub fn run(self) -> Result<ExitCode> {
        let (opened, ids) = (self.change.open()?, self.change.ids()?);
        let pace = self.change.pace().unwrap_or(if ids.len() > USUAL_QUOTA { Pace::Bulk } else { Pace::Urgent });
        self.change.make(opened, &Change { order: Order { service: user(), pace, removes: None }, ids })
    }
}

#[derive(Debug, Args)]
pub struct RemoveArgs {
    #[command(flatten)]
    change: ChangeArgs,

    /// Take back only the additions up to this state, from `list export --state`, and not up to this command's start
    #[arg(long, value_name = "STATE")]
    if_match: Option<String>,
}

impl RemoveArgs {
    pub fn run(self) -> Result<ExitCode> {
        let (class, opened) = (&self.change.class, self.change.open()?);
        // Standard input may take long, and what is added meanwhile must win.
        let seen = match &self.if_match {
            Some(tag) => Seen::from_tag(class, tag.trim().trim_matches('"')),
            None => Some(opened.list.seen()),
        };
        let seen = seen.with_context(|| format!("--if-match is not a state of {class}"))?;
        ensure!(
            opened.list.has_seen(&seen),
            "this machine's log does not agree with that state, so nothing was removed; read the state again"
        );
        let ids = self.change.ids()?;
        let unlisted = Vec::from_iter(ids.iter().filter(|id| !opened.list.has(id)));
        if !unlisted.is_empty() {
            eprintln!("note: these were not listed: {}", some_of(&unlisted));
        }
        let order = Order { service: user(), pace: self.change.pace().unwrap_or(Pace::Routine), removes: Some(seen) };
        self.change.make(opened, &Change { order, ids })
    }
}
