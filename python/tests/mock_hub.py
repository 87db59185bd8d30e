"""A Hugging Face hub on loopback, which serves folders and can spoil its replies."""

import contextlib
import hashlib
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

COMMIT = "c0" * 20


class Handler(BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def do_GET(self):
        hub, url = self.server, urlsplit(self.path)
        parts = url.path.split("/")
        if parts[1] == "api":
            if len(parts) != 7 or parts[4] not in hub.models:
                return self.reply(404)
            name, body = (
                "listing",
                listing(hub.models[parts[4]], hub.lists_sizes and url.query == "blobs=true"),
            )
        else:
            name = "/".join(parts[5:])
            body = (hub.models[parts[2]] / name).read_bytes()
        first = int(self.headers.get("Range", "bytes=0-").removeprefix("bytes=").removesuffix("-"))
        hub.requests.append((name, first, self.headers["Authorization"]))
        if hub.faults.get(name):
            hub.faults[name].pop(0)(self, body)
        elif first >= max(len(body), 1):
            self.reply(416)
        elif first:
            self.reply(206, body[first:], {"Content-Range": f"bytes {first}-{len(body) - 1}/{len(body)}"})
        else:
            self.reply(200, body)

    def reply(self, status, body=b"", headers=()):
        self.send_response(status)
        for name, value in ({"Content-Length": len(body)} | dict(headers)).items():
            if value is not None:
                self.send_header(name, str(value))
        self.end_headers()
        self.wfile.write(body)


def listing(folder, has_sizes):
    files = []
    for path in sorted(it for it in folder.rglob("*") if it.is_file()):
        details = {"size": path.stat().st_size}
        if path.suffix == ".safetensors":
            details["lfs"] = {"sha256": hashlib.sha256(path.read_bytes()).hexdigest()}
        files.append({"rfilename": str(path.relative_to(folder))} | (details if has_sizes else {}))
    return json.dumps({"sha": COMMIT, "siblings": files}).encode()


@contextlib.contextmanager
def serving(cache, monkeypatch):
    """`models[NAME]` is the folder of `lab/NAME`. Each of `faults[FILE]` answers one request in the hub's place."""
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as hub:
        hub.models, hub.faults, hub.requests, hub.lists_sizes = {}, {}, [], True
        threading.Thread(target=hub.serve_forever, daemon=True).start()
        for name in ["HOME", "HUB_CACHE", "HUB_OFFLINE", "TOKEN", "TOKEN_PATH", "HUB_DISABLE_IMPLICIT_TOKEN"]:
            monkeypatch.delenv(f"HF_{name}", raising=False)
        for name in ("TRIMTAB_MODEL_CACHE", "HUGGINGFACE_HUB_CACHE", "HUGGING_FACE_HUB_TOKEN"):
            monkeypatch.delenv(name, raising=False)
        monkeypatch.setenv("HF_ENDPOINT", f"http://127.0.0.1:{hub.server_port}")
        monkeypatch.setenv("XDG_CACHE_HOME", str(cache))
        yield hub
        hub.shutdown()
