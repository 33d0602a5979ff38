# The checker's replays carried news across its own cuts

- **Found by** the model that ran `bench/promises.py --bucket` repeatedly. One run in 12 broke `conflicts_are_loud`.
- **How it showed.** Two machines published apart, and `issuer status` showed no conflict. It was right: the second had overheard the first.
- **Cause.** The air kept frames for later replays before it dropped those of a cut-off sender. A replay then brought that sender's release to
  a device, and so to the other machine. In 19 records, 9 of 246 releases that were made apart got out early.
- **Wrong guesses.** That a flood was to blame, though the device had none at that time; then backlog, and shared ports. It was the steady drizzle of junk.
- **Fix.** The air keeps only what it carries. The checker's cuts are now real, which makes it stricter.
- **Test.** None of its own. A record shows it when a device knows of a release while its machine is still cut off.
