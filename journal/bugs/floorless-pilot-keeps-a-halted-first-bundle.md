# A pilot that lost its floor kept a halted first bundle

Script: `floorless_pilot_keeps_a_halted_first_bundle`.

- **Found by** a model that tested the fixes to devices.
- **How it showed.** OPA went on enforcing the bundle, and `--max-age` passed.
- **Cause.** The halt in the newest trust file became the new floor's bound, and a bound that retires was taken to show that the device never had a bundle.
- **Fix.** Only [a floor that is older than the class](../none-yet.md) can show that. Any other device treats a halt as a removal.
- **Test.** The script.
- **Cost.** An outsider that has lost its floor may run its hook, and give OPA an empty bundle, for nothing.
