# The audit printed a log's control codes

Script: `audit_prints_a_logs_escape_codes`.

- **Found by** a model that tested the audit.
- **How it showed.** Control codes in an edited export cleared the terminal, and showed the forger's "the audit passes".
- **Cause.** The JSON parser quotes unknown keys and variants, and errors were printed as they came. Any other parsed file could do the same.
- **Fix.** Every error and warning passes `terminal::printable`. The crate's own `eprintln!` calls it, so a new message cannot forget to.
  A message may have several lines, so the audit also takes line ends out of what the parser quotes.
- **Test.** The script, and `control_codes_are_spelt_out_and_other_text_stays`.
- **Cost.** A tab in a quoted line of a config shows as `\t`.
