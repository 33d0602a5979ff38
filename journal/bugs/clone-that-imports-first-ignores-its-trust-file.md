# A clone that imported first ignored its trust file

Script: `clone_that_imports_first_ignores_its_trust_file`.

- **Found by** a model that tested the fixes to devices.
- **How it showed.** It passed `--max-age` without a revocation that the file listed.
- **Cause.** Only the first opening of an image took the file's releases, and an import without a config has no such file.
- **Fix.** That opening leaves `FLOOR/awaits-trust`, and the first that is given releases takes them.
- **Test.** The script.
- **Cost.** One look for that file at each start.
