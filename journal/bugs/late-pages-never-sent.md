# Short contacts never reached the last pages of an inventory

Script: `short_contacts_never_reach_late_classes`.

- **Found by** a model that tested the links.
- **How it showed.** With 64 classes and ten contacts of three round trips, the same three of six revocations never came.
- **Cause.** Each wire began at page 0, and sent one page in each report.
- **Fix.** A wire starts at a random page, and sends them all when it meets a peer that differs. Answers to one page are no longer forgotten
  when the next comes. A peer state also names its sender's newest urgent version, so later ones need no page.
- **Test.** `short_contacts_reach_every_page_...` and `revocations_that_fit_arrive_in_ten_minutes_of_contact` in
  `driftcast-core/tests/core/wires/mod.rs`. The second runs 200 seeds, and held on 1,500.
- **What failed.** The drawn test first counted a revocation by its payload. In frames of 200 bytes it takes about 1.8 times that, and a
  reserve of twice the payload ran out. The test counts the bytes that an unbroken wire carries.
- **Cost.** About 12 more bytes in each report, which earlier releases skip, and up to 2 KB of pages each way at a contact.
