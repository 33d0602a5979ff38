# An export deleted FILE.tmp

Script: `export_deletes_unrelated_tmp_file`.

- **Found by** a model that tested the clients.
- **How it showed.** Any file of that name went, and two exports at once could tear the parcel.
- **Cause.** `files::write_with` had a fixed temporary name.
- **Fix.** The name is random, and is made only if it is free.
- **Test.** The script, and `an_export_from_a_card_...` in `driftcast/tests/places.rs`.
- **Cost.** An export that is killed leaves a `.driftcast-*.tmp` that no later one removes.
