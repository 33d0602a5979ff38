# Four OPAs that start together look like one that refuses

Script: `fourth_starting_opa_loses_its_own_data`. The bug is open.

- **Found by** looking for [the fourth OPA's mistake](fourth-opa-kept-retired-data.md) elsewhere.
- **How it shows.** A retired class without roots is still in the config of four OPAs that do not persist it. All four ask before any has shown the probe. The fourth gets the claim, and loses its own data under the class's names.
  By reading, the same count can give the plain empty bundle to one of several OPAs that have the retired data, which then stays. That needs four or more that start with it on their disks, or that show a version before the last.
- **Cause.** Requests do not say which OPA sent them, and a refusal looks like a first request.

| Fix that was not built | Why not |
|---|---|
| Wait for more refusals | It only raises the number of OPAs, and a persisting one enforces the retired class for longer |
| Have only one offer open at a time | A refusal is seen only as another request, so the device cannot tell when the offer has ended |
| Give every OPA that shows any bundle the claim, for good | If the device is wrong about the class's history, that OPA refuses it for ever and keeps the retired rules |
