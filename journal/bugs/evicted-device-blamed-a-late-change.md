# An evicted device said that a list's change had yet to arrive

Test: `a_secret_list_grows_in_place_across_an_eviction_and_the_evicted_device_calls_nothing_clear`, which had expected the wrong reason.

- **Found by** a trial of secret lists.
- **How it shows.** After an urgent change, a lookup on an evicted device rightly cannot tell. But it said that the change "has yet to arrive", so an operator would wait or look at the links.
- **Cause.** The reader looked for the state `no-key` only if it had no file, and an evicted device keeps its old files.
- **Fix.** If either part of the list is `no-key`, that is the reason given for whatever is missing. Only the reason changes, and no verdict.
