# An OPA out of reach kept a retired class with no alarm

Script: `opa_out_of_reach_keeps_a_retired_class`.

- **Found by** a model that tested a device's clients.
- **How it showed.** The API had moved to another port. 150 s after a retirement, `--max-age` passed while OPA enforced the class.
- **Cause.** Silence was taken to mean that OPA no longer named the class.
- **Fix.** Silence ends no fault. That removed the measuring of OPA's pauses.
- **Test.** The script.
- **Cost.** If a class leaves OPA's config before OPA has shown the empty bundle, the operator must remove its record.
