# A PIN after a wrong separator was printed

Script: `pin_printed_after_wrong_separator`.

- **Found by** a model that tested the fixes for stolen keys.
- **How it showed.** Errors quoted `?module-path=X;pin-value=N` whole, and also a right URI that was given where none belongs.
- **Cause.** The PIN became part of another attribute. The earlier fix hid it only in two messages.
- **Fix.** Such a URI is refused, and the program hides what follows `pin-value=` in any error with which it ends.
- **Test.** `a_pin_after_a_wrong_separator_...` in `keys/uri.rs`, two refusals in `driftcast/tests/custody.rs`, and the script.
- **Cost.** None.
