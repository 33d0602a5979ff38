# A conflict outlasts its remedy (open)

Seeds: `driftcast-lab explore --histories --seed 11000001`, and `--seed 11000451`.

- **Found by** the history explorer, in 1,500 new seeds. Neither has been shown on the real programs.
- **How it shows.** In the first, a copy of the issuer retires a class, and both rotate. After the twins are healed and the class is published, status
  still has a conflict, whose winner is in force. In the second, an issuer with a clock decades fast publishes, is rebuilt and rotates. A delegate
  that heard it has a conflict in that class, and its `settle` is refused.
- **Cause.** Not traced.
- **Test.** `a_conflict_outlasts_its_remedy` in `driftcast-lab/tests/open_bugs.rs`.
- **More.** Of 5,000 further seeds, 12001541 and 12001655 end the same way. In 12002656 a device differs from the issuer with no alarm, after a
  theft, a rebuild and a copy. That is not traced either.
