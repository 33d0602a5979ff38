# A daemon's floor in a subdirectory of a new card was doubted

Script: `daemons_floor_in_a_new_cards_subdirectory_is_doubted`.

- **Found by** a model that fixed floors, as a limit of [that fix](new-floor-card-loses-bundles-at-each-start.md).
- **How it showed.** The truck lost its bundles at each start, and failed `--max-age`.
- **Cause.** The mount table alone does not tell a blank card from an empty `/media` whose card is out.
- **Fix.** The data notes where the file system of a believed floor is mounted. If a whole file system is mounted there and lacks the floor's directory, the floor is really gone.
- **Test.** The script. Those about bare mount points still hold.
- **Cost.** One more file. `device init` is still needed if the data is lost too, or something else makes the directory first.
