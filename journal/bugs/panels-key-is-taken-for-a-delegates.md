# A panel's key was taken for a delegate's

Script: `panels_key_is_taken_for_a_delegates`.

- **Found by** a model that tested earlier fixes, as a lead.
- **How it showed.** `rotate --delegate PANEL_KEY=maps` succeeded. It replaced the panel's entry by a delegate's, whose key nobody has whole.
- **Cause.** A key that is named again takes the place of its old entry, whoever held that.
- **Fix.** A key that any root has listed as a panel's is refused as a delegate's, and as a root key, which had the same gap.
- **Test.** The script.
- **Cost.** None.
