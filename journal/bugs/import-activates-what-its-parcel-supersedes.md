# An import activated a bundle that its own parcel superseded

Script: `reload_differs_from_a_restart`.

- **Found by** that random test, in its first run.
- **How it showed.** A truck's check had changed. Its import activated a bundle that it had once rejected, although the parcel brought a later one.
- **Cause.** Without a daemon, `import` ran all of the node's jobs before it read the parcel. A schedule whose date had passed would likewise have come before the parcel's halt.
- **Fix.** It reads the parcel first.
- **Test.** The script, in its round 11.
- **Cost.** None is known. It was not timed.
