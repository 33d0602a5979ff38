# One program's `down` was hidden by another

Script: `down_modem_hidden_by_another`.

- **Found by** a model that tested the connectors.
- **How it showed.** With two programs on one socket, one's reason showed nowhere.
- **Cause.** The link had one reason, and showed it only while no medium was up.
- **Fix.** Each connection keeps its own, and status joins them.
- **Test.** The script.
- **Cost.** None.
