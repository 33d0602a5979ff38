# A blank file from Windows passed the guard

Script: `blank_file_from_windows_passes_the_guard`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** One empty line in UTF-16 cleared a short list. So did an empty gzip file.
- **Cause.** A file was blank only in UTF-8.
- **Fix.** It is also blank in UTF-16 or UTF-32, and inside one compressed stream.
- **Test.** The script, and `an_empty_or_much_smaller_bundle_needs_a_flag`.
- **Cost.** Such a file is refused as any blank one is.
