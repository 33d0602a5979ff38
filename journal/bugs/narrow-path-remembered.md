# A narrow path was remembered for ever

Script: `narrow_path_is_remembered_for_ever`.

- **Found by** a model that tested the connectors.
- **How it showed.** After 10 s of a 576-byte hop, a gateway never again sent one truck a symbol of 1,400 bytes.
- **Cause.** A route was looked at only after an error or a change of network, and the kernel announces neither when it forgets a path's
  MTU.
- **Fix.** Narrow routes are looked at again in turn, 128 peers a second.
- **Test.** The script.
- **Cost.** A path that stays narrow starts its peer afresh each time that the kernel forgets.
