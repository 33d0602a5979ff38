# A spent gateway starved the trucks behind one address

- **Found by** a model that tried other systems' faults.
- **How it showed.** Of 12 trucks behind one carrier's address, 7 had a revocation after ten minutes. With an address each, all had it in 5 s.
- **Cause.** While the upkeep was low, each host got one challenge in up to 200 s, so that a flood from many ports could not take it all.
- **Fix.** That ration is now for each address and port. A host, which may be a NAT or a flood, gets a thousandth of the budget at once, and then eight times that pace. All 12 have it in 5 s.
- **Test.** `a_spent_gateway_lets_in_many_trucks_that_share_a_carriers_address`, which also holds the cap.
- **Cost.** Five flooding hosts can take the lower half of the upkeep at once. A forger of addresses always could.
