#!/usr/bin/env python3
"""Holds a record of lists.py against what docs/lists.md promises.  lists_check.py RECORD [--doctor]

It exits with 1 if a claim is broken. With --doctor it plants one lie for each claim, and fails unless each is caught.
"""
import collections
import functools
import json
import sys

# A confirmation may be this much later than an urgent addition that it leaves out, since another machine may have to sign that.
SIGNING_S = 30


def one_was_lost(of):
    """Whether a machine lost its disks after an outage, in which it may have signed alone."""
    outages = [f['t0'] for f in of['fault'] if f['kind_of'] in ('outage', 'flaky', 'brestore', 'bempty')]
    outages += [e['t0'] for e in of['add'] if e['got'].get('only_here')]
    return any(f['kind_of'] in ('lose', 'snapshot') and any(t0 < f['t0'] for t0 in outages) for f in of['fault'])


def check(events):
    of, changes, broken, tried = collections.defaultdict(list), collections.defaultdict(list), collections.defaultdict(list), collections.Counter()
    for e in events:
        of[e['k']].append(e)
    for e in of['add'] + of['remove']:
        for one in e['ids'] if e['fate'] != 'refused' else ():
            changes[one].append(e)
    first, has_bucket = set(of['run'][0]['first']), of['run'][0]['arguments']['bucket']
    founding = dict(k='add', m='A', t0=0, t1=0, fate='done', got=dict(only_here=False, pace='urgent'))
    for one in first:
        changes[one].append(founding)

    for e in of['resumed']:  # the operator adds what the devices have and the log lacks
        for one in e['ids'] if one_was_lost(of) else ():
            changes[one].append(dict(e, k='add', m='A', fate='unknown', got={}))

    def claim(name, holds, *evidence):
        tried[name] += 1
        if not holds:
            broken[name].append(evidence)

    def suffered(kinds, since, by, machine=None):
        return any(f['kind_of'] in kinds and machine in (None, f['m']) and since < f['t1'] and f['t0'] < by for f in of['fault'])

    def is_promised(e):
        """Whether it was acknowledged, and not with the warning that only a machine which was then lost had it."""
        return e['fate'] == 'done' and not (e['got']['only_here'] and suffered(['lose', 'snapshot'], e['t0'], e['t1'] + SIGNING_S, e['m']))

    def is_safe(e):
        """The only machine's backup lacks what came after it. Devices may have that, but nothing says that they do."""
        return is_promised(e) and not suffered(['backup'], e['t0'], e['t1'])

    def standing(one, by):
        """The additions that were acknowledged, and that no removal begun before `by` can have seen."""
        seen = max((e['state']['s1'] for e in changes[one] if e['k'] == 'remove' and e['t0'] < by), default=-1)
        return [e for e in changes[one] if e['k'] == 'add' and is_safe(e) and seen < e['t0']]

    def has_surely_seen(state, added):
        is_shared = not state['alone'] and not added['got'].get('only_here') and not suffered(['brestore', 'bempty'], added['t0'], state['s1'])
        is_here = state['by'] == added['m'] and not suffered(['lose', 'snapshot'], added['t0'], state['s1'], added['m'])
        return added['fate'] == 'done' and added['t1'] < state['s0'] and (is_here or is_shared or added is founding)

    def must_be_clear(one):
        # After a backup, the list gets back every id that a device still has.
        removals = [e for e in changes[one] if e['k'] == 'remove' and is_safe(e) and not suffered(['backup'], e['t0'], float('inf'))]
        return all(any(has_surely_seen(r['state'], e) for r in removals) for e in changes[one] if e['k'] == 'add')

    def story(one):
        return one, [(e['k'], e['m'], round(e['t0'] % 1e4, 2), round(e['t1'] % 1e4, 2), e['fate'], e['got'].get('pace'), e['got'].get('only_here'), e.get('state') and round(e['state']['s1'] % 1e4, 2)) for e in changes[one]]

    def listed(export):
        return first.difference(export['less']).union(export['more'])

    def believes_a_thief(e):
        """Whether a theft had begun, and the device had yet to show a base of the keys that ended it. Its version may be the urgent part's."""
        epoch = max((theft['epoch'] for theft, fault in thefts if fault['t0'] < e['t1']), default=0)
        return epoch > 0 and not any(it['t1'] < e['t0'] and it['version'] >> 40 > epoch for it in from_true_base[e['m']])

    from_true_base = collections.defaultdict(list)  # the thief's has none of the first ids
    for e in of['lookup']:
        if e['listed'] and e['version'] and changes[e['id']] == [founding] and all(it['version'] >> 40 < e['version'] >> 40 for it in from_true_base[e['m']]):
            from_true_base[e['m']].append(e)
    thefts = list(zip(of['stolen'], (f for f in of['fault'] if f['kind_of'] == 'theft')))
    for e in of['trouble']:
        claim('nothing crashes', False, e['text'])
    claim('the run ends', bool(of['end']))
    for e in of['add'] + of['remove']:
        is_hurt = suffered({f['kind_of'] for f in of['fault']} - {'cut'}, e['t0'] - 2, e['t1'], None if has_bucket and e['k'] == 'remove' else e['m'])
        is_hurt |= has_bucket and suffered(['revoke', 'theft'] + ['rotate'] * ('has no intact key' in e['got'].get('error', '')), e['t0'], e['t1'])  # the other machine has yet to be given the new key
        if e.get('code') == 409 and e['state']['by'] != e['m']:  # the state may have a change that was still on its way to the bucket
            is_hurt |= any(c['m'] == e['state']['by'] and c['t0'] < e['state']['s1'] and e['t0'] < c['t1'] for c in of['add'] + of['remove'])
        claim('a sound machine takes a change', e['fate'] == 'done' or is_hurt or (e['k'] == 'remove' and e['state']['alone']), e)
        if e['fate'] == 'done' and e['got']['only_here']:
            claim('only a machine without its bucket says so', has_bucket, e)
    finals = [e for e in of['export'] if e['final']]
    # A machine that was restored takes a thief's release for one that it has forgotten, and its log then says so.
    was_restored = any(f['m'] in 'AB' and f['kind_of'] in ('restore', 'floor', 'lose', 'snapshot', 'backup', 'brestore', 'bempty') for f in of['fault'])
    is_recalled = was_restored and any(['add', 'stolen', 'restore:fleet'] in e['lines'] for e in of['log'])
    for e in finals:
        claim('all agree at the end', e['code'] == 0 and listed(e) == listed(finals[0]), e['m'], e['error'], [story(one) for one in sorted(listed(e) ^ listed(finals[0]))[:3]])
        ids = listed(e)
        claim('only an id that was added is listed', 'stolen' not in ids or is_recalled, e['m'])
        for one in list(changes) if e['code'] == 0 else ():
            if standing(one, e['t1']):
                claim('no addition is lost, or undone by a removal that had not seen it', one in ids, e['m'], story(one))
            elif must_be_clear(one):
                claim('no removal is lost', one not in ids, e['m'], story(one))
    for e in of['status']:
        claim('status passes at the end', e['code'] == 0, e)
    for e in of['resumed']:
        claim('only a lost machine calls for `list resume`', one_was_lost(of) and e['code'] == 0, e['error'], len(e['ids']))
    for e in of['moved']:
        claim('`issuer move` fills an empty bucket', e['code'] == 0, e)
    for e in of['waited']:
        claim('`fleet wait` returns once the trucks have the id', e['code'] == 0 and all(e['listed'].values()), e)
    for e in of['log']:
        lines = {(change, one) for change, one, _ in e['lines']}
        lacks = [one for c in of['add'] if is_safe(c) for one in c['ids'] if ('add', one) not in lines]
        claim('the log has each acknowledged addition', e['code'] == 0 and not lacks, e['m'], len(lacks), [story(one) for one in lacks[:2]])
    for e in of['entry']:
        one, state = e['id'], e['state']
        begun = [c for c in changes[one] if c['t0'] < state['s1']]
        removals = [c for c in begun if c['k'] == 'remove' and is_safe(c) and has_surely_seen(state, c) and not suffered(['backup'], c['t0'], state['s1'])]
        if any(has_surely_seen(state, added) for added in standing(one, state['s1'])):
            claim('an issuer answers with each acknowledged addition', e['listed'], state, story(one))
        elif all(any(has_surely_seen(r['state'], added) for r in removals) for added in begun if added['k'] == 'add'):
            claim('an issuer answers with each acknowledged removal', not e['listed'], state, story(one))
    for e in of['remove']:
        if e['fate'] == 'done' and e['via'] == 'http':
            one, here = e['ids'][0], dict(by=e['m'], s0=e['t0'], s1=e['t1'], alone=e['got']['only_here'])
            is_kept, others = bool(e['got']['still_listed']), [c for c in changes[one] if c['t0'] < e['t1']]
            claim('a removal says if a later addition keeps the id', (e['code'] == 412) == is_kept, e)
            if any(has_surely_seen(here, added) for added in standing(one, e['t1'])):
                claim('a removal says if a later addition keeps the id', is_kept, e['m'], e['t1'], story(one))
            elif all(has_surely_seen(e['state'], added) for added in others if added['k'] == 'add') and not suffered(['backup'], 0, e['t1']):
                claim('a removal says if a later addition keeps the id', not is_kept, e['m'], e['t1'], story(one))

    groups = [e['ids'] for e in of['add'] if len(e['ids']) > 1]
    exports = [e for e in of['export'] if e['role'] == 'device' and e['code'] == 0 and not believes_a_thief(e)]
    for e in exports:
        more = set(e['more'])
        claim('a device shows no part of a change', all(len(more.intersection(ids)) in (0, len(ids)) for ids in groups), e['m'], e['t1'])
        claim('only an id that was added is listed', all(any(c['k'] == 'add' and c['t0'] < e['t1'] for c in changes[one]) for one in more - {'stolen'}), e['m'], e['t1'])
        claim('a device keeps the first ids', not any(founding in standing(one, e['t1']) for one in e['less']), e['m'], e['t1'])

    @functools.cache
    def wiped_at(machine, by):
        return max((f['t0'] for f in of['fault'] if (f['kind_of'], f['m']) == ('wipe', machine) and f['t0'] < by), default=0)

    # When each device first showed an id as listed, after each loss of both its disks
    shown = collections.defaultdict(dict)
    for e in sorted(exports + [e for e in of['lookup'] if e['listed']], key=lambda e: e['t1']):
        last_wipe = wiped_at(e['m'], e['t0'])
        if suffered(['wipe'], e['t0'], e['t1'], e['m']):
            continue
        for one in e['more'] if e['k'] == 'export' else [e['id']]:
            shown[e['m'], one].setdefault(last_wipe, e['t1'])

    def is_overruled(change, e):
        """`issuer revoke` takes what was signed without the bucket for a thief's, until its machine has the new key."""
        return change['got']['only_here'] and suffered(['revoke', 'theft'], max(change['t0'], e['t0'] - SIGNING_S), e['t1'])

    def must_keep(one, e):
        has_shown = shown.get((e['m'], one), {}).get(wiped_at(e['m'], e['t1']), e['t1']) < e['t0']
        return has_shown and not any(c['k'] == 'remove' and c['t0'] < e['t1'] for c in changes[one]) and any(is_promised(c) and not is_overruled(c, e) for c in changes[one])

    for e in exports:
        more = set(e['more'])
        lost = [one for (machine, one) in shown if machine == e['m'] and one not in more and one not in first and one != 'stolen' and must_keep(one, e)]
        claim('a device never clears an id that it has listed, unless that was removed', not lost, e['m'], round(e['t1'] % 1e4, 2), len(lost), [story(one) for one in lost[:2]])
    for e in of['lookup']:
        one, when = e['id'], (e['m'], round(e['t1'] % 1e4, 2), e['version'])
        claim('the status matches the answer', e['code'] == ({True: 1, False: 0, None: 3} if e['via'] == 'cli' else {True: 200, False: 200, None: 503})[e['listed']], e)
        if e['listed']:
            claim('only an id that was added is listed', any(c['k'] == 'add' and c['t0'] < e['t1'] for c in changes[one]), when, story(one))
        elif e['listed'] is False and not believes_a_thief(e):
            claim('a device never clears an id that it has listed, unless that was removed', not must_keep(one, e), when, story(one))
            claim('a device keeps the first ids', founding not in standing(one, e['t1']), when, story(one))
            claim('a list that lacks an urgent change clears no id', not e['lacks'], when)
            if e['confirmed_age_s'] is not None:
                due = [c for c in standing(one, e['t1']) if c['got']['pace'] == 'urgent' and c['t1'] + SIGNING_S < e['t0'] - e['confirmed_age_s']]
                claim('a confirmed list has the urgent additions from before', not due, when, e['confirmed_age_s'], story(one))
            if e['max_age_s']:
                claim('a list that is too old clears no id', e['confirmed_age_s'] is not None and e['confirmed_age_s'] <= e['max_age_s'], e)

    def never_backward(name, reads):
        """Each read is an event, its version, and whether it counts against the device. One reader asks each device."""
        highest = {}
        for e, version, counts in reads:
            before, at = highest.get(e['m'], (0, 0))
            is_new = suffered(['wipe'], at, e['t1'], e['m'])
            claim(name, version >= before or is_new or not counts, e, before)
            if version >= before or is_new:
                highest[e['m']] = version, e['t0']

    # A device that lacks one part of the list can still find an id in the other.
    # The command reads the disk, so it can be a sync ahead of the API, which then says that it is behind.
    name, answers = 'an id is clear only by the highest version that the device has shown', [e for e in of['lookup'] if e['version']]
    never_backward(name, [(e, e['version'], e['listed'] is False and not (e['via'] == 'http' and e['behind'])) for e in answers])
    never_backward(name, [(e, e['version'], e['listed'] is False) for e in answers if e['via'] == 'http'])
    def is_swapped(e):
        """A restored disk has its old file until the daemon has started."""
        return suffered(['restore'], e['t0'], e['t1'], e['m'])

    published = {e['sha']: e for e in of['publish']}
    for e in of['file']:
        claim('only a published file is active', e['sha'] in published or suffered(['damage'], e['t0'] - 30, e['t1'], e['m']), e)
    never_backward('a file never goes backward', [(e, version, not is_swapped(e)) for e in of['file'] if (version := published.get(e['sha'], {}).get('version'))])
    for e in finals:
        if e['role'] == 'device':
            claim('all end on the last file', any(f['final'] and (f['m'], f['sha']) == (e['m'], of['publish'][-1]['sha']) for f in of['file']), e['m'], of['publish'][-1])

    is_secret = of['run'][0]['arguments']['secret']
    for e in of['found']:
        claim('a gateway or the bucket has a file in clear only if that is public', bool(e['places']) != is_secret, e)
    for e in of['pried']:
        claim('a secret needs the key and the token', e['code'] != 200, e)
    for e in of['file'] * is_secret:
        claim('a secret file is closed to other users', not e['mode'] & 7, e)
    for eviction in (e for e in of['evicted'] if e['truck'] and e['code'] == 0):
        def is_after(change):
            """A machine without the bucket may not have heard of the eviction, unless it made that itself."""
            return eviction['t1'] < change['t0'] and (change['m'] == eviction['m'] or not change.get('got', {}).get('only_here'))
        secrets = {one for one, cs in changes.items() if all(is_after(c) for c in cs if c['k'] == 'add')}
        for e in (e for e in of['lookup'] + of['export'] + of['file'] if e['m'] == eviction['truck'] and eviction['t1'] < e['t0']):
            if e['k'] == 'file':
                claim('an evicted truck reads no later file', not (e['sha'] in published and is_after(published[e['sha']])), e, eviction)
            else:
                read = secrets.intersection(e['more'] if e['k'] == 'export' else [e['id']] * bool(e['listed'])) - {'stolen'}
                claim('an evicted truck reads no later id', not read, e['m'], e['t1'], eviction, [story(one) for one in sorted(read)[:2]])
    return broken, tried


