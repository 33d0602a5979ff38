//! `list check`, and `list export` of a device.

use std::io::{BufWriter, Write};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use driftcast_core::ClassName;
use driftcast_core::lists::{Answer, Doubt, Verdict};
use driftcast_core::node::Status;
use driftcast_core::patch::list::Id;
use driftcast_core::secret::Secrets;
use driftcast_store::{Paths, RealDisk, saved_secrets};

use crate::daemon::control::{self, Request};
use crate::daemon::lists::{Lists, Source};
use crate::device::{DeviceDir, report};
use crate::services::api::Told;
use crate::words::span;

const LISTED: u8 = 1;
/// Every failure of `list check` exits with this too, since 1 would say that the id is listed.
const CANNOT_TELL: u8 = 3;
const SCRUB_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Debug, Args)]
pub struct CheckArgs {
    #[command(flatten)]
    place: DeviceDir,

    /// The list's name
    class: ClassName,

    /// The id, exactly as it was added; put `--` before one that starts with a dash
    id: Id,

    /// Call no id clear unless the issuer has confirmed the list within TIME
    #[arg(long, value_name = "TIME", value_parser = crate::services::duration)]
    max_age: Option<Duration>,

    /// Print JSON, as the API's /lists/CLASS/ID does
    #[arg(long)]
    json: bool,
}

impl Source for DeviceDir {
    fn status(&self) -> Result<Status> {
        Ok(report(self)?.status)
    }

    fn secrets(&self) -> Secrets {
        saved_secrets(&RealDisk, &Paths::beside(&self.data))
    }

    fn report_damage(&self) {
        // Another user may not ask, and the daemon finds out by itself in the end.
        let _ = control::call(&self.data, Request::Scrub, SCRUB_PATIENCE);
    }
}

fn lists(place: &DeviceDir) -> Lists {
    Lists::new(Paths::beside(&place.data), Default::default())
}

pub fn check(args: &CheckArgs) -> ExitCode {
    let answer = lists(&args.place).look_up(&args.place, &args.class, &args.id, args.max_age);
    match serde_json::to_string(&Told::from(&answer)) {
        Ok(json) if args.json => println!("{json}"),
        _ => println!("{}", crate::terminal::printable(&sentence(&answer))),
    }
    match answer.verdict {
        Verdict::Clear => ExitCode::SUCCESS,
        Verdict::Listed => LISTED.into(),
        Verdict::CannotTell(_) => CANNOT_TELL.into(),
    }
}

fn sentence(answer: &Answer) -> String {
    let verdict = match &answer.verdict {
        Verdict::Listed => "listed".into(),
        Verdict::Clear => "clear".into(),
        Verdict::CannotTell(doubt) => format!("cannot tell: {doubt}"),
    };
    let Some(version) = answer.version else { return verdict };
    let age = answer.confirmed_age_s.map_or("of unknown age".into(), |age_s| format!("confirmed {} ago", span(age_s)));
    let behind = if answer.is_behind { ", and later changes are on their way" } else { "" };
    format!("{verdict} (version {version}, {age}{behind})")
}

/// Prints each id that `list check` would call listed. It exits with 3 if the device could call no other id clear.
pub fn export(place: &DeviceDir, list: &ClassName) -> Result<ExitCode> {
    let reader = lists(place).reader(place, list)?;
    let doubt = reader.doubt();
    let ids = reader.ids().with_context(|| format!("{list}: {}", doubt.clone().unwrap_or(Doubt::Missing)))?;
    let mut out = BufWriter::new(std::io::stdout().lock());
    for id in ids {
        writeln!(out, "{}", id.with_context(|| format!("{list}: the export is incomplete"))?)?;
    }
    out.flush()?;
    doubt.iter().for_each(|doubt| eprintln!("warning: {list} may have more ids: {doubt}"));
    Ok(if doubt.is_some() { CANNOT_TELL.into() } else { ExitCode::SUCCESS })
}
