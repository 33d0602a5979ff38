# An unanswered poll of static files lasted ten minutes

Script: `unanswered_poll_of_static_mirror_lasts_ten_minutes`.

- **Found by** a model that tested mirrors.
- **How it showed.** One lost answer delayed a revocation by 630 s, while the link showed no problem.
- **Cause.** Every poll asked to be held for ten minutes, and so was given that long.
- **Fix.** A server that has answered at once is asked to hold a poll for 10 s. It is asked for more once it has answered one with
  heartbeats. The script's revocation takes 40 s.
- **Test.** The script.
- **Cost.** A server that holds polls gets a short one before the long ones.
