# A restart revived guests that had left

Script: `restart_revives_forgotten_guests` and `restarted_gateway_counts_trucks_that_left`.

- **Found by** models that tested gateways and coverage.
- **How it showed.** Six minutes after a truck left, it was still counted, and pushes went to its address.
- **Cause.** Every saved row was read as just heard.
- **Fix.** Once a guest is overdue, its silence is saved every 32 s, and again when it is heard. Saving each time of hearing would write every row at every keepalive. The time for which the gateway was stopped does not count, since it could hear nobody.
- **Test.** Both scripts.
- **Cost.** A byte a row in the file, and about seven more records for each guest that leaves. Each restart can still add 32 s to a lease, or a pause more if the guest was not yet overdue.
