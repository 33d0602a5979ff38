# The issuer's node fetched a delegate's large routine release, and not the revocation before it

- **Found by** a model that fixed [the same in units](relay-skips-revocation-behind-large-successor.md), on the real programs.
- **How it showed.** A gateway held a delegate's revocation of 3 KB and the routine 1 MB after it, and reached the issuer at 4 kbit/s.
  A truck on the issuer's beam had neither after 90 s. Without the routine release it had the revocation in 13 s.
- **Cause.** The issuer's node had been left out of `Class::carried`, since its beam could have sent a thief's in-between release.
- **Fix.** The exception is gone. `Catalog::may_beam_former` now judges each former release.
- **Test.** `mere_relays::the_issuers_node_is_such_a_unit_too`. The real run failed without the fix, and took 69 s with it.
- **Cost.** The issuer's node may fetch and offer a thief's in-between release on two-way links, as any device does.
