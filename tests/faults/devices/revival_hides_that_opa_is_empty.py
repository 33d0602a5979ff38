"""OPA has a list of banned badges. The class is retired by mistake, OPA loads the empty bundle, and then asks no more, as when it polls
seldom or cannot reach the API. The issuer urgently publishes the same list again.
Right: 150 s later OPA has the list, or `--max-age` fails. With --control the new list has one more badge.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import http.client
import http.server
import json
import threading
import time

from rigs.opa import api, ask, build, opa
from rigs.services import CONTROL, active, done, issuer, must, need, port, publish, start, until
from rigs.verdicts import verdict


class Proxy(http.server.BaseHTTPRequestHandler):
    """Passes OPA's requests on until it has been given two bundles."""

    given, requests = 0, 0

    def do_GET(self):
        Proxy.requests += 1
        if Proxy.given == 2:
            return self.send_error(502)
        connection = http.client.HTTPConnection("127.0.0.1", real_api)
        connection.request("GET", self.path, headers=dict(self.headers))
        reply = connection.getresponse()
        Proxy.given += reply.status == 200
        self.send_response(reply.status)
        for name in ("ETag", "Content-Type"):
            self.send_header(name, reply.getheader(name, ""))
        self.end_headers(), self.wfile.write(reply.read())

    def log_message(self, *_):
        pass


link, real_api = issuer(), port()
first, longer = (build({".manifest": '{"roots": ["banned"]}', "data.json": json.dumps({"banned": it})}) for it in (["b17"], ["b17", "b18"]))
must("device init t --trust iss/trust.json")
publish(first, "policy")
start(f"device run t --trust iss/trust.json --api {real_api} {link()}")
publish("other", "other")
need(until(lambda: active("policy") and active("other"), 120), "the bundles did not come")
threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", api), Proxy).serve_forever, daemon=True).start()
opa("policy")
need(until(lambda: ask("banned") and Proxy.requests > 1, 120), "OPA did not load the list")

must("issuer retire iss policy")
need(until(lambda: ask("banned") is None, 120), "OPA did not unload the list")
publish(again := longer if CONTROL else first, "policy", "--urgent")
need(until(lambda: active("policy") == again, 120), "the list did not come back")
time.sleep(150)
until(lambda: time.sleep(1) or verdict() == 2, 30)
banned, code = ask("banned"), verdict()
done(banned or code == 2, f"over 150 s after the list came back, OPA bans {banned}; --max-age exits with {code}")
