# A block image of the data revives a stand-in floor

- **Scripts:** `snapshot_of_data_revives_stand_in`, which is expected to fail
- **Found by:** A model that tested the fixes to the device.
- **How it showed:** The data's partition was imaged while the floor's card was out, and restored after a revocation. At a start before the
  card was mounted, the revoked bundle was `current`.
- **Cause:** An image keeps inodes and times of birth, so the hidden [stand-in](floor-on-a-bare-mount-point.md) counts again.
- **Why it is open:** All that the device can then read is as it was at a restart while the card was first out, which must keep the bundle.
  Only a change to the stand-in could tell the two apart, and the card hides it from a daemon that starts after the mount. Never believing a
  stand-in would empty a truck with a dead card at each start.
- **No fix is possible** that keeps a reported bundle through a boot with a dead card. Take two trucks that are imaged at the same moment. One
  only reboots. The other gets its card back, takes a revocation, loses the card and is restored. The daemon writes only to the data, which the
  image takes back, and to the floor's path, which was the card. So the two start from the same bytes, inodes and mounts, and act alike.
- **Also considered:** Reaching under the card takes the right to mount, which the daemon has not. A third place, such as the mount point's parent,
  is read-only to the packaged service and absent in a container. Tying the stand-in to one boot or one mount of the data would pass the
  script, and leave the far commoner truck with a dead card without policy after every boot.
- **Cost:** The bundle is in force until the card is mounted or the revocation is heard again.
