//! The *plain* track: whole statements, and a payload's [cycles](super::cycle) between them.

use std::collections::VecDeque;
use std::sync::Arc;

use super::cycle::{Audience, Rhythm};
use super::heartbeats;
use super::item::Item;
use super::rotation::Rotation;
use super::track::Site;
use crate::node::Counters;
use crate::node::link::{Effects, View};
use crate::payload::{PayloadId, Subtree};
use crate::statement::Statement;
use crate::wire;

pub struct Plain {
    mtu: usize,
    /// They go out in turn. There is at least one, and no more beside symbols.
    statements: Vec<Statement>,
    next_statement: usize,
    symbols: Option<(Rotation, Rhythm)>,
    /// How many cycles have begun since the statement was last sent. `None` if it never was.
    cycles: Option<u32>,
    /// The rest of the cycle or the statement that is being sent.
    frames: VecDeque<Vec<u8>>,
    /// How many of those are the statement's. They stay together, since a piece is of use only after its head.
    statement_frames: usize,
}

impl Plain {
    /// `None` if the statement or the symbols do not fit the link's frames.
    pub fn new(
        item: &Item,
        kept: Option<Self>,
        Site { link, config, rng }: &mut Site,
        view: View<'_>,
        effects: &mut Effects<'_>,
    ) -> Option<Self> {
        let statement_frames = wire::statement_frames(&item.statement, config.mtu)?.iter().map(Vec::len).collect();
        let statements: Vec<_> = item.before.iter().chain([&item.statement]).cloned().collect();
        let mut track = kept.unwrap_or_else(|| Self {
            mtu: config.mtu,
            statements: Vec::new(),
            next_statement: rng.usize(..statements.len()),
            symbols: None,
            cycles: None,
            frames: VecDeque::new(),
            statement_frames: 0,
        });
        if track.statements != statements {
            (track.statements, track.cycles) = (statements, None);
        }
        if let Some(spec) = &item.payload {
            let Item { need_bytes, share, is_tight, is_awaited, rider_bytes, .. } = *item;
            let audience = Audience { need_bytes, share, is_tight, is_awaited, rider_bytes, statement_frames };
            // Frames that have no room for a rider go without.
            let rhythm = Rhythm::choose(spec.geometry(), config, &audience)
                .or_else(|| Rhythm::choose(spec.geometry(), config, &Audience { rider_bytes: 0, ..audience }))?;
            let mut rotation = track.symbols.map_or_else(|| Rotation::new(spec, *link, config, rng), |(kept, _)| kept);
            rotation.refill(view.holdings.get(&spec.id)?, effects);
            track.symbols = Some((rotation, rhythm));
        }
        Some(track)
    }

    pub fn is_ready(&self) -> bool {
        !self.frames.is_empty() || self.symbols.as_ref().is_none_or(|(rotation, _)| rotation.is_ready())
    }

    pub fn goes_next(&self) -> bool {
        self.statement_frames > 0
    }

    pub fn is_in_cycle(&self) -> bool {
        !self.frames.is_empty()
    }

    pub fn cycle_bytes(&self) -> usize {
        let statement_bytes: usize = self.statements[0].pieces().iter().map(|piece| piece.len()).sum();
        statement_bytes + self.symbols.as_ref().map_or(0, |(_, rhythm)| rhythm.bytes())
    }

    pub fn announce(&mut self, counters: &mut Counters) -> Vec<usize> {
        self.next_statement = self.statements.len() - 1;
        self.begin_statement(counters);
        // It comes again after one cycle. In a busy stream, whoever had lost it could otherwise use none of its symbols.
        self.cycles = self.symbols.as_ref().map(|(_, rhythm)| rhythm.cycles_per_statement.saturating_sub(1));
        self.frames.iter().map(Vec::len).collect()
    }

    pub fn minted(&mut self, id: PayloadId, subtree: &Arc<Subtree>) {
        if let Some((rotation, _)) = self.symbols.as_mut().filter(|(rotation, _)| rotation.spec.id == id) {
            rotation.minted(subtree);
        }
    }

    pub fn next_frame(&mut self, view: View<'_>, effects: &mut Effects<'_>) -> Option<Vec<u8>> {
        if self.frames.is_empty() {
            self.begin_cycle(view, effects);
        }
        self.statement_frames = self.statement_frames.saturating_sub(1);
        self.frames.pop_front()
    }

    fn begin_cycle(&mut self, view: View<'_>, effects: &mut Effects<'_>) {
        let gap = self.symbols.as_ref().map_or(0, |(_, rhythm)| rhythm.cycles_per_statement);
        if self.cycles.is_none_or(|cycles| cycles >= gap) {
            self.begin_statement(effects.counters);
        }
        if let Some((rotation, rhythm)) = &mut self.symbols
            && let Some(holding) = view.holdings.get(&rotation.spec.id)
        {
            rotation.write(rhythm, holding, effects, &mut self.frames);
            self.cycles = self.cycles.map(|cycles| cycles + 1);
        }
    }

    /// Replaces the frames with the next statement's. There are none if it is too large for the link.
    fn begin_statement(&mut self, counters: &mut Counters) {
        let place = self.next_statement % self.statements.len();
        let frames = wire::statement_frames(&self.statements[place], self.mtu).unwrap_or_default();
        let copies = heartbeats::copies(&self.statements[place], frames.len());
        self.frames = frames.into_iter().flat_map(|frame| vec![frame; copies]).collect();
        (self.next_statement, self.statement_frames, self.cycles) = (place + 1, self.frames.len(), Some(0));
        counters.refused.too_large_for_link += u64::from(self.frames.is_empty());
        counters.sent_statement_bytes += self.frames.iter().map(|frame| frame.len() as u64).sum::<u64>();
    }
}
