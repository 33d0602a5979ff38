# A second name for a gateway was ignored

Script: `second_name_for_a_gateway_is_ignored`.

- **Found by** a model that tested the connectors.
- **How it showed.** A truck that named one gateway by address, and both by a name, never tried the second.
- **Cause.** Names that shared any address became one peer for good, with the first one's addresses.
- **Fix.** Each second, every address is given to one name, and a name keeps all that no other has.
- **Test.** The script, with and without `CASE=moved`.
- **Cost.** Such a truck polls both gateways.
