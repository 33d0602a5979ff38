# A dormant radio was never used

Script: `dormant_radio_is_never_used`.

- **Found by** a model that tried to break the fixes to links.
- **How it showed.** A multicast link showed as down on an interface that passed frames.
- **Cause.** The new check of the carrier asked for `IFF_RUNNING`, which a dormant interface lacks.
- **Fix.** It asks for `IFF_LOWER_UP`.
- **Test.** The script.
- **Cost.** None is known. It was not timed.
