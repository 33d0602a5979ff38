# Private keys passed the guard

Script: `private_keys_pass_the_guard`.

- **Found by** a model that tested payloads.
- **How it showed.** `publish` signed nine ordinary forms of private key, such as UTF-16 in a tar.gz, base64 in a JSON string and LZMA in a zip.
- **Cause.** UTF-16 was seen only at a stream's start, and OpenPGP only at a multiple of 512 bytes. Base64 needed real line breaks and lines of
  64. A zip method other than deflate was skipped, and a decoder's error counted as clean.
- **Fix.** UTF-16 and OpenPGP are sought everywhere. Base64 is joined over lines of 24 or more and over escaped breaks. LZMA members, long zstd
  windows and files of many frames are opened. A method that is not supported is refused anywhere, and damage is refused where a file starts:
  elsewhere a signature may be chance.
- **Tests.** `guard/tests.rs`, with 22 more forms of key, and `what_cannot_be_opened_...`.
- **Cost.** The search reads each layer twice more. A damaged archive, or one with Deflate64 or PPMd, now needs `--allow-private-key`.
