#!/usr/bin/env python3
"""Holds a record of load.py against the promises.  check.py RECORD [--doctor] [--all].  Exits with 1 if any is broken.
Hashes of content are the load script's own. --doctor adds one lie at a time to the record, and fails unless each is caught."""
import collections
import copy
import functools
import json
import multiprocessing
import operator
import re
import sys

EMPTY = 'e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855'; INF = float('inf')
REFUSALS = {'I6': 'I6 a delta bundle or a change of roots is refused', 'H10': 'H10 I5 a bundle over 100 MB is refused', 'K11': 'K11 a delegate signs only its classes', 'K12': 'K12 the proof of work has a limit',
            'K9': 'K9 a dry revoke changes nothing', 'R11': 'R11 a panel has no rollout', 'K4': 'K4 no root without the root key'}
SILENCERS = ['outage', 'split', 'crossed', 'slow', 'ikill', 'ipause', 'ipower', 'ifull', 'ifast', 'islow', 'upgrade']  # the faults that can keep a standby from answering
DRILLS = {  # the claim, its test, and a lie
    'floor': ('D6 T6 a floorless device waits, and recovers beside a gateway', lambda e: e['state'] == ['waiting', None] and not e['files'] and e['took'] and e['took'] < 90, dict(files=['ping'])),
    'dual': ('L4 [::] reaches an IPv4 peer', lambda e: e['ok'], dict(ok=False)),
    'adopt': ('D7 an adopted copy keeps its bundles', lambda e: e['rc'] == 0 and e['after']['ping'] == e['before']['ping'] and e['files'] == ['ping'], dict(files=[])),
    'junk': ('B8 H3 junk costs no signature check or log line', lambda e: e['heard'] > 1000 and not e['checks'] and not e['logged'] and e['before'] == e['after'], dict(checks=1)),
    'config': ('C15 the command line beats the config, whose paths start at its directory', lambda e: (e['relative'], e['overridden']) == ('stopped', 'running'), dict(overridden='stopped')),
    'newer': ('D13 U1 a newer format is refused and kept', lambda e: set(e['rcs']) == {1} and e['kept'], dict(kept=False)),
    'absent': ('L3 an absent interface is down until it comes', lambda e: e['before'] == [False] and e['after'], dict(before=[True])),
    'mirror': ('M3 M4 M5 a wrong certificate, a redirect and a 404 are refused and named', lambda e: e['words'] in e['said'] and not e['files'], dict(said='')),
    'battery': ('L7 a battery device fetches no other class', lambda e: e['has'] and e['stored'] < 100e3, dict(stored=1e6)),
    'peers': ('G5 a dead peer costs a truck with two no time', lambda e: e['took'] and e['took'] < 15, dict(took=None)),
    'own': ('L13 a budget pays for no routine bundle of another class', lambda e: e['bytes'] < 50e3, dict(bytes=200e3)),
    'confirm': ('G4 confirm=15m passes a max-age of 16 minutes', lambda e: (e['got']['confirmed_age_s'] if e['got']['confirmed_age_s'] is not None else INF) < 960, dict(got=dict(confirmed_age_s=None))),
    'date': ('R7 a truck needs no link on the date', lambda e: e['late'] is not None and 0 <= e['late'] < 15, dict(late=None))}
