# Real daemons in the fleet

## The problem

The fleet ran the product's node and store, but never its daemon, links, commands or issuer process. Its verdict said nothing of them.

## Choices

**The clock.** The lab's wall clock began in 2030, and a daemon reads the machine's. A preloaded library cannot fake it, since the daemon
makes its system calls directly, and a time namespace leaves the wall clock alone. So a run with daemons dates everything from its real start, and
needs speed 1. The preinstalled releases are then in the future during installation, and `device import` would take them as proof of a wrong
clock. So a daemon's files are made by an emulated device on a fake disk, and copied.

**The record** is read from outside. The harness hashes `active/` itself, and asks `device status` only for versions and ages. It looks again if a
file changed meanwhile. Status does not tell a verified release from a heartbeat's word, so `learned` comes from the log.

**Two issuers** are one device to the referee.

| Option | |
|---|---|
| The links follow whichever machine is alive | The emulator would supply the very failover that the product is to show. Not built |
| Both machines on every link | A wire would have two nodes at one end, and the beam would carry everything twice. Not built |
| **Each machine has links of its own** | As an operator would wire it. The referee still counts a dead machine's links as contact, which is only stricter |

**Who publishes** is the first machine that is heard. Each machine records a publication once `issuer log` shows it, so the record survives the
publisher. At first the operator read the log before every publication. With two classes due in the same second, a revocation was dated 2.1 s
late, and the referee failed `status`. The operator now publishes at once at the due moment. `publish` too read its clock only after a round
trip to the store.

## The `plausible` failure

A truck had 1,932 bytes from the beam, against a limit of 1,902. The logs are gone, so the cause is inferred. A beam frame lasts 0.72 s, and is sent
to other hosts as it begins. A host that woke or rejoined within 2 s found such frames in its socket and delivered them whole, although its
devices had not been listening at their start. A test now wakes a host eight times under a beam that loses nothing.

| The same kind of fault | Fix |
|---|---|
| The receiver was down at a frame's start | The emulator drops the frame |
| The sender died, or the network split, in mid-frame, and the frame still arrived | The merge begins the outage later by the longest frame that the host may send. That adds contact, so it excuses no missed delivery |
| A flood with a ratio is drawn on the receiver's host, and went on while the merge had its sender dead or cut off | The merge leaves such senders up |

At first every host's outage began one beam frame later, whether or not it sent on the beam. I found that by taking the emulator's fix out:
the test still passed, because the merge had given the receiver 0.72 s of contact that it never had. That was lenient, so the delay is now each host's own.

## The `record` failure

A paused device carried on only when its tasks had ended, so on a starved host it could start once for two stalls. Three attempts to excuse that in
the merge had all been too lenient ([two-hundred-machines.md](two-hundred-machines.md)). The wait was there only for an activation that had reached
the disk and not the node. So a device now carries on at once whenever its files and its node agree, and the merge is unchanged.

Logs are now named by their start time. The earlier run's had to be renamed by hand, because a machine with an empty folder began again at 0.
