# A metered truck fetched another class whole

- **Found by** reading what the users of other update systems report about their bills.
- **How it showed.** A truck with 5 MB a day took one class. An urgent change of 18 kB to another cost it that class's whole 98 kB.
- **Cause.** A budget pays for other classes' revocations up to 3.5% of it, so that a roadside unit can pass them on. A truck lacks the earlier bundle, and has nobody to give the new one to.
- **Fix.** A device with a `class` setting and a lone link to one peer passes nothing on. Nor does one whose links are all uplinks and all have a budget, which covers two gateways and a mirror.
  `relay=own` or `relay=all` brings the old behaviour back.
- **Test.** `metered_truck_fetches_another_class_whole`, and `only_a_device_that_others_can_reach_spends_a_budget_on_their_classes` for the other kinds of link.
- **Cost.** Such a truck no longer carries another class's revocation from one of its gateways to the other.
