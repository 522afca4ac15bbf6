"""Load through the Java client beside a recording, none of whose calls may fail."""

import contextlib
import os
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path

from checker.history import CheckerError

_PROGRAM = Path(__file__).with_name("ClientLoad.java")


@contextlib.contextmanager
def run_client_load(
    executable: Path, api_token_file: Path, seed_urls: list[str], java_options: Sequence[str] = ()
) -> Iterator[None]:
    """Uses the client of the distribution whose bin/tuvalu is executable, and the JDK of JAVA_HOME."""
    command = [
        str(Path(os.environ["JAVA_HOME"], "bin", "java")),
        "--enable-native-access=ALL-UNNAMED",
        "--sun-misc-unsafe-memory-access=allow",
        f"--class-path={executable.resolve().parents[1]}/lib/*",
        *java_options,
        str(_PROGRAM),
        str(api_token_file),
        *seed_urls,
    ]
    with subprocess.Popen(command, stdin=subprocess.PIPE) as process:
        yield
    if process.returncode != 0:
        raise CheckerError(f"the Java client's load exited with {process.returncode}")
