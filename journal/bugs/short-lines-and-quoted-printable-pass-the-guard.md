# A private key passed in short lines of base64, or in quoted-printable

- **Found by** an earlier model, which listed it as a known issue with no script.
- **How it showed.** The search passed a key after `base64 -w8`, and a DER key after `python3 -m quopri`.
- **Cause.** A line of base64 was known by its length, and nothing undid quoted-printable.
- **Fix.** Short lines are known by being regular: one length, and the same bytes between them. Printable text in which every `=` is an
  escape is decoded and searched again.
- **Tried.** Counting a long first line towards the length of a run took `//` for a second line, and refused a sound archive. Decoding
  every `=XX` in a layer was not built: noise has them at every depth, and it would damage the streams inside.
- **Test.** `guard/tests.rs`: `a_key_in_quoted_printable_...`, and the narrow widths and new files in the other tests.
- **Cost.** Every word of every layer is now read, and text that looks like quoted-printable is searched twice.
