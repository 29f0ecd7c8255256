"""The backend by which pip builds a git checkout: the wheel of its last commit, as ./release makes it."""

from __future__ import annotations

import os
import shutil
import subprocess
from pathlib import Path

# Variables that begin so would confine the pip inside ./release to the empty environment of this build.
OF_THIS_BUILD = ("PYTHONPATH", "PYTHONNOUSERSITE", "PIP_BUILD_TRACKER", "PEP517_", "_PYPROJECT_HOOKS_")


def build_wheel(wheel_directory: str, config_settings: object = None, metadata_directory: str | None = None) -> str:
    environment = {name: value for name, value in os.environ.items() if not name.startswith(OF_THIS_BUILD)}
    subprocess.run(["./release", "wheel"], check=True, env=environment)
    (wheel,) = Path("target/release").glob("*.whl")
    shutil.copy(wheel, wheel_directory)
    return wheel.name
