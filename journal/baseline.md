# The baseline

The first working version is commit **7ea1e3d**: the first on which an issuer, relays, one-way links, restarts and
partial holders all passed their tests on the real binaries, and `sim` and `fleet` passed the referee. Later versions
are measured against it.

It is not a naive version. Patches, lean proofs and the rank sieve decide the formats, so they were designed in from
the start, and one round of fixes for liars came before the last of those tests passed. Its C99 on every case is in
[the figures of format 1](figures-of-format-1.md#the-customers-cases).

The node's very first run, at bcaf77b with one line changed to make the lab compile, gave these truck C99s on seed 1.
It missed four targets, and `day` had not finished after 400 s.

| case | s | case | s |
|---|---|---|---|
| `sat-new` | 171.0 | `crowd` | **5.98** |
| `sat-new-small` | **221.2** | `flood` | 4.32 |
| `sat-patch` | 18.8 | `saturation` | 3.60 |
| `pass-8mb` | **36.3** | `dependent` | 3.19 |
| `pass-50kb` | 0.78 | `liars` | **36.1** |
| `pass-patch` | 0.50 | `churn` | 1.07 |
| `yard` | 4.02 | | |

Builds from before fdedb23 name payloads differently in frames, so the baseline does not interoperate with later ones.
