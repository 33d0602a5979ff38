# A push ignored a truck's rate

Script: `push_ignores_a_trucks_rate`.

- **Found by** a model that tested gateways.
- **How it showed.** A truck with `rate=4kbit` was pushed 5,531 bytes at once.
- **Cause.** A row did not keep the rate.
- **Fix.** It keeps it in one byte, rounded down to a power of two. A guest whose rate cannot carry a push in a second is called, and served by a link.
- **Test.** The script.
- **Cost.** A round trip for slow trucks, and a byte a row in the file.
