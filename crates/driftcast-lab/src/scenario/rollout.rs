//! A bundle that is staged or scheduled: who may activate it after each step of the operator's, and from when.

use anyhow::{Context, Result, ensure};
use driftcast_core::statement::{Audience, MAX_GROUPS};

use super::{BundleSpec, micros};

#[derive(Clone, Debug)]
pub struct Rollout {
    pub not_before_us: Option<u64>,
    /// The publication, and then each promotion.
    pub stages: Vec<Stage>,
}

#[derive(Clone, Debug)]
pub struct Stage {
    pub at_us: u64,
    /// It includes the audiences of the earlier stages.
    pub audience: Audience,
}

impl Rollout {
    /// `None` if the bundle is for everyone at once.
    pub(super) fn of(spec: &BundleSpec) -> Result<Option<Self>> {
        if spec.stage.is_none() && spec.not_before_s.is_none() {
            ensure!(spec.promotions.is_empty(), "only a bundle that has a stage can be promoted");
            return Ok(None);
        }
        ensure!(!spec.urgent && !spec.rollback, "an urgent bundle or a rollback cannot be staged or scheduled");
        let at_us = micros(spec.at_s.context("a preinstalled bundle cannot be staged or scheduled")?)?;
        let not_before_us = spec.not_before_s.map(micros).transpose()?;
        ensure!(not_before_us.is_none_or(|date_us| date_us > at_us), "not_before_s must be later than at_s");
        let mut last = Stage { at_us, audience: audience(spec.stage.as_deref())? };
        ensure!(not_before_us.is_some() || !last.audience.is_everyone(), "a stage of 100% holds nobody back");
        let mut stages = vec![last.clone()];
        for promotion in &spec.promotions {
            let (at_us, added) = (micros(promotion.at_s)?, audience(promotion.stage.as_deref())?);
            ensure!(at_us >= last.at_us, "promotions must follow the publication, oldest first");
            ensure!(!last.audience.covers(&added), "the promotion to {added} adds nobody to {}", last.audience);
            last = Stage { at_us, audience: last.audience.union(&added) };
            stages.push(last.clone());
        }
        let has_room = |stage: &Stage| stage.audience.groups.len() <= MAX_GROUPS;
        ensure!(stages.iter().all(has_room), "the stages may name at most {MAX_GROUPS} groups");
        Ok(Some(Self { not_before_us, stages }))
    }
}

fn audience(stage: Option<&str>) -> Result<Audience> {
    Ok(stage.map_or(Ok(Audience::EVERYONE), str::parse)?)
}