def check(E):
    bad, n = collections.defaultdict(list), collections.Counter()
    def claim(name, ok, e, why=''):
        n[name] += 1
        if not ok: bad[name].append((e, why))
    last = max((e['t'] for e in E if e['k'] == 'ilog'), default=0); K = collections.defaultdict(list)
    for e in E:
        if e['t'] <= last or e['k'] in ('run', 'enrol', 'hook', 'panic', 'died', 'settled', 'harness', 'audit', 'overtaken'): K[e['k']].append(e)
    bucket = K['run'][0]['args']['bucket']; decides = K['decide']; acked = [e for e in decides if e['rc'] == 0 and not e['dry'] and not e['got'].get('unchanged')]
    skews = [x for x in K['clock'] if x['d'] in 'ABM' and x['error']]
    def skew(t, sign, c='maps'): return max([0] + [x['error'] * sign for x in skews if x['t'] < t and (x['d'] != 'M' or c in ('maps', 'dis'))])  # the most that a signer of the class has been fast, or slow
    def lately(kinds, a, b): return any(f['kind'] in kinds and f['t0'] < b and a < f['t'] for f in K['healed'])
    def lost(a): return any(a['m'] == x['loses'] and x['t0'] < a['t1'] and a['t0'] < x['t'] for x in K['set back'])  # made between a copy and its restore, by a machine that has no other record
    # ---- what was signed, and whether it is what was asked for
    rel = collections.defaultdict(dict)
    for e, l in [(e, e['got']) for e in acked] + [(e, l) for e in K['ilog'] for l in e['lines'] if 'class' in l]:
        old = rel[l['class']].setdefault(l['version'], l)
        if old is not l: claim('I14 one release a version', (old['sha256'], old['issued_unix_ms']) == (l['sha256'], l['issued_unix_ms']), e, l)
    asked = {(e['c'], e['sha']) for e in decides if 'sha' in e and not e['dry']}; poison = {e['sha'] for e in decides if e.get('poison')}
    ack = {(e['c'], e['got']['version']): e for e in acked}
    def terms(ro): ws = ro['stage'].split(', '); return max([0] + [float(w[:-1]) for w in ws if w[-1] == '%']), {w[6:] for w in ws if w[-1] != '%'}, (ro['not_before_unix_ms'] or 0) / 1e3
    def before(c, v): return rel[c].get(max((w for w in rel[c] if w < v and 'general' not in rel[c][w]), default=0))
    noted = {e['note']: e for e in decides}; dated = {(c, l['issued_unix_ms']): noted[l['note']] for c, vs in rel.items() for l in vs.values() if l.get('note') in noted and not l['resigned']}
    def born(l):  # by the true clock, at the earliest
        t, e = l['issued_unix_ms'] / 1e3, dated.get((l['class'], l['issued_unix_ms'])); return t if not skews else K['run'][0]['t'] if not e else e['t0']
    def forked(c, t): return c == 'dis' or lately(['brestore'], t, t) or any(x['c'] == c and x['alone'] and x['t0'] <= t <= x['t1'] + 40 for x in decides) or any(f['kind'] in ('irestore', 'ifloor') and f['t0'] < t and (f['d'] == 'M') == (c == 'maps') and any(g['kind'] == ('ifloor' if f['kind'] == 'irestore' else 'irestore') and g['d'] == f['d'] and g['t0'] < t for g in K['healed']) for f in K['healed'])
    def is_hidden(l, t):  # made without the bucket, which its machine has had back for under 2 s
        e = dated.get((l['class'], l['issued_unix_ms'])); return e and e['alone'] and not any(not x['on'] and e['m'] in x['who'] and e['t1'] < x['t'] < t - 2 for x in K['outage'])
    for c, vs in rel.items():
        for v, l in vs.items():
            p = before(c, v); was = p and p.get('rollout')
            if 'rollout' in l: claim('B1 the log has only what was submitted', (c, l['rollout']['sha256']) in asked, l)
            if l['resigned'] and p and v >> 40 > p['version'] >> 40 and not forked(c, born(l)) and p['issued_unix_ms'] == l['issued_unix_ms']:
                revoked = any(r['op'] == 'revoke' and r['t0'] - 1 < (v & (1 << 40) - 1) / 100 < r['t1'] + 2 for r in K['rotate'])
                if was or 'rollout' in l: claim('K2 a rotation keeps a rollout', bool(was) and (terms(was) == terms(l['rollout']) if 'rollout' in l else revoked), l, p)
            claim('B1 the log has only what was submitted', l['retires'] or (c, l['sha256']) in asked, l)
            if l['resigned']: claim('K2 a repeat keeps content and date', any(not o['resigned'] and w < v and (o['sha256'], o['issued_unix_ms']) == (l['sha256'], l['issued_unix_ms']) for w, o in vs.items()), l)
            elif (c, v) not in ack:
                cause = [e for e in decides if e['note'] == l.get('note')]
                if cause: claim('I3 I9 a refused or dry command publishes nothing', not cause[0]['dry'] and (cause[0]['rc'] < 0 or 'is saved' in cause[0]['err'] or 'may have been saved' in cause[0]['err']), cause[0], (cause[0]['err'], l))
                else:
                    known = vs.get(max((w for w, o in vs.items() if w < v and not is_hidden(o, (v & (1 << 40) - 1) / 100)), default=0), {}).get('rollout')
                    claim('R4 R6 the issuer releases only a standing schedule, on its date', any(x and x['sha256'] == l['sha256'] and terms(x)[0] == 100 and 0 < terms(x)[2] <= l['issued_unix_ms'] / 1e3 for x in (was, known)), l, p)
    outages = [(e['t'], next((f['t'] for f in K['outage'] if not f['on'] and f['t'] > e['t']), INF), e['who']) for e in K['outage'] if e['on']]
    def in_outage(e): return any(a <= e['t1'] and e['t0'] <= b + .1 and e['m'] in who for a, b, who in outages)
    def is_full(e): return any(f['kind'] == 'ifull' and f['d'] == e.get('m', e.get('d', 'A')) and f['t0'] < e['t1'] and e['t0'] < f['t'] for f in K['healed'])
    alone = [e for e in decides if e['alone']]
    def revoked(c, t0, t1, named=False):  # K8, K9: a class needs an urgent decision after `issuer revoke`
        return any(r['op'] == 'revoke' and r['t0'] < t1 and (not named or r['rc'] and c + ' ' in r['out']) and not any(a['c'] == c and a['urgent'] and r['t1'] < a['t0'] and a['t1'] < t0 for a in acked) for r in K['rotate'])
    def apart(c, t): return lately(['brestore'] + ['snapshot', 'split', 'crossed', 'rival', 'theft'] * (c == 'dis'), t - 1, t) or any(x['c'] == c and x['t0'] <= t <= x['t1'] + 40 for x in alone)
    def decision(c, v): l = rel[c].get(v) or rel[c].get(v - 64); return l and (l['issued_unix_ms'], l['sha256'])  # which a rotation keeps; a staged version stands for its release
    for e in acked:
        if e['base'] and not forked(e['c'], e['t1']) and ',' not in e['base']: p = before(e['c'], e['got']['version']); claim('E1 --if-version replaces just that version', decision(e['c'], p['version']) == decision(e['c'], int(e['base'])), e, p)
    for e in K['get']:
        if not e['version']: continue
        l = rel[e['c']].get(e['version']) or rel[e['c']].get(e['version'] - 64, {}).get('rollout'); claim('E1 get gives a release', l and l['sha256'] == e['sha'], e)
        if not forked(e['c'], e['t1']): claim('E1 get gives the last acknowledged', not any(a['c'] == e['c'] and a['t1'] < e['t0'] and a['got']['version'] > e['version'] and not lost(a) and not a['alone'] and decision(e['c'], a['got']['version']) != decision(e['c'], e['version']) for a in acked), e)
    for e in K['dismiss']: claim('S1 only a machine that is gone stays silent', e['rc'] == 0 and lately(['irestore', 'brestore'], 0, e['t1']), e, e['err'])
    def is_delegated(c): return c == 'maps' or c == 'dis' and 'rival' in K['run'][0]['args']['more']
    def may_have_missed(e): return e['alone'] or is_delegated(e['c']) or lately(['irestore', 'ifloor', 'brestore', 'snapshot'], 0, e['t1'])
    def gives_way(e): return e['earlier'] and e['op'] in ('rollback', 'halt') and e['urgent'] and may_have_missed(e)  # 0.2.0 makes up an urgent version for these
    made_up = {e['c'] for e in decides if gives_way(e)}
    for e in acked:
        g = e['got']
        ro, p = g.get('rollout'), before(e['c'], g['version']); was = p and p.get('rollout'); want = terms(dict(stage=', '.join(e['stage']) or '100%', not_before_unix_ms=(e['date'] or 0) * 1000)); claim('A8 the note is kept', g['note'] == e['note'], e)
        if e['op'] == 'publish':
            claim('B1 publish signs the file', (ro or g)['sha256'] == e['sha'] and (ro or g)['bundle_bytes'] == e['bytes'] and g['class'] == e['c'], e); got = terms(ro) if ro else (100, set(), 0)
            if e['date'] and not e['stage'] and was and was['sha256'] == e['sha']: want = terms(was)[:2] + want[2:]; claim('R8 a new date keeps the stage', got[:2] == want[:2], e, (was, ro))
            claim('R1 R8 the terms are those asked for', got[:2] == want[:2] and (got[2] == want[2] or not got[2] and want[2] <= e['t1']), e, ro)
        elif e['op'] != 'promote': claim('R4 any other release ends a rollout', not ro, e)
        if (ro or e['op'] == 'halt') and forked(e['c'], e['t1']):  # it may not know the newest release, but an outage takes none of its own from it
            own = max([0] + [a['got']['version'] for a in acked if e['alone'] and (a['c'], a['m']) == (e['c'], e['m']) and a['t1'] < e['t0'] and not apart(a['c'], a['t1']) and not lately(['irestore', 'brestore'], a['t0'], e['t1'])])
            claim('R1 R4 staging and halting keep the general bundle', any(v >= own and v != g['version'] and born(l) < e['t1'] and (ro or 'rollout' in l) and (g['sha256'], g['retires']) == (l['sha256'], l['retires']) for v, l in rel[e['c']].items()), e, own)
        if p and not forked(e['c'], e['t1']):
            if ro or e['op'] == 'halt': claim('R1 R4 staging and halting keep the general bundle', (g['sha256'], g['retires']) == (p['sha256'], p['retires']), e, p)
            if e['op'] == 'promote':
                a, b = terms(was) if was else None, terms(ro) if ro else (100, None, 0)
                claim('R3 a promotion only widens the standing rollout', a and was['sha256'] == (ro or g)['sha256'] and b[0] == max(a[0], want[0]) and (b[0] == 100 or b[1] == a[1] | want[1]) and (a[2] == b[2] or not b[2] and a[2] <= e['t1'] + skew(e['t1'], 1)), e, (p, ro))
        if e['op'] == 'rollback':
            claim('I7 rollback gives that version', g['sha256'] == rel[e['c']][e['target']]['sha256'], e)
        claim('I1 urgent is signed urgent', g['urgent'] or not e['urgent'] or gives_way(e), e)
        if e['op'] in ('rollback', 'halt') and e['urgent'] and not e['earlier'] and not e.get('step'): claim('I10 an urgent rollback that may undo a revocation needs --unheard', e['unheard'] or not (e['alone'] or is_delegated(e['c'])), e)
        for f in acked:
            if f['c'] == e['c'] and f['t1'] < e['t0'] and not apart(e['c'], e['t1']): claim('I14 later is higher', f['got']['version'] < g['version'], e, f)
            # f was begun and acknowledged within e's command, after 0.3 s of grace for e to start, and e was signed above it
            if f['c'] == e['c'] and f['urgent'] and not e['urgent'] and e['t0'] + .3 < f['t0'] and f['t1'] < e['t1'] and not apart(e['c'], e['t1']): claim('I10 no routine publication overwrites an unseen revocation', f['got']['version'] > g['version'], e, f)
    for e in decides:
        if e['rc'] == 1 and not e['urgent'] and any(f['c'] == e['c'] and f['urgent'] and e['t0'] + .3 < f['t0'] and f['t1'] < e['t1'] for f in acked): claim('I10 no routine publication overwrites an unseen revocation', True, e)
        claim('D14 no command hangs or panics', 'HUNG' not in e['err'] and 'panicked' not in e['err'], e)
        if e.get('step') == 'unapproved': claim('A1 A3 fewer approvers publish nothing', (e['rc'] == 1 or e['rc'] == -9 and lately(['ipower'], e['t0'], e['t1']) or bool(e['got'] and e['got'].get('unchanged'))) and all(l.get('note') != e['note'] for l in rel[e['c']].values()), e); continue
        if e.get('step') == 'submit' and e['rc'] == 0 and not skews: claim('A7 no proposal is taken over a later decision', apart(e['c'], e['t1']) or not any(f['c'] == e['c'] and f['got']['version'] < e['got']['version'] and born(e['got']) + 1 < f['t0'] for f in acked), e)
        claim('C1 I9 I19 exit statuses', e['exit'] <= 0 or e['exit'] == 1 and e['err'].strip() or e['exit'] == 3 and e['alone'] and 'is saved' in e['err'] or e['exit'] == 4 and e['base'], e, e['err'])
        if e['exit'] == 4: claim('E1 --if-version fails only after another decision', forked(e['c'], e['t1']) or any(w > int(e['base'].split(',')[0]) and born(l) < e['t1'] and decision(e['c'], w) != decision(e['c'], int(e['base'].split(',')[0])) for w, l in rel[e['c']].items()) or ',' in e['base'] or any(r['op'] == 'revoke' and r['t0'] < e['t1'] and born(rel[e['c']].get(int(e['base'])) or rel[e['c']][int(e['base']) - 64]) < r['t1'] for r in K['rotate']), e, e['err']); continue  # `revoke` decides anew
        if e['rc'] > 0 and '--if-version' in e['err'] and e['op'] == 'publish':
            if re.search('reverses|only overheard', e['err']): claim('E2 only a file without --if-version is held against a revocation', not e['base'] and any(l['urgent'] for l in rel[e['c']].values()), e, e['err']); continue
            claim('E1 --if-version is otherwise refused only in a conflict or after a restore', may_have_missed(e) or any(x['c'] == e['c'] and x['t0'] < e['t1'] for x in alone) or revoked(e['c'], e['t0'], e['t1']), e, e['err']); continue
        if e['rc'] > 0 and e['named'] and not ('a revocation that is unknown here' in e['err'] and e['named'] == list(e['undo'])):  # that refusal repeats the command
            claim('I7 I10 a refused rollback names revocations that it would undo', e['op'] == 'rollback' and (forked(e['c'], e['t1']) or all(v not in rel[e['c']] or v > e['target'] and rel[e['c']][v]['urgent'] or any(x['c'] == e['c'] for x in alone) for v in e['named'])) and not set(e['named']) <= set(e['undo']), e, e['err']); continue
        if e['rc'] > 0 and 'a revocation that is unknown here' in e['err']:
            claim('I10 only a signer that may have missed a revocation is refused a rollback', e['urgent'] and not e['unheard'] and (may_have_missed(e) or 'is silent' in e['err'] and lately(SILENCERS, e['t0'] - 5, e['t1'])) and '--unheard' in e['err'], e, e['err']); continue
        if e['rc'] > 0:
            if 'names no roots' in e['err'] and e.get('bytes', 99) < 10: continue
            if e.get('step') and (any(f is not e and f['c'] == e['c'] and f['t0'] < e['t1'] and e['t0'] < f['t1'] for f in decides) or 'ahead of this' in e['err'] and skew(e['t1'], 1) > 120 or '--abandon' in e['err']): continue
            if e.get('step') == 'submit' and 'has been restored' in e['err'] and lately(['irestore', 'ifloor'], e['t0'] - 5, e['t1']): continue  # A7
            if lately(['brestore'], e['t0'], e['t1']) and (not e['urgent'] or e['op'] != 'publish') or e['op'] == 'rollback' and lately(['brestore'], *[born(rel[e['c']][e['target']])] * 2): continue
            rivals = [f for f in decides if f is not e and f['c'] == e['c'] and not f['dry'] and f['rc'] <= 0 and f['t0'] < e['t1'] and e['t0'] < f['t1'] and (f['urgent'] or not e['urgent'])]
            later = [v for v, l in rel[e['c']].items() if e['op'] == 'rollback' and v > e['target'] and not l['resigned'] and born(l) < e['t1']]
            restored = e['op'] == 'rollback' and any(f['kind'] == 'irestore' and f['d'] == e['m'] and e['t1'] > f['t0'] and f['t'] > rel[e['c']][e['target']]['issued_unix_ms'] / 1e3 for f in K['healed']) and not (bucket and e['m'] != 'M')
            rotating = any(r['t0'] < e['t1'] and e['t0'] < r['t1'] + .3 for r in K['rotate']) and (e['m'] in ('B', 'CI') or 'overlapped' in e['err'] and any(r.get('op') == 'revoke' and r['t0'] < e['t1'] and e['t0'] < r['t1'] for r in K['rotate']))
            # by design since c62db97: a routine publication is refused over an urgent release that is in a conflict or was only overheard, until an urgent one follows
            doubts = [x['t0'] for x in alone if x['c'] == e['c'] and x['rc'] <= 0] + [f['t0'] for f in K['healed'] if f['kind'] in ('irestore', 'ifloor') and (f['d'] == 'M') == (e['m'] == 'M') and (not bucket or e['m'] == 'M' or f['kind'] == 'ifloor')]
            unreviewed = not e['urgent'] and '--urgent' in e['err'] and any(t < e['t1'] and not any(a['c'] == e['c'] and a['urgent'] and not a['alone'] and t + 40 < a['t0'] and a['t1'] < e['t0'] for a in acked) for t in doubts)
            # the releases that were the newest at some time during the command; a halt or a widening needs a rollout that it would change
            vs = sorted(rel[e['c']]); first = max([0] + [i for i, v in enumerate(vs) if (ack[e['c'], v]['t1'] if (e['c'], v) in ack else max(rel[e['c']][v]['issued_unix_ms'] / 1e3, (v & (1 << 40) - 1) / 100) + 1) < e['t0']])
            stood = [rel[e['c']][v] for v in vs[first:] if born(rel[e['c']][v]) < e['t1']]; want = terms(dict(stage=', '.join(e['stage']) or '100%', not_before_unix_ms=0))
            idle = any(e['op'] in ('halt', 'promote') and 'rollout' not in l or e['op'] == 'promote' and (t := terms(l['rollout']))[0] >= want[0] and (t[0] == 100 or t[1] >= want[1]) or e['op'] == 'promote' and 0 < want[0] < t[0] for l in stood)
            idle |= e['op'] == 'publish' and not e['urgent'] and any(l['sha256'] == e['sha'] and (e['date'] or e['stage']) or e['date'] and l.get('rollout', {}).get('sha256') == e['sha'] and terms(l['rollout'])[2] < e['t1'] + skew(e['t1'], 1) for l in stood)  # a date for a bundle that devices may run already
            idle |= e['op'] == 'publish' and bool(e['date'] or e['stage']) and any('rollout' in l and (t := terms(l['rollout']))[0] == 100 and 0 < t[2] < e['t1'] + skew(e['t1'], 1) for l in stood)  # a new rollout over a schedule that is due
            restored |= 'files of its' in e['err'] and not (bucket and e['m'] != 'M') and any(f['kind'] == 'irestore' and f['d'] == e['m'] and f['t0'] < e['t1'] and not any(a['c'] == e['c'] and a['op'] == 'publish' and 'rollout' not in a['got'] and f['t'] < a['t0'] and a['t1'] < e['t0'] for a in acked) for f in K['healed'])
            overtaken = not e['urgent'] and any(not l.get('note') and not l['resigned'] for l in stood[1:])  # by the release of a date
            claim('I1 I14 no refusal without cause', idle or overtaken or any(f['kind'] == 'ipower' and f['d'] == e['m'] and f['t0'] < e['t1'] and e['t0'] < f['t'] for f in K['healed']) or (not e['urgent'] and revoked(e['c'], e['t0'], e['t1'])) or bool(rivals) or unreviewed or len(later) >= 16 or restored or in_outage(e) or rotating or is_full(e) or (apart(e['c'], e['t1']) and 'has no bundle' not in e['err']), e, e['err'][-250:])
    shown = {(c, s['version']) for e in K['status'] if e['got'] for c, s in e['got']['classes'].items()}
    for u in acked:
        back = max((b for a, b, who in outages if u['alone'] and u['m'] in who and a <= u['t1'] <= b), default=0)
        for e in acked:
            if e['c'] == u['c'] and not e['got']['urgent'] and u['t1'] < e['t0'] and e['t1'] < back and not any(x['c'] == e['c'] and x['got']['urgent'] and x is not u and u['t0'] < x['t1'] < e['t1'] for x in acked):
                claim('I20 an outage revocation beats a routine release made meanwhile', (e['c'], e['got']['version']) not in shown or any(x['got'] and any(c['class'] == e['c'] and c['conflict'] for c in x['got']['classes']) for x in K['istatus'] if back < x['t0'] < back + 10), e, (u['m'], u['got']['version'], e['err']))
    for e in K['crossed']:
        claim('I20 an outage revocation conflicts with one made meanwhile', e['named'], e)
        claim('I7 an outage release costs no version to go back to', e['rc'] == 0, e, e['err'])
    for e in K['ilog']:
        have = {(l.get('class'), l.get('version')) for l in e['lines']}; claim('A11 log works', e['rc'] == 0, e)
        for a in acked:
            if a['t1'] < e['t0'] and (a['m'] == 'M') == (e['m'] == 'M') and not lost(a): claim('I18 acknowledged is in every log', (a['c'], a['got']['version']) in have, a, e['m'])
    for e in K['audit']:
        if e['lie']: claim('A9 audit fails a log that lacks a line', e['rc'] == 1, e); continue
        claim('A9 audit passes an honest log', e['rc'] == 0 == e['export_rc'], e, (e['faults'], e['err'])); have = {(c, v): p for c, v, p in e['lines']}
        for a in acked:
            if a['t1'] < e['t0'] and (a['m'] == 'M') == (e['m'] == 'M') and not lost(a): claim('A8 each acknowledged release has a proven line', (p := have.get((a['c'], a['got']['version']))) == 'proven' or p == 'revoked-key' and any(r['op'] == 'revoke' for r in K['rotate']), a, (e['m'], p))
    def was_set_back(c, t): return any(x['t0'] < born(l) < x['t'] < t for x in K['set back'] for l in rel[c].values() if not l.get('note'))  # the daemon released a date just after a snapshot
    for e in K['istatus']:
        named = re.findall(r'[\w.-]*\w', ' '.join(re.findall(r'not in its log, of (.*?)\. ', e['err'])))  # once the key is replaced, only the message names the class
        stolen = [c['class'] for c in (e['got'] or {}).get('classes', ()) if c['suspected_theft'] or c['class'] in named]
        forgot = stolen and all(c == 'dis' or was_set_back(c, e['t1']) for c in stolen) and lately(['snapshot'], 0, e['t1'])  # K7: its log does lack those releases
        if e['final']: claim('I13 status passes once all is healed', e['rc'] == 0 or forgot, e, e['err'])
        if e['got']:
            claim('K7 no theft is suspected without one', not e['got']['suspected_theft'] or (e['got']['store_failure'] and in_outage(e)) or forgot or stolen and all(apart(c, e['t1']) for c in stolen), e, stolen)
            for c in e['got']['classes']:
                claim('I12 no conflict without cause', not c['conflict'] or apart(c['class'], e['t1']) or revoked(c['class'], e['t0'], e['t1'], True) or any(x['c'] == c['class'] and x['t0'] < e['t1'] for x in alone), e, c)
                past = [a['got']['version'] for a in acked if a['c'] == c['class'] and a['t1'] < e['t0'] and a['m'] != 'M']
                if past and e['m'] != 'M' and not in_outage(e) and not apart(c['class'], e['t1']): claim('I18 status has the last acknowledged', c['version'] >= max(past), e, c)
    for e in K['mistake']: claim(f"{e['kind']} I9 a mistake is refused", e['rc'] < 0 or e['rc'] in ((1, 2) if e['kind'] == 'I5' else (e['want'],)) and e['err'].strip(), e, e['err'])
    for e in K['refusal']: claim('C14 I13 a refused reload fails issuer status', e['rc'] == 1, e)
    for e in K['probe']: claim('G8 ready while a peer answers', e['code'] == 200, e)
    for e in K['write']: claim('C5 the API is read-only', 400 <= e['code'] < 500, e)
    for e in K['served']: claim('M8 a served head is small and fresh', e['code'] == 404 and e['name'] == 'heartbeats' or e['code'] == 200 and e['bytes'] <= 65536 and re.search(r'max-age=1\b', e['cache']), e)
    for e in K['oversize']: claim('L1 a wire keeps to the lower mtu', not e['frames'] or any(f['d'] == 'g1' and f['kind'] in ('nodata', 'wipe', 'restore', 'both') and f['t0'] < e['t'] < f['t'] + 60 for f in K['healed']), e)  # a gateway that has lost its rows learns the mtu in a round trip
    for e in K['leak']: claim({'secret': 'K1 K6 I14 no secret key leaves the issuer', 'address': 'B7 I2 the issuer saves no address'}[e['what']], not e['found'], e)
    for e in K['astray']: claim('C11 a hook has its directory and file', not e['found'], e)
    told = [e for e in K['istatus'] if e['got']]
    for i, e in enumerate(told):
        now = {c['class']: c for c in e['got']['classes']}; p = next((p for p in told[:i][::-1] if p['m'] == e['m'] and p['t1'] < e['t0']), None)
        if any(c['conflict'] or c['suspected_theft'] for c in now.values()): claim('I12 I13 a conflict or a theft fails status', e['rc'] == 1, e)
        if e['final'] and e['m'] == 'B' and (a := next((a for a in told[:i][::-1] if a['m'] == 'A' and a['final']), None)): claim('I11 both machines have the same winners', all(c['class'] == 'maps' or now[c['class']]['version'] == c['version'] for c in a['got']['classes']), e)
        for c in p['got']['classes'] if p else ():
            answered = any(x['c'] == c['class'] and x['urgent'] and x['rc'] <= 0 and x['t0'] < e['t1'] and p['t0'] - 40 * (x['m'] != e['m']) < x['t1'] for x in decides) or any(r['op'] == 'revoke' and r['t0'] < e['t1'] and p['t0'] < r['t1'] for r in K['rotate']) if c['conflict'] else True
            if not answered and not lately(['irestore', 'snapshot', 'brestore'], p['t0'], e['t1']): claim('I12 a conflict stays until it is answered', now[c['class']]['conflict'], e, c)
    for e in K['resubmit']: claim('A7 an old proposal is not published again', e['rc'] == 1 or e['rc'] < 0 or apart(e['c'], e['t1']) or not any(a['c'] == e['c'] and a['t1'] < e['t0'] and a['got']['version'] > e['version'] for a in acked), e)
    for e in K['reload']:
        claim('C14 a reload is taken, or refused if it is wrong', len(e['said']) == 1 and ('keeps its old' in e['said'][0]) == e['bad'], e)
        if e['shown']: claim('C14 status tells of a refused reload', bool(e['shown'][0]) == e['bad'], e)
    def settings(d, key, a, b):  # each value that was in force at some time from a to b
        es = [x for x in K['enrol'] if x['d'] == d][:1] + [x for x in K['reload'] if x['d'] == d and not x['bad']] if d[0] == 'r' else [enrolled[d]]
        return [x[key] for x, y in zip(es, es[1:] + [dict(t=INF)]) if x.get('t0', 0) <= b and a <= y['t']]
    def taken(d, c, a, b): return {not cs or c in cs for cs in settings(d, 'classes', a, b)}
    enrolled = {e['d']: e for e in K['enrol']}
    def lacks_only(e):  # a parcel from a node that was still fetching; the parcel of a settled node is judged by its own claim
        under_load = max((r['t'] for r in K['round'] if r['t'] < e['t0']), default=0) > max((q['t'] for q in K['quiet'] if q['t'] < e['t0']), default=0)
        rotated = any(r['rc'] <= 0 and e['t0'] - (INF if e.get('old') else 40) < r['t1'] < e['t1'] for r in K['rotate'])
        def brings_revocation(c, offered):  # B3 makes an exception for a superseded release that has an urgent version which the device still lacked afterwards
            x = next((x for x in K['status'] if x['d'] == e['d'] and x['got'] and e['t1'] < x['t0']), None); has = x and x['got']['classes'].get(c, {}).get('version')
            is_plain = has and not is_delegated(c) and c != 'dis' and not any(a['c'] == c for a in alone) and not any(f['d'] == e['d'] and f['kind'] != 'parcel' and f['t0'] < x['t1'] and e['t0'] < f['t'] for f in K['healed'])
            return is_plain and offered >> 40 == x['got']['epoch'] and any(l['urgent'] and not l['resigned'] and has < v <= offered for v, l in rel[c].items())
        def is_outdated(l): m = re.search(r'(\S+): version (\d+) is not active: this device knows of version (\d+), which the file', l); return m and int(m[2]) < int(m[3]) and int(m[3]) in rel[m[1]] and born(rel[m[1]][int(m[3])]) < e['t1'] and not brings_revocation(m[1], int(m[2]))
        def is_fair(l): return (under_load and (is_outdated(l) or 'has yet to activate it (it has' in l or re.search('publish the class again|has had a later decision', l) and (lately(['brestore', 'theft', 'rival'] + ['snapshot'] * ('dis:' in l), 0, e['t1']) or any(x['c'] + ':' in l and x['t0'] < e['t1'] for x in alone)))) or (under_load and l.endswith('the file does not hold all of its bundle')) or (enrolled[e['d']]['check'] and re.search(r'bans: version \d+ is .*/vet ended', l)) or ('the floor was lost' in l and any(f['d'] == e['d'] and f['kind'] in ('floor', 'both') and f['t0'] < e['t1'] for f in K['healed'])) or (under_load and rotated and 'a later root has replaced the key' in l)
        lines = e['err'].strip().splitlines()[len(e['err']) >= 2500:]
        if e['k'] == 'export' and 'lacks the active bundle' in e['err']: return under_load and any(r['t0'] < e['t1'] and e['t0'] - 40 < r['t1'] for r in K['rotate']) or any(f['d'] == e['d'] and f['kind'] == 'cache' and f['t'] < e['t1'] for f in K['fault'])
        return e['k'] == 'import' and bool(lines) and all(map(is_fair, lines))
    for k in ('rotate', 'export', 'import'):
        for e in K[k]: claim(f'C16 K2 {k} works', e['rc'] <= 0 or (e.get('op') == 'revoke' and 'these delegated classes are not overruled: maps.' in e['err']) or lacks_only(e) or is_full(e) or in_outage(dict(e, m=e.get('d', 'A'))) or any(f['d'] == e.get('d') and f['t0'] < e['t1'] and e['t0'] < f['t'] and f['kind'] in ('wipe', 'restore', 'floor', 'nodata', 'both', 'clock', 'kill', 'ikill', 'term', 'full', 'power', 'ipower', 'upgrade', 'snapshot', 'adopt') for f in K['healed']), e, e['err'][-300:])
    for e in K['died'] + K['panic'] + K['harness']: claim('D14 nothing ends unasked', False, e)
    for e in K['ready']: claim('D14 a daemon starts', e['ok'], e)
    for e in K['stop']:
        if e['sig'] == 15: claim('D14 SIGTERM stops it', e['rc'] == 0 and e['t'] - e['t0'] < 80, e)
    for e in K['theft']: claim('K7 a theft that reaches a gateway is reported', e['named'] or any(f['d'] == e['d'] and f['t0'] < e['t'] and e['t0'] < f['t'] and f['kind'] in ('wipe', 'both') for f in K['healed']), e)
    for e in K['stolen']: rel['dis'][e['got']['version']] = e['got']
    for e in K['settled'] if K['stolen'] else ():
        if e['d'] != 'beam': claim('K8 K10 no device ends on a thief\'s bundle', all(e['files'].get('dis') != x['got']['sha256'] for x in K['stolen']), e)
    for e in acked:
        if e['op'] == 'rollback':
            after = min(v for v, l in rel[e['c']].items() if v > e['target'] and not l['resigned'] and (l['sha256'] != e['got']['sha256'] or v == e['got']['version']))
            undone = [v for a in acked if a['c'] == e['c'] and a['got']['urgent'] and e['target'] < (v := a['got']['version']) < e['got']['version'] and a['got']['sha256'] != e['got']['sha256'] and not lost(a) and (a['m'] == e['m'] != 'CI' or not apart(e['c'], e['t1']))]
            undone = [v for v in undone if not any(a['c'] == e['c'] and a['op'] == 'rollback' and a['target'] < v < a['got']['version'] < e['got']['version'] for a in acked)]  # an earlier rollback answers for those
            undone = [v for v in undone if not any(a['c'] == e['c'] and a['op'] == 'publish' and a['got']['urgent'] and a['sha'] == e['got']['sha256'] and v < a['got']['version'] < e['got']['version'] for a in acked)]  # so does an urgent publication of the same file
            claim('I10 a rollback undoes only the revocations that were chosen', all(e['urgent'] and v in (after, *e['undo']) for v in undone), e, (undone, after))
    for e in K['carried']:
        if e['rc'] >= 0 and not any(r['t0'] < e['t1'] and ack[e['c'], e['version']]['t0'] < r['t1'] for r in K['rotate']): claim('I19 export --without-store carries the release', e['rc'] == 0 and e['shown'] and (e['shown']['newest_version'] if e['shown']['state'] == 'retired' else e['shown']['version'] or 0) >= e['version'], e, (e['err'], e['said'], e['shown']))
    # ---- what devices showed
    for c, vs in rel.items():
        for v, l in list(vs.items()):
            if 'rollout' in l: vs[v + 64] = dict(l, version=v + 64, sha256=l['rollout']['sha256'], retires=False, general=v)
    def general(c, v): return rel[c].get(v, {}).get('general', v)
    spans = collections.defaultdict(list)
    for e in K['healed']: spans[e['d'], e['kind']].append((e['t0'], e['t'], e['c']))
    def during(d, kinds, a, b, c=None): return any(x <= b and a <= y and (c is None or k != 'damage' or cc == c) for k in kinds + ('nodata', 'both') * ('restore' in kinds) + ('adopt',) * ('power' in kinds) for x, y, cc in spans[d, k])
    def life(d, t): return sum(x < t for k in ('wipe',) for x, y, _ in spans[d, k])
    draws = collections.defaultdict(list); owed, drawn_at = {}, {}
    def has_lost_draw(d, since, t): return any(since < x < t and max(b['t'] for b in K['backup'] if b['d'] == d and b['t'] < y) < since for x, y, _ in spans[d, 'both'])  # both folders went back to before it
    for e in K['status'] + [dict(e, t0=e['t'], t1=e['t']) for e in K['settled'] if e['why'] == 'newcomer']:
        if e['got'] and e['got']['first_stage'] and not during(e['d'], ('wipe', 'restore', 'floor', 'power'), e['t0'], e['t1']):
            x, mine = float(e['got']['first_stage'][:-1]), draws[e['d'], life(e['d'], e['t1'])]; claim('R2 a device draws once', not mine or mine[-1] == x or has_lost_draw(e['d'], drawn_at[e['d']], e['t1']), e, (mine, x))
            if mine[-1:] != [x]: mine.append(x); drawn_at[e['d']] = e['t1']
    def in_stage(d, t, ro, since=INF, draw=None): share, groups, _ = terms(ro); return share == 100 or bool(groups & set(functools.reduce(operator.iadd, settings(d, 'groups', min(t, since), t), []))) or (float(draw[:-1]) if draw else min(draws[d, life(d, t)] or [0])) <= share
    def floorless(d, t):  # nobody runs `device init` after these faults, so the device may wait again after every start (runbook 12)
        return any(life(d, y) == life(d, t) and x < t for k in ('floor', 'both') for x, y, _ in spans[d, k])
    def wrong(d, t, sign): return any(x['d'] == d and x['error'] * sign > 0 and x['t'] < t and life(d, x['t']) == life(d, t) for x in K['clock'])
    enrol = {e['d']: e for e in K['enrol']}; seen = collections.defaultdict(list)  # (t0, t1, version or None, sha or None, event)
    def is_unawaited(a): return K['run'][0]['args']['old'] or lately(['brestore'], 0, a['t1'])  # 0.2.0 calls no roll, and a restored bucket may have an old one
    def superseded_at(c, v):
        l = rel[c][v]; return min((a['t1'] for a in acked if a['c'] == c and not (a['alone'] and is_unawaited(a)) and not lost(a) and not any(x['kind'] == 'rival' and x['routine'] == a['got'] and x['urgent']['version'] == v for x in K['forgotten']) and a['t0'] > born(l) and a['got']['version'] > v), default=INF)
    superseded_at = functools.cache(superseded_at)
    def has_never_run(d, t): since = max(x['t'] for x in K['enrol'] if x['d'] == d and x['t'] < t); return not any(x['d'] == d and since < x['t'] < t - 1 for x in K['ready'] + K['import'])  # it has yet to save what it knows of its clock
    def has_lost_clock(d, t): since = max(x['t'] for x in K['enrol'] if x['d'] == d and x['t'] < t); return during(d, ('restore',), since, min(t, since + 70))  # its DATA went back before its first heartbeat, at which the floor gets a copy
    def may_be_forgotten(c, v):  # whether the last revocation up to this version was made while its signers were apart
        u = rel[c].get(max((w for w, l in rel[c].items() if w <= v and l['urgent'] and not l['resigned'] and 'general' not in l), default=0)); thefts = [x['t'] for x in K['stolen'] if x['got'] == u]
        return bool(u) and (bool(thefts) or apart(c, dated.get((c, u['issued_unix_ms']), dict(t1=born(u)))['t1']))
    def is_left_behind(c, v, t):  # runbook 3: `revoke`, and the rotation of a restored issuer, may not sign this release again. None does in a delegated class
        return any(r['t0'] < t and born(rel[c][v]) < r['t1'] and (r['op'] == 'revoke' or c == 'dis' and is_delegated(c) or lately(['irestore', 'ifloor', 'snapshot', 'brestore'], born(rel[c][v]), r['t1'])) for r in K['rotate'])
    for e in K['status']:
        d, g = e['d'], e['got']; swapping = during(d, ('wipe', 'restore', 'floor', 'power'), e['t0'], e['t1'])
        claim('C2 status answers', bool(g) or swapping, e)
        if not g or swapping: continue
        fine = True; may_fail = bool(g['storage_trouble'] or g.get('floor_trouble') and floorless(d, e['t1']) or g.get('opa_faults')) or any(h['state'] != 'succeeded' for h in (g['hooks'] or {}).values())
        for c, s in g['classes'].items():
            v = s['version']; takes, *unsure = taken(d, c, e['t0'], e['t1'])
            if unsure: may_fail = True; owed.pop((d, c), 0); continue
            claim('D12 only named classes are active', takes == (s['state'] != 'relaying') and (takes or v is None), e, c)
            if takes: seen[d, c].append((e['t0'], e['t1'], v, s['sha256'], e))
            if takes and s['state'] != 'retired': fine &= v is not None and s['state'] not in ('rejected', 'no-room', 'disputed') and s['confirmed_age_s'] is not None and s['confirmed_age_s'] <= (e.get('max_age') or 0) and not s['missing_urgent_version']
            u, since = owed.get((d, c), (0, 0)); ro = s.get('rollout'); may_fail |= takes and bool(s['note'] or s['missing_urgent_version'])
            if takes and v and v < u and since < e['t0'] and not during(d, ('wipe', 'restore', 'floor', 'full', 'cache'), since - 1, e['t1']) and not during(d, ('power', 'kill', 'clock'), since, since + 1): claim('C4 a missing urgent version is remembered', (s['missing_urgent_version'] or 0) >= u, e, (c, u, since, s))
            if takes and s['missing_urgent_version']:
                claim('C4 a missing urgent version is one', rel[c].get(s['missing_urgent_version'], {}).get('urgent') or c in made_up, e, (c, s))
                if s['missing_urgent_version'] > u: owed[d, c] = (s['missing_urgent_version'], e['t1'])
            if ro and takes:
                l = rel[c].get(ro['version']); claim('R1 status has the signed terms', l and 'general' in l and (ro['sha256'], ro['stage']) == (l['sha256'], l['rollout']['stage']) and (not g['first_stage'] or during(d, ('reload',), born(l) if ro['state'] == 'active' else e['t0'], e['t1']) or ro['is_in_stage'] == in_stage(d, e['t1'], l['rollout'], INF, g['first_stage'])), e, (c, ro))
                claim('R10 a rollout is active only if its bundle is', (ro['state'] == 'active') == (v == ro['version']), e, (c, s))
            if s['state'] == 'retired': claim('D12 I8 retired only by a retirement', rel[c].get(s['newest_version'], {}).get('retires'), e, c)
            if s['state'] == 'disputed': claim('D4 no dispute without a conflict', any(x['c'] == c and x['t0'] < e['t1'] for x in alone) or may_be_forgotten(c, v) or 'a later root has replaced' in s['note'] and (is_left_behind(c, v, e['t1']) or rel[c].get(s['newest_version'], {}).get('retires')), e, s)
            if s['state'] == 'rejected': claim('C10 rejected only by its check', enrol[d]['check'] and c == 'bans', e, s)
            if s['state'] == 'no-room': claim('D8 no-room only if it does not fit', enrol[d]['cap'] < 60, e, (c, s))
            if s['newest_version']: claim('B6 newest is a real version', s['newest_version'] in rel[c], e, c)
            if v is None: continue
            l = rel[c].get(v); claim('B6 version and hash are of one release', l and l['sha256'] == s['sha256'] and abs(l['issued_unix_ms'] / 1e3 - s['issued_unix_s']) < .001, e, c)
            if not l: continue
            claim('T3 current is the newest known', s['state'] != 'current' or s['newest_version'] == v, e, c); t = l['issued_unix_ms'] / 1e3
            claim('T2 age is not too low', s['age_s'] is None or e['t0'] - t - .02 <= s['age_s'] or bool(skews) and e['t0'] - dated.get((c, l['issued_unix_ms']), e)['t1'] - .02 <= s['age_s'], e, (c, e['t0'] - t, g['clock'], g['daemon'], s))
            is_arriving = e['via'] == 'cli' and e['t0'] < (s['active_since_unix_s'] or 0) < e['t1']  # the command has read the bundle before the daemon saved when that came
            if s['age_s'] is None and (has_never_run(d, e['t0']) or g['clock'] == 'unknown' and has_lost_clock(d, e['t1']) or is_arriving): pass
            elif not skew(e['t1'], 1) and not wrong(d, e['t1'], 1) and not wrong(d, e['t1'], -1): claim('T2 age is known and not too high', s['age_s'] is not None and s['age_s'] <= e['t1'] - t + 1, e, (c, e['t1'] - t, g['clock'], s))
            if s['confirmed_age_s'] is not None: claim('T3 confirmed only while newest', e['t0'] - s['confirmed_age_s'] <= superseded_at(c, v) + .02 + min(skew(superseded_at(c, v), 1, c), 90), e, (c, s, superseded_at(c, v)))
        if g.get('faults') is not None and not during(d, ('reload',), e['t0'], e['t1']):
            unwell = [c for c, s in g['classes'].items() if s['state'] not in ('relaying', 'retired') and (s['version'] is None or s['missing_urgent_version'] or s['state'] in ('rejected', 'disputed', 'no-room'))]
            if unwell: claim('C3 C9 faults has each class that is not in force', g['faults'], e, {c: g['classes'][c] for c in unwell})
            if e.get('max_age') and g['faults']: claim('C3 a fault fails max-age', e['rc'] == 2, e, g['faults'])
        if e.get('max_age'):
            claim('C3 max-age passes only if all is fresh', e['rc'] == 2 or (e['rc'] == 0 and fine), e)
            if e['rc'] == 2 and fine and g['classes']: claim('C3 max-age fails only with cause', may_fail or 'hook' in e['err'] or all(s['state'] in ('retired', 'relaying') for s in g['classes'].values()), e, e['err'])
    for e in K['metrics']:
        for name, v in e['got'].items():
            if v and re.match('bundle_(rejected|disputed)', name): claim('C9 the metric fault', e['got'].get('fault' + name[name.index('{'):]) == 1, e, name)
            if m := re.match(r'bundle_version{class="(.*)"}', name):
                l = rel[m[1]].get(int(v)); claim('C9 metrics', l and (f'bundle_age_seconds{{class="{m[1]}"}}' not in e['got'] and has_lost_clock(e['d'], e['t1']) or e['t0'] - .02 <= e['got'].get(f'bundle_age_seconds{{class="{m[1]}"}}', INF) + l['issued_unix_ms'] / 1e3 <= (INF if skew(e['t1'], 1) or wrong(e['d'], e['t1'], 1) or wrong(e['d'], e['t1'], -1) else e['t1'] + 1)), e, name)
                if l: seen[e['d'], m[1]].append((e['t0'], e['t1'], int(v), l['sha256'], e))
    for e in K['bundle']:
        if e['code'] == 200: claim('C6 ETag is the hash of the body', e['sha'] == e['etag'] != e['asked'], e)
        if e['code'] == 304: claim('C6 304 only on a match', e['asked'] and e['etag'] in ('', e['asked']), e)
        if e['code'] == 503: claim('C6 503 only on damage', during(e['d'], ('damage', 'restore'), e['t0'] - 30, e['t1'], e['c']), e)
        if e['code'] in (200, 304, 404): seen[e['d'], e['c']].append((e['t1'] - 1 if e['wait'] and e['code'] != 200 and not during(e['d'], ('pause',), e['t0'], e['t1']) else e['t0'], e['t1'], None, {200: e['sha'], 304: e['asked'], 404: None}[e['code']], e))
    for e in K['file']: seen[e['d'], e['c']].append((e['t0'], e['t1'], None, e['sha'], e))
    for (d, c), obs in seen.items():
        by_sha = collections.defaultdict(list)
        for v, l in sorted(rel[c].items()): by_sha[None if l['retires'] else l['sha256']].append((v, born(l)))
        done = []  # (t1, lowest version that explains what was shown, event)
        for t0, t1, v, h, e in sorted(obs, key=lambda o: o[1]):
            if during(d, ('wipe', 'restore', 'floor', 'power'), t0, t1): continue
            if h and h not in by_sha: claim('B1 D1 only signed bytes', e['k'] == 'file' and during(d, ('damage',), t0 - 30, t1, c), e); continue
            if h: claim('B1 D1 only signed bytes', True, e); claim('C10 a failed check keeps it out', not (enrol[d]['check'] and c == 'bans' and h in poison), e)
            if h and (ways := [rel[c][w] for w, t in by_sha[h] if t <= t1 and v in (None, w)]) and all('general' in l for l in ways):
                claim('R1 a staged bundle is active only in its stage', any(in_stage(d, t1, l['rollout'], born(l)) for l in ways), e, (c, ways[-1]))
                if any(terms(l['rollout'])[2] for l in ways): claim('R6 T7 a scheduled bundle is never early', any(terms(l['rollout'])[2] <= t1 + skew(t1, 1, c) for l in ways), e, (c, ways[-1]))
            wiped = max((y for x, y, _ in spans[d, 'wipe'] if y < t1), default=0)
            # `/status` and the metrics may trail `active/` by one sync, so a file is held against them only after 1 s. So is `device status`, which reads the files
            prior = [p for p in done[-60:] if wiped < p[0] < t0 - (1 if (e['k'] in ('status', 'metrics') or h is None) and p[2]['k'] in ('file', 'bundle') or p[2].get('via') == 'cli' and (e['k'] == 'metrics' or e.get('via') == 'api') else 0)]
            top = max(prior, key=lambda p: (p[1], p[0]), default=(0, 0, None)); fits = [w for w, t in by_sha[h] if w >= top[1] and t <= t1 and v in (None, w)]
            if h: claim('B2 D2 never backward', bool(fits), e, (c, v, [w for w, _ in by_sha[h]], top[:2], top[2] and top[2]['k']))
            elif top[1]:
                held = max((p for p in prior if p[3]), key=lambda p: p[0], default=None)
                # a daemon that was stopped between an activation's commit and its rename leaves the old file, for which status gives no version
                cut_short = held and e['k'] == 'status' and e['got']['daemon'] != 'running' and e['got']['classes'][c]['state'] == 'recovering' and during(d, ('kill', 'pause', 'clock', 'full', 'upgrade'), t0, t1) and max((o for o in obs if o[4]['k'] == 'file' and o[1] < t1), key=lambda o: o[1], default=[0] * 4)[3] == held[3]
                if held: claim('B4 D1 what was active stays', bool(fits) or cut_short or False in taken(d, c, held[0], t1) or during(d, ('damage', 'restore', 'floor'), held[0] - 30, t1, c) or floorless(d, t1) and any(x['d'] == d and held[0] < x['t'] < t1 for x in K['stopping']), e, (c, held[:2], held[2]['k'], e['got']['classes'][c] if e['k'] == 'status' else ''))
            if fits and h: done.append((t1, fits[0], e, h))
        mine = sorted((o for o in obs if o[4]['k'] == 'file'), key=lambda o: o[1])
        for a, b in zip(mine, mine[1:] + [(last,)]):
            if a[3] and a[3] not in by_sha: claim('D5 a damaged bundle is withdrawn', b[0] < a[1] + 40, a[4])
        heard_of, was_at = (0, 0), None  # what a device saves as soon as it hears it
        for t0, t1, v, h, e in sorted((o for o in obs if o[4]['k'] == 'status'), key=lambda o: o[0]):
            s, (w, since) = e['got']['classes'][c], heard_of
            if w and (e['got']['epoch'] > w >> 40 or during(d, ('wipe', 'restore', 'floor', 'full', 'cache'), since - 1, t1) or during(d, ('power', 'kill', 'clock'), since, since + 1) or False in taken(d, c, since, t1)): w, since = heard_of = (0, 0)
            if w and v and since < t0:
                if s['state'] == 'current': claim('T3 a restart hides no version that was heard of', v >= w, e, (c, heard_of, s))
                if v != general(c, v) and was_at and was_at < v: claim('D3 R8 no stage is joined below a version that was heard of', v >= w, e, (c, heard_of, s))
            if general(c, s['newest_version'] or 0) > w: heard_of = (general(c, s['newest_version']), t1)
            was_at = v
        known = (0, 0)
        for t0, t1, v, h, e in sorted((o for o in obs if o[4]['k'] == 'status'), key=lambda o: o[0]):
            s = e['got']['classes'][c]
            if during(d, ('wipe', 'restore', 'floor', 'kill', 'cache', 'power', 'upgrade', 'clock', 'full'), known[1] - 3, t1) or e['got']['daemon'] != 'running': known = (0, t1)
            if s['state'] == 'current' and known[1] < t0: claim('T3 current hides no version shown before' + ' (across a new root)' * (e['got']['epoch'] > known[0] >> 40), v >= general(c, known[0]), e, (c, known, s))
            if (s['newest_version'] or 0) > known[0] and e['got']['daemon'] == 'running': known = (s['newest_version'], t1)
    for e in K['overtaken']:  # an activation that had begun may end, within 2 s unless a fault holds it up
        c, v = e['c'], general(e['c'], e['version'])
        if e['at'] < last and e['newer'] >> 40 == v >> 40 and not during(e['d'], ('pause', 'full'), e['since'], e['at']):
            claim('B3 D3 a superseded release is activated only for an urgent version', e['at'] < e['since'] + 2 or any(l['urgent'] and e['before'] < w <= v for w, l in rel[c].items()) or rel[c].get(v, {}).get('resigned') and any(l['urgent'] and l['sha256'] == rel[c][v]['sha256'] for l in rel[c].values()), e)
    for e in K['forgotten']:
        u, r = e['urgent'], e['routine']; holders = 0
        for (d, c), obs in seen.items():
            had = min((t1 for t0, t1, v, h, _ in obs if h == u['sha256']), default=0) if c == 'dis' else 0
            holders += bool(had)
            for t0, t1, v, h, x in obs if had else ():
                if not had < t0 < e['t'] + 20 or during(d, ('wipe', 'both'), had, t1): continue
                claim('D4 I10 a device keeps a forgotten revocation', h != r['sha256'], x, e['kind'])
                if x['k'] == 'status' and h == u['sha256'] and rel[c].get((s := x['got']['classes'][c])['newest_version'], {}).get('sha256') == r['sha256']: claim('D4 it shows disputed', s['state'] == 'disputed' or s['state'] == 'fetching' and not s['progress'], x, s)
        if holders: claim('D4 I12 the issuer hears of a forgotten revocation', e['named'], e)
    broken = {e['sha'] for e in K['policy'] if e['broken']}; sound = {e['sha'] for e in K['policy']} - broken; loaded = collections.defaultdict(list)
    for e in K['opa']: loaded[e['d'], e['c']].append(e)
    for (d, c), es in loaded.items():
        files = [x for x in K['file'] if (x['d'], x['c']) == (d, c)]; top = (0, 0); kinds = tuple(k for x, k in list(spans) if x == d and k not in ('cut', 'move', 'cache', 'parcel', 'reload'))
        def steady(a, b): f = [x for x in files if x['t1'] < b + .5][-1:]; return f and f[0]['t1'] < a and not during(d, kinds, a, b) and f[0]
        for e in es:
            claim('B4 C6 OPA has rules and data of one bundle', e['whole'], e)
            if e['sha']:
                fits = [v for v, l in sorted(rel[c].items()) if l['sha256'] == e['sha'] and born(l) <= e['t1'] and (v >= top[0] or during(d, ('wipe',), top[1] - 30, e['t1']))]; claim('B1 B2 OPA has signed bundles, in order', fits, e, top)
                if fits: top = (fits[0], e['t1'])
            if f := steady(e['t0'] - 5, e['t1']):
                if f['sha'] in sound: claim('C6 OPA loads the active bundle within 5 s', e['sha'] == f['sha'], e, f)
        for t0, t1, v, h, e in seen[d, c]:
            if e['k'] != 'status' or not steady(t0 - 10, t1): continue
            has = {x['sha'] for x in es if t0 - 10 < x['t0'] < t1 + .6}; told = c in (e['got'].get('opa_faults') or ())
            if h and has == {h}: claim('C8 no fault while OPA has the bundle', not told, e, (c, e['got']['opa_faults']))
            if h in broken and has: claim('C3 C8 a bundle that OPA refuses is reported', told and not (e.get('max_age') and e['rc'] == 0), e, (c, has))
            if e['got']['classes'][c]['state'] == 'retired' and has: claim('C7 I8 OPA drops a retired class', None in has, e, (c, told))
    for e in K['size']: claim('D8 the cap', e['bytes'] <= enrol[e['d']]['cap'] * 1e6 or during(e['d'], ('restore',), e['t'] - 1, e['t']), e)
    for e in K['bill']: claim('L10 L12 the bill is within the budget', e['bytes'] <= enrol[e['d']]['budget'] * (1 + sum(x < e['t'] for k in ('wipe', 'restore', 'nodata', 'both') for x, y, _ in spans[e['d'], k])), e)
    for a, e in zip([None] + K['head'], K['head']):
        claim('M6 the head is whole and never goes back', e['tops'] and all(e['tops'].get(c, 0) >= v or (c not in e['tops'] or c == 'dis' and is_delegated(c)) and v >> 40 <= e['tops'][''] for c, v in (a and a['tops'] or {}).items()), e, a and a['tops'] and e['tops'] and {c: (v, e['tops'].get(c)) for c, v in a['tops'].items() if e['tops'].get(c, 0) < v})
        for x in e['missing']: claim('M6 the head names no missing statement', any(f['name'] == x and f['t'] < e['t'] for f in K['deleted']), e)
        for x in a['missing'] if a else ():
            if gone := [f['t'] for f in K['deleted'] if f['name'] == x and f['t'] < a['t']]: claim('M7 a deleted statement is back within a minute', e['t'] < gone[-1] + 62, a, e['t'] - gone[-1])
    for e in K['coverage']:
        visitors = sum(x['t'] < e['t'] < next((s['t'] for s in K['settled'] if s['d'] == x['d']), INF) + 330 for x in K['enrol'] if re.fullmatch(r'n\d+g2', x['d']))  # a newcomer of g2's counts for about five more minutes
        for x in e['rows']:
            c, v = x['c'], x['version']; truth = {d: g and g['classes'].get(c, {}) for d, g in e['truth'].items()}; claim('V1 coverage names only real releases', v in rel[c], e, x)
            claim('V3 each guest counts once', sum(x[k] for k in ('current', 'behind', 'rejected', 'unknown')) <= len(truth) + visitors, e, x)
            if v in rel[c]: claim('V4 no more are current than know the release', x['current'] <= visitors + sum(s is None or s is False or (s.get('newest_version') or 0) >= v or during(d, ('wipe', 'restore', 'floor', 'kill', 'clock', 'cache'), rel[c][v]['issued_unix_ms'] / 1e3, e['t']) or e['truth'][d]['epoch'] > v >> 40 for d, s in truth.items()), e, (x, {d: s and s.get('newest_version') for d, s in truth.items()}))
            if e['final'] and e['want'].get(c) == v and all(s and s['state'] in ('current', 'retired', 'relaying', 'rejected') and general(c, s['newest_version']) == v for s in truth.values()):
                states = collections.Counter(s['state'] for s in truth.values() if (s['version'] or 0) < v); ros = collections.Counter((s.get('rollout') or {}).get('state') for s in truth.values() if s['state'] != 'relaying')
                claim('V3 V4 the report has the settled truth', 0 <= x['current'] - (len(truth) - states['rejected'] - states['relaying']) <= visitors + states['relaying'] * bool(K['run'][0]['args']['old']) and x['rejected'] == states['rejected'], e, (x, dict(states), dict(ros)))
                if 'rollout' in rel[c].get(v, ()) and not visitors: claim('V6 the report has the settled stage', x['staged'] and (x['staged']['running'], x['staged']['rejected'], x['staged']['waiting']) == (ros['active'], ros['rejected'], ros['scheduled'] + ros['awaits-time'] + ros['fetching'] + ros['blocked']), e, (x, dict(ros)))
        if e['final']: claim('V1 V2 the report has each newest release', not (lack := {c: w for c, w in e['want'].items() if (c, w) not in {(x['c'], x['version']) for x in e['rows']} and not rel[c].get(w, {}).get('retires')}), e, lack)
    runs = collections.defaultdict(list)
    for e in K['hook']: runs[e['d'], e['c']].append(e)
    for (d, c), es in runs.items():
        es.sort(key=lambda e: e['at']); begun = None; kinds = tuple(k for x, k in list(spans) if x == d and k not in ('cut', 'move'))
        for a, b in zip(es, es[1:] + [dict(at=last, how=None)]):
            if b['at'] > last or during(d, kinds, a['at'] - 3, b['at']): continue
            if a['how'] == 'fail': claim('C13 a failed hook is run again', b['at'] < a['at'] + 30, a)
            if a['how'] == 'end' and b['how'] == 'begin' and (l := rel[c].get(b['version'])) and 'rollout' in l and not l['resigned'] and (p := before(c, general(c, b['version']))) and p['version'] == general(c, a['version']): claim('C12 no hook for a rollout step with the same bundle', a['sha'] != b['sha'], b, a)
        for e in es:
            if e['at'] > last: break
            l = rel[c].get(e['version']); claim('C12 a hook is told a real release', l and l['retires'] == e['retired'] and e['sha'] == ('-' if l['retires'] else l['sha256']), e)
            reset = begun and during(d, ('wipe', 'restore'), begun['at'] - 1, e['at'])
            if e['how'] == 'begin' and begun: claim('C12 hooks never go backward', e['version'] >= begun['version'] or during(d, ('wipe',), begun['at'], e['at']), e, begun)
            if e['how'] != 'begin' and begun: claim('C12 hooks never overlap', e['pid'] == begun['pid'] or reset, e, begun)
            if e['how'] == 'begin': begun = e
    def is_later(l, a):  # than an acknowledged decision. With wrong clocks, by the command that made it, or as the release of that decision's date
        cause = dated.get((l['class'], l['issued_unix_ms']))
        return l['issued_unix_ms'] >= a['got']['issued_unix_ms'] if not skews else cause['t1'] > a['t0'] if cause else any(born(x) >= a['t0'] and x.get('rollout', {}).get('sha256') == l['sha256'] for x in rel[l['class']].values())
    for e in K['settled']:
        d = e['d']
        if e['why'] == 'fleet' and d not in ('beam', 'j1', 'h2') and e['got']: claim('K1 devices learn new keys', e['got']['epoch'] >= max(e['want'].values()) >> 40, e)
        for c, w in e['want'].items():
            if False in taken(d, c, e['t'], e['t']): claim('C14 D12 a class that is not taken has no bundle', c not in e['files'], e, c); continue
            s, l = (e['got'] or {'classes': {}})['classes'].get(c, {}), rel[c].get(w); name = {'fleet': 'D14 B5 all agree with the issuer', 'parcel': 'C16 a parcel brings all', 'newcomer': 'D11 a holder brings up a newcomer'}[e['why']]
            if not l: continue
            bad_here = lambda l: enrol[d]['check'] and c == 'bans' and l['sha256'] in poison; ro = l.get('rollout'); runs_it = s.get('version') == w + 64; due = ro and terms(ro)[2] < e['t'] + skew(e['t'], 1) * runs_it and in_stage(d, e['t'], ro, born(l) if runs_it else INF, e['got']['first_stage']); r = rel[c][w + 64] if due and not bad_here(rel[c][w + 64]) else l
            if bad_here(r): claim('C10 shows rejected', s.get('state') == 'rejected' or e['why'] == 'parcel', e, s); continue
            ok = s.get('state') == ('retired' if r['retires'] else 'current') and s['newest_version'] == r['version'] and e['files'].get(c) == (None if r['retires'] else r['sha256'])
            if due and r is l: claim('C10 shows rejected', (s.get('rollout') or {}).get('state') == 'rejected' or e['why'] == 'parcel', e, s); ok = e['files'].get(c) == (None if r['retires'] else r['sha256'])
            late = due and terms(ro)[2] and (s.get('rollout') or {}).get('state') in ('scheduled', 'awaits-time') and e['why'] != 'fleet'  # R7: by the signed time's journey
            if not ok and (d == 'beam' and e['waited'] < 600 or (enrol[d]['budget'] or INF) <= 1e6 or late): continue
            claim(name, ok, e, (c, w, r['version'], e['got'] and e['got']['problems'], s))
            if ok: claim('C3 C4 no alarm outlasts agreement', not s['missing_urgent_version'] and (s['note'] == s['rollout']['note'] if due and r is l and s['state'] == 'rejected' else not s['note']), e, (c, s))
            if ro: claim('R1 R8 the stage, and only it, ends on the staged bundle', ok, e, (c, due))
            mine = [x for x in runs.get((d, c), ()) if x['at'] < e['t'] and x['how'] == 'end']
            if ok and mine and e['why'] == 'fleet' and K['hook'][-1]['t'] > e['t'] and (e['got']['hooks'].get(c) or {}).get('state') in ('succeeded', None): claim('C12 the last hook is for the newest', mine[-1]['sha'] == ('-' if r['retires'] else r['sha256']), e, (c, w, mine[-1]))
            newest = max((a for a in acked if a['c'] == c and a['t1'] < e['t']), key=lambda a: a['got']['version'], default=None)
            if newest and e['why'] == 'fleet': claim('I18 B3 the fleet ends on the last decision', (l['sha256'], l['issued_unix_ms']) == (newest['got']['sha256'], newest['got']['issued_unix_ms']) or (c, w) not in ack and is_later(l, newest), e, (c, l, newest))
    # ---- clocks, disks and upgrades, as status shows them
    for e in K['status']:
        d, g = e['d'], e['got']
        if not g or during(d, ('wipe', 'restore', 'floor', 'power'), e['t0'], e['t1']): continue
        active = {c: s for c, s in g['classes'].items() if s['version'] in rel[c]}; error = [x for x in K['clock'] if x['d'] == d and x['t'] < e['t0']][-1:]
        if g['clock'] in ('slow', 'unknown'): claim('T4 ages are unknown while the clock is slow', all(s['age_s'] is None and s['confirmed_age_s'] is None for s in active.values()), e)
        if g['clock'] == 'slow': claim('T4 only a slow clock is called slow', wrong(d, e['t1'], -1) or skew(e['t1'], 1) > 60, e)
        if error and error[0]['error'] < 0 and not skews: claim('T5 a clock that steps back lowers no age', all(s['age_s'] is None or e['t0'] - born(rel[c][s['version']]) - .02 <= s['age_s'] for c, s in active.items()), e)
        if g['storage_trouble']: claim('D9 storage trouble needs a bad disk', during(d, ('full', 'damage', 'cache'), e['t0'] - 60, e['t1']), e, g['storage_trouble'])
        for c, s in active.items():
            if (s.get('rollout') or {}).get('state') == 'blocked': claim('R9 a stage is blocked only for lack of room', enrol[d]['cap'] < 60 or during(d, ('full',), e['t0'] - 60, e['t1']), e, (c, s))
    statuses = collections.defaultdict(list)
    for e in K['status']:
        if e['got']: statuses[e['d']].append(e)
    for f in K['healed']:
        name = {'full': 'D9 a full disk costs no active bundle', 'upgrade': 'U1 an upgrade keeps each bundle', 'adopt': 'D7 a move to another disk keeps each bundle'}.get(f['kind']); d = f['d']
        a, b = [e for e in statuses[d] if e['t1'] < f['t0']][-1:], [e for e in statuses[d] if e['t0'] > f['t']][:1]
        if name and a and b and not floorless(d, b[0]['t1']) and not during(d, ('wipe', 'restore', 'damage', 'reload'), a[0]['t0'] - 5, b[0]['t1']):
            for c, s in a[0]['got']['classes'].items():
                if s['version']: x = b[0]['got']['classes'].get(c, {}); claim(name, (x.get('version') or 0) >= s['version'] or x.get('state') == 'retired' or any(rel[c].get(general(c, x.get(k)), {}).get('retires') and x[k] > s['version'] for k in ('newest_version', 'removed_version')), b[0], (c, s, x))
    for e in K['adopt']: claim('D7 adopt works', e['rc'] == 0, e, e['err'])
    for e in K['memory']: claim('D10 32 MB are enough', e['bytes'] <= 32e6, e)
    for e in K['approved']:
        claim('A6 approve shows the note', e['note'] in e['shown'], e)
        for x in K['ilog']:
            if x['t1'] < e['t']: claim('A5 a proposal publishes nothing before submit', all(l.get('note') != e['note'] for l in x['lines']), e)
    def published(l):  # a command that loses a race signs again, with a version that has that later time
        signed, a = (l['version'] & (1 << 40) - 1) / 100, ack.get((l['class'], l['version'])); return [born(l)] + [signed] * bool(a and a['t0'] < signed < a['t1'])
    for e in K['coverage']:
        for x in e['rows'] if e['final'] and not skews and not [s for s in K['start'] if s['d'] == 'g2' and s['t'] < e['t']][-1]['earlier'] else ():  # 0.2.0 times a repeat from its arrival
            if x.get('since') is not None and x['version'] in rel[x['c']]: claim('V5 the report counts from publication', any(e['t0'] - 2 <= t + x['since'] <= e['t1'] + 2 for t in published(rel[x['c']][x['version']])), e, x)
    # ---- a small revocation in a quiet fleet. "At once" is 15 s here, for a busy machine; a reader of static files polls every 3 s
    for e in K['ping']:
        d = e['d']; name = 'G6 a restarted gateway reaches its trucks' if e['why'] == 'restart' else 'T1 no clock blocks a release' if d[0] == 'w' else 'I1 a linked gateway is current within seconds' if d[0] == 'g' else 'M2 a reader hears at its next poll' if d[0] in 'hx' else 'G1 G4 a guest gets a release at once' if d[0] in 'ij' else 'B11 L2 relays pass a revocation on'
        unknown = (d == 'g2' or d[0] == 'i') * max(0, min(max(x['t'] for x in K['ready'] if x['d'] == m and x['t'] < e['t0']) for m in 'AB'[:1 + bucket]) + 50 - e['t0'])  # I2, G6: an issuer saves no guest, so one that has restarted waits for g2's next poll
        claim(name, e['took'] is not None and e['took'] < (25 if e['why'] == 'restart' else 15) + unknown, e)
    for e in K['refused']: claim(REFUSALS[e['kind']], (e['rc'] == 0 if e['kind'] == 'K9' else e['rc'] in (1, 2) and e['err'].strip()) and e['before'] == e['after'], e, e['err'])
    for e in K['drill']: name, test, _ = DRILLS[e['what']]; claim(name, test(e), e)
    return bad, n
