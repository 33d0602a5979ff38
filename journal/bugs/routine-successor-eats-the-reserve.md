# A routine successor uses up the reserve that a revocation needs (open)

Script: `routine_successor_eats_revocations_reserve`.

- **Found by** a model that tested the fixes to links. c62db97 has it too.
- **How it showed.** A revocation of 7 bytes was followed by a routine release of 200 KB. A truck on a spent budget spent its
  reserve on the second, and had neither after 90 s.
- **Cause.** By reading: a holder whose active release is the newest offers no in-between release (`advert::lacked`), so the truck
  knows no cheaper way to the revocation.
- **Tried.** Nothing yet.
