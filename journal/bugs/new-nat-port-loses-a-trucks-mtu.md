# A new NAT port lost a truck's mtu

Script: `new_nat_port_loses_a_trucks_mtu`.

- **Found by** a model that tested gateways.
- **How it showed.** A truck with `mtu=300` was pushed 1,193 bytes.
- **Cause.** Only a report states the limit, and a truck does not greet again from a new port. A row also missed the reports that went to its link, and took the gateway's own size from a link that had heard none.
- **Fix.** The gateway calls a guest that polls and has never reported. A row reads every report, and a link cannot raise the guest's limit.
- **Test.** The script.
- **Cost.** A call and a report for each new port, [unless the truck has the usual limits](each-new-nat-port-costs-a-report.md).
- **Left.** A push within that round trip still has full frames.
