# `issuer status` showed a list at the version of its base

Test: `the_issuer_shows_a_list_at_the_version_that_an_up_to_date_device_shows`.

- **Found by** a model that followed the manual as a newcomer.
- **How it showed.** After three urgent changes, the issuer printed `cards version 1279470779047: a current list`, and a truck that was up to date printed 1279470779914.
  Runbooks 3 and 4 compare those two numbers. A truck that lacked every urgent change matched the issuer, and so passed for current.
- **Cause.** A list is two classes. A device shows the newer of their versions. The issuer hid the urgent part's line, and with it the version.
- **Fix.** The list's line has the newer version. A part that is in doubt keeps a line and a version of its own, since its message is about that release. `--json` still has both classes.
