"""Runs real programs in a folder and a network of their own, with nginx for TLS. It needs root."""

import contextlib
import os
import resource
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

ORIGIN, CACHE, STATIC, PLAIN_CACHE = 8080, 8443, 8444, 8081
NGINX = """daemon off; user root; worker_processes 4; pid pid; error_log stderr;
events { worker_connections 10000; }
http {
    client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
    log_format asked '$request_uri $http_range'; access_log asked asked; server_tokens off;
    ssl_certificate own.pem; ssl_certificate_key key.pem; ssl_protocols TLSv1.3; keepalive_time 24h;
    proxy_cache_path cache keys_zone=fleet:1m;
    server {
        listen 8443 ssl; listen 8081 reuseport backlog=10000;
        location /fleet/ {
            proxy_pass http://127.0.0.1:8080/; proxy_read_timeout 11m; proxy_cache fleet; proxy_cache_use_stale updating;
            proxy_cache_min_uses 0; proxy_cache_lock on; proxy_cache_lock_timeout 11m; proxy_cache_lock_age 11m;
        }
    }
    server { listen 8444 ssl; root .; expires 1s; }
}"""


def run(*words: object) -> str:
    return subprocess.run([str(word) for word in words], check=True, capture_output=True, text=True).stdout


def wait_until(is_so: Callable[[], object]) -> None:
    deadline = time.monotonic() + 120
    while not is_so():
        assert time.monotonic() < deadline, "gave up waiting"
        time.sleep(0.002)


def enter_own_network() -> None:
    """Starts the script again where it has only loopback, with 1,500-byte packets, and where its children end with it."""
    if os.getpid() != 1:
        os.execvp(
            "unshare",
            ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", sys.executable, *sys.argv],
        )
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        del os.environ[name]
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    run("ip", "link", "set", "lo", "up", "mtu", 1500, "gso_max_size", 1500)


class Site:
    """A working folder and its programs, which last as long as the stack."""

    def __init__(self, stack: contextlib.ExitStack) -> None:
        self.stack = stack
        stack.enter_context(contextlib.chdir(stack.enter_context(tempfile.TemporaryDirectory())))

    def start(self, *words: object) -> subprocess.Popen[bytes]:
        with open("log", "a") as log:
            process = self.stack.enter_context(subprocess.Popen([str(word) for word in words], stdout=log, stderr=log))
        self.stack.callback(process.terminate)
        return process

    def start_nginx(self) -> None:
        new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
        own = "-addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.1 -CA ca.pem -CAkey ca.key"
        run(*f"{new} -subj /CN=root -keyout ca.key -out ca.pem".split())
        run(*f"{new} -subj /CN=mirror {own} -keyout key.pem -out own.pem".split())
        Path("nginx.conf").write_text(NGINX)
        self.start("nginx", "-e", "stderr", "-p", Path.cwd(), "-c", "nginx.conf")
