# A retirement removes data that OPA was given under an old bundle's key

- **Scripts:** `retirement_sweeps_pushed_data`, which is expected to fail
- **Found by:** A model that tested the fixes to the device, as a lead.
- **How it showed:** A bundle without roots had the key `permits`, and its successor named roots. A program put its own `permits` into OPA.
  The class's retirement removed them.
- **Cause:** [The claim on old keys](opa-kept-data-beside-another-class.md), which brought this bug. The device never sees OPA's data, so it
  cannot tell what a bundle left from what has replaced it.
- **Why it is open:** Without the claim a retired bundle's permits stay in force, which takes no other writer. Three designs were dropped
  unbuilt. Claiming the keys before the successor leaves OPA without rules for a moment. Forgetting them when OPA restarts fails beside a
  second OPA. Serving the successor once with wider roots should work, but needs the bundle repacked and breaks its signature.
- **Cost:** Such data must be pushed again after the retirement.
