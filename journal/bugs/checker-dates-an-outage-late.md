# The checker dated an outage of the bucket too late

No script. It is a fault of `bench/promises.py --bucket`, and not of the product.

- **Found by** a model that ran that check again and again on a busy machine.
- **How it showed.** `publications_stand` broke: a `publish` said that the bucket was unavailable, two seconds before any recorded outage.
- **Cause.** A gate refuses new requests at once, but the outage was dated from when the last request in flight had ended.
- **Fix.** The record has both times. The earlier explains a refusal, and the later still bounds what a machine can have known.
- **Cost.** None.
