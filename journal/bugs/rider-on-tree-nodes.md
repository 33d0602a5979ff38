# A rider on tree nodes panicked a listener

Script: `rider_on_tree_nodes_panics_a_listener`.

- **Found by** a model that tested the beam with forged frames.
- **How it showed.** One frame stopped a daemon that was built with overflow checks.
- **Cause.** The listener worked out the carrier's leaves before it had checked that the carrier has symbols. For inner nodes that subtraction overflows.
- **Fix.** It checks first.
- **Test.** The script, and `a_rider_on_tree_nodes_is_dropped`.
