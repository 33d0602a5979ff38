# A replayed advert hid a page of the inventory

Script: `replayed_advert_hides_inventory_page`.

- **Found by** a model that tested radios.
- **How it showed.** A neighbour that replayed one page of a truck's advert kept a revocation out for 600 s.
- **Cause.** A page that a neighbour had said counted as said. The deadline protected the timer, but not each page.
- **Fix.** A device says each page itself once in a round, from a random first one, and the deadline is for the whole inventory.
- **Test.** `a_replayed_advert_...` in `driftcast-core/tests/core/radios/queues.rs`.
- **What failed.** Giving skipped pages every other advert worked, but made a round up to twice as long.
- **Cost.** A disagreeing group with several pages sends more adverts.
