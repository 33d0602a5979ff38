# Two spent radios took four minutes for each page of an inventory

Script: `spent_radios_crawl_through_pages`, which a Rust test now covers.

- **Found by** a model that tested the links.
- **How it showed.** Parked pairs with 60 classes differed in routine releases. 4 of 6 trucks lacked a revocation of 7 bytes after 601 s.
- **Cause.** Every advert was inconsistent, so the rations were at their longest, and each paid for one page. On a slower radio the device was
  alone again by then, and left the page out.
- **Fix.** The first three answers to each digest that a neighbour shows are the whole inventory, unless upkeep is scarce. An answer always has its page.
- **Test.** `two_spent_radios_that_have_long_differed_...` in `driftcast-core/tests/core/reserves.rs`.
- **Cost.** Up to three inventories of upkeep for each new digest of a neighbour, within the same rations.
