# Renumbered files were uploaded at every transaction

- **Found by:** `bench/promises.py --remote --bucket`, on a machine so busy that each request took 0.4 s.
- **How it showed:** After a restore of the bucket, commands took over two minutes. Ten minutes later, two machines still made 4,700 uploads in 65 s, all for four classes.
- **Cause:** Of two entries for one release, a merge kept the one whose map of files compared higher. Renumbering adds earlier releases' files, which are named by hash,
  so the floor's old entry often won. Each transaction then renumbered it again, until the class was next published.
- **Fix:** The entry with the highest number stays.
- **Test:** `files_that_came_from_an_outage_are_uploaded_only_once`.
- **Wrong guess:** That the load alone explained it, since 16 publications just after a plain restore took 6 s. Only a list of the requests showed the same names coming again.
