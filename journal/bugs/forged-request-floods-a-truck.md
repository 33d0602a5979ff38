# Forged requests flooded a truck

Script: `forged_request_floods_a_truck`.

- **Found by** a model that tested gateways.
- **How it showed.** Ten copies of another truck's request, 1,660 bytes in all, put 2.6 MB on the bill of an idle truck with `budget=1MB`.
- **Cause.** After one echo, a gateway trusted every frame from that address. Subscriptions, terms and named peers had the same fault.
- **Fix.** Whatever is not verified needs the wire's [seal](../seals.md). A wire takes no request before it has one.
- **Test.** The script, `forged_handshake_unseals_a_wire`, `forger_asks_before_a_wire_is_sealed`, `sealed_wire_outlives_a_change_of_release`, and the tests in `link/seal.rs`.
- **Cost.** See [seals](../seals.md#costs).
