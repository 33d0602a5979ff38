//! The options that stage or schedule a release, and the words for a rollout.

use std::time::UNIX_EPOCH;

use anyhow::{Result, ensure};
use clap::Args;
use driftcast_core::statement::{Audience, RolloutTerms};
use driftcast_core::{Timestamp, Version};
use driftcast_issuer::{Record, RolloutReport};

use super::{date, now};

/// A job that was slow to start may give a date this long past. No two zones are as close.
const LATE_CS: u64 = 60_000;

#[derive(Debug, Args)]
pub(super) struct StageArgs {
    /// Only for a share of the fleet, such as 5%, or for the devices that run with `--group NAME`; may be repeated
    #[arg(long, value_name = "SHARE|group:NAME")]
    stage: Vec<Audience>,
}

impl StageArgs {
    pub fn audience(&self) -> Audience {
        self.stage.iter().cloned().reduce(|all, more| all.union(&more)).unwrap_or(Audience::EVERYONE)
    }
}

#[derive(Debug, Args)]
pub(super) struct TermsArgs {
    #[command(flatten)]
    stage: StageArgs,

    /// Send it now, and let no device activate it before this time, such as 2027-03-01T06:00:00+01:00. A bundle that is
    /// staged already keeps its stage
    #[arg(long, value_name = "TIME", value_parser = time)]
    not_before: Option<Timestamp>,
}

impl TermsArgs {
    /// A mistyped year or zone must not release a bundle at once. A command that is only run again may have an old date.
    pub fn refuse_past(&self, is_run_again: impl FnOnce(Timestamp) -> bool) -> Result<()> {
        let Some(past) = self.not_before.filter(|time| *time <= now()) else { return Ok(()) };
        let text = format!("{} has passed, so --not-before holds nothing back", date(past.unix_ms()));
        ensure!(
            past.0 + LATE_CS > now().0 || is_run_again(past),
            "{text}. Check the date and its zone, or leave it out"
        );
        eprintln!("warning: {text}");
        Ok(())
    }

    /// A new date alone keeps the audience for which the bundle is `staged` already, unless it was only sent ahead: for
    /// nobody, and with no date.
    pub fn terms(&self, staged: Option<&RolloutReport>) -> Option<RolloutTerms> {
        let Self { stage, not_before } = self;
        let staged = staged.filter(|it| it.stage != Audience::default() || it.not_before_unix_ms.is_some());
        let kept = staged.filter(|_| stage.stage.is_empty()).map(|staged| staged.stage.clone());
        let is_given = !stage.stage.is_empty() || not_before.is_some();
        is_given.then(|| RolloutTerms { audience: kept.unwrap_or_else(|| stage.audience()), not_before: *not_before })
    }
}

/// Reads RFC 3339. A fraction is rounded up, so that nothing comes early.
fn time(text: &str) -> Result<Timestamp, &'static str> {
    const FORM: &str = "give a date, a time and a zone, such as 2027-03-01T06:00:00Z or 2027-03-01T06:00:00+01:00";
    let text = text.to_ascii_uppercase().replacen(' ', "T", 1);
    let (local, east_minutes) = split_zone(&text).ok_or(FORM)?;
    let is_plain = local.bytes().all(|byte| byte.is_ascii_digit() || b"-T:.".contains(&byte));
    let local = humantime::parse_rfc3339(&format!("{local}Z")).ok().filter(|_| is_plain).ok_or(FORM)?;
    let local_cs = local.duration_since(UNIX_EPOCH).map_err(|_| FORM)?.as_nanos().div_ceil(10_000_000) as u64;
    let time_cs = local_cs.saturating_add_signed(-6000 * east_minutes);
    (time_cs <= Version::MAX_COUNTER).then_some(Timestamp(time_cs)).ok_or("it is too far ahead; check the year")
}

/// The local time, and how many minutes its zone is ahead of UTC.
fn split_zone(text: &str) -> Option<(&str, i64)> {
    if let Some(local) = text.strip_suffix('Z') {
        return Some((local, 0));
    }
    let (local, zone) = text.split_at(text.rfind(['+', '-'])?);
    let (hours, minutes) = zone[1..].split_once(':')?;
    let number = |digits: &str, below| digits.parse::<i64>().ok().filter(|it| digits.len() == 2 && *it < below);
    let minutes = 60 * number(hours, 24)? + number(minutes, 60)?;
    Some((local, if zone.starts_with('-') { -minutes } else { minutes }))
}

/// Who activates the staged bundle, and when.
pub(super) fn describe_terms(RolloutReport { stage, not_before_unix_ms, .. }: &RolloutReport) -> String {
    let who = if stage.is_everyone() { "everyone".into() } else { stage.to_string() };
    not_before_unix_ms.map_or_else(|| format!("for {who}"), |time| format!("for {who} from {}", date(time)))
}

pub(super) fn describe(rollout @ RolloutReport { version, sha256, bundle_bytes, .. }: &RolloutReport) -> String {
    let (sha256, terms) = (hex::encode(&sha256[..6]), describe_terms(rollout));
    format!("version {version} ({bundle_bytes} bytes, sha256 {sha256}) {terms}")
}

/// What the status says of a class's rollout.
pub(super) fn describe_standing(rollout: &RolloutReport, is_first: bool) -> String {
    let is_due = rollout.not_before_unix_ms.is_some_and(|time| time <= now().unix_ms());
    let others = match (is_due && rollout.stage.is_everyone(), is_first) {
        (true, _) => "; that date has come, and the rollout stands until `issuer run` or `issuer promote` ends it",
        (false, true) => "; other devices have no bundle",
        (false, false) => "",
    };
    format!("; it stages {}{others}", describe(rollout))
}

/// What the operator may not expect of a release that takes the place of the rollout `old`.
pub(super) fn describe_change(old: &RolloutReport, record: &Record) -> String {
    let free = "A device that carries the bundle already needs only the new statement, and no patch";
    let unheard = "Until a device hears of this, it goes by that";
    match record.rollout.as_ref().filter(|new| new.sha256 == old.sha256) {
        Some(new) if new.not_before_unix_ms > old.not_before_unix_ms => {
            format!("this puts off {}. {unheard}", describe(old))
        }
        Some(_) => format!("this follows {}. {free}", describe(old)),
        None if record.sha256 == old.sha256 && !record.retires => {
            format!("this completes the rollout of {}, which is now for everyone. {free}", describe(old))
        }
        None => format!("this cancels {}. {unheard}", describe(old)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_needs_a_zone_and_is_never_rounded_down() {
        let zones = ["2027-01-15T08:00:00Z", "2027-01-15t08:00:00z", "2027-01-15 13:30:00+05:30"];
        for text in zones.into_iter().chain(["2027-01-14T23:00:00-09:00", "2027-01-15T07:59:59.991-00:00"]) {
            assert_eq!(time(text), Ok(Timestamp(180_000_000_000)), "{text}");
        }
        let endings = ["", "T08:00:00", "T08:00Z", "T08:00:00+1", "T08:00:00+24:00", "T08:00:00Z+01:00", "T08:00:00é"];
        let others = ["", "tomorrow", "1800000000", "2027-02-30T08:00:00Z", "2999-01-01T00:00:00Z", "-"];
        for text in endings.map(|ending| format!("2027-01-15{ending}")).into_iter().chain(others.map(String::from)) {
            assert!(time(&text).is_err(), "{text}");
        }
    }
}
