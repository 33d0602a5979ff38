# A key in base64 passed after a name, and a sound archive in base64 was refused

Scripts: `base64_key_after_a_name_is_published`, `sound_base64_archive_is_refused`.

- **Found by** a model that tested the fixes to the issuer.
- **How it showed.** `publish` signed `key.b64` in a stored zip, `key_v1_MII...` and URL-encoded MIME base64. It refused as
  damaged a sound xz whose lines were quoted, commented or joined by spaces. The second came from the first fix to the search.
- **Cause.** The search guessed where an encoding starts, from the starts of lines, and where it goes on, from a list of line
  breaks. Digits before the data shifted it, and any other break lost the short last line.
- **Fix.** Each run is decoded from each of its first four digits. `guard/lines.rs` joins lines of 16 characters or more over
  whatever parts them, and undoes the escapes of JSON, XML and URLs. A run that crosses pieces of a long stream is held whole only
  if it has an unfinished stream inside, since far more text now counts as one run. The manual said that every damaged stream is
  refused, and now says which are.
- **Tried.** Looking only for markers in the other three phases would miss a key in an archive, so all four are searched in full.
  Which words are lines is still a guess: with a word such as `REM` before each of only two lines, or a number that differs on
  each line, a sound archive can be refused.
- **Test.** `guard/tests.rs`: `a_key_in_base64_is_found_after_any_name_...`, `a_sound_archive_in_base64_passes_...` and
  `a_list_of_ids_...`.
- **Cost.** Base64 is searched four times, but found faster. On 40 MB of base64, hex, JSON or noise, a dry run took from 5% less
  to 16% more processor time (one run each, on a loaded machine).
