//! Statements that show the issuer to have contradicted itself, on their way back to it.
//!
//! They go out at the node's next wake. Sent with the statement that prompted them, they would skip the link that
//! brought it, and that link is the one which leads to the issuer.

use crate::Uptime;
use crate::node::agenda::Agenda;
use crate::node::timers::Timer;
use crate::statement::{Statement, Trust};

/// The first wait before a node shows its root again. It doubles, so forgeries buy only a few repeats in an epoch.
const ROOT_PAUSE_US: u64 = 60_000_000;

#[derive(Default)]
pub struct Objections {
    waiting: Vec<Statement>,
    root_showings: u32,
    root_due_at: Uptime,
}

impl Objections {
    pub fn raise(&mut self, statement: &Statement, now: Uptime, agenda: &mut Agenda) {
        if !self.waiting.contains(statement) {
            self.waiting.push(statement.clone());
        }
        agenda.timers.set_by(Timer::Soon, now);
    }

    /// A stamped statement with a wrong signature may come from a neighbour that has another root for this epoch.
    pub fn show_root(&mut self, trust: &Trust, now: Uptime, agenda: &mut Agenda) {
        if let [_, .., newest] = trust.roots()
            && now >= self.root_due_at
        {
            self.root_due_at = now + (ROOT_PAUSE_US << self.root_showings.min(20));
            self.root_showings += 1;
            self.raise(newest, now, agenda);
        }
    }

    pub fn send(&mut self, agenda: &mut Agenda) {
        if !self.waiting.is_empty() {
            agenda.news.get_or_insert_default().statements.append(&mut self.waiting);
        }
    }
}
