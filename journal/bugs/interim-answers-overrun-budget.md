# Interim answers overran a budget

Script: `interim_answers_overrun_budget`.

- **Found by** a model that tested mirrors.
- **How it showed.** A mirror sent 52 MB of `103 Early Hints` to a truck with a budget of 1 MB.
- **Cause.** The HTTP library skips them without limit, and only the time was bounded.
- **Fix.** A connection fails once its socket is 128 kB ahead of the body.
- **Test.** The script.
- **Cost.** That bounds one answer. A mirror that repeats it can still pass a small budget, as in `long_heads_overrun_budget`.
