"""A pilot's hook has loaded a class's first bundle. The truck loses both DATA and its floor, and is enrolled again with a trust file from
before the rollout. It hears only the halt. In one story the stage is widened first, and in the other the truck's clock is a day slow.

The hook must be told of the removal in both. `--control` gives the newest trust file."""

import shutil

from rigs.rollouts import CONTROL, clock, done, issuer, link, must, need, publish, remove, start, stop, until

faults = []


def loaded(cls):
    return open(f"{cls}.loaded").read()


must("issuer init iss --stamp-bits 8"), shutil.copy("iss/trust.json", "old.json"), issuer()
for cls, env in {"widened": {}, "slow": clock(-86_400)}.items():
    open(f"{cls}.loaded", "w").close()
    open(f"{cls}.sh", "w").write(f"cat {cls}/active/{cls} >{cls}.loaded; true")
    open("c.toml", "w").write(f'hook = ["{cls}=sh {cls}.sh"]')
    line = f"device run {cls} --trust old.json --group pilots --config c.toml {link(0, 7400)}"
    must(f"device init {cls} --trust old.json", **env)
    truck = start(line, **env)
    publish("iss", cls, "first", "--stage group:pilots")
    need(until(lambda cls=cls: loaded(cls), 60), "the hook did not run")
    stop(truck), remove(cls, f"{cls}.floor")
    must(f"device init {cls} --trust {'iss/trust.json' if CONTROL else 'old.json'}", **env)
    if not env:
        must(f"issuer promote iss {cls} --stage group:pilots,group:others")
    must(f"issuer rollback iss {cls}")
    truck = start(line, **env)
    if not until(lambda cls=cls: not loaded(cls), 20):
        faults.append(cls)
    stop(truck)
done(not faults, f"after the halt, the hook's program keeps the bundle in these stories: {faults}")
