//! RaptorQ's encoding plans, one for each size of block. A plan saves most of the work of minting.
//!
//! `raptorq` has a cache of its own, which is never emptied, and in a daemon grows by a plan with most new payloads.

use std::sync::{Arc, Mutex};

use raptorq::SourceBlockEncodingPlan;

const MAX_PLANS: usize = 64;
/// Two of the largest blocks.
const TRIMMED_SYMBOLS: u32 = 2048;

/// With their blocks' numbers of symbols. The first was used last.
static PLANS: Mutex<Vec<(u16, Arc<SourceBlockEncodingPlan>)>> = Mutex::new(Vec::new());

fn with_plans<T>(change: impl FnOnce(&mut Vec<(u16, Arc<SourceBlockEncodingPlan>)>) -> T) -> T {
    change(&mut PLANS.lock().expect("nothing panics under this lock"))
}

pub(super) fn plan(symbols: u16) -> Arc<SourceBlockEncodingPlan> {
    let known = with_plans(|plans| plans.iter().find(|(size, _)| *size == symbols).map(|(_, plan)| plan.clone()));
    let plan = known.unwrap_or_else(|| Arc::new(SourceBlockEncodingPlan::generate(symbols)));
    with_plans(|plans| {
        plans.retain(|(size, _)| *size != symbols);
        plans.insert(0, (symbols, plan.clone()));
        plans.truncate(MAX_PLANS);
    });
    plan
}

/// Frees all but the plans that were used last. A program that must stay small calls this now and then.
pub fn trim_plans() {
    let mut symbols = 0;
    with_plans(|plans| {
        plans.retain(|(size, _)| {
            symbols += u32::from(*size);
            symbols <= TRIMMED_SYMBOLS
        });
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trimming_frees_the_plans_of_earlier_payloads() {
        let earliest = Arc::downgrade(&plan(1001));
        (1002..1005).for_each(|symbols| drop(plan(symbols)));
        assert!(earliest.upgrade().is_some());
        trim_plans();
        assert!(earliest.upgrade().is_none());
    }
}
