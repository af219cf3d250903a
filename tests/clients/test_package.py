"""The Debian package."""

import os
import shutil
import subprocess
from pathlib import Path

ROOT = Path(__file__).parents[2]


def test_a_later_build_upgrades_an_earlier_one(tmp_path):
    for name in ("packaging", "docs"):
        shutil.copytree(ROOT / name, tmp_path / name)
    binary_directory = tmp_path / "target/release"
    binary_directory.mkdir(parents=True)
    (binary_directory / "surge").symlink_to(os.environ["SURGE_BINARY"])
    # The binary is already built.
    (binary_directory / "cargo").symlink_to(shutil.which("true"))

    def build_package(time_s):
        variables = {
            "PATH": f"{binary_directory}:{os.environ['PATH']}",
            "DEBFULLNAME": "Test",
            "DEBEMAIL": "test@example.org",
            "DPKG_DEB_COMPRESSOR_TYPE": "none",
            "SOURCE_DATE_EPOCH": str(time_s),
        }
        subprocess.run([tmp_path / "packaging/build-deb"], env=os.environ | variables, check=True)
        (package,) = tmp_path.glob("target/debian/surge_*.deb")
        return subprocess.check_output(["dpkg-deb", "--field", package, "Version"]).strip()

    earlier, later = build_package(1_800_000_000), build_package(1_800_000_001)
    assert subprocess.call(["dpkg", "--compare-versions", earlier, "lt", later]) == 0
