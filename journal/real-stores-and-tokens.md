# Real stores and tokens

## The problem

The S3 client and the PKCS#11 code had met one server and one module, both on loopback. Small stand-ins that behave as
other products' documents say showed four ways to block a revocation, and a root key that was less safe than it was said to be.

## A slow upload or an outage

The limit on an upload was 5 s plus 3 s a megabyte. One line added to a 2.9 MB list failed on a working 1 Mbit/s uplink.

| Option | Result |
|---|---|
| A longer limit alone | Not built. At 32 kbit/s, an outage during an 8 MB upload would take 35 minutes to report. |
| Watch the request body's progress | Not built. The library does not expose it, and megabytes of socket buffer would hide it. |
| A long limit, with a small request on the side every 5 s | Chosen. The list is published in 25 s, and a silent store is reported after 17.5 s. |

A server that answers the small requests and hangs only on the upload is waited for until the long limit. No test
has a link whose own queue holds more than the 15 s that the small request is given.

## A reply that comes after its write

An unanswered swap looks at the head, since SeaweedFS takes 2 s to refuse the loser of a race. It took any change for a
lost race, its own write included, and began again: for ever, if each reply came 400 ms late.

My first idea was to report success once the head held the new bytes. That is wrong when two racers write the same bytes, as
they did when both took the same ticket. So the swap gives up only on a third content, and otherwise waits for its reply.

## ETags

Some servers refuse a true `If-Match` whose tag has quotes. The probe tried only false conditions, so `move` succeeded and
every later publication failed. Trying a true condition in each process would add two round trips to every publication,
and a version to a versioned bucket. Instead, a refusal while the object is unchanged is itself the evidence. The client then
tries the bare tag, after checking that the server refuses a false bare one. `init` and `move` make a true write at once.

## Deleting

The check of permissions tried a deletion, and so refused a server that has no batch deletion, although publishing works there.
The library's 0.13 deletes only in batches, and its 0.14.3, which can do otherwise, needs a newer Rust than the project's
oldest. So each file is deleted by a presigned request of its own.

## Defaults that contact a host

Without keys the library asks the instance metadata service, and without a region it goes to `us-east-1`. An operator with
only `AWS_PROFILE` therefore got a timeout from an address that they had never named. Reading profiles properly means SSO
and role chains, which only Amazon's SDK has, so they are refused by name. The refusal comes at the first request and not
at the opening, or a bad variable would also stop `--without-store`.

## Tokens

- A key with `CKA_ALWAYS_AUTHENTICATE` needs a login between `C_SignInit` and `C_Sign`. `cryptoki` 0.12 joins those two calls, and
  its other way, in several parts, is optional for EdDSA. So one function calls `C_Sign` directly, which is the crate's only unsafe code.
- `init --token` made the root key in the token whose PIN the daemon holds, and told the operator to keep a file offline
  that only named it. Refusing the command would break the documented set-up, so the root key is now a plain file, and `init` says so.
- A card that the module does not know made the listing of all slots fail. The worse case was a known card in place of ours,
  which was given our PIN and counted it as a wrong one. A key's URI now records its token's label.
