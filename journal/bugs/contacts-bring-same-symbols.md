# Every contact on a wire brought the same symbols

Scripts: `short_contacts_never_finish`, `two_wires_bring_same_symbols`.

- **Found by** a model that tested the links.
- **How it showed.** A 1 MB bundle stood at a fifth after 690 short contacts, and two wires to one gateway brought a bundle 1.93 times.
- **Cause.** All of a node's wires drew a stream's first leaf from one seed, so that a gateway would mint once for all. The first leaf was
  also always the first of a subtree, and contacts of a few frames cannot finish a block from those.
- **Fix.** Each stream has a seed of its own, and starts anywhere if the asker has symbols already. A stream whose symbols mostly come twice
  moves to other leaves.
- **Test.** `contacts_of_a_few_frames_...` and `two_wires_to_one_gateway_...` in `driftcast-core/tests/core/wires/mod.rs`.
- **What failed.** New seeds alone passed the scripts, but the bundle took 274 contacts, against 193 once starts were free. They also failed
  the test of four holders, at 1.43 times the bundle. That was an old fault: holders that drew the same leaves stayed on them, and the old
  code passed 1.3 on 3 of 24 other seeds. With streams that move on, the worst of 24 is 1.28.
- **Cost.** A gateway mints for each truck until 48 subtrees are in hand, and shares them only past that. A resumed transfer costs one more
  mint for each block.
