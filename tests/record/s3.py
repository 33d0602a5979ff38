#!/usr/bin/env python3
"""A bucket in memory, on loopback, for `load.py --mock-s3`: conditional writes, ranges and lists, and no signatures.  s3.py PORT"""
import email.utils
import hashlib
import http.server
import re
import sys
import threading
import time
import urllib.parse

objects, lock = {}, threading.Lock()
def act(method, key, query, headers, body):
    if method == 'GET' and not key:
        prefix = query.get('prefix', ''); names = [k for k in sorted(objects) if k.startswith(prefix) and k > query.get('start-after', '')]; deep = {k for k in names if query.get('delimiter') and '/' in k[len(prefix):]}
        rows = [f"<Contents><Key>{k}</Key><Size>{len(objects[k][0])}</Size><ETag>{objects[k][1]}</ETag><LastModified>{time.strftime('%Y-%m-%dT%H:%M:%SZ', time.gmtime(objects[k][2]))}</LastModified></Contents>" for k in names if k not in deep]
        rows += [f'<CommonPrefixes><Prefix>{prefix}{x}/</Prefix></CommonPrefixes>' for x in sorted({k[len(prefix):].split('/')[0] for k in deep})]
        return 200, {}, f"<ListBucketResult>{''.join(rows)}</ListBucketResult>".encode()
    old = objects.get(key); refused = 412, {}, b'<Error><Code>PreconditionFailed</Code></Error>'
    if method == 'DELETE': objects.pop(key, None); return 204, {}, b''
    if not old and (method != 'PUT' or 'if-match' in headers): return 404, {}, b'<Error><Code>NoSuchKey</Code></Error>'
    if 'if-match' in headers and headers['if-match'].strip('"') != old[1].strip('"'): return refused
    if method == 'PUT':
        if 'if-none-match' in headers and old: return refused
        objects[key] = body, f'"{hashlib.md5(body).hexdigest()}"', time.time(); return 200, {'ETag': objects[key][1]}, b''
    found = {'ETag': old[1], 'Last-Modified': email.utils.formatdate(old[2], usegmt=True)}
    if headers.get('if-none-match') == old[1]: return 304, found, b''
    if m := re.fullmatch(r'bytes=(\d+)-(\d*)', headers.get('range', '')):
        a, b = int(m[1]), min(int(m[2] or len(old[0])), len(old[0]) - 1)
        return (206, {**found, 'Content-Range': f'bytes {a}-{b}/{len(old[0])}'}, old[0][a:b + 1]) if a <= b else (416, {}, b'')
    return 200, found, old[0]
class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = 'HTTP/1.1', True
    def log_message(self, *_): pass
    def serve(self):
        url, length = urllib.parse.urlsplit(self.path), int(self.headers.get('content-length', 0)); body = self.rfile.read(length)
        if len(body) < length: self.close_connection = True; return
        with lock: code, headers, reply = act(self.command, urllib.parse.unquote(url.path).lstrip('/').partition('/')[2], dict(urllib.parse.parse_qsl(url.query)), self.headers, body)
        self.send_response(code)
        for name, value in {**headers, 'Content-Length': len(reply)}.items(): self.send_header(name, value)
        self.end_headers(); self.wfile.write(reply * (self.command != 'HEAD'))
    do_GET = do_PUT = do_HEAD = do_DELETE = serve
class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 128
    def handle_error(self, *_): pass
Server(('127.0.0.1', int(sys.argv[1])), Handler).serve_forever()
