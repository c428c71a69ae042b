"""A real S3-compatible store: SeaweedFS, on loopback."""

import asyncio
import contextlib
import json
import subprocess
import time
from http import HTTPStatus
from http.client import HTTPConnection
from pathlib import Path

from audit.rig.layout import HOST, Table
from audit.rig.venue import DIES_WITH_US, PATIENCE_S

KEY_ID, SECRET = "tidewater", "only-for-this-audit"
PARTS = ("s3", "master", "volume", "filer")


class Store:
    def __init__(self, folder: Path, first_port: int) -> None:
        """SeaweedFS names sockets in /tmp after its ports, so even namespaces can't share them."""
        self._folder, self._first_port = folder, first_port
        endpoint, region = f"http://{HOST}:{first_port}", "us-east-1"
        self.settings: Table = {"url": "s3://audit/venue", "endpoint": endpoint, "region": region}
        self.environment = {
            "AWS_ACCESS_KEY_ID": KEY_ID,
            "AWS_SECRET_ACCESS_KEY": SECRET,
            "AWS_ENDPOINT_URL": endpoint,
            "AWS_REGION": region,
        }
        credentials = [{"accessKey": KEY_ID, "secretKey": SECRET}]
        admin = {"name": KEY_ID, "credentials": credentials, "actions": ["Admin"]}
        folder.mkdir()
        (folder / "s3.json").write_text(json.dumps({"identities": [admin]}))
        self.start()
        self._make_bucket()

    def _make_bucket(self) -> None:
        """A bucket is a folder of the filer's."""
        give_up_s = time.monotonic() + PATIENCE_S
        while time.monotonic() < give_up_s:
            filer = HTTPConnection(HOST, self._first_port + 2 * PARTS.index("filer"))
            with contextlib.suppress(OSError), contextlib.closing(filer):
                filer.request("POST", "/buckets/audit/")
                if filer.getresponse().status == HTTPStatus.CREATED:
                    return
            time.sleep(0.1)
        raise RuntimeError(f"SeaweedFS made no bucket: see {self._folder / 'log'}")

    def start(self) -> None:
        options = [
            *("-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", f"-dir={self._folder}"),
            *(f"-ip={HOST}", f"-ip.bind={HOST}", "-master.telemetry=false"),
            *("-master.volumeSizeLimitMB=1024", "-volume.max=64", "-master.electionTimeout=1s"),
            *(f"-{part}.localSocket={part}.sock" for part in ("filer", "s3")),
        ]
        for place, part in enumerate(PARTS):
            port = self._first_port + 2 * place
            options += [f"-{part}.port={port}", f"-{part}.port.grpc={port + 1}"]
        with (self._folder / "log").open("a") as log:
            command = [*DIES_WITH_US, "weed", "server", *options]
            self.process = subprocess.Popen(command, cwd=self._folder, stdout=log, stderr=log)

    async def kill(self) -> None:
        self.process.kill()
        await asyncio.to_thread(self.process.wait)
