//! What a device tells those who count about the stages that it is in. One that is in none tells nothing.

use crate::node::catalog::Class;
use crate::node::link::View;
use crate::node::plan::Setbacks;
use crate::wire::{Inventory, Stages, Uptake};

pub fn of(class: &Class, setbacks: &Setbacks) -> Option<Uptake> {
    let staged = class.staged()?;
    match class.standing() {
        _ if class.active_version() == staged.version => Some(Uptake::Running),
        Some(_) if setbacks.rejection(staged).is_some() => Some(Uptake::Rejected),
        standing => standing.map(|_| Uptake::Waiting),
    }
}

impl View<'_> {
    pub fn stages_on(&self, page: &Inventory) -> Stages {
        Stages::of(page.newest.iter().map(|(id, _)| of(self.catalog.classes.get(id)?, self.setbacks)))
    }
}