def lies(events):
    """The words of a claim, and events that must break it."""
    end = events[-1]['t1']
    at = lambda second, event: event | dict(t0=end + second, t1=end + second + .1)
    final = next(e for e in events if e['k'] == 'export' and e['final'] and e['role'] == 'device')
    add = dict(k='add', m='A', ids=['lie'], fate='done', via='cli', got=dict(only_here=False, pace='urgent'))
    remove = lambda s: add | dict(k='remove', state=dict(by='A', s0=end + s, s1=end + s + .1, alone=False))
    clear = dict(k='lookup', m=final['m'], id='lie', code=200, via='http', lacks=False, listed=False, version=1 << 62, confirmed_age_s=None, max_age_s=None, behind=False)
    yield 'no addition is lost', [at(1, add), at(5, final)]
    yield 'no addition is lost', [at(2, add), at(3, remove(1)), at(5, final)]
    yield 'no removal is lost', [at(1, add), at(3, remove(2)), at(5, final | dict(more=[*final['more'], 'lie']))]
    yield 'all agree', [at(5, final | dict(code=3))]
    yield 'no part of a change', [at(1, add | dict(ids=['lie', 'too'])), at(2, final | dict(final=False, more=[*final['more'], 'lie']))]
    yield 'only an id that was added', [at(1, clear | dict(listed=True)), at(2, add)]
    yield 'never clears', [at(1, add), at(2, clear | dict(listed=True)), at(3, clear)]
    yield 'keeps the first ids', [at(1, clear | dict(id=events[0]['first'][0]))]
    yield 'lacks an urgent change', [at(1, clear | dict(lacks=True))]
    yield 'a confirmed list', [at(1, add), at(SIGNING_S + 5, clear | dict(confirmed_age_s=1))]
    yield 'the status matches', [at(1, clear | dict(listed=None))]
    entry = lambda s, listed: at(s, dict(k='entry', id='lie', listed=listed, state=remove(s)['state']))
    answer = lambda code, kept: dict(via='http', code=code, got=dict(only_here=False, pace='urgent', still_listed=kept))
    file = lambda name, version: dict(k='publish', m='A', sha=name, version=version)
    active = lambda name: dict(k='file', m='lie', sha=name, mode=0o640, final=False)
    eviction = dict(k='evicted', m='A', truck='lie', code=0)
    yield 'answers with each acknowledged addition', [at(1, add), entry(2, False)]
    yield 'answers with each acknowledged removal', [at(1, add), at(3, remove(2)), entry(4, True)]
    yield 'a removal says', [at(2, add), at(3, remove(1) | answer(200, []))]
    yield 'a removal says', [at(2, add), at(3, remove(1) | answer(200, ['lie']))]
    yield 'the log has', [at(1, add)]
    yield '`fleet wait`', [at(1, dict(k='waited', code=0, listed=dict(t0=False)))]
    yield 'too old', [at(1, clear | dict(max_age_s=1, confirmed_age_s=1.1))]
    yield 'the highest version', [at(1, clear), at(2, clear | dict(version=1))]
    yield 'only a published file', [at(1, active('lie'))]
    yield 'a file never goes', [at(1, file('old', 1)), at(2, file('new', 2)), at(3, active('new')), at(4, active('old'))]
    yield 'the last file', [at(1, file('new', 2))]
    yield 'in clear only if', [at(1, dict(k='found', places=['g0'] * events[0]['arguments']['secret']))]
    yield 'the key and the token', [at(1, dict(k='pried', code=200))]
    yield 'no later file', [at(1, eviction), at(2, file('new', 2)), at(3, active('new'))]
    yield 'no later id', [at(1, eviction), at(2, add), at(3, clear | dict(m='lie', listed=True))]


if __name__ == '__main__':
    events = [json.loads(line) for line in open(sys.argv[1])]
    broken, tried = check(events)
    if '--doctor' in sys.argv:
        count = lambda found, words: sum(len(cases) for name, cases in found.items() if words in name)
        missed = [words for words, told in lies(events) if count(check(events + told)[0], words) <= count(broken, words)]
        print('missed:', missed)
        sys.exit(bool(missed))
    print(dict(collections.Counter(' '.join(str(e[key]) for key in ('k', 'fate', 'listed', 'kind_of') if key in e) for e in events)))
    for name, cases in broken.items():
        print(f'BROKEN {name}: {len(cases)} of {tried[name]}', *(f'    {str(case)[:900]}' for case in cases[::len(cases) // 3 + 1]), sep='\n')
    print(f'{len(tried) - len(broken)} of {len(tried)} claims held')
    sys.exit(bool(broken))
