//! Random scripts, and small random changes to them.

use crate::hostile::{Cue, Lie, Rule, Source};
use crate::seeds::Dice;

const MAX_RULES: usize = 5;
const MAX_PARTS: usize = 5;
const MAX_EDITS: usize = 4;

pub fn random(dice: &mut Dice) -> Vec<Rule> {
    (0..dice.usize(1..=3)).map(|_| rule(dice)).collect()
}

/// A script with one to three changes. It may take a rule from `other`.
pub fn mutated(mut script: Vec<Rule>, other: &[Rule], dice: &mut Dice) -> Vec<Rule> {
    for _ in 0..dice.usize(1..=3) {
        let (place, kind) = (dice.usize(..script.len()), dice.u8(..10));
        let chosen = &mut script[place];
        match kind {
            0 => chosen.on = cue(dice),
            1 => (chosen.after_ms, chosen.times) = timing(dice),
            2 | 3 => change(&mut chosen.parts, 1..=MAX_PARTS, lie(dice), dice),
            4..7 => {
                let Lie { from, edits } = dice.pick(&mut chosen.parts);
                change(edits, 0..=MAX_EDITS, *dice.pick(from.edits()), dice);
            }
            7 => change(&mut script, 1..=MAX_RULES, dice.pick(other).clone(), dice),
            _ => change(&mut script, 1..=MAX_RULES, rule(dice), dice),
        }
    }
    script
}

/// Each script that lacks one of this one's rules, parts or edits.
pub fn simpler(script: &[Rule]) -> Vec<Vec<Rule>> {
    let mut scripts = Vec::new();
    let mut add = |remove: &dyn Fn(&mut Vec<Rule>)| {
        let mut script = script.to_vec();
        remove(&mut script);
        script.retain(|rule| !rule.parts.is_empty());
        scripts.extend((!script.is_empty()).then_some(script));
    };
    for (rule, Rule { parts, .. }) in script.iter().enumerate() {
        add(&|script| script[rule].parts.clear());
        for (part, Lie { edits, .. }) in parts.iter().enumerate() {
            add(&|script| drop(script[rule].parts.remove(part)));
            for edit in 0..edits.len() {
                add(&|script| _ = script[rule].parts[part].edits.remove(edit));
            }
        }
    }
    scripts.dedup();
    scripts
}

/// Removes an item, adds the new one, or both.
fn change<T>(items: &mut Vec<T>, lengths: std::ops::RangeInclusive<usize>, new: T, dice: &mut Dice) {
    if items.len() >= *lengths.end() || (!items.is_empty() && dice.bool()) {
        items.remove(dice.usize(..items.len()));
        if items.len() >= *lengths.start() && dice.bool() {
            return;
        }
    }
    items.insert(dice.usize(..=items.len()), new);
}

fn rule(dice: &mut Dice) -> Rule {
    let (after_ms, times) = timing(dice);
    Rule { on: cue(dice), after_ms, times, parts: (0..dice.usize(1..=3)).map(|_| lie(dice)).collect() }
}

fn cue(dice: &mut Dice) -> Cue {
    dice.pick([Cue::Always, Cue::Always, Cue::Advert, Cue::Request, Cue::Statement, Cue::Symbols])
}

fn timing(dice: &mut Dice) -> (u32, u32) {
    (dice.log_uniform(0.3..=1000.0) as u32, dice.pick([1, 1, 2, 8, 64]))
}

fn lie(dice: &mut Dice) -> Lie {
    let from = dice.pick(Source::ALL);
    Lie { from, edits: (0..dice.usize(..=2)).map(|_| *dice.pick(from.edits())).collect() }
}