def doctor(E, base):
    decides = [e for e in E if e['k'] == 'decide']
    def pick(F, test, at=.5): es = [e for e in F if test(e) and ('k' not in e or judged(e))]; return es[int(len(es) * at)]
    def shown(e): return e['k'] == 'status' and e['got'] and (e['got']['classes'].get('rev') or {}).get('state') == 'current' and e['d'] == 'g0'
    def cls(F): return pick(F, shown)['got']['classes']['rev']
    def old(F): s, o = cls(F), pick(F, shown, 0)['got']['classes']['rev']; s.update({k: o[k] for k in ('version', 'sha256', 'issued_unix_s', 'newest_version')})
    def drop(F): a = pick(F, lambda e: e['k'] == 'decide' and e['rc'] == 0 and not e['dry'] and e['m'] == 'A', .1); e = pick(F, lambda e: e['k'] == 'ilog' and e['m'] == 'A'); e['lines'] = [l for l in e['lines'] if l['version'] != a['got']['version']]
    lies = {'B1 D1 only signed bytes': lambda F: pick(F, lambda e: e['k'] == 'bundle' and e['code'] == 200).update(sha='0' * 64), 'B2 D2 never backward': old, 'I18 acknowledged is in every log': drop,
            'T2 age is not too low': lambda F: cls(F).update(age_s=cls(F)['age_s'] - 5), 'B6 version and hash are of one release': lambda F: cls(F).update(sha256='1' * 64),
            'T3 confirmed only while newest': lambda F: pick(F, lambda e: e['k'] == 'status' and e['got'] and e['d'] == 'off' and (e['got']['classes'].get('rev') or {}).get('age_s') and any(a['k'] == 'decide' and a['c'] == 'rev' and a['rc'] == 0 and not a['dry'] and not a['alone'] and a['op'] == 'publish' and e['got']['classes']['rev']['issued_unix_s'] < a['t0'] and a['t1'] + 1 < e['t0'] for a in decides))['got']['classes']['rev'].update(confirmed_age_s=0),
            'D8 the cap': lambda F: pick(F, lambda e: e['k'] == 'size').update(bytes=10**9), 'C12 a hook is told a real release': lambda F: pick(F, lambda e: e['k'] == 'hook').update(version=5),
            'C3 max-age passes only if all is fresh': lambda F: pick(F, lambda e: e['k'] == 'status' and e['rc'] == 2 and 'last known' in e['err']).update(rc=0),
            'I7 rollback gives that version': lambda F: pick(F, lambda e: e['k'] == 'decide' and e['op'] == 'rollback' and e['rc'] == 0 and not e['dry'])['got'].update(sha256='2' * 64),
            'D14 B5 all agree with the issuer': lambda F: pick(F, lambda e: e['k'] == 'settled' and e['why'] == 'fleet' and e['d'] == 'g0' and 'rev' in e['files'])['files'].update(rev='3' * 64)}
    end = max(e['t'] for e in E if e['k'] == 'ilog'); faults = [e for e in E if e['k'] == 'healed']
    def judged(e): return e['t'] <= end and not (e['k'] == 'decide' and any(f['kind'] == 'brestore' and f['t0'] < e['t'] < f['t'] + 1 for f in faults)) and not any(f['d'] == e.get('d') and f['kind'] != 'reload' and f['t0'] <= e['t'] and e.get('t0', e['t']) <= f['t'] for f in faults)  # no claim looks at what a device shows while its disk is swapped
    def rollout(F, state, test=lambda e, ro: True):
        return pick([(e, s) for e in F if e['k'] == 'status' and e['got'] and e['d'] in ('off', 'g0', 'c0') and judged(e) and e['via'] == ('cli' if e['d'] == 'off' else 'api') for s in e['got']['classes'].values() if s['version'] and (s.get('rollout') or {}).get('state') == state and test(e, s['rollout'])], bool)[1]
    def activate(s): s.update(version=s['rollout']['version'], sha256=s['rollout']['sha256'])
    def decided(F, op, staged): return pick(F, lambda e: e['k'] == 'decide' and e['op'] == op and e['rc'] == 0 and not e['got'].get('unchanged') and ('rollout' in e['got']) == staged, 0)['got']
    def report(F, test): return pick([x for e in F if e['k'] == 'coverage' and e['final'] for x in e['rows'] if e['want'].get(x['c']) == x['version'] and test(x)], bool, 0)
    def forget(F):
        e = pick(F, shown); s = e['got']['classes']['rev']; x = copy.deepcopy(e); x['got']['classes']['rev']['missing_urgent_version'] = s['version'] + 1; x.update(t0=e['t0'] - .002, t1=e['t0'] - .001); F.insert(F.index(e), x)
    def kind(k, **more): return lambda e: e['k'] == k and all(e[x] == y for x, y in more.items())
    lies.update({'R1 a staged bundle is active only in its stage': lambda F: activate(rollout(F, 'outside')), 'R6 T7 a scheduled bundle is never early': lambda F: activate(rollout(F, 'scheduled', lambda e, ro: ro['not_before_unix_s'] > e['t1'])),
            'R2 a device draws once': lambda F: pick(F, lambda e: shown(e) and e['got']['first_stage'])['got'].update(first_stage='0.001%'), 'R1 R4 staging and halting keep the general bundle': lambda F: decided(F, 'halt', False).update(sha256='4' * 64),
            'R3 a promotion only widens the standing rollout': lambda F: decided(F, 'promote', True)['rollout'].update(stage='group:z'), 'R1 R8 the terms are those asked for': lambda F: decided(F, 'publish', True)['rollout'].update(not_before_unix_ms=5000),
            'L10 L12 the bill is within the budget': lambda F: pick(F, kind('bill', d='j1'), 0).update(bytes=1000001), 'M6 the head is whole and never goes back': lambda F: pick(F, kind('head'))['tops'].update(rev=1),
            'M6 the head names no missing statement': lambda F: pick(F, kind('head'))['missing'].append('x'), 'V3 each guest counts once': lambda F: report(F, bool).update(behind=3),
            'V4 no more are current than know the release': lambda F: report(F, bool).update(current=7), 'V3 V4 the report has the settled truth': lambda F: report(F, lambda x: x['current'] == 2).update(current=3),
            'V6 the report has the settled stage': lambda F: [x['staged'].update(running=9) for e in F if e['k'] == 'coverage' for x in e['rows'] if x['staged']], 'C4 a missing urgent version is remembered': forget,
            'A9 audit passes an honest log': lambda F: pick(F, kind('audit', lie=None), 0).update(rc=1), 'A9 audit fails a log that lacks a line': lambda F: pick(F, kind('audit', lie='removed'), 0).update(rc=0),
            'A8 each acknowledged release has a proven line': lambda F: pick(F, kind('audit', lie=None), 0)['lines'].__delitem__(slice(3, 12))})
    def undo(F):
        f = pick(F, kind('forgotten'), 0); pick(F, lambda e: e['k'] == 'status' and e['got'] and e['t'] < f['t'] and e['got']['classes'].get('dis', {}).get('sha256') == f['urgent']['sha256'], .9)['got']['classes']['dis'].update(sha256=f['routine']['sha256'], version=f['routine']['version'])
    def overwrite(F):
        e, f = pick([(e, f) for e in decides if judged(e) and e['rc'] == 1 and not e['urgent'] and e['op'] == 'publish' and not e['dry'] for f in decides if f['c'] == e['c'] and f['urgent'] and f['rc'] == 0 and not f['dry'] and e['t0'] + .3 < f['t0'] and f['t1'] < e['t1']], bool); e.update(rc=0, got=dict(f['got'], version=f['got']['version'] + 1))
    lies.update({'D4 I10 a device keeps a forgotten revocation': undo, 'I10 no routine publication overwrites an unseen revocation': overwrite, 'C14 a reload is taken, or refused if it is wrong': lambda F: pick(F, kind('reload', bad=True)).update(said=['reloaded']),
            'A1 A3 fewer approvers publish nothing': lambda F: pick(F, lambda e: e.get('step') == 'unapproved').update(rc=3), 'B1 B2 OPA has signed bundles, in order': lambda F: pick(F, kind('opa', d='c0', c='pol'), .9).update(sha=pick(F, lambda e: kind('opa', d='c0', c='pol')(e) and e['sha'], 0)['sha']),
            'C6 OPA loads the active bundle within 5 s': lambda F: [pick(F, kind('opa'))] + [e.update(sha=None) for e in F if e['k'] == 'opa']})
    def cut_off_halt(F): pick(F, lambda e: e['k'] == 'decide' and e['op'] == 'halt' and e['alone'] and e['rc'] == 0 and not e['got'].get('unchanged'))['got'].update(sha256='4' * 64)
    lies.update({'R1 R4 staging and halting keep the general bundle / without the bucket': cut_off_halt, 'I20 an outage revocation conflicts with one made meanwhile': lambda F: pick(F, kind('crossed', named=True)).update(named=False),
            'I7 an outage release costs no version to go back to': lambda F: pick(F, kind('crossed', rc=0)).update(rc=1), 'D4 no dispute without a conflict': lambda F: pick(F, lambda e: shown(e) and e['got']['classes'].get('dis', {}).get('version'), 0)['got']['classes']['dis'].update(state='disputed', note='')})
    lies['I10 an urgent rollback that may undo a revocation needs --unheard'] = lambda F: pick(F, lambda e: e['k'] == 'decide' and e['rc'] == 0 and e['unheard'] and e['alone']).update(unheard=False)
    def stale(F):
        edits = [e for e in decides if e['rc'] == 0 and e['base']]; pick(edits, bool)
        for e in edits: e.update(base=str(pick(F, kind('decide', c=e['c'], rc=0), 0)['got']['version']))
    lies.update({'E1 --if-version replaces just that version': stale, 'E1 get gives a release': lambda F: pick(F, kind('get', rc=0)).update(sha='5' * 64)})
    lies['B3 D3 a superseded release is activated only for an urgent version'] = lambda F: F.append(dict(k='overtaken', t=0, d='off', c='rev', version=(v := cls(F)['version']), before=v, newer=v + 1, since=0, at=5))
    def unname(F): pick(F, lambda e: e['k'] == 'decide' and e['op'] == 'rollback' and e['rc'] == 0 and e['undo']).update(urgent=False, undo=[])
    lies.update({'I10 a rollback undoes only the revocations that were chosen': unname, 'I4 I9 a mistake is refused': lambda F: pick(F, kind('mistake', kind='I4')).update(rc=0),
            'C3 C9 faults has each class that is not in force': lambda F: [e['got'].update(faults={}) for e in F if e['k'] == 'status' and e['got']]})
    def status(F, test): return pick(F, lambda e: e['k'] == 'status' and e['got'] and test(e) and e['got']['classes'].get('rev', {}).get('version'))['got']
    def after(F, *kinds):
        if not (fs := [f for f in faults if f['kind'] in kinds]): raise IndexError
        for f in fs:
            for e in [e for e in F if e['k'] == 'status' and e['got'] and e['d'] == f['d'] and e['t0'] > f['t']][:1]: [s.update(version=None, state='fetching') for s in e['got']['classes'].values()]
    def slow(d): return lambda F: pick(F, lambda e: e['k'] == 'ping' and e['d'] == d and e['why'] == 'quiet' and e['took'] is not None and e['took'] < 15).update(took=None)
    lies.update({name: lambda F, what=what, lie=lie: pick(F, kind('drill', what=what)).update(lie) for what, (name, _, lie) in DRILLS.items()})
    lies.update({name: lambda F, k=k: pick(F, kind('refused', kind=k)).update(after=[]) for k, name in REFUSALS.items()})
    lies.update({'T1 no clock blocks a release': slow('w0'), 'I1 a linked gateway is current within seconds': slow('g0'), 'M2 a reader hears at its next poll': slow('h1'), 'G1 G4 a guest gets a release at once': slow('i0'), 'B11 L2 relays pass a revocation on': slow('t5'),
            'G6 a restarted gateway reaches its trucks': lambda F: pick(F, kind('ping', why='restart')).update(took=50), 'D10 32 MB are enough': lambda F: pick(F, kind('memory')).update(bytes=33e6),
            'T4 ages are unknown while the clock is slow': lambda F: status(F, lambda e: e['got']['clock'] == 'slow')['classes']['rev'].update(age_s=1e9), 'T4 only a slow clock is called slow': lambda F: pick(F, shown, 0)['got'].update(clock='slow'),
            'T5 a clock that steps back lowers no age': lambda F: status(F, lambda e: e['d'] == 'w0')['classes']['rev'].update(age_s=-1), 'D9 storage trouble needs a bad disk': lambda F: status(F, lambda e: e['d'] == 'off').update(storage_trouble='full'),
            'R9 a stage is blocked only for lack of room': lambda F: rollout(F, 'outside', lambda e, ro: e['d'] == 'off')['rollout'].update(state='blocked'), 'D9 a full disk costs no active bundle': lambda F: after(F, 'full'), 'U1 an upgrade keeps each bundle': lambda F: after(F, 'upgrade'),
            'D7 a move to another disk keeps each bundle': lambda F: after(F, 'adopt'), 'D7 adopt works': lambda F: pick(F, lambda e: e['k'] == 'rotate').update(k='adopt', d='g0', rc=1),
            'A6 approve shows the note': lambda F: pick(F, kind('approved')).update(shown=''), 'A5 a proposal publishes nothing before submit': lambda F: pick(F, kind('ilog'), 0)['lines'].append(dict(note=pick(F, kind('approved'), .999)['note'])),
            'V5 the report counts from publication': lambda F: report(F, lambda x: x.get('since') is not None).update(since=1e4)})
    if ids := sys.argv[sys.argv.index('--doctor') + 1:]: lies = {k: v for k, v in lies.items() if k.split()[0] in ids or k.partition(' / ')[2] in ids}
    global tell
    def tell(name):
        try: lies[name](E)
        except IndexError: return 'NO PLACE FOR'
        name = name.split(' / ')[0]; return 'caught' if len(check(E)[0][name]) > len(base.get(name, ())) else 'MISSED'
    with multiprocessing.get_context('fork').Pool(3, maxtasksperchild=1) as pool: verdicts = pool.map(tell, lies, 1)  # each lie has a fresh copy of the record
    for verdict, name in zip(verdicts, lies): print(verdict, name)
    return set(verdicts) != {'caught'}
