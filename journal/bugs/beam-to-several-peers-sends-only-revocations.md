# A beam to several peers sent nothing but revocations

Test: `a_beam_to_several_peers_still_sends_routine_releases_after_a_revocation`.

- **Found by** a model, in a script that beams a rollout to three UDP peers.
- **How it showed.** After a revocation, a lane with 43% of the beam sent no byte, and nor did the heartbeats. That would have lasted six hours.
- **Cause.** The outlets of one `--link` send only urgent frames while another outlet has one due. A beam always has one due, so each held back the others.
- **Fix.** A beam takes ordinary turns among the outlets. Its own schedule already puts revocations first.
