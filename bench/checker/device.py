"""A device, and the programs on it that read `active/`, `device status`, the API and hooks."""

import gzip
import hashlib
import http.client
import json
import os
import random
import threading
import time
import zlib
from contextlib import suppress
from pathlib import Path
from typing import Any

from .clock import DAY_S
from .machine import STALE, Machine, Site
from .office import STREAMS
from .orders import EVERYONE
from .record import CACHE, Event

MAX_AGE_S = 30
HOOK = """#!/bin/sh
unset LD_PRELOAD
began=$(date +%s.%N)
file=$(sha256sum <"$DRIFTCAST_FILE" | cut -c -64)
echo "$began $(date +%s.%N) $LIFE $DRIFTCAST_CLASS $DRIFTCAST_VERSION $DRIFTCAST_SHA256 ${file:--}" >>"$HOOK_LOG"
"""


class Device(Machine):
    def __init__(self, site: Site, name: str, classes: list[str], cap_mb: int, api_port: int, links: list[str]) -> None:
        super().__init__(site, name)
        self.classes, self.api_port = classes, api_port
        # How many times less often it is watched. The watchers share one interpreter with the air.
        self.slack = 1
        # The stored releases that the record has, each with the life and the number of losses at which it was seen.
        self.noted: set[tuple[int, int, str]] = set()
        # In a run with rollouts, the groups that it was given, and what status last said of its draw.
        self.groups: list[str] | None = None
        self.member: Event | None = None
        hook = site.folder / "hook.sh"
        if not hook.exists():
            hook.write_text(HOOK)
        keep: list[str | Path] = [self.data, "--trust", site.folder / "trust.json", "--floor", self.floor]
        keep += ["--class", ",".join(classes), "--storage-cap-mb", str(cap_mb)]
        self.enrolment = ["device", "init", *keep]
        self.arguments = ["device", "run", *keep, "--api", str(api_port), *(f"--link={link}" for link in links)]
        self.arguments += [f"--hook={cls}=sh '{hook}'" for cls in classes]
        self.record.add("device", node=name, classes=classes, cap_bytes=cap_mb * 1_000_000)
        self.must(*self.enrolment)

    def join_groups(self, groups: list[str]) -> None:
        self.groups = groups
        self.record.add("groups", node=self.name, groups=groups)
        self.arguments += [f"--group={name}" for name in groups]

    def waits_for_fast_clock(self, newest: dict[str, int]) -> bool:
        """Whether it knows the newest versions, and withholds them because it takes every heartbeat for over a day old."""
        status = self.read_status()
        shown = [(status["classes"][cls], newest[cls]) for cls in self.classes] if status else []
        return (
            any(one["state"] == "waiting" for one, _ in shown)
            and all(one["newest_version"] == version for one, version in shown)
            and (status["heartbeat_age_s"] or 0) > DAY_S
        )

    def adopt(self) -> None:
        began = time.time()
        with self.switched_off(lose_power=False):
            word = [] if self.program == self.site.earlier else ["--never-restored"]
            self.must("device", "adopt", self.data, "--floor", self.floor, *word)
        self.start()
        self.record.add("adopted", began, node=self.name)

    def saw(self, via: str, cls: str, began: float, sha: str | None, **fields: Any) -> None:
        self.record.add("read", began, node=self.name, via=via, cls=cls, sha=sha, **fields)

    def read_active(self, cls: str) -> str | None:
        began, sha = time.time(), None
        try:
            with (self.data / "active" / cls).open("rb") as file:
                sha = hashlib.file_digest(file, "sha256").hexdigest()
        except FileNotFoundError:
            pass
        except OSError:
            if not self.is_off:
                raise
        if not self.is_off:
            self.saw("active", cls, began, sha)
        return sha

    def identity(self, cls: str) -> tuple[int, ...]:
        try:
            found = os.stat(self.data / "active" / cls)
        except OSError:
            return ()
        return found.st_ino, found.st_size, found.st_mtime_ns

    def stored_releases(self) -> dict[tuple[int, int, str], dict[str, Any]]:
        """Those in the cache that have not been noted, by docs/files.md."""
        found = {}
        with suppress(OSError):
            for name in os.listdir(self.data / "cache"):
                began, key = time.time(), (self.life, self.losses, name)
                if name.endswith(".release") and key not in self.noted and name.split("@")[0] in self.classes:
                    statement = hashlib.sha256((self.data / "cache" / name).read_bytes()).hexdigest()
                    found[key] = {"t0": began, "t1": time.time(), "statement": statement}
        return found

    def read_status(self) -> dict[str, Any]:
        stored = self.stored_releases()
        began, was_booted = time.time(), self.booted
        done = self.run("device", "status", self.data, "--floor", self.floor, "--json", "--max-age", f"{MAX_AGE_S}s")
        if self.is_off:
            return {}
        if done.returncode not in (0, STALE):
            # With both directories lost, there is no device to report on until the daemon has made them again.
            if was_booted:
                self.record.add("trouble", began, node=self.name, what=f"status failed: {done.stderr}")
            return {}
        status = json.loads(done.stdout)
        for key, fields in stored.items():
            # A device that has lost a root cannot verify what it stored under that.
            if int(key[2].removesuffix(".release").split("@")[1]) >> 40 <= status["epoch"]:
                self.noted.add(key)
                self.record.add("held", node=self.name, via=CACHE, **fields)
        return self.note_status("status", began, status, is_called_fresh=not done.returncode)

    def note_status(self, via: str, began: float, status: dict[str, Any], is_called_fresh: bool = False) -> dict[str, Any]:
        for cls, shown in status["classes"].items():
            if cls in self.classes or shown["version"]:
                fields = {name: shown[name] for name in ("state", "version", "age_s", "confirmed_age_s")}
                fields["missing_urgent"] = shown.get("missing_urgent_version")
                if shown.get("rollout"):
                    fields["rollout"] = {name: shown["rollout"][name] for name in ("state", "version", "sha256", "not_before_unix_s")}
                if is_called_fresh:
                    fields |= {"max_age_s": MAX_AGE_S, "daemon": status["daemon"]}
                self.saw(via, cls, began, shown["sha256"], newest=shown["newest_version"], **fields)
        if self.groups is not None:
            first_share = round(float(status.get("first_stage", "100%").removesuffix("%")) * EVERYONE / 100)
            self.member = {"t0": began, "node": self.name, "first_share": first_share, "groups": self.groups}
            self.record.add("member", **self.member)
        checks = status["counters"]["signature_checks"]
        self.record.add("counters", began, node=self.name, signature_checks=checks)
        for link in status["transports"]:
            if link["budget_left_bytes"] is not None:
                self.record.add("budget", began, node=self.name, left_bytes=link["budget_left_bytes"])
        return status

    def read_api(self, path: str) -> None:
        began, connection = time.time(), http.client.HTTPConnection("127.0.0.1", self.api_port, timeout=10)
        try:
            connection.request("GET", path)
            reply = connection.getresponse()
            body = reply.read()
        except (OSError, http.client.HTTPException):
            return
        finally:
            connection.close()
        if reply.status != 200:
            return
        if path == "/status":
            self.note_status("api-status", began, json.loads(body))
            return
        try:
            body = gzip.decompress(body)
        except (OSError, EOFError, zlib.error):
            # Judged as it came, and so found to be unsigned.
            pass
        etag = reply.headers["ETag"].strip('"')
        self.saw("api-bundle", path.removeprefix("/bundles/"), began, hashlib.sha256(body).hexdigest(), etag=etag)

    def watch_files(self, stop: threading.Event) -> None:
        """Reads a bundle whenever its file has changed, and measures the disk."""
        seen: dict[str, tuple[int, ...]] = {}
        measured = 0.0
        while not stop.wait(0.02 * self.slack):
            with self.in_use():
                is_due = time.time() > measured + 0.25 * self.slack
                # The quiet classes are looked at less often, to leave the processor to the air.
                for cls in self.classes[: None if is_due else len(STREAMS)] if self.booted else []:
                    identity = (self.life, *self.identity(cls))
                    if seen.get(cls) != identity:
                        seen[cls] = identity
                        self.read_active(cls)
                if is_due and (files := self.steady_files()):
                    measured = time.time()
                    self.record.add("stored", node=self.name, bytes=sum(files.values()))

    def watch_status(self, stop: threading.Event) -> None:
        while not stop.wait(0.5 * self.slack):
            with self.in_use():
                self.read_status()

    def watch_api(self, stop: threading.Event, rng: random.Random) -> None:
        while not stop.wait(0.2 * self.slack):
            self.read_api("/status")
            # Classes are listed smallest first, and the large ones are costly to compress.
            self.read_api("/bundles/" + self.classes[int(rng.random() ** 5 * len(self.classes))])

    def hook_runs(self) -> list[list[str]]:
        log = self.folder / "hooks.log"
        return [line.split() for line in log.read_text().splitlines()] if log.exists() else []

    def note_hooks(self) -> None:
        for began, ended, life, cls, version, sha, file in self.hook_runs():
            fields = {"life": int(life), "version": int(version), "file": None if file == "-" else file}
            self.saw("hook", cls, float(began), sha, t1=float(ended), **fields)
