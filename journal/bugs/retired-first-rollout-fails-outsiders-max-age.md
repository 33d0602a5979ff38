# Retiring a class that was only staged failed `--max-age` on outsiders

Script: `retired_first_rollout_fails_outsiders_max_age`.

- **Found by** a model that tested the fixes to devices.
- **How it showed.** A truck that named the class showed it as `empty` for good.
- **Cause.** The list of [retirements that removed nothing](../none-yet.md) went on through a real retirement.
- **Fix.** It ends when the issuer stops signing `none_yet`.
- **Test.** The script.
- **Cost.** Outsiders run their hooks, as for any retirement. A rollout by an earlier issuer still has the fault, since its halt and its retirement look the same.
