# An import passed without room for a schedule

Script: `import_passes_without_room_for_a_schedule`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** It saved none of the scheduled bundle, only warned, and exited with 0.
- **Cause.** A rollout that waited for its date was no fault, however little of it the device had.
- **Fix.** It is one if the parcel brought the release and the bundle is not whole.
- **Test.** The script.
- **Cost.** Such an import exits with 1.
