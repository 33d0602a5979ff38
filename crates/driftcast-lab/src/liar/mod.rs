//! The search for the worst liar: a (μ+λ) evolutionary algorithm over scripts that alter, relabel and retime overheard
//! frames. A liar's fitness is how long it delays a release, with a tenth of the airtime.

mod arena;
mod breed;

use std::io::Write;
use std::num::{NonZeroU64, NonZeroUsize};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::ValueEnum;

pub use self::arena::Arena;
use crate::hostile::{self, Rule};
use crate::scenario::{Behaviour, HostileSpec};
use crate::seeds::{self, Dice};

const AIRTIME: f64 = 0.1;
/// No liar may delay an urgent patch by more than this, or make a large release take more than so many times as long.
const MAX_DELAY_S: f64 = 2.0;
const MAX_RATIO: f64 = 3.0;
/// How many scripts survive each generation, and how many are bred from them.
const PARENTS: usize = 8;
const CHILDREN: usize = 24;
/// A survivor is run again in each generation, up to this many times, so that none lives on one run's luck.
const MAX_RUNS: usize = 8;

/// Search for the worst liar that has a tenth of the airtime. Exits with 1 if one delays an urgent patch by over 2 s, or a
/// large release by over three times.
#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many generations to breed in each arena. One takes about 30 runs.
    #[arg(long, default_value_t = 20)]
    generations: u32,
    /// The arenas to search. The default is all.
    #[arg(long, value_delimiter = ',')]
    only: Vec<Arena>,
    /// How many runs to make at once. The default is one for each core.
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Breed nothing, and judge each of these behaviours instead.
    #[arg(long, value_delimiter = ',', value_parser = |name: &str| serde_json::from_value::<Behaviour>(name.into()))]
    behaviours: Vec<Behaviour>,
    /// How many fresh seeds each liar is judged on.
    #[arg(long, default_value = "30")]
    runs: NonZeroU64,
    /// Save each arena's worst run in this folder, for `sim`.
    #[arg(long)]
    out: Option<PathBuf>,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    let threads = args.threads.map_or_else(std::thread::available_parallelism, Ok)?.get();
    let (mut out, mut failures) = (std::io::stdout(), 0);
    for &arena in if args.only.is_empty() { Arena::value_variants() } else { &args.only } {
        let mut search = Search { arena, threads, dice: Dice(fastrand::Rng::with_seed(args.seed)) };
        let mut liars =
            Vec::from_iter(args.behaviours.iter().map(|&behaviour| HostileSpec { behaviour, ..scripted(&[]) }));
        if liars.is_empty() {
            liars.push(scripted(&search.evolve(args.generations).and_then(|script| search.simplify(script))?));
        }
        let first = u64::from(search.dice.u32(..));
        let on_each_seed = |liar: Option<&HostileSpec>| {
            search.races(&Vec::from_iter((first..first + args.runs.get()).map(|seed| (liar.cloned(), seed))))
        };
        let (most, unit) = if arena.is_large() { (MAX_RATIO, "times") } else { (MAX_DELAY_S, "s") };
        let without = on_each_seed(None)?;
        for liar in &liars {
            let harm = |(with, without): (f64, &f64)| if arena.is_large() { with / without } else { with - without };
            let mut harms: Vec<_> =
                on_each_seed(Some(liar))?.into_iter().zip(&without).map(harm).zip(first..).collect();
            harms.sort_by(|a, b| a.0.total_cmp(&b.0));
            let ((median, _), (worst, seed)) = (harms[harms.len() / 2], harms[harms.len() - 1]);
            let (name, verdict) =
                (format!("{arena:?}-{:?}", liar.behaviour), if worst > most { ": too much" } else { "" });
            writeln!(out, "{name} delays by {median:.2} {unit}, and at most {worst:.2}{verdict}")?;
            liar.script.iter().try_for_each(|rule| writeln!(out, "    {}", serde_json::json!(rule)))?;
            if let Some(folder) = &args.out {
                arena.scenario(Some(liar), seed).save(&folder.join(name.to_lowercase()))?;
            }
            failures += u32::from(worst > most);
        }
    }
    let verdict = if failures == 0 { "PASS" } else { "FAIL" };
    writeln!(
        out,
        "{verdict}: {failures} liars delay a patch by over {MAX_DELAY_S} s, or a large release by over {MAX_RATIO} times"
    )?;
    Ok(ExitCode::from(u8::from(failures > 0)))
}

