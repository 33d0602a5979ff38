# Two scripts with a fast clock starved their truck's budget

Scripts: `spent_truck_asks_only_for_heartbeats` and `delegates_rollback_reaches_a_spent_truck_by_mirror`. The fault was in the scripts.

- **Found by** running copies side by side on 32 cores. The first script failed in 1 of 17 runs at a load of about 200, and in all 20 at a load of 340.
- **How it showed.** The truck's polls stopped for 17 minutes or more of its time. Its budget's file showed that the claims of polls and of probes were both empty.
- **Cause.** The truck's clock runs 40 times as fast, and so do its polls. But [only elapsed time refills a budget](../only-elapsed-time-refills.md), and the daemon asks the kernel for that, past libfaketime.
  So the truck had a fortieth of its refill. Its probes paid for seven polls in all, and each 11 s that the set-up's commands took on a busy machine used one.
- **Fix.** The truck is paused while those commands run, so it polls as often as on an idle machine. The first script also waits until polls are over 200 s apart, where it slept for a fixed time.
  In three of five earlier runs, the revocation had come within a minute. The limit is still ten minutes, and the truck still has only a fortieth of its refill.
- **Check.** Both scripts still fail on c853730, which has their bugs, in two runs of two and three of three. They held in 12 and 10 runs at loads of 280 to 470, and used at most 5.6 of the probes' 7.5 kB.
- **Wrong guess.** That the refill was cut after an overdraft. The room was never used up.
- **Not chosen.** The daemon could ask the C library for the uptime. That would change what every script with a shifted clock tests.

## How near the other scripts come

Each ran five times at a load of about 200, and the last one 17 times. All held.

| Script | Slowest wait | Limit |
|---|---|---|
| `spent_truck_stays_with_a_stale_mirror` | 415 s, and a computed 540 s at worst | 600 s |
| `fast_clock_keeps_a_truck_at_a_stale_gateway` | 343 s | 600 s |
| `issuers_outage_keeps_a_truck_at_a_stale_gateway` | 261 s | 600 s |
| `truck_stays_with_a_stale_gateway_behind_a_balancer` | 178 s | 600 s |
| `fast_clock_keeps_floorless_truck_empty` | 121 s | 600 s |
| `two_fast_clocks_keep_floorless_truck_empty` | 61 s | 600 s |
| `hours_of_login_pages_spend_a_budgets_polls` | 8.3 s, and at least 8.2 s in every run | 10 s, so a stall of 1.7 s could fail it |
