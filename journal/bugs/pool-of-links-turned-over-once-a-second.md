# The pool of links passed only half its size a second

It has no script or test of its own.

- **Found by** a model that woke 10,000 real nodes behind a gateway with 190 links.
- **How it showed.** They took 108 s to catch up, where the uplink needed 51. The gateway served 95 a second, whatever its hardware.
- **Cause.** Idle links were looked for once a second, and each lingered for another.
- **Fix.** While rows wait, a link closes in the turn in which its guest's frame makes it idle. A trial that searched all links in each turn had slowed large transfers, so only those just heard are looked at.
  Most guests now need no link at all, since they [draw](../stateless-transfers.md) their symbols.
- **Cost.** A guest whose link closes so may have to repeat its last report, which a desk answers.
