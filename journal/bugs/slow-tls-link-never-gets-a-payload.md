# A slow TLS link never got a payload

Script: `slow_tls_link_never_gets_a_payload`.

- **Found by** a model that tested mirrors.
- **How it showed.** At 4 kbit/s through nginx, 60 kB never arrived.
- **Cause.** A record of 16 kB takes 33 s and shows nothing until its end. The truck gave up after 30 s without plain text.
- **Fix.** Silence is judged by the socket's bytes. The script's revocation takes 175 s, of which the path needs 140.
- **Not chosen.** Halving the range after each failure was not needed, and would slow a truck after every outage.
- **Test.** The script.
- **Cost.** A server that trickles bytes is given up later.
