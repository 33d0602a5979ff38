# Rows that missed a push

A row has no link that keeps asking, so a truck that misses a push depends on its later rounds. The figures are single runs of real
daemons on loopback, with 14 kinds of truck, on a busy machine.

## A restart ended the rounds (fixed)

The saved table called a push finished after its three full rounds, which take 2 s, even if nobody had answered. A gateway that was cut
off and then restarted never repeated it. Trucks waited for their keepalives, and those of 3f2bd40 took up to 118 s.

Now a push stays unfinished while half of any shard's rows are silent, until its last round. Waiting for every row is simpler, but a large
table always has dead rows, so each restart would repeat five minutes of pushes ahead of a new one. A few silent rows among many still
wait for their keepalives. The test is `gateway_killed_in_mid_push_with_a_bad_table`.

## Later pushes ended the rounds (fixed)

The editor kept 12 pushes and dropped the oldest, even if that was urgent and the others were routine. Trucks of 3f2bd40 then took 86 to
111 s, and under 2 s before there were rows.

Now the oldest routine push gives way. An urgent one does only if all earlier pushes are urgent, and then their rounds call the truck.
A new push never gives way, or 12 revocations would keep routine releases from being pushed for five minutes. Slots can no longer be
given in turn, so free ones wait in a queue. The longest unused goes first, since a desk may still hold a push that has just ended.
The test is `routine_pushes_end_a_revocations_rounds`. It passed 8 runs of 8 with the fix, and 2 of 5 without, probably through a keepalive.

## A narrow path is found slowly (fixed)

Where datagrams of over 1,000 bytes vanish, revocations of 1.2, 2.5 and 2.5 kB took 17, 96 and 51 s, and under 2 s each before there
were rows. With a limit of 1,252 bytes the first took 4 s.

A packet trace showed two causes. Each new link started its `Tally` at 0 while the truck's count ran on, so the first report made lost
frames look delivered. Each link also started at the full frame size, so the search began again while the truck's requests slowed down.

Now a row's link takes its first report only as the start of the count, and begins at the size that the last link found. In six runs the
first revocation took 4 to 5 s, and the others 1 s at most. The two changes were not measured apart. A row marks whether its size was
found by loss, since a link that began at a size which the truck had only asked for would probe above it. A restart forgets that mark.

The first revocation is still slower than before there were rows: its whole push vanishes, and the first call comes after 4 s. The test
is `narrow_path_is_found_slowly_for_a_row`.
