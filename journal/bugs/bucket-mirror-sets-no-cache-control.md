# A bucket's mirror had no `Cache-Control`

Script: `bucket_mirror_sets_no_cache_control`.

- **Found by** a model that tested mirrors.
- **How it showed.** A cache kept a head for hours, as it may without that header.
- **Cause.** S3 sends it only if it was saved with the object.
- **Fix.** The writer saves the values that `--serve` sends. One function gives both.
- **Test.** The script.
- **Cost.** One more header in each upload.
