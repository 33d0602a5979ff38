# The issuer's unit dropped the copy of a budget's spending

Test: `both_units_keep_the_copy_of_a_budgets_spending_over_a_restart`. It reads the units, and the loss was not run under systemd.

- **Found by** a model that followed the copy in `/run` to the packaged units.
- **How it would show.** An issuer with a budget and a damaged or read-only disk would lose the record of its spending at every restart, and not only at a reboot.
- **Cause.** systemd removes a unit's runtime directory when the unit stops. Only the device's unit said to keep it.
- **Fix.** The issuer's unit says so too.
