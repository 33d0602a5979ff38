# A release from before an upgrade hides a delegate's revocation

Script: `release_from_before_upgrade_hides_revocation`, which is open.

- **Found by** a model that tested other fixes. c62db97 shows it too. The build before adf6178 does not.
- **How it showed.** The issuer made an urgent release with c62db97, was upgraded, and made another. That replaced a delegate's revocation which it had
  never heard of, and `issuer status` passed on both.
- **Cause.** The [version vector](third-signer-hid-a-revocation.md). `awareness::of_next` takes a release without the field to know of everything up to
  its urgent version, even the signer's own, whose history shows that it had heard nothing.
- **Not tried,** for lack of time. The bound could come from that history. But a mark does not name its signer, and a bucket's log has colleagues' marks
  too, so a careless bound would raise false conflicts after an upgrade.
