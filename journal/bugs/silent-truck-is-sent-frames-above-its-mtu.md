# A silent truck is sent frames above its mtu

Script: `silent_truck_is_sent_frames_above_its_mtu`.

- **Found by** a model that checked a record of a fleet under load.
- **How it shows.** A truck with `mtu=256` hears nothing for some seconds, while revocations or new keys come. Its gateway sends it frames of up to 528 bytes, each with several pieces of statements.
- **Cause.** The gateway opens a link for a guest that is behind. `Guest::seat` gives that link the row's `mtu` only if the path was narrowed, so `Peer::ceiling` is the gateway's own until the truck's next report.
  A gateway that has [lost its rows](new-nat-port-loses-a-trucks-mtu.md) does the same for a round trip, but cannot know better.
- **Fix.** The link keeps to the row's `mtu` until its first report.
- **Option that lost.** Starting the path as narrowed would have had it probed with padded polls above the limit.
- **Test.** The script.
- **Cost.** None.
