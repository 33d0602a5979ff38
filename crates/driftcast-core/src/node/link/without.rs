//! An experiment: `DRIFTCAST_WITHOUT` names one of the relay's principles to turn off.

use std::sync::LazyLock;

pub fn without(principle: &str) -> bool {
    static WITHOUT: LazyLock<String> = LazyLock::new(|| std::env::var("DRIFTCAST_WITHOUT").unwrap_or_default());
    *WITHOUT == principle
}
