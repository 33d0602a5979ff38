# A test of stored ages depended on the machine's clock

`what_each_release_stored_opens_whole_and_goes_on` asked the program for the ages in each release's fixture. A fixture was written in another boot. On a machine with neither a hardware clock nor a time service, nothing has timed the gap, so the program rightly gives no ages, and the test failed every time.

The test now opens each fixture with the library, and tells the node that it has a time service. Its check was also empty: the confirmed age is by definition at most the age. It must now be less, which shows that the stored heartbeat was read.
