# A retirement revived a halted schedule

Script: `retirement_revives_halted_schedule`.

- **Found by** a model that tested rollouts.
- **How it showed.** A truck held a schedule back because a heartbeat named its halt. The class was retired, and the truck activated the cancelled
  bundle.
- **Cause.** The next heartbeat left the class out, and replaced the only evidence.
- **Fix.** An announced version stays in [the saved record](../what-a-device-has-heard.md) until it is reached, or its key is replaced.
- **Cost.** That of [the saved record](../what-a-device-has-heard.md): a write to the disk for each piece of news.
