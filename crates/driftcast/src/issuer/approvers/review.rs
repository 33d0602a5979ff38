//! What an approver is shown. Every word of it comes from what they would sign, or from what the fleet's keys have signed.

use std::path::Path;
use std::time::Duration;

use driftcast_core::statement::ReleaseBody;
use driftcast_core::{Bytes, Timestamp};
use driftcast_issuer::RolloutReport;
use driftcast_issuer::approval::{Present, ReleaseProposal};

use super::change;
use crate::issuer::{date, rollout};

/// What would reach the programs on a device. A retirement has no bundle, but may bring one for Open Policy Agent.
pub fn proposed(proposal: &ReleaseProposal) -> &Bytes {
    let for_opa = proposal.release().opa.as_ref().and_then(|opa| opa.empty_bundle.as_ref());
    for_opa.filter(|_| proposal.release().retires).unwrap_or(proposal.bundle())
}

pub fn describe(proposal: &ReleaseProposal, present_bundle: Option<&[u8]>, now: Timestamp) -> String {
    let release = proposal.release();
    let urgency = if proposal.is_urgent() { "an URGENT" } else { "a routine" };
    let kind = if release.retires { "RETIREMENT" } else { "release" };
    let mut lines = vec![format!("{urgency} {kind} of {}, in fleet {}", release.class, proposal.trust().fleet())];
    lines.extend((!proposal.note().is_empty()).then(|| format!("  note      {}", change::escaped(proposal.note()))));
    lines.push(format!("  proposed  {}", describe_version(release, now)));
    let present = proposal.present().map(|present| describe_version(&present.release, now));
    lines.push(format!("  present   {}", present.as_deref().unwrap_or("none, by the proposer's word")));
    lines.extend(cautions(proposal, present_bundle.is_some()).into_iter().map(|it| format!("  CAUTION   {it}")));
    lines.push(String::new());
    lines.extend(change::describe(present_bundle.unwrap_or_default(), proposed(proposal)));
    lines.join("\n") + "\n"
}

fn describe_version(release: &ReleaseBody, now: Timestamp) -> String {
    let age = humantime::format_duration(Duration::from_secs(now.0.saturating_sub(release.issued.0) / 100));
    let content = match release.retires {
        true => "no bundle, since it ends the class".into(),
        false => format!("sha256 {}, {} bytes", hex::encode(release.sha256), release.len),
    };
    format!("version {} of {} ({age} ago)\n            {content}", release.version, date(release.issued.unix_ms()))
}

/// A sentence for each reason why the change that is shown may not be all that devices would see.
fn cautions(proposal: &ReleaseProposal, has_present_bundle: bool) -> Vec<String> {
    let unshown = proposal.also_replaces().into_iter();
    let mut cautions: Vec<_> = unshown.map(|it| format!("it also replaces version {it}, which is not shown")).collect();
    if proposal.is_blind() {
        cautions.push("the issuer was restored, and may have forgotten a later revocation".into());
    }
    if let Some(Present { release, .. }) = proposal.present() {
        if !proposal.trust().upholds(release) {
            cautions.push("the present version was signed under keys that have since been replaced".into());
        }
        if let Some(staged) = RolloutReport::of(release) {
            let staged = change::escaped(&rollout::describe(&staged));
            cautions
                .push(format!("it also replaces a staged bundle that devices may run, which is not shown: {staged}"));
        }
        if !has_present_bundle {
            cautions.push("the present bundle is missing, so all is shown as new; give a copy with --present".into());
        }
    }
    cautions
}

/// Who has approved it, and what is to be done with its `file`.
pub fn next_step(proposal: &ReleaseProposal, file: &Path) -> String {
    let (file, approvers) = (file.display(), proposal.approvers());
    let missing = usize::from(proposal.release().panel().threshold) - approvers.len();
    let next = match (missing, proposal.awaited().join(", ")) {
        _ if proposal.approved().is_ok() => format!("Publish it with `driftcast issuer submit ISSUER {file}`"),
        (0, awaited) => format!("Send {file} back to {awaited}"),
        _ => format!("It needs {missing} more; the next runs `driftcast approve {file} --key KEY`"),
    };
    format!("approved by {}. {next}", if approvers.is_empty() { "nobody yet".into() } else { approvers.join(", ") })
}
