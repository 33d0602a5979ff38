# What holders and beams cannot do

These [known issues](../docs/known-issues.md) remain. Each section says how far the reason is a proof.

## A root that travels alone

The script is `root_alone_stops_a_revocation_from_spreading`. A truck has a routine rotation's root `R`. A neighbour offers it a revocation `S`, which the replaced key has signed.

1. In the script, the issuer signed `S` before the rotation. The truck should take it.
2. In another world the issuer never published `S`. A thief found the retired key afterwards, and signed the same body. Signatures are deterministic, so that is `S`, byte for byte. The truck must refuse it.
3. Today's root depends only on keys, settings and a date, so `R` is the same in both worlds. Nothing else of the new keys has reached the yard.

The truck's inputs are equal, so no rule for holders or trucks can be right in both. Keeping root and statement together as a unit does not help either, since any relay can pass on the root alone.

So the script passes only if the root itself names `S`. **That is possible, so this is no proof that the issue cannot be mended.** [One such root](honoured-releases.md) gave three wrong answers, two of them because root holders
cannot check a name. A list that the *new release key* signs inside the root would avoid those two, since it grants nothing that this key could not sign anyway. It was not built. It changes which releases are valid for every
device, the issuer and both checkers, and it costs 64 bytes and 16 more for each class, in a statement that beams repeat for ever. The delay that it would end lasts until anyone brings one statement of 230 bytes.

It was weighed again for 0.3.0, and left. Devices of 0.2.0 and the small receiver would go on refusing `S`, so it would also need the oldest program raised, and a fault in it gives a wrong answer where today's gives a delay.
Making the issuer send its releases before the root might pass the script, whose passer-by leaves early. It would mend nothing, since a hostile relay can still bring the root alone.

## A step that was evicted

A step is the issuer's signed patch. Making it again needs the old bundle, which is gone. It is evicted only when the storage cap cannot hold it beside urgent work, and memory does not outlast a restart.
So the holder has nowhere that its bytes could be. The only other choice is to refuse its own revocation for the sake of a neighbour's release.

## A skipped revocation whose bytes the holder never had

If the successor is a new bundle and no patch, nothing that the holder has contains the revocation. It can give that only after a source has. It asks for ten minutes after a truck has shown the need, on radios as on wires.
Otherwise every device would fetch every superseded revocation, which may be 8 MB. That is a choice.

So is this: `issuer revoke` signs no shortcut, because it vouches for nothing of the stolen key except the bundle that the operator has just confirmed.

## A small staged change

In `sat-staged`, two classes' newcomers each need a stream of about 50 KB. Their minimum shares are 37% each. A plain change is part of such a stream, so it comes at 37% of the beam for nothing.
A staged change cannot be, since most devices must not have to fetch it. It shares the remaining quarter with a revocation, and gets at most 10%. That is the factor of four. It takes about 230 s, so the ten minutes hold.

A *long* staged release did break them. It paused for ten minutes after each revocation, and so for ever in a stream of them. It now pauses only if the revocation before is twenty minutes older, so it has half of the time at least.

## A routine release after a revocation

Seed 77194 of the survey still takes 26 s for such a release, where an ideal relay takes 5. By reading, that is the price of sending the revocation's shortcut first, which is meant. I did not trace it.
