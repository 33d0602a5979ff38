//! Which of the known decisions an operator's name for one can mean.

use std::collections::BTreeSet;

use driftcast_format::ClassName;

use super::line::Record;
use super::state::State;
use crate::IssuerError;
use crate::history::Mark;
use crate::naming::DecisionName;

impl DecisionName {
    pub(crate) fn fits(&self, class: &ClassName, mark: &Mark) -> bool {
        [mark.rank.version, mark.id().version].contains(&self.version) && self.allows(class, &mark.rank.content.0)
    }

    /// The exact name of each decision that it fits, in the state's histories or in `log`.
    pub(crate) fn meanings(&self, state: &State, log: &[Record]) -> Vec<Self> {
        let marked = state.classes.iter().flat_map(|(class, known)| {
            known.history.marks.keys().filter(|mark| self.fits(class, mark)).map(move |mark| (class, mark.rank.content))
        });
        let logged = log.iter().filter(|it| it.version == self.version && self.allows(&it.class, &it.sha256));
        let found: BTreeSet<_> = marked.chain(logged.map(|record| (&record.class, record.digest()))).collect();
        found.into_iter().map(|(class, (sha256, _))| Self::new(Some(class), self.version, &sha256)).collect()
    }

    /// The exact name of the one decision that it fits, or itself if the state knows of none.
    pub(crate) fn pinned(self, state: &State, log: &[Record]) -> Result<Self, IssuerError> {
        match &self.meanings(state, log)[..] {
            [] => Ok(self),
            [only] => Ok(Self { sha256: only.sha256.clone().max(self.sha256), ..only.clone() }),
            several => Err(IssuerError::Ambiguous { name: self, meanings: several.into() }),
        }
    }
}
