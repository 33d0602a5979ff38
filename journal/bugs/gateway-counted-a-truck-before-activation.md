# A gateway counted a truck before it had activated the release

Scripts: `gateway_counts_a_truck_before_activation` and `probe_makes_a_truck_count_before_activation`.

- **Found by** a model that measured the counts.
- **How it showed.** With 3,000 nodes, a small revocation was counted up to 85 points too high for 2 s. A truck whose check hung counted as having it for 4 s, or for 15 s at a crowded gateway.
- **Cause.** An acknowledgement left out the gaps of a truck that needed no more symbols, to save it a keepalive.
- **Fix.** It has the gaps whenever a release is not yet active. The truck tells when they end, as it already did after a fetch.
- **What failed.** With that alone, one of three runs of `bench/guests.py` on an overloaded machine ended 10 points high. A probe after a lost acknowledgement gave the new digest and no gaps, which the second script shows.
  Such a probe now says in three bytes that the gaps are unknown. The whole list would have made a spent budget's probes too dear.
- **Test.** The scripts. Side by side on that machine, the worst errors of `bench/guests.py` for its four releases went from +60, +35, −4 and +26 points to −43, −85, −3 and −2.
- **Cost.** Where the gateway has an API, each push of a class that a truck takes costs it a gap of about 14 bytes, and up to one more keepalive with its reply. A crowded gateway is told 5 to 15 s later, so its count trails by that much. A truck of c853730 still counts at its acknowledgement.
