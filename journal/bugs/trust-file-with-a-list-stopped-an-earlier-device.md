# A trust file with a list stopped a device that runs 0.2.0

Test: `tests/faults/delivery/stray_earlier_device_beside_a_list.py`.

**Symptom.** Once a fleet had a list, 0.2.0 could not read the issuer's trust file, although it was to keep its other classes. No release had this bug.

**Cause.** The file names each class's newest release, and 0.2.0 refuses the whole file if one of them has a critical field that it does not know.

**Fix.** Releases of lists go under a key of their own, which 0.2.0 skips.
