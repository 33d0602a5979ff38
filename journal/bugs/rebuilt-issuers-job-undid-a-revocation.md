# A rebuilt issuer's routine job undid a revocation that it had heard of

- **Found by** a model that fixed [the same for an issuer with a log](overheard-revocation-counts-as-reviewed.md).
- **How it showed.** After `issuer join`, with the revocation in the trust file, a routine `publish` of the old list exited 0, and the gateway took it.
- **Cause.** An issuer with no logged decision of a class took whatever it had heard for reviewed, so that a rebuild could start with a routine publication.
- **Fix.** It is refused like any other, unless it has the very bundle that the class holds.
- **What failed.** That alone refused a rebuilt delegate, in `rebuilt_delegate_cries_theft`: a delegate's first release is urgent although nobody asked.
  Such a release and its routine heirs now say so in a field.
- **Test.** The issuer's `tests/forgotten.rs`, and a rebuild in the exhaustive check.
- **Cost.** After a rebuild, a changed bundle needs `--urgent` once if its class has ever had an urgent release, or an earlier program's delegate started it.
  A delegate's releases are two bytes longer until its first urgent one.
- **It was half a fix.** A revocation that the issuer had not heard of was still undone, by the runbook itself. Now a rebuilt issuer
  [refuses every routine job](../what-a-rebuilt-issuer-may-publish.md), and the delegate's precaution and its field are gone.
