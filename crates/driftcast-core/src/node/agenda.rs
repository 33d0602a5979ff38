//! What the parts of a node leave for others to act on. They call nothing above them, and write here instead.

use std::collections::VecDeque;

use super::job::{Queue, Task};
use super::timers::Timers;
use super::{Counters, Event, LinkId};
use crate::statement::{Kind, Statement};

pub struct Agenda {
    pub jobs: Queue,
    pub timers: Timers,
    pub events: VecDeque<Event>,
    /// The counters are only added to. No decision reads them.
    pub counters: Counters,
    /// What the links have not been told yet.
    pub news: Option<News>,
    /// The links on which a neighbour may have another chain of roots.
    pub show_roots_on: Vec<LinkId>,
    /// Something that the plan is made from has changed.
    pub plan_is_stale: bool,
    /// The clock has not been told the newest heartbeat's time yet.
    pub has_new_heartbeat: bool,
    /// The symbols that wait for a fountain's description have not been looked at since one came.
    pub has_new_description: bool,
}

#[derive(Default)]
pub struct News {
    pub statements: Vec<Statement>,
    /// Whether some of them are objections, which no advert shows to be lacking.
    pub has_objections: bool,
    /// Whether the wanted or the held payloads changed.
    pub has_new_plan: bool,
    /// The link that brought the statements, if one did.
    pub link: Option<LinkId>,
}

impl News {
    pub fn changes_inventory(&self) -> bool {
        self.statements.iter().any(|statement| statement.head().kind != Kind::Heartbeat)
    }
}

impl Agenda {
    pub fn new(memory_bytes: u64) -> Self {
        let (timers, events, counters, news, show_roots_on, has_new_heartbeat, has_new_description) =
            Default::default();
        let jobs = Queue::new(memory_bytes);
        Self {
            jobs,
            timers,
            events,
            counters,
            news,
            show_roots_on,
            plan_is_stale: true,
            has_new_heartbeat,
            has_new_description,
        }
    }

    pub fn queue(&mut self, task: Task) {
        self.jobs.push(task);
    }

    pub fn report_trouble(&mut self, message: String) {
        self.events.push_back(Event::Trouble { message });
    }

    /// The accepted statements that the links have not been told of, oldest first.
    pub fn new_statements(&self) -> &[Statement] {
        self.news.as_ref().map_or(&[], |news| &news.statements)
    }

    /// Has the links look again at what is wanted and on offer.
    pub fn announce_plan(&mut self) {
        self.news.get_or_insert_default().has_new_plan = true;
    }
}
