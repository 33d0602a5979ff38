# A private key passed in base64 lines of uneven length

- **Found by** the model that taught the search to join short lines, which noted it as a limit.
- **How it showed.** `issuer publish` took an Ed25519 key in lines of 3 to 12 characters.
- **Cause.** Short lines were told from words only by having one length.
- **Fix.** Words with the same bytes between them are also joined if some 64 digits of them hold 16 capitals. An encoding has 26 on
  average, and prose far fewer. Each such chain of words is surveyed once.
- **Tried.** The survey alone made lists of numbers a third slower to search. It now also lets the search skip them.
- **Test.** `a_key_in_uneven_lines_...` in `guard/tests.rs`.
- **Limit.** Short lines with different bytes between them are not joined.
