#!/usr/bin/env python3
"""Holds a record of lists.py against what docs/lists.md promises.  lists_check.py RECORD [--doctor]

It exits with 1 if a claim is broken. With --doctor it plants one lie for each claim, and fails unless each is caught.
"""
import collections
import json
import sys

# A confirmation may be this much later than an urgent addition that it leaves out, since another machine may have to sign that.
SIGNING_S = 30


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
        is_shared = not state['alone'] and not added['got'].get('only_here') and not suffered(['brestore'], added['t0'], state['s1'])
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
        is_hurt |= has_bucket and suffered(['revoke', 'theft'], e['t0'], e['t1'])  # the other machine has yet to be given the new key
        claim('a sound machine takes a change', e['fate'] == 'done' or is_hurt or (e['k'] == 'remove' and e['state']['alone']), e)
        if e['fate'] == 'done' and e['got']['only_here']:
            claim('only a machine without its bucket says so', has_bucket, e)
    finals = [e for e in of['export'] if e['final']]
    for e in finals:
        claim('all agree at the end', e['code'] == 0 and listed(e) == listed(finals[0]), e['m'], e['error'], [story(one) for one in sorted(listed(e) ^ listed(finals[0]))[:3]])
        ids = listed(e)
        claim('only an id that was added is listed', 'stolen' not in ids, e['m'])
        for one in list(changes) if e['code'] == 0 else ():
            if standing(one, e['t1']):
                claim('no addition is lost, or undone by a removal that had not seen it', one in ids, e['m'], story(one))
            elif must_be_clear(one):
                claim('no removal is lost', one not in ids, e['m'], story(one))
    for e in of['status']:
        claim('status passes at the end', e['code'] == 0, e)

    groups = [e['ids'] for e in of['add'] if len(e['ids']) > 1]
    exports = [e for e in of['export'] if e['role'] == 'device' and e['code'] == 0 and not believes_a_thief(e)]
    for e in exports:
        more = set(e['more'])
        claim('a device shows no part of a change', all(len(more.intersection(ids)) in (0, len(ids)) for ids in groups), e['m'], e['t1'])
        claim('only an id that was added is listed', all(any(c['k'] == 'add' and c['t0'] < e['t1'] for c in changes[one]) for one in more - {'stolen'}), e['m'], e['t1'])
        claim('a device keeps the first ids', not any(founding in standing(one, e['t1']) for one in e['less']), e['m'], e['t1'])

    # When each device first showed an id as listed
    shown = {}
    for e in sorted(exports + [e for e in of['lookup'] if e['listed']], key=lambda e: e['t1']):
        for one in e['more'] if e['k'] == 'export' else [e['id']]:
            shown.setdefault((e['m'], one), e['t1'])

    def must_keep(one, e):
        has_shown = shown.get((e['m'], one), e['t1']) < e['t0']
        return has_shown and any(map(is_promised, changes[one])) and not any(c['k'] == 'remove' and c['t0'] < e['t1'] for c in changes[one])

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
    return broken, tried


def lies(events):
    """The words of a claim, and events that must break it."""
    end = events[-1]['t1']
    at = lambda second, event: event | dict(t0=end + second, t1=end + second + .1)
    final = next(e for e in events if e['k'] == 'export' and e['final'] and e['role'] == 'device')
    add = dict(k='add', m='A', ids=['lie'], fate='done', got=dict(only_here=False, pace='urgent'))
    remove = lambda s: add | dict(k='remove', state=dict(by='A', s0=end + s, s1=end + s + .1, alone=False))
    clear = dict(k='lookup', m='g0', id='lie', code=200, via='http', lacks=False, listed=False, version=1, confirmed_age_s=None)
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
