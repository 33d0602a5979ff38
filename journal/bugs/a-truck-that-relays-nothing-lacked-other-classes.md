# A truck that relays nothing lacked other classes for good

Test: `a_truck_neither_asks_for_the_revocations_of_other_classes_nor_needs_a_link_for_lacking_them`.

**Symptom.** In [the whole job](../the-whole-job.md), each real node sent about two reports a second, and held a link at each gateway. Light trucks did neither. A fleet of such trucks would have filled every gateway's links. No release had this bug on a wire.

**Cause.** Three rules did not ask whether the device relays. Its advert named other classes' revocations as lacking, so no gateway took it for level. Its plan wanted their in-between releases, as urgent, although the gateway had dropped those. It also sought their shortcuts.

**Fix.** The advert and the plan leave out the classes that the device neither takes nor passes on. The plan does so on a battery too.

**Why it was missed.** The seeded test had one revocation's statement ride along. An in-between release needs two, and nobody reported afterwards.
