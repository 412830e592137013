"""A node on a host whose own name is loopback, in a network with no default route."""

import subprocess
import sys
from pathlib import Path

import pytest

HOST = """
ip link set lo up && ip link add eth0 type veth peer name port && ip link set port up
ip address add 10.9.0.10/24 dev eth0 && ip link set eth0 up
printf '127.0.0.1 localhost\\n127.0.1.1 head\\n' > hosts && mount --bind hosts /etc/hosts
"$0" -m stencil init --cluster cluster --controllers head:7070 > /dev/null
exec timeout 60 "$0" -m stencil node --cluster cluster --data data "$@"
"""


@pytest.mark.parametrize("options", [[], ["--advertise", "head"]])
def test_it_does_not_advertise_loopback(tmp_path: Path, options: list[str]) -> None:
    command = ["unshare", "--net", "--mount", "sh", "-ec", HOST, sys.executable, *options]
    node = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False)
    assert "give --advertise the IP address" in node.stderr
    assert node.returncode == 2
