# A shortcut kept the beam from a truck that could not use it

- **Found by** a model that tested the fixes to floors and beams. It came with [shortcuts on beams](routine-successor-takes-the-beam.md).
- **How it showed.** A revocation of 400 bytes was followed by a routine whole of 140 KB, on 4 kbit/s. After ten minutes a truck that was
  one checkpoint behind had under 1 KB of that, and so lacked the revocation. Before shortcuts it took 428 s.
- **Cause.** The successor lost all urgency, and was just too large for a floor. The shortcut's cap, meant for waits of under a second,
  was more than the whole beam.
- **First fix.** A shortcut's cap is the share that brings it in 30 s of bare airtime. The successor keeps a thousandth of the urgent weight,
  so what is left goes to it before ordinary releases.
- **What failed.** With a sixteenth of the weight, the successor slowed a shortcut of 10 KB too much.
- **What that left.** A shortcut that itself needs 30 s, about 13 KB at 4 kbit/s, still took nearly all of the beam while it was young, and
  a smaller one its part. One of 6 KB kept a successor of 140 KB out for over ten minutes.
- **Tried for that.** The shortcut was held to what a successor of up to eight minutes could spare, and at least its floor. With 6 KB and 140 KB
  the successor then took 525 s with no loss, and 600 s at 10%. But the revocation took 150 s for every other truck, where the test allows 60 s,
  and one of 13 KB took 315 s. It was taken out. The test's two limits need about a third and three quarters of the beam, so no steady shares meet both.
- **Second fix.** The shares are no longer steady. The shortcut has the revocation's share until it has sent three times its change, which serves
  those who are listening. It then keeps an eighth of the beam for those who come later. With two times, a truck at 10% loss missed it. With 15%, the successor took just over ten minutes.
- **Tests.** `a_small_shortcut_leaves_...` and `a_shortcut_of_a_few_kilobytes_...` in `driftcast-core/tests/core/beams.rs`.
- **Cost.** By arithmetic, a truck that comes later needs about three minutes for a shortcut of 6 KB.
