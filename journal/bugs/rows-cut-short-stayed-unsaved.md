# Rows that were cut off a full file stayed unsaved

Test: `a_file_that_was_cut_short_is_written_afresh_once_there_is_room`.

- **Found by** a model that tested the gateway, by reading, after one restart had reached 6 of 20 trucks only at their next poll. That run could not be repeated.
- **Cause.** While a crowd arrives, room for the file of rows comes a few seconds late, and the file is cut short. If the room had grown by the next second, the saver took the file for whole and appended to it for five minutes.
- **Fix.** A file that was cut short is written afresh.
