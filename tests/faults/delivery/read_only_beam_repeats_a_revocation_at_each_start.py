"""As `read_only_disk_refills_reserve`, with a revocation of 30 kB, which the reserve can finish."""

import os
import runpy

os.environ["RELEASE_BYTES"] = "30000"
runpy.run_module("read_only_disk_refills_reserve")
