"""The clusters that can be checked, and the scenarios that suit each."""
from typing import NamedTuple

from scenarios import ORDINARY

STAGED = ["stranded_deletes", "stranded_orders", "replaced_broker_returns", "io_errors_at_start", "damage_on_both_holders"]
OF_HOSTS = ["host_stays_out", "host_is_replaced"]
OF_SITES = ["site_is_lost", "site_is_isolated"]
MOVES = ["relays_move", "sessions_move"]
STRAINS = ["starved_broker", "overload", "dear_tenant"]
ENDINGS = ["both_copies_lost", "site_is_given_up"]
ALL = ORDINARY + STAGED + OF_HOSTS + OF_SITES + MOVES + STRAINS + ["disks_really_fill", "successive_primaries", "site_is_down"]
# A cut parts addresses, so on a shared host it is several failures at once. These scenarios count on its being one, or add hosts.
NEED_OWN_HOSTS = ["broken_link_and_its_proxy", "proxied_clients", "large_packets_lost", "etcd_member", "etcd_is_founded_again",
                  "replace_a_broker", "replaced_broker_returns"]


class Shape(NamedTuple):
    sites: list                 # How many brokers each has.
    deck: list                  # Its scenarios.
    is_in_memory: bool = False  # Whether every broker's disk is one that can be made small. Otherwise the first site has real ones.
    hosts: int = 0              # How many machines a site's brokers share, if they do.
    settings: dict = {}         # With `keep`, in seconds, the clients of keys and replay run too.
    opening: list = []          # The scenarios that it plays before its deck.
    lanes: int = 0              # Streams can leave their lanes only in a site with more brokers than lanes.
    begins_released: bool = False  # Whether the last release runs it until it is upgraded.
    boundaries: int = 0         # How many filters boundary_load.py has, unless the option says.


SHAPES = {
    "nine": Shape([3, 3, 3], ORDINARY + STAGED),
    "six": Shape([2, 2, 2], ORDINARY + STAGED + STRAINS),
    "two-sites": Shape([3, 3], ORDINARY + STAGED + STRAINS),
    "one-site": Shape([5], ORDINARY + STAGED + STRAINS + ["disks_really_fill"], True),
    "six-in-memory": Shape([2, 2, 2], ORDINARY + STAGED + ["disks_really_fill"] * 3, True),
    "shared-hosts": Shape([6], [name for name in ORDINARY + STAGED if name not in NEED_OWN_HOSTS] + OF_HOSTS * 4, True, hosts=3),
    # The first machine has two brokers and the only etcd member, so the cluster waits while it is away.
    "two-hosts": Shape([3], ["host_is_replaced"], True, hosts=2),
    "keys": Shape([5], ORDINARY + STAGED + STRAINS + ["successive_primaries"] * 6, True,
                  settings={"keep": "25s", "threads": "4", "third_copy_bytes": "0", "warm_backup_bytes": "0"}),
    "copies-in-two-sites": Shape([2, 2, 2], ORDINARY + STAGED + OF_SITES * 5, settings={"keep": "25s", "copies": "two-sites"},
                                 opening=OF_SITES),
    "moves": Shape([5], MOVES * 3 + ["successive_primaries", "drain_under_faults", "long_absence", "flapping"], True, opening=MOVES, lanes=1,
                   settings={"keep": "25s", "threads": "4", "io_offload": "0s", "third_copy_bytes": "0", "warm_backup_bytes": "0",
                             "relay_fanout": "40", "failback_delay": "1s", "session_imbalance": "2"}),
    "strained": Shape([5], STRAINS * 2 + ["flapping", "long_absence"], True, settings={"keep": "25s", "threads": "4"}, opening=STRAINS),
    "upgraded": Shape([2, 2, 2], ORDINARY + STAGED, opening=["lost_disk_at_once", "site_is_down"], begins_released=True, boundaries=6000),
}
SECOND_TURN = ["copies-in-two-sites", "moves", "upgraded", "strained"]
