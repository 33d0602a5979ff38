"""As `clock_step_refills_a_budget`, but the clock steps while the daemon is stopped."""

import os
import runpy

os.environ["STEPS_WHILE_STOPPED"] = "1"
runpy.run_module("clock_step_refills_a_budget")
