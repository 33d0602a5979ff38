# A held poll kept a truck at a server that it knew to be stale

Script: `held_poll_keeps_a_truck_at_a_stale_server`.

- **Found by** a model that put real trucks behind real load balancers, with one of two gateways cut off from the issuer. [The run](../a-newcomers-trial.md#behind-a-load-balancer) has the times.
- **How it showed.** With `confirm=4m`, which the manual prescribes there, 7 of the 13 trucks that had to move missed the ten minutes. They got the revocation 463, 705 or 947 s after it:
  one try every four minutes, where the manual promises tries after 2, 4 and 8 s. Behind nginx, three trucks said that an urgent version was due, and sent nothing for four minutes.
- **Cause.** A server is judged and left only between polls. After one move, the next was not due for 2 s, so the truck began a poll, which the stale server held to its end. A held poll was given up only if the name had
  several addresses. A version that only a heartbeat names was not looked for until two polls had ended. The earlier scripts used static files, and a balancer whose second connection was always sound.
- **Fix.** A poll at a server in doubt asks to be held only for the present gap between moves. One at a server that lacks a known version is held for 10 s, so that two of them judge it in 20 s.
- **What lost.** Giving up held polls at a single address too. That waits a minute before each try, so at most two fit between noticing and the ten minutes. It would also hasten the polls of static files, and change what budgets spend.
- **Cost,** computed. While the issuer is silent, every server looks stale. A truck then makes seven more connections in the first five minutes, and one every four minutes in place of every ten.
  A link with a budget shortens its polls only if they last four minutes or less already, and only while it can spare probes. The gaps are powers of two, so a cache still joins the polls of many trucks.
- **What is left.** Noticing takes as long as before, so long polls behind one address still need `confirm=4m`. Each try is the balancer's draw, so no time is certain.
