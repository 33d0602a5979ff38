# An issuer whose floor was nearly full refused revocations, and its status said nothing

Script: `nearly_full_floor_gets_no_warning`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** With room for one copy of the floor and 16 KB, publications were refused and heartbeats stopped. `issuer status` gave
  no warning.
- **Cause.** [Writing the floor's files before the commit](full-floor-refusal-took-effect.md) needs room for two copies. The status tried
  one byte.
- **Fix.** It tries as much as two copies take.
- **Test.** The script.
- **Cost.** `issuer status` writes that much, and removes it. The floor needs more room than it did, as the changelog says.
