# Any local user could block an import and a start

Script: `local_user_blocks_import_and_start`.

- **Found by** a model that tested the clients.
- **How it showed.** Forty idle connections to the status socket made root's import fail, and a shared lock on `DATA` kept the
  daemon from starting.
- **Cause.** The owner's commands asked by the public socket first, and the store's lock was on a directory that anyone may open.
- **Fix.** They ask by the owner's socket. The lock is a file that only the owner may open, and the directory is locked too if it
  is free.
- **Tried.** Until that file has been made, at an earlier release's first start or on a full disk, the directory's lock still
  decides.
- **Test.** The script.
- **Cost.** A backup by another user cannot read the two empty `lock` files.
