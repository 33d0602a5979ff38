# A self-signed mirror was refused despite `ca=`

Script: `self_signed_mirror_is_refused_despite_ca`.

- **Found by** a model that tried public bug reports of similar systems.
- **How it showed.** The truck refused the very certificate that `ca=` named.
- **Cause.** OpenSSL marks it as an authority, and the TLS library refuses an authority as a server.
- **Fix.** A certificate that is byte for byte in that file needs only its dates and its name.
- **Test.** The script.
- **Cost.** None is known. It was not timed.
