# A gateway that was still fetching made its idle trucks pay

Script: `truck_pays_for_classes_that_it_does_not_take`.

- **How it showed.** The truck paid 945 bytes on a calm machine, and 4,587 on an overloaded one. Its limit of 5,000 was then raised to 30,000, and the cause was not sought.
- **How it was found.** We stopped the gateway and the truck at random for up to 0.4 s, and listed the datagrams. Six of eight runs cost 3,493 to 4,988 bytes.
- **Cause.** A gateway that lacks a payload opens links to 64 idle guests each second, in case one has it. Only under load did it still lack the bundle at such a moment. A link knows nothing of picks,
  so the truck was sent the other classes' statements, and was asked for the bundle in every round trip.
- **Fix.** The gateway asks no guest whose picks have none of the classes that it lacks. Such a guest keeps nothing of those.
- **Test.** The script has its limit of 5,000 again. Eight runs with those stops cost 1,018 to 1,596 bytes.
- **Wrong guess.** That the pushes were repeated because their acknowledgements were late.
