# The checker could not unmount a disk

- **Found by** a model that ran `bench/promises.py` on a loaded machine.
- **How it showed.** One run of 12 died with "stays busy" after a power cut. Its record was not kept.
- **Cause.** libfaketime has a daemon and its children share a semaphore. One that was killed while it held that left a hook's
  keeper waiting for ever, with the hook's lock file open. No device runs under libfaketime.
- **Fix.** The checker's namespace has a read-only `/dev/shm`, so libfaketime shares nothing. That also ends the files that killed
  processes left there.
- **Test.** A throwaway loop killed a daemon with 12 hooks just after its start. A keeper stayed, blocked on the semaphore, after
  10 of 911 kills, and with the fix after none of 1,683. There is no lasting test but the checker itself.
- **Cost.** None.
