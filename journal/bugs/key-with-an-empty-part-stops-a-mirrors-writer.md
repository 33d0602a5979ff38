# A key with an empty part stopped a mirror's writer

Script: `key_with_an_empty_part_stops_a_mirrors_writer`.

- **Found by** a model that tested mirrors.
- **How it showed.** After another tool uploaded `mirror/payloads//index.html`, no revocation was written.
- **Cause.** The S3 library fails a whole listing for one key that it cannot parse.
- **Fix.** The HTTP client under the library takes such entries out of each listing. That also covers `.`, `..`, control characters, and the issuer's own store.
- **Test.** The script, and the test in `store/bucket/listing.rs`.
- **Cost.** Each listing is parsed twice, by the XML library that was already linked.
