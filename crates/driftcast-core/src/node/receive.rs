//! Takes a frame apart. Statements and symbols go to the node's state, which checks them; the link hears of the outcome.

use super::gather::Intake;
use super::link::{Link, Traffic};
use super::state::State;
use crate::statement::{Head, Kind, ReleaseLead};
use crate::wire::Part;
use crate::{Now, Version};

/// No honest frame has more parts. It bounds the hashing that one frame can cause.
const MAX_PARTS: usize = 24;

/// Returns whether the frame brought something urgent that was new and passed its check.
pub fn take_in(state: &mut State, link: &mut Link, clocks: Now, mut frame: &[u8]) -> Traffic {
    let (now, id, mut is_urgent) = (clocks.uptime, link.id(), false);
    let accepted = state.counters.statements_accepted;
    let urgent_only = link.is_urgent_only();
    let mut talk = link.talk();
    talk.iter_mut().for_each(|talk| talk.start_frame(now, urgent_only));
    for _ in 0..MAX_PARTS {
        match Part::take(&mut frame) {
            None => break,
            Some(Part::Branch { tag, ref branch }) => {
                // It may belong to a release that came earlier in this frame.
                if state.plan_is_stale {
                    state.replan(clocks);
                }
                talk.iter_mut().for_each(|talk| talk.hear_sender(now, tag, branch));
                if !state.partial_tags.contains(&tag) {
                    state.counters.refused.unwanted_symbols += u64::from(branch.span.count);
                } else if let Some((id, intake)) = state.hear_branch(now, tag, branch) {
                    is_urgent |= matches!(intake, Intake::Symbols(1..))
                        && state.wanted.iter().any(|wanted| wanted.id == id && wanted.urgent);
                    talk.iter_mut().for_each(|talk| talk.hear_symbols(state, now, id, intake, branch.content.len()));
                }
            }
            Some(Part::Head(bytes)) => {
                let Ok(head) = Head::parse(bytes) else { break };
                state.hear_head(now, id, &head);
                is_urgent |= state.counters.statements_accepted > accepted && is_pressing(&head);
                talk.iter_mut().for_each(|talk| talk.hear_piece(now, bytes));
            }
            Some(Part::Piece(piece)) => {
                state.hear_piece(now, piece);
                talk.iter_mut().for_each(|talk| talk.hear_piece(now, piece));
            }
            Some(Part::Voice(voice)) => talk.iter_mut().for_each(|talk| talk.hear_voice(voice)),
            Some(Part::Offer(offer)) => {
                talk.iter_mut().for_each(|talk| talk.hear_offer(state, now, &offer, frame.is_empty()));
            }
            Some(Part::Want(want)) => {
                if let Some(talk) = &mut talk {
                    talk.hear_want(state, now, want);
                }
            }
        }
        if frame.is_empty() {
            return Traffic::of(is_urgent);
        }
    }
    state.counters.refused.malformed += 1;
    Traffic::of(is_urgent)
}

fn is_pressing(head: &Head<'_>) -> bool {
    head.kind == Kind::Root
        || (head.kind == Kind::Release && ReleaseLead::peek(head).is_some_and(|lead| lead.urgent != Version::NONE))
}
