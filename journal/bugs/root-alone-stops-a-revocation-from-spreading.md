# A root alone stopped a revocation from spreading

Script: `root_alone_stops_a_revocation_from_spreading`.

- **Found by** a model that tested links.
- **How it showed.** A passer-by brought a yard only the root of a routine rotation. The holders then offered their revocation to nobody.
- **Cause.** Every root ended the releases of the key that it replaced.
- **Fix.** None yet. A root that [names the releases which stay valid](../honoured-releases.md) mended it, but was unsafe.
- **Why it is open.** [Signing the revocation again](../shortcuts-across-rotations.md) does not help, since nobody in the yard has anything of the
  new key. The truck has the root and a statement of the old key, just as when a thief signs with that key after its retirement. Only the root
  could tell the two apart, which is the withdrawn list. A holder that held the root back would help only until anyone else brought it.
  [The argument](../limits-of-holders-and-beams.md#a-root-that-travels-alone) is written out, with one design that has not been tried.
- **Test.** Listed in `expected-failures`.
