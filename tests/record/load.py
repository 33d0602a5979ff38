#!/usr/bin/env python3
"""Runs a Driftcast cluster under load and faults, and writes what clients send and get back to OUT/record.jsonl.

    unshare -nm python3 load.py DRIFTCAST OUT [--bucket] [--seed N] [--rounds N] [--load SECONDS] [--faults a,b,...]
    python3 check.py OUT/record.jsonl [--doctor]

Needs root, fresh network and mount namespaces, ip, nft, nsenter, nginx, openssl, libfaketime, and for --bucket `weed` on PATH. Each machine has a namespace of its own.
A round is: load with faults; heal; wait, with no new publication, for all to agree; cut some devices off and have each bring up a newcomer.
"""
import argparse
import base64
import contextlib
import datetime
import fcntl
import glob
import gzip
import hashlib
import http.client
import io
import json
import lzma
import os
import random
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tarfile
import threading
import time
import traceback
import zipfile

ALL = 'kill,term,pause,cut,move,restore,floor,wipe,damage,cache,ikill,ipause,icut,irestore,pubkill,outage,rotate,retire,parcel,full,ifull,ifloor,revoke,rotkill,power,ipower,slow,nodata,both,clock,web,mdelete,reload,ireload,opakill,race,split,crossed,snapshot,trust,adopt'
ap = argparse.ArgumentParser(); ap.add_argument('bin'); ap.add_argument('out'); ap.add_argument('--bucket', action='store_true')
ap.add_argument('--seed', type=int, default=1); ap.add_argument('--rounds', type=int, default=4); ap.add_argument('--load', type=float, default=40)
ap.add_argument('--faults', default=ALL); ap.add_argument('--settle', type=float, default=130); ap.add_argument('--pace', type=float, default=1.5)
ap.add_argument('--only', help='publish only these classes, after the first version'); ap.add_argument('--undo', type=float, default=.09, help='the share of rollbacks')
ap.add_argument('--beam', type=float, default=0, help='how long to wait for the listener on the beam alone; it is judged only at 600')
ap.add_argument('--twins', action='store_true', help='publish the same files to two classes, and sometimes empty or tiny ones')
ap.add_argument('--small', action='store_true', help='leave out the 8 MB class'); ap.add_argument('--log', default='info')
ap.add_argument('--many', action='store_true', help='40 classes with uneven traffic'); ap.add_argument('--old', help='start all on this earlier program; upgrade the issuers in round 1, and half of the devices at random')
ap.add_argument('--calm', type=float, default=8, help='the longest pause between two faults of the issuers'); ap.add_argument('--publishers', type=int, default=4); ap.add_argument('--beam-rate', default='2Mbit')
ap.add_argument('--rollouts', type=float, default=.25, help='the share of routine publications that are staged or scheduled')
ap.add_argument('--more', default='', help='faults to add: islow, ifast (issuers\' clocks), brestore (the bucket), rival, theft'); ap.add_argument('--less', default='', help='faults to leave out')
ap.add_argument('--no-web', action='store_true', help='no nginx: every reader uses --serve directly'); ap.add_argument('--mock-s3', action='store_true', help='s3.py in place of weed'); ap.add_argument('--no-drills', action='store_true'); ap.add_argument('--panel', action='store_true'); ap.add_argument('--opa', action='store_true'); ap.add_argument('--mixed', help='an earlier program, on which two devices stay')
ap.add_argument('--old-runner', action='store_true', help='with --mixed and --bucket: the runner has the earlier program too')
ap.add_argument('--short', action='store_true', help='one brief round with a mock of the bucket, whose outages are played in a fixed order')
if '--short' in sys.argv: ap.set_defaults(bucket=True, mock_s3=True, no_web=True, small=True, no_drills=True, rounds=1, load=12, calm=2, settle=600, faults='kill,term,pause,cut,move,restore,wipe,nodata,damage,power,ikill,ipause,icut,ipower,pubkill,race,retire')
try: os.setsid()  # or the end of the shell that started this would hang up a paused daemon
except OSError: pass
A = ap.parse_args(); MOCK = os.path.abspath(os.path.dirname(__file__) + '/s3.py'); BIN = os.path.abspath(A.bin); OLD = A.old and os.path.abspath(A.old); FAULTS = set(f'{A.faults},{A.more}'.split(',')) - set(A.less.split(',') + ['opakill'] * (not A.opa) + ['web'] * A.no_web + (['snapshot'] if A.bucket else ['split', 'crossed', 'brestore'])); R = random.Random(A.seed)
os.makedirs(A.out); os.chdir(A.out); os.mkdir('logs'); os.mkdir('in'); HERE = os.getcwd()
ENV = {'PATH': os.environ['PATH'], 'RAYON_NUM_THREADS': '2'}; envs = {}; procs = []; now = time.time
_out, _lock = open('record.jsonl', 'w', buffering=1), threading.Lock()
def rec(k, **f):
    with _lock: _out.write(json.dumps(dict(k=k, t=now(), **f)) + '\n')
def say(*a): print(time.strftime('%H:%M:%S'), *a, flush=True)
def sha(b): return hashlib.sha256(b).hexdigest()
def sh(c): subprocess.run(c, shell=True, check=True)
def thread(f, *a):
    def go():
        try: f(*a)
        except Exception: rec('harness', text=traceback.format_exc()); traceback.print_exc()
    t = threading.Thread(target=go, daemon=True); t.start(); return t
upgraded, running = set(), {}
behind = {'o0', 'o1'}; PANEL = ['pan', 'pun'] * A.panel; POLICIES = ['pol', 'law'] * A.opa; marks = {}
def program(name): return A.mixed if name in behind or A.old_runner and name.startswith('in/ci') else OLD if OLD and ('A' if name.startswith('in/') or name in ('B', 'maps.key') else name) not in upgraded else BIN
def cli(*w, kill_after=None, who=None):
    t0 = now(); p = subprocess.Popen([program(w[2]), *map(str, w)], env=dict(ENV, **envs.get(who or w[2], {})), stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True); running[w[2]] = [x for x in running.get(w[2], []) if x.returncode is None] + [p]
    try: o, e = p.communicate(timeout=kill_after or 150)
    except subprocess.TimeoutExpired: p.kill(); o, e = p.communicate(); e += '' if kill_after else ' HUNG'
    return dict(t0=t0, t1=now(), rc=p.returncode, out=o, err=e[-2500:], earlier=p.args[0] != BIN)
def takes(flag, *command): return flag in subprocess.check_output([program(command[2]), *command[:2], '--help'], text=True)
def adopt(n): return cli('device', 'adopt', n.name, *['--never-restored'] * takes('--never-restored', 'device', 'adopt', n.name))
def must(*w):
    r = cli(*w); assert r['rc'] == 0, (w, r); return r
def parsed(r):
    o = r.pop('out')
    try: return json.loads(o)
    except ValueError: return None
def copy(a, b): shutil.rmtree(b, ignore_errors=True); subprocess.run(['cp', '-a', a, b], stderr=subprocess.DEVNULL)

# ---- network: one bridge for wires, and one for each yard's radio
sh('ip link set lo up; for b in wire y0 y1 y2; do ip link add $b type bridge mcast_snooping 0; ip link set $b up; done; ip addr add 10.9.0.1/24 dev wire; mount -t tmpfs -o ro none /dev/shm')  # without /dev/shm, libfaketime shares no semaphore
offsets = {}
def clock(name, error):
    offsets[name] = error; open(f'{name}.clock.new', 'w').write(f'{error:+}\n'); os.rename(f'{name}.clock.new', f'{name}.clock'); rec('clock', d=name, error=error)
    envs.setdefault(name, {}).update(LD_PRELOAD=glob.glob('/usr/lib/*/faketime/libfaketimeMT.so.1')[0], FAKETIME_TIMESTAMP_FILE=f'{HERE}/{name}.clock', FAKETIME_CACHE_DURATION='1', FAKETIME_DONT_FAKE_MONOTONIC='1', NO_FAKE_STAT='1')
RELOADED = ('--link', '--class', '--group', '--check', '--hook')
class Node:
    count = 1
    def __init__(s, name, kind, links, yard=None, flags=(), classes=None, cap=256):
        classes = classes and classes + ['ping'] * ('ping' not in classes)
        if A.no_web: links = [re.sub(r'https://.*ca\.pem', 'http://{g1}:8080/?wait=10m', l) for l in links]
        Node.count += 1; s.n = Node.count; s.name, s.kind, s.links, s.yard, s.flags, s.classes, s.cap = name, kind, links, yard, list(flags), classes, cap
        s.ip, s.p, s.busy, s.paused, s.gone = f'10.9.0.{s.n}', None, threading.Lock(), False, False; s.home = yard
        s.ns = subprocess.Popen(['unshare', '-n', 'sleep', '7200']); procs.append(s.ns)
        while os.readlink(f'/proc/{s.ns.pid}/ns/net') == os.readlink('/proc/self/ns/net'): time.sleep(.01)
        sh(f'ip link add w{s.n} type veth peer name w netns {s.ns.pid}; ip link set w{s.n} master wire up; ip link add r{s.n} type veth peer name r netns {s.ns.pid}; ip link set r{s.n} up')
        s.inside(f'ip link set lo up; ip addr add {s.ip}/24 dev w; ip link set w up; echo 0 >/proc/sys/net/ipv6/conf/r/accept_dad; ip link set r up; nft add table inet f; nft add chain inet f i "{{ type filter hook input priority 0; }}"; nft add chain inet f o "{{ type filter hook output priority 0; }}"')
        s.budget = next((float(l.split('budget=')[1].split('MB')[0]) * 1e6 for l in links if 'budget=' in l), None); s.groups = GROUPS.get(name, R.choice(['', 'pq']) if name[0] == 'n' else ''); s.flags += [f'--group={g}' for g in s.groups]
        if s.budget: s.inside('nft add table inet b; nft add counter inet b c; for x in "input sport" "output dport"; do set -- $x; nft add chain inet b $1 "{ type filter hook $1 priority 5; }"; nft add rule inet b $1 meta l4proto "{ tcp, udp }" th $2 "{ 7402, 8080, 8443 }" counter name c; done')  # the carrier's meter
        if name == 'c2': sh(f'ip link set w{s.n} gso_max_segs 1'); s.inside('nft add table inet m; nft add counter inet m c; nft add chain inet m i "{ type filter hook input priority 5; }"; nft add rule inet m i udp dport 7402 udp length gt 264 counter name c')  # frames above its mtu, with each burst cut up first
        if name in CLOCKED and 'clock' in FAULTS: clock(name, 0)
        if name in ASTRAY: clock(name, ASTRAY[name])
        if kind == 'issuer' and {'islow', 'ifast'} & FAULTS: clock(name, 0)
        s.move(yard); s.cut(False); N[name] = s
    def inside(s, c): subprocess.run(['nsenter', '-t', str(s.ns.pid), '-n', 'sh', '-ec', c], check=True)
    def move(s, y): sh(f'ip link set r{s.n} ' + ('nomaster' if y is None else f'master y{y}'))
    def cut(s, on, served=8080):  # port 7500 is for newcomers, and is never cut
        s.inside('nft flush table inet f; ' + ('nft add rule inet f i udp dport != 7500 drop; nft add rule inet f o udp sport != 7500 udp dport 7400-7403 drop; nft add rule inet f o udp sport 7402 drop; nft add rule inet f i tcp sport "{ 8080, 8443, 8403 }" drop; nft add rule inet f i tcp dport %d drop' % served if on else 'nft add rule inet f i meta l4proto udp numgen random mod 100 lt 2 drop'))
    def settings(s): return ['--storage-cap-mb', str(s.cap)] + [f'--class={c}' for c in s.classes or ()] + [f for f in s.flags if f.startswith(('--check', '--group'))]
    def enrol(s, trust='A/trust.json'):
        shutil.copy(trust, f'{s.name}.trust'); must('device', 'init', s.name, '--trust', f'{s.name}.trust', *s.settings())
        rec('enrol', d=s.name, cap=s.cap, classes=s.classes, check=any('--check' in f for f in s.flags), groups=list(s.groups), budget=s.budget, links=s.links)
    def configure(s, extra=''):
        k = dict(link=[l.format(**{k: v.ip for k, v in list(N.items())}) for l in s.links] + ['udp://0.0.0.0:7500'] * (s.kind == 'device'))
        if s.kind == 'device': k.update({'class': s.classes, 'group': list(s.groups), 'check': [f[8:] for f in s.flags if f.startswith('--check')], 'hook': [f'{c}={HERE}/hook {s.name}' + getattr(s, 'word', '') for c in HOOKED if s.name[0] != 'n' and c in (s.classes or CLASSES)]})
        open(f'{s.name}.toml', 'w').write(''.join(f'{a} = {json.dumps(b)}\n' for a, b in k.items() if b) + extra)
    def start(s):
        w = [s.kind, 'run', s.name, '--log', A.log, '--api', f'{s.ip}:7401'] + ['--link=' + l.format(**{k: v.ip for k, v in N.items()}) for l in s.links]
        if s.kind == 'issuer': w += s.flags
        else:
            w += ['--trust', f'{s.name}.trust', *s.settings(), *[f for f in s.flags if not f.startswith(('--check', '--group'))], '--link=udp://0.0.0.0:7500']
            w += [f'--hook={c}={HERE}/hook {s.name}' for c in HOOKED if s.name[0] != 'n' and c in (s.classes or CLASSES)]
        w = [x for x in w if not x.startswith(RELOADED)] + ['--config', f'{s.name}.toml']; s.configure()
        p = s.p = subprocess.Popen(['nsenter', '-t', str(s.ns.pid), '-n', program(s.name), *w], env=dict(ENV, **envs.get(s.name, {})), stdout=open(f'logs/{s.name}', 'a'), stderr=subprocess.STDOUT)
        p.asked = False; s.started = now(); procs.append(p); rec('start', d=s.name, earlier=program(s.name) != BIN)
        def watch():
            p.wait()
            if not p.asked: rec('died', d=s.name, rc=p.returncode); say('DIED', s.name, p.returncode)
        thread(watch); end = now() + 60
        while now() < end and p.poll() is None and (get(s, '/health') or {}).get('code') != 200: time.sleep(.05)
        rec('ready', d=s.name, ok=now() < end and p.poll() is None)
    def stop(s, sig):
        t0 = now(); rec('stopping', d=s.name); s.p.asked = True; s.p.send_signal(sig); s.p.wait(); rec('stop', d=s.name, sig=int(sig), rc=s.p.returncode, t0=t0)
