# A twin went unreported when the fleet was an epoch further on (open)

Script: `twin_two_epochs_ahead_goes_unreported`.

- **Found by** a model that tested the fixes for stolen keys.
- **How it showed.** A restored issuer signed a second epoch 2. A gateway at epoch 3 refused all that it signed, and `issuer status` passed.
- **Cause.** The gateway answered with its newest root, which the issuer could not check without the one before.
- **Fix.** A node that takes a twin also sends its own root of that epoch.
- **Test.** The script.
- **Cost.** One more root on the air for each twin.
- **Still open.** The fix is not enough. The script failed once in three runs of the whole suite, on loopback, and 3 of 24 further runs
  had no report after 15 s, where the others took one. That root is sent only once, which is the likely cause and was not confirmed.
  `show_root` should repeat it.
