# A value that two records share looks like a reversal

**Open.** `bench/delivery.py --seed 7219` could not publish its edits of 20 kB of JSON, plain or in a `tar.gz`. `publish` said that the file "brings back what version N removed: permits: zones: 424".
One edit had removed the only permit with that zone, and a later one had added another permit with it.

[The check for stale edits](../stale-edits.md) makes a line of each item of a nested array, under its path of names. The path does not say which record the item is in. So a common value can leave with one record and come back with another.
The 8 MB files had every zone many times over, which hides it. Nothing is lost, and the message gives the flag that publishes the file. But a script's revocation fails until somebody reads that.

A fix would key such an item by the other members of its record. A change to any of those would then hide a real reversal inside the array, which is the worse mistake. So it needs a trial against the forms in `stale_edit_of_a_one_line_list`, and has not had one.

My first guess was that the benchmark had replaced one record twice. It had, and that refusal was right. I changed the benchmark without trying it, and lost a second set of runs to this bug. The benchmark now does as the message says, and counts both tries.

The script is `new_record_shares_a_value_with_a_revoked_one`.
