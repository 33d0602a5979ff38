//! Gets each source's counts, within limits of time and size, and checks their form.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use driftcast_core::node::{Coverage, Point, ReleaseCoverage};
use driftcast_core::{ClassName, Version};
use tokio::sync::Semaphore;

use super::ages;
use crate::files;
use crate::link::{LinkSpec, Medium, Refusal, Source};

const MAX_SOURCES: usize = 4_096;
const AT_ONCE: usize = 128;
/// For each source, from the look-up of its name to the last byte.
const ANSWER_LIMIT: Duration = Duration::from_secs(10);
/// These three are above the most that a node can keep.
const MAX_BYTES: usize = 8_000_000;
pub const MAX_RELEASES: usize = 256;
const MAX_POINTS: usize = 256;
/// UTF-16 takes twice the room, and starts with a mark.
const MAX_COPY_BYTES: u64 = 2 * MAX_BYTES as u64 + 2;
/// A parser's complaint may quote the source, so only this much of it is shown.
const MAX_COMPLAINT_CHARS: usize = 120;

/// A source's name, and its counts or why it gave none.
pub type Answer = (String, Result<Coverage>);

/// Asks each source for its counts. A source that is named twice is asked once.
pub fn ask_all(named: &[String]) -> Result<Vec<Answer>> {
    ensure!(named.len() <= MAX_SOURCES, "--from may be given at most {MAX_SOURCES} times");
    let (mut sources, mut seen) = (named.iter().map(|text| locate(text)).collect::<Result<Vec<_>>>()?, BTreeSet::new());
    sources.retain(|(name, _)| seen.insert(name.clone()));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let turns = Arc::new(Semaphore::new(AT_ONCE));
    let start = |(name, api): (String, _)| (name.clone(), runtime.spawn(ask(name, api, turns.clone())));
    let asked = Vec::from_iter(sources.into_iter().map(start));
    let answers = asked.into_iter().map(|(name, task)| Ok((name, runtime.block_on(task)?))).collect();
    // A look-up that has timed out would otherwise hold the command up.
    runtime.shutdown_background();
    answers
}

/// A source's name, and its API unless it is a file.
fn locate(text: &str) -> Result<(String, Option<Source>)> {
    if !text.contains("://") {
        return Ok((text.into(), None));
    }
    match text.parse::<LinkSpec>().map_err(|error| anyhow!("--from: {error}"))?.medium {
        Medium::Mirror(api) => Ok((api.url().into(), Some(api))),
        _ => bail!("--from takes the address of an API, such as http://gateway-1:7401"),
    }
}

async fn ask(name: String, api: Option<Source>, turns: Arc<Semaphore>) -> Result<Coverage> {
    let _turn = turns.acquire().await?;
    let asked_unix_s = ages::now_unix_s();
    let Some(api) = api else {
        let text = files::read_text(name.as_ref(), MAX_COPY_BYTES);
        let copy = parse(text.context("it has no http:// and cannot be read as a file")?.as_bytes())?;
        return Ok(ages::of_copy(copy, asked_unix_s));
    };
    match tokio::time::timeout(ANSWER_LIMIT, api.get("coverage", MAX_BYTES)).await {
        Ok(Err(error)) if error.is::<Refusal>() => bail!("{error}; its program may be too old to count"),
        Ok(bytes) => Ok(ages::of_live(parse(&bytes?)?, asked_unix_s)),
        Err(_) => bail!("it did not answer in {} s", ANSWER_LIMIT.as_secs()),
    }
}

/// Reads what `/coverage` gave, whatever its bytes.
pub fn parse(bytes: &[u8]) -> Result<Coverage> {
    let coverage: Option<Coverage> = serde_json::from_slice(bytes).map_err(|error| {
        let complaint = String::from_iter(error.to_string().chars().take(MAX_COMPLAINT_CHARS));
        anyhow!("its answer is not Driftcast's counts: {}", complaint.replace(char::is_control, " "))
    })?;
    let coverage = coverage.context("it is an issuer, which counts nothing")?;
    ensure!(coverage.format == Coverage::FORMAT, "its counts have format {}; upgrade this program", coverage.format);
    let is_curve = |points: &[Point]| {
        let is_step = |point: &Point| Point::step(point.age_s).start == point.age_s;
        points.len() <= MAX_POINTS && points.is_sorted_by_key(|point| point.age_s) && points.iter().all(is_step)
    };
    let mut seen = BTreeSet::new();
    let is_sound = |it: &ReleaseCoverage| {
        is_curve(&it.guests) && is_curve(&it.passers) && seen.insert((it.class.clone(), it.version))
    };
    let is_id = coverage.fleet.len() <= 64 && coverage.fleet.bytes().all(|byte| byte.is_ascii_graphic());
    let is_sound = is_id && coverage.releases.len() <= MAX_RELEASES && coverage.releases.iter().all(is_sound);
    ensure!(is_sound, "its counts are out of order, or more than a device keeps");
    Ok(coverage)
}

/// The highest version of each class.
pub fn newest_of<'a>(releases: impl IntoIterator<Item = &'a ReleaseCoverage>) -> BTreeMap<&'a ClassName, Version> {
    let mut newest = BTreeMap::new();
    for release in releases {
        let version = newest.entry(&release.class).or_default();
        *version = release.version.max(*version);
    }
    newest
}
