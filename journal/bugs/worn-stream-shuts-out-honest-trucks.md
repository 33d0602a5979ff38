# A queue of honest trucks wore a stream out of the reserve

It had no script, and has not been tried on the real programs.

- **Found by** a model that tested its own ration of a radio's answers, in virtual time.
- **How it showed.** Trucks came to a spent radio one straight after another. The 28th lacked a small revocation after 600 s, with 626 KB in the reserve.
- **Cause.** A stream that has sent its payload many times over may not use the reserve, and each request kept that stream from lapsing.
- **Fix.** While the budget holds back, requests do not renew such a stream, so a new one begins within the link's patience.
- **Test.** `each_of_many_trucks_...` in `driftcast-core/tests/core/reserves.rs`.
- **Cost.** A liar that never pauses can now go on drawing on the reserve, as one that paused always could.
