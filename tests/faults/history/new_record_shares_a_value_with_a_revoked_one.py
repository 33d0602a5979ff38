"""A permit for zone 7 is revoked from a JSON file. An edit of the present file then revokes another, and grants a new permit for
that zone, with no --if-version.
Right: the edit is taken, since it undoes nothing. With --control the new permit is for a zone that none has had."""

import json

from rigs.offices import CONTROL, done, must, publish, run


def form(permits):
    return json.dumps({"permits": [{"id": f"permit-{number}", "zones": [zone]} for number, zone in permits.items()]})


permits = {number: number for number in range(30)}
must("issuer init iss --stamp-bits 1")
publish("iss", "permits", form(permits))
del permits[7]
publish("iss", "permits", form(permits), "--urgent")
del permits[8]
permits[30] = 99 if CONTROL else 7
status = publish("iss", "permits", form(permits), "--urgent", how=run).returncode
done(status == 0, f"the edit of the present file exits with {status}")
