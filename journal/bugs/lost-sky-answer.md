# A lost answer silenced the example adapter

Script: `lost_sky_answer_silences_example_adapter`.

- **Found by** a model that tested the links.
- **How it showed.** One byte of the answer to `AT+SKY?` was lost, and the link stayed down until the sky changed.
- **Cause.** The adapter asked once.
- **Fix.** While the link is down, it asks again after 5 to 10 s. That also covers a garbled word that the sky is back.
- **Test.** The script.
- **Cost.** None.
