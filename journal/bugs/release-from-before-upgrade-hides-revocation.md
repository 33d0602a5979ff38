# A release from before an upgrade hides a delegate's revocation

Script: `release_from_before_upgrade_hides_revocation`.

- **Found by** a model that tested other fixes. c62db97 shows it too. The build before adf6178 does not.
- **How it showed.** The issuer made an urgent release with c62db97, was upgraded, and made another. That replaced a delegate's revocation which it had
  never heard of, and `issuer status` passed on both.
- **Cause.** The [version vector](third-signer-hid-a-revocation.md). `awareness::of_next` took a release without the field to know of everything up to
  its urgent version, even the signer's own, whose history showed that it had heard nothing.
- **Fix.** A release without the field has heard nothing, and knows only its own signer's urgent version. That holds both when it is built on and when it is heard.
- **Rejected.** Taking the bound from that history. A mark does not name its signer, and a bucket's log has colleagues' marks too, so it would be another guess.
- **Test.** The script.
- **Cost.** A signer whose revocation was knowingly replaced by such a release, and who missed the release that named it, is shown a conflict. `issuer settle` ends it.
