# A greedy liar keeps a patch from a hidden truck for a pass

Open. `driftcast-lab liar --only edge,door --behaviours greedy` shows it.

- **Found by** the search for the worst liar.
- **How it shows.** A truck that hears only the holder at a yard's edge gets nothing in a pass of 10 s.
- **Cause.** While the 3 MB that the liar asks for are fresh, the yard leaves few holes. The truck cannot hear the yard, and in one trace
  none of its 122 adverts reached the holder.
- **How long it lasts.** With the contact made longer, the patch came after 0.9 to 18.2 s on eight seeds, about when the payload is worn.
- **Test.** `a_greedy_liar_keeps_a_patch_...` in `driftcast-lab/tests/open_bugs.rs`.
- **Not tried.** More holes in a fresh payload's floor. They would slow every honest large transfer.
