# A gateway answered from an address that it had lost

Script: `gateway_answers_from_lost_address`.

- **Found by** a model that tested the links.
- **How it showed.** A truck that named two addresses of one gateway was cut off for good when the first went.
- **Cause.** A guest was known by its own address alone, and kept the gateway's address that it had reached first.
- **Fix.** A guest is a pair of addresses, so such a truck is two guests, as it has two wires.
- **Test.** The script.
- **Cost.** Such a truck takes two places in the table.
