# A test failed on a semaphore that a killed process had left

- **Found by** CI, in `a_truck_whose_clock_is_years_out_gets_its_revocation`: `faketime: sem_open: File exists`.
- **Cause.** The library `faketime` names a semaphore after its process id, and the fault scripts kill such processes. Ids come round within one run, and the program `faketime` exits if its name is taken. That machine had 886 such files.
- **Fix.** The test's `openssl` now loads the library itself, as its truck does. Nothing else runs that program.
