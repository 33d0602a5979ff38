"""The story of slow_download_draws_every_gateway, with a truck whose link states no `rate`.
Right (L1, B5): it is sent about what its line carries. In the control the name has one address.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import runpy

os.environ["TRUCK_OPTIONS"] = ""
runpy.run_module("slow_download_draws_every_gateway")