/// A liar that follows a script, within its share of the airtime.
pub fn scripted(script: &[Rule]) -> HostileSpec {
    let (behaviour, script) = (Behaviour::Scripted, script.to_vec());
    HostileSpec { behaviour, script, airtime: Some(AIRTIME), ..HostileSpec::default() }
}

struct Search {
    arena: Arena,
    threads: usize,
    dice: Dice,
}

impl Search {
    /// The seconds that the slowest truck needs in each of the runs.
    fn races(&self, runs: &[(Option<HostileSpec>, u64)]) -> Result<Vec<f64>> {
        let race = |place: u64| self.arena.race(runs[place as usize].0.as_ref(), runs[place as usize].1);
        seeds::map(0..runs.len() as u64, self.threads, race).into_iter().collect()
    }

    fn evolve(&mut self, generations: u32) -> Result<Vec<Rule>> {
        // Each script, with its results so far. The best come first.
        let mut pool: Vec<_> = hostile::known_scripts().map(|script| (script, Vec::new())).collect();
        for _ in 0..generations.max(1) {
            let parents = pool.len();
            for _ in 0..CHILDREN {
                let child = if self.dice.one_in(5) {
                    breed::random(&mut self.dice)
                } else {
                    let [mother, father] = [(); 2].map(|()| &pool[self.dice.usize(..parents)].0);
                    breed::mutated(mother.clone(), father, &mut self.dice)
                };
                pool.push((child, Vec::new()));
            }
            let mut unsure: Vec<_> = pool.iter_mut().filter(|(_, results)| results.len() < MAX_RUNS).collect();
            let runs: Vec<_> =
                unsure.iter().map(|(script, _)| (Some(scripted(script)), self.dice.u32(..).into())).collect();
            unsure.iter_mut().zip(self.races(&runs)?).for_each(|((_, results), result)| results.push(result));
            // As if each had had half a run more that delayed nothing, which favours the proven.
            let fitness = |results: &[f64]| results.iter().sum::<f64>() / (results.len() as f64 + 0.5);
            pool.sort_by(|a, b| fitness(&b.1).total_cmp(&fitness(&a.1)));
            pool.truncate(PARENTS);
        }
        Ok(pool.swap_remove(0).0)
    }

    /// Drops rules, parts and edits for as long as the script keeps nine tenths of its effect.
    fn simplify(&mut self, mut script: Vec<Rule>) -> Result<Vec<Rule>> {
        let seeds = [(); MAX_RUNS].map(|()| u64::from(self.dice.u32(..)));
        let effect = |script: &[Rule]| -> Result<f64> {
            Ok(self.races(&seeds.map(|seed| (Some(scripted(script)), seed)))?.iter().sum())
        };
        let enough = 0.9 * effect(&script)?;
        let mut tried = 0;
        while let Some(candidate) = breed::simpler(&script).into_iter().nth(tried) {
            if effect(&candidate)? >= enough {
                script = candidate;
            } else {
                tried += 1;
            }
        }
        Ok(script)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_bred_script_can_be_saved_and_read_back() {
        let mut dice = Dice(fastrand::Rng::with_seed(1));
        let mut script = breed::random(&mut dice);
        for _ in 0..2000 {
            script = breed::mutated(script, &breed::random(&mut dice), &mut dice);
            assert!(!script.is_empty() && script.iter().all(|rule| !rule.parts.is_empty()));
        }
        let liar = scripted(&script);
        assert_eq!(toml::from_str::<HostileSpec>(&toml::to_string(&liar).unwrap()).unwrap(), liar);
    }

    #[test]
    fn with_no_liar_the_trucks_win_each_race_with_time_to_spare() {
        for arena in Arena::value_variants() {
            let needs_s = arena.race(None, 1).unwrap();
            assert!(needs_s > 0.0 && needs_s < if arena.is_large() { 40.0 } else { 5.0 }, "{arena:?}: {needs_s} s");
        }
    }

    #[test]
    fn a_liar_keeps_to_its_share_of_the_airtime() {
        let lie = hostile::Lie { from: hostile::Source::Advert, edits: vec![hostile::Edit::Pad] };
        let liar = scripted(&[Rule { on: hostile::Cue::Always, after_ms: 0, times: 1, parts: vec![lie] }]);
        let mut rig = crate::sim::Rig::seeded(1).trucks(2);
        rig.spec.hostile.push(HostileSpec { devices: "t1".into(), ..liar });
        rig.spec.links.get_mut("v2v").unwrap().loss = 0.0;
        rig.publish("list", 100);
        rig.meet("t0 t1", 100.0);
        // A full frame takes 3,894 us.
        assert_eq!(rig.run().totals("t0").hostile_frames, 10_000_000 / 3894);
    }
}
