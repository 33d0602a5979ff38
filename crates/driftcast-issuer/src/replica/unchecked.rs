//! Decisions that a returning machine has brought to a shared store, and that may be in a page which it could not read.
//!
//! If the page has such a decision, it was replaced long ago. If not, it was made apart and is a conflict. A failed read
//! shows neither, so the question waits in the state for any machine that has the page.

use std::collections::BTreeSet;

use driftcast_format::ClassName;
use serde::{Deserialize, Serialize};

use super::packed;
use crate::history::Mark;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Unchecked {
    pub class: ClassName,
    #[serde(with = "packed")]
    pub mark: Mark,
    /// The pages that are still to be searched.
    pub pages: BTreeSet<String>,
}
