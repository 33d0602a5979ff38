# A served mirror was up without a payload

Script: `served_mirror_is_up_without_a_payload`.

- **Found by** the model that fixed [a truck's side of it](truck-stays-with-a-mirror-without-the-payload.md).
- **How it showed.** A gateway with a full disk named a revocation that it could not give, and its status showed `--serve` as up.
- **Cause.** The writer compared the mirror with its node, and not with what a reader needs.
- **Fix.** [A class that has lacked a payload for 30 s](../mirror-writers.md#a-mirror-that-lacks-a-payload) takes any mirror down, and is named.
