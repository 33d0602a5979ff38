# A new trust file cancelled a schedule

Script: `new_trust_file_cancels_a_schedule`.

- **Found by** a model that tested devices.
- **How it showed.** A truck held a scheduled bundle, and was given the trust file of a plain rotation. After the date it ran the old bundle as `current`.
- **Cause.** A root ends the releases of the keys that it replaces. The file lists those releases signed again, but a device with a floor took only its roots.
  What a device has heard had no staged versions.
- **Fix.** A start or a reload takes the file's releases of later keys than the device has had in their classes. The record of what was heard keeps the
  newest release's rollout, so a device that gets the root alone fails `--max-age` from the date until the new keys speak of the class.
- **Test.** The script, `restart_with_a_new_trust_file_cancels_a_schedule`, and
  `a_device_whose_schedule_a_root_has_ended_is_not_current_from_the_date_until_the_new_keys_release_comes`.
- **Cost.** A rotation's trust file now also announces versions and brings retirements, as a parcel without bundles would.
- **Limits.** With the root alone, the bundle is not activated: [honouring a replaced key](../honoured-releases.md) was unsafe. A root also discards the
  signed times, so without a time service the truck is late by the age of the file.
