# One client filled `--serve`

Script: `one_client_fills_served_mirror`.

- **Found by** a model that tested mirrors.
- **How it showed.** One host held 400 long polls, and a truck at another address got nothing.
- **Cause.** A full server closed the newcomer, and held each poll for up to an hour.
- **Fix.** The host that has most gives up its oldest request. [mirrors.md](../mirrors.md#a-full-server) has the options.
- **Test.** The script, `trucks_behind_one_address_share_a_full_served_mirror`, and the tests in `mirror/server/places.rs`.
- **Cost.** A fleet that is too large for its server now takes turns. At worst a truck then reconnects every 10 s, and the server's status says that it is full.
- **Limit.** The server cannot tell a proxy's clients apart. One that renews all its requests every 10 s must be limited at the proxy.
