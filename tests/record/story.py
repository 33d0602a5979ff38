#!/usr/bin/env python3
"""story.py RECORD MACHINE CLASS [FROM TO]: one machine's faults and changes of status, beside the class's decisions. Times are the last four digits of the second."""
import json
import re
import sys

d, c = sys.argv[2:4]; a, b = map(float, sys.argv[4:6] or (0, 1e4)); last = {}
for e in map(json.loads, open(sys.argv[1])):
    k, x = e['k'], None
    if k == 'decide' and e['c'] == c: g = e['got'] or {}; x = (round(e['t0'] % 1e4, 2), e['m'], e['op'], 'URGENT' * e['urgent'], 'alone' * e['alone'], e['stage'], e['date'], e['rc'], g.get('version'), g.get('sha256'), g.get('rollout', {}).get('sha256'), e['err'][-160:] * bool(e['rc']))
    elif k in ('rotate', 'set back', 'outage', 'quiet'): x = (e['t'], e.get('op'), e.get('rc'), e.get('who'), e.get('on'))
    elif k in ('fault', 'healed', 'clock') and e['d'] in (d, 'A', 'B', 'bucket', 'M' * (c == 'maps')): x = (e['d'], e.get('kind'), e.get('error'), int(e['t']))
    elif e.get('d') != d: continue
    elif k == 'status' and (g := e['got']): s = g['classes'].get(c, {}); r = s.get('rollout') or {}; x = (g['daemon'], g['epoch'], g['first_stage'], g['has_floor'], g['clock'], g.get('opa_faults'), *[s.get(f) for f in ('state', 'version', 'sha256', 'newest_version', 'missing_urgent_version', 'note')], r.get('state'), r.get('version'))
    elif k in ('file', 'opa', 'hook') and e['c'] == c: x = (e['sha'], e.get('how'), e.get('at'), e.get('version'))
    elif k in ('reload', 'start', 'import'): x = {f: v for f, v in e.items() if f not in 'kd'}
    if x and x != last.get(k) and a <= e['t'] % 1e4 <= b: last[k] = x; print(f"{e['t'] % 1e4:.2f}", k, re.sub('([0-9a-f]{6})[0-9a-f]{58}', r'\1', str(x))[:380])
