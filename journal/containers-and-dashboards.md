# An image, gateways in Kubernetes, and a dashboard

**The image installs the Debian package.** A build from source inside the image would be a second recipe, and slow. A static program in an empty image would be smaller, but hooks and checks need other programs, and HTTPS needs certificates.

**Gateways use the host's network.** A Service or a load balancer forgets a quiet truck's UDP session, and a push then goes nowhere. That would put the API on a public address, so it listens on the pod's address only.
A StatefulSet keeps each gateway's table of trucks across restarts. The first draft ran no `device init`, since running it at every start lets a gateway that has lost both volumes pass for new. That gateway served trucks,
but reported a fault for good, so the manual's alerts would never have stopped. An init container now enrols it. Nothing reads a gateway's bundles, and trucks have floors of their own.

No container engine or cluster was at hand. [The manual](../docs/containers.md#how-far-this-was-tested) says what was tried in their place.

**The dashboard's queries are run, not only parsed.** Checking that each metric's name exists would miss a wrong label, or a join that matches nothing. So a test scrapes a real issuer and gateway, gives those series to `promtool test rules`,
and requires of each query an answer that has the labels of its legend. Grafana itself has never loaded the file, so its layout is untested.

**A daemon's last error is in JSON too,** since that is the line which an operator looks for. An error in the config or the command line stays plain text, because the format is not known yet.
