//! The urgent versions that have had their share, so that none has two.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::{ClassId, ClassName, Version};

/// The urgent versions of this many classes are saved, so that the state fits a page of its file.
pub const SAVED_CLASSES: usize = 64;

#[derive(Clone, Debug)]
pub struct Known {
    /// Their wrapping sum, which shows cheaply that nothing has changed.
    pub sum: u64,
    /// The highest of each class since the start, and that of the roots. Until the first news, it is what was saved.
    highest: BTreeMap<Option<ClassId>, Version>,
    has_followed: bool,
}

impl Known {
    pub fn new(sum: u64, highest: Vec<(Option<ClassId>, Version)>) -> Self {
        Self { sum, highest: highest.into_iter().collect(), has_followed: false }
    }

    /// The versions among `all` that are new, in order. `None` if there is nothing to save either.
    pub fn take_news<'a, I>(&mut self, all: impl Fn() -> I, shared_from: Version) -> Option<Vec<Version>>
    where
        I: Iterator<Item = (Option<&'a ClassName>, Version)>,
    {
        let sum = all().fold(0, |sum: u64, (_, version)| sum.wrapping_add(version.0));
        let old_sum = std::mem::replace(&mut self.sum, sum);
        let is_first = !std::mem::replace(&mut self.has_followed, true);
        if sum == old_sum && !is_first {
            return None;
        }
        // The most that a class which is not listed can have had. An earlier program listed none.
        let unlisted = match self.highest.values().min() {
            None if is_first => shared_from,
            Some(lowest) if is_first && self.highest.len() == SAVED_CLASSES => *lowest,
            _ => Version::NONE,
        };
        let old = if is_first { std::mem::take(&mut self.highest) } else { self.highest.clone() };
        // A new root takes each class away until it is signed again, which is no news.
        for (class, version) in all() {
            let highest = self.highest.entry(class.map(ClassName::id)).or_default();
            *highest = version.max(*highest);
        }
        let news = self.highest.iter().filter(|(class, version)| *version > old.get(class).unwrap_or(&unlisted));
        // A link that has never been used has no news.
        let news = news.filter(|_| !(is_first && [0, sum].contains(&old_sum)));
        let mut news = Vec::from_iter(news.map(|(_, version)| *version));
        news.sort_unstable();
        Some(news)
    }

    pub fn to_save(&self) -> Vec<(Option<ClassId>, Version)> {
        let mut highest = Vec::from_iter(self.highest.clone().into_iter().filter(|(_, it)| *it != Version::NONE));
        highest.sort_by_key(|(_, version)| Reverse(*version));
        highest.truncate(SAVED_CLASSES);
        highest
    }
}
