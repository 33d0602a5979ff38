"""A real S3 server that can be restored from a backup, and each issuer machine's unreliable way to it."""

import hashlib
import http.client
import random
import socket
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import quote
from xml.etree import ElementTree

from .air import LOOPBACK
from .machine import PATIENCE_S, Site
from .record import BUCKET

STATE = "s3://fleet/issuer"
SERVICES = ["s3", "master", "volume", "filer"]
# A command that has this access key waits at the gate until it is let through.
HELD_KEY = "held-job"

Reply = tuple[int, list[tuple[str, str]], bytes]


@dataclass
class Backup:
    taken: float
    # The ETag and the bytes of each.
    objects: dict[str, tuple[str, bytes]]


class Bucket:
    """SeaweedFS, with no access control: it listens only in the run's own network namespace."""

    def __init__(self, site: Site) -> None:
        self.record, folder = site.record, site.folder / BUCKET
        self.last = Backup(0, {})
        folder.mkdir()
        (folder / "s3.json").write_text('{"identities": [{"name": "anonymous", "actions": ["Admin"]}]}')
        # The server names sockets in /tmp after its ports, so they must differ from those of any other run.
        self.port = random.SystemRandom().randrange(10_000, 30_000, 8)
        flags = ["-dir=.", f"-ip={LOOPBACK}", "-s3", "-s3.port.iceberg=0", "-master.telemetry=false", "-volume.max=100"]
        flags += ["-volume.minFreeSpace=0", "-master.volumeSizeLimitMB=256"]
        flags += ["-s3.config=s3.json", "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]
        for index, service in enumerate(SERVICES):
            flags += [f"-{service}.port={self.port + index}", f"-{service}.port.grpc={self.port + 4 + index}"]
        with (folder / "log").open("wb") as log:
            self.server = subprocess.Popen(["weed", "-logtostderr", "server", *flags], cwd=folder, stdout=log, stderr=log)
        deadline = time.time() + PATIENCE_S
        while time.time() < deadline:
            with suppress(OSError):
                # After its first write, the server may stall for 20 s while it makes more volumes.
                if all(self.call("PUT", f"/fleet/ready-{number}", b"yes")[0] == 200 for number in range(5)):
                    return
            time.sleep(0.2)
        raise RuntimeError("the S3 server did not start")

    def stop(self) -> None:
        self.server.kill()
        self.server.wait()
        for index, service in enumerate(SERVICES):
            Path(f"/tmp/seaweedfs-{service}-grpc-{self.port + 4 + index}.sock").unlink(missing_ok=True)

    def call(self, method: str, path: str, body: bytes = b"", headers: dict[str, str] | None = None) -> Reply:
        connection = http.client.HTTPConnection(LOOPBACK, self.port, timeout=PATIENCE_S)
        try:
            connection.request(method, path, body, headers or {})
            reply = connection.getresponse()
            return reply.status, reply.getheaders(), reply.read()
        finally:
            connection.close()

    def tags(self) -> dict[str, str]:
        """The ETag of each of the issuer's objects."""
        tags: dict[str, str] = {}
        while True:
            after = f"&start-after={quote(list(tags)[-1])}" if tags else ""
            page = ElementTree.fromstring(self.call("GET", f"/fleet?list-type=2&prefix=issuer/{after}")[2])
            tags |= {one.findtext("{*}Key", ""): one.findtext("{*}ETag", "") for one in page.iterfind("{*}Contents")}
            if page.findtext("{*}IsTruncated") != "true":
                return tags

    def back_up(self) -> Backup:
        """From under the running issuers, so the copy need not be of one moment."""
        objects = {}
        for name, tag in self.tags().items():
            if (known := self.last.objects.get(name)) and known[0] == tag:
                objects[name] = known
            elif (reply := self.call("GET", f"/fleet/{name}"))[0] == 200:
                objects[name] = f'"{hashlib.md5(reply[2]).hexdigest()}"', reply[2]
        self.last = Backup(time.time(), objects)
        return self.last

    def restore(self, backup: Backup) -> None:
        """The gates must be shut."""
        began, present = time.time(), self.tags()
        for name in present.keys() - backup.objects.keys():
            self.call("DELETE", f"/fleet/{name}")
        for name, (tag, body) in backup.objects.items():
            if present.get(name) != tag:
                self.call("PUT", f"/fleet/{name}", body)
        self.record.add("damage", began, node=BUCKET, cls=None, sha=None)
        self.record.add("forgot", began, node=BUCKET, since=backup.taken)


class Gate(ThreadingHTTPServer):
    """One machine's way to the bucket."""

    request_queue_size = 128

    def __init__(self, bucket: Bucket, name: str, rng: random.Random) -> None:
        super().__init__((LOOPBACK, 0), Passage)
        self.bucket, self.name, self.rng = bucket, name, rng
        self.is_shut, self.is_silent, self.is_flaky = False, False, False
        self.passing, self.change = 0, threading.Condition()
        self.has_held, self.lets_through = threading.Event(), threading.Event()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def environment(self) -> dict[str, str]:
        keys = {"AWS_ACCESS_KEY_ID": self.name, "AWS_SECRET_ACCESS_KEY": "unchecked"}
        return keys | {"AWS_ENDPOINT_URL": f"http://{LOOPBACK}:{self.server_port}"}

    @contextmanager
    def shut(self, is_silent: bool = False) -> Iterator[None]:
        """Inside, no request reaches the bucket. It is refused, or if `is_silent` gets no answer."""
        with self.change:
            self.is_shut, self.is_silent, refusing = True, is_silent, time.time()
            self.change.wait_for(lambda: not self.passing)
        began = time.time()
        try:
            yield
        finally:
            self.bucket.record.add("cut", began, node=self.name, of=BUCKET, refusing=refusing)
            with self.change:
                self.is_shut = False
                self.change.notify_all()

    def carry(self, method: str, path: str, body: bytes, headers: dict[str, str]) -> Reply | None:
        """A flaky gate delays requests and replies, loses replies, and reports errors that make the client repeat."""
        # The server knows no keys, so signatures are taken off.
        path = path.partition("?X-Amz-")[0]
        if HELD_KEY in headers.pop("authorization", ""):
            self.has_held.set()
            self.lets_through.wait()
        luck = self.rng.random() if self.is_flaky else 1
        time.sleep(self.rng.uniform(0, 1.5) if luck < 0.2 else 0)
        with self.change:
            if self.is_shut:
                self.change.wait_for(lambda: not (self.is_shut and self.is_silent))
                return None
            self.passing += 1
        try:
            reply = self.bucket.call(method, path, body, headers)
        finally:
            with self.change:
                self.passing -= 1
                self.change.notify_all()
        time.sleep(self.rng.uniform(0, 1.5) if 0.2 < luck < 0.4 else 0)
        return None if 0.4 < luck < 0.45 else (500, [("Content-Length", "0")], b"") if 0.45 < luck < 0.5 else reply

    def handle_error(self, request: socket.socket | tuple[bytes, socket.socket], client_address: object) -> None:
        """Clients are killed in the middle of requests."""


class Passage(BaseHTTPRequestHandler):
    server: Gate
    disable_nagle_algorithm = True

    def carry(self) -> None:
        length = int(self.headers.get("Content-Length", 0))
        body, headers = self.rfile.read(length), {name.lower(): value for name, value in self.headers.items()}
        if len(body) == length and (reply := self.server.carry(self.command, self.path, body, headers)):
            self.send_response_only(reply[0])
            for name, value in (header for header in reply[1] if header[0].lower() != "transfer-encoding"):
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(reply[2])

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = carry
