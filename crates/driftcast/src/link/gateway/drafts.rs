//! What one desk has worked out from the latest news. A crowd is in few states, so it seldom makes a push twice.

use std::collections::BTreeMap;
use std::sync::Arc;

use driftcast_core::node::{Chronicle, Reached, Traffic};
use driftcast_core::wire::Inventory;
use driftcast_core::{ClassId, Version};

use super::bulletin::News;
use super::progress::Debt;
use super::push::{Form, Push};

/// Each push takes at most 14 kB.
const MAX_PUSHES: usize = 64;
const MAX_DEBTS: usize = 1_024;

/// What a guest has shown.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Origin {
    State(Reached),
    /// An epoch, and a page of an inventory.
    Page(u32, Option<ClassId>, bool, Vec<(ClassId, Version)>),
}

#[derive(Default)]
pub struct Drafts {
    news: Arc<News>,
    debts: BTreeMap<(Reached, Form), Option<Debt>>,
    pushes: BTreeMap<(Origin, Form), Option<Arc<Push>>>,
}

impl Drafts {
    pub fn follow(&mut self, news: &Arc<News>) {
        if !Arc::ptr_eq(&self.news, news) {
            *self = Self { news: news.clone(), ..Self::default() };
        }
    }

    /// What a guest in that state must be pushed. The statements of classes that it does not take wait for one of its
    /// own, unless its digest would otherwise name no state.
    pub fn debt(&mut self, reached: Reached, form: Form) -> Option<Debt> {
        let chronicle = &self.news.chronicle;
        let owes_all = form.is_split || chronicle.serial() - reached.all >= Chronicle::STATES / 2;
        remembered(&mut self.debts, MAX_DEBTS, (reached, form), |(_, form)| {
            let owed = chronicle.lacked(reached).filter(|lacked| owes_all || form.is_picked(lacked));
            let (traffic, serial) = owed.map(|lacked| (form.traffic_of(&lacked), lacked.serial)).max()?;
            (traffic == Traffic::Urgent || !form.holds_back).then_some(Debt::News(traffic, serial))
        })
    }

    /// The push for a guest in that state. `None` if it lacks nothing.
    pub fn push(&mut self, reached: Reached, form: Form) -> Option<Arc<Push>> {
        let news = &*self.news;
        remembered(&mut self.pushes, MAX_PUSHES, (Origin::State(reached), form), |(_, form)| {
            let lacked = Vec::from_iter(news.chronicle.lacked(reached));
            (!lacked.is_empty()).then(|| Push::new(news, lacked, form).into())
        })
    }

    /// The push for a guest with that page. `None` if the page lacks nothing, or has something that the gateway lacks.
    pub fn push_for_page(&mut self, epoch: u32, page: &Inventory, form: Form) -> Option<Arc<Push>> {
        let news = &*self.news;
        let page = Some(page).filter(|page| page.newest.len() <= u64::BITS as usize)?;
        let origin = Origin::Page(epoch, page.after, page.more, page.newest.clone());
        remembered(&mut self.pushes, MAX_PUSHES, (origin, form), |(_, form)| {
            let lacked = news.chronicle.lacked_by(epoch, page).filter(|lacked| !lacked.is_empty())?;
            Some(Push::new(news, lacked, form).into())
        })
    }
}

/// The value of a key, which is made unless it is among the `most` that are kept.
fn remembered<K: Ord, V: Clone>(kept: &mut BTreeMap<K, V>, most: usize, key: K, make: impl FnOnce(&K) -> V) -> V {
    if kept.len() > most {
        kept.clear();
    }
    kept.entry(key).or_insert_with_key(make).clone()
}
