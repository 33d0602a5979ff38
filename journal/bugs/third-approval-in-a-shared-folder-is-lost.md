# A third approval was lost in a shared folder

Script: `third_approval_in_a_shared_folder_is_lost`.

- **Found by** a model that tested approvals.
- **How it showed.** Three approvers' commands succeeded, the file lacked one part, and `submit --wait` never ended.
- **Cause.** The two commands that waited each signed the same copy and wrote it back.
- **Fix.** Each change reads and writes the file under its lock. Where no lock reaches, a signer puts its finished part back. [The
  design](../approvers.md#files-that-several-people-change) has the options.
- **Test.** The script, and `driftcast/tests/program/approvers/overwrites.rs`.
- **Cost.** With a threshold above two and a file that goes by mail, a command ends 20 s after it has signed.
