# An old check passed a bundle after a reload

Script: `old_check_passes_a_bundle_after_a_reload`.

- **Found by** a model that tested a device's clients.
- **How it showed.** A bundle became active seconds after a reload had installed a check that refuses it.
- **Cause.** A reload changed the command, and left the work in hand alone.
- **Fix.** The node starts the bundles of those classes again. Comparing the command after its verdict would have missed a bundle that had passed, or had had no check, and was waiting for the disk.
- **Test.** The script.
- **Cost.** A bundle that is under way is assembled and checked again after such a reload.
