"""A bundle is staged that is over ten times the size of the general one.

A routine job with the unchanged general bundle must do nothing, and a revocation that is based on the general bundle, as the
guide says, must go out. Instead both are refused as truncated. `--control` stages a small bundle.
"""

from rigs.bucket import CONTROL, done, last, must, publish, run, write

GENERAL = "deny 1\n" * 10
must("issuer init A --stamp-bits 8")
publish("A", GENERAL), publish("A", GENERAL * (2 if CONTROL else 20), "--stage 5%")
job = run(f"issuer publish A rev {write(GENERAL)}")
revocation = run(f"issuer publish A rev {write(GENERAL + 'deny 17')} --urgent")
done(job.returncode == revocation.returncode == 0, f"the job gave {job.returncode}, and the revocation {revocation.returncode}: {last(revocation)[-110:]}")
