# A library's device ignored the versions in its trust file

Script: `library_device_ignores_its_trust_files_versions`.

- **Found by** a model that tested links.
- **How it showed.** A new device that was enrolled as the example says activated a bundle that its trust file showed to be revoked.
- **Cause.** `read_trust` kept only the roots.
- **Fix.** The roots that it returns carry the releases to `Store::enrol` and `Daemon::open`. Changing the example would have left existing hosts wrong.
- **Test.** The script.
- **Cost.** None is known. It was not timed.
