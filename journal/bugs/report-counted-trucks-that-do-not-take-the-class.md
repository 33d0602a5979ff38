# The report counted trucks that do not take the class

Script: `report_counts_trucks_that_do_not_take_the_class`.

- **Found by** a model that tried the product as an operator with many customers.
- **How it showed.** The only truck that took a class was off, and nine others were on. Five minutes after a revocation, the report said "100% of 9 have it".
- **Cause.** A guest names what it lacks of its own classes, and the gateway read silence about any other class as having it. On a radio, a device that held a payload only to relay it counted too.
- **Fix.** A device says which classes it takes, and is left out of the others' counts. [coverage.md](../coverage.md#counting-only-those-that-take-a-class) has the design.
- **Test.** The script, `a_guest_never_counts_as_having_a_class_that_it_does_not_take` and `a_passer_counts_only_in_the_classes_that_it_takes`.
- **Left.** A device that runs 0.2.0 cannot say, and nor can a passer-by whose radio is too slow for an inventory.
