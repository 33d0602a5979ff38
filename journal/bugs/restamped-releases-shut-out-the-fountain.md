# Copies with other stamps shut a listener out of the fountain

Script: `restamped_releases_shut_out_the_fountain`.

- **Found by** a model that tested beams and radios.
- **How it showed.** A listener that had heard each release with another stamp dropped all that it solved from the genuine beam.
- **Cause.** [The same](restamped-revocation-leaves-the-issuers-beam.md): the solved statement was not found in the catalog.
- **Fix.** The same.
- **Test.** The script.
- **Cost.** None is known. It was not timed.
