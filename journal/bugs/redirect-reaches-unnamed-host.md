# The bucket's credentials reached hosts that nobody had named

Script: `redirect_reaches_unnamed_host`.

- **Found by** a model that tested the issuer. The system's proxy and the web identity's default server were among its leads.
- **How it showed.** A redirect took the session token to another host.
- **Cause.** The S3 library's HTTP client follows redirects and reads `HTTP_PROXY`, and a web identity's token goes to Amazon by
  default.
- **Fix.** The issuer builds the HTTP client itself, with neither. A web identity beside `AWS_ENDPOINT_URL` needs
  `AWS_ENDPOINT_URL_STS`.
- **Test.** `no_request_goes_where_...` in `driftcast/tests/bucket/client.rs`. The web identity is tested only by its settings, in
  `store/bucket/client.rs`.
- **Cost.** A proxy must now be named in `AWS_PROXY_URL`. The library's settings for HTTP/2 and its pool are no longer read.
