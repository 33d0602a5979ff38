# The report counted one gateway twice

Script: `report_counts_one_gateway_twice`.

- **Found by** a model that read the code.
- **How it showed.** With `--from http://127.0.0.1:7200 --from http://localhost:7200`, one truck counted as two. A saved copy beside its live gateway did the same.
- **Cause.** Sources were told apart by how the operator spelt them.
- **Fix.** `/coverage` has a random id for each run of the daemon. The report keeps the latest answer of each, and names the others. Comparing addresses would miss a proxy and a saved copy, and a stored id would be copied with a disk image.
- **Test.** The script, and `of_two_counts_from_one_run_of_a_gateway_only_the_later_is_used`.
- **Left.** A gateway that runs 0.2.0 has no id, and a copy from before a restart has another.