if __name__ == '__main__':
    E = [json.loads(l) for l in open(sys.argv[1]) if l.endswith('\n')]; bad, n = check(E)
    if '--doctor' in sys.argv: sys.exit(bool(doctor(E, dict(bad))))
    print('on the earlier program', sum(e.get('earlier', False) for e in E), 'commands and starts')
    print('requests', dict(collections.Counter(e['k'] if e['k'] != 'decide' else e['op'] + '-stage' * bool(e['stage']) + '-date' * bool(e['date']) + '-urgent' * e['urgent'] + '-alone' * e['alone'] + '-dry' * e['dry'] for e in E)))
    print('faults', dict(collections.Counter([e['kind'] for e in E if e['k'] == 'fault'] + ['pubkill' for e in E if e['k'] == 'decide' and e['rc'] < 0])))
    if '--all' in sys.argv: print('held', {k: v for k, v in sorted(n.items()) if k not in bad})
    for name, es in sorted(bad.items()):
        print(f'BROKEN {name}: {len(es)} of {n[name]}', dict(collections.Counter(e.get('d') or e.get('m') for e, _ in es)))
        for e, why in es[:3] if '--all' not in sys.argv else es[:12]: print('   ', str({k: v for k, v in e.items() if k not in ('got', 'want', 'files', 'lines', 'err', 'sha', 'rows', 'truth', 'earlier', 'final', 'dry', 'tops')})[:260], '::', re.sub('([0-9a-f]{8})[0-9a-f]{56}', r'\1', str(why))[:700])
    print(f'{len(n) - len(bad)} of {len(n)} claims held'); sys.exit(bool(bad))
