//! `fleet wait`: lets a script go on once enough of the connected trucks have a release.

use std::io::{Write, stdout};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use driftcast_core::statement::Share;
use driftcast_core::{ClassName, Version};

use super::moment::Moment;
use super::report::Report;
use super::sources::{self, Answer};
use super::words::{number, percent};
use crate::services::duration;

const PAUSE: Duration = Duration::from_secs(2);

#[derive(Debug, Args)]
pub(crate) struct WaitArgs {
    /// The class or list
    class: ClassName,

    /// The version, as the command that published it printed it; a later release that includes it counts too
    version: u64,

    /// The API of a gateway; repeat for each, since every one must answer
    #[arg(long, value_name = "URL", required = true)]
    from: Vec<String>,

    /// How many of the connected trucks that take the class must have it
    #[arg(long, value_name = "PERCENT", default_value = "99%")]
    share: Share,

    /// How long to wait before failing
    #[arg(long, value_name = "TIME", default_value = "10m", value_parser = duration)]
    timeout: Duration,
}

impl WaitArgs {
    pub fn run(self) -> Result<()> {
        let began = Instant::now();
        loop {
            let answers = sources::ask_all(&self.from)?;
            self.refuse_staged(&answers)?;
            match self.reached(answers) {
                Ok(moment) => return Ok(writeln!(stdout(), "{}", describe(moment))?),
                Err(lack) if began.elapsed() >= self.timeout => {
                    let (class, version, share) = (&self.class, self.version, self.share);
                    bail!("version {version} of {class} has not reached {share} in time: {lack:#}")
                }
                Err(_) => std::thread::sleep(PAUSE.min(self.timeout.saturating_sub(began.elapsed()))),
            }
        }
    }

    fn refuse_staged(&self, answers: &[Answer]) -> Result<()> {
        let known = answers.iter().flat_map(|(_, answer)| answer).flat_map(|source| &source.releases);
        let newest = known.filter(|it| it.class == self.class).max_by_key(|it| it.version);
        ensure!(
            newest.and_then(|it| it.staged.as_ref()).is_none_or(|staged| staged.version != Version(self.version)),
            "that version is staged or scheduled, and gateways count only releases that are for every truck; wait for \
             the version that `issuer promote` prints"
        );
        Ok(())
    }

    fn reached(&self, answers: Vec<Answer>) -> Result<Moment> {
        let version = Version(self.version);
        let known = answers.iter().flat_map(|(_, answer)| answer).flat_map(|source| &source.releases);
        let mut spots = known.filter(|it| it.class == self.class).flat_map(|it| &it.blind_spots);
        let may_be_overlooked = spots.any(|spot| spot.has(version));
        let report = Report::join(answers, None);
        // The trucks of a gateway that does not answer are the likeliest to be behind.
        if let Some((from, problem)) = report.sources.iter().find_map(|it| Some((&it.from, it.problem.as_ref()?))) {
            bail!("{from} is not counted: {problem}");
        }
        let classes = [Some(self.class.clone()), self.class.urgent_part()];
        let own = report.releases.iter().find(|it| it.version == version && classes.contains(&Some(it.class.clone())));
        // A gateway has no counts of a release that it skipped.
        let later = report.releases.iter().filter(|it| it.class == self.class && it.version > version);
        let release = own.or(later.min_by_key(|it| it.version)).context("no gateway has heard of it")?;
        let is_left_out = release.is_left_out || (own.is_none() && may_be_overlooked);
        ensure!(!is_left_out, "a later release was signed without it; see `driftcast issuer status`");
        let moment = release.guests.as_ref().context("no connected truck takes the class")?.latest;
        ensure!(moment.share >= self.share.fraction(), describe(moment));
        Ok(moment)
    }
}

fn describe(Moment { share, sample, counts, .. }: Moment) -> String {
    let (share, sample, rejected) = (percent(share), number(sample), number(counts.rejected));
    format!("{share} of {sample} connected trucks have it, and {rejected} rejected it")
}
