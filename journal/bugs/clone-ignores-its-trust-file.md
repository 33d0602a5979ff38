# A copy of an image ignored the releases in its trust file

Script: `clone_ignores_its_trust_file`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** The file listed a revocation. The truck took an older version from a neighbour, and called it `current`.
- **Cause.** A class with a floor takes no minimum, and an enrolled floor took none at a start.
- **Fix.** `init`, and the first start of an image's copy, take the minimums, and put each listed release above a floor in the cache. The node then knows of it as if it had heard it. A minimum above the floor was considered, but would refuse the repair of the active bundle, and an earlier revocation that is in reach.
- **Test.** The script, and `a_copy_of_an_image_knows_at_its_first_start_what_its_trust_file_lists`.
- **Cost.** In a class that the image has, the copy may still pass through an older version that brings an urgent one, like any device.
