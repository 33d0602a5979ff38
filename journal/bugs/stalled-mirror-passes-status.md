# Status passed while a mirror's disk was stalled

Script: `stalled_mirror_passes_status`.

- **Found by** a model that tested mirrors.
- **How it showed.** The disk stopped answering, a revocation never reached it, and `issuer status` exited with 0.
- **Cause.** A writer reported only after a step, so its last good report stood for ever.
- **Fix.** Reports are dated, from before the first step. One that is 30 s old shows the mirror as down.
- **Test.** The script.
- **Cost.** One upload that takes over 30 s shows as a stall until it ends.
