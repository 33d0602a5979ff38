//! Asks each truck whether some ids are listed, by the code that answers for a daemon.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
use driftcast_core::lists::{ListReader, Verdict};
use driftcast_core::patch::list::Id;
use driftcast_core::{ClassName, Now};

use crate::support::crowd::Cab;

/// The ids of each list.
pub type Questions = BTreeMap<ClassName, Vec<Id>>;

pub fn read_questions(path: &Path) -> Result<Questions> {
    let mut questions = Questions::new();
    for line in std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?.lines() {
        let (list, id) = line.split_once(' ').with_context(|| format!("{line:?} is not a list's name and an id"))?;
        questions.entry(list.parse()?).or_default().push(id.parse()?);
    }
    Ok(questions)
}

/// One truck's reader of each list, and which of the ids it last found listed.
pub struct Asker(Vec<(ListReader, Vec<bool>)>);

impl Asker {
    pub fn new(questions: &Questions) -> Self {
        Self(questions.iter().map(|(list, ids)| (ListReader::new(list), vec![false; ids.len()])).collect())
    }

    /// Asks every question, and gives `changed` each answer that differs from the last.
    pub fn ask(&mut self, questions: &Questions, cab: &Cab, now: Now, mut changed: impl FnMut(&ClassName, &Id, bool)) {
        let status = cab.node.status(now);
        for ((list, ids), (reader, answers)) in questions.iter().zip(&mut self.0) {
            reader.follow(&status, &Default::default(), |class| cab.open_active(class));
            for (id, was_listed) in ids.iter().zip(answers) {
                let is_listed = reader.answer(id, 0.0, None).verdict == Verdict::Listed;
                if std::mem::replace(was_listed, is_listed) != is_listed {
                    changed(list, id, is_listed);
                }
            }
        }
    }
}
