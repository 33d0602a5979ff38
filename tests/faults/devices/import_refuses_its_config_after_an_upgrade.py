"""A truck that gets only parcels was enrolled by c62db97 from a config with a check. It is upgraded, and imports with the same config.

The import must work. Instead it is refused for "another check" than the config's, which has not changed.
`--control` enrols the truck with this program.
"""

from rigs.offices import CONTROL, active, done, earlier, last, must, publish, run

must("issuer init iss --stamp-bits 8")
open("device.toml", "w").write('data = "truck"\ntrust = "iss/trust.json"\ncheck = ["rev=grep -q deny"]\n')
must("device init --config device.toml", None if CONTROL else earlier("DRIFTCAST_C62DB97"))
publish("iss", "rev", "deny 17", "--urgent"), must("issuer export iss parcel")
result = run("device import --config device.toml parcel")
done(active("truck", "rev") == "deny 17", f"the import exits with {result.returncode}: {last(result)}")
