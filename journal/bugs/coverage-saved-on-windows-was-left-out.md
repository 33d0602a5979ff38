# Counts that were saved on Windows were left out

Script: `coverage_saved_on_windows_is_left_out`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** A copy of `/coverage` with a byte order mark, or in UTF-16, was "not Driftcast's counts".
- **Cause.** The report read the file as bytes.
- **Fix.** It reads it as every other text file is read.
- **Test.** The script.
- **Cost.** A copy may have 16 MB, since UTF-16 doubles it.
