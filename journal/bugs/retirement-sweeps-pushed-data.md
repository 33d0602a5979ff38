# A retirement removes data that OPA was given under an old bundle's key

- **Scripts:** `retirement_sweeps_pushed_data`, which is expected to fail
- **Found by:** A model that tested the fixes to the device, as a lead.
- **How it showed:** A bundle without roots had the key `permits`, and its successor named roots. A program put its own `permits` into OPA.
  The class's retirement removed them.
- **Cause:** [The claim on old keys](opa-kept-data-beside-another-class.md), which brought this bug. The device never sees OPA's data, so it
  cannot tell what a bundle left from what has replaced it.
- **Why it is open:** Without the claim a retired bundle's permits stay in force, which takes no other writer. So the old data would have to go
  before a program can write there, which is when OPA loads the successor. OPA drops data only for a bundle that claims it, and the
  successor does not. Any fix therefore gives OPA, while the class is in force, something that is not the active bundle.
- **Tried,** with OPA 1.17 and a stand-in server, asking every 50 ms while OPA polled each second or two:

  | Served before the successor | Result |
  |---|---|
  | An empty bundle that claims everything | No rules for 35 answers. |
  | A delta that removes the key | The old rules ran without their data for 29 answers, which is unsafe for a list of denials. |
  | The successor with a wider manifest before it, or after it, in one gzip file | OPA read only the first archive. |
  | The successor, repacked without roots | Right in every answer. |

  The last was not built into the API. It breaks the promise that `/bundles/CLASS` gives the bytes that the issuer signed, under their hash.
  It would also put in force a bundle that OPA refuses as published, such as one with rules outside its roots. And an OPA that has restarted
  sends no ETag, so the device could not tell whether it needs that step.
- **Cost:** Such data must be pushed again after the retirement.
