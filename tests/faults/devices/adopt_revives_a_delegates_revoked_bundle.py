"""A truck is restored from before a delegate's revocation, and follows runbook 12 with the issuer's parcel. The issuer has heard only the
delegate's first release, and so does not warn. The operator also tries a bare `device adopt`, both before and after the daemon has run.
Right: the revoked bundle does not become active again, and the commands say that the class waits. With the delegate's parcel too, the truck
has the revocation, keeps it at its next start, and takes later parcels. With --control the backup is from after the revocation."""

from rigs.offices import CONTROL, active, copy, done, link, must, need, publish, run, start, stop, until

faults = []


def carry(text):
    publish("office", "maps", text, "--urgent"), must("issuer export office parcel"), must("device import truck parcel")


def back_up():
    copy("truck", "backup"), copy("truck.floor", "backup.floor")


def run_daemon():
    daemon = start(f"device run truck --trust iss/trust.json {link(7401)}")
    need(until(lambda: '"running"' in run("device status truck --json").stdout, 60), "no start")
    stop(daemon)


def expect(story, maps, is_right=True):
    if active("truck", "maps") != maps or not is_right:
        faults.append(f"after {story} the truck runs {active('truck', 'maps')!r}")


must("issuer init iss --stamp-bits 8")
must(f"issuer rotate iss --delegate {must('issuer keygen maps.key').stdout.strip()}=maps")
must("issuer join office --trust iss/trust.json --key maps.key"), must("device init truck --trust iss/trust.json")
publish("iss", "routes", "first")
carry("first")
daemons = start(f"issuer run iss {link(7001, 7002)}"), start(f"issuer run office {link(7002, 7001)}")
need(until(lambda: "maps" in run("issuer status iss --json").stdout and "maps" not in run("issuer export iss p0").stderr, 60), "not heard")
for daemon in daemons:
    stop(daemon)
back_up(), carry("revocation")
CONTROL and back_up()

for has_run in (True, False):
    copy("backup", "truck"), copy("backup.floor", "truck.floor")
    if has_run:
        must("device init truck --trust iss/trust.json"), run_daemon()
    must("issuer export iss issuers"), run("device adopt truck"), run("device import truck issuers")
    if has_run:
        expect("a bare adoption", None)
    adopted = run("device adopt truck --parcel issuers")
    is_told = "maps still waits" in adopted.stderr and run("device status truck --max-age 1h").returncode
    expect("the issuer's parcel", None, is_told and active("truck", "routes") == "first")
    run_daemon(), run("device import truck issuers")
    expect("a start and an import", None)
    must("issuer export office delegates")
    adopted = run("device adopt truck --parcel delegates --parcel issuers")
    expect("both parcels", "revocation", adopted.returncode == 0)
    run_daemon()
    expect("the next start", "revocation")
if not faults:
    carry("later"), expect("a later parcel", "later")
done(not faults, "; ".join(faults) or "only the delegate's own parcel brings its class back")
