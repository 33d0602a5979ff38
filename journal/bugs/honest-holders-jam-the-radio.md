# Honest holders jammed a slow radio

Scripts: `hidden_holders_always_collide`, `crowd_of_holders_jams_itself`.

- **Found by** a model that tested radios.
- **How it showed.** With 16 holders that could not hear each other, or 30 that did not listen first, 50 KB did not arrive in 600
  s at 9,600 bit/s.
- **Cause.** Collisions were felt only as waits for the air, which neither has. Each unheeded probe was longer than the last.
  Hidden holders also drew the same label, and were then chosen together for ever.
- **Fix.** `governor/backoff.rs` spreads out what is repeated in vain, as far as the crowd's size calls for. An advert says how
  many neighbours its sender hears. A chosen holder whose symbols do not arrive may draw a new label, and an asker chooses fewer
  senders after a long stall.
- **Test.** `driftcast-core/tests/core/radios/crowds.rs`, with up to 32 hidden holders and crowds of 40.
- **What failed.** A gap after each frame was not enough, since all whose gap had ended answered the next request at once. Ending
  the backoff on any symbol or any choice let the jam start again. Without the crowd's size a pair with 70% loss backed off too,
  and missed the ten minutes.
  Spacing out the adverts of any device that was told of a hidden crowd took `yard-edge` from 2 to 6 s, since a passer-by must keep trying.
- **Cost.** One more byte in adverts in company, which earlier releases skip. A hidden crowd whose asker runs an earlier release
  does not back off. These crowds still take 130 to 540 s for 42 s of air. A liar can bring the backoff on, up to its bounds.
  Several cases' slowest seeds moved: see [the manual](../../docs/performance.md#the-customers-cases).
