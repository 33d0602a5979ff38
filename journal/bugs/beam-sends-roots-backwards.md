# A beam sent its roots backwards

Script: `beam_listener_crawls_through_roots`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** A device that was 12 roots behind gained one epoch a minute, and had no policy after ten minutes.
- **Cause.** Each root was an item of its own. The younger were slightly heavier, and so went first.
- **Fix.** The old roots are one item and the young ones another. A chain goes out oldest first in one go, each root twice, with
  the floor of two rounds.
- **Tried.** One root for each turn spread a round over 200 s, so a listener that had just missed its start needed two. With the
  floor of one round, 12 roots at 20% loss missed the ten minutes.
- **Test.** `a_listener_that_is_many_roots_behind_...` in `beams.rs`.
- **Cost.** A chain holds the beam for up to 30 s at a time, though a new urgent statement ends that. Where the old order happened
  to be right, a listener was sooner done: 196 s against 352 s, for 12 roots and 50 KB with no loss.
