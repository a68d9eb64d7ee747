"""One tenant is added, used and deleted over and over, under the same name. This has both that load and its rules."""
import json
import math
import select
import subprocess

from cluster import wait

TENANT = "passing"
# For each step, what it must be told, and the rule that any other answer breaks.
STEPS = {"resume_before": ("no_such_session", "deleted_tenant"),
         "old_credential": ("unauthenticated", "deleted_tenant"),
         "create": ("connected", "deleted_tenant"),
         "create_again": ("session_exists", "open_mode"),
         "holder": ("ack", "open_mode"),
         "resume": ("connected", "open_mode")}
# Once logs have been lost, the session may have gone with them. A deleted tenant's session and credential must stay gone all the same.
AFTER_A_LOSS = {"resume_before": ["data_lost"], "old_credential": [], "create": ["data_lost"], "create_again": ["data_lost", "connected"],
                "holder": ["data_lost"], "resume": ["data_lost", "no_such_session"]}


class Turnover:
    def __init__(self, load):
        self.load, self.cluster, self.children = load, load.cluster, []

    def run(self) -> None:
        old_credential = None
        while not self.load.is_ending:
            added = self.cluster.order("tenant", "add", TENANT)
            if added.returncode == 0:
                self.use(added.stdout.strip(), old_credential)
                old_credential = added.stdout.strip()
            while self.children:
                child = self.children.pop()
                child.terminate(), wait(lambda: child.poll() is not None, 20), child.kill(), child.communicate()
            # An addition that failed may or may not have made the tenant. The next one fails too for as long as that exists.
            self.cluster.order("tenant", "delete", TENANT, limit=180)
            wait(lambda: self.load.is_ending, 2, 0.1)

    def use(self, credential: str, old_credential: str | None) -> None:
        self.hear("resume_before", self.open(credential, "--resume"))
        if old_credential:
            self.hear("old_credential", self.open(old_credential, "--resume"))
        holder = self.open(credential, "--create")
        if not (self.hear("create", holder) and self.hear("create_again", self.open(credential, "--create"))):
            return
        try:
            holder.stdin.write(b'{"op": "subscribe", "id": 1, "filter": "u < 0"}\n')
        except BrokenPipeError:
            pass  # Its last line says why.
        if self.hear("holder", holder):
            self.hear("resume", self.open(credential, "--resume"))

    def open(self, credential: str, mode: str) -> subprocess.Popen:
        command = [self.cluster.weir, "sub", "--session", "desk", mode, "--stdin", "--json",
                   "--credential", credential, "--server", self.cluster.servers()]
        self.children.append(subprocess.Popen(command, bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL))
        return self.children[-1]

    def hear(self, step: str, child: subprocess.Popen) -> bool:
        """Records the step's answer, and returns whether it had the right one. It waits through any fault, and `Load.expect_progress` limits that."""
        self.load.awaited_step = step, child
        said = None
        while said is None and not self.load.is_ending:
            if select.select([child.stdout], [], [], 0.5)[0]:
                text = child.stdout.readline()
                line = json.loads(text) if text.endswith(b"\n") else {"code": "nothing before it exited"}
                word = line.get("code") or line.get("state") or line["type"]
                if "code" in line or word == ("ack" if step == "holder" else "connected"):
                    said = word
                    self.cluster.record.note("turnover", step=step, said=said)
        self.load.awaited_step = None
        return said == STEPS[step][0]


def judge_turnover(judge) -> None:
    lost_at = min((allow["time"] for allow in judge.notes["allow"] if allow["code"] == "data_lost"), default=math.inf)
    for note in judge.notes["turnover"]:
        step, said = note["step"], note["said"]
        due, rule = STEPS[step]
        judge.counts["tenants deleted and added again"] += step == "old_credential"
        if said is None:
            judge.broke("recovery", note["time"], f"the step {step} of the tenant {TENANT} had no answer after all was mended")
        elif said != due and not (lost_at < note["time"] and said in AFTER_A_LOSS[step]):
            judge.broke(rule, note["time"], f"the step {step} of the tenant {TENANT} was told {said}, not {due}")
