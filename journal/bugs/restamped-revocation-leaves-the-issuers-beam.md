# A copy with another stamp kept a revocation off the issuer's beam

Script: `restamped_revocation_leaves_the_issuers_beam`.

- **Found by** a model that tested beams and radios.
- **How it showed.** A stranger's copy of a revocation, with another stamp, reached the issuer's daemon first. The beam then never sent that
  revocation.
- **Cause.** `Statement` compared all of its bytes, and the stamp is not signed. So the daemon took its own release for one that it had only
  overheard. An earlier fix had mended this for capsules alone.
- **Fix.** Statements are equal if the same bytes were signed, and there is no other comparison of them. The table of unfinished statements
  goes by the signature, where it went by the stamp.
- **Test.** The script.
- **Cost.** None. A stored statement is still compared byte for byte with the one in memory, since damage to its stamp is damage.
