#!/usr/bin/env python3
"""Changes one list from many writers while machines fail, and records what they and the devices' readers are told.

    unshare -nm python3 lists.py DRIFTCAST RECORD [--bucket [--weed]] [--secret] [--seed N] [--load SECONDS] [--faults a,b,...]
    python3 lists_check.py RECORD

Each id has a short story of additions and removals and is then left alone, so the end shows what became of every one.
"""
import argparse
import contextlib
import fcntl
import glob
import hashlib
import http.client
import importlib
import json
import os
import random
import shutil
import signal
import socket
import struct
import subprocess
import sys
import threading
import time
import traceback
import urllib.parse

ALL = 'kill,term,pause,cut,power,restore,backup,floor,lose,outage,flaky,brestore,rotate,revoke,damage,nodata,full,clock,snapshot,theft,evict,wipe,bempty'
ap = argparse.ArgumentParser()
ap.add_argument('program'), ap.add_argument('record'), ap.add_argument('--bucket', action='store_true')
ap.add_argument('--seed', type=int, default=1), ap.add_argument('--load', type=float, default=60), ap.add_argument('--faults', default=ALL)
ap.add_argument('--writers', type=int, default=8), ap.add_argument('--stamp-bits', type=int, default=8), ap.add_argument('--ids', type=int, default=3000)
ap.add_argument('--secret', action='store_true', help='the list is secret, and the gateways have no key')
ap.add_argument('--weed', action='store_true', help='with --bucket: a real S3 server in place of the mock')
ap.add_argument('--settle', type=float, default=600, help='how long devices may take to agree')
A = ap.parse_args()
RECORD, FAULTS, R, now = os.path.abspath(A.record), A.faults.split(','), random.Random(A.seed), time.time
sys.path.insert(0, os.path.abspath(os.path.dirname(__file__) + '/../faults'))
rig = importlib.import_module('rigs.bucket')  # which enters a temporary folder
BATCH_S, out, writing, loading, reading = 4, open(RECORD, 'w', buffering=1), threading.Lock(), threading.Event(), threading.Event()


def rec(kind, **fields):
    with writing:
        out.write(json.dumps(dict(k=kind, t1=now()) | fields) + '\n')


def thread(work, *arguments):
    def guarded():
        try:
            work(*arguments)
        except Exception:
            rec('trouble', text=traceback.format_exc())
    (started := threading.Thread(target=guarded, daemon=True)).start()
    return started


def sh(line):
    subprocess.run(line, shell=True, check=True)


class Line:
    """One machine's way to the real S3 server. It has a `Door`'s rule, which it asks about each piece that the machine sends."""

    def __init__(s, machine):
        s.heal()
        s.server = socket.create_server(('127.0.0.1', 0), backlog=128)
        rig.envs[machine] = S3 | {'AWS_ENDPOINT_URL': f'http://127.0.0.1:{s.server.getsockname()[1]}'}
        thread(s.accept)

    def heal(s):
        s.rule = lambda: None

    def accept(s):
        while True:
            near = s.server.accept()[0]
            try:
                far = socket.create_connection(('127.0.0.1', int(S3['AWS_ENDPOINT_URL'].rpartition(':')[2])))
            except ConnectionRefusedError:  # the server is stopped first at the end
                return
            [end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1) for end in (near, far)]
            thread(s.carry, near, far, lambda: s.rule()), thread(s.carry, far, near, lambda: None)

    def carry(s, source, sink, rule):
        with contextlib.suppress(OSError):
            while (piece := source.recv(1 << 16)) and (fate := rule()) in (None, 'lose'):
                if fate:
                    source.shutdown(socket.SHUT_WR)
                sink.sendall(piece)
        for end in (source, sink):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


