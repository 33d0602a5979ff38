# A reload forgot another class's rejection

Script: `reload_forgets_another_classes_rejection`.

- **Found by** a model that tested a device's clients.
- **How it showed.** A check was added for one class, and a rejected class passed `--max-age` until its own check had run again.
- **Cause.** Any change to the checks deleted every rejection, in memory and on disk.
- **Fix.** A rejection stands until its bundle passes, or its class has no check.
- **Test.** The script.
- **Cost.** None is known. It was not timed.
