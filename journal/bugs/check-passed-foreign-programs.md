# `device check` passed more programs that could not start

Script: `check_passes_more_that_cannot_start`.

- **Found by** a model that tested the fixes for the clients.
- **How it showed.** It passed `#!/usr/bin/env sh -e`, a script in UTF-16, and programs for another processor or with no loader.
- **Cause.** It split a `#!` line into more words than the kernel does, and took any NUL for machine code.
- **Fix.** The line is split as the kernel does it, and an ELF program's processor and loader are read.
- **Tried.** A missing shared library, and a privileged port, still pass.
- **Test.** `device_check_fails_on_...` in `driftcast/tests/services/`.
- **Cost.** The `elf` crate. A program that only `binfmt_misc` can start fails the check, though `run` takes it.
