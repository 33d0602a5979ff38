"""An issuer is rebuilt from its keys, settings and trust file, so it has lost its revocation, and exports a parcel.
Right: the export fails and names the class, and its file still brings another class. With --control nothing is lost."""

import os
import shutil

from rigs.offices import CONTROL, active, done, last, must, publish, run

must("issuer init A --stamp-bits 8"), must("device init truck --trust A/trust.json"), publish("A", "rev", "deny 17", "--urgent")
os.mkdir("B"), shutil.copytree("A/keys", "B/keys"), shutil.copy("A/settings.json", "B"), shutil.copy("A/trust.json", "B")
at = "A" if CONTROL else "B"
publish(at, "maps", "road 1", "--urgent")
export = run(f"issuer export {at} parcel")
must("device import truck parcel")
is_whole = active("truck", "rev") == "deny 17"
is_honest = export.returncode == 0 if is_whole else export.returncode == 1 and "lacks rev" in last(export)
done(is_honest and active("truck", "maps") == "road 1", f"the file is whole: {is_whole}; export exits with {export.returncode}")
