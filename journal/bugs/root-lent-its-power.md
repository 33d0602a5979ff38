# Root did for a device's owner what the owner could not

Script: `root_export_follows_links_out_of_data`.

- **Found by** a model that tested the clients. It found the second case by reading.
- **How it showed.** A link at `staged` had root empty any directory. A link at `active` had root run the owner's saved checks as
  root.
- **Cause.** The thread kept `CAP_DAC_OVERRIDE`, and the owner was found by following the link.
- **Fix.** The capability is dropped once the two directories are open. The floor is made with it only where the caller chose its
  place. The owner of `DATA` comes first, and links in it are not followed.
- **Test.** The script, and `a_link_in_place_of_active_...` in `driftcast/tests/services/`.
- **Cost.** Behind a directory that only root may enter, messages name `/proc/self/fd`.
