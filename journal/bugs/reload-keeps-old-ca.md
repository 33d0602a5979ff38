# A reload kept the old `ca=` file

Script: `reload_keeps_old_ca`.

- **Found by** a model that tested mirrors.
- **How it showed.** After a certificate was renewed, the truck refused it until a restart.
- **Cause.** The roots were read when the link opened, and a reload keeps a link whose text is the same.
- **Fix.** They are read before each poll, as the token is. A change closes the idle connection. If the file cannot be read, the old roots
  stay and status says so.
- **Test.** The script.
- **Cost.** The file is read before each poll.
