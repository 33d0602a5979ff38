# An old floor rose only to the first version of the active bytes

A start raises an old floor to each cached release whose bundle is in `active/`, in rising order. It passes over a later release of the same bytes
if the floor's own release is still cached and no root upholds the later one, since that was then never active.

That reasoning needs the floor's own release to be known. If the floor had just been raised by the same bytes, it was only a guess. A rollout makes
this likely, since its general release keeps the bundle and stays cached for its staged payloads. History 60031 had a rollout, two revocations of keys
and a floor whose card came back. The device then reported a lower version for the same bytes.

A guess now gives way to every later version of those bytes. The test is `an_old_floor_rises_to_the_last_of_several_cached_versions_of_the_active_bytes`.
