# A serial number that could not be read counted as absent

Script: `unreadable_serial_draws_at_random`.

- **Found by** a model that tested the derived draw. No release has it.
- **How it showed.** Root wrote `/etc/driftcast/serial` with mode 600. The device's user drew another number after each wipe, and nothing said so.
- **Fix.** Until a device has drawn, each start and command warns that it cannot read the file. Refusing to start would have kept revocations from the device.
