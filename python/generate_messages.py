"""Generates the modules of tuvalu.v1 from the public .proto files. Every build does so; run this script for mypy."""

from pathlib import Path

from grpc_tools import protoc
from setuptools.command.build_py import build_py
from setuptools.command.sdist import sdist

REPOSITORY = Path(__file__).resolve().parents[1]
PROTO_DIRECTORY = REPOSITORY / "modules/api/src/main/proto"
PROTO_FILES = sorted(PROTO_DIRECTORY.rglob("*.proto"))


def generate_messages() -> None:
    outputs = [f"--{language}_out={REPOSITORY / 'python'}" for language in ("python", "pyi")]
    if protoc.main(["protoc", f"--proto_path={PROTO_DIRECTORY}", *outputs, *map(str, PROTO_FILES)]) != 0:
        raise RuntimeError(f"protoc failed on the files of {PROTO_DIRECTORY}")


class BuildWithMessages(build_py):  # type: ignore[misc]
    def run(self) -> None:
        generate_messages()
        super().run()


class SdistWithProtos(sdist):  # type: ignore[misc]
    def make_distribution(self) -> None:
        self.filelist.extend(str(path.relative_to(REPOSITORY)) for path in [*PROTO_FILES, Path(__file__).resolve()])
        super().make_distribution()


if __name__ == "__main__":
    generate_messages()
