# A long string in an OPA bundle killed a small daemon

- **Scripts:** `long_string_in_opa_bundle_kills_small_daemon`, also with `--free`
- **Found by:** A model that tested the fixes to the device.
- **How it showed:** With 64 MB, the daemon aborted at OPA's first request for a bundle that had no roots and a string of 40 MB.
- **Cause:** The parser that [notes the bundle's keys](opa-kept-data-beside-another-class.md) holds each string whole.
- **Fix:** Strings that are too long for a root, keys included, are emptied before the parser sees them. The peak is 15 MB.
- **Test:** The script, and `only_long_strings_are_emptied_wherever_the_pieces_end`.
- **Cost:** One more pass over the JSON, in the background. The parser still takes a byte for each level of nesting.
