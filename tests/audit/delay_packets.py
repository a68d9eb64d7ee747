"""delay_packets.py SUBNET ROUND_TRIP_MS: makes the path to that subnet long, until its input is closed."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "end_to_end"))
from network_faults import LongPath  # noqa: E402

with LongPath(sys.argv[1], int(sys.argv[2])):
    print("ready", flush=True)
    sys.stdin.read()
