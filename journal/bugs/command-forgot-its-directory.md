# A hook or check was known by its words, without its directory

- **Scripts:** `hook_in_new_directory_never_runs`, `import_runs_check_in_another_directory`
- **Found by:** A model that tested the clients.
- **How it showed:** After a config moved to another directory, its `./install` did not run until the next release, and `--max-age` passed.
  An import into a stopped device ran `sh check.sh` in its own directory, and rejected a sound revocation.
- **Cause:** A hook's record had only the words. A check from the command line was saved with its directory only if the first word was a
  relative path.
- **Fix:** Every command is saved with its directory, and a hook's record has the one that it ran in. Its first form caused three bugs:
  `directory-of-a-command-was-not-pinned.md`, `another-directory-forgot-a-rejection.md` and `check-of-a-moved-tree-ran-in-root.md`.
- **Test:** `crates/driftcast/tests/services/hooks.rs`: `the_same_words_in_another_directory_are_another_hook`, and `imports.rs` beside it:
  `a_check_runs_in_the_directory_that_it_was_given_in`.
- **Cost:** Each hook runs once more after the upgrade, and whenever its daemon is started in another directory. An earlier program takes
  the new record for damaged, and runs the hook again. A directory whose name is not UTF-8 is not saved.
