//! A program on a device that asks about a list's probes whenever the device has news of the list.

use driftcast_core::lists::{ListReader, Verdict};
use driftcast_core::node::Status;
use driftcast_core::secret::Secrets;
use driftcast_core::{ClassName, Version, sha256};

use super::Drive;
use super::home::device_paths;
use crate::record::{Digest, EventKind, Held};
use crate::scenario::List;

pub(super) struct Asker {
    /// Its list's place in the scenario.
    pub number: usize,
    /// The highest urgent version that a release of the urgent part has named to the device since it started.
    pub heard_urgent: Version,
    reader: ListReader,
    /// The base and the urgent part, when it last asked.
    parts: [Option<Held>; 2],
}

impl Asker {
    pub fn new(number: usize, list: &List) -> Self {
        Self { number, heard_urgent: Version::NONE, reader: ListReader::new(&list.class), parts: [None, None] }
    }

    pub fn ask(&mut self, list: &List, status: &Status, drive: &dyn Drive) -> EventKind {
        let path = |class: &ClassName| device_paths(drive.root()).active(class);
        self.reader.follow(status, &Secrets::default(), |class| drive.disk().open(&path(class)));
        for (held, class) in self.parts.iter_mut().zip([list.class.clone()].into_iter().chain(list.class.urgent_part()))
        {
            let active = status.classes.get(&class).and_then(|it| it.version.zip(it.bytes));
            *held = active.map(|(Version(version), len)| {
                held.take().filter(|held| held.version == version).unwrap_or_else(|| {
                    let file = drive.peek(&path(&class)).unwrap_or_default();
                    Held { version, sha256: Digest(sha256(&file[..file.len().min(len as usize)])) }
                })
            });
        }
        let answers = Vec::from_iter(list.probes.iter().map(|id| self.reader.answer(id, 0.0, None)));
        let letters = answers.iter().map(|answer| match answer.verdict {
            Verdict::Listed => 'L',
            Verdict::Clear => 'C',
            Verdict::CannotTell(_) => '?',
        });
        EventKind::Answered {
            class: list.class.to_string(),
            parts: self.parts.clone().into(),
            heard_urgent: self.heard_urgent.0,
            confirmed_age_s: answers.first().and_then(|answer| answer.confirmed_age_s),
            answers: letters.collect(),
        }
    }
}
