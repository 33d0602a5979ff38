# A release was dated before its command began

`publish` dates a release at the start of the command: it reads the clock, and takes off the time that it has spent. It read the clock first, so a
pause between the two readings was taken off too. On a loaded machine, `honest_age` in `bench/promises.py` saw a date 25, 28 and 34 ms too early in three of about
55 runs. The cause was found by reading, and the readings now come in the other order. A pause then leaves the date within the command.

No test forces a pause between those two instructions, so only that claim guards it.
