# A third side let a promotion beat a halt

Script: `third_side_lets_promotion_beat_halt`.

- **Found by** a model that tested the issuer.
- **How it showed.** With a runner's release on a restored bucket as a third side, trucks were given the halted bundle.
- **Cause.** Each side was marked as reviving a rollout if any other had ended it. The third side marked the halt too, so the dates decided.
- **Fix.** Only sides with the same urgent decisions are compared in that way.
- **Test.** The script.
- **Cost.** An earlier program on the same bucket may pick the other winner of such a conflict. Both report it.
