# A wiped pilot went back to the general bundle

Script: `wiped_pilot_goes_back`.

- **Found by** a model that checked the threat model's list of what no design could promise.
- **How it showed.** Four of nine pilots that lost their data and their floor ran the general bundle again, whose version is below the staged one.
- **Cause.** The draw was random, and both of its copies were lost.
- **Wrong guess.** The threat model said that such a device could only draw anew, join every stage or have no bundle. It overlooked the hardware, which a wipe leaves.
- **Fix.** The draw is [derived from the machine](../draws-and-stage-counts.md#where-the-number-comes-from).
- **Test.** The script, which also fails if clones of one image or devices on one machine share a draw.
- **Limits.** A machine with no id of its own needs `/etc/driftcast/serial`.