class Machine:
    def __init__(s, name, kind, port, words):
        s.name, s.kind, s.port, s.words, s.data = name, kind, port, words, f'{name}/data'
        s.busy, s.commands, s.is_on, s.daemon, s.clock = threading.Lock(), set(), True, None, 0
        sh(f'mkdir {name}; truncate -s 300M {name}.img; mkfs.ext4 -q -m0 {name}.img')
        s.mount()
        importlib.import_module('rigs.base').mounts.append(os.path.abspath(name))
        s.door = (Line if A.weed else rig.Door)(name) if A.bucket and kind == 'issuer' else None

    def mount(s):
        sh(f'mount -o loop,data=writeback,noauto_da_alloc,commit=600,noatime {s.name}.img {s.name}')

    def spawn(s, words, **streams):
        return subprocess.Popen([rig.BIN, *words], env=rig.env([0, 0, s.name], s.clock), text=True, **streams)

    def cli(s, *words, text=None):
        """Returns the exit status, which is negative if the machine failed meanwhile, and both outputs."""
        with writing:
            if not s.is_on:
                return -1, '', ''
            s.commands.add(command := s.spawn(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE))
        said, error = command.communicate(text, timeout=300)
        s.commands.discard(command)
        if 'panicked' in error:
            rec('trouble', text=error)
        return command.returncode if s.is_on else -1, said, error

    def must(s, *words, text=None):
        command = s.spawn(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        said, error = command.communicate(text)
        assert command.returncode == 0, (s.name, words, error)
        return said

    def ask(s, method, path, body=None, reads=True, **headers):
        connection = http.client.HTTPConnection('127.0.0.1', s.port, timeout=20)
        try:
            connection.request(method, path, body and json.dumps(body), {'Authorization': f'Bearer {TOKEN}'} | headers)
            reply = connection.getresponse()
            return reply.status, json.loads(reply.read()) if reads else {}
        except (OSError, http.client.HTTPException):
            return 0, {}
        finally:
            connection.close()

    def start(s):
        s.is_on, log = True, open(f'{RECORD}.{s.name}.log', 'a')
        s.daemon = s.spawn([s.kind, 'run', s.data, *s.words], stdout=log, stderr=log)
        rig.procs.append(s.daemon)
        assert rig.until(lambda: s.daemon.poll() is not None or s.ask('GET', '/lists/cards/x')[0], 120) is not True, f'{s.name} has not started'

    def stop(s, how=signal.SIGKILL):
        assert s.daemon.poll() is None, f'{s.name} has ended unasked'
        s.daemon.send_signal(how), s.daemon.wait(120)

    @contextlib.contextmanager
    def off(s, loses_power=False):
        with writing:
            s.is_on = False
        running = [s.daemon, *s.commands]
        [one.send_signal(signal.SIGSTOP) for one in running]
        if loses_power:  # ext4 drops all that was not synced
            disk = os.open(s.name, os.O_RDONLY)
            assert os.path.ismount(s.name) and os.major(os.fstat(disk).st_dev) == 7  # only ever this script's own image
            fcntl.ioctl(disk, 0x8004587D, struct.pack('I', 2)), os.close(disk)
        [one.kill() for one in running], [one.wait() for one in running]
        if loses_power:
            rig.until(lambda: not os.path.ismount(s.name) or not subprocess.run(['umount', s.name], stderr=subprocess.DEVNULL).returncode, 60)
            s.mount()
        yield
        sh(f'sync -f {s.name}')
        s.start()


# ---- writers
def path_of(one):
    return '/lists/cards/' + urllib.parse.quote(one, safe='')


def read_state(r, one):
    m, t0 = r.choice(ISSUERS), now()
    got = m.ask('GET', path_of(one))[1]
    if 'state' in got:
        state = dict(tag=got['state'], by=m.name, s0=t0, s1=now(), alone=got['only_here'])
        rec('entry', id=one, listed=got['listed'], state=state)
        return state


def change(r, ids, pace, state=None, removes=False, to=None):
    """`fate` is done, refused or unknown. A removal without `state` leaves it to the command to read one."""
    m, t0 = to or r.choice(ISSUERS), now()
    if (removes and not state) or (not to and r.random() < .05):
        words = ['list', 'remove' if removes else 'add', m.data, 'cards', '-', '--verbatim', f'--{pace}', '--json', *(['--if-match', state['tag']] if state else [])]
        code, said, error = m.cli(*words, text='\n'.join(ids))
        got, via = json.loads(said) if said.endswith('\n') else {'error': error[-400:]}, 'cli'
        state = state or dict(by=m.name, s0=t0, s1=now(), alone=got.get('only_here'))
    else:
        headers, via = {'If-Match': f'"{state["tag"]}"'} if removes else {}, 'http'
        if len(ids) == 1:
            code, got = m.ask('DELETE' if removes else 'PUT', f'{path_of(ids[0])}?pace={pace}', **headers)
        else:
            code, got = m.ask('POST', f'/lists/cards?pace={pace}', {'remove' if removes else 'add': ids}, **headers)
    fate = 'done' if 'state' in got else 'refused' if 400 <= code < 500 else 'unknown'
    rec('remove' if removes else 'add', m=m.name, ids=ids, t0=t0, via=via, code=code, fate=fate, state=state if removes else None, got=got)


def new_id(r):
    return r.choice([lambda: r.randbytes(16).hex(), lambda: f'{r.randrange(10**16):016}', lambda: f'Bä/{r.randbytes(6).hex()} ?%#+x'])()


def writer(r):
    while loading.is_set():
        if r.random() < .06:  # a device must show all of these or none
            change(r, ids := [new_id(r) for _ in range(r.choice([3, 20, 200]))], r.choice(['urgent', 'routine', 'bulk']))
            recent.append(r.choice(ids))
            continue
        one, states = untouched.pop() if r.random() < .3 and len(untouched) > A.ids // 2 else new_id(r), []
        recent.append(one)
        for step in range(r.choice([1, 1, 2, 3, 4, 6])):
            pace = r.choice(['urgent', 'urgent', 'urgent', 'routine', 'routine', 'bulk'])
            states += filter(None, [read_state(r, one)])
            if r.random() < (.5 if step or one in FIRST else .05):
                change(r, [one], pace, r.choice([None, *states[-1:] * 4, *states]), removes=True)  # an older state is a late or retried removal
            else:
                change(r, [one], pace)
            time.sleep(r.choice([0, 0, .02, .2, 1, 3]) * r.random())
        read_state(r, one)


def publish(m, r):
    """A file beside the list. It is noise, so that no compression hides it from the search for leaks."""
    body, t0 = r.randbytes(2_000), now()
    open('drivers', 'wb').write(body), files.append(body)
    code, said, error = m.cli('issuer', 'publish', m.data, 'drivers', 'drivers', '--urgent', '--json', *['--secret'] * A.secret)
    rec('publish', m=m.name, t0=t0, code=code, sha=hashlib.sha256(body).hexdigest(), version=json.loads(said)['version'] if code == 0 else None, error=error[-300:])


def publisher(r):
    while loading.is_set():
        publish(r.choice(ISSUERS), r), time.sleep(r.uniform(0, 3))


# ---- readers
def export(m, is_final=False):
    t0 = now()
    code, said, error = m.cli('list', 'export', m.data, 'cards')
    ids = set(said.splitlines())
    rec('export', m=m.name, role=m.kind, t0=t0, code=code, final=is_final, more=sorted(ids - FIRST), less=sorted(FIRST - ids) if code == 0 else [], error=error[-300:])
    return ids if code == 0 else None


def read_file(m, is_final=False):
    t0 = now()
    with contextlib.suppress(OSError), open(f'{m.data}/active/drivers', 'rb') as file:
        sha = hashlib.sha256(file.read()).hexdigest()
        rec('file', m=m.name, t0=t0, sha=sha, mode=os.fstat(file.fileno()).st_mode, final=is_final)
        return sha


def pry(r):
    """Asks for a secret without the token, or where there is no key."""
    while reading.is_set():
        m, path = r.choice(DEVICES), r.choice([path_of(r.choice(untouched)), '/bundles/drivers'])
        rec('pried', m=m.name, path=path, code=m.ask('GET', path, reads=False, **{'Authorization': 'Bearer ' + r.choice(['', TOKEN[:-1]])} if m in READERS else {})[0])
        time.sleep(.1)


def look_up(m, one, by_command, max_age_s=None):
    t0, missing = now(), lambda: m.ask('GET', '/status')[1].get('classes', {}).get('cards', {}).get('missing_urgent_version')
    before = by_command and missing()
    if by_command:
        code, said, _ = m.cli('list', 'check', m.data, 'cards', '--json', *[f'--max-age={max_age_s}s'] * bool(max_age_s), '--', one)
        got = json.loads(said) if code >= 0 and said else {}
    else:
        code, got = m.ask('GET', path_of(one) + f'?max_age={max_age_s}s' * bool(max_age_s))
    if 'listed' in got:
        rec('lookup', m=m.name, id=one, t0=t0, code=code, max_age_s=max_age_s, via='cli' if by_command else 'http', lacks=bool(before) and (got['version'] or 0) < before == missing(), **got)  # the status may trail the answer


def reader(m, r):
    while reading.is_set():
        draw = r.random()
        one = r.choice(recent[-30:] if draw < .5 else recent if draw < .85 else untouched) if draw < .97 else new_id(r)
        export(m) if r.random() < .02 else look_up(m, one, r.random() < .05, r.choice([None] * 8 + [1, 5]))
        r.random() < .1 and read_file(m)
        time.sleep(.03)


# ---- faults
def copy(source, target):
    shutil.rmtree(target, ignore_errors=True), subprocess.run(['cp', '-a', source, target], stderr=subprocess.DEVNULL)


def exports():
    return ''.join(m.cli('list', 'export', m.data, 'cards')[1] for m in READERS if m not in evicted)


def resume(m, ids):
    """With secrets, a restored issuer refuses until its daemon has had a neighbour."""
    end = now() + 120
    while 'has had a neighbour' in (result := m.cli('list', 'resume', m.data, 'cards', *['-'] * bool(ids), '--overrule', text=ids))[2] and now() < end:
        time.sleep(1)
    assert result[0] == 0, result


def join(m, other):
    root = json.load(open(f'{other.data}/trust.json'))['roots'][-1]
    keys = [f'--key={key}' for key in glob.glob(f'{other.data}/keys/*.key') if 'root-' not in key and key[:-4].rpartition('-')[2] in root]
    m.must('issuer', 'join', m.data, '--state=s3://fleet/i', '--trust', f'{other.data}/trust.json', *keys)
    if A.secret:
        shutil.copy(f'{other.data}/keys/master.key', f'{m.data}/keys')


def enrol(m):
    m.must('device', 'init', m.data, '--trust=trust.json', *[f'--key={m.name}.key'] * (A.secret and m in READERS))
    if A.secret and m in READERS:
        open(f'{m.data}/api-token', 'w').write(TOKEN)


def dismiss_the_gone(m):
    said = m.cli('issuer', 'status', m.data, '--json')[1]
    for gone in json.loads(said or '{}').get('silent_machines', ()):
        if gone['name'].endswith(os.path.abspath(m.data)):
            m.cli('issuer', 'dismiss', m.data, gone['id'])


def change_keys(how, m):
    code, _, error = m.cli('issuer', how, m.data, '--key', 'root.key', '--unheard')
    rec('rotated', code=code, error=error[-400:])
    for key in glob.glob(f'{m.data}/keys/*.key'):
        for other in ISSUERS:
            if not os.path.exists(to := f'{other.data}/keys/{os.path.basename(key)}'):
                shutil.copy(key, to + '.new'), os.rename(to + '.new', to), sh(f'sync -f {other.name}')


def steal(m, r):
    """A thief with the release key, and no bucket, gives a gateway a list of his own."""
    thief, trust = f'thief{r.random()}', f'{m.data}/trust.json'
    def run(*words, text=None):
        return subprocess.run([rig.BIN, *words], env=rig.env([0, 0, thief], 60), input=text, capture_output=True, text=True)
    roots = json.load(open(trust))['roots']
    keys = [f'--key={key}' for key in glob.glob(f'{m.data}/keys/release-*.key') if key[:-4].rpartition('-')[2] in roots[-1]]
    steps = [run('issuer', 'join', thief, '--trust', trust, *keys), *(run('list', verb, thief, 'cards', '-', text='stolen') for verb in ('init', 'resume'))]
    steps += [run('issuer', 'export', thief, f'{thief}.parcel')]
    code, said, error = DEVICES[0].cli('device', 'import', DEVICES[0].data, f'{thief}.parcel')
    rec('stolen', epoch=len(roots), code=code, said=(said + error)[-300:], steps=[step.stderr[-200:] * bool(step.returncode) for step in steps])


def suffer(kind, m, r):
    def linger(most_s):
        time.sleep(r.uniform(0, most_s))
    if kind in ('kill', 'term'):
        m.stop(signal.SIGKILL if kind == 'kill' else signal.SIGTERM), linger(3), m.start()
    elif kind == 'pause':
        m.daemon.send_signal(signal.SIGSTOP), linger(8), m.daemon.send_signal(signal.SIGCONT)
    elif kind == 'cut':
        sh(f'nft add element inet f off {{ {m.port} }}'), linger(15), sh(f'nft delete element inet f off {{ {m.port} }}')
    elif kind == 'power':
        with m.off(loses_power=True):
            pass
    elif kind in ('restore', 'floor', 'nodata', 'lose', 'wipe'):
        if kind == 'restore':
            copy(m.data, f'{m.name}.backup'), linger(8)
        with m.off():
            for folder in {'floor': ['.floor'], 'lose': ['', '.floor'], 'wipe': ['', '.floor']}.get(kind, ['']):
                shutil.rmtree(m.data + folder)
            if kind == 'restore':
                copy(f'{m.name}.backup', m.data)
            if kind == 'wipe' or (kind == 'nodata' and A.secret):  # the key is lost too
                enrol(m)
            if kind == 'lose':
                join(m, next(other for other in ISSUERS if other is not m))
        if m.door:
            dismiss_the_gone(m)
        elif m.kind == 'issuer' and kind == 'floor':  # it cannot tell that its directory is whole, and its status asks for this
            linger(5), resume(m, '')
    elif kind == 'backup':  # the only machine forgets some seconds, and may not hear the fleet at first
        with m.off():
            [copy(m.data + folder, f'{m.name}.backup{folder}') for folder in ('', '.floor')]
        linger(8)
        with m.off():
            time.sleep(1)
            saved = exports()  # before it signs anything, as the manual says
            [copy(f'{m.name}.backup{folder}', m.data + folder) for folder in ('', '.floor')]
            sh(f'nft add element inet f off {{ {m.port} }}')
        linger(r.choice([0, 5])), sh(f'nft delete element inet f off {{ {m.port} }}'), linger(8)
        resume(m, saved + exports())
    elif kind == 'damage':
        with contextlib.suppress(OSError, IndexError), open(r.choice(glob.glob(f'{m.data}/active/*')), 'r+b') as file:
            at = r.randrange(len(body := file.read()))
            os.pwrite(file.fileno(), bytes([body[at] ^ 1 << r.randrange(8)]), at)
        linger(3)
    elif kind in ('outage', 'flaky'):
        doors, hangs = r.choice([[m.door], [m.door], [one.door for one in ISSUERS]]), r.random() < .3
        for door in doors:
            door.rule = (lambda *_: time.sleep(5 * hangs) or 'cut') if kind == 'outage' else lambda *_: r.choice([None] * 8 + ['lose', 500]) or time.sleep(r.random() / 5)
        for _ in range(r.choice([0, 0, 2]) * (kind == 'outage')):  # so many that a machine signs a base without the bucket
            change(r, ids := [r.randbytes(5).hex() for _ in range(2_100)], 'bulk'), recent.extend(ids[:5])
        linger(15), [door.heal() for door in doors]
    elif kind == 'brestore':
        with rig.Door.lock:
            backup = dict(rig.Door.objects)
        linger(6)
        with rig.Door.lock:
            rig.Door.objects.clear(), rig.Door.objects.update(backup)
        [one.cli('issuer', 'status', one.data) for one in ISSUERS]
    elif kind == 'bempty':  # runbook 10
        with rig.Door.lock:
            rig.Door.objects.clear()
        linger(4)
        if m.cli('issuer', 'log', m.data)[0]:
            code, _, error = m.cli('issuer', 'move', m.data, '--state=s3://fleet/i')
            rec('moved', code=code, error=error[-400:])
        [one.cli('issuer', 'status', one.data) for one in ISSUERS]
    elif kind == 'full':
        sh(f'fallocate -l $(($(df -B1 --output=avail {m.name} | tail -1) - 2000000)) {m.name}/filler; head -c 99M /dev/zero >>{m.name}/filler 2>/dev/null; true')
        linger(8), os.remove(f'{m.name}/filler'), sh(f'sync -f {m.name}')
    elif kind in ('rotate', 'revoke'):
        change_keys(kind, m)
    elif kind == 'evict':
        truck, t0 = next((one for one in STOLEN if one not in evicted), None), now()
        code, _, error = m.cli('issuer', 'evict', m.data, str(truck.port if truck else r.randrange(10_000, 1 << 24)))
        rec('evicted', m=m.name, truck=truck and truck.name, t0=t0, code=code, error=error[-400:]), evicted.append(truck)
    elif kind == 'theft':
        steal(m, r), linger(8), change_keys('revoke', m)
    elif kind == 'clock':  # S3 refuses a machine whose clock is 15 minutes off
        for m.clock in r.choice([-1, 1]) * r.choice([5, 600] if m.door else [5, 600, 86_400, 400 * 86_400]), 0:
            with m.off():
                rec('clock', m=m.name, role=m.kind, error=m.clock)
            linger(10 * bool(m.clock))
    elif kind == 'snapshot':  # both folders go back and keep their inodes, so the machine notices nothing, and the bucket mends it
        with m.off():
            [copy(m.data + folder, f'{m.name}.backup{folder}') for folder in ('', '.floor')]
        linger(8)
        with m.off():
            [sh(f'find {m.data}{folder} -mindepth 1 -delete; cp -a {m.name}.backup{folder}/. {m.data}{folder}') for folder in ('', '.floor')]


def nemesis(r, machines, kinds, gap_s):
    """The issuers' faults come one at a time, so that some copy of each change survives."""
    while loading.is_set() and (kinds := [kind for kind in kinds if kind in FAULTS]):
        kind, m, t0 = r.choice(kinds), r.choice(machines), now()
        if m.busy.acquire(False):
            suffer(kind, m, r), rec('fault', kind_of=kind, m=m.name, t0=t0), m.busy.release()
        time.sleep(r.uniform(0, gap_s))


sh('ip link set lo up; nft add table inet f; nft add set inet f off "{ type inet_service; }"; nft add chain inet f i "{ type filter hook input priority 0; }"')
sh('nft add rule inet f i udp sport @off drop; nft add rule inet f i udp dport @off drop; nft add rule inet f i meta l4proto udp numgen random mod 100 lt 2 drop')
if A.weed:
    importlib.import_module('rigs.weed').bucket()
    S3 = {name: value for name, value in importlib.import_module('rigs.base').ENV.items() if name.startswith('AWS_')}
ISSUERS = [Machine(name, 'issuer', port, [rig.link(port, 7010, 7011), f'--write-api={port}', '--write-tokens=tokens', f'--list-batch={BATCH_S}s']) for name, port in [('A', 7000), ('B', 7001)][:1 + A.bucket]]
DEVICES = [Machine(name, 'device', port, [f'--api={port}', '--trust=trust.json', *words]) for name, port, *words in [
    ('g0', 7010, rig.link(7010)), ('g1', 7011, rig.link(7011), '--serve=127.0.0.1:8080'), ('t0', 7020, rig.link(7020, 7010)), ('t1', 7021, rig.link(7021, 7010, 7011)),
    ('t2', 7022, rig.link(7022, 7020), '--class=cards', '--class=drivers', '--memory-mb=32'), ('h0', 7023, '--link=http://127.0.0.1:8080/'),
    *[('e0', 7024, rig.link(7024, 7010, 7011)), ('e1', 7025, rig.link(7025, 7020))] * A.secret]]
READERS, STOLEN, evicted, files = DEVICES[2 * A.secret:], DEVICES[6:], [], []
first, untouched = ISSUERS[0], [new_id(R) for _ in range(A.ids)]
FIRST, recent = set(untouched), untouched[:1]
first.must('issuer', 'init', first.data, f'--stamp-bits={A.stamp_bits}', *['--state=s3://fleet/i'] * A.bucket)
shutil.copy(f'{first.data}/trust.json', '.'), shutil.move(glob.glob(f'{first.data}/keys/root-*')[0], 'root.key')
[first.must('issuer', 'device-key', first.data, str(m.port), f'{m.name}.key') for m in READERS * A.secret]
[join(m, first) for m in ISSUERS[1:]]
first.must('list', 'init', first.data, 'cards', '-', '--verbatim', *['--secret'] * A.secret, text='\n'.join(untouched))
TOKEN = first.must('list', 'token', 'tokens', 'load', '--add=cards', '--remove=cards', '--urgent-per-day=1000000').strip()
rec('run', arguments=vars(A), first=untouched, batch_s=BATCH_S)
[enrol(m) for m in DEVICES], [sh(f'sync -f {m.name}') for m in ISSUERS + DEVICES]
[m.start() for m in ISSUERS + DEVICES], loading.set(), reading.set()
readers = [thread(reader, m, random.Random(R.random())) for m in READERS] + [thread(pry, random.Random(R.random())) for _ in range(A.secret)]
load = [thread(writer, random.Random(R.random())) for _ in range(A.writers)] + [thread(publisher, random.Random(R.random()))]
load += [thread(nemesis, random.Random(R.random()), DEVICES, 'kill term pause cut cut power power restore floor nodata wipe damage damage full clock'.split(), 3) for _ in range(2)]
load += [thread(nemesis, random.Random(R.random()), ISSUERS, 'kill term pause cut power power restore floor rotate revoke full clock theft'.split() + 'outage outage outage flaky lose snapshot'.split() * A.bucket + ['brestore', 'bempty'] * (A.bucket and not A.weed) + ['backup'] * (not A.bucket) + ['evict'] * 6 * A.secret, 3)]
time.sleep(A.load), loading.clear(), [one.join() for one in load], rec('quiet')


def all_agree():
    time.sleep(2)
    wanted, statuses = export(first), [m.cli('issuer', 'status', m.data) for m in ISSUERS]
    if all('If that machine is lost for good' in error for _, _, error in statuses) and now() > resumed[-1] + 20:  # the operator does as it says
        t0, ids = now(), set(exports().splitlines())
        code, _, error = first.cli('list', 'resume', first.data, 'cards', '-', text='\n'.join(ids))
        rec('resumed', t0=t0, code=code, ids=sorted(ids - (wanted or set())), error=error[-400:]), resumed.append(now())
    has_file = all(read_file(m) == hashlib.sha256(files[-1]).hexdigest() for m in LOYAL)
    return wanted is not None and not any(code for code, _, _ in statuses) and has_file and all(export(m) == wanted for m in ISSUERS[1:] + LOYAL)


def wait_for_fleet():
    """What a script does to know that the gateways' trucks have an id."""
    version, t0 = json.loads(first.must('list', 'add', first.data, 'cards', 'last', '--json')).get('version'), now()
    code, _, error = first.cli('fleet', 'wait', 'cards', str(version), '--share=100%', '--timeout=280s', *[f'--from=http://127.0.0.1:{m.port}' for m in DEVICES[:2]])
    rec('waited', t0=t0, code=code, error=error[-400:], listed={m.name: m.ask('GET', path_of('last'))[1].get('listed') for m in DEVICES[2:4]})


LOYAL, resumed = [m for m in READERS if m not in evicted], [now()]
[change(R, [new_id(R)], 'urgent', to=m) for m in ISSUERS]  # a failed change keeps its machine's alarm on until the next
publish(first, R), rig.until(all_agree, A.settle), reading.clear(), [one.join() for one in readers]
for m in ISSUERS:
    code, _, error = m.cli('issuer', 'status', m.data)
    rec('status', m=m.name, code=code, error=error[-1000:])
    code, said, _ = m.cli('list', 'log', m.data, 'cards', '--json')
    rec('log', m=m.name, code=code, lines=sorted({(line['change'], line['id'], line['service']) for line in map(json.loads, said.splitlines())}))
[export(m, is_final=m not in evicted) for m in ISSUERS + READERS], [read_file(m, is_final=m in LOYAL) for m in READERS]
stored = {path: rig.read(path) or b'' for path in glob.glob('g?/data/cache/*') + glob.glob('g?/**', recursive=True) * A.secret} | rig.Door.objects
rec('found', places=[path for path, body in stored.items() if any(file[500:532] in body for file in files)][:5])
A.secret or wait_for_fleet()  # an evicted truck counts as having rejected the release
if A.secret:  # only the ids with a slash are stored as text
    for path in [*glob.glob(f'{RECORD}.*.log'), *glob.glob('g?/**', recursive=True)]:
        if 'Bä/'.encode() in (rig.read(path) or b''):
            rec('trouble', text=f'{path} has an id in clear')
[rec('trouble', text=line) for log in glob.glob(f'{RECORD}.*.log') for line in open(log, errors='replace') if 'panicked' in line]
rec('end')
