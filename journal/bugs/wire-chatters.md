# A wire chattered while its peer lacked a payload

Script: `wire_chatters_while_peer_lacks_payload`.

- **Found by** a model that tested payloads.
- **How it showed.** A truck and a gateway that had a bundle but not its payload exchanged 900 MB of reports a day.
- **Cause.** Each reply offered the release, and each offer ended the asker's backoff.
- **Fix.** Only the first offer of a release does. Reports between ends that agree leave out the inventory unless it has news.
- **Test.** `a_peer_that_offers_what_it_cannot_give_...` in `driftcast-core/tests/core/wires/mod.rs`. The script's wire now carries 45 bytes
  a second.
- **Cost.** If that peer gets the payload later, the asker may take two minutes to notice.
