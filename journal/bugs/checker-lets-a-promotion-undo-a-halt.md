# The checker let a promotion undo a halt

- **Found by** a model that tested the fixes to the issuer, by reading.
- **How it showed.** After any earlier revocation by the other machine, a routine promotion could replace a halt that was made without the
  bucket. That halt could also replace a later revocation.
- **Cause.** The checker gave such a halt no date when it lost, and its own date when it won.
- **Fix.** In both roles it has the date and version of the order that began its rollout.
- **Test.** Two lies in `bench/checker/doctor.py`.
- **Cost.** None.
