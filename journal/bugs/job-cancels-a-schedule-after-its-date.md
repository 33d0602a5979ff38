# A routine job cancelled a schedule after its date

Script: `job_cancels_a_schedule_after_its_date`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** The daemon was down on the date. A job published the unchanged general bundle, and a truck went back.
- **Cause.** A schedule whose date had come counted as promoted, although nothing was signed yet.
- **Fix.** That exception is gone, so the job does nothing while the rollout stands.
- **Test.** The script, and `until_it_is_signed_no_new_stage_or_routine_job_takes_the_fleet_back`.
- **Cost.** None. Once the plain release is signed, publishing the old file is an ordinary publication.