def get(n, path, headers={}, timeout=8):
    t0 = now(); c = http.client.HTTPConnection(n.ip, 7401, timeout=timeout)
    try: c.request('GET', path, headers=headers); r = c.getresponse(); return dict(t0=t0, code=r.status, etag=(r.getheader('etag') or '').strip('"'), body=r.read(), t1=now())
    except (OSError, http.client.HTTPException): return None
    finally: c.close()

# ---- content: every bundle is new, and a class drifts by small edits, large edits and rewrites
CLASSES = {'rev': ('text', 60e3, 30), 'bans': ('text', 600e3, 14), 'opa': ('gzip', 400e3, 8), 'crl': ('pem', 300e3, 5), 'blob': ('noise', 50e3, 6),
           'zip': ('zip', 300e3, 2), 'xz': ('xz', 200e3, 2), 'big': ('noise', 8e6, 1.5), 'maps': ('text', 1e6, 3), 'tiny': ('text', 1500, 8)}
GROUPS = dict(t0='p', t3='q', t4='p', c0='pq', h0='p', h1='q', i0='p', i2='q', j0='p', beam='q', off='p', x0='q'); CLOCKED = ['t1', 't5', 'i2', 'h1', 'j0']; OPAS = ['c0', 'x0', 'r0']; GUESTS = ['i0', 'i1', 'i2', 'i3']
ASTRAY = dict(w0=-400 * 86400, w1=400 * 86400) if 'clock' in FAULTS else {}  # clocks that are wrong from first to last
if A.small: del CLASSES['big']
if A.many: CLASSES.update({f'k{i:02}': (['text', 'text', 'gzip', 'pem'][i % 4], [50e3, 70e3, 150e3][i % 3], 12 / (i + 1)) for i in range(40 - len(CLASSES))})
TWINS = {'rev': 'rev.tmp', 'bans': 'canary', 'blob': 'blob2'} if A.twins else {}  # these get the same files, a moment later
CLASSES.update({t: CLASSES[c][:2] + (0,) for c, t in TWINS.items()})
CLASSES.update({c: ('text', 40e3, 7) for c in PANEL}, **{c: ('policy', 30e3, 12) for c in POLICIES}, dis=('text', 20e3, 0), ping=('text', 200, 0), bulk=('noise', 200e3, 0))
HOOKED = ['rev', 'opa', 'blob']; N = {}
class Feed:
    def __init__(s, c): s.c, (s.form, s.size, s.weight), s.r, s.lock, s.past, s.versions = c, CLASSES[c], random.Random(f'{A.seed}{c}'), threading.Lock(), [], []; s.rows = s.fresh(s.size); s.staged = s.pending = False
    def fresh(s, n): return [s.r.randbytes(100) if s.form in ('noise', 'pem') else b'deny truck %08d on route %s until %010d\n' % (s.r.randrange(10**8), s.r.randbytes(12).hex().encode(), s.r.randrange(10**10)) for _ in range(max(1, int(n / (100 if s.form in ('noise', 'pem') else 70))))]
    def next(s):
        with s.lock:
            r, x = s.r, s.r.random()
            if x < (.005 if A.only else .04): s.rows = s.fresh(s.size * r.uniform(.5, 1))
            else:
                for _ in range(r.choice([1, 1, 2, 5])):
                    i, new = r.randrange(len(s.rows)), s.fresh(1 if x > .4 else r.choice([500, 3000, 20000, min(s.size / 8, 120e3)]))
                    s.rows[i:i + r.choice([0, len(new), len(new)] if len(s.rows) * 85 < s.size else [len(new), len(new) + 1])] = new
            b = b''.join(s.rows)[:8000000]; poison = s.c == 'bans' and r.random() < .15
            if poison: b = b'POISON\n' + b
            if s.form == 'gzip': b = gzip.compress(b, 6, mtime=0)
            if s.form == 'policy':  # one in eight does not compile
                f, mark, broken = io.BytesIO(), r.randbytes(8).hex(), r.random() < .125
                with tarfile.open(fileobj=f, mode='w') as z:
                    for name, text in {'.manifest': json.dumps(dict(roots=[s.c])), 'data.json': json.dumps({s.c: dict(mark=mark, rows=b.decode().splitlines())}), 'p.rego': f'package {s.c}.p\nmark := "{mark}"\n' + 'x := nothing(1)\n' * broken}.items(): i = tarfile.TarInfo('/' + name); i.size = len(text); z.addfile(i, io.BytesIO(text.encode()))
                b = gzip.compress(f.getvalue(), 6, mtime=0); marks[mark] = sha(b); rec('policy', sha=sha(b), broken=broken)
            if s.form == 'xz': b = lzma.compress(b, preset=1)
            if s.form == 'pem': t = base64.b64encode(b); b = b'-----BEGIN X509 CRL-----\n' + b''.join(t[i:i + 64] + b'\n' for i in range(0, len(t), 64)) + b'-----END X509 CRL-----\n'
            if s.form == 'zip':
                f = io.BytesIO()
                with zipfile.ZipFile(f, 'w', zipfile.ZIP_DEFLATED) as z: z.writestr('a', b[:len(b) // 2]); z.writestr('b', b[len(b) // 2:])
                b = f.getvalue()
            s.past = (s.past + [b])[-(3 if s.size > 2e6 else 12):]; return b
FEEDS = {c: Feed(c) for c in CLASSES}; serial = iter(range(10**9)); out = set(); using = {}; dates = []
class Use:  # commands share a machine, and a restore has it alone
    def __init__(s): s.c, s.n, s.alone = threading.Condition(), 0, False
    def __enter__(s):
        with s.c: s.c.wait_for(lambda: not s.alone); s.n += 1
    def __exit__(s, *a):
        with s.c: s.n -= 1; s.c.notify_all()
    def take(s):
        with s.c: s.c.wait_for(lambda: not s.alone); s.alone = True; s.c.wait_for(lambda: s.n == 0)
    def give(s):
        with s.c: s.alone = False; s.c.notify_all()
def late(path, body, meanwhile):  # with `meanwhile`, the file is a pipe that fills only afterwards, as from a slow export
    def fill():
        with contextlib.suppress(BrokenPipeError), open(path, 'wb') as f: meanwhile and (time.sleep(.5), meanwhile()); f.write(body)
    if meanwhile: os.mkfifo(path); thread(fill)
    else: fill()
approved = []; last = {}
def by_panel(d, op, c, args, flags, i, kill):
    t0, file, r = now(), f'in/p{i}', random.Random(f'{A.seed}/{i}'); end = lambda x, step: dict(x, t0=t0, step=step); x = r.random() if FEEDS[c].versions else 1; store = [f for f in flags if f == '--without-store']
    if x < .05: return end(cli('issuer', op, d, c, *args, *flags), 'unapproved')
    if (p := cli('issuer', op, d, c, *args, *flags[1:], '--propose', file))['rc']: return end(p, 'propose')
    a, b = r.sample(['alice', 'bob', 'carol'], 2); given_up = []
    def abandon(err):  # only a version that the log lacks, as the message says
        v = re.search(r'--abandon (\d+)', err); log = v and (time.sleep(1) or cli('issuer', 'log', d, '--json'))
        if v and log['rc'] == 0 and not any((l.get('class'), l.get('version')) == (c, int(v[1])) for l in map(json.loads, log['out'].splitlines())): rec('abandon', c=c, version=int(v[1])); return ['--abandon', v[1]]
    for _ in 'ab':
        first = subprocess.Popen([BIN, 'approve', file, '--yes', '--key', f'{a}.key', *given_up], env=ENV, stdout=open(file + '.log', 'w'), stderr=subprocess.STDOUT); procs.append(first)
        while first.poll() is None and 'Leave this running' not in open(file + '.log').read(): time.sleep(.03)
        if first.poll() is None or not (given_up := abandon(open(file + '.log').read())): break
    failed = lambda: end(dict(p, t1=now(), rc=first.returncode, out='', err=open(file + '.log').read()[-400:]), 'approve')
    try:
        if first.poll(): return failed()
        if x < .1: return end(cli('issuer', 'submit', d, file, '--json'), 'unapproved')
        p = cli('approve', file, '--yes', '--key', f'{b}.key')
        if p['rc'] and (given_up := abandon(p['err'])): p = cli('approve', file, '--yes', '--key', f'{b}.key', *given_up)
        if p['rc']: return end(p, 'approve')
        if first.wait(60): return failed()
    finally: first.kill(); first.wait()
    rec('approved', c=c, note=f'n{i}', shown=open(file + '.log').read()[:1500]); p = cli('issuer', 'submit', d, file, '--json', *store, kill_after=kill)
    if approved and x > .8: old = r.choice(approved); q = cli('issuer', 'submit', d, old[0], '--json'); rec('resubmit', m=d, c=old[1], version=old[2], got=parsed(q), **q)
    if p['rc'] == 0: approved.append((file, c, json.loads(p['out'])['version']))
    return end(p, 'submit')
def decide(m, c, op='publish', urgent=False, body=None, target=None, kill=None, dry=False, alone=False, stage=(), date=None, meanwhile=None, undo=(), unheard=False, base=None):
    f, i = FEEDS[c], next(serial); flags = ['--json'] + ['--urgent'] * urgent + ['--dry-run'] * dry + ['--without-store'] * alone + ['--unheard'] * unheard + [f'--stage={x}' for x in stage] + [f'--note=n{i}']; facts = {}
    if base is not None: flags += ['--if-version', base]
    if undo: flags += ['--undo', ','.join(map(str, undo))]
    def again(date=date, **more): return decide(m, c, op, urgent=urgent, body=body, dry=dry, alone=alone, stage=stage, date=date, **more)
    if date and offsets.get(m, 0) > 0: date += offsets[m] + 3600 * (offsets[m] > 5)  # an operator reads the date off that machine's clock, which refuses one that it has passed
    if date: flags += ['--not-before', time.strftime('%Y-%m-%dT%H:%M:%SZ', time.gmtime(date))]; dates.append(date)
    if op == 'publish':
        body = f.next() if body is None else body; late(f'in/{i}', body, meanwhile); args = [f'in/{i}', '--allow-shrink', '--allow-similar-class']; facts = dict(sha=sha(body), bytes=len(body), poison=body.startswith(b'POISON'))
    else: args = [target] if op == 'rollback' else []
    d = m
    if m == 'CI':
        d = f'in/ci{i}'; envs[d] = envs['CI']
        j = dict(rc=1, err='no key')
        with using['A']:
            for k in glob.glob('A/keys/release-*'):  # a killed rotation leaves keys that no root lists, and `join` refuses those
                if j['rc'] and ('lists no key' in j['err'] or j['err'] == 'no key'): j = cli('issuer', 'join', d, '--state', 's3://fleet/i', '--trust', 'A/trust.json', f'--key={k}')
        if j['rc']: rec('join', **j); return
    with using.setdefault(m, Use()): r = by_panel(d, op, c, args, flags, i, kill) if c in PANEL else cli('issuer', op.replace('halt', 'rollback'), d, c, *args, *flags, kill_after=kill)
    r['exit'] = r['rc']; r['rc'] *= r['rc'] != 3  # 3 is signed and saved, so every claim about an acknowledged release holds for it
    named = re.search(r'--undo ([\d,]+)', r['err']); named = named and [int(v) for v in named[1].split(',')]
    got = parsed(r); rec('decide', undo=undo, unheard=unheard, base=base, named=named, m=m, c=c, op=op, urgent=urgent, dry=dry, alone=alone, target=target, stage=stage, date=date, note=f'n{i}', got=got, **facts, **r)
    if got and r['rc'] == 0 and not dry:
        f.staged = 'rollout' in got; last[c] = got
        if f.staged and body: f.pending = body
        if alone and not got.get('unchanged'): unstored(m, got, r)
        if not got['retires']: f.versions.append(got['version'])
    if op == 'publish': os.remove(f'in/{i}')
    if m == 'CI': shutil.rmtree(d); shutil.rmtree(d + '.floor', ignore_errors=True)
    if named and not undo and f.r.random() < .6: decide(m, c, op, urgent=True, target=target, alone=alone, unheard=unheard, undo=named[f.r.random() < .3:] or named)
    elif (meant := re.search(r'--if-version ([\d,]+)\s*$', r['err'])) and r['rc'] == 1 and meant[1] != base: return again(base=meant[1], unheard=unheard)  # the load's files are meant as they are
    elif 'needs --unheard too' in r['err'] and urgent and not unheard: return again(base=base, unheard=True)
    elif ways := re.findall(r'(?m)^  \S+ issuer rollback .*', r['err']):
        insists = '--unheard' in f.r.choice(ways); return decide(m, c, op, urgent=insists, target=target, alone=alone, undo=undo, unheard=insists)
    elif 'with --urgent' in r['err'] and r['rc'] == 1 and not dry and f.r.random() < .5: decide(m, c, urgent=True)  # the operator does as the refusal says
    return r['rc']
def edit(m, c, **how):  # as a service does: read the class, and replace just that version
    path = f'in/got{next(serial)}'
    with using[m]: r = cli('issuer', 'get', m, c, path)
    v = r['rc'] == 0 and re.search(r'\d+', r['out'])[0]; rec('get', m=m, c=c, version=v and int(v), sha=v and sha(open(path, 'rb').read()), **r)
    if v: os.remove(path); time.sleep(random.choice([0, 0, .5, 2])); decide(m, c, base=v, **how)
def unstored(m, got, r):  # runbook 9
    c, v = got['class'], got['version']
    if r['exit'] == 0:
        for d in ('g0', 'g1', 'g2'): status(N[d])
        return
    x = f'in/carried{next(serial)}'
    with using[m]: e = cli('issuer', 'export', m, x + '.parcel', '--without-store')
    must('device', 'init', x, '--trust', 'first.trust'); i = cli('device', 'import', x, x + '.parcel'); g = parsed(cli('device', 'status', x, '--json'))
    rec('carried', m=m, c=c, version=v, shown=g['classes'].get(c), said=i['err'], **e)
    if e['rc'] == 0: d = random.choice(['g0', 'g2']); rec('import', d=d, src=m, old=False, **cli('device', 'import', d, x + '.parcel'))
    sh(f'rm -rf {x} {x}.floor {x}.parcel')
def publisher(r, loading):
    while loading.is_set():
      with hold:
        c = r.choices(list(FEEDS), [f.weight * (not A.only or f.c in A.only.split(',')) for f in FEEDS.values()])[0]; f, x = FEEDS[c], r.random(); urgent = r.random() < (.4 if c == 'rev' else .12)
        m = 'M' if c == 'maps' else r.choice(MACHINES + ['CI'] * A.bucket); kill = r.uniform(.005, .25) if 'pubkill' in FAULTS and r.random() < .08 else None
        kw = dict(urgent=urgent, kill=kill)
        if m in out and m != 'CI' and r.random() < .5: kw.update(urgent=True, alone=True)
        stage = lambda: r.sample([f'{r.choice([1, 20, 35, 50, 65, 80, 99])}%', 'group:p', 'group:q'], r.choice([1, 1, 2])); y = r.random()
        if f.staged and y < .25: decide(m, c, 'promote', stage=stage(), kill=kill)
        elif f.staged and y < .45: decide(m, c, 'promote', kill=kill)
        elif f.staged and y < .65: decide(m, c, 'halt', **kw)
        elif f.staged and y < .75 and f.pending: decide(m, c, body=f.pending, date=int(now() + r.choice([4, 15, 3600])), kill=kill)
        elif c not in PANEL and 'race' in FAULTS and r.random() < .04: decide(m, c, stage=stage() if y < A.rollouts else (), meanwhile=lambda: thread(lambda: decide('M' if m == 'M' else r.choice(MACHINES), c, urgent=True)).join(5))
        elif not kw['urgent'] and c not in PANEL and r.random() < A.rollouts: y = r.random(); decide(m, c, stage=stage() if y < .7 else (), date=int(now() + r.choice([2, 4, 8, 15, 3600])) if y > .45 else None, kill=kill)
        elif c not in PANEL and m != 'CI' and program(m) == BIN and r.random() < .25: edit(m, c, **kw)
        elif r.random() < A.undo and f.versions: decide(m, c, 'rollback', target=r.choice(f.versions[-r.choice([2, 4, 14]):]), **kw)
        elif x < .03 and f.past: decide(m, c, body=r.choice(f.past), **kw)
        elif x < .06 and 'retire' in FAULTS: decide(m, c, 'retire', **kw)
        elif x < .08 and c not in PANEL: decide(m, c, dry=True, urgent=urgent)
        elif x < .14 and A.twins and c not in POLICIES: decide(m, r.choice([c, TWINS.get(c, c)]), body=r.choice([b'', b'', b'x', b'deny 17\n']), **kw)
        elif x < .18 and c in TWINS and FEEDS[TWINS[c]].versions: decide(m, TWINS[c], *r.choice([('retire',), ('rollback',)]), target=r.choice(FEEDS[TWINS[c]].versions[-4:]), **kw)
        elif c in TWINS: body = f.next(); [decide(m, x, body=body, **kw) for x in r.sample([c, TWINS[c]], 2)]
        else: decide(m, c, **kw)
      time.sleep(r.expovariate(1 / A.pace))
def mistake(m):  # each must be refused, and the checker sees that the log never has it
    good = b''.join(FEEDS['rev'].rows); kind, c, body, flags, want = R.choice([('I4', 'rev', good + open('web.key', 'rb').read(), [], 1), ('I4', 'rev', gzip.compress(good + open('web.key', 'rb').read()), ['--allow-shrink'], 1), ('I4', 'rev', b' \n', [], 1),
        ('I4', 'crl', b'x\n', [], 1), ('I4', 'Dis', good, [], 1), ('I5', 'x' * 33, good, [], 2), ('I5', 'rev', good + b'x', ['--note', 'x' * 501], 1), ('C1', 'rev', good + b'x', ['--nonsense'], 2)][:None if not A.twins else 2])
    open('in/mistake', 'wb').write(body)
    if c == 'crl': c = 'dis'  # which is never retired
    with hold, using[m]: rec('mistake', m=m, kind=kind, c=c, want=want, **cli('issuer', 'publish', m, c, 'in/mistake', '--urgent', *flags))
def oversize(): rec('oversize', d='c2', frames=int(subprocess.check_output(f"nsenter -t {N['c2'].ns.pid} -n nft reset counter inet m c".split(), text=True).split('packets')[1].split()[0]))  # since the last look
def inspect(devices):  # once all agree
    def ask(n, port, method, path):
        h = http.client.HTTPConnection(n.ip, port, timeout=30); h.request(method, path); x = h.getresponse(); b = x.read(); h.close(); return dict(code=x.status, cache=x.getheader('cache-control'), bytes=len(b))
    for d in ('A', 'g2', 'c0', 'c2', 'i2', 'r0'): rec('probe', d=d, **next((x for i in range(4) if (x := ask(N[d], 7401, 'GET', '/ready'))['code'] == 200 or time.sleep(5)), dict(code=503)))
    n = R.choice(devices); rec('write', d=n.name, **ask(n, 7401, R.choice(['POST', 'PUT', 'DELETE']), R.choice(['/bundles/rev', '/status'])))
    for x in ('head', 'heartbeats'): rec('served', d='g1', name=x, **ask(N['g1'], 8080, 'GET', '/' + x))
    oversize()
    def having(words, places): return subprocess.run(['grep', '-RlsaF', '-f', '-', '--exclude-dir=payloads', *places], input=b'\n'.join(words), env=dict(ENV, LC_ALL='C'), stdout=subprocess.PIPE).stdout.decode().split()
    secrets = [json.load(open(k))['secret'] for k in ['root.key', 'maps.key', *glob.glob('A/keys/*.key')]]
    rec('leak', what='secret', found=having([x for k in secrets for x in (k.encode(), max(bytes.fromhex(k).split(b'\n'), key=len))], ['logs', 'www', 'parcel', 'log.jsonl', 'A/trust.json', 'g2', 'g2.floor', 's3']))
    rec('leak', what='address', found=having([n.ip.encode() + b':' for n in devices], [m + x for m in MACHINES for x in ('', '.floor')]) + glob.glob('[AB]/guests*'))
def refusals():  # as `mistake`, but once, since some are slow or need a quiet fleet
    def tar(path, **members):
        with tarfile.open(path, 'w:gz') as z:
            for name, text in members.items(): i = tarfile.TarInfo('/' + name); i.size = len(text); z.addfile(i, io.BytesIO(text.encode()))
    tar('in/delta', **{'patch.json': '{"data": [{"op": "upsert", "path": "/a", "value": 1}]}'}); tar('in/rootless', **{'data.json': '{"a": 1}', 'p.rego': 'package p\n'}); open('in/huge', 'wb').truncate(100_000_001); open('in/plain', 'wb').write(FEEDS['dis'].next()); loose = ['--urgent', '--allow-shrink']
    tries = [('I6', 'publish', 'A', 'dis', 'in/delta', *loose), ('H10', 'publish', 'A', 'dis', 'in/huge', *loose), ('K11', 'publish', 'M', 'rev', 'in/plain', *loose), ('K12', 'rotate', 'A', '--key', 'root.key', '--new-stamp-bits', 28), ('K9', 'revoke', 'A', '--dry-run')]
    tries += [('I6', 'publish', 'A', c, 'in/rootless', *loose) for c in POLICIES[:1]] + [('R11', 'publish', 'A', c, 'in/plain', '--allow-shrink', '--stage=5%', '--propose', 'in/staged') for c in PANEL[:1]] + [('K4', 'rotate', 'A')]
    def state(): return [(g['epoch'], {c['class']: c['version'] for c in g['classes']}) for m in 'AM' for g in [issuer_status(m)[1]]]
    for kind, *w in tries: before = state(); r = cli('issuer', *w); rec('refused', kind=kind, before=before, after=state(), **r)
def shows(n): return json.loads((get(n, '/status') or {}).get('body', '{}'))
def until(test, secs):
    end = now() + secs
    while not (x := test()) and now() < end: time.sleep(.1)
    return x
def ping(devices, why):  # in a quiet fleet, a small revocation, and when each device has it
    body, arrived = FEEDS['ping'].next(), {}; ns = [n for n in devices if n.name not in ('beam', 'j1', 'h2')]
    def has(n):
        with contextlib.suppress(OSError), open(f'{n.name}/active/ping', 'rb') as f: return f.read() == body
    if decide('A', 'ping', urgent=True, body=body) != 0: return
    t0 = now(); until(lambda: [arrived.setdefault(n.name, now() - t0) for n in ns if has(n)] and len(arrived) == len(ns), 70)
    for n in ns: rec('ping', d=n.name, t0=t0, why=why, took=arrived.get(n.name), problems=(slim(shows(n)) or {}).get('problems'))
def drills():  # after the last round; each is one promise's own story, on the fleet that the faults have left
    def fresh(name, link, **k): n = Node('nd' + name, 'device', [link] * bool(link), **k); upgraded.add(n.name); n.enrol(); n.start(); return n
    def versions(g): return {c: (s['state'], s['version']) for c, s in g.get('classes', {}).items()}
    def held(n): return sorted(os.listdir(f'{n.name}/active')) if os.path.isdir(f'{n.name}/active') else []
    def has_ping(n): return versions(shows(n)).get('ping', [0])[0] == 'current'
    def problems(n): return ' '.join((slim(shows(n)) or {}).get('problems', ()))
    wire, ca = 'udp://[::]:0?peer={g0}:7402', f'ca={HERE}/ca.pem'; web = 'https://10.9.0.1:8443/'
    def floor(n):
        until(lambda: has_ping(n), 20); n.stop(signal.SIGTERM); shutil.rmtree(n.name + '.floor'); n.cut(True); n.start(); g, files = shows(n), held(n); n.cut(False); t0 = now()
        rec('drill', what='floor', state=versions(g).get('ping'), files=files, took=until(lambda: has_ping(n) and now() - t0, 100) or None)
    def copied(n):
        rec('drill', what='dual', ok=bool(until(lambda: has_ping(n), 20))); n.stop(signal.SIGTERM); n.links = []; seen = [versions(parsed(cli('device', 'status', n.name, '--json')))]
        for x in (n.name, n.name + '.floor'): copy(x, x + '.new'); shutil.rmtree(x); os.rename(x + '.new', x)
        r = adopt(n); n.start(); rec('drill', what='adopt', rc=r['rc'], before=seen[0], after=versions(shows(n)), files=held(n))
        g, lines = shows(n), open(f'logs/{n.name}').read(); s = socket.socket(type=socket.SOCK_DGRAM); r = random.Random(1)
        for i in range(20000): s.sendto(r.randbytes(r.choice([8, 90, 300, 1200])), (n.ip, 7500)); i % 100 or time.sleep(.01)
        h = shows(n); rec('drill', what='junk', checks=h['counters']['signature_checks'] - g['counters']['signature_checks'], logged=open(f'logs/{n.name}').read()[len(lines):], heard=sum(t['received_frames'] for t in h['transports']), before=versions(g), after=versions(h))
        n.stop(signal.SIGTERM); os.makedirs('etc'); open('etc/c.toml', 'w').write(f'data = "../{n.name}"\n'); a, b = (parsed(cli('device', 'status', '--json', '--config', 'etc/c.toml', *x)) for x in ([], ['g2']))
        rec('drill', what='config', relative=a and a['daemon'], overridden=b and b['daemon'])
        body = open(p := f'{n.name}/format', 'rb').read().split(b'\n', 1)[1]; open(p, 'wb').write(newer := b'driftcast-store 99 %s\n%s' % (sha(b'99\n' + body).encode(), body))
        rec('drill', what='newer', rcs=[cli('device', *w, kill_after=10)['rc'] for w in (('run', n.name, '--trust', 'A/trust.json'), ('init', n.name, '--trust', 'A/trust.json'), ('import', n.name, 'parcel'))], kept=open(p, 'rb').read() == newer)
    def absent(n):
        def up(): return [t['up'] for t in shows(n)['transports'] if 'ff02' in t['name']]
        time.sleep(2); before = up(); n.inside('ip link add late type veth peer name other; ip link set other up; ip link set late up'); rec('drill', what='absent', before=before, after=until(lambda: up() == [True], 30))
    def mirror(n, words): until(lambda: words in problems(n), 20); rec('drill', what='mirror', words=words, said=problems(n), files=held(n))
    def battery(n): until(lambda: has_ping(n), 30); time.sleep(10); rec('drill', what='battery', has=has_ping(n), bytes=sum(t['received_bytes'] for t in shows(n)['transports'] if 'ff02' not in t['name']), stored=sum(map(os.path.getsize, glob.glob(f'{n.name}/cache/*.payload'))))
    def second(n): t0 = now(); rec('drill', what='peers', took=until(lambda: has_ping(n) and now() - t0, 30) or None)
    one = dict(classes=['ping']); jobs = [(floor, fresh('floor', wire, **one)), (copied, fresh('copy', wire, **one)), (absent, fresh('absent', 'multicast://[ff02::7400]:7400?interface=late')), (battery, fresh('battery', wire, flags=['--battery'], **one))]
    jobs += [(second, fresh('peers', 'udp://0.0.0.0:0?peer=10.9.0.1:7499&peer={g0}:7402', **one))]
    if not A.no_web: jobs += [(mirror, fresh('cert', web + 'm'), 'invalid peer certificate'), (mirror, fresh('moved', f'{web}moved?{ca}'), 'redirect'), (mirror, fresh('none', f'{web}none?{ca}'), '404')]
    ts = [thread(*j) for j in jobs]; [t.join() for t in ts[1:]]
    before = bill(N['i1']); decide('A', 'bulk', body=R.randbytes(200000)); time.sleep(5); rec('drill', what='own', bytes=bill(N['i1']) - before, has=versions(shows(N['i2'])).get('bulk'))
    rec('drill', what='confirm', got=shows(N['i0'])['classes']['ping'])
    n = N['c2']; ts[0].join(); date = int(now() + 8); decide('A', 'ping', date=date)
    def state(): return (shows(n)['classes']['ping'].get('rollout') or {}).get('state')
    if until(lambda: state() == 'scheduled', 5): time.sleep(1); n.cut(True); rec('drill', what='date', late=until(lambda: state() == 'active' and now() - date, 30) or None); n.cut(False)
    time.sleep(max(0, date + 3 - now())); fault('term', N['g2'], R); time.sleep(3); ping([N[x] for x in GUESTS], 'restart'); refusals()
    for _, n, *_ in jobs: n.p.poll() is None and n.stop(signal.SIGTERM)
    for m in MACHINES + ['M']: issuer_log(m)
def issuer_status(m, final=False):
    with using[m]: r = cli('issuer', 'status', m, '--json')
    got = parsed(r); rec('istatus', m=m, got=got, final=final, **r); return r['rc'], got
def issuer_log(m):
    with using[m]: r = cli('issuer', 'log', m, '--json')
    lines = [json.loads(l) for l in r.pop('out').splitlines()]; rec('ilog', m=m, lines=[{k: l[k] for k in ('class', 'version', 'sha256', 'issued_unix_ms', 'urgent', 'resigned', 'retires', 'rollout', 'note', 'kind', 'proof') if k in l} for l in lines], **r)
def audit(m):
    with using[m]: e = cli('issuer', 'log', m, '--export', 'log.jsonl')
    lines = open('log.jsonl').readlines(); i = R.choice([i for i, l in enumerate(lines[:-8]) if '"n' in l and i] or [None])
    for lie, text in [(None, lines)] + [('removed', lines[:i or 0] + lines[(i or 0) + 1:])] * (bool(i) and m != 'M'):
        open('audit.jsonl', 'w').writelines(text); r = cli('audit', 'audit.jsonl', '--json', '--trust', R.choice(['first.trust', 'A/trust.json']), *['--parcel', 'parcel'] * (m != 'M')); g = parsed(r) or {}
        rec('audit', m=m, lie=lie, export_rc=e['rc'], faults=g.get('faults'), remarks=g.get('remarks'), lines=[(l.get('class'), l.get('version'), l.get('proof')) for l in g.get('lines', ())], **r)
        if bool(r['rc']) != bool(lie): x = f'audit-{m}-{int(now())}-{lie}'; shutil.copy('audit.jsonl', x); shutil.copy('log.jsonl', x + '.whole'); shutil.copy('parcel', x + '.parcel')

# ---- readers
def status(n, final=False, age=None):
    r = cli('device', 'status', n.name, '--json', *(['--max-age', age] if age else [])); got = parsed(r)
    rec('status', d=n.name, via='cli', got=slim(got), max_age=age, final=final, **r); return got
def slim(g): return g and dict({k: g.get(k) for k in ('daemon', 'epoch', 'clock', 'has_floor', 'classes', 'hooks', 'storage_trouble', 'storage_used_bytes', 'heartbeat_age_s', 'first_stage', 'floor_trouble', 'opa_faults', 'refused_reload', 'groups', 'faults')}, problems=[t['problem'] for t in g.get('transports') or () if t.get('problem')], counters={k: v for k, v in (g.get('counters') or {}).items() if k in ('unmade_checkpoints', 'damaged_files', 'storage_errors', 'failed_solves', 'signature_checks')})
def size(d):
    total, seen = 0, set()
    for top in (d, d + '.floor'):
        for base, _, names in os.walk(top + '/'):
            for x in names:
                try: st = os.lstat(f'{base}/{x}')
                except OSError: continue
                if st.st_ino not in seen: seen.add(st.st_ino); total += st.st_size
    return total
def files(n):
    seen = {}
    while not n.gone:
        for c in CLASSES:
            t0 = now()
            try:
                with open(f'{n.name}/active/{c}', 'rb') as f:
                    st = os.fstat(f.fileno()); key = (st.st_ino, st.st_mtime_ns, st.st_ctime_ns)
                    if seen.get(c) == key: continue
                    h = sha(f.read())
            except OSError: key = h = None
            if seen.get(c, 0) != key: seen[c] = key; rec('file', d=n.name, c=c, sha=h, t0=t0, t1=now())
        time.sleep(.3 if A.many else .15)
def bundle(n, c, headers, timeout=8):
    r = get(n, f'/bundles/{c}', headers, timeout)
    if r:
        b = r.pop('body'); h = None
        if r['code'] == 200: h = sha(b if sha(b) == r['etag'] else gzip.decompress(b))
        rec('bundle', d=n.name, c=c, sha=h, asked=headers.get('If-None-Match', '').strip('"'), wait='Prefer' in headers, **r)
    return r
def bill(n): return int(subprocess.check_output(['nsenter', '-t', str(n.ns.pid), '-n', 'nft', 'list', 'counter', 'inet', 'b', 'c'], text=True).split('bytes')[1].split()[0])
def reader(n):
    r = random.Random(n.name)
    while not n.gone:
        x = r.random()
        if x < .2: status(n, age=r.choice([None, 5, 30, 3600]))
        elif x < .7 and n.p:
            g = get(n, '/status')
            if g and g['code'] == 200: rec('status', d=n.name, via='api', got=slim(json.loads(g['body'])), t0=g['t0'], t1=g['t1'], rc=0)
        elif x < .8 and n.p:
            g = get(n, '/metrics')
            if g and g['code'] == 200: rec('metrics', d=n.name, t0=g['t0'], t1=g['t1'], got={l.split()[0][10:]: float(l.split()[1]) for l in g['body'].decode().splitlines() if l.startswith(('driftcast_bundle_', 'driftcast_hook', 'driftcast_fault'))})
        elif x < .9 and n.p: bundle(n, r.choice([c for c in CLASSES if c != 'big' or r.random() < .1]), {})
        else:
            rec('size', d=n.name, bytes=min(size(n.name), size(n.name)))
            if n.budget and not n.gone: rec('bill', d=n.name, bytes=bill(n))
            if n.name == 'c2': oversize()
            with contextlib.suppress(OSError, TypeError):
                if '--memory-mb=32' in n.flags and n.p: rec('memory', d=n.name, bytes=1024 * int(re.search(r'RssAnon:\s*(\d+)', open(f'/proc/{n.p.pid}/status').read())[1]))
        time.sleep(.6)
def poller(n, c):
    tag = None
    while not n.gone:
        r = bundle(n, c, {'Prefer': 'wait=10', **({'If-None-Match': f'"{tag}"'} if tag else {})}, 20)
        if r and r['code'] == 200: tag = r['etag']
        elif not r or r['code'] != 304: time.sleep(.5)
def opa(n):
    json.dump(dict(services=dict(d=dict(url=f'http://{n.ip}:7401')), bundles={c: dict(service='d', resource=f'bundles/{c}', polling=dict(long_polling_timeout_seconds=60, min_delay_seconds=1, max_delay_seconds=2)) for c in POLICIES}), open(f'{n.name}.opa.json', 'w'))
    n.opa = subprocess.Popen(f'nsenter -t {n.ns.pid} -n opa run --server --addr {n.ip}:8181 --config-file {n.name}.opa.json --skip-version-check --log-level error'.split(), env=dict(ENV, GOMAXPROCS='1'), stderr=open(f'{n.name}.opa.log', 'a')); procs.append(n.opa)
def ask_opa(n):
    while not n.gone:
        for c in POLICIES:
            t0, h = now(), http.client.HTTPConnection(n.ip, 8181, timeout=5)
            try: h.request('GET', f'/v1/data/{c}'); g = json.load(h.getresponse()).get('result') or {}; rec('opa', d=n.name, c=c, t0=t0, t1=now(), sha=marks.get(g.get('mark'), g.get('mark')), whole=g.get('mark') == g.get('p', {}).get('mark'))
            except (OSError, http.client.HTTPException): pass
            h.close()
        time.sleep(.5)
def watch(n):
    if A.opa and n.name in OPAS: opa(n); thread(ask_opa, n)
    thread(files, n); thread(reader, n)
def coverage(final=False, **more):  # what g2 says of its guests, and then what they say of themselves
    if final: r = cli('fleet', 'report', '--json', '--from', f"http://{N['g2'].ip}:7401", '--trust', 'A/trust.json'); g = parsed(r)
    else: r = get(N['g2'], '/coverage'); g = r and r['code'] == 200 and json.loads(r.pop('body'))
    if not g: return
    rows = [dict(c=x['class'], version=x['version'], newest=x.get('is_newest'), since=x.get('age_s') if final else None, **{k: y.get(k) for k in ('current', 'behind', 'rejected', 'unknown', 'staged', 'age_s')}) for x in g['releases'] if x['guests'] for y in [x['guests'] if final else x['guests'][-1]]]
    truth = {d: (s := get(N[d], '/status', timeout=2)) and s['code'] == 200 and slim(json.loads(s['body'])) for d in GUESTS}
    rec('coverage', d='g2', final=final, rows=rows, truth=truth, **r, **more); return rows
def counter():
    while True: coverage(); time.sleep(2)
def varint(f):
    n = shift = 0
    while (b := f.read(1)[0]) & 128: n |= (b & 127) << shift; shift += 7
    return n | b << shift
def head():  # by docs/transports.md
    f = io.BytesIO(open('www/m/head', 'rb').read()); assert f.read(16) == b'driftcast head\n\1'; f.read(8); ids = {hashlib.sha256(b'driftcast class\0' + c.encode()).digest()[:4]: c for c in CLASSES}
    names = [f'{f.read(4).hex()}-{(i + 2) << 40}' for i in range(varint(f))]; tops = {'': len(names)}
    for _ in range(varint(f)):
        c, v = ids[f.read(4)], varint(f); f.read(1)[0] and varint(f); names.append(f'{f.read(4).hex()}-{v}'); varint(f); tops[c] = max(v, tops.get(c, 0))
    return tops, names
def mirror():
    last = None
    while True:
        try: tops, names = head(); got = dict(tops=tops, missing=[x for x in names if not os.path.exists('www/m/statements/' + x)])
        except FileNotFoundError: got = last and dict(tops=None, missing=[])
        except (AssertionError, IndexError, KeyError): got = dict(tops=None, missing=[])
        if got != last: last = got; rec('head', d='mirror', **got)
        time.sleep(.1)
def web():
    global nginx
    if not os.path.exists('www'):
        os.mkdir('www'); sh('K="-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 30"; exec 2>/dev/null; openssl req -x509 $K -keyout ca.key -out ca.pem -subj /CN=ca; openssl req -x509 $K -keyout web.key -out web.pem -subj /CN=web -CA ca.pem -CAkey ca.key -addext subjectAltName=IP:10.9.0.1 -addext basicConstraints=CA:FALSE')
        open('nginx.conf', 'w').write(f"daemon off; master_process off; user root; pid nginx.pid; events {{}} http {{ access_log off; {' '.join(x + '_temp_path in;' for x in 'client_body proxy fastcgi uwsgi scgi'.split())} server {{ listen 10.9.0.1:8443 ssl; ssl_certificate web.pem; ssl_certificate_key web.key; root www; location /moved/ {{ return 302 https://10.9.0.1:8443/m/head; }} location /live/ {{ proxy_pass http://{N['g1'].ip}:8080/; proxy_read_timeout 700; proxy_buffering off; }} }} }}")
    if A.no_web: return
    nginx = subprocess.Popen(['nginx', '-p', HERE, '-c', 'nginx.conf', '-e', 'nginx.log']); procs.append(nginx)
open('hook', 'w').write(f'''#!/bin/sh
unset LD_PRELOAD
[ "$(pwd -P)" = {HERE} ] && case $DRIFTCAST_FILE in /*/active/$DRIFTCAST_CLASS) ;; *) false ;; esac || echo "$1 $(pwd -P) $DRIFTCAST_FILE" >>{HERE}/astray.txt
echo "$1 $$ begin $(date +%s.%N) $DRIFTCAST_CLASS $DRIFTCAST_VERSION ${{DRIFTCAST_SHA256:--}} ${{DRIFTCAST_RETIRED:-0}}" >>{HERE}/hooks.txt
sleep 0.$(($$ % 4))
[ $(($$ % 13)) = 0 ] && how=fail || how=end
echo "$1 $$ $how $(date +%s.%N) $DRIFTCAST_CLASS $DRIFTCAST_VERSION ${{DRIFTCAST_SHA256:--}} ${{DRIFTCAST_RETIRED:-0}}" >>{HERE}/hooks.txt
[ $how = end ]
'''); open('vet', 'w').write('#!/bin/sh\nsleep 0.2; [ "$(head -c 6)" != POISON ]\n'); os.chmod('hook', 0o755); os.chmod('vet', 0o755); open('hooks.txt', 'w'); hooks = open('hooks.txt')
def drain_hooks():
    rec('astray', found=open('astray.txt').readlines()[:3] if os.path.exists('astray.txt') else [])
    for l in hooks: d, pid, how, t, c, v, h, retired = l.split(); rec('hook', d=d, pid=pid, how=how, at=float(t), c=c, version=int(v), sha=h, retired=retired == '1')

# ---- the bucket, with a way to it for each machine
slow = {}
def carry(a, b, m):
    try:
        while x := a.recv(1 << 16): time.sleep(slow.get(m, 0)); b.sendall(x)
    except OSError: pass
    for s in (a, b):
        conns[m].discard(s)
        try: s.shutdown(2)
        except OSError: pass
conns = {}
def proxy(m, port):
    server = socket.create_server(('10.9.0.1', port), backlog=128); conns[m] = set()
    envs[m] = {'AWS_ENDPOINT_URL': f'http://10.9.0.1:{port}', 'AWS_ACCESS_KEY_ID': 'test', 'AWS_SECRET_ACCESS_KEY': 'only-for-tests', 'AWS_REGION': 'us-east-1'}
    def serve():
        while True:
            c = server.accept()[0]
            try: assert m not in out; s = socket.create_connection(('127.0.0.1', S3))
            except (AssertionError, OSError): c.close(); continue
            for x in (c, s): x.setsockopt(6, socket.TCP_NODELAY, 1)
            conns[m].add(c); thread(carry, c, s, m); thread(carry, s, c, m)
    thread(serve)
litter = []
def weed():
    global S3
    os.mkdir('s3'); json.dump({'identities': [{'name': 'i', 'credentials': [{'accessKey': 'test', 'secretKey': 'only-for-tests'}], 'actions': ['Admin', 'Read', 'Write', 'List']}, {'name': 'anonymous', 'actions': ['Read', 'List', 'Write']}]}, open('s3/s3.json', 'w')); flags = []
    while glob.glob(f'/tmp/seaweedfs-*-{(p := random.randrange(2400, 3000))}?.sock'): pass
    for i, s in enumerate(('master', 'volume', 'filer', 's3')): S3 = p * 10 + 2 * i; flags += [f'-{s}.port={S3}', f'-{s}.port.grpc={S3 + 1}']; litter.append(f'/tmp/seaweedfs-{s}-grpc-{S3 + 1}.sock')
    procs.append(subprocess.Popen([sys.executable, MOCK, str(S3)] if A.mock_s3 else ['weed', '-logtostderr', 'server', '-dir=.', '-s3', '-s3.config=s3.json', '-master.telemetry=false', '-s3.port.iceberg=0', '-volume.minFreeSpace=0', '-volume.max=100', '-master.volumeSizeLimitMB=64', '-filer.localSocket=filer.sock', '-s3.localSocket=s3.sock', '-ip=127.0.0.1', '-ip.bind=127.0.0.1', *flags], cwd='s3', env=dict(ENV, GOMAXPROCS='2'), stdout=open('weed.log', 'a'), stderr=subprocess.STDOUT))
    for i, m in enumerate(('A', 'B', 'CI', 'readers')): proxy(m, 8400 + i)
    for i in range(200):
        if cli('issuer', 'init', f'in/ready{i}', '--stamp-bits', 1, '--state', f's3://fleet/ready{i}', who='A')['rc'] == 0: return
        time.sleep(.3)

# ---- faults
DISKS = {}
def own_disk(name, mb):  # a small file system for one machine, which can be filled
    os.mkdir(f'disk-{name}'); sh(f'truncate -s {mb}M disk-{name}.img; mkfs.ext4 -q -m0 -b4096 disk-{name}.img'); DISKS[name] = f'disk-{name}'; mount(name)
    for x in (name, name + '.floor'): os.mkdir(f'disk-{name}/{x}'); os.symlink(f'disk-{name}/{x}', x)
def mount(name): sh(f'mount -o loop,data=writeback,noauto_da_alloc,commit=600,noatime disk-{name}.img disk-{name}')
def power(n):  # everything on the machine stops at once, and ext4 drops all that was not synced
    fd = os.open(DISKS[n.name], os.O_RDONLY); assert os.path.ismount(DISKS[n.name]) and os.major(os.fstat(fd).st_dev) == 7  # only ever this script's own image
    if n.kind == 'issuer': using[n.name].alone = True
    for p in [n.p] + running.get(n.name, []): p.asked = True; p.send_signal(signal.SIGSTOP)
    fcntl.ioctl(fd, 0x8004587D, struct.pack('I', 2)); os.close(fd)
    for p in running.get(n.name, []): p.kill()
    n.stop(signal.SIGKILL)
    if n.kind == 'issuer': using[n.name].alone = False; using[n.name].take()
    while subprocess.run(['umount', DISKS[n.name]], stderr=subprocess.DEVNULL).returncode: time.sleep(.1)
    mount(n.name)
    if n.kind == 'issuer': using[n.name].give()
    n.start()
def upgrade(names):
    ns = [N[x] for x in names]; t0 = now(); [n.busy.acquire() for n in ns]; users = [using[x] for x in names + ['CI'] * ('A' in names) if x in using]; [u.take() for u in users]
    for n in ns: rec('fault', kind='upgrade', d=n.name, c=None); n.stop(random.choice([signal.SIGTERM, signal.SIGKILL]))
    upgraded.update(names); [u.give() for u in users]
    for n in ns: n.start(); rec('healed', kind='upgrade', d=n.name, c=None, t0=t0); n.busy.release()
def rotate(*more, op='rotate', kill=None):
    with using['A']:
        r = cli('issuer', op, 'A', '--key', 'root.key', *more, kill_after=kill); rec('rotate', op=op, **r)
        for k in glob.glob('A/keys/*.key') if A.bucket else ():
            if not os.path.exists(to := 'B/keys/' + os.path.basename(k)): shutil.copy(k, 'B.key'); os.rename('B.key', to)
    if r['rc'] == 0 and 'A' in N and 'A' not in DISKS: backup(N['A'])
def backup(n):  # a snapshot: the daemon stands still, and no command runs
    rec('backup', d=n.name)
    if n.kind == 'issuer': using[n.name].take()
    n.p.send_signal(signal.SIGSTOP); copy(n.name, n.name + '.bak'); copy(n.name + '.floor', n.name + '.floor.bak'); n.p.send_signal(signal.SIGCONT)
    if n.kind == 'issuer': using[n.name].give()
def flip(path, r):
    try:
        with open(path, 'r+b') as f: i = r.randrange(os.fstat(f.fileno()).st_size); f.seek(i); b = f.read(1); f.seek(i); f.write(bytes([b[0] ^ 0x55]))
    except (OSError, ValueError, IndexError): pass
def reload(n, r, mend=False):  # links and hooks on any machine; classes and groups on r0 and r1; and one in four must be refused whole
    said = lambda: [l for l in open(f'logs/{n.name}', errors='replace') if 'settings are reloaded' in l or 'keeps its old settings' in l]; before, old, t0, bad = len(said()), (n.links, n.classes, n.groups, getattr(n, 'word', '')), now(), r.random() < .25 and not mend
    twin = {'100Mbit': '90Mbit', '90Mbit': '100Mbit', '20Mbit': '19Mbit', '19Mbit': '20Mbit', 'poll=2s': 'poll=3s', 'poll=3s': 'poll=2s', 'confirm=15m': 'confirm=14m', 'confirm=14m': 'confirm=15m'}
    if r.random() < .7: n.links = [re.sub('|'.join(twin), lambda m: twin[m[0]], l) for l in r.sample(n.links, len(n.links))]
    if r.random() < .3: n.word = r.choice(['', ' a', ' b'])
    if n.name[0] == 'r': n.classes = r.choice([None, HOOKED + ['bans', 'ping'] + r.sample([c for c in CLASSES if c not in HOOKED + ['bans', 'ping']], len(CLASSES) // 2)]); n.groups = r.choice(['', 'p', 'q', 'pq'])
    if bad and r.random() < .5: n.links = n.links + ['udp://0.0.0.0:7600?mtu=5']; n.configure()
    else: n.configure('nonsense = 1\n' * bad)
    n.p.send_signal(signal.SIGHUP)
    while len(said()) == before and now() < t0 + 60: time.sleep(.1)
    if bad: n.links, n.classes, n.groups, n.word = old; n.configure()
    n.flags = [f for f in n.flags if not f.startswith('--group')] + [f'--group={g}' for g in n.groups]; time.sleep(.5); g = get(n, '/status')
    rec('reload', d=n.name, t0=t0, bad=bad, said=said()[before:], classes=n.classes, groups=list(n.groups), shown=g and g['code'] == 200 and [json.loads(g['body']).get('refused_reload')])
    if bad and n.kind == 'issuer': rec('refusal', m=n.name, earlier=program(n.name) != BIN, rc=issuer_status(n.name)[0]); reload(n, r, True)  # runbook 11
def outage(who, on):
    if not on: out.difference_update(who)
    rec('outage', who=who, on=on)
    if on: out.update(who)
    for x in [x for m in who for x in conns[m].copy() if on]:
        try: x.shutdown(2)
        except OSError: pass
def s3(method, path, body=None):
    h = http.client.HTTPConnection('127.0.0.1', S3, timeout=30); h.request(method, '/fleet' + path, body); x = h.getresponse(); b = x.read(); h.close(); assert x.status < 300, (method, path, b); return b
def keys():
    found = []
    while page := re.findall('<Key>(.*?)</Key>', s3('GET', '?list-type=2&prefix=i/' + (f'&start-after={found[-1]}' if found else '')).decode()):
        found += page
        if len(page) < 1000: break
    return [k for k in found if k[-1] != '/']
def forget(kind, r):  # a revocation of `dis` goes out, and then a routine release by a machine that cannot know of it
    a, m = N['A'], 'B' if kind == 'split' else 'A'; u = v = None
    def image(x, y):
        a.stop(signal.SIGTERM)
        while subprocess.run(['umount', DISKS['A']], stderr=subprocess.DEVNULL).returncode: time.sleep(.1)
        sh(f'cp --sparse=always {x} {y}'); mount('A')
    if kind == 'split':
        if not N['B'].busy.acquire(timeout=10): return
        hold.take(); N['B'].cut(True); outage(['A'], True)  # a runner that joined by A's trust file would tell the bucket
        if decide('A', 'dis', urgent=True, alone=True) == 0: u = last['dis']; time.sleep(2)
    else:  # the other jobs wait, so that only `dis` is forgotten
        hold.take(); using['A'].take(); image('disk-A.img', 'snapshot.img'); t0 = now(); using['A'].give(); a.start()
        if decide('A', 'dis', urgent=True) == 0: u = last['dis']; time.sleep(4)
        issuer_log('A'); using['A'].take(); image('snapshot.img', 'disk-A.img'); rec('set back', t0=t0, loses='A'); using['A'].give(); hold.give()
    if decide(m, 'dis') == 0: v = last['dis']
    if kind == 'split': hold.give(); N['B'].cut(False); N['B'].busy.release(); time.sleep(5); outage(['A'], False)
    else: r.random() < .4 and 'rotate' in FAULTS and rotate(); a.start()
    t0 = now(); time.sleep(4); named = False
    while u and v and not named and now() < t0 + 70: rc, g = issuer_status('A'); named = rc and any(c['class'] == 'dis' and (c['conflict'] or c['suspected_theft']) for c in (g or {}).get('classes', ())); time.sleep(1)
    if u and v: rec('forgotten', kind=kind, urgent=u, routine=v, t0=t0, named=bool(named))
    decide('A', 'dis', urgent=True); return u and v
def crossed(r, halts=None, overhears=None):  # runbook 9: A loses the bucket, and B publishes and revokes in `dis`, which A's daemon may overhear. Then A revokes. Or B is idle, and A halts its rollout
    if not N['B'].busy.acquire(timeout=10): return
    halts = (r.random() < .35 if halts is None else halts) and decide('A', 'dis', stage=['50%']) == 0; outage(['A'], True); time.sleep(.5)
    made = [last['dis'] for urgent in (False, True) if not halts and decide('B', 'dis', urgent=urgent) == 0]; overhears = r.random() < .67 if overhears is None else overhears
    if overhears and made: until(lambda: f"dis: version {made[-1]['version']} is announced" in open('logs/A', errors='replace').read(), 30); time.sleep(2)
    u = decide('A', 'dis', 'halt' if halts else 'publish', urgent=True, alone=True, unheard=halts) == 0 and last['dis']; time.sleep(3); outage(['A'], False); t0 = now()
    if u and made and made[-1]['urgent']:
        named = alarm('AB', 'conflict'); back = cli('issuer', 'rollback', 'B', 'dis', made[-1]['version'], '--urgent', '--dry-run', '--unheard', '--undo', u['version'])
        rec('crossed', first=made[-1], second=u, since=t0, named=named, **back)
    decide('A', 'dis', urgent=True); N['B'].busy.release(); return u and (halts or made and made[-1]['urgent'])
def outages(r):  # the short form's: each is played until no command of it is refused, while neither machine has another fault
    for kind, play in [('crossed', lambda: crossed(r, False, True)), ('crossed', lambda: crossed(r, True)), ('split', lambda: forget('split', r))]:
        rec('fault', kind=kind, d='A', c=None); t0 = now(); assert any(play() for _ in range(5)), kind; rec('healed', kind=kind, d='A', c=None, t0=t0)
def alarm(machines, key):
    t0 = now()
    while now() < t0 + 70:
        for m in machines:
            rc, g = issuer_status(m)
            if rc and any(c['class'] == 'dis' and c[key] for c in (g or {}).get('classes', ())): return True
        time.sleep(1)
    return False
def rival(r):  # the issuer and the delegate both sign `dis`; one revokes, and the other is cut off and publishes a routine release
    if not N['M'].busy.acquire(timeout=10): return
    x, y = r.sample('AM', 2); decide(y, 'dis', urgent=True); time.sleep(3); N[y].cut(True); u = decide(x, 'dis', urgent=True) == 0 and last['dis']; time.sleep(2); v = decide(y, 'dis') == 0 and last['dis']
    if r.random() < .3 and 'rotate' in FAULTS: rotate()
    N[y].cut(False); t0 = now(); time.sleep(4)
    if u and v: rec('forgotten', kind='rival', urgent=u, routine=v, t0=t0, named=alarm('AM', 'conflict'))
    for m in 'MA': decide(m, 'dis', urgent=True); time.sleep(2)
    N['M'].busy.release()
def theft(r):  # a copy of the keys signs `dis`, and a parcel takes that to a gateway; then runbook 4
    t = f'in/thief{next(serial)}'; open(t + '.in', 'wb').write(FEEDS['dis'].next())
    with using['A']: any(cli('issuer', 'join', t, '--trust', 'A/trust.json', f'--key={k}')['rc'] == 0 for k in glob.glob('A/keys/release-*'))
    if not (got := parsed(cli('issuer', 'publish', t, 'dis', t + '.in', '--urgent', '--json'))): return  # a killed rotation can leave it a key that signs nothing
    rec('stolen', got=got); e = cli('issuer', 'export', t, t + '.parcel'); g = r.choice(['g0', 'g2']); t0 = now()
    lacks = re.search('the file lacks (.*), whose newest releases this issuer has lost', e['err'])  # a thief has only the class that it signed
    assert os.path.exists(t + '.parcel') and (e['rc'] == 0 or e['rc'] == 1 and lacks and not re.search(r'\bdis\b', lacks[1])), e
    if cli('device', 'import', g, t + '.parcel')['rc'] == 0 and (status(N[g]) or {'classes': {}})['classes'].get('dis', {}).get('version') == got['version']: rec('theft', d=g, t0=t0, named=alarm('A', 'suspected_theft'))
    time.sleep(r.uniform(0, 5)); rotate(*['--overrule'] * (r.random() < .5), op='revoke'); time.sleep(3); decide('A', 'dis', urgent=True)
hold = Use()
def fault(kind, n, r):
    wait = lambda most=8: time.sleep(r.uniform(0, most)); c = r.choice(list(CLASSES))
    rec('fault', kind=kind, d=n.name, c=c); t0 = now()
    if 'trust' in FAULTS and kind in ('kill', 'term', 'reload', 'power', 'nodata', 'floor', 'full') and r.random() < .5:  # the fleet's management hands out the newest trust file
        with using['A'], contextlib.suppress(OSError): shutil.copy('A/trust.json', n.name + '.trust.new'); os.rename(n.name + '.trust.new', n.name + '.trust'); rec('trusted', d=n.name)
    if kind in ('kill', 'ikill', 'term'): n.stop(signal.SIGTERM if kind == 'term' else signal.SIGKILL); wait(r.choice([.1, 8])); n.start()
    elif kind in ('pause', 'ipause'): n.p.send_signal(signal.SIGSTOP); wait(); n.p.send_signal(signal.SIGCONT)
    elif kind in ('cut', 'icut'): n.cut(True); wait(20); n.cut(False)
    elif kind == 'move': n.move(r.choice([None, 0, 1, 2])); wait(12); n.move(n.home)
    elif kind in ('restore', 'irestore', 'both'):
        if not os.path.exists(n.name + '.bak') or r.random() < .3: backup(n); wait()
        if n.kind == 'issuer': using[n.name].take()
        n.stop(signal.SIGKILL); copy(n.name + '.bak', n.name + '.new')
        if n.kind == 'issuer': sh(f'cp -an {n.name}/keys/. {n.name}.new/keys/ || true')
        os.rename(n.name, n.name + '.old'); os.rename(n.name + '.new', n.name); shutil.rmtree(n.name + '.old', ignore_errors=True)
        if n.kind == 'issuer': using[n.name].give()
        if kind == 'both': copy(n.name + '.floor.bak', n.name + '.floor')
        n.start()
    elif kind == 'floor': n.stop(signal.SIGKILL); shutil.rmtree(n.name + '.floor'); n.start()
    elif kind == 'adopt':  # to another disk, by docs/storage.md
        n.stop(signal.SIGTERM)
        for x in (n.name, n.name + '.floor'): copy(x, x + '.new'); os.rename(x, x + '.old'); os.rename(x + '.new', x); shutil.rmtree(x + '.old')
        rec('adopt', d=n.name, **adopt(n)); n.start()
    elif kind == 'nodata': n.stop(signal.SIGKILL); shutil.rmtree(n.name, ignore_errors=True); n.start()
    elif kind == 'clock':
        clock(n.name, r.choice([5, 90, 7200, 172800]) * r.choice([1, -1])); wait(10)
        if r.random() < .3: n.stop(signal.SIGKILL); wait(1); n.start(); wait()
        clock(n.name, 0); time.sleep(2)
    elif kind in ('reload', 'ireload'): reload(n, r)
    elif kind == 'rival': rival(r)
    elif kind == 'theft': theft(r)
    elif kind == 'crossed': crossed(r)
    elif kind == 'opakill': n.opa.kill(); n.opa.wait(); wait(4); opa(n); time.sleep(1)
    elif kind in ('split', 'snapshot'): forget(kind, r)
    elif kind in ('islow', 'ifast'):  # S3 refuses a request that is 15 minutes off
        clock(n.name, r.choice([5, 90, 600] + [7200, 172800] * (not A.bucket or n.name == 'M')) * (1 if kind == 'ifast' else -1)); wait(10)
        if r.random() < .4: n.stop(signal.SIGKILL); n.start(); wait()
        clock(n.name, 0); time.sleep(2)
    elif kind == 'brestore':  # the jobs go on, and the operator follows runbook 10 a moment later
        everyone = ['A', 'B', 'CI']; outage(everyone, True); time.sleep(1); saved = {k: s3('GET', '/' + k) for k in keys()}; copied = now(); outage(everyone, False); time.sleep(3); wait(10); outage(everyone, True); time.sleep(1)
        [s3('DELETE', '/' + k) for k in keys() if k not in saved]; [s3('PUT', '/' + k, b) for k, b in saved.items()]; rec('set back', t0=copied, loses='CI'); outage(everyone, False); wait(4)
        [issuer_status(m) for m in MACHINES]; [decide(r.choice(MACHINES), x, urgent=True) for x in CLASSES if x != 'maps']
    elif kind == 'web':
        if r.random() < .5: nginx.kill(); nginx.wait(); wait(); web()
        else: nginx.send_signal(signal.SIGSTOP); wait(); nginx.send_signal(signal.SIGCONT)
    elif kind == 'mdelete':
        x = r.choice([f'www/m/statements/{r.choice(head()[1][head()[0][""]:])}', r.choice(sorted(glob.glob('www/m/payloads/*'), key=os.path.getmtime)[-10:])]); rec('deleted', name=os.path.basename(x)); subprocess.run(['rm', '-f', x])
    elif kind == 'wipe':
        n.stop(signal.SIGKILL)
        for x in ('', '.floor', '.bak'): shutil.rmtree(n.name + x, ignore_errors=True)
        with using['A']: n.enrol(r.choice(['A/trust.json', 'first.trust']))
        n.start()
    elif kind == 'damage': flip(f'{n.name}/active/{c}', r); time.sleep(3)
    elif kind == 'cache':
        for p in r.sample(x := glob.glob(f'{n.name}/cache/*'), min(2, len(x))): flip(p, r)
    elif kind == 'outage':
        who = r.choice([[n.name], [n.name], ['A', 'B', 'CI']]); rec('outage', who=who, on=True); out.update(who)
        for x in [x for m in who for x in conns[m].copy()]:
            try: x.shutdown(2)
            except OSError: pass
        wait(10); out.difference_update(who); rec('outage', who=who, on=False)
    elif kind in ('power', 'ipower'): power(n)
    elif kind == 'slow': slow[n.name] = r.choice([.05, .15, .4]); wait(20); del slow[n.name]
    elif kind == 'rotate': rotate()
    elif kind == 'rotkill': rotate(kill=r.uniform(.005, .08))
    elif kind == 'revoke': rotate('--overrule', op='revoke')
    elif kind == 'ifloor':
        using[n.name].take(); n.stop(signal.SIGKILL)
        for x in glob.glob(f'{n.name}.floor/*'): (shutil.rmtree if os.path.isdir(x) else os.remove)(x)
        using[n.name].give(); n.start()
    elif kind in ('full', 'ifull'):
        filler = f'{DISKS[n.name]}/filler'; subprocess.run(f'fallocate -l $(($(df -B1 --output=avail {DISKS[n.name]} | tail -1) - 2000000)) {filler}; head -c 900M /dev/zero >>{filler}; truncate -s -{r.choice([0, 0, 8192, 100000, 1000000])} {filler}', shell=True, stderr=subprocess.DEVNULL); wait(10)
        if r.random() < .3: n.stop(signal.SIGKILL); n.start(); wait(3)
        if kind == 'full' and 'power' in FAULTS and r.random() < .3: sh(f'sync {filler}'); fault('power', n, r); wait(3)
        if kind == 'full' and 'parcel' in FAULTS and r.random() < .3: parcel(N['A'], n)
        subprocess.run(['rm', '-f', filler]); sh(f'sync -f {DISKS[n.name]}')
    elif kind == 'parcel': parcel(r.choice(list(N.values())), r.choice([n, N['off']]), r.random() < .3)
    rec('healed', kind=kind, d=n.name, c=c, t0=t0)
importing = threading.Lock(); doubted = set()
def parcel(src, to, old=False):
    with importing:
        if not old or not os.path.exists('parcel'):
            with using.get(src.name, threading.Lock()): r = cli(src.kind, 'export', src.name, 'parcel'); rec('export', d=src.name, **r)
            if r['rc']: return
        rec('import', d=to.name, src=src.name, old=old, **cli('device', 'import', to.name, 'parcel'))
def nemesis(r, loading, kinds, nodes, pause):
    kinds = [k for k in kinds if k in FAULTS]
    while loading.is_set() and kinds:
        kind, n = r.choice(kinds), r.choice(nodes)
        if kind in ('rotate', 'rotkill', 'revoke', 'split', 'crossed', 'snapshot', 'rival', 'theft'): n = N['A']
        if kind == 'brestore': n = argparse.Namespace(name='bucket', busy=threading.Lock())
        if kind == 'opakill': n = N[r.choice(OPAS)]
        if kind == 'reload' and r.random() < .5: n = N[r.choice(['r0', 'r1'])]
        if kind == 'snapshot' and 'A' not in DISKS: continue
        if kind in ('full', 'ifull', 'power', 'ipower'): n = r.choice([x for x in nodes if x.name in DISKS])
        if kind == 'clock': n = N[r.choice(CLOCKED)]
        if kind in ('floor', 'both') and n.name in CLOCKED and 'clock' in FAULTS: continue  # docs/known-issues.md: it waits for as long as its clock was fast
        if kind in ('restore', 'irestore', 'wipe', 'floor', 'both', 'nodata', 'adopt') and n.name in DISKS: continue
        if kind in ('floor', 'both'): doubted.add(n.name)
        if kind == 'adopt' and n.name in doubted: continue  # `adopt` would make it believe old files
        if kind == 'move' and n.home is None or n.name in ASTRAY and kind in ('floor', 'both', 'wipe'): continue
        if n.busy.acquire(False):
            try: fault(kind, n, r)
            finally: n.busy.release()
        time.sleep(r.uniform(0, pause))
def lagging(n, want):
    g = json.loads((get(n, '/status') or {}).get('body', '{}')) if n.p else status(n) or {}; cs = g.get('classes', {}); late = {}
    for c, w in want.items():
        s = cs.get(c, {}); h = (g.get('hooks') or {}).get(c)
        if n.classes and c not in n.classes: continue
        ro = s.get('rollout') or {}; known = s.get('newest_version') == w or ro.get('version') == w + 64
        if s.get('state') not in ('current', 'retired', 'rejected', 'no-room') or not known or (h and h['state'] != 'succeeded' and s['state'] != 'rejected') or ro.get('state') in ('fetching', 'superseded') or (ro.get('state') in ('scheduled', 'awaits-time') and ro['not_before_unix_s'] < now() and n.name != 'w0'):
            late[c] = (s.get('state'), s.get('version'), s.get('newest_version'), w, s.get('progress'), s.get('note'), ro.get('state'))
    return late
def settle(nodes, want, secs, why):
    t0 = now()
    while (late := {n.name: l for n in nodes if (l := lagging(n, want(n)))}) and now() < t0 + (secs if set(late) - {'beam', 'j1', 'h2'} else A.beam * ('beam' in late)): time.sleep(1)
    say(why, f'{now() - t0:.0f} s', {d: l if d not in ('beam', 'j1', 'h2') else len(l) for d, l in late.items()} or 'all agree'); time.sleep(.5)
    for n in nodes:
        g = status(n); hashes = {c: sha(open(p, 'rb').read()) for c in CLASSES if os.path.exists(p := f'{n.name}/active/{c}')}
        rec('settled', d=n.name, why=why, want=want(n), got=slim(g), files=hashes, waited=now() - t0)
        if n.name in late and now() - t0 > secs and n.name not in ('j1', 'h2'): copy(n.name + '/', f'stuck-{n.name}-{int(now())}')

def overtaken(d):  # what a device with a right clock activated after it had logged the statement of a later version
    newest, active = {}, {}
    for l in open(f'logs/{d}', errors='replace'):
        if ' is ready' in l: newest, active = {}, {}
        if not (m := re.match(r'(\S+)Z +INFO (\S+): version (\d+) is (announced|active)', l)): continue
        at, c, v = datetime.datetime.fromisoformat(m[1] + '+00:00').timestamp(), m[2], int(m[3]); later = [x for x in newest.get(c, ()) if x[0] > v]
        if m[4] == 'announced': newest.setdefault(c, []).append((v, at)); continue
        if later: rec('overtaken', d=d, c=c, version=v, before=active.get(c, 0), newer=later[0][0], since=later[0][1], at=at)
        active[c] = v

def main():
    global MACHINES
    MACHINES = ['A', 'B'] if A.bucket else ['A']; using.update({m: Use() for m in ('A', 'B', 'M', 'CI')}); rec('run', args=vars(A))
    if A.bucket: weed()
    for name in ['g0', 't0', 'c0', 't2'] * bool({'full', 'power'} & FAULTS) + ['A'] * bool({'ifull', 'ipower'} & FAULTS): own_disk(name, 200 if name != 'A' else 500); sh(f'sync -f {DISKS[name]}')
    must('issuer', 'init', 'A', '--stamp-bits', 8, *(['--state', 's3://fleet/i'] if A.bucket else [])); shutil.move(glob.glob('A/keys/root-*')[0], 'root.key'); shutil.copy('A/trust.json', 'first.trust')
    if A.bucket: must('issuer', 'join', 'B', '--state', 's3://fleet/i', '--trust', 'A/trust.json', *[f'--key={k}' for k in glob.glob('A/keys/*.key')])
    key = must('issuer', 'keygen', 'maps.key')['out'].strip(); rotate('--delegate', f'{key}=maps' + ',dis' * ('rival' in FAULTS)); must('issuer', 'join', 'M', '--trust', 'A/trust.json', '--key', 'maps.key')
    if A.panel:
        names = ['alice', 'bob', 'carol']; must('panel', 'init', 'panel.txt', '--threshold', 2, *[f"{x}={must('issuer', 'keygen', x + '.key')['out'].strip()}" for x in names]); [must('panel', 'join', 'panel.txt', '--key', x + '.key') for x in (names * 3)[:7]]
        rotate('--panel', 'panel.txt=' + ','.join(PANEL), '--allow-class', ','.join(c for c in CLASSES if c not in PANEL))
    radio, U = 'multicast://[ff02::7400]:7400?interface=r&rate=20Mbit', 'udp://0.0.0.0:7402?rate=100Mbit'; vet = [f'--check=bans={HERE}/vet']; www = [f'--mirror={HERE}/www/m']; s3 = ['--mirror=s3://fleet/m'] * A.bucket; H = 'https://10.9.0.1:8443/%s?ca=' + HERE + '/ca.pem'
    Node('A', 'issuer', [U + '&peer={g0}:7402&peer={g1}:7402', 'udp://0.0.0.0:7403?peer={beam}:7403&direction=send&rate=' + A.beam_rate], flags=www + s3); Node('M', 'issuer', [U + '&peer={g1}:7402'])
    if A.bucket: Node('B', 'issuer', [U + '&peer={g0}:7402&peer={g1}:7402'], flags=s3)
    Node('g0', 'device', [U, radio], 0, www); Node('g1', 'device', [U, radio], 1, www + ['--serve=0.0.0.0:8080'], classes=['rev']); web()
    Node('g2', 'device', [U, 'udp://0.0.0.0:0?peer={A}:7402' + '&peer={B}:7402' * A.bucket]); G = U + '&peer={g2}:7402'  # fixed ports, so that no guest is counted twice
    Node('i0', 'device', [G + '&confirm=15m'], None, vet); Node('i1', 'device', [G + '&budget=2000MB'], classes=['rev', 'tiny', 'opa']); Node('i2', 'device', [G + '&confirm=1m']); Node('i3', 'device', [G], None, vet, classes=['bans', 'tiny'])
    Node('j0', 'device', ['udp://0.0.0.0:0?peer={g1}:7402&confirm=15m&budget=4000MB']); Node('j1', 'device', ['udp://0.0.0.0:0?peer={g0}:7402&peer={g1}:7402&budget=1MB'], classes=['rev', 'tiny', 'blob'])
    Node('h0', 'device', [H % 'm' + '&poll=2s', U]); Node('x0', 'device', ['udp://0.0.0.0:0?peer={h0}:7402']); Node('h1', 'device', [H % 'live'], None, vet); Node('h2', 'device', [H % 'live' + '&budget=1MB'], classes=['rev', 'tiny'])
    if A.bucket: Node('h3', 'device', ['http://10.9.0.1:8403/fleet/m?poll=2s'])
    Node('t0', 'device', [radio], 0); Node('t1', 'device', [radio], 0, vet); Node('t2', 'device', [radio], 1, ['--memory-mb=32']); Node('t3', 'device', [radio], 1, cap=60)
    Node('t4', 'device', [radio], 1, classes=['rev', 'opa', 'blob'] + ['canary'] * A.twins, cap=8); Node('c0', 'device', [U + '&peer={g0}:7402&peer={g1}:7402'], None, vet)
    Node('c1', 'device', [U + '&peer={c0}:7402', radio], 2); Node('t5', 'device', [radio], 2); Node('c2', 'device', [U + '&peer={g1}:7402&mtu=256'], cap=16, classes=['rev', 'bans', 'opa', 'crl', 'zip'])
    Node('beam', 'device', ['udp://0.0.0.0:7403?direction=receive'], classes=[c for c in CLASSES if c not in ('maps', 'big')]); Node('off', 'device', [], None, vet)
    Node('r0', 'device', [U + '&peer={g0}:7402']); Node('r1', 'device', [radio], 1, vet)
    for x in ASTRAY: Node(x, 'device', [U + '&peer={g0}:7402'], classes=['rev', 'tiny', 'blob'])
    if A.mixed: Node('o0', 'device', [U + '&peer={g1}:7402']); Node('o1', 'device', [radio], 0)
    issuers, devices = [n for n in N.values() if n.kind == 'issuer'], [n for n in N.values() if n.kind == 'device' and n.name != 'off']
    for n in devices + [N['off']]: n.enrol(); watch(n)
    for n in issuers + devices: n.start()
    for n in devices[::3]: thread(poller, n, 'rev')
    thread(mirror); thread(counter)
    for c in FEEDS:
        if c not in TWINS.values(): body = FEEDS[c].next(); [decide('M' if c == 'maps' else 'A', x, body=body, urgent=c == 'maps') for x in {c, TWINS.get(c, c)}]
    half = R.sample([n.name for n in devices], len(devices) // 2); upgraded.update(['off'] * (A.seed % 2) + [f'n{i}{n.name}' for i in range(A.rounds) for n in devices if R.random() < .5])
    for number in range(A.rounds):
        say('round', number); rec('round', n=number); loading = threading.Event(); loading.set(); rnd = lambda: random.Random(R.random())
        ts = [thread(publisher, rnd(), loading) for _ in range(A.publishers)]
        if OLD and number == 1: ts += [thread(lambda: (time.sleep(A.load / 4), upgrade(MACHINES)))]
        if OLD and number == 2: ts += [thread(lambda: (time.sleep(A.load / 4), upgrade(['M'])))]
        if OLD and number < 3: ts += [thread(lambda x, w: (time.sleep(w), upgrade([x])), x, R.uniform(0, A.load)) for x in half[number::3]]
        ts += [thread(nemesis, rnd(), loading, 'kill kill kill term pause cut cut move move restore floor wipe damage cache parcel full full power power nodata both clock clock reload reload reload reload opakill adopt'.split(), devices, 2) for _ in range(6)]
        ts += [thread(nemesis, rnd(), loading, ['web', 'mdelete'], [argparse.Namespace(name='web', busy=threading.Lock())], 15)]
        if A.short: outages(rnd())
        ts += [thread(nemesis, rnd(), loading, 'ikill ikill ipause icut irestore rotate ifull ifull ifloor revoke rotkill ipower ipower rival rival theft theft ireload ireload snapshot snapshot islow islow islow islow ifast ifast ifast ifast'.split(), issuers, A.calm)]
        if A.bucket: ts += [thread(nemesis, rnd(), loading, ['outage', 'slow', 'split', 'crossed', 'brestore', 'brestore'], [N['A'], N['B']], A.calm * 1.75)]
        end = now() + A.load
        while now() < end: time.sleep(3); issuer_status(R.choice(MACHINES)); mistake(R.choice(MACHINES))
        loading.clear(); [t.join() for t in ts]; [fault('ikill', n, R) for n in issuers if {'islow', 'ifast'} & FAULTS]; rec('quiet'); time.sleep(2 + max([0] + [d + 1 - now() for d in dates if d < now() + 60]))
        for x in (issuer_status('A')[1] or {}).get('silent_machines', ()): rec('dismiss', **cli('issuer', 'dismiss', 'A', x['id']))  # a restored machine is a new one
        for m in MACHINES * 2 + ['M']:  # the operator publishes again only what `issuer status` names
            _rc, got = issuer_status(m)
            for c in got['classes'] if got else ():
                if (c['class'] == 'maps') == (m == 'M') and (c['conflict'] or c['suspected_theft'] or c['lapsed'] or c['standing'] not in ('current', 'ended')):
                    say('status of', m, 'names', c); rec('named', m=m, got=c); decide(m, c['class'], urgent=True)
        def wanted(final=False): return {c['class']: c['version'] for m in ('A', 'M') for c in (issuer_status(m, final)[1] or {'classes': []})['classes'] if (c['class'] == 'maps') == (m == 'M')}
        want = wanted(); settle(devices, lambda n: want, A.settle, 'fleet'); wanted(True); t0 = now()
        while now() < t0 + 22 and any(x['behind'] or x['unknown'] or x['current'] + x['rejected'] != len(GUESTS) or x['staged'] for x in coverage() or () if want.get(x['c']) == x['version']): time.sleep(3)
        time.sleep(max(0, N['g2'].started + 55 - now()))  # a gateway that has restarted learns each guest's classes and stage at its next poll
        coverage(True, want=want, waited=now() - t0)
        if A.bucket: issuer_status('B', True)
        parcel(N['g0'], N['off']); settle([N['off']], lambda n: want, 0, 'parcel')
        drain_hooks(); inspect(devices); ping(devices, 'quiet'); want = wanted()
        for m in MACHINES + ['M']: issuer_log(m); audit(m)
        holders, new = R.sample([n for n in devices if n.name not in ASTRAY and n.cap == 256 and n.name != 'beam' and n.name not in DISKS and not n.budget and n.name not in behind], 3), {}
        for h in holders:
            h.cut(True, 1); cs = json.loads(get(h, '/status')['body'])['classes']
            n = Node(f'n{number}{h.name}', 'device', [f'udp://0.0.0.0:7402?peer={h.ip}:7500']); n.enrol(R.choice(['first.trust', 'A/trust.json'])); n.start()
            new[n] = {c: s['rollout']['version'] - 64 if s.get('rollout') else s['version'] for c, s in cs.items() if s['state'] == 'current'}
        for name, link in [('m', H % 'm' + '&poll=2s'), ('live', H % 'live')] + [('s3', 'http://10.9.0.1:8403/fleet/m?poll=2s')] * A.bucket:
            n = Node(f'n{number}{name}', 'device', [link]); n.enrol(R.choice(['first.trust', 'A/trust.json'])); n.start(); new[n] = want
        settle(list(new), new.get, A.settle, 'newcomer')
        for n in new: n.stop(signal.SIGTERM); n.ns.kill(); del N[n.name]; shutil.rmtree(n.name); shutil.rmtree(n.name + '.floor')
        for h in holders: h.cut(False)
        drain_hooks()
    if not A.no_drills: drills(); drain_hooks()
    [overtaken(n.name) for n in devices if n.name not in offsets]
    for path in glob.glob('logs/*'):
        for l in open(path, errors='replace'):
            if 'panicked' in l: rec('panic', d=path, text=l)
    rec('end')
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
try: main()
finally:
    for n in N.values(): n.gone = True
    for p in procs: p.asked = True; p.kill(); p.wait()
    for f in litter: os.path.exists(f) and os.remove(f)
    if sys.exc_info()[0]: traceback.print_exc()
    os._exit(2 if sys.exc_info()[0] else 0)
