# A low budget hid a mirror's fault

A fetch's problem was cleared as soon as there was nothing to ask for. A server that ignores ranges sends what fits in the socket before the truck hangs
up, and that is billed. If it left too little for a long payload, there was nothing to ask for. Status then said only that the budget must refill,
although no refill would ever pay for the whole file.

`a_server_that_ignores_ranges_is_asked_only_once_for_a_file_that_the_budget_cannot_pay_for` failed by this in 4 of 24 runs on a loaded machine. The
problem now stays while the budget is what stops the next request.
