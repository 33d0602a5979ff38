# A delegate vouched for its own beaten release

Script: `delegate_vouches_for_its_beaten_release`.

- **Found by** a model that tested the fixes to floors and recovery. No release has it.
- **How it showed.** A truck without its floor took a routine release that left out the issuer's revocation, which it had once had, and called it `current`.
- **Cause.** The delegate listed the higher of the winner's version and its own as a bound. Only the loser reached that.
- **Fix.** It says nothing of the class while its own version is the higher.
- **Test.** The script.
- **Cost.** Such a truck waits until the winner is signed again.
