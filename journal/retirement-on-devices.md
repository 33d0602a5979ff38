# Retirement on devices

## The problem

A retirement removed `active/CLASS`, and nothing else noticed. No hook ran, and OPA keeps its last bundle on a 404, so it
went on enforcing a policy that the issuer had ended. A device that had lost its floor showed `waiting` for ever, since it
waits for a heartbeat to list the class, and heartbeats list only live classes.

## OPA

OPA unloads a bundle only by loading another, so it gets an empty one. Its manifest claims no roots, since a bundle
without one claims all data, which would overlap any second bundle. Only a client that sends OPA's `Prefer: modes=` gets it. Any other
would take a tar file for its revocation list, and still gets 404. [Bundles without roots, and signed ones](opa-retirements.md), need more.

## A device without its floor

| Option | Why not |
|---|---|
| Heartbeats list retirements too | They hold 64 classes, and a fleet may have 256. Each would cost a beam 13 bytes or more a minute. |
| Show `retired`, and record nothing | The device would wait again after each start. |
| Take any retirement at once | A replayed one would unload a revived policy, and set a floor that lets older replays in. |
| Take it when a fresh heartbeat leaves the class out | Chosen, with the rule below. |

A heartbeat also leaves out a delegated class, and one that a restored issuer is unsure of. So the retirement may still be
a replay, and such a device does not rely on it as a floor: a revival needs a fresh statement of its own. What remains is
that a replay can show such a class as retired, on a device that had already withdrawn its bundle.
