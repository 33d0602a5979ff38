# A stalled disk silenced the API

Script: `stalled_disk_silences_api`.

- **Found by** a model that tested the clients.
- **How it showed.** No path gave a reply while a hook was being retried.
- **Cause.** A hook's record was written on the API's only thread.
- **Fix.** Hooks have a thread of their own. Bundles, status and health each have their own workers and time limit.
- **Test.** The script.
- **Cost.** Each piece of a download crosses to a worker.
