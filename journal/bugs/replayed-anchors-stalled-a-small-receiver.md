# Replayed anchors stalled a small receiver

Test: `replays_at_fifty_to_one_stall_no_receiver`, in `driftcast-receiver`.

- **Found by** a model that tested the receiver.
- **How it showed.** A relay with no key followed each frame with 25 true anchors and 25 forged symbols. A daemon had 50 kB after 473 frames, and the receiver not after 2,700.
- **Cause.** It remembered the last 128 nodes. The replays pushed out the anchor that the next symbols needed, and the forgeries pushed out those symbols while they waited.
- **Fix.** Once 128 nodes have come with no useful symbol, each node that leaves the memory goes into a slot in the flash. An honest link hardly comes to that. Favouring nodes that were never seen was rejected,
  since any holder can mint and show every anchor first.
