# The HTTP client failed with ordinary servers and proxies

- **Found by** a model that tried other systems' field reports, and then by reading the client against RFC 9110.
- **Fix.** [The client's entry](../http-client.md) has the designs and the figures.

| Script | Cause |
|---|---|
| `poll_sent_into_a_dead_connection_lasts_ten_minutes` | Linux sends no probe while data is unacknowledged |
| `many_addresses_lock_a_distant_truck_out_of_a_mirror` | The library divided one limit among all addresses |
| `truck_stays_with_a_stale_copy_behind_one_address` | Only another address counted as another server |
| `mirrors_lookups_are_not_counted` | Only the socket was billed |
| `proxy_that_wants_a_user_agent_refuses_the_tunnel` | The library's CONNECT had no such header, and hid the status |
| `compressed_head_is_called_a_login_page` | No `Accept-Encoding` allows any coding |
| `widened_range_is_called_a_forgery` | `Content-Range` and `Content-Encoding` were never read |
| `truck_ignores_retry_after` | Nor was `Retry-After` |
| `p521_authority_locks_a_truck_out_of_a_mirror`, `truck_and_curl_differ_on_certificates` | The TLS library knows only the public web's certificates |
