# `fleet wait`

## The problem

A pipeline that publishes a revocation wants to go on once the fleet has it. Its only way was to parse `fleet report --json` in a loop, and each such loop would have had to get the cases below right.

## Choices

| Question | Choice | Why not the other |
|---|---|---|
| Who counts | Only trucks that are connected to a gateway | Passers-by are a sample with a wide range, so a share of 99% would come and go by chance. |
| A gateway does not answer | The wait goes on | Its trucks are the likeliest to be behind, so leaving it out would pass exactly when it should not. |
| A gateway skipped the version | The next release counts, unless its signer did not know of that version | A stream of revocations would otherwise never pass. |
| A staged version | Refused at once | Gateways count the general release beside it, so the wait could only run out. A tester found that it did. |

The alert uses the same counts: an urgent release is overdue when over 1% of connected trucks lack it after ten minutes. We did not alert on the rate of spreading, since a fleet that has reached all its awake trucks also stops.

The counts are unsigned, so a liar can make the command pass early. An independent tester got no false success in eight stories without liars.
