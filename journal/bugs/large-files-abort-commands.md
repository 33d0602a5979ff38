# A file within its limit aborted `audit` and `approve`

- **Found by** a model that gave each command large files under a cap on memory.
- **How it showed.** With 256 MB of memory, `audit` aborted on a file of 200 to 900 MB, and `approve` on one of 200 or 390 MB.
- **Cause.** Their limits were fixed, and above the cap. The files of keys, passphrases and proposed roots had no limit at all.
- **Fix.** A log or a proposal may have an eighth of the memory, which is checked before it is read. With a fifth, a real proposal of 135 MB
  still aborted. A log is then priced by its length and its commas,
  since a header of empty pages grows far more than real lines do. The other files have fixed limits.
- **Test.** `large_files` in `crates/driftcast/tests/program`.
- **Cost.** The price is that of the worst log. Real lines are charged 12 kB each, and 15,000 of them took 46 MB. That was 94 MB while `--json`
  built its whole answer first.
- **Not built.** Reading a line at a time would save only the text, since the audit compares every line with the others.
