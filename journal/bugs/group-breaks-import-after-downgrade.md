# A group breaks `import` after going back to 3f2bd40

Script: `group_breaks_import_after_downgrade`.

- **Found by** a model that tested rollouts.
- **How it shows.** 3f2bd40 calls `settings.json` damaged, and refuses a parcel until the daemon or `device init` has run, as its message says.
- **Cause.** c853730 added `groups` to that file and to its checksum. 3f2bd40 works out the checksum without them.
- **No file suits both.** Both read the one `checksum`, and c853730 finds its groups nowhere else. So either 3f2bd40 refuses the file, or c853730 sees no groups.
- **Not built: keeping the groups elsewhere.** That mends this script. But a pilot that goes back to c853730 would then leave its stage at its next import, with no message.
- **Ended** when [programs before 0.2.0 lost their support](../older-programs.md). The script went with it.
