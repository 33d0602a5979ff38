# A rotation by 3f2bd40 let one key sign for a panel

Script: `earlier_rotation_lets_one_key_sign_for_a_panel`.

- **Found by** a model that tested earlier leads and fixes.
- **How it showed.** 3f2bd40 rotated and published a panel's class, and an upgraded truck activated that.
- **Cause.** Its root lists the panel as a delegate, beside a key for all classes. Only `issuer status` and `rotate` looked for that.
- **Fix.** `Trust::upholds` counts no other key's release of such a class, and `publish` refuses to sign one. The release still verifies, so stores and logs that have one open. A state format that 3f2bd40 refuses would have stopped its revocations of every other class.
- **Test.** The script, and `panel_comes_back_after_one_key_signed`.
- **Cost.** The class can be published again only after a rotation by this program. Devices of c853730 and earlier still take the one key's release.
- **Ended** when [programs before 0.2.0 lost their support](../older-programs.md). The script went with it.
