"""One tenant is added, used and deleted over and over, under the same name. This has both that load and its rules."""
import json
import subprocess

from cluster import wait

TENANT = "passing"
# For each step, what it must be told, and the rule that any other answer breaks. A step that gets no answer in time says nothing.
STEPS = {"resume_before": ("no_such_session", "deleted_tenant"),
         "old_credential": ("unauthenticated", "deleted_tenant"),
         "create": ("connected", "deleted_tenant"),
         "create_again": ("session_exists", "open_mode"),
         "holder": ("ack", "open_mode"),
         "resume": ("connected", "open_mode")}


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
                child.terminate(), child.communicate()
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
        command = ["timeout", "--kill-after=1", "20", self.cluster.weir, "sub", "--session", "desk", mode, "--stdin", "--json",
                   "--credential", credential, "--server", self.cluster.servers()]
        self.children.append(subprocess.Popen(command, bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL))
        return self.children[-1]

    def hear(self, step: str, child: subprocess.Popen) -> bool:
        """Records the step's answer, and returns whether it had the right one."""
        for line in (json.loads(text) for text in child.stdout if text.endswith(b"\n")):
            said = line.get("code") or line.get("state") or line["type"]
            if "code" in line or said == ("ack" if step == "holder" else "connected"):
                self.cluster.record.note("turnover", step=step, said=said)
                return said == STEPS[step][0]
        return False


def judge_turnover(judge) -> None:
    for note in judge.notes["turnover"]:
        if any(allow["code"] == "data_lost" and allow["time"] < note["time"] for allow in judge.notes["allow"]):
            continue
        due, rule = STEPS[note["step"]]
        judge.counts["tenants deleted and added again"] += note["step"] == "old_credential"
        if note["said"] != due:
            judge.broke(rule, note["time"], f"the step {note['step']} of the tenant {TENANT} was told {note['said']}, not {due}")
