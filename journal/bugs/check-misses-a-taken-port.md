# `device check` missed a taken port on a busy machine

- **Found by** a model that tested beams, when `device_check_fails_on_a_port_that_any_but_its_own_daemon_has` failed once by chance.
- **How it showed.** `device check` accepted a UDP port that another program had.
- **Cause.** The kernel gives `/proc/net/udp` a page at a time, and resumes by position. Each earlier socket that closes meanwhile makes it skip a row.
- **Fix.** Each table is read four times. Beside a process that did nothing but open and close sockets, one reading missed 4.9% of 200 lasting ones, and four missed 0.06%.
- **Option that lost.** Binding the port gives a sure answer, but can take it from a daemon that is starting.
- **Test.** The same one. No test forces the race, since the fix only makes it rare.
- **Cost.** Six more reads of small files for each port that is checked.
