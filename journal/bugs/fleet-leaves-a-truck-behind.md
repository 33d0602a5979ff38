# A random fleet leaves a truck without a class's newest release (open)

Seed: `driftcast-lab explore --seed 12000112`.

- **Found by** the explorer, in 600 new seeds.
- **How it shows.** In 12000112, 12000328 and 12000568 a truck ends with an old version. A build from before the latest fixes passes the
  second. In 12000016, 12000036 and 12000432 a truck still lacks a release 1 to 3 s into a meeting.
- **Cause.** Not traced.
- **Test.** `a_random_fleet_leaves_a_truck_behind` in `driftcast-lab/tests/open_bugs.rs`.
