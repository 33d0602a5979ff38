# A class that was taken again was first told as retired

Script: `class_taken_again_is_first_told_as_retired`.

- **Found by** a model that tested a device's clients.
- **How it showed.** After a reload, the class's hook ran with version 0 and `DRIFTCAST_RETIRED=1`, and then with its bundle.
- **Cause.** The node takes the class before the services' list of dropped classes changes. A look between the two made up a removal.
- **Fix.** The list counts only for classes that the same reading of the node does not show as taken.
- **Test.** The script.
- **Cost.** None.
