# A budget stopped a beam with no warning

Script: `spent_budget_shows_no_warning`.

- **Found by** a model that tested the links.
- **How it showed.** A beam with `mtu=1472` stood still, and status showed no problem.
- **Cause.** The meter took a frame to cost at most 1,448 bytes. The bucket stayed above 0, with too little for the real frame.
- **Fix.** The meter learns each medium's real frame. So that three frames cannot overdraw much of a budget, frames are cut to a twentieth
  of it, or 1472 bytes.
- **Test.** The script.
- **Cost.** Jumbo frames need a budget of twenty of them.
