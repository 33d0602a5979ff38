# A key in ragged lines passed the guard

Script: `key_in_ragged_lines_passes_the_guard`.

- **Found by** a model that tested the known issues.
- **How it showed.** `publish` took a key in lines of 12 characters, of which every other one ended in a space.
- **Cause.** Short lines were joined only if the same bytes lay between them.
- **Fix.** Wherever the first separator has white space, the others need some, of any length, and with a line's end only if it has one. Long lines go by the same rule.
- **What failed.** Skipping white space in the comparison failed three of the guard's tests. A mark such as `// `, `- ` or `REM ` is made of base64's digits, and only white space ends it.
  Letting a space stand for a line's end made such a mark a line, with the same result.
- **Test.** The script, and `a_key_is_found_and_a_sound_archive_passes_whatever_white_space_ends_their_lines`.
- **Cost.** The search compares more separators in prose. That was not measured.
