"""The command line of one scene."""

import argparse
import dataclasses
import gc
import logging
import resource
import shutil
import sys
import tempfile
from pathlib import Path

from audit.heavy.judge import judge
from audit.heavy.run import Builds, Run
from audit.heavy.scenes import SCENES


def _path(text: str) -> Path:
    if not Path(text).exists():
        raise argparse.ArgumentTypeError(f"{text} does not exist")
    return Path(text).resolve()


def _arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("audit/heavy.sh", description="Audit a binary under load.")
    parser.add_argument("scene", choices=SCENES)
    parser.add_argument("binary", type=_path)
    parser.add_argument("--previous", type=_path, help="the release that `upgrade` begins with")
    parser.add_argument("--next", type=_path, help="a debug build, to which `upgrade` goes on")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rate", type=int, help="messages a second")
    parser.add_argument("--seconds", type=int, help="of load")
    parser.add_argument("--timed", action="store_true", help="also fail for lateness and stalls")
    parser.add_argument("--no-judge", action="store_true", help="only leave the record")
    parser.add_argument("--record", type=_path, help="judge this folder, and run nothing")
    parser.add_argument("--scratch", type=_path, required=True, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.scene == "upgrade" and not (arguments.next or arguments.record):
        parser.error("the scene `upgrade` needs --next")
    return arguments


def main() -> int:
    arguments = _arguments()
    # It warns of each write to a connection that a fault has just closed.
    logging.getLogger("asyncio").setLevel(logging.ERROR)
    changes = {name: it for name in ("rate", "seconds") if (it := getattr(arguments, name))}
    scene = dataclasses.replace(SCENES[arguments.scene], **changes)
    if not (folder := arguments.record):
        _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        prefix = f"{scene.name}-{arguments.seed}-"
        folder = Path(tempfile.mkdtemp(prefix=prefix, dir=arguments.scratch))
        print(f"The record, and each node's log and data, are in {folder}", flush=True)
        builds = Builds(arguments.binary, arguments.previous, arguments.next)
        Run(builds, folder, scene, arguments.seed).play()
    if arguments.no_judge:
        return 0
    gc.disable()
    has_passed = judge(folder, scene, arguments.timed)
    if has_passed and not arguments.record:
        shutil.rmtree(folder)
    print(f"{scene.name} passed" if has_passed else f"{scene.name} FAILED, and has left {folder}")
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
