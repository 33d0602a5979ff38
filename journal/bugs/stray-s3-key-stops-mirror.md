# A stray key stopped a mirror in a bucket

Script: `stray_s3_key_stops_mirror`.

- **Found by** a model that tested mirrors.
- **How it showed.** After another tool uploaded `mirror//robots.txt`, no writer saved anything.
- **Cause.** The S3 library fails a whole listing for one key that it cannot parse.
- **Fix.** The top folder is listed only while nothing shows that the place is a mirror.
- **Test.** The script.
- **Cost.** Such a key inside `statements/` or `payloads/` still stopped the writer, until [a later fix](key-with-an-empty-part-stops-a-mirrors-writer.md).
