# Junk hid the true rate of radios that were told a higher one

Seed: `driftcast-lab survey --seed 900942`.

- **Found by** the survey.
- **How it showed.** Half of a yard of five zones never learned of four releases.
- **Cause.** A liar's 50 frames for each genuine one came all at once, and passed for evidence of the configured 15 Mbit/s. On the true 3,
  the governor's shares were five times too large, and each wait for the air looked like a collision. A device then got one answer out
  in 30 s, and most of those turns went to what the liar asked for.
- **Fix.** A frame that follows another sooner than four times the configured rate allows is no evidence of the rate.
- **Test.** `junk_that_comes_faster_than_the_air_...` in `driftcast-core/src/node/link/radio/tests.rs`.
- **Wrong guesses.** That the radios hid their queues, and that long frames of statements were lost where short ones got through.
- **Cost.** A host that reads frames in batches has less evidence of the rate from them.
- **Still open.** The truck that was traced now has four of the missing releases within 100 s of their publication, but learned of another only
  after 200 s. Run to its end, the seed still breaks the promise: an ordinary release misses 16 of 65 devices. That was not traced. It takes 9 minutes, and beside the
  rest of CI it had not ended after 12, so it is left to that command.
