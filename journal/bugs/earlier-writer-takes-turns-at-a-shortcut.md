# An earlier writer takes turns at a shortcut

Script: `earlier_writer_takes_turns_at_a_shortcut`.

- **Found by** a model that tried to break the fixes to mirrors.
- **How it showed.** With a writer of c853730 beside a new one, the head changed eight times in 130 idle seconds.
- **Cause.** The new one [always names the shortcut](rejected-successor-hides-revocation-in-mirror.md), and the old one takes it out.
- **Fix.** None. Giving way would hide the revocation again, which is worse than a head that changes until both are upgraded.
- **Test.** c853730 is no longer supported. The script runs 0.2.0, and holds.
