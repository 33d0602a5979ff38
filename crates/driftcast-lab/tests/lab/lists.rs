//! Lists on the product's issuer, nodes and stores, in virtual time.

use driftcast_lab::lists::explore;
use driftcast_lab::seeds;

#[test]
fn no_device_gives_a_wrong_answer_through_short_contacts_power_cuts_and_damage() {
    let failure = |seed| explore(seed).err().map(|error| format!("`lists explore --seed {seed}`: {error:#}"));
    assert_eq!(Vec::from_iter(seeds::map(0..12, 4, failure).into_iter().flatten()), [""; 0]);
}
