# An approver could not see a blank character

Script: `approver_cannot_see_a_blank_character`.

- **Found by** a model that tested approvals.
- **How it showed.** `deny 17` with U+3164 behind it looked like the plain line. So did one with a Cyrillic letter.
- **Cause.** Unicode counts some blanks as printable, and nothing marked look-alikes.
- **Fix.** Those blanks and trailing spaces are escaped. No list of look-alikes is whole, so any changed line that is not all ASCII is spelt out
  in a `CAUTION`.
- **Test.** The script, and `a_blank_a_trailing_space_and_a_look_alike_are_spelt_out`.
- **Cost.** A changed line in another script is shown twice.
