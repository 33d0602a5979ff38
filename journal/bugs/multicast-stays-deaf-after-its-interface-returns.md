# A group stayed deaf after its interface returned

Script: `multicast_stays_deaf_after_its_interface_returns`.

- **Found by** a model that tested links.
- **How it showed.** An interface went and came back with the same index while the daemon was paused. The link showed as up, and never heard again.
- **Cause.** The daemon kept its old socket, whose membership the kernel had ended.
- **Fix.** The socket leaves the group and joins again at each change of the network. Taking a new socket instead would lose the frames that wait in the old one.
- **Test.** The script.
- **Cost.** Each change of the network sends a few membership reports.
