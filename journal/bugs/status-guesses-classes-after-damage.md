# Status guessed the classes after damage

Script: `status_guesses_classes_after_damage`.

- **Found by** a model that tested what a device tells its programs.
- **How it showed.** A stopped truck lacked a class that it needs. With its saved settings damaged, `--max-age` passed.
- **Cause.** Status fell back in silence on taking every class that it had heard of.
- **Fix.** Damaged settings are a fault unless the daemon answers.
- **Cost.** None is known. It was not timed.
